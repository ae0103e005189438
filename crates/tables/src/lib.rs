//! Parquet and .npy in, Parquet out.
