//! The failure detector: what each node can be trusted with, judged from what has gone wrong lately.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::messages::{Member, Notice};
use crate::notice::Departure;
use crate::policy::{
    ABSENCES_MAX, AFTER_EXCLUSION_SECONDS, DOUBLINGS_MAX, DOUBT_SECONDS, EVIDENCE_SECONDS,
    EXCLUDED_SPELL_SECONDS, FALLBACK_SECONDS, FETCH_FAILURE_SPELL_SECONDS, HOSTS_PER_EXCLUDED_HOST,
    NODES_PER_SLOW_NODE, PROBATION_SECONDS, SLOW_SPELL_SECONDS, UNHEALTHY_SPELL_SECONDS,
};
use crate::protocol::NodeId;
use crate::redundancy::{Location, Redundancy};

/// A spell of distrust that doubles each time, so that a passing fault costs little, and a lasting
/// one is tried ever more rarely.
#[derive(Clone, Copy, Debug, Default)]
pub struct Penalty {
    until: f64,
    strikes: i32,
}

impl Penalty {
    /// A strike during a spell is taken for the same fault.
    pub fn strike(&mut self, now: f64, first_seconds: f64) {
        if !self.holds(now) {
            self.until = now + first_seconds * 2f64.powi(self.strikes.min(DOUBLINGS_MAX));
            self.strikes += 1;
        }
    }

    /// Whether it has held at any moment since `time`.
    pub fn held_since(&self, time: f64) -> bool {
        self.strikes > 0 && self.holds(time)
    }

    /// Whether a spell is under way.
    pub fn holds(&self, now: f64) -> bool {
        now < self.until
    }
}

/// One worker with its store.
#[derive(Debug, Default)]
pub struct Node {
    pub name: String,
    pub host: u32,
    pub rack: Option<u32>,
    copyset: u32,
    pub address: String,
    incarnation: u64,
    pub is_up: bool,
    went_down_at: Option<f64>,
    works: bool,
    stores: bool,
    pub notice: Option<Notice>,
    pub departure: Departure,
    /// It could not store a file. What it has already can still be read.
    pub unhealthy: Penalty,
    /// No task has succeeded there since.
    may_be_full: bool,
    /// Other nodes of its host could not store a file. That is a guess, and is dropped if the job cannot do without the host.
    suspected: Penalty,
    /// Its worker died.
    pub crashed: Penalty,
    /// It gets only the tasks whose state it holds.
    pub slow: Penalty,
    /// Its time in `index`, `shrink` and `merge`. Like that of `finish`, it follows the node's speed and its number of points.
    pub owning_seconds: f64,
    /// Whether a task there was waiting for another node when its meters were last read.
    pub waits_for_peer: bool,
    /// The free space on its disk, as its latest receipt told it.
    pub disk_free_bytes: Option<u64>,
    /// Several hosts cannot reach it, though the coordinator can.
    excluded: Penalty,
    /// It cannot reach a node that others can.
    pub is_cut_off: bool,
    /// It stayed so until its work had to leave it. If the link is broken both ways, this is the end to do without.
    pub has_given_way: bool,
    /// It has been at the guilty end of a broken link. Nothing tries the links of an idle node, so that is not forgotten.
    is_half_connected: bool,
    /// Since when its scratch files have been out of reach, or unknown after a restart.
    away_since: Option<f64>,
    /// It has restarted or come late, and [`crate::Event::Found`] has yet to say what it holds.
    pub is_unlisted: bool,
    /// The host that last had to do without it, and when.
    last_fallback: Option<(u32, f64)>,
    /// Since when it has been unable to work, if it is.
    absent_since: Option<f64>,
    /// How often it has become so since its last success.
    absences: u32,
}

