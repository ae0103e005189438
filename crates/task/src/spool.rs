//! A list that may be longer than a task's memory.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Files, Result, SetAside, TaskError};

/// Items that are written once and then read once, in order. It holds one batch of them, and sets the full ones aside.
pub struct Spool<'a, T> {
    files: &'a dyn Files,
    batch_items: usize,
    full: Vec<SetAside<'a>>,
    last: Vec<T>,
}

impl<'a, T: Serialize + DeserializeOwned> Spool<'a, T> {
    /// A spool of no more than `batch_items` never touches the disk.
    pub fn new(files: &'a dyn Files, batch_items: usize) -> Self {
        Self { files, batch_items, full: Vec::new(), last: Vec::new() }
    }

    /// Whether nothing was pushed.
    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    /// Adds an item after all the others.
    pub fn push(&mut self, item: T) -> Result<()> {
        if self.last.len() == self.batch_items {
            let bytes = postcard::to_extend(&self.last, Vec::new()).expect("a vector can grow");
            self.full.push(self.files.set_aside(bytes)?);
            self.last.clear();
        }
        self.last.push(item);
        Ok(())
    }

    /// Hands each item to `visit`, and leaves the spool empty. `visit` may push items back, for the next call.
    pub fn drain(&mut self, mut visit: impl FnMut(T, &mut Self) -> Result<()>) -> Result<()> {
        let (full, last) = (std::mem::take(&mut self.full), std::mem::take(&mut self.last));
        for take_back in full {
            if self.files.cancelled() {
                return Err(TaskError::Cancelled);
            }
            let batch: Vec<T> = postcard::from_bytes(&take_back()?)
                .map_err(|_| TaskError::Malformed("batch that was set aside".to_owned()))?;
            batch.into_iter().try_for_each(|item| visit(item, self))?;
        }
        last.into_iter().try_for_each(|item| visit(item, self))
    }
}
