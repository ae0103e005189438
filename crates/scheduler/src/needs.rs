//! What must run now.
//!
//! Nothing is remembered of what was lost or why. The search starts from the results and walks the
//! stages backwards, so a task runs again only if a file that is still needed has no readable copy.
//! It is linear in tasks and lost files, and looks at pairs only for a shuffle that is lost or still awaited.

use std::ops::Range;
use std::sync::Arc;

use kestrel_task::{Class, FileId, Graph, Input, Kind, Stage, TaskId};

use crate::lineage::Lineage;

/// Every job ends in this round, even one that has no stage in it.
pub const LAST_ROUND: u8 = 4;

/// A task that must run, or run again.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub task: TaskId,
    /// The region that it works on, if it works on one.
    pub region: Option<u32>,
    pub is_redo: bool,
    /// It is a redo that can read what its first run found, and so skips most of the work.
    pub is_shortened: bool,
    /// A scout has done most of its work, and the leads can be read.
    pub has_leads: bool,
    /// Whether all its inputs can be read now.
    pub is_ready: bool,
    /// One bit for each of the stage's outputs.
    wanted: u32,
}

impl Need {
    /// A task that has never run.
    pub fn first_run(graph: &Graph, task: TaskId) -> Need {
        let region = graph.region(task);
        Need {
            task,
            region,
            is_redo: false,
            is_shortened: false,
            has_leads: false,
            is_ready: true,
            wanted: u32::MAX,
        }
    }

    /// The same task, once a scout has run.
    pub fn with_leads(&self) -> Need {
        Need { has_leads: true, ..*self }
    }

    /// An optional task that serves this one.
    pub fn optional(&self, task: TaskId) -> Need {
        Need { task, has_leads: false, wanted: u32::MAX, ..*self }
    }

    /// The outputs that it must write.
    pub fn wanted(&self, graph: &Graph) -> Vec<Kind> {
        let outputs = graph.spec(self.task.stage).outputs.iter().enumerate();
        outputs.filter(|(bit, _)| self.wanted >> bit & 1 == 1).map(|(_, kind)| *kind).collect()
    }
}

/// Every task that must run.
#[derive(Default)]
pub struct Needs {
    needs: Vec<Need>,
    /// By stage, where its tasks lie among those.
    stages: Vec<Range<usize>>,
    /// A shard that is needed and cannot be read.
    pub lost_shard: Option<u32>,
}

impl Needs {
    /// Ordered by task.
    pub fn all(&self) -> &[Need] {
        &self.needs
    }

    /// `None` if the task need not run.
    pub fn get(&self, task: TaskId) -> Option<&Need> {
        self.among(task.stage, task.index..task.index + 1).first()
    }

    /// Those of one stage whose indexes are in this range.
    pub fn among(&self, stage: Stage, indexes: Range<u32>) -> &[Need] {
        let needs = &self.needs[self.places(stage)];
        // A task stands at its index, less the gaps before it. Most stages have none, or have no tasks left.
        let gaps = needs.last().map_or(0, |last| last.task.index as usize + 1 - needs.len());
        let place = |index: u32| {
            let [low, high] = [gaps, 0].map(|gaps| (index as usize).saturating_sub(gaps).min(needs.len()));
            low + needs[low..high].partition_point(|need| need.task.index < index)
        };
        &needs[place(indexes.start)..place(indexes.end)]
    }

    fn places(&self, stage: Stage) -> Range<usize> {
        self.stages.get(stage as usize).cloned().unwrap_or_default()
    }

    /// The earliest round that others still wait for. Rounds overlap, and a redo does not go back to one.
    pub fn round(&self, graph: &Graph) -> u8 {
        let stages = self.stages.iter().map(|places| &self.needs[places.clone()]);
        let mut open =
            stages.filter(|needs| needs.iter().any(|need| !need.is_redo)).map(|needs| needs[0].task.stage);
        open.find(|stage| !graph.is_leaf(*stage))
            .map_or(if graph.regions() == 0 { 0 } else { LAST_ROUND }, |stage| graph.spec(stage).round)
    }

    /// Makes the stage's tasks wait, and says whether any was ready.
    pub fn hold_back(&mut self, stage: Stage) -> bool {
        let places = self.places(stage);
        let needs = self.needs[places].iter_mut();
        needs.map(|need| usize::from(std::mem::take(&mut need.is_ready))).sum::<usize>() > 0
    }

    /// Makes every task wait that has run before.
    pub fn hold_back_redos(&mut self) {
        self.needs.iter_mut().for_each(|need| need.is_ready &= !need.is_redo);
    }

