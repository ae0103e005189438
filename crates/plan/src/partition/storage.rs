//! The plan as a message, and back.

use kestrel_task::messages::{PLAN, PlanBlock, Split};
use kestrel_task::{Files, Forecast, Layout, Result};

use super::diagram::Diagram;
use super::frame::Frame;
use super::lanes::flat;
use super::plan::{Node, Plan, Rule};
use super::sphere::Sphere;

/// How the plan divides the work, without its tree.
pub fn read_layout(files: &dyn Files) -> Result<Layout> {
    match PLAN.read_one(files, PlanBlock::LAYOUT)? {
        Some(PlanBlock::Layout(layout)) => Ok(layout),
        _ => Err(PLAN.malformed()),
    }
}

impl Plan {
    pub(crate) fn write(&self, chosen: &Forecast, files: &dyn Files) -> Result<()> {
        let nodes = self.nodes.iter().map(|node| (split_of(&node.rule), node.children.clone())).collect();
        let (cell_regions, cuts) = (self.cell_regions.clone(), self.cuts.clone());
        let tree = PlanBlock::Tree { nodes, cell_regions, regions: self.regions, cuts };
        PLAN.write(files, [(PlanBlock::TREE, tree), (PlanBlock::LAYOUT, PlanBlock::Layout(chosen.layout()))])
    }

    /// Reads the job's plan. Costs about as much as copying its pivots.
    pub fn read(files: &dyn Files) -> Result<Plan> {
        let Some(PlanBlock::Tree { nodes, cell_regions, regions, cuts }) =
            PLAN.read_one(files, PlanBlock::TREE)?
        else {
            return Err(PLAN.malformed());
        };
        let nodes = nodes.into_iter().map(|(split, children)| Node { rule: rule_of(split), children });
        Ok(Plan { nodes: nodes.collect(), cell_regions, regions, cuts })
    }
}

fn split_of(rule: &Rule) -> Split {
    match rule {
        Rule::Whole => Split::Whole,
        Rule::Sphere(Sphere { centre, radius }) => Split::Sphere { centre: centre.clone(), radius: *radius },
        Rule::Diagram(diagram) => Split::Diagram {
            centre: diagram.frame.centre.clone(),
            scale: diagram.frame.scale,
            pivots: diagram.pivots.iter().map(|value| (value.to_bits() >> 16) as u16).collect(),
            biases: flat(&diagram.biases)[..diagram.len()].to_vec(),
        },
    }
}

fn rule_of(split: Split) -> Rule {
    match split {
        Split::Whole => Rule::Whole,
        Split::Sphere { centre, radius } => Rule::Sphere(Sphere { centre, radius }),
        Split::Diagram { centre, scale, pivots, biases } => {
            let pivots = Vec::from_iter(pivots.iter().map(|&bits| f32::from_bits(u32::from(bits) << 16)));
            Rule::Diagram(Diagram::new(Frame { centre, scale }, &pivots, &biases))
        }
    }
}
