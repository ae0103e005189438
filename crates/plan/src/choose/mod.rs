//! Follows the probes through a draft (`count`), forecasts it (`bytes`, `disk`, `forecast`), and chooses among drafts (`planner`).

mod beyond;
mod bytes;
mod count;
mod disk;
mod forecast;
pub mod planner;
