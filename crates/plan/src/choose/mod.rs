//! Follows the probes through a draft (`count`), forecasts it (`bytes`, `forecast`), and chooses among drafts (`planner`).

mod bytes;
mod count;
mod forecast;
pub mod planner;
