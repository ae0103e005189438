//! A job's schedule, for the coordinator. Events and actions cross as JSON, so that Python passes
//! receipts and assignments on without parsing them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use kestrel_scheduler::protocol::AttemptId;
use kestrel_scheduler::{self as schedule, Action, Event};
use pyo3::prelude::*;
use serde::Serialize;

use crate::call::Failure;
use crate::floats::detached;

#[pyclass(module = "kestrel._native")]
pub struct Schedule(schedule::Schedule);

/// A node, the attempts of one call to it, and their assignments.
type Run = (String, Vec<AttemptId>, String);

pub fn encode(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("its maps have plain keys")
}

/// One line of JSON for each.
pub fn encode_lines(values: &[impl Serialize]) -> String {
    Vec::from_iter(values.iter().map(encode)).join("\n")
}

fn malformed(error: serde_json::Error) -> Failure {
    Failure::new("KestrelError", format!("a message to the schedule is malformed: {error}"))
}

/// A panic must fail the job. As PyO3 raises it, it is no `Exception`, and would end the coordinator's thread.
fn guarded<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| Failure::from_panic(&*panic))
}

/// Whether the workers of a job with this spec have the memory for the smallest sample that it can be planned from.
#[pyfunction]
pub fn can_plan(spec: &str) -> PyResult<bool> {
    let spec = kestrel_rounds::as_planned(&serde_json::from_str(spec).map_err(malformed)?);
    Ok(guarded(|| kestrel_rounds::can_plan_within(&spec, spec.worker_memory_bytes))?)
}

#[pymethods]
impl Schedule {
    #[new]
    fn new(setup: &str, now: f64) -> PyResult<Self> {
        let setup = serde_json::from_str(setup).map_err(malformed)?;
        Ok(guarded(|| Schedule(schedule::Schedule::new(setup, now)))?)
    }

    /// Returns the tasks to start, and a JSON list of the other actions.
    fn step(&mut self, py: Python<'_>, now: f64, events: Vec<String>) -> PyResult<(Vec<Run>, String)> {
        let step = || -> Result<_, Failure> {
            let events: Result<Vec<Event>, _> =
                events.iter().map(|event| serde_json::from_str(event)).collect();
            let (mut runs, mut others) = (Vec::new(), Vec::new());
            for action in self.0.step(now, events.map_err(malformed)?) {
                match action {
                    Action::Run { node, assignments } => {
                        let attempts = assignments.iter().map(|each| each.attempt).collect();
                        runs.push((node, attempts, encode_lines(&assignments)))
                    }
                    other => others.push(other),
                }
            }
            Ok((runs, encode(&others)))
        };
        Ok(detached(py, || guarded(step)?)?)
    }

    fn round(&self) -> u8 {
        self.0.round()
    }

    fn progress(&self) -> PyResult<String> {
        Ok(guarded(|| encode(&self.0.progress()))?)
    }

    fn plan(&self) -> Option<String> {
        self.0.plan().map(encode)
    }

    fn report(&mut self, seconds: f64) -> PyResult<String> {
        Ok(guarded(|| encode(&crate::results::stamped(self.0.report(seconds))))?)
    }
}
