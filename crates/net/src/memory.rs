//! A network inside one process, which misbehaves as told and as its seed decides.
//!
//! Each request, reply and cancellation travels by itself: it draws a delay, may be lost, and is
//! dropped if its direction is cut when it leaves or arrives. Unequal delays reorder messages. On
//! one thread with tokio's clock paused, the same seed gives the same run.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_host::Host;
use tallyfold_model::{Error, Member, NodeId, Reason, Result};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Method, Net, Progress, Purpose, Traffic,
    endpoint::{Destination, Endpoint, Transport},
    request::Letter,
};

/// About what TCP's framing adds to a message, so that byte budgets mean the same on both.
const FRAMING_BYTES: usize = 8;
/// About what one of TCP's packets takes of a large message.
const PACKET_BYTES: usize = 50_000;

/// How messages fare. The default is a perfect network with no delay.
#[derive(Clone, Debug)]
pub struct Weather {
    /// Each message takes some time in this range, one way.
    pub delay: RangeInclusive<Duration>,
    /// The share of messages that vanish.
    pub loss: f64,
    /// The share of requests that arrive twice.
    pub duplication: f64,
    /// The share of messages that are held back for up to `straggle` more.
    pub stragglers: f64,
    /// The longest that a straggler is held back.
    pub straggle: Duration,
}

impl Default for Weather {
    fn default() -> Self {
        let none = Duration::ZERO;
        Self { delay: none..=none, loss: 0.0, duplication: 0.0, stragglers: 0.0, straggle: none }
    }
}

/// The wires between some simulated nodes. Cheap to clone.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<Wires>>);

type Signals = BTreeMap<(NodeId, NodeId), CancellationToken>;

struct Wires {
    chance: SmallRng,
    weather: Weather,
    distances: BTreeMap<NodeId, Duration>,
    /// The bytes a second that reach a node, and until when its link is taken.
    bandwidths: BTreeMap<NodeId, (f64, Instant)>,
    meddler: Box<dyn FnMut(Method, Bytes) -> Bytes + Send>,
    listeners: BTreeMap<Arc<str>, Incarnation>,
    cuts: BTreeSet<(NodeId, NodeId)>,
    isolated: BTreeSet<NodeId>,
    /// Each token is cancelled when its node resumes.
    paused: BTreeMap<NodeId, CancellationToken>,
    /// Cancelled when the next message leaves the one node for the other.
    departures: Signals,
    /// Cancelled when the one node hurries its calls to the other.
    hurries: Signals,
    traffic: Traffic,
    messages: u64,
}

/// A node from when it is attached until it is detached or its host stops.
#[derive(Clone)]
struct Incarnation {
    endpoint: Arc<Endpoint>,
    detached: CancellationToken,
}

impl Incarnation {
    async fn ended(&self) {
        self.detached.run_until_cancelled(self.endpoint.host.stopped()).await;
    }

    fn has_ended(&self) -> bool {
        self.ended().now_or_never().is_some()
    }
}

