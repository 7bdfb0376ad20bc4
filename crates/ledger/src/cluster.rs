//! Which cluster a node belongs to, and how it finds the replicas.
//!
//! Founding draws an id that is stamped on every message, so that two clusters never mix. A node
//! with an empty disk takes the id that its seeds have, and keeps it as the name of a file, where no
//! flipped bit of data can reach it. There are two such files, so that a node which cannot find its
//! ledger still knows whose rows it holds.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, Member, NodeId, Result};
use tallyfold_net::{Linger, Method, Net, Purpose, Request};
use tokio::{
    sync::{Mutex as AsyncMutex, SetOnce},
    time::sleep,
};

use crate::{
    Config, Outdated,
    rules::Landmark,
    witness::{Witness, given_up},
};

const FOLDER: &str = "ledger";
/// What a node remembers of its cluster apart from the ledger itself.
pub(crate) const WITNESS_FOLDER: &str = "witness";
const HELLO_TIMEOUT: Duration = Duration::from_millis(500);
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);
const SEEK_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ClusterId(#[serde(with = "postcard::fixint::le")] pub u32);

impl ClusterId {
    /// Where a replica keeps its files.
    pub fn folder(self) -> String {
        format!("{FOLDER}/{:08x}", self.0)
    }

    /// The cluster that a node's folder belongs to. Blocks.
    fn load(host: &Host) -> Result<Option<Self>> {
        let names = [host.list(FOLDER)?, host.list(WITNESS_FOLDER)?].concat();
        let id_in = |name: &String| u32::from_str_radix(name.strip_suffix(".member")?, 16).ok();
        let ids = Vec::from_iter(names.iter().filter_map(id_in));
        if let [one, .., other] = Vec::from_iter(BTreeSet::from_iter(&ids))[..] {
            let message = format!("this node's data is of two clusters, {one:08x} and {other:08x}");
            return Err(Error::new(Code::AlreadyExists, message));
        }
        if let [id] = ids[..] {
            // A node with a full disk must still start, and the next start tries again.
            let _ = Self(id).save(host);
        }
        Ok(ids.first().copied().map(Self))
    }

    fn save(self, host: &Host) -> Result<()> {
        for folder in [WITNESS_FOLDER, FOLDER] {
            host.create(&format!("{folder}/{:08x}.member", self.0))?;
            host.sync_folder(folder)?;
        }
        Ok(())
    }
}

/// A request that only a node of the same cluster may make.
pub(crate) trait Message: Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const METHOD: Method;

    /// See [`Request::linger`].
    fn linger(&self) -> Linger {
        Linger::default()
    }

    /// See [`Request::is_pressing`].
    fn is_pressing(_reply: &Self::Reply) -> bool {
        false
    }
}

macro_rules! message {
    ($name:ty => $reply:ty, $id:literal, $purpose:ident $(, { $($more:item)* })?) => {
        $crate::cluster::message!($name => $reply, $id, $purpose, cancellable: false $(, { $($more)* })?);
    };
    ($name:ty => $reply:ty, $id:literal, $purpose:ident, cancellable: $cancellable:literal $(, { $($more:item)* })?) => {
        impl $crate::cluster::Message for $name {
            type Reply = $reply;
            const METHOD: tallyfold_net::Method = tallyfold_net::Method {
                id: $id,
                purpose: tallyfold_net::Purpose::$purpose,
                cancellable: $cancellable,
            };
            $($($more)*)?
        }
    };
}
pub(crate) use message;

#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped<M>(pub ClusterId, pub M);

impl<M: Message> Request for Stamped<M> {
    type Reply = M::Reply;
    const METHOD: Method = M::METHOD;

    fn linger(&self) -> Linger {
        self.1.linger()
    }

    fn is_pressing(reply: &M::Reply) -> bool {
        M::is_pressing(reply)
    }
}

/// A cluster and the replicas known of it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Card {
    pub id: ClusterId,
    pub replicas: Vec<Member>,
}

/// Asks which cluster a node belongs to. If none, it takes the one offered.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello(pub Option<Card>);

impl Request for Hello {
    type Reply = Option<Card>;
    const METHOD: Method = Method { id: 1, purpose: Purpose::Upkeep, cancellable: false };
}

/// Asks a replica to make the sender a member, if it is not one, and shows what the sender has seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join(pub Member, pub Landmark);
message!(Join => (), 7, Upkeep, cancellable: true);

pub(crate) struct Cluster {
    pub host: Host,
    pub net: Net,
    pub me: Member,
    /// Without this node's own address.
    pub seeds: Vec<String>,
    pub witness: Witness,
    has_rows: bool,
    /// Whether the cluster has called this node a member since it started.
    has_joined: AtomicBool,
    pub id: SetOnce<ClusterId>,
    adopting: AsyncMutex<()>,
    replicas: Mutex<BTreeMap<NodeId, Member>>,
    /// Why this node can never take part.
    pub refusal: SetOnce<Error>,
}

