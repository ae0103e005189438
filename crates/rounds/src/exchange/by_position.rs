//! Grouping what arrives sender by sender under the points that it is about.

/// Values grouped by the position that they belong to.
pub struct ByPosition<T> {
    starts: Vec<usize>,
    values: Vec<T>,
}

impl<T: Copy + Default> ByPosition<T> {
    /// A counting sort of `(position, value)`, for positions below `count`.
    pub fn new(count: usize, values: impl Iterator<Item = (u32, T)> + Clone) -> Self {
        let mut starts = vec![0; count + 1];
        values.clone().for_each(|(position, _)| starts[position as usize] += 1);
        (1..=count).for_each(|position| starts[position] += starts[position - 1]);
        let mut sorted = vec![T::default(); starts[count]];
        values.for_each(|(position, value)| {
            starts[position as usize] -= 1;
            sorted[starts[position as usize]] = value;
        });
        Self { starts, values: sorted }
    }

    /// The values of one position.
    pub fn of(&self, position: u32) -> &[T] {
        &self.values[self.starts[position as usize]..self.starts[position as usize + 1]]
    }
}
