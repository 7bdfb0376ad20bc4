//! Which cluster a node belongs to, and how it finds the replicas.
//!
//! Founding draws an [id] that is [stamped] on every message, so that two clusters never mix. A node with an
//! empty disk takes the id that its seeds have.

mod id;
mod stamped;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, Member, NodeId, Reason, Result, VersionRange};
use tallyfold_net::{Method, Net, Purpose, Request, Versions};
use tokio::{
    sync::{Mutex as AsyncMutex, SetOnce},
    time::{Instant, sleep},
};

pub(crate) use self::{
    id::{ClusterId, HIGH_WATER_MARK_FOLDER},
    stamped::{Message, Stamped, message},
};
use crate::{
    Config, Outdated,
    high_water_mark::{HighWaterMark, given_up},
    move_note::MoveNote,
    rules::LogPosition,
    scheduling_lag::SchedulingLag,
    version_marker,
};

const HELLO_TIMEOUT: Duration = Duration::from_millis(500);
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that is not yet a member has measured no link, and so doubles those up to this many times.
const MOST_DOUBLINGS: u32 = 3;
const WARN_EVERY: Duration = Duration::from_secs(20);
const SEEK_PAUSE: Duration = Duration::from_millis(200);

/// A cluster and the replicas known of it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Card {
    pub id: ClusterId,
    pub replicas: Vec<Member>,
    /// The node that says so.
    pub speaker: Member,
}

/// Asks which cluster a node belongs to. If none, it takes the one offered.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello(pub Option<Card>);

impl Request for Hello {
    type Reply = Option<Card>;
    const METHOD: Method = Method { id: 1, purpose: Purpose::Maintenance, cancellable: false };
    const SPANS_LOSSES: bool = true;
    /// A leader that does not answer it is taken to be out of reach.
    const IS_CONSENSUS: bool = true;
}

/// Asks what a node understands, and whether it has heard of the active version.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskVersions;

impl Request for AskVersions {
    type Reply = Versions;
    const METHOD: Method = Method { id: 151, purpose: Purpose::Maintenance, cancellable: true };
}

/// Asks a replica to make the sender a member, if it is not one, and shows what the sender has seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub member: Member,
    pub region: String,
    pub seen: LogPosition,
    /// Whether it has started on a folder of this cluster's, and been told that it has a new address.
    pub has_moved: bool,
    /// Whether its address must be recorded even if it is the known one: see [`crate::move_note`].
    pub needs_fence: bool,
    pub supported: VersionRange,
}
message!(Join => (), 7, Maintenance, cancellable: true);

/// Tells a worker where the replicas are now.
#[derive(Serialize, Deserialize)]
pub(crate) struct Introduce(pub Vec<Member>);
message!(Introduce => (), 38, Maintenance, cancellable: true);

pub(crate) struct Cluster {
    pub host: Host,
    pub net: Net,
    pub me: Member,
    region: String,
    /// Without this node's own address.
    pub seeds: Vec<String>,
    pub high_water_mark: HighWaterMark,
    pub scheduling_lag: SchedulingLag,
    pub has_rows: bool,
    /// See [`Join::has_moved`].
    has_moved: bool,
    move_note: MoveNote,
    /// When this node will next say that no seed answers.
    next_warning: Mutex<Instant>,
    /// The former address of each seed that has moved, for as long as the layout may still have that.
    former_addresses: Mutex<BTreeMap<NodeId, String>>,
    /// Whether the cluster has called this node a member since it started.
    has_joined: AtomicBool,
    /// How often all its seeds have been too slow, while it knew of no other replica.
    doublings: AtomicU32,
    pub id: SetOnce<ClusterId>,
    adopting: AsyncMutex<()>,
    replicas: Mutex<BTreeMap<NodeId, Member>>,
    /// Set once anybody has listed this node among the replicas.
    pub listed_as_replica: SetOnce<()>,
    /// Why this node can never take part.
    pub refusal: SetOnce<Error>,
}

