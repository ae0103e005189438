//! Names that cannot leave a node's folder.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ErrorKind, Result, StoreError};

const SEGMENTS_MAX: usize = 8;
const SEGMENT_BYTES_MAX: usize = 200;

/// A file, or a folder of files: segments of letters, digits and `._-`, none starting with a dot,
/// joined by `/`. Every path that the store touches is built from one of these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl Name {
    /// Refuses a name that breaks these rules.
    pub fn new(name: &str) -> Result<Self> {
        name.to_owned().try_into()
    }

    /// The name as it was given.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = StoreError;

    fn try_from(name: String) -> Result<Self> {
        let is_plain = |segment: &str| {
            (1..=SEGMENT_BYTES_MAX).contains(&segment.len())
                && !segment.starts_with('.')
                && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
        };
        if name.split('/').count() <= SEGMENTS_MAX && name.split('/').all(is_plain) {
            return Ok(Self(name));
        }
        let shown: String = name.chars().take(SEGMENT_BYTES_MAX).collect();
        Err(ErrorKind::Invalid.because(format_args!("{shown:?} is not a valid name for a stored file")))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}
