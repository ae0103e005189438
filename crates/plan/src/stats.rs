//! Small statistics that give the same bits on every machine.

/// The upper median, or `None` of nothing.
pub fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// A number in [0, 1) that looks random, and depends only on its arguments.
pub fn uniform(stream: u64, index: u64) -> f64 {
    let bits = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), stream);
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

/// The members of each of `count` groups, given each member's group.
pub fn grouped<T>(count: usize, members: impl IntoIterator<Item = (u32, T)>) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = (0..count).map(|_| Vec::new()).collect();
    for (group, member) in members {
        groups[group as usize].push(member);
    }
    groups
}
