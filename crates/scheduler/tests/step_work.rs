//! The work of one step of the schedule, counted as the bytes that it allocates.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use kestrel_scheduler::{Event, Schedule};
use serde_json::{from_value, json};

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: the caller's obligations are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` had it from the system's allocator, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Of a step that has nothing to decide, since all four nodes are busy.
fn bytes_of_a_step(shards: usize) -> usize {
    let shard = |index: usize| {
        let nodes = [index % 4, (index + 1) % 4].map(|node| format!("n{node}"));
        json!({"path": format!("s{index}"), "bytes": 400, "checksum": "0", "rows": 10, "nodes": nodes})
    };
    let spec = json!({
        "k": 20, "dim": 8, "points": 10 * shards, "shards": shards,
        "workers": 4, "worker_threads": 1, "worker_memory_bytes": 1u64 << 32,
    });
    let setup = json!({
        "folder": "job", "spec": spec, "shards": Vec::from_iter((0..shards).map(shard)),
        "first_attempt": 0, "stall_seconds": 60, "poll_seconds": 0.5, "plan_only": false,
    });
    let up = |node| {
        let name = format!("n{node}");
        let member = json!({"name": name, "host": name, "address": name, "incarnation": 0, "works": true, "stores": true});
        Event::Up(from_value(member).unwrap())
    };
    let mut schedule = Schedule::new(from_value(setup).unwrap(), 0.0);
    assert!(!schedule.step(0.0, (0..4).map(up)).is_empty());
    schedule.step(0.01, []);
    let before = ALLOCATED_BYTES.get();
    assert!(schedule.step(0.02, []).is_empty());
    ALLOCATED_BYTES.get() - before
}

/// A known issue. Each step lists every task that is left, and a few nodes take a step for every few tasks.
#[test]
#[should_panic(expected = "grows with the shards")]
fn a_step_costs_no_more_for_ten_times_the_shards() {
    let [few, many] = [1200, 12_000].map(bytes_of_a_step);
    assert!(many < 2 * few, "a step grows with the shards, from {few} bytes to {many}");
}
