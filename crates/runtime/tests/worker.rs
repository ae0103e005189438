//! Workers and stores on loopback, running small programs in place of the rounds.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use arrow_array::cast::AsArray;
use arrow_array::types::UInt32Type;
use arrow_array::{ArrayRef, RecordBatch, UInt32Array};
use kestrel_runtime::worker::{Program, Worker};
use kestrel_scheduler::protocol::{Assignment, NodeId, Receipt, Shard, Source, receipt_path};
use kestrel_search::Points;
use kestrel_store::{Client, Credentials, Durability, Folder, Name, Peer, Server, ServerConfig};
use kestrel_task::{
    FileId, Files, Input, JobSpec, Kind, Result, Stage, StageSpec, TaskError, TaskId, TaskOutput, Width,
};
use tempfile::TempDir;

/// Numbered after the three real nodes.
const DEAD: NodeId = 3;
const SILENT: NodeId = 4;

static IDENTITY: LazyLock<(String, String)> = LazyLock::new(|| {
    let identity = rcgen::generate_simple_self_signed(["kestrel".to_owned()]).unwrap();
    (identity.cert.pem(), identity.signing_key.serialize_pem())
});

struct Nodes {
    folders: Vec<Folder>,
    peers: BTreeMap<NodeId, (String, String)>,
    client: Client,
    silent: TcpListener,
    servers: Vec<Server>,
    _root: TempDir,
}

impl Nodes {
    fn start() -> Self {
        let (root, silent) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let credentials = Credentials { cluster: "c".into(), token: "w".into(), ca_pem: IDENTITY.0.clone() };
        let folders: Vec<_> =
            (0..3).map(|n| Folder::open(root.path().join(format!("n{n}"))).unwrap()).collect();
        let start = |(number, folder): (usize, &Folder)| {
            let (node, (cert_pem, key_pem)) = (format!("n{number}"), IDENTITY.clone());
            let (listen, read_token, credentials) = ("127.0.0.1:0".into(), "r".into(), credentials.clone());
            // Nodes 0 and 2 share a host.
            let neighbours = [0, 2].map(|n| (format!("n{n}"), root.path().join(format!("n{n}")))).into();
            let config = ServerConfig {
                listen,
                node,
                credentials,
                read_token,
                cert_pem,
                key_pem,
                threads: 1,
                neighbours,
            };
            let server = Server::start(folder.clone(), config).unwrap();
            server.set_serving(true);
            server
        };
        let servers: Vec<_> = folders.iter().enumerate().map(start).collect();
        let ports = servers.iter().map(Server::port).chain([1, silent.local_addr().unwrap().port()]);
        let peers =
            (0..).zip(ports).map(|(n, port)| (n, (format!("n{n}"), format!("127.0.0.1:{port}")))).collect();
        Self { folders, peers, client: Client::new(credentials).unwrap(), silent, servers, _root: root }
    }

    /// On node 1, with one thread.
    fn worker(&self, program: Program) -> Worker {
        Worker::new("n1".into(), self.folders[1].clone(), self.client.clone(), 1, program)
    }

    fn assignment(&self, stage: Stage, inputs: &[(Kind, u32, &[NodeId])]) -> Assignment {
        let spec = r#"{"k":1,"dim":1,"points":2,"shards":1,"workers":3,"worker_threads":1,"worker_memory_bytes":1000000000}"#;
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for &(kind, index, holders) in inputs {
            sources.entry(kind).or_default().push(Source(index, holders.to_vec()));
        }
        let outputs = [Kind::HomeRows, Kind::Settled, Kind::Index, Kind::HomeLists, Kind::Support];
        Assignment {
            folder: "job".into(),
            task: TaskId { stage, index: 7 },
            attempt: 1,
            spec: serde_json::from_str(spec).unwrap(),
            stage: StageSpec::new(
                stage,
                1,
                Width::Regions,
                &[Input::Every(Kind::Points), Input::Every(Kind::Plan)],
                &outputs,
            ),
            shuffled: vec![Kind::Support],
            node: 1,
            start: 0.0,
            peers: self.peers.clone(),
            relays: BTreeMap::new(),
            shard: None,
            inputs: sources,
            wanted: outputs.to_vec(),
            mirrors: vec![2],
            spare_bytes_max: 0,
            borrowed_threads: 0,
            borrowed_threads_max: 0,
            plan_checksum: None,
        }
    }

    /// Under key 7, the file holds the digit `index`.
    fn store(&self, node: usize, kind: Kind, index: u32) {
        self.folders[node].write_sections(&name(kind, index), &[(6, digit(9)), (7, digit(index))]).unwrap();
    }

