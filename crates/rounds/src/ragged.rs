//! Many short lists in one allocation, as in a compressed sparse row matrix.

/// A list of lists.
#[derive(Clone)]
pub struct Ragged<T> {
    /// Where each row begins, and then where the last ends.
    starts: Vec<usize>,
    values: Vec<T>,
}

impl<T> Default for Ragged<T> {
    fn default() -> Self {
        Self { starts: vec![0], values: Vec::new() }
    }
}

impl<T: Copy + Default> Ragged<T> {
    /// A counting sort of `(row, key)`, for rows below `count`. Each key is replaced by its `value`.
    pub fn grouped<K>(
        count: usize,
        keys: impl Iterator<Item = (u32, K)> + Clone,
        value: impl Fn(K) -> T,
    ) -> Self {
        let mut starts = vec![0; count + 1];
        keys.clone().for_each(|(row, _)| starts[row as usize] += 1);
        (1..=count).for_each(|row| starts[row] += starts[row - 1]);
        let mut sorted = vec![T::default(); starts[count]];
        keys.for_each(|(row, key)| {
            starts[row as usize] -= 1;
            sorted[starts[row as usize]] = value(key);
        });
        Self { starts, values: sorted }
    }
}

impl<T> Ragged<T> {
    /// Appends a row.
    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = T>) {
        self.values.extend(row);
        self.starts.push(self.values.len());
    }

    /// Appends rows of these lengths, whose values lie end to end. `None` if those are not as many.
    pub fn extend(&mut self, lengths: impl Iterator<Item = usize>, values: &[T]) -> Option<()>
    where
        T: Copy,
    {
        let mut end = self.values.len();
        self.starts.extend(lengths.map(|length| {
            end += length;
            end
        }));
        self.values.extend_from_slice(values);
        (end == self.values.len()).then_some(())
    }

    /// Removes all rows, and keeps their room.
    pub fn clear(&mut self) {
        self.starts.truncate(1);
        self.values.clear();
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// All the rows, end to end.
    pub fn values(&self) -> &[T] {
        &self.values
    }

    /// Makes room for so many more rows and values, so that appending them copies nothing.
    pub fn reserve(&mut self, rows: usize, values: usize) {
        self.starts.reserve_exact(rows);
        self.values.reserve_exact(values);
    }

    /// The same as [`Self::values`], to keep.
    pub fn into_values(self) -> Vec<T> {
        self.values
    }

    /// The values of one row.
    #[inline]
    pub fn row(&self, row: usize) -> &[T] {
        &self.values[self.starts[row]..self.starts[row + 1]]
    }
}
