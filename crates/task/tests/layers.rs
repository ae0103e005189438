//! The crates import each other in one direction, the order in which ARCHITECTURE.md lists them.

use std::fs;
use std::path::Path;

const LAYERS: [&str; 11] = [
    "search",
    "codec",
    "task",
    "tables",
    "partition",
    "plan",
    "rounds",
    "store",
    "scheduler",
    "runtime",
    "python",
];

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// The crates of this workspace that a crate's manifest names, for the library or for its tests.
fn imports(name: &str) -> Vec<String> {
    let manifest = fs::read_to_string(crates().join(name).join("Cargo.toml")).unwrap();
    let lines = manifest.lines().filter_map(|line| line.strip_prefix("kestrel-"));
    lines.map(|rest| rest.split(['.', ' ', '=']).next().unwrap().to_owned()).collect()
}

#[test]
fn each_crate_imports_only_those_above_it() {
    for entry in fs::read_dir(crates()).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let layer = LAYERS.iter().position(|&layer| layer == name).expect("every crate has a layer");
        for import in imports(&name) {
            assert!(LAYERS[..layer].contains(&import.as_str()), "{name} imports {import}, which is below it");
        }
    }
}

#[test]
fn the_scheduler_knows_only_the_graph_of_tasks() {
    assert_eq!(imports("scheduler"), ["task"]);
}
