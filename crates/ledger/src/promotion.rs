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

use std::{collections::BTreeSet, time::Duration};

use tallyfold_model::NodeId;
use tokio::time::sleep;

use crate::{Config, Follower, Ledger, Storage, cluster::Cluster};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Ledger {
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
