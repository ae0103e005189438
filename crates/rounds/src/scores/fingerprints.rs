//! Naming some of another region's points in about a byte each, where an id takes eight.
//!
//! The asker sends the sorted leading bits of its ids' hashes, as gaps. The owner answers for every point that
//! matches, in order of hash. Where several match, it also says at which bit each parts from the next, and the
//! asker, who knows the whole hash, finds its own as in a Patricia trie. The hash is a bijection, so this is
//! exact for any ids: collisions cost only bytes.

use kestrel_codec::{read_numbers, read_sorted, write_numbers, write_sorted};
use kestrel_task::messages::Fingerprints;

/// Fingerprints have this many more bits than it takes to count a region's points, so about one in ten has a
/// second candidate. Another bit would cost more than the answers that it saves.
const SPARE_BITS: u32 = 3;

/// A smaller region asks as if it had this many points, since the regions that it asks are probably larger.
const REGION_POINTS_MIN: usize = 1 << 12;

/// Mixes an id's bits. Each step can be undone, so distinct ids have distinct hashes.
pub fn hash(id: u64) -> u64 {
    let mixed = (id ^ id >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    (mixed ^ mixed >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93)
}

/// The length of the fingerprints that a region of this many points sends.
pub fn fingerprint_bits(points: usize) -> u32 {
    (points.max(REGION_POINTS_MIN).next_power_of_two().ilog2() + SPARE_BITS).min(32)
}

/// Asks for the points with these hashes, which ascend.
pub fn request(hashes: &[u64], bits: u32) -> Fingerprints {
    let runs = hashes.chunk_by(|a, b| (a ^ b).leading_zeros() >= bits);
    Fingerprints { bits, gaps: write_sorted(&Vec::from_iter(runs.map(|run| run[0] >> (64 - bits)))) }
}

/// The places in `held`, which ascends, of the request's candidates, and the partings that tell them apart.
/// `None` if a fingerprint matches nothing.
pub fn candidates(request: &Fingerprints, held: &[u64]) -> Option<(Vec<u32>, Vec<u8>)> {
    let bits = Some(request.bits).filter(|bits| (1..=32).contains(bits))?;
    let (mut places, mut partings, mut at) = (Vec::new(), Vec::new(), 0);
    let mut fingerprints = Vec::new();
    read_sorted(&request.gaps, &mut fingerprints)?;
    for fingerprint in fingerprints {
        let least = fingerprint << (64 - bits);
        // The next match is usually near, so the search widens from the last one.
        let mut window = 16;
        while held.get(at + window).is_some_and(|&hash| hash < least) {
            (at, window) = (at + window, 2 * window);
        }
        at += held[at..held.len().min(at + window)].partition_point(|&hash| hash < least);
        let count = held[at..].iter().take_while(|&&hash| (hash ^ least).leading_zeros() >= bits).count();
        if count == 0 {
            return None;
        }
        let pairs = held[at..at + count].windows(2);
        partings.extend(pairs.map(|pair| (pair[0] ^ pair[1]).leading_zeros() - bits + 1).chain([0]));
        places.extend(at as u32..(at + count) as u32);
        at += count;
    }
    Some((places, write_numbers(&partings)))
}

/// The place among the `count` candidates of each of the `hashes` that were requested.
pub fn resolve(hashes: &[u64], bits: u32, partings: &[u8], count: usize) -> Option<Vec<u32>> {
    let partings = read_numbers(partings, count)?;
    let (mut matches, mut first) = (partings.split_inclusive(|&parting| parting == 0), 0);
    let mut places = Vec::with_capacity(hashes.len());
    for run in hashes.chunk_by(|a, b| (a ^ b).leading_zeros() >= bits) {
        let between = matches.next()?;
        for hash in run {
            let (mut low, mut high) = (0, between.len() - 1);
            while let Some(at) = (low..high).min_by_key(|&at| between[at]) {
                let is_after = hash >> (64 - bits).checked_sub(between[at])? & 1 == 1;
                (low, high) = if is_after { (at + 1, high) } else { (low, at) };
            }
            places.push((first + low) as u32);
        }
        first += between.len();
    }
    matches.next().is_none().then_some(places)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// A large shift makes nearly every fingerprint collide.
        #[test]
        fn the_asker_finds_exactly_its_points(
            held in prop::collection::vec(any::<u64>(), 1..400),
            shift in 0..60u32,
            bits in 1..=32u32,
            stride in 1..50usize,
        ) {
            let mut held = Vec::from_iter(held.into_iter().map(|hash| hash >> shift));
            held.sort_unstable();
            held.dedup();
            let wanted = Vec::from_iter(held.iter().copied().skip(stride / 3).step_by(stride));
            let (matched, partings) = candidates(&request(&wanted, bits), &held).unwrap();
            let places = resolve(&wanted, bits, &partings, matched.len()).unwrap();
            prop_assert!(places.iter().map(|&place| held[matched[place as usize] as usize]).eq(wanted));
        }
    }
}