    /// Whether any task must run again.
    pub fn has_redos(&self) -> bool {
        self.needs.iter().any(|need| need.is_redo)
    }

    /// Makes one task wait, if it must run.
    pub fn hold_back_task(&mut self, task: TaskId) {
        if let Ok(at) = self.needs.binary_search_by_key(&task, |need| need.task) {
            self.needs[at].is_ready = false;
        }
    }

    /// Whether any task of the stage must run.
    pub fn has_stage(&self, stage: Stage) -> bool {
        !self.places(stage).is_empty()
    }
}

impl Lineage {
    /// Returns a test of whether a task's shuffle blocks of `kind` have all been written.
    fn is_delivered(&self, kind: Kind) -> impl Fn(u32) -> bool {
        let (is_complete, those) = (self.is_complete(kind), self.graph().dependencies(kind));
        let writers = self.graph().producer(kind).expect("a shuffle has a writer").stage;
        let senders = self.graph().producer(Kind::FIRST_PASS).map(|spec| spec.stage);
        let all_have_sent = self.is_complete(Kind::FIRST_PASS);
        let has_sent = move |region: &u32| {
            senders.is_some_and(|stage| {
                self.graph().tasks_of(stage, *region).all(|index| self.has_run(stage, index) == Some(true))
            })
        };
        let has_first_pass = move |part| {
            all_have_sent || self.early_senders(part).is_some_and(|regions| regions.iter().all(has_sent))
        };
        move |reader| {
            let has_written =
                |[from, to]: [u32; 2]| to != reader || self.has_run(writers, from) == Some(true);
            match those {
                _ if is_complete => true,
                None => kind == Kind::FIRST_PASS && has_first_pass(reader),
                Some(those) if those.is_reply => {
                    let sender = those.sender(reader);
                    let parts = self.first_pass_of(sender);
                    parts.is_some_and(|parts| parts.iter().all(|&part| has_written(those.ends(sender, part))))
                }
                Some(those) => those.parts(reader).all(|part| {
                    let mut senders = self.inbox(Kind::FIRST_PASS, part).iter();
                    has_first_pass(part) && senders.all(|&sender| has_written(those.ends(sender, part)))
                }),
            }
        }
    }

    /// Marks as run the tasks that are now known to have nothing to do.
    fn skip_idle_tasks(&mut self) {
        let graph = Arc::clone(self.graph());
        for spec in graph.stages() {
            let (stage, Some(input)) = (spec.stage, spec.idle_without.and_then(|kind| spec.input(kind)))
            else {
                continue;
            };
            if self.count(stage).0 == graph.tasks(stage) as usize {
                continue;
            }
            let open = (0..graph.tasks(stage)).filter(|index| self.has_run(stage, *index) == Some(false));
            let idle: Vec<u32> = if let Input::Shuffle(kind) = input {
                let is_delivered = self.is_delivered(kind);
                open.filter(|&index| self.inbox(kind, index).is_empty() && is_delivered(index)).collect()
            } else {
                let kind = input.kind();
                let producer = graph.producer(kind).expect("a task cannot lack its shard").stage;
                if self.count(producer).0 == 0 {
                    continue;
                }
                let wrote_none = |index| {
                    self.has_run(producer, index) == Some(true) && self.file(FileId { kind, index }).is_none()
                };
                open.filter(|&index| graph.sources(TaskId { stage, index }, input).all(wrote_none)).collect()
            };
            idle.into_iter().for_each(|index| self.mark_run(stage, index, true));
        }
    }

    /// What must run, given which files could be read at the last [`Self::review`].
    pub fn needs(&mut self) -> Needs {
        self.skip_idle_tasks();
        let mut lost: Vec<Vec<Loss>> = vec![Vec::new(); self.kind_count()];
        for FileId { kind, index } in self.availability().lost() {
            lost[kind as usize].push(Loss { index, is_missed: kind.class() == Class::Result });
        }
        let specs = self.graph().stages();
        let backwards =
            Vec::from_iter(specs.iter().rev().map(|spec| self.stage_needs(spec.stage, &mut lost)));
        let (mut needs, mut stages) = (Vec::with_capacity(backwards.iter().map(Vec::len).sum()), Vec::new());
        for (spec, of_stage) in specs.iter().zip(backwards.into_iter().rev()) {
            let start = needs.len();
            needs.extend(of_stage);
            stages.resize(spec.stage as usize, 0..0);
            stages.push(start..needs.len());
        }
        let lost_shard = lost[Kind::Shard as usize].iter().find(|loss| loss.is_missed).map(|loss| loss.index);
        Needs { needs, stages, lost_shard }
    }

