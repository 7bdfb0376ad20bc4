//! Says in the log why the cluster is not healthy, since nobody may be asking for its status.

use std::time::Duration;

use tokio::{sync::watch, time::sleep};

use super::{ClusterStatus, PlacementController};

/// Trouble is reported if it is there at two looks in a row, so that an election is no news.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// The same problems are repeated at one look in so many.
const REPEAT_EVERY: u32 = 6;

impl PlacementController {
    /// The leader reports what its surveys find `amiss`, and so does any node that is out of touch with it
    /// or whose own work is held up.
    pub(super) async fn keep_reporting(self, is_amiss: watch::Receiver<bool>) {
        let (mut looks, mut reported) = (0u32, Vec::new());
        loop {
            sleep(LOOK_EVERY).await;
            if !*is_amiss.borrow() && self.ledger.is_caught_up() && self.host.stalls().is_empty() {
                if !std::mem::take(&mut reported).is_empty() {
                    tracing::info!("this node no longer finds the cluster unhealthy");
                }
                looks = 0;
                continue;
            }
            looks += 1;
            if looks == 1 {
                continue;
            }
            let ClusterStatus { healthy, problems, .. } = self.status().await;
            if !problems.is_empty() && (problems != reported || looks % REPEAT_EVERY == 0) {
                let state = if healthy { "needs an operator" } else { "is not healthy" };
                tracing::warn!(problems = problems.join("; "), "the cluster {state}");
                reported = problems;
            }
        }
    }
}
