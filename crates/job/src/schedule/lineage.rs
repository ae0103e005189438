//! Which tasks have run and where their files are; and from that, what must run now.
//!
//! Nothing is remembered of what was lost or why. [`Lineage::survey`] starts from the results and
//! walks the stages backwards, so a task runs again only if a file that is still needed has no
//! readable copy. A survey is linear in tasks and files: it looks at pairs only for lost mail.

use kestrel_task::{Class, FileId, Input, JobSpec, Kind, Stage, TaskId, Width};

use crate::protocol::{NodeId, Receipt};

#[derive(Clone, Debug, Default)]
pub struct File {
    pub bytes: u64,
    pub checksum: String,
    pub rows: u64,
    keys: Vec<u32>,
    /// Whether or not they are up.
    pub holders: Vec<NodeId>,
}

impl File {
    pub fn new(bytes: u64, checksum: String, rows: u64) -> File {
        File { bytes, checksum, rows, ..File::default() }
    }

    pub fn add_holder(&mut self, node: NodeId) {
        if !self.holders.contains(&node) {
            self.holders.push(node);
        }
    }
}

/// A task that must run, or run again.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub task: TaskId,
    pub is_redo: bool,
    /// Whether all its inputs can be read now.
    pub is_ready: bool,
    /// One bit for each of the stage's outputs.
    wanted: u32,
}

impl Need {
    pub fn wanted(&self) -> Vec<Kind> {
        let outputs = self.task.stage.spec().outputs.iter().enumerate();
        outputs.filter(|(bit, _)| self.wanted >> bit & 1 == 1).map(|(_, kind)| *kind).collect()
    }
}

#[derive(Default)]
pub struct Survey {
    /// Ordered by task.
    pub needs: Vec<Need>,
    /// A shard that is needed and cannot be read.
    pub lost_shard: Option<u32>,
}

impl Survey {
    pub fn need(&self, task: TaskId) -> Option<&Need> {
        self.needs.binary_search_by_key(&task, |need| need.task).ok().map(|at| &self.needs[at])
    }

    pub fn needs_stage(&self, stage: Stage) -> bool {
        let at = self.needs.partition_point(|need| need.task.stage < stage);
        self.needs.get(at).is_some_and(|need| need.task.stage == stage)
    }
}

/// Every kind that the stage table mentions.
pub fn kinds() -> impl Iterator<Item = Kind> {
    let outputs = Stage::ALL.iter().flat_map(|stage| stage.spec().outputs.iter().copied());
    std::iter::once(Kind::Shard).chain(outputs)
}

pub fn kind_of(input: Input) -> Kind {
    let (Input::Own(kind) | Input::Every(kind) | Input::Mail(kind) | Input::Earlier(kind)) = input;
    kind
}

pub fn readers(kind: Kind) -> impl Iterator<Item = Stage> {
    let reads = move |input: &Input| kind_of(*input) == kind;
    Stage::ALL.iter().copied().filter(move |stage| stage.spec().inputs.iter().any(reads))
}

pub struct Lineage {
    /// For each stage whose width is known, whether each task has ever succeeded or was found idle.
    ran: Vec<Option<Vec<bool>>>,
    /// By kind and index. `None` if the task has not run, or wrote no such file.
    files: Vec<Vec<Option<File>>>,
    /// By kind and key, the files that hold that key.
    inboxes: Vec<Vec<Vec<u32>>>,
}

impl Lineage {
    pub fn new(spec: &JobSpec, shards: Vec<File>) -> Lineage {
        let kind_count = kinds().map(|kind| kind as usize + 1).max().unwrap_or(0);
        let mut lineage = Lineage {
            ran: vec![None; Stage::ALL.len()],
            files: vec![Vec::new(); kind_count],
            inboxes: vec![Vec::new(); kind_count],
        };
        lineage.files[Kind::Shard as usize] = shards.into_iter().map(Some).collect();
        for &stage in Stage::ALL {
            match stage.spec().width {
                Width::Fixed(width) => lineage.set_width(stage, width),
                Width::Shards => lineage.set_width(stage, spec.shards),
                Width::IdBuckets => lineage.set_width(stage, spec.id_buckets()),
                Width::Regions => {}
            }
        }
        lineage
    }

    fn set_width(&mut self, stage: Stage, width: u32) {
        self.ran[stage as usize] = Some(vec![false; width as usize]);
        for &kind in stage.spec().outputs {
            self.files[kind as usize].resize(width as usize, None);
        }
    }