    fn holds(&self, node: usize, kind: Kind) -> bool {
        self.folders[node].verify(&name(kind, 7)).is_ok()
    }
}

fn name(kind: Kind, index: u32) -> Name {
    Name::new(&format!("job/{}", FileId { kind, index })).unwrap()
}

fn digit(value: u32) -> RecordBatch {
    RecordBatch::try_from_iter([("digit", Arc::new(UInt32Array::from(vec![value])) as ArrayRef)]).unwrap()
}

/// Reports, as its rows, the number whose digits it read.
fn read_digits(task: TaskId, _: &JobSpec, files: &dyn Files) -> Result<TaskOutput> {
    let mut rows = 0;
    for section in [files.read(Kind::Plan, task.index)?, files.read(Kind::Points, task.index)?].concat() {
        assert_eq!(section.batch.column(0).as_primitive::<UInt32Type>().value(0), section.from);
        rows = rows * 10 + u64::from(section.from);
    }
    Ok(TaskOutput { rows, ..TaskOutput::default() })
}

fn write_outputs(_: TaskId, _: &JobSpec, files: &dyn Files) -> Result<TaskOutput> {
    files.create(Kind::HomeRows)?.write_all(b"rows").unwrap();
    files.write(Kind::Support, vec![(2, digit(1)), (2, digit(2)), (5, digit(3))])?;
    files.write(Kind::LowestIds, Vec::new())?;
    Ok(TaskOutput::default())
}

fn wait_until(condition: impl Fn() -> bool) {
    let only_a_hang = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < only_a_hang);
        thread::sleep(Duration::from_millis(5));
    }
}

fn rows(receipt: &Receipt) -> u64 {
    receipt.outcome.as_ref().unwrap().rows
}

#[test]
fn a_worker_that_has_cached_one_plan_runs_no_task_of_another_in_the_same_folder() {
    let nodes = Nodes::start();
    nodes.store(1, Kind::Plan, 0);
    let (worker, assignment) =
        (nodes.worker(read_digits), nodes.assignment(Stage::Home, &[(Kind::Plan, 0, &[1])]));
    let run = |plan: &str| worker.run(&Assignment { plan_checksum: Some(plan.into()), ..assignment.clone() });
    assert_eq!(run("first").plan_checksum.as_deref(), Some("first"));
    assert!(matches!(run("second").outcome, Err(TaskError::BadInput(why)) if why.contains("another plan")));
    assert!(run("first").outcome.is_ok());
}

#[test]
fn a_task_is_seen_to_advance_when_it_looks_for_a_cancellation_and_not_while_it_is_blocked() {
    static GATE: Barrier = Barrier::new(2);
    let nodes = Nodes::start();
    let worker = nodes.worker(|_, _, files| {
        for _ in 0..2 {
            files.cancelled();
            GATE.wait();
            GATE.wait();
        }
        Ok(TaskOutput::default())
    });
    let read_twice = || {
        GATE.wait();
        let readings = [worker.has_advanced(), worker.has_advanced()];
        GATE.wait();
        readings
    };
    thread::scope(|scope| {
        scope.spawn(|| worker.run(&nodes.assignment(Stage::Home, &[])));
        assert_eq!([read_twice(), read_twice()], [[true, false]; 2]);
    });
}

#[test]
fn one_request_to_a_relay_reads_its_whole_host() {
    let nodes = Nodes::start();
    nodes.store(0, Kind::Points, 1);
    nodes.store(2, Kind::Points, 2);
    let mut assignment = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[0]), (Kind::Points, 2, &[2])]);
    assignment.relays.insert(2, 0);
    assignment.mirrors.clear();
    assert_eq!(rows(&nodes.worker(read_digits).run(&assignment)), 12);
    assert_eq!([0, 2].map(|node| nodes.servers[node].counters()[0]), [("requests", 1), ("requests", 0)]);
}

#[test]
fn a_relay_that_fails_costs_no_file_and_accuses_no_holder() {
    let nodes = Nodes::start();
    nodes.store(0, Kind::Points, 1);
    let mut assignment = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[0])]);
    nodes.servers[2].set_serving(false);
    for relay in [DEAD, 2] {
        assignment.relays.insert(0, relay);
        let receipt = nodes.worker(read_digits).run(&assignment);
        assert_eq!(rows(&receipt), 1);
        assert!(receipt.unreachable.is_empty() && receipt.missing.is_empty());
    }
}

