//! The receiver's side of the first pass: `match`, and the scouts that can do its search for it.
//!
//! For each sketch, `match` *joins* the index, gives up on a shortlist if the matches pass a *cap*, and otherwise
//! *filters* them by rank and distance. A scout takes the same steps in a light copy, with the same radii, ranks, omissions
//! and cap, but filters by no distance. It hands back the sketches that survive, each with its shortlist, or with a *mark*
//! if it has none. The owner then runs the same pass on those alone, and joins only for the marked ones.
//!
//! **The owner writes the bytes that it would have written alone.** A marked sketch takes the owner's own steps. For any
//! other, the copy's matches hold the owner's (see `light.rs` in `kestrel_search`) and are within the cap, so the owner's
//! would have been too. Whatever passes the owner's filter is among its own matches, and passes the scout's filter. So the
//! filter leaves the same candidates of either set, in the order of their positions. A sketch that the scout dropped has
//! none, so it would not have survived, nor added to the tally of crowds, which is all that one sketch takes from another.

use kestrel_codec::{read_flags, write_flags};
use kestrel_task::messages::{MATCH_LEADS, MATCHED, MatchLeads, SUPPORT, SURVIVORS, Support, Survivors};
use kestrel_task::{Result, TaskOutput};

use super::candidates::{Block, Pass};
use super::incoming::{Incoming, Shortlists};
use super::receive::{Reception, open_support};
use super::rule::Rule;
use super::support::{read_support, rewrite_support};
use crate::Context;
use crate::light::{seal, unseal};
use crate::region::Segment;

/// The sketches of one sender that have survived.
struct Kept {
    sender: u32,
    /// Whether each of those that it sent has.
    flags: Vec<bool>,
    /// Those that have, with their shortlists.
    sketches: Incoming,
}

impl Kept {
    /// `were_searched` says which of the sender's sketches the block has, unless it has them all. `None` if none survives.
    fn of(
        block: Block,
        lanes: Vec<Shortlists>,
        were_searched: Option<Vec<bool>>,
        dim: usize,
    ) -> Option<Self> {
        let incoming = Incoming { lanes, ..block.incoming };
        let survivors = Some(incoming.survivors()).filter(|flags| flags.contains(&true))?;
        let mut flags = were_searched.unwrap_or_else(|| vec![true; survivors.len()]);
        flags.iter_mut().filter(|flag| **flag).zip(&survivors).for_each(|(flag, &survives)| *flag = survives);
        Some(Self { sender: block.sender, flags, sketches: incoming.select(dim, &survivors) })
    }
}

/// For some senders, ascending: how many sketches each sent, and the flags of those that may survive.
#[derive(Default)]
struct Selections(Vec<(u32, usize, Vec<u8>)>);

impl Selections {
    fn of(&self, sender: u32) -> Option<Vec<bool>> {
        let (_, sent, flags) = &self.0[self.0.binary_search_by_key(&sender, |known| known.0).ok()?];
        Some(read_flags(flags, *sent))
    }
}

/// The `Match` stage: searches for coarse sketches, or sifts what a scout has found for them.
pub fn match_sketches(context: Context) -> Result<TaskOutput> {
    let files = context.files;
    let reception = Reception::load(Segment::of_part(context)?.0, Pass::Coarse)?;
    let store = |Kept { sender, flags, sketches }| {
        let reply = (reply_key(reception.segment, sender), Survivors(write_flags(&flags)));
        (reply, (sender, sketches.store(reception.segment)))
    };
    let sifted = sift(&reception, store).transpose();
    let kept = sifted.unwrap_or_else(|| search(&reception, !files.wants(SURVIVORS.kind), store))?;
    let (replies, kept): (Vec<_>, Vec<_>) = kept.into_iter().unzip();
    SURVIVORS.write(files, replies)?;
    MATCHED.write(files, kept)?;
    Ok(TaskOutput::default())
}

/// The sender's task of `refine` that this part replies to.
fn reply_key(Segment { context, layout, .. }: Segment, sender: u32) -> u32 {
    sender * layout.groups() + layout.group_of(context.index)
}

