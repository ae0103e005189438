//! Forecasts drafts (`simulate`, `forecast`), and chooses among them (`planner`).

mod forecast;
pub mod planner;
mod simulate;