#[test]
fn sections_come_in_their_writers_order_wherever_they_lie() {
    let nodes = Nodes::start();
    for (node, index) in [(2, 1), (1, 2), (0, 3), (2, 4)] {
        nodes.store(node, Kind::Points, index);
    }
    let kind = Kind::Points;
    let inputs = [(kind, 1, &[2][..]), (kind, 2, &[DEAD, 1]), (kind, 3, &[DEAD, 2, 0]), (kind, 4, &[2])];
    let receipt = nodes.worker(read_digits).run(&nodes.assignment(Stage::Home, &inputs));
    assert_eq!(rows(&receipt), 1234);
    let each = kestrel_store::section_bytes(&digit(0)).unwrap();
    assert_eq!((receipt.read[0].bytes, receipt.read[0].remote_bytes), (4 * each, 3 * each));
    assert_eq!(receipt.unreachable, ["n3"]);
    assert_eq!(receipt.missing, [(FileId { kind, index: 3 }, "n2".into())]);
}

#[test]
fn a_receipt_names_every_input_that_is_lost_and_where() {
    let (nodes, kind) = (Nodes::start(), Kind::Points);
    let inputs = [(kind, 1, &[0][..]), (kind, 2, &[1]), (kind, 3, &[DEAD])];
    let receipt = nodes.worker(read_digits).run(&nodes.assignment(Stage::Home, &inputs));
    let file = |index| FileId { kind, index };
    let Err(TaskError::Unreadable { file: first, reason }) = receipt.outcome else { panic!("{receipt:?}") };
    assert!(first == file(1) && reason.contains("node n0"), "{reason}");
    assert_eq!(receipt.missing, [(file(1), "n0".into()), (file(2), "n1".into())]);
    assert_eq!(receipt.unreachable, ["n3"]);
}

#[test]
fn the_plan_is_fetched_once_for_each_job() {
    let nodes = Nodes::start();
    nodes.store(0, Kind::Plan, 5);
    let (worker, assignment) =
        (nodes.worker(read_digits), nodes.assignment(Stage::Home, &[(Kind::Plan, 5, &[0])]));
    assert_eq!(worker.run(&assignment).read.len(), 1);
    let again = worker.run(&assignment);
    assert_eq!((rows(&again), again.read.len()), (5, 0));
    assert!(worker.run(&Assignment { folder: "other".into(), ..assignment }).outcome.is_err());
}

#[test]
fn a_shard_is_read_from_the_copy_that_has_its_checksum() {
    let (nodes, path) = (Nodes::start(), Name::new("batch/shard").unwrap());
    let store = |node: usize, id| {
        let points = Points { dim: 1, ids: vec![id, 0], coords: vec![0.0; 2] };
        let parquet = kestrel_tables::encode_shard(&points);
        nodes.folders[node].write_blob(&path, &parquet, Durability::Scratch).unwrap().checksum
    };
    let (_other, checksum) = (store(1, 13), store(0, 42).into());
    let shard =
        Some(Shard { path: path.to_string(), checksum, rows: 2, left_out: None, holders: vec![DEAD, 0, 1] });
    let worker =
        nodes.worker(|_, _, files| Ok(TaskOutput { rows: files.shard()?.ids[0], ..TaskOutput::default() }));
    let receipt = worker.run(&Assignment { shard, ..nodes.assignment(Stage::Route, &[]) });
    assert_eq!(rows(&receipt), 42);
    assert_eq!(receipt.missing, [(FileId { kind: Kind::Shard, index: 7 }, "n1".into())]);
}

#[test]
fn a_presample_is_the_same_from_the_ends_of_a_local_copy_as_from_a_whole_remote_one() {
    let (nodes, path) = (Nodes::start(), Name::new("batch/shard").unwrap());
    let points = Points { dim: 1, ids: (0..3_000_000).collect(), coords: vec![0.5; 3_000_000] };
    let parquet = kestrel_tables::encode_shard(&points);
    let worker = nodes.worker(|_, _, files| {
        let presample = files.presample()?;
        assert!(presample.coords.iter().all(|&value| value == 0.5));
        Ok(TaskOutput { rows: presample.ids.iter().sum(), ..TaskOutput::default() })
    });
    for holder in [0, 1] {
        let stat = nodes.folders[holder as usize].write_blob(&path, &parquet, Durability::Scratch).unwrap();
        let (path, checksum) = (path.to_string(), stat.checksum.into());
        let shard = Some(Shard { path, checksum, rows: 3_000_000, left_out: None, holders: vec![holder] });
        let receipt = worker.run(&Assignment { shard, ..nodes.assignment(Stage::Sample, &[]) });
        assert_eq!(rows(&receipt), (0..93_750).sum::<u64>());
    }
}

