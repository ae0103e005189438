//! The plan as a message, and back.

use kestrel_task::messages::{PLAN, PlanBlock, Split};
use kestrel_task::{Exchange, Files, Forecast, Result};

use super::diagram::Diagram;
use super::frame::Frame;
use super::lanes::flat;
use super::plan::{Node, Plan, Rule};
use super::sphere::Sphere;

/// The exchange that the plan chose, and the number of parts in a region, without its tree.
pub fn read_exchange(files: &dyn Files) -> Result<(Exchange, u32)> {
    let Some(PlanBlock::Protocol { is_direct, parts }) = PLAN.read_one(files, PlanBlock::PROTOCOL)? else {
        return Err(PLAN.malformed());
    };
    Ok((if is_direct { Exchange::Direct } else { Exchange::Sketch }, parts))
}

impl Plan {
    pub(crate) fn write(&self, chosen: &Forecast, files: &dyn Files) -> Result<()> {
        let nodes = self.nodes.iter().map(|node| (split_of(&node.rule), node.children.clone())).collect();
        let tree = PlanBlock::Tree { nodes, cell_regions: self.cell_regions.clone(), regions: self.regions };
        let protocol =
            PlanBlock::Protocol { is_direct: chosen.exchange == Exchange::Direct, parts: chosen.parts };
        PLAN.write(files, [(PlanBlock::TREE, tree), (PlanBlock::PROTOCOL, protocol)])
    }

    /// Reads the job's plan. Costs about as much as copying its pivots.
    pub fn read(files: &dyn Files) -> Result<Plan> {
        let Some(PlanBlock::Tree { nodes, cell_regions, regions }) = PLAN.read_one(files, PlanBlock::TREE)?
        else {
            return Err(PLAN.malformed());
        };
        let nodes = nodes.into_iter().map(|(split, children)| Node { rule: rule_of(split), children });
        Ok(Plan { nodes: nodes.collect(), cell_regions, regions })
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
