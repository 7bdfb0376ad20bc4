//! Founding a cluster, joining and leaving it, and who holds which partition.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tallyfold_host::rest;
use tallyfold_model::{
    Code, Error, Member, NodeId, PartitionId, Reason, Regions, Result, Snapshot, Space,
};

use super::Ledger;
use crate::{
    Outdated,
    cluster::{Card, ClusterId, Hello, Introduce},
    consensus,
    node::Node,
    rules::{Change, Command, Finding, MembershipChange, founding_layout},
};

const FOUNDER_TIMEOUT: Duration = Duration::from_secs(5);
const FOUNDERS_ASKED_AT_ONCE: usize = 32;
const INTRODUCE_TIMEOUT: Duration = Duration::from_secs(1);
const REJOIN_EVERY: Duration = Duration::from_secs(1);

impl Ledger {
    /// Creates a cluster of these nodes, which must be running and belong to none. This node must be
    /// one of them, with the role `ledger`.
    pub async fn init(&self, founders: Vec<Member>) -> Result<()> {
        let mut regions = Regions::default();
        founders.iter().for_each(|founder| regions.set(&founder.site, &self.0.config.region));
        self.init_regions(founders, regions).await
    }

    /// The same for founders that are not all in this node's region.
    pub async fn init_regions(&self, founders: Vec<Member>, regions: Regions) -> Result<()> {
        let Node { cluster, config, host, .. } = &*self.0;
        if !config.me.roles.ledger || !founders.contains(&config.me) {
            let message = format!("{} is not among the founders as a voter", config.me.id);
            return Err(Error::new(Code::BadRequest, message));
        }
        let layout = founding_layout(&founders, regions)?;
        founders.iter().for_each(|founder| cluster.net.learn(founder));
        let ids: Vec<_> = founders.iter().map(|founder| founder.id).collect();
        let check = |id| async move {
            match cluster.net.call(id, &Hello(None), FOUNDER_TIMEOUT).await {
                Ok(None) => Ok(()),
                Ok(Some(_)) => {
                    Err(Error::new(Code::AlreadyExists, format!("{id} is in a cluster")))
                }
                Err(error) if error.code == Code::AlreadyExists => Err(error),
                Err(error) => Err(Error::unavailable(error.message).at(id)),
            }
        };
        check(config.me.id).await?;
        stream::iter(ids).map(check).buffered(FOUNDERS_ASKED_AT_ONCE).try_collect::<()>().await?;

        let replicas = founders.into_iter().filter(|founder| founder.roles.keeps_ledger());
        let card = Card {
            id: ClusterId(host.random() as u32),
            replicas: replicas.collect(),
            speaker: config.me.clone(),
        };
        consensus::found(&self.0, card.id, layout).await?;
        self.0.has_just_founded.store(true, Relaxed);
        cluster.adopt(&card).await?;
        // The cluster now exists. A replica that misses this hears of it from its seeds.
        let offer = Hello(Some(card.clone()));
        let offers: Vec<_> = card
            .replicas
            .iter()
            .map(|to| cluster.net.call(to.id, &offer, FOUNDER_TIMEOUT))
            .collect();
        join_all(offers).await;
        Ok(())
    }