#[test]
fn durable_outputs_go_to_the_first_mirror_that_answers_and_the_rest_stay_here() {
    let nodes = Nodes::start();
    let assignment = Assignment { mirrors: vec![DEAD, SILENT, 0, 2], ..nodes.assignment(Stage::Home, &[]) };
    let worker = nodes.worker(write_outputs);
    let receipt = worker.run(&assignment);
    let [rows, sketches] = &receipt.written[..] else { panic!("{receipt:?}") };
    assert_eq!(
        (rows.kind, rows.bytes, &sketches.keys, &sketches.mirror),
        (Kind::HomeRows, 4, &vec![2, 5], &None)
    );
    assert!(receipt.unreachable.contains(&"n3".into()));
    for holder in ["n1", rows.mirror.as_ref().unwrap()] {
        let (node, address) = nodes.peers.values().find(|(node, _)| node == holder).unwrap().clone();
        let files = vec![(name(Kind::HomeRows, 7), rows.checksum.parse().unwrap())];
        assert_eq!(nodes.client.confirm(&Peer { node, address }, files, &AtomicBool::new(false)), Ok(vec![]));
    }
    assert_eq!([0, 1, 2].map(|node| nodes.holds(node, Kind::Support)), [false, true, false]);

    let kept = Name::new(&receipt_path("job", 1)).unwrap();
    assert_eq!(
        serde_json::from_slice::<Receipt>(&nodes.folders[1].read_blob(&kept, None).unwrap()).unwrap(),
        receipt
    );
    wait_until(|| nodes.folders.iter().filter(|folder| folder.verify(&kept).is_ok()).count() == 2);

    let again = worker.run(&Assignment { attempt: 2, mirrors: vec![DEAD], ..assignment });
    assert!(again.outcome.is_ok());
    assert_eq!((&again.written[0].checksum, &again.written[0].mirror), (&rows.checksum, &None));
}

const LARGE_BYTES: usize = 5_000_001;

fn large_rows() -> Vec<u8> {
    (0..LARGE_BYTES).map(|at| (at % 251) as u8).collect()
}

#[test]
fn a_result_reaches_its_mirror_while_it_is_written_and_is_named_there_only_if_the_task_succeeds() {
    static HAS_ARRIVED: Barrier = Barrier::new(2);
    let nodes = Nodes::start();
    let worker = nodes.worker(|task, _, files| {
        let mut rows = files.create(Kind::HomeRows)?;
        rows.write_all(&large_rows()).unwrap();
        HAS_ARRIVED.wait();
        assert_eq!(task.stage, Stage::Home, "planted");
        rows.write_all(b"end").unwrap();
        Ok(TaskOutput::default())
    });
    let counter = |name| nodes.servers[2].counters().into_iter().find(|each| each.0 == name).unwrap().1;
    let run = |stage| {
        let assignment =
            Assignment { task: TaskId { stage, index: 7 }, ..nodes.assignment(Stage::Home, &[]) };
        let enough = counter("bytes_received") + LARGE_BYTES as u64 / 2;
        thread::scope(|scope| {
            let running = scope.spawn(|| worker.run(&assignment));
            let arrival = scope.spawn(|| wait_until(|| counter("bytes_received") > enough)).join();
            let is_named = nodes.holds(2, Kind::HomeRows);
            HAS_ARRIVED.wait();
            assert!(arrival.is_ok() && !is_named);
            running.join().unwrap()
        })
    };

    assert!(run(Stage::Route).outcome.is_err());
    wait_until(|| std::fs::read_dir(nodes._root.path().join("n2/tmp")).unwrap().next().is_none());
    assert!(!nodes.holds(2, Kind::HomeRows));

    let written = run(Stage::Home).written.remove(0);
    assert_eq!(written.mirror.as_deref(), Some("n2"));
    let copy = nodes.folders[2].read_blob(&name(Kind::HomeRows, 7), Some(written.checksum.parse().unwrap()));
    assert!(copy.unwrap() == [&large_rows()[..], b"end"].concat());
}

#[test]
fn a_result_whose_early_copy_fails_goes_to_the_next_mirror() {
    let nodes = Nodes::start();
    let worker = nodes.worker(|_, _, files| {
        files.create(Kind::HomeRows)?.write_all(&large_rows()).unwrap();
        Ok(TaskOutput::default())
    });
    for (attempt, first) in [(1, DEAD), (2, SILENT)] {
        let receipt = worker.run(&Assignment {
            attempt,
            mirrors: vec![first, 0],
            ..nodes.assignment(Stage::Home, &[])
        });
        assert_eq!(receipt.written[0].mirror.as_deref(), Some("n0"));
    }
    assert!(nodes.holds(0, Kind::HomeRows));
}

