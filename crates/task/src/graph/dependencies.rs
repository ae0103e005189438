//! Who can write to whom in a later pass of the exchange, given the first.

use std::ops::Range;

/// Each block of the first pass goes from a *sender*, which is a region, to a *part* of another. Every message of a later shuffle follows such a block,
/// there or back. So its reader need wait only for those writers, and a slow or lost region holds up just the tasks that it deals with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dependencies {
    /// Whether the shuffle goes back to the senders.
    pub is_reply: bool,
    /// How many tasks each region has in the stage at the senders' end, and in that at the receivers'.
    pub(super) sending: u32,
    pub(super) receiving: u32,
    /// How many parts each region has.
    pub(super) parts: u32,
}

impl Dependencies {
    /// The writer and the reader of the message that follows one block of the first pass.
    pub fn ends(self, sender: u32, part: u32) -> [u32; 2] {
        let sending = sender * self.sending + part % self.parts * self.sending / self.parts;
        let receiving = part * self.receiving / self.parts;
        if self.is_reply { [receiving, sending] } else { [sending, receiving] }
    }

    /// The sender that a task at the senders' end belongs to.
    pub fn sender(self, task: u32) -> u32 {
        task / self.sending
    }

    /// The parts whose blocks a task at the receivers' end deals with.
    pub fn parts(self, task: u32) -> Range<u32> {
        let edge = |task: u32| (task * self.parts).div_ceil(self.receiving);
        edge(task)..edge(task + 1)
    }

    /// Whether a message between these two would follow a block of the first pass, given which of those `exist`.
    pub fn allows(self, [writer, reader]: [u32; 2], exists: impl Fn(u32, u32) -> bool) -> bool {
        let (sending, receiving) = if self.is_reply { (reader, writer) } else { (writer, reader) };
        let sender = self.sender(sending);
        self.parts(receiving).any(|part| self.ends(sender, part) == [writer, reader] && exists(sender, part))
    }
}
