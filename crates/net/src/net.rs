//! Typed calls with timeouts, over any transport.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::AssertUnwindSafe,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Member, NodeId, Result, Version, VersionRange, encoding};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use crate::{
    Method, Progress, Purpose, Request, Traffic, Versions,
    bulk::{Parking, WHOLE_BYTES},
    endpoint::{Destination, Endpoint, Transport},
    lifts::Lifts,
    losses::Losses,
    request::{Letter, Outcome, bounded, decode_reply, encode, refusal},
};

/// How long a failed call is held against a node that is not heard from again.
const SUSPICION: Duration = Duration::from_secs(3);
/// How much longer a [probe](Net::probe) waits for a node that seems far.
const FAR: Duration = Duration::from_secs(1);
const QUERIES_GO_ON_FOR: Duration = Duration::from_millis(500);

/// One node's way to the others. Cheap to clone.
#[derive(Clone)]
pub struct Net {
    endpoint: Arc<Endpoint>,
    transport: Arc<dyn Transport>,
    last_failures: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    last_queried: Arc<Mutex<Option<Instant>>>,
    lifts: Lifts,
    /// The nodes that were slow to answer their last probe.
    far: Arc<Mutex<BTreeSet<NodeId>>>,
    losses: Losses,
    parking: Parking,
}

impl Net {
    pub(crate) fn new(endpoint: Arc<Endpoint>, transport: Arc<dyn Transport>) -> Self {
        let net = Self {
            endpoint,
            transport,
            last_failures: Arc::default(),
            last_queried: Arc::default(),
            lifts: Lifts::default(),
            far: Arc::default(),
            losses: Losses::default(),
            parking: Parking::default(),
        };
        net.serve_with(net.parking.clone(), Parking::read);
        net
    }

    pub(crate) fn host(&self) -> &Host {
        &self.endpoint.host
    }

    /// This node.
    pub fn me(&self) -> NodeId {
        self.endpoint.id
    }

    /// Exchanges nothing with nodes of any other cluster from now on. Only the first call counts.
    pub fn belong_to(&self, cluster_id: u32) {
        self.endpoint.before_belonging.get().inspect(|prepare| prepare(cluster_id));
        let _ = self.endpoint.cluster_id.set(cluster_id);
    }

    /// Has a function told the cluster's number, before this node does anything as a member.
    pub fn before_belonging(&self, prepare: fn(u32)) {
        let _ = self.endpoint.before_belonging.set(prepare);
    }

    /// Notes how many losses the ledger had accepted, as far as one part of this node has followed it.
    /// Only nodes that agree on this exchange calls, since each loss gives snapshots and ids out again.
    pub fn note_losses(&self, part: &'static str, losses: u32) {
        self.losses.note(part, losses);
    }

    /// What this node understands, and what it may use.
    pub fn versions(&self) -> Versions {
        *self.endpoint.versions.borrow()
    }

    /// The same, as they change.
    pub fn watch_versions(&self) -> watch::Receiver<Versions> {
        self.endpoint.versions.subscribe()
    }

    /// Notes that the cluster has reached a version, and hangs up on the nodes that do not understand it.
    pub fn activate(&self, version: Version) {
        self.endpoint.activate(version);
    }

    /// Has a node of a test stand for another release. It comes before any call.
    pub fn set_supported(&self, supported: VersionRange) {
        self.endpoint.versions.send_modify(|versions| versions.supported = supported);
    }

    /// Notes where a node is to be found.
    pub fn learn(&self, member: &Member) {
        self.endpoint.addresses.write().insert(member.id, member.peer.as_str().into());
    }

    /// Notes some nodes that keep a replica of the ledger. If this node is among them, its connections to the
    /// others are carried by the thread for consensus from now on.
    pub fn note_replicas(&self, replicas: impl IntoIterator<Item = NodeId>) {
        self.endpoint.replicas.send_if_modified(|known| {
            let before = known.len();
            known.extend(replicas);
            known.len() > before
        });
    }