    /// How many of a stage's tasks have run, and how many it has.
    pub fn count(&self, stage: Stage) -> Option<(usize, usize)> {
        self.ran[stage as usize].as_ref().map(|ran| (ran.iter().filter(|ran| **ran).count(), ran.len()))
    }

    fn has_run(&self, stage: Stage, index: u32) -> Option<bool> {
        self.ran[stage as usize].as_ref()?.get(index as usize).copied()
    }

    fn is_complete(&self, kind: Kind) -> bool {
        kind.producer().is_none_or(|stage| self.count(stage).is_some_and(|(ran, all)| ran == all))
    }

    pub fn file(&self, id: FileId) -> Option<&File> {
        self.files[id.kind as usize].get(id.index as usize)?.as_ref()
    }

    pub fn file_mut(&mut self, id: FileId) -> Option<&mut File> {
        self.files[id.kind as usize].get_mut(id.index as usize)?.as_mut()
    }

    pub fn files(&self, kind: Kind) -> impl Iterator<Item = (FileId, &File)> {
        let files = self.files[kind as usize].iter().zip(0..);
        files.filter_map(move |(file, index)| Some((FileId { kind, index }, file.as_ref()?)))
    }

    pub fn files_mut(&mut self, kind: Kind) -> impl Iterator<Item = (FileId, &mut File)> {
        let files = self.files[kind as usize].iter_mut().zip(0..);
        files.filter_map(move |(file, index)| Some((FileId { kind, index }, file.as_mut()?)))
    }

    pub fn drop_holder(&mut self, id: FileId, node: NodeId) {
        if let Some(file) = self.file_mut(id) {
            file.holders.retain(|holder| *holder != node);
        }
    }

    fn inbox(&self, kind: Kind, key: u32) -> &[u32] {
        self.inboxes[kind as usize].get(key as usize).map_or(&[], Vec::as_slice)
    }

    /// The files behind one of a task's inputs, in ascending order.
    pub fn input_files(&self, input: Input, index: u32) -> Vec<(FileId, &File)> {
        let mut indexes = match input {
            Input::Every(kind) => return self.files(kind).collect(),
            Input::Mail(kind) => self.inbox(kind, index).to_vec(),
            Input::Own(_) | Input::Earlier(_) => vec![index],
        };
        indexes.sort_unstable();
        let ids = indexes.into_iter().map(|index| FileId { kind: kind_of(input), index });
        ids.filter_map(|id| Some((id, self.file(id)?))).collect()
    }

    /// Learns from a success which files exist, though not where. Returns one that differs from an
    /// earlier attempt's, which would make the tasks that read either of them disagree.
    pub fn record(&mut self, receipt: &Receipt) -> Result<(), FileId> {
        let TaskId { stage, index } = receipt.task;
        let (Ok(facts), Some(has_run)) = (&receipt.outcome, self.has_run(stage, index)) else {
            return Ok(());
        };
        if has_run {
            return self.compare(receipt);
        }
        // An inherited redo says nothing of the outputs that it skipped.
        if !stage.spec().outputs.iter().all(|kind| receipt.wanted.contains(kind)) {
            return Ok(());
        }
        for written in &receipt.written {
            let rows = if written.kind.scores().is_some() { facts.rows } else { 0 };
            let mut file = File::new(written.bytes, written.checksum.clone(), rows);
            let inboxes = &mut self.inboxes[written.kind as usize];
            for &key in &written.keys {
                inboxes.resize(inboxes.len().max(key as usize + 1), Vec::new());
                inboxes[key as usize].push(index);
            }
            file.keys.clone_from(&written.keys);
            self.files[written.kind as usize][index as usize] = Some(file);
        }
        self.mark_run(stage, index);
        if let Some(plan) = &facts.plan {
            for &stage in Stage::ALL.iter().filter(|stage| stage.spec().width == Width::Regions) {
                if self.ran[stage as usize].is_none() {
                    self.set_width(stage, plan.chosen.regions);
                }
            }
        }
        Ok(())
    }

    fn mark_run(&mut self, stage: Stage, index: u32) {
        self.ran[stage as usize].as_mut().expect("the stage's width is known")[index as usize] = true;
    }

    fn compare(&self, receipt: &Receipt) -> Result<(), FileId> {
        for &kind in &receipt.wanted {
            let id = FileId { kind, index: receipt.task.index };
            let again = receipt.written.iter().find(|written| written.kind == kind);
            if again.map(|file| &file.checksum) != self.file(id).map(|file| &file.checksum) {
                return Err(id);
            }
        }
        Ok(())
    }