    /// Marks a node as retiring. It loses its vote, and once removed it can never join again.
    pub async fn retire(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Retire(node))).await
    }

    /// The same, but `Conflict` unless three workers and three replicas of the ledger would remain.
    pub async fn retire_if_spare(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::RetireIfSpare(node))).await
    }

    /// Whether a node has left for good.
    pub fn has_retired(&self, node: NodeId) -> bool {
        self.0.state(|state| state.membership.has_retired(node))
    }

    /// Removes a node that holds no partition. Unless it was retiring, it rejoins if it returns.
    pub async fn remove(&self, node: NodeId) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Remove(node))).await
    }

    /// Makes a partition. `Conflict` if the id is taken.
    pub async fn add_partition(
        &self,
        partition: PartitionId,
        replicas: Vec<NodeId>,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::AddPartition { partition, replicas }))
            .await
    }

    /// Begins a new epoch, in which `from` is leaving and `to` is a replica. `Conflict` if the
    /// partition is no longer at `epoch`.
    pub async fn replace_replica(
        &self,
        partition: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: Option<NodeId>,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Replace { partition, epoch, from, to }))
            .await
    }

    /// Lets a leaving node delete its copies. `Conflict` if the partition is no longer at `epoch`.
    pub async fn release(
        &self,
        partition: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::Release { partition, epoch, node })).await
    }

    /// Says how much space a partition has, which moves producers. `Conflict` if the partition has changed
    /// since the layout of `seen`.
    pub async fn set_space(
        &self,
        partition: PartitionId,
        space: Space,
        seen: Snapshot,
    ) -> Result<Snapshot> {
        self.change(Change::Membership(MembershipChange::SetSpace { partition, space, seen })).await
    }

    /// Tells a worker where the replicas are, in case all that it knows of have gone.
    pub async fn introduce_to(&self, worker: NodeId) -> Result<()> {
        let layout = self.layout();
        let replicas = layout.members.values().filter(|member| member.roles.keeps_ledger());
        let introduce = Introduce(replicas.cloned().collect());
        self.0.cluster.call(worker, introduce, self.stretched(INTRODUCE_TIMEOUT)).await
    }

    /// This replica must be up to date.
    pub(super) async fn admit(
        &self,
        mut member: Member,
        region: String,
        has_moved: bool,
        needs_fence: bool,
    ) -> Result<()> {
        let layout = self.layout();
        // A member is the same with the role `ledger` and without, since a worker may be promoted.
        let would_vote = member.roles.ledger;
        if let Some(known) = layout.members.get(&member.id) {
            member.roles.ledger = known.roles.ledger;
        }
        if let Some(known) = layout.members.get(&member.id)
            && has_moved
            && (&known.site, known.roles) == (&member.site, member.roles)
            && match known.peer == member.peer {
                true => needs_fence,
                false => self.0.cluster.has_left_address(known).await,
            }
        {
            let peer = member.peer.clone();
            self.once(Change::Membership(MembershipChange::Move {
                node: member.id,
                peer,
                seen: layout.version,
            }))
            .await?;
            tracing::info!(node = %member.id, from = known.peer, to = member.peer, "a node has moved");
        }
        if self.0.state(|state| state.membership.has_member(&member, &region))? {
            // An operator has given it the role, or the ledger has forgotten its promotion.
            if would_vote && !member.roles.ledger {
                self.command(Command::Promote(member.id)).await?;
            }
            return Ok(());
        }
        if member.id != self.0.config.me.id && self.layout().members.len() == 1 {
            consensus::check_seeds_for_growth(&self.0).await?;
        }
        self.once(Change::Membership(MembershipChange::Join(member, region))).await.map(drop)
    }
}

/// Joins once, and again whenever the leader falls silent, which may mean that this node was removed.
/// A replica that has entries which the leader lacks testifies in this way.
pub(super) async fn stay_a_member(node: Arc<Node>) {
    node.cluster.find().await;
    let mut joined = false;
    while !node.cluster.refusal.initialized() {
        if !joined
            || node.has_dissented()
            || node.incarnation().is_ok_and(|incarnation| !incarnation.is_in_touch())
        {
            let outcome = node.cluster.join(node.stretched(Duration::ZERO)).await;
            joined = outcome.is_ok();
            if joined
                && node.config.seeds.is_empty()
                && node.state(|state| state.membership.layout.members.len()) > 1
            {
                tracing::error!(
                    "give this node seeds, or it founds another cluster if it loses its disk"
                );
            }
            if outcome.as_ref().is_err_and(|it| it.is(Reason::SawLostEntries(node.config.me.id))) {
                let seen = node.cluster.high_water_mark.seen();
                node.cluster.stop_as(match node.state(|state| state.timeline_ids.find(seen)) {
                    Finding::Held => Outdated::RowsAndLedger,
                    Finding::Lacking | Finding::GivenUp => Outdated::Rows,
                });
            }
        }
        rest(REJOIN_EVERY).await;
    }
}