    /// The stage's needs, given that later stages have marked the losses that they miss.
    fn stage_needs(&self, stage: Stage, lost: &mut [Vec<Loss>]) -> Vec<Need> {
        let spec = self.graph().spec(stage);
        let per_region = spec.is_regional().then(|| self.graph().tasks_per_region(stage));
        // Until the end, every task has an entry. One that need not run wants no output, and is not ready.
        let need = |(index, &is_redo): (usize, &bool)| {
            let task = TaskId { stage, index: index as u32 };
            let (region, wanted) =
                (per_region.map(|tasks| task.index / tasks), if is_redo { 0 } else { u32::MAX });
            Need { task, region, is_redo, is_shortened: false, has_leads: false, is_ready: !is_redo, wanted }
        };
        let ((ran, all), is_missed) =
            (self.count(stage), |kind: &Kind| lost[*kind as usize].iter().any(|loss| loss.is_missed));
        if ran == all && !spec.outputs.iter().any(is_missed) {
            return Vec::new();
        }
        let mut needs = Vec::from_iter(self.runs(stage).iter().enumerate().map(need));
        for (bit, &kind) in spec.outputs.iter().enumerate() {
            for loss in lost[kind as usize].iter().filter(|loss| loss.is_missed) {
                let need = &mut needs[loss.index as usize];
                (need.wanted, need.is_ready) = (need.wanted | 1 << bit, true);
            }
        }
        for &input in &spec.inputs {
            self.wait_for(stage, input, &mut needs, &mut lost[input.kind() as usize]);
        }
        if ran > 0 {
            needs.retain(|need| need.wanted != 0);
        }
        needs
    }

    /// Marks the needs that must wait for this input, and the losses that they wait for.
    fn wait_for(&self, stage: Stage, input: Input, needs: &mut [Need], lost: &mut [Loss]) {
        fn block(need: Option<&mut Need>) -> bool {
            need.filter(|need| need.wanted != 0).map(|need| need.is_ready = false).is_some()
        }
        let all_must_wait = match input {
            Input::Earlier(kind) => {
                for need in needs.iter_mut().filter(|need| need.is_redo && need.wanted != 0) {
                    let is_lost = lost.iter().any(|loss| loss.index == need.task.index);
                    need.is_shortened =
                        !is_lost && self.file(FileId { kind, index: need.task.index }).is_some();
                }
                false
            }
            Input::Leads(kind) => {
                for need in needs.iter_mut().filter(|need| need.wanted != 0) {
                    need.has_leads |= self.file(FileId { kind, index: need.task.index }).is_some()
                        && lost.binary_search_by_key(&need.task.index, |loss| loss.index).is_err();
                }
                false
            }
            Input::Own(kind) | Input::Region(kind) | Input::Parts(kind) => {
                let graph = self.graph();
                if let Some(producer) = graph.producer(kind).filter(|_| !self.is_complete(kind)) {
                    let has_run = |index| self.has_run(producer.stage, index) == Some(true);
                    let has_begun = self.count(producer.stage).0 > 0;
                    for need in needs.iter_mut().filter(|need| need.is_ready) {
                        need.is_ready = has_begun && graph.sources(need.task, input).all(has_run);
                    }
                }
                for loss in lost {
                    let readers = graph.consumers(stage, input, loss.index);
                    readers.for_each(|reader| loss.is_missed |= block(needs.get_mut(reader as usize)));
                }
                false
            }
            Input::Every(kind) => {
                lost.iter_mut().for_each(|loss| loss.is_missed = true);
                !lost.is_empty() || !self.is_complete(kind)
            }
            Input::Shuffle(kind) => {
                for loss in lost {
                    let file =
                        self.file(FileId { kind, index: loss.index }).expect("only a file can be lost");
                    file.keys.iter().for_each(|key| loss.is_missed |= block(needs.get_mut(*key as usize)));
                }
                let is_delivered = self.is_delivered(kind);
                for need in needs.iter_mut().filter(|need| need.is_ready) {
                    need.is_ready = is_delivered(need.task.index);
                }
                false
            }
        };
        if all_must_wait {
            needs.iter_mut().for_each(|need| need.is_ready = false);
        }
    }
}

/// A file with no readable copy.
#[derive(Clone, Copy)]
struct Loss {
    index: u32,
    /// Whether it is a result, or a task that must run reads it.
    is_missed: bool,
}