/// Every node that the job has heard of.
#[derive(Default)]
pub struct Nodes {
    all: Vec<Node>,
    ids: HashMap<String, NodeId>,
    hosts: HashMap<String, u32>,
    racks: HashMap<String, u32>,
    copysets: HashMap<String, u32>,
    redundancy: Redundancy,
    /// By host, every node that has been up there.
    residents: Vec<Vec<NodeId>>,
    /// Pairs of (reader, holder) where the first could not reach the second.
    fetch_failures: BTreeMap<(NodeId, NodeId), Penalty>,
    /// For each pair of hosts, the last node of the first that could not reach the second.
    last_cut_off: HashMap<(u32, u32), NodeId>,
    /// For each host, its last node that could not store a file.
    last_unhealthy: HashMap<u32, NodeId>,
    /// For each host, its last node that was excluded.
    last_excluded: HashMap<u32, NodeId>,
    /// See [`crate::messages::Setup::ignores_speed`].
    pub ignores_speed: bool,
    now: f64,
}

impl std::ops::Index<NodeId> for Nodes {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.all[id as usize]
    }
}

impl std::ops::IndexMut<NodeId> for Nodes {
    fn index_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.all[id as usize]
    }
}

/// The number of a name. Names are numbered as they are first met.
fn intern(numbers: &mut HashMap<String, u32>, name: String) -> u32 {
    let count = numbers.len() as u32;
    *numbers.entry(name).or_insert(count)
}

impl Nodes {
    /// Of a job that has heard of none yet.
    pub fn new(redundancy: Redundancy) -> Nodes {
        Nodes { redundancy, ..Nodes::default() }
    }