/// The `ScoutMatch` stage.
pub fn scout_match(context: Context) -> Result<TaskOutput> {
    let reception = Reception::load(Segment::of_part(context)?.0, Pass::Light)?;
    let pack = |Kept { sender, flags, mut sketches }| {
        let (counts, positions) = sketches.lanes.pop().expect("the region has one segment").pack();
        let runs = rewrite_support(context.spec.dim, &sketches);
        (
            sender,
            MatchLeads { sent: flags.len() as u32, are_kept: write_flags(&flags), runs, counts, positions },
        )
    };
    let leads = seal(search(&reception, false, pack)?, reception.checksum()?);
    MATCH_LEADS.write(context.files, [(0, leads)])?;
    Ok(TaskOutput::default())
}

/// Searches for the task's sketches, and returns what `close` makes of each sender's survivors.
fn search<T: Send>(
    reception: &Reception,
    is_redone: bool,
    close: impl Fn(Kept) -> T + Sync,
) -> Result<Vec<T>> {
    let Context { files, spec, index } = reception.segment.context;
    let (mut messages, mut earlier) = (SUPPORT.read(files, index)?, Selections::default());
    // When the task is redone and its survivors are safe, the other sketches are known to have no candidate.
    for (sender, message) in messages.iter().filter(|_| is_redone) {
        let sent = message.runs.iter().map(|run| run.count).sum();
        let flags = SURVIVORS.read_one(files, reply_key(reception.segment, *sender))?;
        earlier.0.extend(flags.map(|flags| (*sender, sent, flags.0)));
    }
    messages.retain(|&(sender, _)| earlier.0.is_empty() || earlier.0.iter().any(|known| known.0 == sender));
    let open = |sender, rule, message: &Support| {
        let all = open_support(spec.dim, rule, message)?;
        Ok(earlier.of(sender).map(|flags| all.select(spec.dim, &flags)).unwrap_or(all))
    };
    keep_survivors(reception, messages, &earlier, open, close)
}

/// The same from a scout's leads, without reading the sketches again. `None` if the task has no leads.
fn sift<T: Send>(reception: &Reception, close: impl Fn(Kept) -> T + Sync) -> Result<Option<Vec<T>>> {
    let Context { files, spec, .. } = reception.segment.context;
    let Some(sealed) = MATCH_LEADS.read_one(files, 0)? else { return Ok(None) };
    let messages = unseal(sealed, reception.checksum()?).ok_or_else(|| MATCH_LEADS.malformed())?;
    let kept = messages.iter().map(|(sender, leads)| (*sender, leads.sent as usize, leads.are_kept.clone()));
    let (kept, index) = (Selections(kept.collect()), reception.segment.index()?);
    let unpack = |sender, rule, leads: &MatchLeads| {
        let sketches = read_support(spec.dim, &leads.runs, rule)?;
        let count = kept.of(sender)?.into_iter().filter(|&flag| flag).count();
        let shortlists = Shortlists::unpack(&leads.counts, &leads.positions, count, &index)?;
        (sketches.points.len() == count).then(|| Incoming { lanes: vec![shortlists], ..sketches })
    };
    let open =
        |sender, rule, leads: &MatchLeads| unpack(sender, rule, leads).ok_or_else(|| MATCH_LEADS.malformed());
    keep_survivors(reception, messages, &kept, open, close).map(Some)
}

/// Runs the pass over messages, each of which `open` turns into those of its sender's sketches that were `selected`.
fn keep_survivors<M: Send + Sync, T: Send>(
    reception: &Reception,
    messages: Vec<(u32, M)>,
    selected: &Selections,
    open: impl Fn(u32, Rule, &M) -> Result<Incoming> + Sync,
    close: impl Fn(Kept) -> T + Sync,
) -> Result<Vec<T>> {
    let close = |block: Block, lanes| {
        let were_searched = selected.of(block.sender);
        Kept::of(block, lanes, were_searched, reception.segment.context.spec.dim).map(&close)
    };
    Ok(reception.run(messages, open, close)?.into_iter().flatten().collect())
}
