//! etcd's client, for `kestrel.cluster.etcd`, which adds retries and gives the tuples names.

mod failover;
mod per_process;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use etcd_client::{
    AlarmAction, AlarmOptions, AlarmType, Certificate, Client, Compare, CompareOp, ConnectOptions,
    DeleteOptions, Error, EventType, GetOptions, Identity, KeyValue, LeaseKeepAliveStream, LeaseKeeper,
    MemberAddOptions, PutOptions, TlsOptions, Txn, TxnOp, TxnOpResponse, WatchFilterType, WatchOptions,
    WatchStream,
};
use failover::{FRESH, Fault, Members, Route, root_cause, sleep_to_a_tick};
use per_process::PerProcess;
use pyo3::exceptions::{PyException, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use tonic::Code;
use tonic::transport::Endpoint;

const REPLY_BYTES_MAX: usize = 256 << 20;
/// etcd's default limit on the comparisons, and on the operations, of a transaction (`--max-txn-ops`).
/// A nested transaction may use what its parent leaves of it.
const CLAUSES_MAX: usize = 128;
/// The comparisons in a leaf of the tree of [`vetoes`], and the children of any other node.
const VETO_FAN_OUT: usize = CLAUSES_MAX / 8;
/// A lease that does not exist: etcd grants only positive ids unless a client picks its own.
const NO_SUCH_LEASE: i64 = -1;

pyo3::create_exception!(
    _native,
    EtcdError,
    PyException,
    "Its arguments are the kind of fault and the reason."
);

/// One thread, which neither the GIL nor a busy store can keep from renewing a lease.
fn runtime(py: Python<'_>) -> Arc<Runtime> {
    static RUNTIME: PerProcess<Runtime> = PerProcess::empty();
    RUNTIME.get(py, || {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("etcd").enable_all().build().expect("a thread for etcd")
    })
}

/// Waits for `future` without the GIL.
fn block_on<T: Send>(py: Python<'_>, future: impl Future<Output = T> + Send) -> T {
    let runtime = runtime(py);
    py.detach(|| runtime.block_on(future))
}

impl From<Fault> for PyErr {
    fn from(fault: Fault) -> Self {
        EtcdError::new_err(match fault {
            Fault::Unavailable(reason) => ("unavailable", reason),
            Fault::Unknown(reason) => ("unknown", reason),
            Fault::Denied(reason) => ("denied", reason),
            Fault::Rejected(reason) => ("rejected", reason),
        })
    }
}

/// Key, value, the revisions that created and last changed it, and its lease.
type Entry = (String, String, i64, i64, i64);
/// Verb, key, whether the key is a prefix, text and number: a comparison or an operation.
type Clause = (String, String, bool, String, i64);

fn entry(pair: &KeyValue) -> Entry {
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (text(pair.key()), text(pair.value()), pair.create_revision(), pair.mod_revision(), pair.lease())
}

fn comparison((verb, key, prefix, _, number): Clause) -> PyResult<Compare> {
    let compare = match verb.as_str() {
        "created" => Compare::create_revision(key, CompareOp::Equal, number),
        "exists" => Compare::create_revision(key, CompareOp::Greater, 0),
        "modified" => Compare::mod_revision(key, CompareOp::Equal, number),
        "unchanged" => Compare::mod_revision(key, CompareOp::Less, number + 1),
        _ => return Err(PyValueError::new_err(format!("{verb} is not a comparison"))),
    };
    Ok(if prefix { compare.with_prefix() } else { compare })
}

fn operation((verb, key, prefix, text, number): Clause) -> PyResult<TxnOp> {
    let get = if prefix { GetOptions::new().with_prefix() } else { GetOptions::new() };
    Ok(match verb.as_str() {
        "put" => TxnOp::put(key, text, Some(PutOptions::new().with_lease(number))),
        "delete" => TxnOp::delete(key, prefix.then(|| DeleteOptions::new().with_prefix())),
        "get" => TxnOp::get(key, Some(get)),
        "keys" => TxnOp::get(key, Some(get.with_keys_only())),
        "count" => TxnOp::get(key, Some(get.with_count_only())),
        _ => return Err(PyValueError::new_err(format!("{verb} is not an operation"))),
    })
}

/// For each read among these operations, whether it is a count. A count is answered as the value of one entry.
fn which_reads_count(operations: &[Clause]) -> Vec<bool> {
    let verbs = operations.iter().map(|operation| operation.0.as_str());
    verbs.filter(|verb| !matches!(*verb, "put" | "delete")).map(|verb| verb == "count").collect()
}

fn all<T>(clauses: Vec<Clause>, convert: fn(Clause) -> PyResult<T>) -> PyResult<Vec<T>> {
    clauses.into_iter().map(convert).collect()
}

/// Moves the comparisons that one transaction has no room for into a tree of nested transactions.
///
/// A nested transaction cannot choose its parent's branch, but it can veto it. If its comparisons fail
/// it puts a key under a lease that does not exist, and etcd then rejects the whole request before it
/// applies any of it. The parent keeps half of [`CLAUSES_MAX`], and the other half allows a tree of
/// four levels: 65,536 comparisons, which are more than fit in a request.
fn vetoes(when: &mut Vec<Clause>) -> PyResult<Vec<TxnOp>> {
    if when.len() <= CLAUSES_MAX {
        return Ok(Vec::new());
    }
    let veto = |(number, group): (usize, &[Clause])| {
        // The key is never written, but etcd wants each put of a request to have its own.
        let key = format!("{}/veto-{number}", group[0].1);
        let refusal = TxnOp::put(key, "", Some(PutOptions::new().with_lease(NO_SUCH_LEASE)));
        Ok(TxnOp::txn(Txn::new().when(all(group.to_vec(), comparison)?).or_else([refusal])))
    };
    let nested = when.split_off(CLAUSES_MAX / 2);
    let mut level = nested.chunks(VETO_FAN_OUT).enumerate().map(veto).collect::<PyResult<Vec<_>>>()?;
    while level.len() > 1 {
        level =
            level.chunks(VETO_FAN_OUT).map(|children| TxnOp::txn(Txn::new().and_then(children))).collect();
    }
    Ok(level)
}

/// Sends each request once, to a member that has a leader. Its calls release the GIL.
#[pyclass(frozen)]
pub struct EtcdClient {
    /// Never connected: each process has its own copy.
    template: Members,
    members: PerProcess<Members>,
}

impl EtcdClient {
    fn connections(&self, py: Python<'_>) -> Arc<Members> {
        self.members.get(py, || self.template.unconnected())
    }

    fn send<T: Send, F>(&self, py: Python<'_>, request: impl FnOnce(Client) -> F + Send) -> PyResult<T>
    where
        F: Future<Output = Result<T, Error>> + Send,
    {
        Ok(block_on(py, self.connections(py).send(FRESH, FRESH, |client, _| request(client)))?.0)
    }
}

#[pymethods]
impl EtcdClient {
    /// `tls` is the authority, a certificate and its key, in PEM. Watches leave a failed member within `lease_seconds`.
    ///
    /// Raises `ValueError` if `tls` cannot be loaded.
    #[new]
    #[pyo3(signature = (urls, tls, lease_seconds=0))]
    fn new(urls: Vec<String>, tls: Option<(String, String, String)>, lease_seconds: u64) -> PyResult<Self> {
        kestrel_store::Credentials::prefer_cheap_handshakes();
        let mut options = ConnectOptions::new().with_require_leader(true);
        if let Some((authority, certificate, key)) = tls {
            let trust = TlsOptions::new().ca_certificate(Certificate::from_pem(authority));
            let tls = trust.identity(Identity::from_pem(certificate, key));
            // This connects to nothing. Left to the first connection, the error would pass for an outage.
            let loaded = Endpoint::from_static("https://localhost").tls_config(tls.clone());
            loaded.map_err(|error| PyValueError::new_err(root_cause(&error.into())))?;
            options = options.with_tls(tls);
        }
        Ok(Self {
            template: Members::new(urls, options, Duration::from_secs(lease_seconds)),
            members: PerProcess::empty(),
        })
    }

    /// Whether the comparisons held, the revision, the id of the member that answered, and what each read found.
    ///
    /// With more than 128 comparisons, a failure may run neither branch and give 0 for the revision,
    /// and a put under an expired lease is reported as such a failure.
    fn txn(
        &self,
        py: Python<'_>,
        mut when: Vec<Clause>,
        then: Vec<Clause>,
        otherwise: Vec<Clause>,
    ) -> PyResult<(bool, i64, u64, Vec<Vec<Entry>>)> {
        let (counts_then, counts_otherwise) = (which_reads_count(&then), which_reads_count(&otherwise));
        let (clauses, reads) = (then.len() + otherwise.len(), counts_then.len() + counts_otherwise.len());
        let mut operations = vetoes(&mut when)?;
        let has_vetoes = !operations.is_empty();
        operations.extend(all(then, operation)?);
        let txn = Txn::new().when(all(when, comparison)?);
        let txn = txn.and_then(operations).or_else(all(otherwise, operation)?);
        let (members, sent) = (self.connections(py), Instant::now());
        let fresh = if reads == clauses { members.fresh_for_reads() } else { FRESH };
        let ask = members.send(fresh, FRESH, |client, _| async move {
            match client.kv_client().max_decoding_message_size(REPLY_BYTES_MAX).txn(txn).await {
                Err(Error::GRpcStatus(status)) if has_vetoes && status.code() == Code::NotFound => Ok(None),
                reply => reply.map(Some),
            }
        });
        let (Some(reply), route) = block_on(py, ask)? else { return Ok((false, 0, 0, Vec::new())) };
        members.note_term(route, reply.header().map_or(0, |header| header.raft_term()));
        // etcd answers a transaction without operations from what its member has.
        if clauses > 0 {
            members.note_quorum(route, sent);
        }
        let mut counts = if reply.succeeded() { counts_then } else { counts_otherwise }.into_iter();
        let reads = reply.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(found) => Some(match counts.next() {
                Some(true) => vec![(String::new(), found.count().to_string(), 0, 0, 0)],
                _ => found.kvs().iter().map(entry).collect(),
            }),
            _ => None,
        });
        let (revision, member) = reply.header().map_or((0, 0), |h| (h.revision(), h.member_id()));
        Ok((reply.succeeded(), revision, member, reads.collect()))
    }

    /// Spares a new client the handshakes that `other` has made, and gives a slow etcd as much time as that does.
    fn learn_from(&self, py: Python<'_>, other: &Self) {
        self.connections(py).learn_from(&other.connections(py));
    }

    /// Grants a lease, and renews it every `period` seconds until it is lost or dropped.
    fn lease(&self, py: Python<'_>, seconds: i64, period: f64) -> PyResult<Lease> {
        let id = self.send(py, |mut client| async move { client.lease_grant(seconds, None).await })?.id();
        self.connections(py).hasten_for(Duration::from_secs(seconds.unsigned_abs()));
        let lost = watch::Sender::new(false);
        runtime(py).spawn(renew(self.connections(py), id, Duration::from_secs_f64(period), lost.clone()));
        Ok(Lease { id, lost })
    }

    fn revoke(&self, py: Python<'_>, lease: i64) -> PyResult<()> {
        self.send(py, |mut client| async move { client.lease_revoke(lease).await.map(drop) })
    }

    #[pyo3(signature = (prefix, after, deletions_only=false))]
    fn watch(&self, py: Python<'_>, prefix: String, after: i64, deletions_only: bool) -> PyResult<Watch> {
        let filters = Vec::from_iter(deletions_only.then_some(WatchFilterType::NoPut));
        let options = WatchOptions::new().with_prefix().with_start_revision(after + 1).with_filters(filters);
        let members = self.connections(py);
        let open = members.send(members.lax_fresh(), members.lax_fresh(), |client, _| async move {
            client
                .watch_client()
                .max_decoding_message_size(REPLY_BYTES_MAX)
                .watch(prefix, Some(options))
                .await
        });
        let (stream, route) = block_on(py, open)?;
        Ok(Watch { members, route, after, stream: Mutex::new(stream) })
    }

    /// The id of the etcd cluster that last answered, or 0 if none has.
    #[getter]
    fn cluster_id(&self, py: Python<'_>) -> u64 {
        self.connections(py).cluster_id.load(Ordering::Relaxed)
    }

    /// The name of each alarm that a member has raised.
    fn alarms(&self, py: Python<'_>) -> PyResult<Vec<&'static str>> {
        let ask =
            |mut client: Client| async move { client.alarm(AlarmAction::Get, AlarmType::None, None).await };
        Ok(self.send(py, ask)?.alarms().iter().map(|member| member.alarm().as_str_name()).collect())
    }

    /// Raises the alarm CORRUPT, under which every member refuses whatever goes through the log.
    fn declare_corrupt(&self, py: Python<'_>) -> PyResult<()> {
        self.send(py, |mut client| async move {
            // etcd cannot lift an alarm that names no member.
            let mut options = AlarmOptions::new();
            options.with_member(client.status().await?.header().map_or(0, |header| header.member_id()));
            client.alarm(AlarmAction::Activate, AlarmType::Corrupt, Some(options)).await.map(drop)
        })
    }

    /// Has the members hash their databases, and leaves the one in use if it is the odd one out.
    fn leave_if_outvoted(&self, py: Python<'_>) -> bool {
        block_on(py, self.connections(py).leave_if_outvoted())
    }

    /// The revision of the member in use, and the bytes of its database that are not free.
    fn usage(&self, py: Python<'_>) -> PyResult<(i64, i64)> {
        let status = self.send(py, |mut client| async move { client.status().await })?;
        Ok((status.header().map_or(0, |header| header.revision()), status.raft_used_db_size()))
    }

    /// Drops the history before `revision`, of every key in etcd.
    fn compact(&self, py: Python<'_>, revision: i64) -> PyResult<()> {
        self.send(py, |mut client| async move { client.compact(revision, None).await.map(drop) })
    }

    /// Id, peer address, whether it is a learner, and name, for each member. One that has never started has no name.
    fn members(&self, py: Python<'_>) -> PyResult<Vec<(u64, String, bool, String)>> {
        let list = self.send(py, |mut client| async move { client.member_list().await })?;
        let members = list.members().iter();
        Ok(members.map(|m| (m.id(), m.peer_urls().concat(), m.is_learner(), m.name().to_owned())).collect())
    }

    /// The addresses that each voting member gives for its clients.
    fn client_urls(&self, py: Python<'_>) -> PyResult<Vec<Vec<String>>> {
        let list = self.send(py, |mut client| async move { client.member_list().await })?;
        Ok(list.members().iter().filter(|m| !m.is_learner()).map(|m| m.client_urls().to_vec()).collect())
    }

    fn add_learner(&self, py: Python<'_>, peer_url: String) -> PyResult<()> {
        let options = Some(MemberAddOptions::new().with_is_learner());
        self.send(py, |mut client| async move { client.member_add([peer_url], options).await.map(drop) })
    }

    fn readdress(&self, py: Python<'_>, id: u64, peer_url: String) -> PyResult<()> {
        self.send(py, |mut client| async move { client.member_update(id, [peer_url]).await.map(drop) })
    }

    fn promote(&self, py: Python<'_>, id: u64) -> PyResult<()> {
        self.send(py, |mut client| async move { client.member_promote(id).await.map(drop) })
    }

    fn remove(&self, py: Python<'_>, id: u64) -> PyResult<()> {
        self.send(py, |mut client| async move { client.member_remove(id).await.map(drop) })
    }

    /// The first member's own id, its leader's (0 for none), and the index of the log that it has applied.
    /// Needs no quorum.
    fn status(&self, py: Python<'_>, seconds: f64) -> Option<(u64, u64, u64)> {
        let members = self.connections(py);
        let ask = members.status(0, Duration::from_secs_f64(seconds));
        let status = block_on(py, ask)?.ok()?;
        status.header().map(|header| (header.member_id(), status.leader(), status.raft_applied_index()))
    }
}

/// The two ends of an open stream of renewals.
type Renewals = (LeaseKeeper, LeaseKeepAliveStream);

/// Renews a lease on the `open` stream, or on a new one if that fails. `None` if the lease has expired.
async fn renew_once(mut client: Client, id: i64, open: Option<Renewals>) -> Result<Option<Renewals>, Error> {
    if let Some((mut keeper, mut replies)) = open
        && keeper.keep_alive().await.is_ok()
        && matches!(replies.message().await, Ok(Some(reply)) if reply.ttl() > 0)
    {
        return Ok(Some((keeper, replies)));
    }
    match client.lease_keep_alive(id).await {
        Err(Error::LeaseKeepAliveError(reason)) if reason.contains("not found") => Ok(None),
        other => other.map(Some),
    }
}

async fn renew(members: Arc<Members>, id: i64, period: Duration, lost: watch::Sender<bool>) {
    let (mut pause, mut kept) = (period, None);
    while !*lost.borrow() {
        sleep_to_a_tick(pause).await;
        let renewal = members.send(members.lax_fresh(), members.lax_fresh(), |client, route| {
            // A member that has been left may be a deposed leader, whose renewals count for nothing.
            let open = kept.take().and_then(|(open, by)| (by == route).then_some(open));
            renew_once(client, id, open)
        });
        match renewal.await {
            Ok((Some(open), route)) => (pause, kept) = (period, Some((open, route))),
            Ok((None, _)) => drop(lost.send_replace(true)),
            // Only etcd may say that a lease is over: without a quorum it expires nothing.
            Err(_) => pause = period / 6,
        }
    }
}

/// A lease that is renewed in the background until it is lost, abandoned or collected.
#[pyclass(frozen)]
struct Lease {
    #[pyo3(get)]
    id: i64,
    lost: watch::Sender<bool>,
}

#[pymethods]
impl Lease {
    #[getter]
    fn lost(&self) -> bool {
        *self.lost.borrow()
    }

    fn abandon(&self) {
        self.lost.send_replace(true);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.abandon();
    }
}

/// A stream of the changes under a prefix, from one member.
#[pyclass(frozen)]
struct Watch {
    members: Arc<Members>,
    route: Route,
    /// The revision after which it began.
    after: i64,
    stream: Mutex<WatchStream>,
}

#[pymethods]
impl Watch {
    /// The next changes, each with whether it is a deletion; none if `seconds` pass first.
    /// After an error the watch is of no more use.
    fn next(&self, py: Python<'_>, seconds: f64) -> PyResult<Vec<(bool, Entry)>> {
        let receive = async {
            let mut stream = self.stream.lock().await;
            loop {
                let reply = stream.message().await?.ok_or(Fault::Unknown("the watch ended".into()))?;
                if reply.canceled() {
                    return Err(Fault::Rejected("the watch began before the last compaction".into()));
                }
                if reply.created() && reply.header().is_some_and(|header| header.revision() < self.after) {
                    return Err(Fault::Rejected("the member lags, or was restored from a backup".into()));
                }
                let changes = reply.events().iter();
                let changes =
                    changes.filter_map(|e| Some((e.event_type() == EventType::Delete, entry(e.kv()?))));
                if !reply.events().is_empty() {
                    return Ok(changes.collect());
                }
            }
        };
        let wait = async {
            tokio::select! {
                changes = receive => changes,
                () = self.members.deaf(self.route) => Err(Fault::Unknown("its member or leader changed".into())),
                () = sleep(Duration::from_secs_f64(seconds)) => Ok(Vec::new()),
            }
        };
        Ok(block_on(py, wait)?)
    }
}
