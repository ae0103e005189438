//! What can go wrong, and how it ends.

use kestrel_task::FileId;

use crate::machines::Machine;
use crate::model::Dice;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Its connections are refused, and it comes back with its disk.
    Kill,
    /// The whole host falls silent, and comes back without what it had not synced.
    PowerLoss,
    /// The whole host falls silent, and comes back with empty disks.
    Destroy,
    Pause,
    WorkerHangs,
    WorkerDies,
    /// Its worker dies, and the next one is there only when the fault ends. It is not among those that are drawn.
    WorkerRestarts,
    /// Its lease runs out, just after a new coordinator has asked for its files. It joins anew when the fault ends.
    /// It is not among those that are drawn.
    LeaseEnds,
    Slow,
    SlowDisk,
    FullDisk,
    LoseAFile,
    /// The host can reach no other, can be reached by no other, or cannot reach one other.
    Deaf,
    Mute,
    OneLink,
    /// The host and this other one cannot reach each other. It is not among those that are drawn.
    LinkTo(usize),
    Unheard,
    NewCoordinator,
    /// See [`crate::machines::Machines::plans_differently`]. It is not among those that are drawn.
    NewPlanner,
}

impl Trouble {
    #[rustfmt::skip]
    pub const ALL: [Trouble; 15] = {
        use Trouble::*;
        [Kill, PowerLoss, Destroy, Pause, WorkerHangs, WorkerDies, Slow, SlowDisk, FullDisk, LoseAFile, Deaf, Mute,
         OneLink, Unheard, NewCoordinator]
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub trouble: Trouble,
    pub node: usize,
    pub start: f64,
    pub end: f64,
}

/// Long enough for a shard's lost copy to be repaired.
const RECOVERY_SECONDS: f64 = 4.0;

/// Faults that overlap freely, or that each wait for the last to be over. The last may never end.
pub fn draw(dice: &mut Dice, nodes: usize, is_one_at_a_time: bool) -> Vec<Fault> {
    let (mut faults, mut earliest) = (Vec::new(), 0.0);
    let count = 1 + dice.below(if is_one_at_a_time { 3 } else { 12 });
    for number in 1..=count {
        let start = earliest + dice.between(0.0, if number == 1 || !is_one_at_a_time { 12.0 } else { 4.0 });
        let is_endless = (number == count || !is_one_at_a_time) && dice.below(3) == 0;
        let end = if is_endless { f64::INFINITY } else { start + dice.between(0.05, 6.0) };
        faults.push(Fault {
            trouble: Trouble::ALL[dice.below(Trouble::ALL.len())],
            node: dice.below(nodes),
            start,
            end,
        });
        earliest = if is_one_at_a_time { end + RECOVERY_SECONDS } else { 0.0 };
    }
    faults
}

impl World<'_> {
    /// Begins the fault, or ends it.
    pub fn switch(&mut self, fault: Fault, is_on: bool) {
        let machine = &mut self.machines.all[fault.node];
        let host = machine.host;
        match fault.trouble {
            Trouble::Kill => {
                machine.is_dead = is_on;
                machine.incarnation += u64::from(!is_on);
                self.kill_worker(fault.node);
            }
            Trouble::PowerLoss | Trouble::Destroy => {
                let on_host = self.machines.all.iter_mut().filter(|machine| machine.host == host);
                on_host.for_each(|machine| lose_power(machine, fault.trouble == Trouble::Destroy, is_on));
            }
            Trouble::Pause => machine.is_silent = is_on,
            Trouble::WorkerHangs => machine.is_hung = is_on,
            Trouble::WorkerRestarts => {
                machine.has_no_worker = is_on;
                self.kill_worker(fault.node);
                self.announce(fault.node);
            }
            Trouble::LeaseEnds => {
                machine.has_no_lease = is_on;
                machine.incarnation += u64::from(!is_on);
                self.kill_worker(fault.node);
            }
            Trouble::Slow => machine.is_slow = is_on,
            Trouble::SlowDisk => machine.has_slow_disk = is_on,
            Trouble::FullDisk => machine.is_full = is_on,
            Trouble::Unheard => machine.is_unheard = is_on,
            Trouble::Deaf | Trouble::Mute | Trouble::OneLink => self.cut(fault.trouble, host, is_on),
            Trouble::LinkTo(other) if other != host && is_on => {
                self.machines.cuts.extend([(host, other), (other, host)])
            }
            Trouble::LinkTo(other) => {
                self.machines.cuts.retain(|cut| ![(host, other), (other, host)].contains(cut))
            }
            Trouble::NewPlanner => self.machines.plans_differently = is_on,
            _ if !is_on => {}
            Trouble::WorkerDies => self.kill_worker(fault.node),
            Trouble::LoseAFile => {
                let files: Vec<FileId> = machine.disk.keys().copied().collect();
                if let Some(id) = files.get(self.dice.below(files.len().max(1))) {
                    machine.disk.remove(id);
                    self.lost_unseen.push(*id);
                }
            }
            Trouble::NewCoordinator => self.lose_coordinator(),
        }
    }

    fn cut(&mut self, trouble: Trouble, host: usize, is_on: bool) {
        let hosts = self.machines.all.last().unwrap().host + 1;
        for other in (0..hosts).filter(|other| *other != host) {
            let link = if trouble == Trouble::Mute { (other, host) } else { (host, other) };
            if !is_on {
                self.machines.cuts.remove(&link);
            } else if trouble != Trouble::OneLink || other == (host + 1) % hosts {
                self.machines.cuts.insert(link);
            }
        }
    }
}

fn lose_power(machine: &mut Machine, is_destroyed: bool, is_on: bool) {
    machine.is_silent = is_on;
    machine.incarnation += u64::from(!is_on);
    machine.running.clear();
    machine.unsent.clear();
    machine.kept.clear();
    if is_on {
        machine.receipts.clear();
        machine.disk.retain(|_, stored| stored.is_synced && !is_destroyed);
    }
}
