//! Clients and servers, with peers that are down, silent or wrong.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use kestrel_store::{Client, Durability, ErrorKind, Peer, Sections};

use crate::rig::{Disk, GO, Node, batch, blob, client, failure, name, own};

/// Its kernel accepts connections, and nothing ever answers: a paused node.
fn silent_peer() -> (Peer, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (Peer { node: "silent".into(), address: listener.local_addr().unwrap().to_string() }, listener)
}

fn dead_peer() -> Peer {
    Peer { node: "dead".into(), address: "127.0.0.1:1".into() }
}

/// A TCP proxy in front of `peer`, and the number of machines that have had its address. When that grows, the
/// connections made so far stay open and deliver nothing, as if their machine had vanished. While it is zero,
/// new ones do the same.
fn replaceable(peer: &Peer) -> (Peer, Arc<AtomicU32>) {
    let ((proxy, listener), machines) = (silent_peer(), Arc::new(AtomicU32::new(1)));
    let (address, current) = (peer.address.clone(), Arc::clone(&machines));
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let (far, machine) = (TcpStream::connect(&address).unwrap(), current.load(Ordering::SeqCst));
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (current, mut buffer) = (Arc::clone(&current), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(count @ 1..) = from.read(&mut buffer) {
                        if current.load(Ordering::SeqCst) == machine && machine > 0 {
                            let _ = to.write_all(&buffer[..count]);
                        }
                    }
                });
            }
        }
    });
    (Peer { node: peer.node.clone(), ..proxy }, machines)
}

#[test]
fn a_blob_has_one_checksum_however_it_travels() {
    let (a, b, client) = (Node::start("a"), Node::start("b"), client());
    for length in [0, 5, 9_000_001] {
        let (file, data) = (name(&format!("batch/{length}")), blob(length));
        let stat = client.put_blob(&a.peer, &file, &data, Durability::Now, &GO).unwrap();
        assert_eq!(Disk::new().folder.write_blob(&file, &data, Durability::Scratch), Ok(stat));
        assert_eq!(
            client.copy(&b.peer, file.clone(), stat.checksum, vec![a.peer.clone()], Durability::Now, &GO),
            Ok(stat)
        );
        assert_eq!(client.verify(&b.peer, file.clone(), &GO), Ok(stat));
        let copy = client.get_blob(std::slice::from_ref(&b.peer), &file, Some(stat.checksum), &GO);
        assert!(copy.unwrap() == data);
    }
    assert_eq!(client.list(&b.peer, Some(name("batch")), &GO).unwrap().len(), 3);
    client.delete(&b.peer, vec![name("batch")], &GO).unwrap();
    assert!(b.disk.names().is_empty());
}

#[test]
fn one_request_reads_a_key_from_many_files_and_a_bad_file_spoils_no_other() {
    let (node, client, local) = (Node::start("a"), client(), Disk::new());
    let large = batch(0..2 << 20);
    let sections = [(1, batch(0..2)), (7, batch(2..5)), (7, large.clone()), (7, batch(5..6))];
    for file in ["first", "flipped", "last"] {
        local.folder.write_sections(&name(file), &sections).unwrap();
        client.put_file(&node.peer, &local.folder, &name(file), Durability::Scratch, &GO).unwrap();
    }
    node.disk.folder.write_sections(&name("keyless"), &sections[..1]).unwrap();
    node.disk.flip_middle(&name("flipped"));

    let names = ["first", "flipped", "absent", "keyless", "last"].map(name).to_vec();
    let before = node.counter("requests");
    let requests = [own(&dead_peer(), &[name("first")]), own(&node.peer, &names)];
    let found = client.get_sections(&requests, 7, &GO).unwrap();
    assert_eq!(node.counter("requests"), before + 1);
    let found: Vec<_> = found.concat().into_iter().map(|file| file.map_err(|error| error.kind)).collect();
    let whole = local.folder.read_sections(&name("first"), 7).unwrap();
    assert!(whole.batches == [batch(2..5), large, batch(5..6)]);
    let (down, corrupt, missing) = (ErrorKind::Unreachable, ErrorKind::Corrupt, ErrorKind::Missing);
    assert!(
        found
            == [Err(down), Ok(whole.clone()), Err(corrupt), Err(missing), Ok(Sections::default()), Ok(whole)]
    );
}

