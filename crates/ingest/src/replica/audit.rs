//! Hashes the rows of each segment once in a life, and has those that are wrong fetched again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_model::{Result, Shard};
use tallyfold_store::Audit;
use tokio::time::{Instant, sleep, timeout};

use super::{Replica, SCRUB_REST, repair::Sweep};
use crate::copies::Fetch;

/// The rest after each unit is so many times as long as the work on it.
const IDLE_FACTOR: u32 = 20;
/// A manifest may turn out to be damaged on every holder, and would then be waited for in vain.
const MANIFESTS_TIMEOUT: Duration = Duration::from_secs(60);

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

    /// Gives the batches that format 3 has listed their seqs, as far as their manifests are here.
    async fn learn_seqs(&self, shard: Shard, audit: &Audit) -> Result<()> {
        let mut unknown = audit.without_seqs().await?;
        while let Some(&(first, _)) = unknown.first()
            && first <= self.follower.manifested(shard)
        {
            let (span, entries) = self.follower.replay(shard, first.previous()).await?;
            audit.learn_seqs(
                entries.iter().filter(|it| unknown.contains(&(it.snapshot, it.attempt))),
            );
            unknown.retain(|&(snapshot, _)| span.through < snapshot);
        }
        Ok(())
    }

    async fn audit(&self, shard: Shard, mut audit: Audit) -> Result<()> {
        if let Ok(learnt) = timeout(MANIFESTS_TIMEOUT, self.learn_seqs(shard, &audit)).await {
            learnt?;
        }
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
