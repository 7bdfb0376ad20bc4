//! Hashes the rows of each segment once in a life, and has those that are wrong fetched again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_model::{Result, Shard};
use tallyfold_store::Audit;
use tokio::time::{Instant, sleep};

use super::{Replica, SCRUB_REST, repair::Sweep};
use crate::copies::Fetch;

/// The rest after each unit is so many times as long as the work on it.
const IDLE_FACTOR: u32 = 20;

impl Replica {
    pub(super) async fn keep_auditing(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for shard in self.store.shards() {
                while let Some(audit) = self.store.next_audit(shard) {
                    if let Err(error) = self.audit(shard, audit).await {
                        tracing::debug!(%shard, %error, "an audit has ended early");
                    }
                }
            }
        }
    }

    async fn audit(&self, shard: Shard, mut audit: Audit) -> Result<()> {
        let mut rest = Duration::ZERO;
        loop {
            sleep(rest).await;
            let began = Instant::now();
            let Some(copies) = audit.next_copies().await else { return Ok(()) };
            // Both are read after the copies, which can then have no newer column and no later erasure.
            let Some(table) = self.follower.catalog().tables.get(&shard.table).cloned() else {
                return Ok(());
            };
            let erasure = self.store.erasure(shard);
            let sweep = Sweep { replica: self, table, shard, timeout: Fetch::TIMEOUTS[1] };
            let mut wrong = Vec::from_iter(copies.iter().map(|(batch, _)| *batch));
            let upheld = sweep.upheld(self.net.me(), copies, erasure).await;
            let upheld = BTreeSet::from_iter(upheld.iter().map(|(batch, _)| batch.attempt));
            wrong.retain(|batch| !upheld.contains(&batch.attempt));
            if !wrong.is_empty() {
                audit.refute(wrong).await?;
            }
            rest = SCRUB_REST.min(began.elapsed() * IDLE_FACTOR);
        }
    }
}
