//! Follows the probes through a draft (`count`), forecasts it (`bytes`, `disk`, `forecast`), and chooses among drafts (`planner`).

mod beyond;
mod bytes;
mod count;
mod disk;
pub mod early;
mod forecast;
pub mod planner;
