//! Spreads a file that every node is about to read, such as the plan, over more holders first.
//!
//! With a thousand readers, one holder would spend seconds sending the same megabyte. With about the
//! square root of that many holders, both steps are short.

use kestrel_task::{FileId, Graph, Input, Kind, Width};

use super::Schedule;
use super::policy::{BROADCAST_BYTES_PER_HOLDER_MAX, BROADCAST_PATIENCE_SECONDS};
use super::survey::Survey;

fn is_broadcast(graph: &Graph, kind: Kind) -> bool {
    let is_single = graph.producer(kind).is_some_and(|stage| stage.width == Width::Fixed(1));
    is_single && graph.readers(kind).any(|stage| stage.inputs.contains(&Input::Every(kind)))
}

impl Schedule {
    /// Returns whether new tasks should wait for it. Each file is spread once.
    pub(super) fn broadcast(&mut self, survey: &Survey) -> bool {
        let graph = self.graph.clone();
        for id in
            graph.kinds().filter(|kind| is_broadcast(&graph, *kind)).map(|kind| FileId { kind, index: 0 })
        {
            let Some(file) = self.lineage.file(id).filter(|_| !self.broadcast_at.contains_key(&id)) else {
                continue;
            };
            self.broadcast_at.insert(id, self.now);
            let sources: Vec<_> =
                file.holders.iter().copied().filter(|node| self.nodes.is_readable(*node)).collect();
            let others: Vec<_> = self
                .nodes
                .ids()
                .filter(|node| self.nodes.can_store(*node) && !sources.contains(node))
                .collect();
            let is_heavy =
                file.bytes * others.len() as u64 > BROADCAST_BYTES_PER_HOLDER_MAX * sources.len() as u64;
            if is_heavy && graph.readers(id.kind).any(|spec| survey.needs_stage(spec.stage)) {
                let targets = others.iter().step_by(others.len().isqrt().max(1));
                targets
                    .zip(sources.iter().cycle())
                    .for_each(|(node, source)| self.order_copy(id, *source, *node));
            }
        }
        let mut recent =
            self.broadcast_at.iter().filter(|(_, since)| self.now < **since + BROADCAST_PATIENCE_SECONDS);
        recent.any(|(id, _)| self.custody.is_copying(*id))
    }
}