#[test]
fn a_node_serves_its_neighbours_sections_and_leaves_their_disks_alone() {
    let neighbour = Disk::new();
    let node = Node::start_beside("a", "127.0.0.1:0", Disk::new(), &[("b", &neighbour)]).unwrap();
    node.disk.folder.write_sections(&name("f"), &[(7, batch(0..2))]).unwrap();
    for file in ["f", "flipped"] {
        neighbour.folder.write_sections(&name(file), &[(7, batch(2..5000))]).unwrap();
    }
    neighbour.flip_middle(&name("flipped"));

    let asked = [("b", "f"), ("a", "f"), ("b", "flipped"), ("c", "f")];
    let held = asked.map(|(node, file)| kestrel_store::Held { node: node.into(), name: name(file) }).to_vec();
    let found = client().get_sections(&[(node.peer.clone(), held)], 7, &GO).unwrap().concat();
    let found: Vec<_> =
        found.into_iter().map(|file| file.map(|file| file.batches).map_err(|error| error.kind)).collect();
    let (corrupt, stranger) = (Err(ErrorKind::Corrupt), Err(ErrorKind::WrongPeer));
    assert!(found == [Ok(vec![batch(2..5000)]), Ok(vec![batch(0..2)]), corrupt, stranger]);
    assert!(neighbour.path(&name("flipped")).exists());
}

#[test]
fn the_sockets_carry_what_is_counted_to_within_15_percent() {
    let (node, client) = (Node::start("a"), client());
    let names: Vec<_> = (0..3).map(|file| name(&format!("points-{file}"))).collect();
    let sections: Vec<_> = (0..10).map(|key| (key, batch(0..2500))).collect();
    names.iter().for_each(|file| drop(node.disk.folder.write_sections(file, &sections)));
    let mut counted = 0;
    for key in 0..10 {
        let found = client.get_sections(&[own(&node.peer, &names)], key, &GO).unwrap();
        counted += found.concat().into_iter().map(|file| file.unwrap().bytes).sum::<u64>();
    }
    let carried = node.counter("bytes_sent") + node.counter("bytes_received");
    assert!(carried * 100 <= counted * 115 && counted * 100 <= carried * 115, "{carried} against {counted}");
}

#[test]
fn a_reader_goes_past_dead_silent_corrupt_and_empty_holders() {
    let (corrupt, empty, good) = (Node::start("corrupt"), Node::start("empty"), Node::start("good"));
    let (file, data) = (name("f"), blob(2_000_000));
    for node in [&corrupt, &good] {
        node.disk.folder.write_blob(&file, &data, Durability::Scratch).unwrap();
    }
    corrupt.disk.flip_middle(&file);
    let ((silent, _listener), client) = (silent_peer(), client());
    let holders = [dead_peer(), silent.clone(), corrupt.peer.clone(), empty.peer.clone(), good.peer.clone()];
    assert!(client.get_blob(&holders, &file, None, &GO).unwrap() == data);
    assert!(client.suspects(&silent) && !client.suspects(&corrupt.peer));

    // A file is lost only if every holder says so.
    assert_eq!(failure(client.get_blob(&holders[2..4], &file, None, &GO)), ErrorKind::Missing);
    let error = client.get_blob(&[empty.peer.clone(), dead_peer()], &file, None, &GO).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unreachable);
    assert!(error.message.contains("node empty") && error.message.contains("node dead"), "{error}");
}

#[test]
fn a_peer_that_is_slow_but_alive_is_waited_for() {
    let (node, (silent, _listener), client) = (Node::start("a"), silent_peer(), client());
    let checksum = Disk::new().folder.write_blob(&name("f"), b"", Durability::Scratch).unwrap().checksum;
    // The node spends 4 s on its silent source, which is longer than this client bears silence.
    let hasty = client.impatient(Duration::from_secs(3), None);
    let error = hasty.copy(&node.peer, name("f"), checksum, vec![silent], Durability::Now, &GO).unwrap_err();
    assert!(error.message.contains("node silent"), "{error}");
    assert!(!client.suspects(&node.peer));
}

#[test]
fn a_call_can_be_cancelled_while_it_waits() {
    let ((silent, listener), stop) = (silent_peer(), AtomicBool::new(false));
    let patient = client().impatient(Duration::MAX, None);
    thread::scope(|scope| {
        let call = scope.spawn(|| patient.put_blob(&silent, &name("f"), &blob(9), Durability::Now, &stop));
        let _connection = listener.accept().unwrap();
        stop.store(true, Ordering::Relaxed);
        assert_eq!(failure(call.join().unwrap()), ErrorKind::Cancelled);
    });
}

#[test]
fn a_restarted_node_is_reached_by_the_first_call() {
    let (Node { server, peer, disk }, client) = (Node::start("a"), client());
    client.put_blob(&peer, &name("f"), &blob(9), Durability::Now, &GO).unwrap();
    drop(server);
    let _again = Node::start_at("a", &peer.address, disk).unwrap();
    assert_eq!(client.get_blob(&[peer], &name("f"), None, &GO).unwrap(), blob(9));
}

