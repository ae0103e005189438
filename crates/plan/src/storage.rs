//! The plan as an Arrow file: a few flat arrays, node after node.

use kestrel_task::columns::{F32, F64, U8, U16, U32, joined, list, malformed, spread_by_key};
use kestrel_task::{Exchange, Files, Forecast, Kind, Result};

use crate::diagram::Diagram;
use crate::frame::Frame;
use crate::knot::Sphere;
use crate::lanes::flat;
use crate::plan::{Child, Node, Plan, Rule};

/// Marks a child that is a node, not a cell.
const NODE_BIT: u32 = 1 << 31;
const HASH: u8 = 0;
const SPHERE: u8 = 1;
const DIAGRAM: u8 = 2;

/// The file's keys.
const TREE: u32 = 0;
const EXCHANGE: u32 = 1;

/// The exchange that the plan chose, and the number of parts in a region, without its tree.
pub fn read_exchange(files: &dyn Files) -> Result<(Exchange, u32)> {
    match joined::<U32>(&files.read(Kind::Plan, EXCHANGE)?, "exchange")?[..] {
        [0, parts] => Ok((Exchange::Sketch, parts)),
        [1, parts] => Ok((Exchange::Direct, parts)),
        _ => Err(malformed("plan")),
    }
}

impl Plan {
    pub(crate) fn write(&self, chosen: &Forecast, files: &dyn Files) -> Result<()> {
        let (mut rules, mut sizes, mut centres) = (Vec::new(), Vec::new(), Vec::new());
        let (mut pivots, mut biases) = (Vec::new(), Vec::new());
        for node in &self.nodes {
            let (rule, size, centre) = match &node.rule {
                Rule::Hash(salt) => (HASH, f64::from(*salt), &[][..]),
                Rule::Sphere(sphere) => (SPHERE, sphere.radius, &sphere.centre[..]),
                Rule::Diagram(diagram) => {
                    pivots.extend(diagram.pivots.iter().map(|value| (value.to_bits() >> 16) as u16));
                    biases.extend_from_slice(&flat(&diagram.biases)[..diagram.len()]);
                    (DIAGRAM, diagram.frame.scale, &diagram.frame.centre[..])
                }
            };
            rules.push(rule);
            sizes.push(size);
            centres.extend_from_slice(centre);
        }
        let children = self.nodes.iter().flat_map(|node| &node.children).map(|child| match *child {
            Child::Node(node) => node | NODE_BIT,
            Child::Cell(cell) => cell,
        });
        let columns = [
            (TREE, "regions", list::<U32>(vec![self.regions])),
            (TREE, "cell_regions", list::<U32>(self.cell_regions.clone())),
            (
                TREE,
                "child_counts",
                list::<U32>(self.nodes.iter().map(|node| node.children.len() as u32).collect()),
            ),
            (TREE, "children", list::<U32>(children.collect())),
            (TREE, "rules", list::<U8>(rules)),
            (TREE, "sizes", list::<F64>(sizes)),
            (TREE, "centres", list::<F32>(centres)),
            (TREE, "pivots", list::<U16>(pivots)),
            (TREE, "biases", list::<F32>(biases)),
            (
                EXCHANGE,
                "exchange",
                list::<U32>(vec![u32::from(chosen.exchange == Exchange::Direct), chosen.parts]),
            ),
        ];
        files.write(Kind::Plan, spread_by_key(columns))
    }

    /// Reads the job's plan. Costs about as much as copying its pivots.
    pub fn read(files: &dyn Files) -> Result<Plan> {
        let sections = files.read(Kind::Plan, TREE)?;
        let (words, floats) = (|name| joined::<U32>(&sections, name), |name| joined::<F32>(&sections, name));
        let (rules, sizes) = (joined::<U8>(&sections, "rules")?, joined::<F64>(&sections, "sizes")?);
        let (children, centres, biases) = (words("children")?, floats("centres")?, floats("biases")?);
        let widen = |bits: u16| f32::from_bits(u32::from(bits) << 16);
        let pivots: Vec<f32> = joined::<U16>(&sections, "pivots")?.into_iter().map(widen).collect();
        let dim = centres.len() / rules.iter().filter(|&&rule| rule != HASH).count().max(1);

        let (mut children, mut centres, mut pivots, mut biases) =
            (&children[..], &centres[..], &pivots[..], &biases[..]);
        let child =
            |&code: &u32| if code & NODE_BIT == 0 { Child::Cell(code) } else { Child::Node(code ^ NODE_BIT) };
        let node = |((count, rule), size): ((u32, u8), f64)| {
            let count = count as usize;
            let rule = match rule {
                HASH => Rule::Hash(size as u32),
                SPHERE => Rule::Sphere(Sphere { centre: centres.split_off(..dim)?.to_vec(), radius: size }),
                DIAGRAM => {
                    let frame = Frame { centre: centres.split_off(..dim)?.to_vec(), scale: size };
                    Rule::Diagram(Diagram::new(
                        frame,
                        pivots.split_off(..count * dim)?,
                        biases.split_off(..count)?,
                    ))
                }
                _ => return None,
            };
            Some(Node { rule, children: children.split_off(..count)?.iter().map(child).collect() })
        };
        let nodes = words("child_counts")?.into_iter().zip(rules).zip(sizes).map(node).collect();
        match (nodes, &words("regions")?[..]) {
            (Some(nodes), &[regions]) => Ok(Plan { nodes, cell_regions: words("cell_regions")?, regions }),
            _ => Err(malformed("plan")),
        }
    }
}
