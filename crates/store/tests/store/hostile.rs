//! Bytes that no Kestrel wrote: damaged files, and requests from a bare Flight client.

use std::fs;
use std::path::{Component, Path};

use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{Action, FlightData, FlightDescriptor, Ticket};
use futures::{TryStreamExt, stream};
use kestrel_store::{Durability, ErrorKind, Folder, Name};
use proptest::prelude::*;
use proptest::sample::Index;
use tokio::runtime::Runtime;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Request, Status};

use crate::rig::{Disk, IDENTITY, Node, WRITE_TOKEN, batch, blob, failure, name};

/// Reads a damaged file with no help from a cache. It must be whole, or be set aside as corrupt.
fn assert_whole_or_corrupt(disk: &Disk, damaged: &[u8]) {
    fs::write(disk.path(&name("f")), damaged).unwrap();
    let folder = Folder::open(disk.root.path()).unwrap();
    match folder.read_sections(&name("f"), 1).and_then(|one| Ok([one, folder.read_sections(&name("f"), 2)?]))
    {
        Ok([one, two]) => assert_eq!([one.batches, two.batches], [[batch(0..9)], [batch(9..20)]]),
        Err(error) => {
            assert_eq!((error.kind, disk.path(&name("f")).exists()), (ErrorKind::Corrupt, false), "{error}");
            fs::remove_dir_all(disk.root.path().join("quarantine")).unwrap();
        }
    }
}

fn sectioned_file() -> (Disk, Vec<u8>) {
    let disk = Disk::new();
    disk.folder.write_sections(&name("f"), &[(1, batch(0..9)), (2, batch(9..20))]).unwrap();
    let bytes = fs::read(disk.path(&name("f"))).unwrap();
    (disk, bytes)
}

#[test]
fn no_flipped_bit_and_no_cut_reads_as_other_data() {
    let (disk, bytes) = sectioned_file();
    for at in 0..bytes.len() {
        assert_whole_or_corrupt(&disk, &bytes[..at]);
        for bit in 0..8 {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << bit;
            assert_whole_or_corrupt(&disk, &flipped);
        }
    }
}

#[test]
fn damage_that_also_changes_the_formats_number_is_no_later_format() {
    let (disk, mut bytes) = sectioned_file();
    let version = bytes.windows(6).rposition(|window| window == b"\x01\0\0\x001\0").unwrap() + 4;
    bytes[version] = b'9';
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        assert_whole_or_corrupt(&disk, &flipped);
    }
}

/// What `no_scribbling_reads_as_other_data` drew with the seeds 59, 200, 218 and 653. Each changes the format's number.
#[test]
fn scribbling_that_once_passed_for_a_later_format_is_damage() {
    let (disk, bytes) = sectioned_file();
    assert_eq!(&bytes[972..978], b"\x01\0\0\x001\0", "the number has moved");
    for edits in [
        &[(1019, 0), (354, 158), (976, b'4'), (480, 250), (1013, 82)][..],
        &[(976, b'3'), (875, 111), (683, 87), (463, 0)],
        &[(1017, 0), (370, 57), (540, 179), (512, 107), (976, b'6')],
        &[(976, b'2'), (738, 0), (684, 255), (784, 18)],
    ] {
        let mut scribbled = bytes.clone();
        edits.iter().for_each(|&(at, value)| scribbled[at] = value);
        assert_whole_or_corrupt(&disk, &scribbled);
    }
}

fn edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), prop_oneof![any::<u8>(), Just(0), Just(0xff), 32..127_u8]), 1..6)
}

fn edited(bytes: &[u8], edits: &[(Index, u8)]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (at, value) in edits.iter().filter(|_| !bytes.is_empty()).collect::<Vec<_>>() {
        *at.get_mut(&mut bytes) = *value;
    }
    bytes
}

proptest! {
    #[test]
    fn no_scribbling_reads_as_other_data(edits in edits(), hole in (any::<Index>(), 0..300_usize)) {
        let (disk, bytes) = sectioned_file();
        assert_whole_or_corrupt(&disk, &edited(&bytes, &edits));
        let mut torn = bytes.clone();
        torn.iter_mut().skip(hole.0.index(bytes.len())).take(hole.1).for_each(|byte| *byte = 0);
        assert_whole_or_corrupt(&disk, &torn);
    }

    #[test]
    fn a_valid_name_stays_inside_the_folder(text in r"[a./\\\x00 ~é-]{0,9}") {
        if Name::new(&text).is_ok() {
            prop_assert!(Path::new(&text).components().all(|part| matches!(part, Component::Normal(_))));
            prop_assert!(!text.is_empty() && text.bytes().all(|byte| b"a./-".contains(&byte)));
        }
    }

    #[test]
    fn a_lookup_in_a_blob_that_is_not_a_result_is_refused(mut bytes in any::<Vec<u8>>(), footer in any::<u32>()) {
        bytes.extend([(footer >> (footer % 32)).to_le_bytes(), *b"PAR1"].concat());
        let disk = Disk::new();
        let stat = disk.folder.write_blob(&name("f"), &bytes, Durability::Scratch).unwrap();
        prop_assert_eq!(failure(disk.folder.find_row(&[(name("f"), stat.checksum)], 0)), ErrorKind::Invalid);
    }
}

/// Holds the write token, and follows no rules.
struct Bare {
    flight: FlightServiceClient<Channel>,
    runtime: Runtime,
    version: &'static str,
}

