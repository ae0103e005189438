//! What the store costs: `cargo run --release -p kestrel-store --example throughput`.
//!
//! Client and servers share this process, so each CPU figure is that of both ends together, kernel
//! and TLS included. Files go under `$TMPDIR` and are not synced. `taskset -c 0` makes it one core.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/store/rig.rs"]
mod rig;

use std::time::Instant;

use cpu_time::ProcessTime;
use kestrel_store::Durability::Scratch;
use kestrel_store::Peer;
use rig::{Disk, GO, Node, batch, blob, client, name, own};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILE_BYTES: usize = 64 << 20;
const FILES: usize = 16;
const PEERS: usize = 1000;
const SECTION_BYTES: usize = 20_000;

fn main() {
    many_peers();
    large_files();
}

/// Wall and CPU seconds of the given number of calls.
fn time(calls: usize, call: impl FnMut(usize)) -> (f64, f64) {
    let (wall, cpu) = (Instant::now(), ProcessTime::now());
    (0..calls).for_each(call);
    (wall.elapsed().as_secs_f64(), cpu.elapsed().as_secs_f64())
}

fn large_files() {
    let (node, client, local, data) = (Node::start("a"), client(), Disk::new(), blob(FILE_BYTES));
    let measure = |what: &str, call: &dyn Fn(usize)| {
        let ((wall, cpu), gigabytes) = (time(FILES, call), (FILES * FILE_BYTES) as f64 * 1e-9);
        println!("{what:<28} {:5.2} GB/s {:5.2} CPU s/GB", gigabytes / wall, cpu / gigabytes);
    };
    let file = |kind: &str, number: usize| name(&format!("{kind}/{number}"));
    let sections: Vec<_> = (0..128).map(|key| (key / 64, batch(0..(FILE_BYTES / 128 / 8) as u64))).collect();
    measure("write blob", &|n| _ = local.folder.write_blob(&file("b", n), &data, Scratch).unwrap());
    measure("read blob", &|n| drop(local.folder.read_blob(&file("b", n), None).unwrap()));
    measure("put file", &|n| {
        client.put_file(&node.peer, &local.folder, &file("b", n), Scratch, &GO).unwrap();
    });
    let holders = [node.peer.clone()];
    measure("get blob", &|n| drop(client.get_blob(&holders, &file("b", n), None, &GO).unwrap()));
    measure("write sections", &|n| _ = node.disk.folder.write_sections(&file("s", n), &sections).unwrap());
    measure("read sections", &|n| {
        (0..2).for_each(|key| drop(node.disk.folder.read_sections(&file("s", n), key).unwrap()));
    });
    measure("get sections", &|n| {
        for key in 0..2 {
            let found = client.get_sections(&[own(&node.peer, &[file("s", n)])], key, &GO).unwrap();
            assert!(found[0][0].is_ok());
        }
    });
}

/// One node's share of an all-to-all among a thousand: it asks each peer once, and answers as often.
fn many_peers() {
    const KEYS: u32 = 4;
    let (node, client) = (Node::start("a"), client());
    let sections: Vec<_> = (0..KEYS).map(|key| (key, batch(0..SECTION_BYTES as u64 / 8))).collect();
    node.disk.folder.write_sections(&name("points"), &sections).unwrap();
    // Each spelling of the port gets a connection of its own.
    let spelling = |zeros| format!("127.0.0.1:{}{}", "0".repeat(zeros), node.server.port());
    let request = |zeros| own(&Peer { address: spelling(zeros), ..node.peer.clone() }, &[name("points")]);
    let requests: Vec<_> = (0..PEERS).map(request).collect();
    let carried = || node.counter("bytes_sent") + node.counter("bytes_received");
    for key in 0..KEYS {
        let (before, mut counted) = (carried(), 0);
        let (wall, cpu) = time(1, |_| {
            let found = client.get_sections(&requests, key, &GO).unwrap();
            counted = found.into_iter().flatten().map(|file| file.unwrap().bytes).sum();
        });
        let (overhead, state) =
            ((carried() - before) as f64 / counted as f64, ["new", "open"][key.min(1) as usize]);
        println!(
            "20 kB from {PEERS} peers, {state:<4} {wall:5.2} s    {cpu:5.2} CPU s, wire / counted {overhead:.3}"
        );
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("Threads"))
        .for_each(|line| println!("{line}"));
}