#[test]
fn a_machine_that_was_replaced_without_a_word_is_reached_by_the_first_call() {
    let (node, client) = (Node::start("a"), client());
    let (peer, machines) = replaceable(&node.peer);
    client.put_blob(&peer, &name("f"), &blob(9), Durability::Now, &GO).unwrap();
    machines.fetch_add(1, Ordering::SeqCst);
    assert_eq!(client.get_blob(std::slice::from_ref(&peer), &name("f"), None, &GO).unwrap(), blob(9));
    machines.fetch_add(1, Ordering::SeqCst);
    client.put_blob(&peer, &name("g"), &blob(3_000_000), Durability::Now, &GO).unwrap();
    assert!(!client.suspects(&peer));
}

#[test]
fn a_connection_that_was_begun_while_a_machine_was_gone_does_not_hide_its_replacement() {
    let (node, client) = (Node::start("a"), client());
    let (peer, machines) = replaceable(&node.peer);
    machines.store(0, Ordering::SeqCst);
    let hasty = client.impatient(Duration::from_secs(60), Some(Duration::from_millis(1500)));
    assert!(hasty.put_blob(&peer, &name("f"), &blob(9), Durability::Now, &GO).is_err());
    machines.store(1, Ordering::SeqCst);
    client.put_blob(&peer, &name("f"), &blob(9), Durability::Now, &GO).unwrap();
}

#[test]
fn a_node_that_has_not_reconciled_can_be_repaired_but_vouches_for_nothing() {
    let (node, source, client) = (Node::start("a"), Node::start("b"), client());
    let checksum = source.disk.folder.write_blob(&name("f"), b"x", Durability::Now).unwrap().checksum;
    node.server.set_serving(false);
    client.copy(&node.peer, name("f"), checksum, vec![source.peer.clone()], Durability::Now, &GO).unwrap();
    let peers = [node.peer.clone(), source.peer.clone(), dead_peer()];
    assert_eq!(client.ping(&peers, &GO), Ok(vec![false, true, false]));
    for kind in [
        failure(client.get_blob(&peers[..1], &name("f"), None, &GO)),
        failure(client.put_blob(&node.peer, &name("g"), &blob(20_000_000), Durability::Now, &GO)),
        failure(client.list(&node.peer, None, &GO)),
        failure(client.confirm(&node.peer, vec![(name("f"), checksum)], &GO)),
        failure(client.find_row(&node.peer, vec![], 0, &GO)),
    ] {
        assert_eq!(kind, ErrorKind::NotServing);
    }
    node.server.set_serving(true);
    assert_eq!(client.get_blob(&peers[..1], &name("f"), None, &GO).unwrap(), b"x");
}

#[test]
fn more_callers_than_the_server_has_room_for_all_finish() {
    let (node, client, data) = (Node::start("a"), client().impatient(Duration::MAX, None), blob(2_500_000));
    thread::scope(|scope| {
        for caller in 0..100 {
            let (client, peer, data) = (&client, &node.peer, &data);
            scope.spawn(move || {
                let file = name(&format!("f{caller}"));
                client.put_blob(peer, &file, data, Durability::Scratch, &GO).unwrap();
                assert!(client.get_blob(std::slice::from_ref(peer), &file, None, &GO).unwrap() == *data);
            });
        }
    });
}

#[test]
fn a_vanished_callers_uploads_make_way_and_a_slow_callers_go_on() {
    let (node, local, patience) = (Node::start("a"), Disk::new(), Duration::from_secs(300));
    let (proxy, machines) = replaceable(&node.peer);
    let begin = |client: &Client, peer: &Peer, file: &str| {
        let mut writer = local.folder.create_blob(&name(file)).unwrap();
        writer.append(b"rows").unwrap();
        (client.put_growing(peer, &writer, Durability::Scratch).unwrap(), writer)
    };
    let await_requests = |count| {
        while node.counter("requests") < count {
            thread::sleep(Duration::from_millis(10));
        }
    };
    let (live, doomed) = (client().impatient(patience, None), client().impatient(patience, None));
    let slow = begin(&live, &node.peer, "slow");
    await_requests(1);
    // More than a node takes at once.
    let _stuck = Vec::from_iter((0..40).map(|at| begin(&doomed, &proxy, &format!("stuck-{at}"))));
    await_requests(41);
    machines.store(0, Ordering::SeqCst);

    let late = begin(&client().impatient(patience, None), &node.peer, "late");
    for (upload, writer) in [late, slow] {
        let sealed = writer.seal().unwrap();
        assert_eq!(upload.finish(patience, &GO), Ok(sealed.stat()));
    }
    assert_eq!(node.disk.names().len(), 2);
}
