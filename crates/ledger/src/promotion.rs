//! A plain worker becomes a voter, without a restart or a change of its settings.
//!
//! 1. The placement controller's survey tells the leader which members are sound.
//! 2. Where the [choice of voters](crate::rules::workers_to_promote) needs one of them, the leader
//!    gives it the role `ledger` in the layout. It keeps that role for as long as it is a member.
//! 3. The worker hears of that, and starts a replica beside its [`Follower`]. The replica is empty, and
//!    catches up like any that has lost its disk. Then it gets its vote.
//!
//! After a restart the ledger may need that vote before it can tell the worker anything. So the worker also
//! starts its replica if it finds one on its disk, or if a seed lists it among the replicas.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use tallyfold_model::{NodeId, Version};
use tokio::time::{Instant, sleep};

use crate::{Config, Follower, Ledger, Storage, cluster::Cluster, node::Node, rules::Precautions};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a new leader waits for its first survey, before it moves votes without one.
const SURVEY_WAIT: Duration = Duration::from_secs(5);

impl Node {
    pub fn precautions(&self) -> Precautions {
        let without_reserve = self.without_reserve.lock().0.clone();
        match self.cluster.net.versions().has(Version::V13) {
            true => Precautions { spreads_over_regions: true, without_reserve },
            false => Precautions::default(),
        }
    }

    /// The same for a leader, once it knows enough not to give back the votes that its predecessor has moved.
    pub fn precautions_since(&self, leading_since: Instant) -> Option<Precautions> {
        let is_informed = self.config.reserved_bytes.is_none()
            || self.without_reserve.lock().1 >= Some(leading_since)
            || leading_since.elapsed() >= SURVEY_WAIT;
        is_informed.then(|| self.precautions())
    }
}

impl Ledger {
    /// Whether this replica would stop if other programs filled its disk.
    pub fn lacks_reserve(&self) -> bool {
        self.0.lacks_reserve.load(Relaxed)
    }

    /// Whether a disk with so much free space could keep the reserve of a new replica.
    pub fn could_keep_reserve(&self, free_bytes: u64) -> bool {
        self.0.reserve_bytes().is_none_or(|bytes| free_bytes > 2 * bytes)
    }

    /// Notes which members [lack](Self::lacks_reserve) the reserve, or could not keep one.
    pub fn note_members_without_reserve(&self, members: BTreeSet<NodeId>) {
        *self.0.without_reserve.lock() = (members, Some(Instant::now()));
    }

    /// Notes which members have just answered and have a working disk, so that they could take a vote.
    pub fn note_sound_members(&self, mut members: BTreeSet<NodeId>) {
        if !self.0.config.promotes_workers {
            let layout = self.layout();
            members.retain(|id| layout.members.get(id).is_some_and(|it| it.roles.keeps_ledger()));
        }
        *self.0.sound_members.lock() = members;
    }

    /// Waits until a plain worker has been promoted, and then starts its replica.
    pub async fn start_once_promoted(
        mut config: Config,
        follower: &Follower,
        storage: Storage,
    ) -> Self {
        let worker = follower.cluster();
        let (disk, folder) = (worker.host.clone(), worker.id.wait().await.folder());
        let files = worker.host.io(move || disk.list(&folder)).await;
        if files.unwrap_or_default().is_empty() {
            worker.listed_as_replica.wait().await;
        }
        tracing::info!("this worker has been promoted, and keeps a replica of the ledger");
        config.me.roles.ledger = true;
        let cluster = loop {
            match Cluster::open(&config, "replica", worker.host.clone(), worker.net.clone()).await {
                Ok(cluster) => break cluster,
                Err(error) => tracing::error!(%error, "the ledger cannot start on this node yet"),
            }
            sleep(RETRY_PAUSE).await;
        };
        // A node whose two parts know of different numbers of accepted losses serves nothing.
        if cluster.high_water_mark.seen() == Default::default() {
            cluster.high_water_mark.assume(worker.high_water_mark.seen());
        }
        // The seeds may all have retired.
        cluster.hear_of(&worker.replicas());
        Self::start_in(cluster, config, storage)
    }
}
