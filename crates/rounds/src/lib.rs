//! The tasks of the four rounds.
