//! The scheduler's rule of where copies go, for ingest and repair.

use kestrel_scheduler::Location;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;

/// The names of a host, its rack and its copyset.
type Names = (PyBackedStr, PyBackedStr, PyBackedStr);

fn location((host, rack, copyset): &Names) -> Location<&str> {
    Location { host, rack: (!rack.is_empty()).then_some(rack), copyset }
}

#[pyclass(module = "kestrel._native", frozen)]
pub struct Redundancy(kestrel_scheduler::Redundancy);

#[pymethods]
impl Redundancy {
    #[new]
    fn new(copies: usize, racks: usize) -> Self {
        Redundancy(kestrel_scheduler::Redundancy { copies, racks })
    }

    fn is_met(&self, holders: Vec<Names>) -> bool {
        self.0.is_met(holders.iter().map(location))
    }

    fn ranks(&self, holders: Vec<Names>, targets: Vec<Names>) -> Vec<Option<u8>> {
        let holders = Vec::from_iter(holders.iter().map(location));
        targets.iter().map(|target| self.0.rank(&holders, location(target))).collect()
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }
}
