//! Pivots, cells, regions, their bounds, and the forecast.