    /// Marks as run the tasks that are now known to have nothing to do.
    fn skip_idle_tasks(&mut self) {
        for &stage in Stage::ALL {
            let spec = stage.spec();
            let (Some(kind), Some((ran, width))) = (spec.idle_without, self.count(stage)) else { continue };
            let is_mail = spec.inputs.contains(&Input::Mail(kind));
            if ran == width || (is_mail && !self.is_complete(kind)) {
                continue;
            }
            let producer = kind.producer();
            for index in 0..width as u32 {
                let is_idle = if is_mail {
                    self.inbox(kind, index).is_empty()
                } else {
                    let has_run = producer.and_then(|stage| self.has_run(stage, index)) == Some(true);
                    has_run && self.file(FileId { kind, index }).is_none()
                };
                if is_idle {
                    self.mark_run(stage, index);
                }
            }
        }
    }

    /// What must run, given which nodes' files can be read.
    pub fn survey(&mut self, is_readable: &[bool]) -> Survey {
        self.skip_idle_tasks();
        let mut lost: Vec<Vec<Loss>> = vec![Vec::new(); self.files.len()];
        for kind in kinds() {
            let is_lost = |file: &File| !file.holders.iter().any(|node| is_readable[*node as usize]);
            let is_missed = kind.class() == Class::Result;
            let files = self.files(kind).filter(|(_, file)| is_lost(file));
            lost[kind as usize] = files.map(|(id, _)| Loss { index: id.index, is_missed }).collect();
        }
        let mut needs = Vec::new();
        for &stage in Stage::ALL.iter().rev() {
            needs.extend(self.survey_stage(stage, &mut lost).into_iter().flatten().rev());
        }
        needs.reverse();
        let lost_shard = lost[Kind::Shard as usize].iter().find(|loss| loss.is_missed).map(|loss| loss.index);
        Survey { needs, lost_shard }
    }

    /// The stage's needs by index, given that later stages have marked the losses that they miss.
    fn survey_stage(&self, stage: Stage, lost: &mut [Vec<Loss>]) -> Vec<Option<Need>> {
        let Some(ran) = &self.ran[stage as usize] else { return Vec::new() };
        let need =
            |index, is_redo, wanted| Need { task: TaskId { stage, index }, is_redo, is_ready: true, wanted };
        let mut needs: Vec<_> =
            ran.iter().zip(0..).map(|(ran, index)| (!ran).then(|| need(index, false, u32::MAX))).collect();
        for (bit, &kind) in stage.spec().outputs.iter().enumerate() {
            for loss in lost[kind as usize].iter().filter(|loss| loss.is_missed) {
                needs[loss.index as usize].get_or_insert(need(loss.index, true, 0)).wanted |= 1 << bit;
            }
        }
        if needs.iter().any(Option::is_some) {
            for &input in stage.spec().inputs {
                self.wait_for(input, &mut needs, &mut lost[kind_of(input) as usize]);
            }
        }
        needs
    }

    /// Marks the needs that must wait for this input, and the losses that they wait for.
    fn wait_for(&self, input: Input, needs: &mut [Option<Need>], lost: &mut [Loss]) {
        fn block(need: Option<&mut Option<Need>>) -> bool {
            need.and_then(Option::as_mut).map(|need| need.is_ready = false).is_some()
        }
        let all_must_wait = match input {
            Input::Earlier(_) => false,
            Input::Own(kind) => {
                if let Some(stage) = kind.producer() {
                    for need in needs.iter_mut().flatten() {
                        need.is_ready &= self.has_run(stage, need.task.index) == Some(true);
                    }
                }
                lost.iter_mut().for_each(|loss| loss.is_missed |= block(needs.get_mut(loss.index as usize)));
                false
            }
            Input::Every(kind) => {
                lost.iter_mut().for_each(|loss| loss.is_missed = true);
                !lost.is_empty() || !self.is_complete(kind)
            }
            Input::Mail(kind) => {
                for loss in lost {
                    let file =
                        self.file(FileId { kind, index: loss.index }).expect("only a file can be lost");
                    file.keys.iter().for_each(|key| loss.is_missed |= block(needs.get_mut(*key as usize)));
                }
                !self.is_complete(kind)
            }
        };
        if all_must_wait {
            needs.iter_mut().flatten().for_each(|need| need.is_ready = false);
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