#[test]
fn outputs_that_are_not_wanted_are_discarded() {
    let nodes = Nodes::start();
    let assignment = Assignment { wanted: vec![Kind::Index], ..nodes.assignment(Stage::Home, &[]) };
    assert_eq!(nodes.worker(write_outputs).run(&assignment).written, []);
    assert!(!nodes.holds(1, Kind::HomeRows) && !nodes.holds(1, Kind::Support));
}

#[test]
fn a_task_that_panics_stores_nothing_and_the_worker_goes_on() {
    let nodes = Nodes::start();
    let worker = nodes.worker(|task, spec, files| {
        write_outputs(task, spec, files)?;
        assert_eq!(task.stage, Stage::Home, "planted");
        Ok(TaskOutput::default())
    });
    let home = nodes.assignment(Stage::Home, &[]);
    let receipt = worker.run(&Assignment { task: TaskId { stage: Stage::Route, index: 7 }, ..home.clone() });
    assert!(receipt.outcome.unwrap_err().to_string().contains("planted"));
    assert!(!nodes.holds(1, Kind::HomeRows) && !nodes.holds(2, Kind::HomeRows));
    assert!(worker.run(&home).outcome.is_ok());
}

#[test]
fn one_task_computes_while_another_waits_for_a_peer_until_it_is_cancelled() {
    let mut nodes = Nodes::start();
    nodes.client = nodes.client.impatient(Duration::MAX, None);
    let worker = nodes.worker(read_digits);
    let stuck = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[SILENT])]);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| worker.run(&stuck));
        let _connection = nodes.silent.accept().unwrap();
        worker.cancel("other", None);
        assert!(worker.run(&Assignment { attempt: 2, ..nodes.assignment(Stage::Home, &[]) }).outcome.is_ok());
        assert!(!waiting.is_finished());
        worker.cancel("job", None);
        assert_eq!(waiting.join().unwrap().outcome, Err(TaskError::Cancelled));
    });
}

#[test]
fn a_chain_goes_on_past_a_cancelled_attempt_and_those_that_wait_are_handed_over_and_stopped() {
    for only in [Some(1), None] {
        let mut nodes = Nodes::start();
        nodes.client = nodes.client.impatient(Duration::MAX, None);
        nodes.store(0, Kind::Points, 2);
        let worker = nodes.worker(read_digits);
        let stuck = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[SILENT])]);
        let next = Assignment { attempt: 2, ..nodes.assignment(Stage::Home, &[(Kind::Points, 2, &[0])]) };
        let (handed_over, receipts) = thread::scope(|scope| {
            let chain = scope.spawn(|| worker.run_in_turn(&[stuck, next]));
            let _connection = nodes.silent.accept().unwrap();
            let handed_over = worker.hand_over("job");
            worker.cancel("job", only);
            (handed_over, chain.join().unwrap())
        });
        assert_eq!(Vec::from_iter(handed_over.iter().map(|each| each.attempt)), [1, 2]);
        assert_eq!(receipts[0].outcome, Err(TaskError::Cancelled));
        assert_eq!(receipts[1].outcome.is_ok(), only.is_some());
        assert_eq!(receipts[1].start, receipts[0].start + receipts[0].seconds);
        assert_eq!(worker.collect("job", 2), Some(Some(receipts[1].clone())));
    }
}

#[test]
fn a_cancel_that_overtakes_its_attempt_still_stops_it() {
    let nodes = Nodes::start();
    let (worker, assignment) = (nodes.worker(write_outputs), nodes.assignment(Stage::Home, &[]));
    worker.cancel("job", Some(1));
    assert_eq!(worker.run(&assignment).outcome, Err(TaskError::Cancelled));
    assert!(worker.run(&Assignment { attempt: 2, ..assignment }).outcome.is_ok());
}