    /// Answers all requests of one type from now on, each in a task of its own.
    ///
    /// # Panics
    /// If the method's id is already served.
    pub fn serve<R, F>(&self, handler: impl Fn(NodeId, R) -> F + Send + Sync + 'static)
    where
        R: Request,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let (last_queried, lifts) = (self.last_queried.clone(), self.lifts.clone());
        let (losses, versions) = (self.losses.clone(), self.watch_versions());
        let (parking, host) = (self.parking.clone(), self.host().clone());
        self.endpoint.consensus_methods.write().extend(R::IS_CONSENSUS.then_some(R::METHOD.id));
        self.endpoint.register(
            R::METHOD,
            Arc::new(move |from, body| {
                if R::METHOD.purpose == Purpose::Query {
                    *last_queried.lock() = Some(Instant::now());
                }
                let work = losses
                    .decode(&body)
                    .map(|request: R| (request.linger(), handler(from, request)));
                let lifts = (R::METHOD.purpose == Purpose::Ledger).then(|| lifts.clone());
                let may_park = R::IS_BULKY && versions.borrow().has(Version::V13);
                let parking = may_park.then(|| (parking.clone(), host.clone()));
                Box::pin(async move {
                    let reply = async {
                        let (linger, work) = work?;
                        let reply = work.await?;
                        let linger =
                            if R::is_pressing(&reply) { Duration::ZERO } else { linger.reply };
                        let linger = lifts.map_or(linger, |it| linger.max(it.offer_reply(from)));
                        let body = encoding::encode(&Outcome::Done(&reply))?;
                        let body = match parking.filter(|_| body.len() > WHOLE_BYTES) {
                            Some((parking, host)) => {
                                encode(&Outcome::<()>::Parked(parking.park(&host, body.into())?))
                            }
                            None => bounded(body),
                        };
                        Ok(Letter { linger, ..Letter::of(body?) })
                    };
                    if R::METHOD.purpose != Purpose::Query {
                        return reply.await.unwrap_or_else(refusal);
                    }
                    // A query runs a client's expressions through libraries that may panic. If that
                    // stopped the node, its retries would stop every other replica in turn.
                    let reply = AssertUnwindSafe(reply).catch_unwind().await;
                    reply.unwrap_or_else(|_| Err(Error::met_a_bug())).unwrap_or_else(refusal)
                })
            }),
        );
    }