impl Cluster {
    /// `part` names what uses it: a node may have both a replica and a worker.
    pub async fn open(
        config: &Config,
        part: &'static str,
        host: Host,
        net: Net,
    ) -> Result<Arc<Self>> {
        let (disk, has_moved) = (host.clone(), config.has_moved);
        let versioned = net.clone();
        let read = move || -> Result<_> {
            version_marker::load(&disk, &versioned)?;
            let id = ClusterId::load(&disk)?;
            Ok((id, MoveNote::open(&disk, part, has_moved && id.is_some())?))
        };
        let (id, move_note) = host.io(read).await?;
        id.inspect(|id| net.belong_to(id.0));
        let (me, mut seeds) = (config.me.clone(), config.seeds.clone());
        seeds.retain(|seed| *seed != me.peer);
        let own = me.roles.keeps_ledger().then(|| (me.id, me.clone()));
        Ok(Arc::new(Self {
            high_water_mark: HighWaterMark::open(&host, net.clone(), part).await?,
            scheduling_lag: SchedulingLag::start(&host),
            host,
            net,
            me,
            seeds,
            has_rows: config.has_rows,
            region: config.region.clone(),
            has_moved: (has_moved || move_note.needs_fence()) && id.is_some(),
            move_note,
            next_warning: Mutex::new(Instant::now() + WARN_EVERY),
            former_addresses: Mutex::default(),
            has_joined: AtomicBool::new(false),
            doublings: AtomicU32::new(0),
            id: SetOnce::new_with(id),
            adopting: AsyncMutex::default(),
            replicas: Mutex::new(own.into_iter().collect()),
            listed_as_replica: SetOnce::new(),
            refusal: SetOnce::new(),
        }))
    }

    pub fn serve_hello(self: &Arc<Self>) {
        let cluster = self.clone();
        self.host.spawn(async move {
            cluster.refuse(version_marker::keep(&cluster.host, &cluster.net).await);
        });
        self.net
            .serve_with(self.net.clone(), |net, _, AskVersions| async move { Ok(net.versions()) });
        let cluster = self.clone();
        self.net.serve(move |_, Hello(offer)| {
            let cluster = cluster.clone();
            async move {
                if let Some(card) = offer {
                    cluster.adopt(&card).await?;
                }
                if cluster.has_rows && !cluster.id.initialized() {
                    let message = "its folder has rows, so it founds no cluster: put back its `ledger`, or give it seeds or an empty folder";
                    return Err(Error::new(Code::AlreadyExists, message).at(cluster.me.id));
                }
                Ok(cluster.id.get().map(|&id| cluster.card(id)))
            }
        });
    }

    fn card(&self, id: ClusterId) -> Card {
        Card { id, replicas: self.replicas(), speaker: self.me.clone() }
    }

    /// Tells another replica that this node keeps one too.
    pub async fn introduce_self_to(&self, other: NodeId) {
        let card = Card { replicas: vec![self.me.clone()], ..self.card(*self.id.wait().await) };
        let _ = self.net.call(other, &Hello(Some(card)), JOIN_TIMEOUT).await;
    }

    /// Becomes part of a cluster, durably. Fails if this node belongs to another.
    pub async fn adopt(&self, card: &Card) -> Result<()> {
        let _alone = self.adopting.lock().await;
        if self.id.get().is_none() {
            let (host, id) = (self.host.clone(), card.id);
            self.host.io(move || id.save(&host)).await?;
            self.net.belong_to(id.0);
            let _ = self.id.set(id);
        }
        self.check(card.id)?;
        self.hear_of(&card.replicas);
        Ok(())
    }

    /// Fails unless this node belongs to that cluster.
    pub fn check(&self, id: ClusterId) -> Result<()> {
        if self.id.get() == Some(&id) {
            return Ok(());
        }
        Err(Error::unavailable(format!("{} is not of cluster {:08x}", self.me.id, id.0)))
    }

