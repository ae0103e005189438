//! Follows the probes through a draft (`count`), forecasts it (`bytes`, `forecast`), and chooses among drafts (`planner`).

mod beyond;
mod bytes;
mod count;
mod forecast;
pub mod planner;