#[test]
fn a_task_fetches_its_input_while_another_has_the_core_but_does_not_compute() {
    static IS_COMPUTING: AtomicBool = AtomicBool::new(false);
    let nodes = Nodes::start();
    nodes.store(0, Kind::Points, 1);
    let worker = nodes.worker(|task, spec, files| {
        read_digits(task, spec, files)?;
        assert!(!IS_COMPUTING.swap(true, Ordering::SeqCst));
        wait_until(|| files.cancelled());
        Err(TaskError::Cancelled)
    });
    let first = nodes.assignment(Stage::Home, &[]);
    let second = Assignment { attempt: 2, ..nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[0])]) };
    thread::scope(|scope| {
        scope.spawn(|| worker.run(&first));
        wait_until(|| IS_COMPUTING.load(Ordering::SeqCst));
        let waiting = scope.spawn(|| worker.run(&second));
        wait_until(|| nodes.servers[0].counters().contains(&("requests", 1)));
        thread::sleep(Duration::from_millis(200));
        worker.cancel("job", Some(2));
        let outcome = waiting.join().unwrap().outcome;
        worker.cancel("job", None);
        assert_eq!(outcome, Err(TaskError::Cancelled));
    });
}

/// The schedule counts on this when it queues a second part of a search where memory holds only one.
#[test]
fn parts_that_share_a_lone_core_decode_their_index_once_and_get_past_it_one_at_a_time() {
    static IS_DECODED: AtomicBool = AtomicBool::new(false);
    static IS_SEARCHING: AtomicBool = AtomicBool::new(false);
    let nodes = Nodes::start();
    nodes.store(1, Kind::Points, 1);
    let worker = nodes.worker(|_, _, files| {
        let was_decoded = files.cached_as(Kind::Points, || Ok(IS_DECODED.swap(true, Ordering::SeqCst)))?;
        assert!(!*was_decoded && !IS_SEARCHING.swap(true, Ordering::SeqCst));
        thread::sleep(Duration::from_millis(100));
        IS_SEARCHING.store(false, Ordering::SeqCst);
        Ok(TaskOutput::default())
    });
    let part = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[1])]);
    let run = |attempt| worker.run(&Assignment { attempt, ..part.clone() }).outcome.unwrap();
    thread::scope(|scope| drop([1, 2].map(|attempt| scope.spawn(move || run(attempt)))));
}

#[test]
fn a_running_task_gets_another_thread_only_when_a_core_is_lent() {
    static BEGUN: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    fn needs_two_threads(task: TaskId, spec: &JobSpec, files: &dyn Files) -> Result<TaskOutput> {
        let output = read_digits(task, spec, files);
        let meet = |side: usize| {
            BEGUN[side].store(true, Ordering::SeqCst);
            wait_until(|| BEGUN[1 - side].load(Ordering::SeqCst));
        };
        rayon::join(|| meet(0), || meet(1));
        output
    }
    let nodes = Nodes::start();
    let worker = nodes.worker(needs_two_threads);
    let assignment = Assignment { start: 5.0, borrowed_threads_max: 3, ..nodes.assignment(Stage::Home, &[]) };
    thread::scope(|scope| {
        let running = scope.spawn(|| worker.run(&assignment));
        wait_until(|| BEGUN[0].load(Ordering::SeqCst));
        // A loan from before the assignment has been replaced by it.
        worker.lend("job", 1, 4.0);
        thread::sleep(Duration::from_millis(100));
        assert!(!BEGUN[1].load(Ordering::SeqCst));
        worker.lend("job", 1, 6.0);
        assert!(running.join().unwrap().outcome.is_ok());
    });
}

#[test]
fn a_task_stops_waiting_for_a_peer_that_the_coordinator_has_given_up_on() {
    let nodes = Nodes::start();
    let patient = nodes.client.impatient(Duration::from_secs(3600), None);
    let worker = Worker::new("n1".into(), nodes.folders[1].clone(), patient, 1, read_digits);
    let assignment = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[SILENT])]);
    let (node, address) = nodes.peers[&SILENT].clone();
    let receipt = thread::scope(|scope| {
        let task = scope.spawn(|| worker.run(&assignment));
        let _connection = nodes.silent.accept().unwrap();
        worker.give_up_on(Peer { node, address }, true);
        task.join().unwrap()
    });
    assert!(matches!(receipt.outcome, Err(TaskError::Unreadable { .. })));
    assert_eq!(receipt.unreachable, ["n4"]);
}

#[test]
fn a_small_scratch_file_gets_a_spare_copy_if_the_assignment_allows() {
    let nodes = Nodes::start();
    let assignment = Assignment { spare_bytes_max: 1 << 20, ..nodes.assignment(Stage::Home, &[]) };
    let receipt = nodes.worker(write_outputs).run(&assignment);
    assert!(receipt.written.iter().all(|file| file.mirror.as_deref() == Some("n2")));
    assert!(nodes.holds(2, Kind::Support));
}