    /// Waits until this node belongs to a cluster, asking its seeds for one.
    pub async fn find(&self) -> ClusterId {
        let seek = async {
            loop {
                self.ask_seeds().await;
                sleep(SEEK_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            id = self.id.wait() => *id,
            never = seek => never,
        }
    }

    /// Learns what the seeds know.
    pub async fn ask_seeds(&self) {
        let limit = self.stretched(HELLO_TIMEOUT);
        let ask = |seed: &String| self.net.call_address(seed, &Hello(None), limit);
        let answers = join_all(self.seeds.iter().map(ask)).await;
        let is_late =
            |answer: &Result<_>| answer.as_ref().is_err_and(|it| it.code == Code::Timeout);
        if answers.iter().any(is_late)
            && answers.iter().all(Result::is_err)
            && self.other_replicas().is_empty()
        {
            self.doublings.fetch_add(1, Relaxed);
        }
        let is_foreign = |error: &&Error| error.code == Code::AlreadyExists;
        let foreign = answers.iter().filter_map(|it| it.as_ref().err()).filter(is_foreign).count();
        let is_silent = !answers.is_empty() && answers.iter().all(Result::is_err);
        let mut cards: Vec<Card> = answers.into_iter().flatten().flatten().collect();
        let ids: Vec<_> = cards.iter().map(|card| card.id).collect();
        cards.sort_by_key(|card| Reverse(ids.iter().filter(|&&id| id == card.id).count()));
        for card in &cards {
            match self.adopt(card).await {
                Ok(()) => self.hear_from_seed(&card.speaker),
                Err(error) => tracing::debug!(%error, "a seed's cluster was not adopted"),
            }
        }
        if is_silent {
            self.warn_of_silence();
        }
        if let Some(ours) = self.id.get()
            && foreign > self.seeds.len() / 2
            && !self.has_company().await
        {
            // Just after a start it knows no other replica yet, and they may be starting too.
            sleep(JOIN_TIMEOUT).await;
            if self.has_company().await {
                return;
            }
            let message =
                format!("this node's data is of cluster {:08x}, and its seeds are not", ours.0);
            self.refuse(Error::new(Code::AlreadyExists, message));
        }
    }

    /// A seed knows its own address better than a ledger that cannot record it until its voters have met.
    fn hear_from_seed(&self, seed: &Member) {
        let mut replicas = self.replicas.lock();
        if let Some(known) = replicas.get_mut(&seed.id).filter(|known| known.peer != seed.peer)
            && seed.id != self.me.id
            && self.seeds.contains(&seed.peer)
        {
            let former = std::mem::replace(&mut known.peer, seed.peer.clone());
            self.former_addresses.lock().insert(seed.id, former);
            self.net.learn(seed);
        }
    }

    fn warn_of_silence(&self) {
        let mut next_warning = self.next_warning.lock();
        if !self.has_joined() && Instant::now() >= *next_warning {
            *next_warning = Instant::now() + WARN_EVERY;
            tracing::warn!(seeds = ?self.seeds, "no seed answers; if they have been retired, name the present voters");
        }
    }

    /// Whether a member is no longer at its address, so that its id may be had at another.
    pub async fn has_left_address(&self, member: &Member) -> bool {
        let there = self.net.call_address(&member.peer, &Hello(None), HELLO_TIMEOUT).await;
        !there.is_ok_and(|card| {
            card.is_some_and(|it| it.speaker.id == member.id && it.speaker.peer == member.peer)
        })
    }

    /// Whether this node is the member with its id, as another knows that.
    pub async fn is_me(&self, known: &Member) -> bool {
        known.peer == self.me.peer || (self.has_moved && self.has_left_address(known).await)
    }

    /// Whether this node's own cluster is there. A seed that has lost its disk may have founded another.
    async fn has_company(&self) -> bool {
        let others = self.other_replicas();
        let ask = |&replica| self.net.call(replica, &Hello(None), JOIN_TIMEOUT);
        self.has_joined()
            || join_all(others.iter().map(ask)).await.iter().any(|it| matches!(it, Ok(Some(_))))
    }

    fn stretched(&self, timeout: Duration) -> Duration {
        let doublings = if self.has_joined() { 0 } else { self.doublings.load(Relaxed) };
        timeout * (1 << doublings.min(MOST_DOUBLINGS))
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined.load(Relaxed)
    }

    /// Asks each known replica in turn to make this node a member, until one has or has told it that what
    /// it has seen is [given up](given_up).
    pub async fn join(&self, slack: Duration) -> Result<()> {
        let mut replicas = self.replicas();
        // This node's own replica can help only if there is no other.
        replicas.sort_by_key(|r| {
            (r.id == self.me.id, self.net.is_suspect(r.id), r.site != self.me.site)
        });
        for replica in replicas {
            match self.join_through(replica.id, slack).await {
                Err(error) if !error.is(Reason::SawLostEntries(self.me.id)) => {}
                outcome => return outcome,
            }
        }
        self.ask_seeds().await;
        Err(Error::unavailable("no replica has answered"))
    }

    /// The replica asks the leader in turn, for which slow links need some `slack`.
    pub async fn join_through(&self, replica: NodeId, slack: Duration) -> Result<()> {
        let join = Join {
            member: self.me.clone(),
            region: self.region.clone(),
            seen: self.high_water_mark.seen(),
            has_moved: self.has_moved,
            needs_fence: self.move_note.needs_fence(),
            supported: self.net.versions().supported,
        };
        let joined = self.call(replica, join, self.stretched(JOIN_TIMEOUT) + slack).await;
        if let Err(error @ Error { code: Code::AlreadyExists | Code::Unsupported, .. }) = &joined {
            self.refuse(error.clone());
        }
        if joined.is_ok() {
            self.has_joined.store(true, Relaxed);
            self.move_note.remove(&self.host).await;
        }
        joined
    }

    /// Stops this node, since it has seen entries whose loss has been accepted.
    pub fn stop_as(&self, outdated: Outdated) {
        let _ = self.high_water_mark.outdated.set(outdated);
        self.refuse(given_up(self.me.id));
    }

    /// Why a process stops whose place another has taken.
    pub fn twin_at(&self, address: &str) -> Error {
        Error::new(
            Code::AlreadyExists,
            format!("another process runs as {} at {address}", self.me.id),
        )
    }

    pub fn refuse(&self, error: Error) {
        if self.refusal.set(error.clone()).is_ok() {
            tracing::warn!(%error, "this node cannot take part in the cluster");
        }
    }

    pub fn replicas(&self) -> Vec<Member> {
        self.replicas.lock().values().cloned().collect()
    }

    pub fn other_replicas(&self) -> Vec<NodeId> {
        self.replicas.lock().keys().copied().filter(|&replica| replica != self.me.id).collect()
    }

    /// Notes replicas that were unknown. What peers report may be stale, so it overrules nothing.
    pub fn hear_of(&self, replicas: &[Member]) {
        let mut known = self.replicas.lock();
        for replica in replicas {
            known.entry(replica.id).or_insert_with(|| {
                self.net.learn(replica);
                replica.clone()
            });
        }
        self.look_for_me(&known);
    }

    fn look_for_me(&self, replicas: &BTreeMap<NodeId, Member>) {
        if replicas.contains_key(&self.me.id) {
            self.net.note_replicas(replicas.keys().copied());
            let _ = self.listed_as_replica.set(());
        }
    }

    /// Notes where every member is.
    pub fn learn(&self, layout: &Layout) {
        self.learn_of(layout.members.values());
    }

    /// Notes where some members are, by the ledger's word.
    pub fn learn_of<'a>(&self, members: impl IntoIterator<Item = &'a Member>) {
        let mut replicas = self.replicas.lock();
        let mut former_addresses = self.former_addresses.lock();
        for member in members {
            if former_addresses.get(&member.id) != Some(&member.peer) {
                former_addresses.remove(&member.id);
                self.net.learn(member);
                replicas.extend(member.roles.keeps_ledger().then(|| (member.id, member.clone())));
            }
        }
        self.look_for_me(&replicas);
    }

    /// Answers one kind of message, from nodes of this cluster only.
    pub fn serve<S: Send + Sync + 'static, M: Message, F>(
        self: &Arc<Self>,
        server: &Arc<S>,
        handler: fn(Arc<S>, NodeId, M) -> F,
    ) where
        F: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        let cluster = self.clone();
        let server = server.clone();
        self.net.serve(move |from, Stamped(id, message)| {
            let work = cluster.check(id).map(|()| handler(server.clone(), from, message));
            async move { work?.await }
        });
    }

    pub async fn call<M: Message>(
        &self,
        to: NodeId,
        message: M,
        timeout: Duration,
    ) -> Result<M::Reply> {
        let call = self.net.call(to, &self.stamp(message)?, timeout);
        call.await
    }

    pub fn stamp<M>(&self, message: M) -> Result<Stamped<M>> {
        let id = self.id.get().ok_or_else(|| Error::unavailable("this node is in no cluster yet"));
        Ok(Stamped(*id?, message))
    }

    /// Calls whichever node listens at an address.
    pub async fn call_address<M: Message>(
        &self,
        address: &str,
        message: M,
        timeout: Duration,
    ) -> Result<M::Reply> {
        let id = *self.id.wait().await;
        let call = self.net.call_address(address, &Stamped(id, message), timeout);
        call.await
    }
}