impl MemoryNetwork {
    /// A network with no nodes, in perfect weather.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Wires {
            chance: SmallRng::seed_from_u64(seed),
            weather: Weather::default(),
            distances: BTreeMap::new(),
            bandwidths: BTreeMap::new(),
            meddler: Box::new(|_, body| body),
            listeners: BTreeMap::new(),
            cuts: BTreeSet::new(),
            isolated: BTreeSet::new(),
            paused: BTreeMap::new(),
            departures: Signals::new(),
            hurries: Signals::new(),
            traffic: Traffic::default(),
            messages: 0,
        })))
    }

    /// Plugs in a node at the address `me.peer`, in place of any earlier incarnation of it.
    /// Stopping `host` unplugs it, as a crash would.
    pub fn attach(&self, me: &Member, host: Host) -> Net {
        self.detach(me.id);
        self.take_address(me, host)
    }

    /// The same, but an earlier incarnation goes on and can still call the others.
    pub fn take_address(&self, me: &Member, host: Host) -> Net {
        let incarnation =
            Incarnation { endpoint: Endpoint::new(me, host), detached: CancellationToken::new() };
        self.0.lock().listeners.insert(me.peer.as_str().into(), incarnation.clone());
        Net::new(
            incarnation.endpoint.clone(),
            Arc::new(Plug { network: self.clone(), incarnation }),
        )
    }

    /// Unplugs a node for good: calls to it and from it fail. Those it has sent may yet arrive.
    pub fn detach(&self, node: NodeId) {
        let mut wires = self.0.lock();
        let incarnations =
            wires.listeners.extract_if(.., |_, incarnation| incarnation.endpoint.id == node);
        incarnations.for_each(|(_, incarnation)| incarnation.detached.cancel());
    }

    /// Changes how messages fare from now on.
    pub fn set_weather(&self, weather: Weather) {
        self.0.lock().weather = weather;
    }

    /// Has each message to or from a node take so much longer from now on.
    pub fn set_distance(&self, node: NodeId, one_way: Duration) {
        self.0.lock().distances.insert(node, one_way);
    }

    /// Has the large messages to a node share so many bytes a second from now on. Small ones overtake them.
    pub fn set_bandwidth(&self, node: NodeId, bytes_per_second: f64) {
        self.0.lock().bandwidths.insert(node, (bytes_per_second, Instant::now()));
    }

    /// Has every request and reply between two nodes pass through a function from now on.
    pub fn set_meddler(&self, meddler: impl FnMut(Method, Bytes) -> Bytes + Send + 'static) {
        self.0.lock().meddler = Box::new(meddler);
    }

    /// Silently drops all that `from` sends to `to`.
    pub fn cut_one_way(&self, from: NodeId, to: NodeId) {
        self.0.lock().cuts.insert((from, to));
    }

    /// Silently drops all between two nodes.
    pub fn cut(&self, one: NodeId, other: NodeId) {
        self.0.lock().cuts.extend([(one, other), (other, one)]);
    }

    /// Silently drops all to and from a node.
    pub fn isolate(&self, node: NodeId) {
        self.0.lock().isolated.insert(node);
    }

    /// Ends every cut and isolation.
    pub fn heal(&self) {
        let mut wires = self.0.lock();
        wires.cuts.clear();
        wires.isolated.clear();
    }

    /// Holds back all to and from a node until it resumes. Its timers go on running.
    pub fn pause(&self, node: NodeId) {
        self.0.lock().paused.entry(node).or_default();
    }

    /// Delivers what was held back.
    pub fn resume(&self, node: NodeId) {
        if let Some(resumed) = self.0.lock().paused.remove(&node) {
            resumed.cancel();
        }
    }

    /// What all nodes together have sent, in all their incarnations.
    pub fn traffic(&self) -> Traffic {
        self.0.lock().traffic.clone()
    }

    /// How many requests and replies that was, but for those that got a lift from another. On a real
    /// network each would bring its headers.
    pub fn messages(&self) -> u64 {
        self.0.lock().messages
    }

    fn count(&self, from: &Endpoint, to: &Endpoint, purpose: Purpose, body_bytes: usize) {
        from.traffic.lock().count(purpose, &to.site, body_bytes + FRAMING_BYTES);
        let mut wires = self.0.lock();
        wires.traffic.count(purpose, &to.site, body_bytes + FRAMING_BYTES);
    }

    /// Holds a message until another leaves the same way, or it has to go by itself.
    async fn depart(&self, way: (NodeId, NodeId), linger: Duration, hurried: impl Future) {
        if !linger.is_zero() {
            let lift = self.0.lock().departures.entry(way).or_default().clone();
            tokio::select! { biased;
                () = lift.cancelled() => return,
                _ = timeout(linger, hurried) => {}
            }
        }
        let mut wires = self.0.lock();
        wires.messages += 1;
        wires.departures.remove(&way).inspect(|lift| lift.cancel());
    }

    async fn awake(&self, node: NodeId) {
        let resumed = self.0.lock().paused.get(&node).cloned();
        if let Some(resumed) = resumed {
            resumed.cancelled().await;
        }
    }

    /// Takes as long as a node's link needs for the whole packets of a message.
    async fn cross(&self, to: NodeId, bytes: usize, progress: Option<&Progress>) {
        for _ in 0..bytes / PACKET_BYTES {
            let crossed = self.0.lock().bandwidths.get_mut(&to).map(|(rate, taken_until)| {
                let duration = Duration::from_secs_f64(PACKET_BYTES as f64 / *rate);
                *taken_until = Instant::now().max(*taken_until) + duration;
                *taken_until
            });
            let Some(crossed) = crossed else { return };
            sleep_until(crossed).await;
            progress.inspect(|it| it.note());
        }
    }

    /// Takes as long as one message does, and says whether it arrived.
    async fn travel(&self, from: NodeId, to: NodeId) -> bool {
        self.awake(from).await;
        let Some(delay) = self.0.lock().draw_delay(from, to) else { return false };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let arrived = self.0.lock().connects(from, to);
        self.awake(to).await;
        arrived
    }
}

impl Wires {
    fn connects(&self, from: NodeId, to: NodeId) -> bool {
        !(self.cuts.contains(&(from, to))
            || self.isolated.contains(&from)
            || self.isolated.contains(&to))
    }

    fn draw_delay(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        if !self.connects(from, to) || self.chance.random_bool(self.weather.loss) {
            return None;
        }
        let mut delay = self.chance.random_range(self.weather.delay.clone());
        if self.chance.random_bool(self.weather.stragglers) {
            delay += self.chance.random_range(Duration::ZERO..=self.weather.straggle);
        }
        Some(
            delay
                + self
                    .distances
                    .get(&from)
                    .max(self.distances.get(&to))
                    .copied()
                    .unwrap_or_default(),
        )
    }
}

/// One incarnation's end of the network.
struct Plug {
    network: MemoryNetwork,
    incarnation: Incarnation,
}