    /// Nodes are numbered as they are first heard of.
    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.all.len() as NodeId
    }

    /// A node that has not been seen before starts out down.
    pub fn id(&mut self, name: &str) -> NodeId {
        if let Some(id) = self.ids.get(name) {
            return *id;
        }
        self.ids.insert(name.to_owned(), self.all.len() as NodeId);
        self.all.push(Node { name: name.to_owned(), ..Node::default() });
        self.all.len() as NodeId - 1
    }

    /// `None` if the job has not heard of it.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.ids.get(name).copied()
    }

    /// Returns whether the node has restarted since it was last seen.
    pub fn mark_up(&mut self, id: NodeId, member: Member) -> bool {
        let host = intern(&mut self.hosts, member.host);
        self[id].rack = (!member.rack.is_empty()).then(|| intern(&mut self.racks, member.rack));
        self[id].copyset = intern(&mut self.copysets, member.copyset);
        self.residents.resize(self.hosts.len(), Vec::new());
        if !self.residents[host as usize].contains(&id) {
            self.residents.iter_mut().for_each(|nodes| nodes.retain(|node| *node != id));
            self.residents[host as usize].push(id);
        }
        let (now, node) = (self.now, &mut self[id]);
        let has_restarted = !node.address.is_empty() && node.incarnation != member.incarnation;
        node.is_unlisted |= has_restarted || node.address.is_empty() && node.away_since.is_some();
        // The time for which it was down does not count against the start of its worker.
        node.absent_since = node.absent_since.map(|since| if node.is_up { since } else { now });
        (node.host, node.address, node.incarnation) = (host, member.address, member.incarnation);
        (node.is_up, node.works, node.stores) = (true, member.works, member.stores);
        if has_restarted || member.notice.is_none() {
            node.departure = Departure::Staying;
        }
        node.notice = member.notice;
        has_restarted
    }

    /// Its death explains every fetch failure by it or from it.
    pub fn mark_down(&mut self, id: NodeId) {
        (self[id].is_up, self[id].went_down_at) = (false, Some(self.now));
        self[id].excluded = Penalty::default();
        self.fetch_failures.retain(|(reader, holder), _| *reader != id && *holder != id);
    }

    /// Notes that a task or a copy failed because `reader` could not reach `holder`.
    pub fn note_fetch_failure(&mut self, reader: NodeId, holder: NodeId) {
        if !self[reader].is_up || !self.is_readable(holder) {
            return;
        }
        let (near, far) = (self[reader].host, self[holder].host);
        let last = self.last_cut_off.insert((near, far), reader).filter(|_| near != far);
        for node in self.suspects(reader, last).into_iter().chain([reader]) {
            let penalty = self.fetch_failures.entry((node, holder)).or_default();
            penalty.strike(self.now, FETCH_FAILURE_SPELL_SECONDS);
        }
    }

    /// Whether `reader` has failed to reach `holder` again after it was given time.
    pub fn keeps_failing(&self, reader: NodeId, holder: NodeId) -> bool {
        self.is_readable(holder)
            && self.fetch_failures.get(&(reader, holder)).is_some_and(|link| link.strikes > 1)
    }

    /// Notes that a node could not store a file.
    pub fn note_storage_failure(&mut self, id: NodeId) {
        let last = self.last_unhealthy.insert(self[id].host, id);
        for node in self.suspects(id, last) {
            self.all[node as usize].suspected.strike(self.now, UNHEALTHY_SPELL_SECONDS);
        }
        self[id].may_be_full = true;
        self.all[id as usize].unhealthy.strike(self.now, UNHEALTHY_SPELL_SECONDS);
    }

    /// The other nodes to distrust for a fault on `id`, which its host last had on the node `last`. They share their
    /// links and often a disk, so a fault that has shown on two of them is taken to be the host's.
    fn suspects(&self, id: NodeId, last: Option<NodeId>) -> Vec<NodeId> {
        let is_shared = last.is_some_and(|last| last != id);
        let mates = self.host_mates(id).iter().filter(|mate| is_shared && **mate != id && self[**mate].is_up);
        mates.copied().collect()
    }

    /// Notes that a task has succeeded on the node.
    pub fn note_success(&mut self, id: NodeId) {
        (self[id].absences, self[id].waits_for_peer, self[id].may_be_full) = (0, false, false);
    }

    /// Notes that a reader had to do without `holder`. Returns whether another host did too, lately.
    pub fn note_fallback(&mut self, reader: NodeId, holder: NodeId) -> bool {
        let (host, now) = (self[reader].host, self.now);
        let last = self[holder].last_fallback.replace((host, now));
        self.is_readable(holder)
            && last.is_some_and(|(other, then)| other != host && now - then < FALLBACK_SECONDS)
    }

    /// Every verdict is as of this time.
    pub fn set_time(&mut self, now: f64) {
        self.now = now;
    }

    /// Decides which end of each broken link to do without: a holder that several hosts accuse, not counting
    /// those that accuse even more hosts themselves; otherwise the reader. Returns the newly excluded.
    pub fn judge(&mut self) -> Vec<NodeId> {
        let current =
            self.fetch_failures.iter().filter(|(_, penalty)| penalty.holds(self.now - EVIDENCE_SECONDS));
        let links: Vec<_> = current.map(|(link, _)| *link).filter(|link| self.is_readable(link.1)).collect();
        let mut accused_hosts: BTreeMap<NodeId, BTreeSet<u32>> = BTreeMap::new();
        let mut accusers: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
        for &(reader, holder) in &links {
            accused_hosts.entry(reader).or_default().insert(self[holder].host);
            accusers.entry(holder).or_default().push(reader);
        }
        // If many hosts stand accused, the network is overloaded, and redoing their work would not help.
        let unreadable = self.ids().filter(|id| self[*id].is_up && !self.is_readable(*id));
        let mut excluded_hosts: BTreeSet<_> = unreadable.map(|id| self[id].host).collect();
        let mut excluded = Vec::new();
        for (holder, mut readers) in accusers {
            let hosts_of =
                |readers: &[NodeId]| BTreeSet::from_iter(readers.iter().map(|id| self[*id].host)).len();
            let hosts = hosts_of(&readers);
            readers.retain(|reader| accused_hosts[reader].len() <= hosts);
            // It was let back on trial. Waiting for a second host each time would use up the readers' attempts.
            let is_on_trial = self[holder].excluded.held_since(self.now - AFTER_EXCLUSION_SECONDS)
                || self[holder].has_given_way;
            let is_guilty = hosts_of(&readers) >= if is_on_trial { 1 } else { 2 };
            let host = self[holder].host;
            if is_guilty
                && (excluded_hosts.contains(&host)
                    || excluded_hosts.len() <= self.hosts.len() / HOSTS_PER_EXCLUDED_HOST)
            {
                excluded_hosts.insert(host);
                excluded.extend(self.exclude(holder));
                readers.into_iter().for_each(|reader| self[reader].absences = 0);
            }
        }
        for node in &mut self.all {
            (node.is_cut_off, node.is_half_connected) = (false, node.excluded.strikes > 0);
        }
        for &(reader, holder) in self.fetch_failures.keys() {
            self.all[reader as usize].is_half_connected |= self.all[holder as usize].excluded.strikes == 0;
        }
        for (reader, holder) in links {
            self[reader].is_cut_off |=
                self.is_readable(holder) && self.fetch_failures[&(reader, holder)].holds(self.now);
        }
        if !self.are_enough(self.ids().filter(|id| self.can_store(*id))) {
            self.all.iter_mut().for_each(|node| node.suspected = Penalty::default());
        }
        for id in self.ids() {
            let is_absent = !self.can_work(id) && !self.is_handing_over(id);
            let is_away = !self.is_readable(id) || self[id].is_unlisted;
            let (now, node) = (self.now, &mut self.all[id as usize]);
            node.away_since = node.away_since.or(Some(now)).filter(|_| is_away);
            node.absences += u32::from(is_absent && node.absent_since.is_none());
            node.absent_since = node.absent_since.or(Some(now)).filter(|_| is_absent);
        }
        excluded
    }

    /// Does without a node, and without its whole host if it is not the first there. Returns the newly excluded.
    fn exclude(&mut self, id: NodeId) -> Vec<NodeId> {
        let last = self.last_excluded.insert(self[id].host, id);
        let mut nodes = self.suspects(id, last);
        nodes.push(id);
        nodes.retain(|node| self.is_readable(*node));
        for node in &nodes {
            self.all[*node as usize].excluded.strike(self.now, EXCLUDED_SPELL_SECONDS);
            // Outlasts the exclusion, so that its files are tried again before it is trusted with new ones.
            self.all[*node as usize].slow.strike(self.now, AFTER_EXCLUSION_SECONDS);
        }
        nodes
    }

    /// Keeps the nodes that are excluded now so for at least this long.
    pub fn prolong_exclusions(&mut self, seconds: f64) {
        let excluded =
            self.all.iter_mut().map(|node| &mut node.excluded).filter(|spell| spell.holds(self.now));
        excluded.for_each(|spell| spell.until = spell.until.max(self.now + seconds));
    }

    /// Whether its files have been out of reach for less than this long, and may be about to return. Those of a node that
    /// has left, or has already failed a trial, will not.
    pub fn may_return(&self, id: NodeId, seconds: f64) -> bool {
        let node = &self[id];
        let has_failed_trial =
            node.excluded.holds(self.now) && (node.excluded.strikes > 1 || node.has_given_way);
        node.away_since.is_some_and(|since| self.now - since < seconds)
            && !self.is_leaving(id)
            && !has_failed_trial
    }

    /// Whether it has been unable to work for this long, or again and again.
    pub fn stays_absent(&self, id: NodeId, seconds: f64) -> bool {
        let node = &self[id];
        node.absent_since.is_some_and(|since| self.now - since >= seconds || node.absences >= ABSENCES_MAX)
    }

    /// Whether it has only just failed to reach another node, which may be the one at fault; or lost its worker, which
    /// may be the first sign of its own death.
    pub fn is_newly_in_doubt(&self, id: NodeId) -> bool {
        (self[id].is_cut_off || self[id].crashed.holds(self.now)) && !self.stays_absent(id, DOUBT_SECONDS)
    }

    /// Whether its files can be counted on.
    pub fn is_readable(&self, id: NodeId) -> bool {
        self[id].is_up && !self[id].excluded.holds(self.now)
    }

    /// Whether its absence explains that an attempt which began at `start` could not reach it. Workers hear of that late,
    /// and heed it for a while, so it also fails attempts that begin just after the node's return.
    pub fn was_away_since(&self, id: NodeId, start: f64) -> bool {
        !self.is_readable(id) || self[id].went_down_at.is_some_and(|time| time >= start - EVIDENCE_SECONDS)
    }

    /// Whether any node has gone down within so many seconds.
    pub fn has_any_just_gone(&self, seconds: f64) -> bool {
        self.all.iter().any(|node| node.went_down_at.is_some_and(|time| self.now - time < seconds))
    }

    /// Whether it has begun to leave: see [`crate::notice`].
    pub fn is_leaving(&self, id: NodeId) -> bool {
        self[id].departure != Departure::Staying
    }

    /// Whether it is leaving, and its files are on their way to others.
    pub fn is_handing_over(&self, id: NodeId) -> bool {
        self[id].departure == Departure::HandingOver && self.is_readable(id)
    }

    /// Whether it may be given files.
    pub fn can_store(&self, id: NodeId) -> bool {
        let node = &self[id];
        let is_distrusted =
            node.is_cut_off || node.unhealthy.holds(self.now) || node.suspected.holds(self.now);
        self.is_readable(id) && node.stores && !is_distrusted && !self.is_leaving(id)
    }

    /// Whether it may be given tasks.
    pub fn can_work(&self, id: NodeId) -> bool {
        self.can_store(id) && self[id].works && !self[id].crashed.holds(self.now)
    }

    /// See [`Node::slow`].
    pub fn is_slow(&self, id: NodeId) -> bool {
        self[id].slow.holds(self.now)
    }

    /// Whether it has been thought slow so lately that it should not be given another's work.
    pub fn was_slow(&self, id: NodeId) -> bool {
        self[id].slow.held_since(self.now - PROBATION_SECONDS)
    }

    /// Whether its disk or its links may still be broken. It is idle for that very reason, but a lost region that went to
    /// it might only fetch its points in vain.
    pub fn is_unproven(&self, id: NodeId) -> bool {
        self[id].is_half_connected || self[id].may_be_full
    }

    /// If more nodes than this seem slow, the cause is something that they share, and avoiding them would not help.
    pub fn slow_count_max(&self) -> usize {
        1 + self.all.len() / NODES_PER_SLOW_NODE
    }

    /// Returns whether the node has become slow by this, which it does unless too many are.
    pub fn mark_slow(&mut self, id: NodeId) -> bool {
        let has_room = self.ids().filter(|id| self.is_slow(*id)).count() < self.slow_count_max();
        let is_new = has_room && !self.is_slow(id) && !self.ignores_speed;
        if is_new {
            self.all[id as usize].slow.strike(self.now, SLOW_SPELL_SECONDS);
        }
        is_new
    }

    /// Forgets every verdict of slowness that has not been repeated.
    pub fn pardon_slow(&mut self) {
        let once = self.all.iter_mut().filter(|node| node.slow.strikes == 1);
        once.for_each(|node| node.slow = Penalty::default());
    }

    /// For each host, every node that has been up there.
    pub fn hosts(&self) -> impl Iterator<Item = &[NodeId]> {
        self.residents.iter().map(Vec::as_slice)
    }

    /// The nodes of the host of `id`. It is among them if it has ever been up.
    pub fn host_mates(&self, id: NodeId) -> &[NodeId] {
        self.residents.get(self[id].host as usize).map_or(&[], Vec::as_slice)
    }

    /// The most nodes that one host has.
    pub fn largest_host(&self) -> usize {
        self.residents.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// The most nodes that one rack has, if there are several racks.
    pub fn largest_rack(&self) -> usize {
        let mut sizes = vec![0; self.racks.len()];
        self.all.iter().filter_map(|node| node.rack).for_each(|rack| sizes[rack as usize] += 1);
        sizes.into_iter().max().filter(|_| self.racks.len() > 1).unwrap_or(0)
    }

    /// Where the node stands.
    pub fn location(&self, id: NodeId) -> Location<u32> {
        let Node { host, rack, copyset, .. } = self[id];
        Location { host, rack, copyset }
    }

    /// Whether `nodes` span the hosts and racks that a durable file needs.
    pub fn are_enough(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        self.redundancy.is_met(nodes.into_iter().map(|id| self.location(id)))
    }
}