impl Cluster {
    /// `part` names what uses it: a node may have both a replica and a worker.
    pub async fn open(config: &Config, part: &str, host: Host, net: Net) -> Result<Arc<Self>> {
        let disk = host.clone();
        let id = host.io(move || ClusterId::load(&disk)).await?;
        id.inspect(|id| net.belong_to(id.0));
        let (me, mut seeds) = (config.me.clone(), config.seeds.clone());
        seeds.retain(|seed| *seed != me.peer);
        let own = me.roles.keeps_ledger().then(|| (me.id, me.clone()));
        Ok(Arc::new(Self {
            witness: Witness::open(&host, part).await,
            host,
            net,
            me,
            seeds,
            has_rows: config.has_rows,
            has_joined: AtomicBool::new(false),
            id: SetOnce::new_with(id),
            adopting: AsyncMutex::default(),
            replicas: Mutex::new(own.into_iter().collect()),
            refusal: SetOnce::new(),
        }))
    }

    pub fn serve_hello(self: &Arc<Self>) {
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
                Ok(cluster.id.get().map(|&id| Card { id, replicas: cluster.replicas() }))
            }
        });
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
        let ask = |seed: &String| self.net.call_address(seed, &Hello(None), HELLO_TIMEOUT);
        let answers = join_all(self.seeds.iter().map(ask)).await;
        let is_foreign = |error: &&Error| error.code == Code::AlreadyExists;
        let foreign = answers.iter().filter_map(|it| it.as_ref().err()).filter(is_foreign).count();
        let mut cards: Vec<Card> = answers.into_iter().flatten().flatten().collect();
        let ids: Vec<_> = cards.iter().map(|card| card.id).collect();
        cards.sort_by_key(|card| Reverse(ids.iter().filter(|&&id| id == card.id).count()));
        for card in &cards {
            if let Err(error) = self.adopt(card).await {
                tracing::debug!(%error, "a seed's cluster was not adopted");
            }
        }
        if let Some(ours) = self.id.get()
            && foreign > self.seeds.len() / 2
            && !self.has_company().await
        {
            let message =
                format!("this node's data is of cluster {:08x}, and its seeds are not", ours.0);
            self.refuse(Error::new(Code::AlreadyExists, message));
        }
    }

    /// Whether this node's own cluster is there. A seed that has lost its disk may have founded another.
    async fn has_company(&self) -> bool {
        let others = self.other_replicas();
        let ask = |&replica| self.net.call(replica, &Hello(None), JOIN_TIMEOUT);
        self.has_joined()
            || join_all(others.iter().map(ask)).await.iter().any(|it| matches!(it, Ok(Some(_))))
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined.load(Relaxed)
    }

    /// Asks each known replica in turn to make this node a member, until one has or has told it that what
    /// it has seen is [given up](given_up).
    pub async fn join(&self) -> Result<()> {
        let mut replicas = self.replicas();
        // This node's own replica can help only if there is no other.
        replicas.sort_by_key(|r| {
            (r.id == self.me.id, self.net.is_suspect(r.id), r.site != self.me.site)
        });
        for replica in replicas {
            match self.join_through(replica.id).await {
                Err(error) if error != given_up(self.me.id) => {}
                outcome => return outcome,
            }
        }
        self.ask_seeds().await;
        Err(Error::unavailable("no replica has answered"))
    }

    pub async fn join_through(&self, replica: NodeId) -> Result<()> {
        let joined =
            self.call(replica, Join(self.me.clone(), self.witness.seen()), JOIN_TIMEOUT).await;
        if let Err(error @ Error { code: Code::AlreadyExists, .. }) = &joined {
            self.refuse(error.clone());
        }
        self.has_joined.fetch_or(joined.is_ok(), Relaxed);
        joined
    }

    /// Stops this node, since it has seen entries whose loss has been accepted.
    pub fn stop_as(&self, outdated: Outdated) {
        let _ = self.witness.outdated.set(outdated);
        self.refuse(given_up(self.me.id));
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

    /// Notes replicas that were unknown. Hearsay may be stale, so it overrules nothing.
    pub fn hear_of(&self, replicas: &[Member]) {
        let mut known = self.replicas.lock();
        for replica in replicas {
            known.entry(replica.id).or_insert_with(|| {
                self.net.learn(replica);
                replica.clone()
            });
        }
    }

    /// Notes where every member is.
    pub fn learn(&self, layout: &Layout) {
        layout.members.values().for_each(|member| self.net.learn(member));
        let replicas = layout.members.values().filter(|member| member.roles.keeps_ledger());
        self.replicas.lock().extend(replicas.map(|member| (member.id, member.clone())));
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
        let id =
            self.id.get().ok_or_else(|| Error::unavailable("this node is in no cluster yet"))?;
        let call = self.net.call(to, &Stamped(*id, message), timeout);
        call.await
    }

    /// The same for whichever node listens at an address.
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
