//! Which cluster a node belongs to, and how it finds the replicas.

mod id;
mod joining;
mod stamped;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32},
    },
};

use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, Member, NodeId, Result};
use tallyfold_net::Net;
use tokio::{
    sync::{Mutex as AsyncMutex, SetOnce},
    time::Instant,
};

use self::joining::WARN_EVERY;
pub(crate) use self::{
    id::{ClusterId, HIGH_WATER_MARK_FOLDER},
    joining::{AskVersions, Card, Hello, Introduce, Join},
    stamped::{Message, message},
};
use crate::{
    Config, Outdated,
    high_water_mark::{HighWaterMark, given_up},
    move_note::MoveNote,
    scheduling_lag::SchedulingLag,
    version_marker,
};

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
}