impl Bare {
    fn connect(node: &Node) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let tls =
            ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&IDENTITY.0)).domain_name("kestrel");
        let endpoint = Endpoint::from_shared(format!("https://{}", node.peer.address)).unwrap();
        let channel = runtime.block_on(endpoint.tls_config(tls).unwrap().connect()).unwrap();
        Self { flight: FlightServiceClient::new(channel), runtime, version: "2" }
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let (mut request, bearer) = (Request::new(message), format!("Bearer {WRITE_TOKEN}"));
        let identity = [("kestrel-cluster", "test"), ("kestrel-node", "a"), ("authorization", &bearer)];
        for (header, value) in identity.into_iter().chain([("kestrel-version", self.version)]) {
            request.metadata_mut().insert(header, value.parse().unwrap());
        }
        request
    }

    fn get(&self, ticket: &[u8]) -> Result<Vec<FlightData>, Status> {
        let request = self.request(Ticket::new(ticket.to_vec()));
        self.runtime
            .block_on(async { self.flight.clone().do_get(request).await?.into_inner().try_collect().await })
    }

    fn act(&self, command: &[u8]) -> Result<(), Status> {
        let request = self.request(Action::new("kestrel", command.to_vec()));
        self.runtime.block_on(self.flight.clone().do_action(request)).map(drop)
    }

    fn put(&self, messages: Vec<FlightData>) -> Result<(), Status> {
        let request = self.request(stream::iter(messages));
        self.runtime.block_on(self.flight.clone().do_put(request)).map(drop)
    }
}

const TICKET: &[u8] = br#"{"files":[["d/f",null]],"key":null}"#;

/// A node that holds `d/f`, and the messages that would put the same bytes under `name`.
fn node_and_put(name_put: &str) -> (Node, Bare, Vec<FlightData>) {
    let node = Node::start("a");
    let stat = node.disk.folder.write_blob(&name("d/f"), &blob(99), Durability::Scratch).unwrap();
    let bare = Bare::connect(&node);
    let mut put = bare.get(TICKET).unwrap();
    let command = format!(r#"{{"name":"{name_put}","durability":"scratch"}}"#);
    put[0].flight_descriptor = Some(FlightDescriptor::new_cmd(command));
    put.push(FlightData::new().with_app_metadata(format!("\"{}\"", stat.checksum)));
    (node, bare, put)
}

#[test]
fn no_request_names_a_path_outside_the_folder() {
    for path in ["../outside", "/etc/passwd", "d/../../outside", "", ".", "d//f", "d/f\\u0000"] {
        let (node, bare, put) = node_and_put(path);
        fs::write(node.disk.root.path().join("outside"), b"private").unwrap();
        for refusal in [
            bare.put(put),
            bare.get(format!(r#"{{"files":[["{path}",null]],"key":null}}"#).as_bytes()).map(drop),
            bare.act(format!(r#"{{"delete":["{path}"]}}"#).as_bytes()),
            bare.act(format!(r#"{{"list":"{path}"}}"#).as_bytes()),
        ] {
            assert_eq!(refusal.unwrap_err().code(), Code::InvalidArgument, "{path}");
        }
        assert_eq!(fs::read(node.disk.root.path().join("outside")).unwrap(), b"private");
    }
}

#[test]
fn a_put_that_is_cut_short_oversized_or_lacks_a_batch_leaves_nothing() {
    let (node, bare, put) = node_and_put("d/g");
    let huge = put[1].clone().with_data_body(vec![0; 40 << 20]);
    for broken in
        [&put[..0], &put[..1], &put[..2], &[put[0].clone(), put[2].clone()], &[put[0].clone(), huge]]
    {
        assert!(bare.put(broken.to_vec()).is_err());
    }
    assert_eq!(node.disk.names(), ["d/f"]);
    bare.put(put).unwrap();
    assert_eq!(node.disk.names(), ["d/f", "d/g"]);
    assert_eq!(fs::read_dir(node.disk.root.path().join("tmp")).unwrap().count(), 0);
}

#[test]
fn another_wire_version_is_refused_by_name() {
    let node = Node::start("a");
    let refusal = Bare { version: "1", ..Bare::connect(&node) }.get(TICKET).unwrap_err();
    assert!(refusal.message().contains("wire version 2"), "{refusal}");
}

#[test]
fn mangled_requests_store_no_wrong_bytes_and_do_not_stop_the_server() {
    let (node, bare, put) = node_and_put("d/g");
    let find_row = br#"{"find-row":{"files":[["d/f","00000000000000000000000000000000"]],"id":1}}"#;
    proptest!(ProptestConfig::with_cases(1000), |(edits in edits(), message in 0..3_usize, part in 0..3_usize)| {
        let mut put = put.clone();
        let FlightData { data_header, data_body, app_metadata, .. } = &mut put[message];
        let part = [data_header, data_body, app_metadata].into_iter().nth(part).unwrap();
        *part = edited(part, &edits).into();
        if bare.put(put).is_ok() {
            prop_assert_eq!(node.disk.folder.read_blob(&name("d/g"), None).unwrap(), blob(99));
            node.disk.folder.delete(&name("d/g")).unwrap();
        }
        for answer in [bare.get(&edited(TICKET, &edits)).map(drop), bare.act(&edited(find_row, &edits))] {
            prop_assert!(answer.err().is_none_or(|refusal| refusal.code() == Code::InvalidArgument));
        }
    });
    assert_eq!(bare.get(TICKET).unwrap().len(), 2);
}
