//! A worker has a gateway deliver the small parts that other partitions own.
//!
//! A collector's corrections of meters that have moved away go to any partition, a row at a time. Among
//! hundreds of workers nearly each would open three connections, which cost far more than the row and stay
//! for minutes. A gateway has those connections already.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Partition, Snapshot, Version};
use tallyfold_net::{Method, Purpose, Request};
use tokio::time::timeout;

use super::{Intake, Shared, ledger::LedgerClient};
use crate::copies::Keep;

/// The worker sends the part itself after this long.
const PATIENCE: Duration = Duration::from_millis(750);

/// Asks a gateway to make a copy durable on the replicas that its partition has in an epoch.
#[derive(Serialize, Deserialize)]
struct DeliverPart(Keep, Snapshot);

impl Request for DeliverPart {
    type Reply = ();
    const METHOD: Method = Method { id: 176, purpose: Purpose::Copy, cancellable: true };
    const SINCE: Version = Version::V12;
}

impl Intake {
    /// Delivers the workers' parts, on a gateway.
    pub(super) fn serve_parts(&self) {
        self.0.net.serve_with(
            self.0.this.clone(),
            |intake, _, DeliverPart(keep, epoch)| async move {
                let intake =
                    intake.upgrade().ok_or_else(|| Error::unavailable("it is stopping"))?;
                let layout = intake.ledger.layout();
                // The commit vouches for the replicas of that very epoch.
                let partition =
                    layout.partitions.get(&keep.shard.partition).filter(|it| it.epoch == epoch);
                let partition =
                    partition.ok_or_else(|| Error::unavailable("it knows other replicas"))?;
                intake.copy(&layout, partition, &keep, None, 0, None).await
            },
        );
    }
}

impl Shared {
    /// Says whether a gateway has made a small part durable. If not, it may yet arrive, which does no harm.
    pub(super) async fn relay_part(&self, to: &Partition, keep: &Keep) -> bool {
        let LedgerClient::Worker(worker) = &self.ledger else { return false };
        let is_worthwhile = !to.replicas.contains(&self.net.me()) && self.seems_reachable(to);
        let Some(gateway) = worker.relay.gateways().first().copied().filter(|_| is_worthwhile)
        else {
            return false;
        };
        // A call that ran out of time would make the gateway suspect, though the replicas may be to blame.
        let call = self.net.call(gateway, &DeliverPart(keep.clone(), to.epoch), 2 * PATIENCE);
        timeout(PATIENCE, call).await == Ok(Ok(()))
    }
}
