//! The rule of where the copies of a durable file go. The schedule follows it, and so do ingest and repair in Python.

use serde::Deserialize;

/// Where a node stands. `T` is whatever names a host, a rack or a copyset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Location<T> {
    /// Its machine.
    pub host: T,
    /// The hosts of a rack may be lost together. `None` if it is not known: it may then be any other host's.
    pub rack: Option<T>,
    /// The few hosts that share files with each other where they can, so that few pairs of hosts hold any file's copies.
    pub copyset: T,
}

/// How far apart the copies of each durable file must lie.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Redundancy {
    /// The hosts that must each hold one.
    pub copies: usize,
    /// The racks that those hosts must span.
    pub racks: usize,
}

impl Default for Redundancy {
    fn default() -> Self {
        Redundancy { copies: 2, racks: 1 }
    }
}

impl Redundancy {
    /// Whether copies at these locations are enough.
    pub fn is_met<T: PartialEq>(self, holders: impl IntoIterator<Item = Location<T>>) -> bool {
        let (mut hosts, mut racks) = (Vec::new(), Vec::new());
        holders.into_iter().any(|Location { host, rack, .. }| {
            for (seen, name, wanted) in
                [(&mut hosts, Some(host), self.copies), (&mut racks, rack, self.racks)]
            {
                seen.extend(name.filter(|name| seen.len() < wanted && !seen.contains(name)));
            }
            (hosts.len(), racks.len().max(1)) == (self.copies, self.racks)
        })
    }

    /// How good `target` is for the next copy of a file that `holders` have. Lower is better: a new rack comes first,
    /// and then the first holder's copyset. `None` if a copy there would add no safety.
    ///
    /// A holder's rack will do while hosts are lacking, since two copies in one rack are better than one.
    pub fn rank<T: PartialEq + Copy>(self, holders: &[Location<T>], target: Location<T>) -> Option<u8> {
        let shares_host = holders.iter().any(|holder| holder.host == target.host);
        let shares_rack = target.rack.is_none() || holders.iter().any(|holder| holder.rack == target.rack);
        let shares_copyset = holders.first().is_some_and(|first| first.copyset == target.copyset);
        let has_hosts = || {
            holders.len() >= self.copies && Redundancy { racks: 1, ..self }.is_met(holders.iter().copied())
        };
        let is_useless = shares_host || (shares_rack && has_hosts());
        (!is_useless).then_some(2 * u8::from(shares_rack) + u8::from(!shares_copyset))
    }
}

/// As a message says it: "two hosts in two racks".
impl std::fmt::Display for Redundancy {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let word = |count: usize| match count {
            2 => "two".to_owned(),
            3 => "three".to_owned(),
            _ => count.to_string(),
        };
        write!(out, "{} hosts", word(self.copies))?;
        if self.racks > 1 { write!(out, " in {} racks", word(self.racks)) } else { Ok(()) }
    }
}
