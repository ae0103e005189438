//! Hashes that the spellings of one value share, so that a node can find the rows that a misspelt value was meant for.
//!
//! They only narrow a search. `python/kestrel/results/resemblance.py` judges what is found.

use twox_hash::XxHash3_64;
use unicode_normalization::UnicodeNormalization;

/// Hashes values, in buffers that it keeps from one to the next.
#[derive(Default)]
pub struct LooseHasher([Vec<u8>; 2]);

impl LooseHasher {
    /// Two hashes of the text without marks, spaces, accents, letter case and the leading zeros of its numbers.
    ///
    /// For the first, a number goes on across marks, so that `4111 0042` is `41110042`. For the second it ends at each,
    /// so that `12-0045` is `12-45`. Bytes that are not UTF-8 have no spellings, and are hashed as they are.
    pub fn hashes(&mut self, value: &[u8]) -> [u64; 2] {
        match str::from_utf8(value) {
            Ok(text) if text.is_ascii() => self.of(value.iter().map(|byte| byte.to_ascii_uppercase().into())),
            Ok(text) => self.of(text.nfkd().flat_map(char::to_uppercase)),
            Err(_) => [XxHash3_64::oneshot(value); 2],
        }
    }

    fn of(&mut self, text: impl Iterator<Item = char>) -> [u64; 2] {
        self.0.iter_mut().for_each(Vec::clear);
        let mut is_in_number = [false; 2];
        for letter in text {
            if !letter.is_alphanumeric() {
                is_in_number[1] = false;
                continue;
            }
            for (form, is_in_number) in self.0.iter_mut().zip(&mut is_in_number) {
                if letter != '0' || *is_in_number {
                    form.extend(letter.encode_utf8(&mut [0; 4]).as_bytes());
                    *is_in_number = letter.is_ascii_digit();
                }
            }
        }
        self.0.each_ref().map(|form| XxHash3_64::oneshot(form))
    }
}