#[test]
fn a_decoded_file_is_kept_until_a_task_of_another_region_comes_or_the_job_ends() {
    fn decode(task: TaskId, _: &JobSpec, files: &dyn Files) -> Result<TaskOutput> {
        let writer = files.cached_as(Kind::Points, || Ok(files.read(Kind::Points, task.index)?[0].from))?;
        Ok(TaskOutput { rows: u64::from(*writer), ..TaskOutput::default() })
    }
    let nodes = Nodes::start();
    let worker = nodes.worker(decode);
    [1, 2].into_iter().for_each(|index| nodes.store(0, Kind::Points, index));
    let reads = |index| {
        let receipt = worker.run(&nodes.assignment(Stage::Home, &[(Kind::Points, index, &[0])]));
        assert_eq!(receipt.outcome.unwrap().rows, u64::from(index));
        !receipt.read.is_empty()
    };
    assert_eq!([1, 1, 2, 2, 1].map(reads), [true, false, true, false, true]);
    worker.release(Some("another job"));
    assert!(!reads(1));
    worker.release(Some("job"));
    assert!(reads(1));
}

#[test]
fn a_task_that_has_no_use_for_its_regions_decoded_file_leaves_it_until_the_scores() {
    let nodes = Nodes::start();
    let worker = nodes.worker(|task, _, files| {
        if task.stage == Stage::Home {
            files.cached_as(Kind::Points, || files.read(Kind::Points, task.index).map(drop))?;
        }
        Ok(TaskOutput::default())
    });
    nodes.store(0, Kind::Points, 7);
    let reads = || !worker.run(&nodes.assignment(Stage::Home, &[(Kind::Points, 7, &[0])])).read.is_empty();
    let reads_after = |(stage, index)| {
        let mut between = Assignment { task: TaskId { stage, index }, ..nodes.assignment(stage, &[]) };
        between.stage.inputs.clear();
        assert!(worker.run(&between).outcome.is_ok());
        reads()
    };
    assert!(reads());
    let between = [(Stage::Price, 7), (Stage::Resolve, 7), (Stage::Resolve, 8), (Stage::ScoreAsk, 7)];
    assert_eq!(between.map(reads_after), [false, false, true, true]);
}

#[test]
fn what_was_fetched_beside_a_lost_file_is_kept_and_not_fetched_again() {
    let (nodes, kind) = (Nodes::start(), Kind::Points);
    for (node, index) in [(0, 1), (1, 2), (2, 5)] {
        nodes.store(node, kind, index);
    }
    let (worker, each) = (nodes.worker(read_digits), kestrel_store::section_bytes(&digit(0)).unwrap());
    let run = |attempt, [third, fourth]: [NodeId; 2]| {
        let inputs = [
            (kind, 1, &[0][..]),
            (kind, 2, &[1]),
            (kind, 3, &[third]),
            (kind, 4, &[fourth]),
            (kind, 5, &[2]),
        ];
        worker.run(&Assignment { attempt, ..nodes.assignment(Stage::Home, &inputs) })
    };
    let first = run(1, [DEAD, DEAD]);
    assert!(first.outcome.is_err() && first.read.is_empty());
    assert_eq!((first.kept[0].bytes, first.kept[0].remote_bytes), (3 * each, 2 * each));

    // Only the worker's own copies can now supply what it had.
    nodes.folders[0].delete(&name(kind, 1)).unwrap();
    nodes.store(2, kind, 3);
    let second = run(2, [2, DEAD]);
    assert_eq!(
        (second.kept[0].bytes, &second.reused[..], &second.missing[..]),
        (4 * each, &[1][..], &[][..])
    );
    nodes.servers[2].set_serving(false);
    nodes.store(0, kind, 4);
    let third = run(3, [2, 0]);
    assert_eq!((rows(&third), third.read[0].bytes, &third.reused[..]), (12345, 5 * each, &[2][..]));
    assert!(
        nodes.folders[1].list(None).unwrap().iter().all(|file| !file.name.to_string().contains("fetched"))
    );
}