impl Transport for Plug {
    fn call(
        &self,
        to: Destination,
        method: Method,
        request: Letter,
    ) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            let (callee, doubled) = {
                let wires = &mut *self.network.0.lock();
                let doubled = wires.chance.random_bool(wires.weather.duplication);
                (wires.listeners.get(&to.address).cloned(), doubled)
            };
            let callee = callee
                .filter(|incarnation| to.node.is_none_or(|node| node == incarnation.endpoint.id))
                .filter(|_| !self.incarnation.has_ended())
                .ok_or_else(refused)?;
            if let Err(error) =
                self.incarnation.endpoint.check_cluster(callee.endpoint.cluster_id.get().copied())
            {
                return Err(if to.node.is_some() {
                    Error::unavailable(error.message)
                } else {
                    error
                });
            }
            self.incarnation.endpoint.check_versions(*callee.endpoint.versions.borrow())?;
            self.network.count(
                &self.incarnation.endpoint,
                &callee.endpoint,
                method.purpose,
                request.body.len(),
            );
            let way = (self.incarnation.endpoint.id, callee.endpoint.id);
            let hurried = self.network.0.lock().hurries.entry(way).or_default().clone();
            self.network.depart(way, request.linger, hurried.cancelled()).await;

            let (replies, mut first_reply) = mpsc::channel(1);
            let abandoned = CancellationToken::new();
            let _abandon_on_drop = abandoned.clone().drop_guard();
            for _ in 0..=usize::from(doubled) {
                let exchange = Exchange {
                    network: self.network.clone(),
                    caller: self.incarnation.clone(),
                    callee: callee.clone(),
                    abandoned: abandoned.clone(),
                    hurried: hurried.clone(),
                    progress: request.progress.clone(),
                };
                let (body, replies) = (request.body.clone(), replies.clone());
                // A message on the wire outlives its sender, so this task belongs to neither host.
                tokio::spawn(async move {
                    if let Some(reply) = exchange.run(method, body).await {
                        replies.try_send(reply).ok();
                    }
                });
            }
            // `replies` is still held here, so a call whose messages are lost waits for ever.
            let reply = self.incarnation.detached.run_until_cancelled(first_reply.recv()).await;
            reply.flatten().unwrap_or_else(|| Err(reset()))
        })
    }

    fn has_twin_at<'a>(&'a self, address: &'a str) -> BoxFuture<'a, bool> {
        let ours = &self.incarnation.endpoint;
        let is_twin = |there: &Incarnation| {
            there.endpoint.id == ours.id && !Arc::ptr_eq(&there.endpoint, ours)
        };
        Box::pin(std::future::ready(
            self.network.0.lock().listeners.get(address).is_some_and(is_twin),
        ))
    }

    fn hurry(&self, node: NodeId) {
        let hurried = self.network.0.lock().hurries.remove(&(self.incarnation.endpoint.id, node));
        hurried.inspect(|hurried| hurried.cancel());
    }

    fn traffic(&self) -> Traffic {
        self.incarnation.endpoint.traffic.lock().clone()
    }
}

fn refused() -> Error {
    Error::unavailable("connection refused").because(Reason::ConnectionRefused)
}

fn reset() -> Error {
    Error::unavailable("connection reset")
}

/// One copy of a request, and what comes of it.
struct Exchange {
    network: MemoryNetwork,
    caller: Incarnation,
    callee: Incarnation,
    abandoned: CancellationToken,
    hurried: CancellationToken,
    progress: Option<Progress>,
}

impl Exchange {
    /// What the caller gets to hear, if anything.
    async fn run(self, method: Method, body: Bytes) -> Option<Result<Bytes>> {
        let (network, from, to) = (&self.network, &self.caller.endpoint, &self.callee.endpoint);
        network.cross(to.id, body.len(), self.progress.as_ref()).await;
        network.travel(from.id, to.id).await.then_some(())?;
        let meddle = |body| (network.0.lock().meddler)(method, body);
        let cancelled = async {
            self.abandoned.cancelled().await;
            network.travel(from.id, to.id).await
        };
        let hurried = async {
            self.hurried.cancelled().await;
            network.depart((from.id, to.id), Duration::ZERO, async {}).await;
            if !network.travel(from.id, to.id).await {
                std::future::pending().await
            }
        };
        let answer = async {
            let Letter { body, linger, .. } = to.handle(from.id, method.id, meddle(body)).1.await;
            network.depart((to.id, from.id), linger, hurried).await;
            meddle(body)
        };
        let ending = if self.callee.has_ended() { refused } else { reset };
        let reply = tokio::select! { biased;
            () = self.callee.ended() => Err(ending()),
            reply = answer => Ok(reply),
            true = cancelled, if method.cancellable => return None,
        };
        if let Ok(reply) = &reply {
            network.count(to, from, method.purpose, reply.len());
            network.cross(from.id, reply.len(), self.progress.as_ref()).await;
        }
        network.travel(to.id, from.id).await.then_some(reply)
    }
}
