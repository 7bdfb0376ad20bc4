//! A node as its transport sees it: a name, some handlers and a meter.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tallyfold_host::{Host, is_on_consensus_thread};
use tallyfold_model::{Code, Error, Member, NodeId, Result, Version};
use tokio::sync::{SetOnce, watch};

use crate::{
    Method, Purpose, Traffic, Versions,
    request::{Letter, refusal},
};

/// Where a call is to go.
#[derive(Clone, Debug)]
pub(crate) struct Destination {
    /// Where to knock.
    pub address: Arc<str>,
    /// Who must answer there, unless any node will do.
    pub node: Option<NodeId>,
}

/// Carries a node's requests to other endpoints, and their replies back.
pub(crate) trait Transport: Send + Sync + 'static {
    /// `Ok` means that the other node was heard, even if what it said is an error. The future may
    /// never end; dropping it gives up the call.
    fn call(
        &self,
        to: Destination,
        method: Method,
        request: Letter,
    ) -> BoxFuture<'_, Result<Bytes>>;

    /// Whether another process answers at an address as this very node.
    fn has_twin_at<'a>(&'a self, address: &'a str) -> BoxFuture<'a, bool>;

    /// Ends the lingering of the calls to a node that are open now, there and back.
    fn hurry(&self, node: NodeId);

    /// Whether the node has gone silent while it owes an answer.
    fn is_stalled(&self, _node: NodeId) -> bool {
        false
    }

    /// What the node has sent.
    fn traffic(&self) -> Traffic;
}

/// Turns an encoded request into its encoded reply.
pub(crate) type Handler = Arc<dyn Fn(NodeId, Bytes) -> BoxFuture<'static, Letter> + Send + Sync>;

pub(crate) struct Endpoint {
    pub id: NodeId,
    pub site: Arc<str>,
    pub host: Host,
    /// The number of its cluster, once it belongs to one.
    pub cluster_id: SetOnce<u32>,
    /// See [`crate::Net::before_belonging`].
    pub before_belonging: OnceLock<fn(u32)>,
    pub versions: watch::Sender<Versions>,
    pub traffic: Mutex<Traffic>,
    pub addresses: RwLock<BTreeMap<NodeId, Arc<str>>>,
    /// See [`crate::Net::note_replicas`].
    pub replicas: watch::Sender<BTreeSet<NodeId>>,
    /// See [`crate::Request::IS_CONSENSUS`].
    pub consensus_methods: RwLock<BTreeSet<u8>>,
    handlers: RwLock<BTreeMap<u8, (Method, Handler)>>,
}

impl Endpoint {
    pub fn new(me: &Member, host: Host) -> Arc<Self> {
        let endpoint = Arc::new(Self {
            id: me.id,
            site: me.site.as_str().into(),
            host,
            cluster_id: SetOnce::new(),
            before_belonging: OnceLock::new(),
            versions: watch::Sender::default(),
            traffic: Mutex::default(),
            addresses: RwLock::default(),
            replicas: watch::Sender::default(),
            consensus_methods: RwLock::default(),
            handlers: RwLock::default(),
        });
        let release = ReleaseHandlers(endpoint.clone());
        endpoint.host.spawn(async move {
            let _until_the_node_stops = release;
            std::future::pending().await
        });
        endpoint
    }

    /// Fails with `AlreadyExists` if another node belongs to another cluster than this one does.
    pub fn check_cluster(&self, theirs: Option<u32>) -> Result<()> {
        match (self.cluster_id.get(), theirs) {
            (Some(&ours), Some(theirs)) if ours != theirs => {
                let message = format!("the other node is of cluster {theirs:08x}, not {ours:08x}");
                Err(Error::new(Code::AlreadyExists, message))
            }
            _ => Ok(()),
        }
    }

    pub fn activate(&self, version: Version) {
        self.versions.send_if_modified(|Versions { active, .. }| {
            let is_newer = *active < Some(version);
            *active = Some(version).max(*active);
            is_newer
        });
    }

    /// Fails if this node and one of its own cluster cannot understand each other. The ledger's news no
    /// longer reaches a node whose binary is too old, so this is where it learns why.
    pub fn check_versions(&self, theirs: Versions) -> Result<()> {
        let ours = *self.versions.borrow();
        let is_only_theirs =
            |it: &Version| ours.supported.newest < *it && *it <= theirs.supported.newest;
        if let Some(active) = theirs.active.filter(is_only_theirs) {
            self.activate(active);
        }
        ours.check_peer(theirs)
    }

    pub fn register(&self, method: Method, handler: Handler) {
        let earlier = self.handlers.write().insert(method.id, (method, handler));
        assert!(earlier.is_none(), "method {} is served twice", method.id);
    }

    /// Starts the task that answers a request, on the threads where its method belongs.
    pub fn spawn_handler(&self, method: Method, task: impl Future<Output = ()> + Send + 'static) {
        match is_on_consensus_thread() && self.consensus_methods.read().contains(&method.id) {
            true => self.host.spawn(task),
            false => self.host.spawn_ordinary(task),
        }
    }

    /// The work that answers a request. Nothing is done until it is polled.
    pub fn handle(
        &self,
        from: NodeId,
        id: u8,
        body: Bytes,
    ) -> (Method, BoxFuture<'static, Letter>) {
        let Some((method, handler)) = self.handlers.read().get(&id).cloned() else {
            // A node listens before all of its roles have started, so this is worth a retry.
            let error = Error::unavailable(format!("{} does not serve method {id}", self.id));
            let method = Method { id, purpose: Purpose::Maintenance, cancellable: true };
            return (method, Box::pin(std::future::ready(refusal(error))));
        };
        (method, Box::pin(async move { handler(from, body).await }))
    }
}

/// Handlers hold a `Net`, which holds the handlers. Without this a stopped node would never be
/// freed, and its files never closed.
struct ReleaseHandlers(Arc<Endpoint>);

impl Drop for ReleaseHandlers {
    fn drop(&mut self) {
        let handlers = std::mem::take(&mut *self.0.handlers.write());
        drop(handlers);
    }
}
