//! Who may do what.

use std::io::{Read, Write};
use std::net::TcpStream;

use kestrel_store::{Client, Credentials, Durability, ErrorKind, Peer};

use crate::rig::{GO, Node, READ_TOKEN, WRITE_TOKEN, blob, client, credentials, failure, name, new_identity};

#[test]
fn only_the_write_token_changes_anything_and_only_a_token_reads() {
    let (node, source) = (Node::start("a"), Node::start("b"));
    node.disk.folder.write_blob(&name("kept"), b"kept", Durability::Now).unwrap();
    let checksum = source.disk.folder.write_blob(&name("new"), b"new", Durability::Now).unwrap().checksum;
    let peer = &node.peer;
    for token in ["", "wrong", &WRITE_TOKEN[..5], &format!("{WRITE_TOKEN}x"), READ_TOKEN] {
        let client = Client::new(credentials(token)).unwrap();
        let writes = [
            failure(client.put_blob(peer, &name("new"), &blob(9), Durability::Now, &GO)),
            failure(client.copy(
                peer,
                name("new"),
                checksum,
                vec![source.peer.clone()],
                Durability::Now,
                &GO,
            )),
            failure(client.delete(peer, vec![name("kept")], &GO)),
            failure(client.confirm(peer, vec![], &GO)),
        ];
        assert_eq!(writes, [ErrorKind::Denied; 4], "{token:?}");
        let reads = [
            client.get_blob(std::slice::from_ref(peer), &name("kept"), None, &GO).map(drop),
            client.list(peer, None, &GO).map(drop),
            client.verify(peer, name("kept"), &GO).map(drop),
            client.space(peer, &GO).map(drop),
            client.find_row(peer, vec![], 0, &GO).map(drop),
        ];
        let expected = if token == READ_TOKEN { Ok(()) } else { Err(ErrorKind::Denied) };
        assert_eq!(reads.map(|read| read.map_err(|error| error.kind)), [expected; 5], "{token:?}");
    }
    assert_eq!(node.disk.names(), ["kept"]);
    assert_eq!(node.counter("denied"), 5 * 4 + 4 * 5);
}

#[test]
fn a_copy_is_never_left_with_a_node_other_than_the_one_meant() {
    let node = Node::start("a");
    let put = |client: Client, peer: &Peer| {
        failure(client.put_blob(peer, &name("f"), &blob(9), Durability::Now, &GO))
    };
    assert_eq!(put(client(), &Peer { node: "b".into(), ..node.peer.clone() }), ErrorKind::WrongPeer);
    for foreign in [
        Credentials { cluster: "other".into(), ..credentials(WRITE_TOKEN) },
        Credentials { ca_pem: new_identity().0, ..credentials(WRITE_TOKEN) },
    ] {
        assert_eq!(put(Client::new(foreign).unwrap(), &node.peer), ErrorKind::WrongPeer);
    }
    assert!(node.disk.names().is_empty());
}

#[test]
fn nothing_is_served_without_tls() {
    let node = Node::start("a");
    let mut socket = TcpStream::connect(&node.peer.address).unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    let mut answer = Vec::new();
    let _ = socket.read_to_end(&mut answer);
    const TLS_ALERT: u8 = 21;
    assert!(answer.first().is_none_or(|&kind| kind == TLS_ALERT), "{answer:?}");
}
