//! Compact encodings of the points that travel between regions.