#[test]
fn what_an_attempt_holds_serves_a_later_worker_unless_it_is_gone_or_of_another_plan() {
    static GATE: Barrier = Barrier::new(2);
    for (plan, is_gone) in [("first", false), ("first", true), ("second", false)] {
        let (nodes, kind) = (Nodes::start(), Kind::Points);
        nodes.store(0, kind, 1);
        nodes.store(2, kind, 2);
        let each = kestrel_store::section_bytes(&digit(0)).unwrap();
        let assignment = |attempt, plan: &str| Assignment {
            attempt,
            plan_checksum: Some(plan.into()),
            ..nodes.assignment(Stage::Home, &[(kind, 1, &[0]), (kind, 2, &[2])])
        };
        let doomed = nodes.worker(|task, spec, files| {
            let output = read_digits(task, spec, files);
            GATE.wait();
            GATE.wait();
            output
        });
        let names = || Vec::from_iter(nodes.folders[1].list(None).unwrap().into_iter().map(|file| file.name));
        let named = |part: &str| names().into_iter().find(|name| name.to_string().contains(part));
        let (interim, later) = thread::scope(|scope| {
            scope.spawn(|| doomed.run(&assignment(1, "first")));
            GATE.wait();
            let interim = named("interim-1").map(|name| nodes.folders[1].read_blob(&name, None));
            if let Some(name) = named("fetched-1-").filter(|_| is_gone) {
                nodes.folders[1].delete(&name).unwrap();
            }
            let later = nodes.worker(read_digits).run(&assignment(2, plan));
            GATE.wait();
            (interim, later)
        });
        let interim: Receipt = serde_json::from_slice(&interim.unwrap().unwrap()).unwrap();
        assert_eq!((interim.kept[0].bytes, interim.read[0].bytes), (2 * each, 0));
        assert_eq!((rows(&later), later.read[0].bytes), (12, 2 * each));
        assert_eq!(later.reused == [1], plan == "first" && !is_gone);
        assert!(named("fetched").is_none() && named("interim").is_none());
    }
}

#[test]
fn a_cancelled_attempt_keeps_what_it_holds_only_if_its_whole_job_was_stopped() {
    static GATE: Barrier = Barrier::new(2);
    for only in [None, Some(1)] {
        let (nodes, kind) = (Nodes::start(), Kind::Points);
        nodes.store(0, kind, 1);
        let assignment =
            |attempt| Assignment { attempt, ..nodes.assignment(Stage::Home, &[(kind, 1, &[0])]) };
        let worker = nodes.worker(|task, spec, files| {
            read_digits(task, spec, files)?;
            GATE.wait();
            GATE.wait();
            Err(TaskError::Cancelled)
        });
        let cancelled = thread::scope(|scope| {
            let attempt = scope.spawn(|| worker.run(&assignment(1)));
            GATE.wait();
            worker.cancel(&assignment(1).folder, only);
            GATE.wait();
            attempt.join().unwrap()
        });
        let later = nodes.worker(read_digits).run(&assignment(2));
        assert_eq!([cancelled.kept.len(), later.reused.len()], [usize::from(only.is_none()); 2]);
        let files = nodes.folders[1].list(None).unwrap();
        assert!(!files.iter().any(|file| file.name.to_string().contains("interim")));
    }
}

#[test]
fn pieces_are_used_only_from_the_file_that_their_label_was_written_for() {
    let (nodes, kind) = (Nodes::start(), Kind::Points);
    nodes.store(0, kind, 1);
    nodes.store(0, kind, 2);
    let first = nodes.assignment(Stage::Home, &[(kind, 1, &[0]), (kind, 2, &[0]), (kind, 3, &[0])]);
    assert!(!nodes.worker(read_digits).run(&first).kept.is_empty());
    // A sound file of that name, which lacks a piece.
    let kept = Name::new(&format!("job/fetched-1-{}-7.arrow", kind as u32)).unwrap();
    nodes.folders[1].verify(&kept).unwrap();
    nodes.folders[1].delete(&kept).unwrap();
    nodes.folders[1].write_sections(&kept, &[(1, digit(1))]).unwrap();
    nodes.store(0, kind, 3);
    assert_eq!(rows(&nodes.worker(read_digits).run(&Assignment { attempt: 2, ..first })), 123);
}

#[test]
fn a_worker_that_could_not_store_its_work_holds_no_more_inputs_in_that_job() {
    static DISK: std::sync::OnceLock<Folder> = std::sync::OnceLock::new();
    let nodes = Nodes::start();
    nodes.store(0, Kind::Points, 1);
    DISK.get_or_init(|| nodes.folders[1].clone());
    // As on a disk that has room for the outputs, but not for the inputs too.
    let worker = nodes.worker(|task, spec, files| {
        let output = read_digits(task, spec, files);
        let stored = DISK.get().unwrap().list(None).unwrap();
        let is_full = stored.iter().any(|file| file.name.as_str().contains("fetched"));
        if is_full { Err(TaskError::Storage("the disk is full".into())) } else { output }
    });
    let first = nodes.assignment(Stage::Home, &[(Kind::Points, 1, &[0])]);
    assert!(matches!(worker.run(&first).outcome, Err(TaskError::Storage(_))));
    assert_eq!(rows(&worker.run(&Assignment { attempt: 2, ..first })), 1);
}
