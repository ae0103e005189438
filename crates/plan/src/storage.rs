//! The plan as an Arrow file: a few flat arrays, node after node.

use kestrel_task::columns::{F32, F64, U32, joined, list, malformed, spread};
use kestrel_task::{Files, Kind, Result};

use crate::diagram::Diagram;
use crate::frame::Frame;
use crate::lanes::flat;
use crate::plan::{Child, Node, Plan};

/// Marks a child that is a node, not a cell.
const NODE_BIT: u32 = 1 << 31;

impl Plan {
    pub(crate) fn write(&self, files: &dyn Files) -> Result<()> {
        let diagrams = || self.nodes.iter().filter_map(|node| node.diagram.as_ref());
        let floats = |part: fn(&Diagram) -> &[f32]| list::<F32>(diagrams().flat_map(part).copied().collect());
        let children = self.nodes.iter().flat_map(|node| &node.children).map(|child| match *child {
            Child::Node(node) => node | NODE_BIT,
            Child::Cell(cell) => cell,
        });
        // A node that deals by hash has a scale of zero.
        let scales =
            self.nodes.iter().map(|node| node.diagram.as_ref().map_or(0.0, |diagram| diagram.frame.scale));
        let columns = [
            ("regions", list::<U32>(vec![self.regions])),
            ("cell_regions", list::<U32>(self.cell_regions.clone())),
            ("child_counts", list::<U32>(self.nodes.iter().map(|node| node.children.len() as u32).collect())),
            ("children", list::<U32>(children.collect())),
            ("scales", list::<F64>(scales.collect())),
            ("centres", floats(|diagram| &diagram.frame.centre)),
            ("pivots", floats(|diagram| &diagram.pivots)),
            ("biases", floats(|diagram| &flat(&diagram.biases)[..diagram.len()])),
        ];
        files.write(Kind::Plan, spread(0, columns))
    }

    /// Reads the job's plan. Costs about as much as copying its pivots.
    pub fn read(files: &dyn Files) -> Result<Plan> {
        let sections = files.read(Kind::Plan, 0)?;
        let (words, floats) = (|name| joined::<U32>(&sections, name), |name| joined::<F32>(&sections, name));
        let (children, centres, pivots, biases) =
            (words("children")?, floats("centres")?, floats("pivots")?, floats("biases")?);
        let dim = pivots.len() / biases.len().max(1);
        let (mut children, mut centres, mut pivots, mut biases) =
            (&children[..], &centres[..], &pivots[..], &biases[..]);
        let child =
            |&code: &u32| if code & NODE_BIT == 0 { Child::Cell(code) } else { Child::Node(code ^ NODE_BIT) };
        let node = |(count, scale): (u32, f64)| {
            let (count, mut diagram) = (count as usize, None);
            if scale > 0.0 {
                let frame = Frame { centre: centres.split_off(..dim)?.to_vec(), scale };
                diagram = Some(Diagram::new(
                    frame,
                    pivots.split_off(..count * dim)?.to_vec(),
                    biases.split_off(..count)?,
                ));
            }
            Some(Node { diagram, children: children.split_off(..count)?.iter().map(child).collect() })
        };
        let nodes =
            words("child_counts")?.into_iter().zip(joined::<F64>(&sections, "scales")?).map(node).collect();
        match (nodes, &words("regions")?[..]) {
            (Some(nodes), &[regions]) => Ok(Plan { nodes, cell_regions: words("cell_regions")?, regions }),
            _ => Err(malformed("plan")),
        }
    }
}
