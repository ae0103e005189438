//! Nodes on loopback, and things to put in them.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};

use arrow_array::{ArrayRef, RecordBatch, UInt64Array};
use bytes::Bytes;
use kestrel_store::{Client, Credentials, ErrorKind, Folder, Held, Name, Peer, Result, Server, ServerConfig};
use tempfile::TempDir;

pub const WRITE_TOKEN: &str = "may-write";
pub const READ_TOKEN: &str = "may-read";
pub static GO: AtomicBool = AtomicBool::new(false);

/// Self-signed, so it is its own authority.
pub static IDENTITY: LazyLock<(String, String)> = LazyLock::new(new_identity);

pub fn new_identity() -> (String, String) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = rcgen::CertificateParams::new(["kestrel".to_owned()]).unwrap().self_signed(&key);
    (certificate.unwrap().pem(), key.serialize_pem())
}

pub fn credentials(token: &str) -> Credentials {
    Credentials { cluster: "test".into(), token: token.into(), ca_pem: IDENTITY.0.clone() }
}

pub fn client() -> Client {
    Client::new(credentials(WRITE_TOKEN)).unwrap()
}

pub struct Disk {
    pub folder: Folder,
    pub root: TempDir,
}

impl Disk {
    pub fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        Self { folder: Folder::open(root.path()).unwrap(), root }
    }

    pub fn path(&self, name: &Name) -> PathBuf {
        self.root.path().join("files").join(name.as_str())
    }

    /// Puts a changed file in the place of a stored one.
    pub fn damage(&self, name: &Name, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = std::fs::read(self.path(name)).unwrap();
        change(&mut bytes);
        std::fs::remove_file(self.path(name)).unwrap();
        std::fs::write(self.path(name), bytes).unwrap();
    }

    pub fn flip_middle(&self, name: &Name) {
        self.damage(name, |bytes| {
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
        });
    }

    pub fn names(&self) -> Vec<String> {
        self.folder.list(None).unwrap().iter().map(|file| file.name.to_string()).collect()
    }
}

pub struct Node {
    pub server: Server,
    pub peer: Peer,
    pub disk: Disk,
}

impl Node {
    pub fn start(name: &str) -> Self {
        Self::start_at(name, "127.0.0.1:0", Disk::new()).unwrap()
    }

    pub fn start_at(name: &str, listen: &str, disk: Disk) -> Result<Self> {
        Self::start_beside(name, listen, disk, &[])
    }

    pub fn start_beside(name: &str, listen: &str, disk: Disk, neighbours: &[(&str, &Disk)]) -> Result<Self> {
        let neighbours =
            neighbours.iter().map(|(name, disk)| (name.to_string(), disk.root.path().to_owned())).collect();
        let (cert_pem, key_pem) = IDENTITY.clone();
        let (listen, node, read_token) = (listen.into(), name.into(), READ_TOKEN.into());
        let credentials = credentials(WRITE_TOKEN);
        let config =
            ServerConfig { listen, node, credentials, read_token, cert_pem, key_pem, threads: 1, neighbours };
        let server = Server::start(disk.folder.clone(), config)?;
        server.set_serving(true);
        let peer = Peer { node: name.into(), address: format!("127.0.0.1:{}", server.port()) };
        Ok(Self { server, peer, disk })
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.server.counters().iter().find(|(counter, _)| *counter == name).unwrap().1
    }
}

pub fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

/// A request to `peer` for sections of its own files.
pub fn own(peer: &Peer, names: &[Name]) -> (Peer, Vec<Held>) {
    (peer.clone(), names.iter().map(|name| Held { node: peer.node.clone(), name: name.clone() }).collect())
}

pub fn blob(length: usize) -> Bytes {
    (0..length as u64).map(|at| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

pub fn batch(values: std::ops::Range<u64>) -> RecordBatch {
    RecordBatch::try_from_iter([("id", Arc::new(UInt64Array::from_iter_values(values)) as ArrayRef)]).unwrap()
}

pub fn failure<T>(result: Result<T>) -> ErrorKind {
    result.err().expect("the call should have failed").kind
}