    /// Like [`Self::serve`], and gives each call of the handler a clone of `state`.
    pub fn serve_with<S, R, F>(&self, state: S, handler: fn(S, NodeId, R) -> F)
    where
        S: Clone + Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        self.serve(move |from, request| handler(state.clone(), from, request));
    }

    /// Asks a node, which may be this one. After `Timeout` or `Unavailable` the request may or may
    /// not have been handled, and may be yet.
    pub fn call<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Reply>> + Send + use<R> {
        self.call_noting(to, request, timeout, R::IS_BULKY.then(Progress::default))
    }

    /// The same, and it tells `progress` as bytes move. With that, its timeout counts only silence.
    pub fn call_noting<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        timeout: Duration,
        progress: Option<Progress>,
    ) -> impl Future<Output = Result<R::Reply>> + Send + use<R> {
        let (net, letter) = (self.clone(), self.letter(request, progress.clone()));
        async move {
            let reply = net.exchange(to, R::METHOD, letter?, timeout).await?;
            match progress {
                Some(progress) => net.open(to, reply, timeout, &progress).boxed().await,
                None => decode_reply(&reply),
            }
        }
    }

    pub(crate) fn letter<R: Request>(
        &self,
        request: &R,
        progress: Option<Progress>,
    ) -> Result<Letter> {
        let (body, linger) = (self.encode(request)?, request.linger());
        Ok(Letter { body, linger: linger.request, reply_linger: linger.reply, progress })
    }

    /// `Ok` means that the node was heard, even if what it said is an error.
    pub(crate) async fn exchange(
        &self,
        to: NodeId,
        method: Method,
        mut letter: Letter,
        timeout: Duration,
    ) -> Result<Bytes> {
        if method.purpose == Purpose::Query {
            letter.linger = letter.linger.max(self.lifts.offer_query(to));
        }
        if to == self.me() {
            return within(timeout, to, self.call_self(method, letter.body)).await;
        }
        let address = self.endpoint.addresses.read().get(&to).cloned();
        let address =
            address.ok_or_else(|| Error::unavailable(format!("{to} has no known address")))?;
        let progress = letter.progress.clone();
        let call = self.transport.call(Destination { address, node: Some(to) }, method, letter);
        let reply = match progress {
            Some(progress) => tokio::select! { biased;
                reply = call => reply.map_err(|error| error.at(to)),
                () = progress.silence(timeout) => Err(late(to, timeout)),
            },
            None => within(timeout, to, call).await,
        };
        match reply {
            Ok(_) => drop(self.last_failures.lock().remove(&to)),
            Err(_) => self.suspect(to),
        }
        reply
    }

    /// A call that is made again and again, and whose silence is held against the node. It waits longer
    /// for one whose last answer was slow, or came too late, so that distance is not taken for death.
    pub async fn probe<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply> {
        let (call, far, sent) =
            (self.call(to, request, timeout + FAR), self.far.clone(), Instant::now());
        let mut call = Box::pin(call.inspect(move |reply| {
            match reply.is_ok() && sent.elapsed() > timeout / 2 {
                true => far.lock().insert(to),
                false => far.lock().remove(&to),
            };
        }));
        if self.far.lock().contains(&to) {
            return call.await;
        }
        tokio::time::timeout(timeout, &mut call).await.unwrap_or_else(|_| {
            self.suspect(to);
            self.endpoint.host.spawn(call.map(drop));
            Err(late(to, timeout))
        })
    }

    /// Asks whichever node listens at `address`: for a node that so far knows only its seeds.
    /// `AlreadyExists` if that node belongs to another cluster.
    pub fn call_address<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Reply>> + Send + use<R> {
        let (net, body, address) = (self.clone(), self.encode(request), Arc::<str>::from(address));
        async move {
            let to = Destination { address: address.clone(), node: None };
            let request = Letter::of(body?);
            decode_reply(
                &within(timeout, address, net.transport.call(to, R::METHOD, request)).await?,
            )
        }
    }

    /// Whether another process answers at an address as this very node. No if nobody answers.
    pub async fn has_twin_at(&self, address: &str) -> bool {
        self.transport.has_twin_at(address).await
    }

    /// Says that someone has begun to wait for the calls to this node that are open now. Neither
    /// they nor their replies linger any longer.
    pub fn hurry(&self, node: NodeId) {
        self.transport.hurry(node);
    }

    /// Holds a node's silence against it as if a call had failed, for a caller that still waits.
    pub fn suspect(&self, node: NodeId) {
        self.last_failures.lock().insert(node, Instant::now());
    }

    /// Whether the node's last calls failed or have stalled. Only a hint for whom to ask first,
    /// which clears by itself.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        let failed = self.last_failures.lock().get(&node).copied();
        failed.is_some_and(|at| at.elapsed() < SUSPICION) || self.transport.is_stalled(node)
    }

    /// Whether this node has had a request for a query lately. If so, more are likely to follow, and
    /// a reply that lingers on its way here can share their packets.
    pub fn is_being_queried(&self) -> bool {
        self.last_queried.lock().is_some_and(|at| at.elapsed() < QUERIES_GO_ON_FOR)
    }

    /// Completes when this node next makes a request for a query to another, or from some moment on gives it
    /// a reply of the ledger's. That message then lingers briefly, so what the caller sends that way at once
    /// shares its packet. Only the last caller for a node is served.
    pub fn next_lift_to(
        &self,
        node: NodeId,
        replies_from: Instant,
    ) -> impl Future<Output = ()> + Send + use<> {
        self.lifts.await_next(node, replies_from)
    }

    /// What this node has sent since it started.
    pub fn traffic(&self) -> Traffic {
        self.transport.traffic()
    }

    fn encode<R: Request>(&self, request: &R) -> Result<Bytes> {
        self.versions().require(R::SINCE)?;
        self.losses.encode(request)
    }

    async fn call_self(&self, method: Method, body: Bytes) -> Result<Bytes> {
        let (_, work) = self.endpoint.handle(self.me(), method.id, body);
        if method.cancellable {
            return Ok(work.await.body);
        }
        let (done, reply) = oneshot::channel();
        self.endpoint.host.spawn(async move { drop(done.send(work.await.body)) });
        reply.await.map_err(|_| Error::unavailable("this node is stopping"))
    }
}

async fn within(
    timeout: Duration,
    who: impl std::fmt::Display,
    call: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    match tokio::time::timeout(timeout, call).await {
        Ok(reply) => reply.map_err(|error| error.at(who)),
        Err(_) => Err(late(who, timeout)),
    }
}

fn late(who: impl std::fmt::Display, timeout: Duration) -> Error {
    Error::new(Code::Timeout, format!("{who} did not answer in {timeout:?}"))
}
