//! Immutable checksummed files, on disk and over Arrow Flight.
