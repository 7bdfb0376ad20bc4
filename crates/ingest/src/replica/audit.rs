//! Hashes the rows of each segment once in a life, and has those that are wrong fetched again.
//!
//! A trimmed batch has no digest, so other holders must confirm or outvote it. Until they have, it is
//! kept, and its segment is audited again.

use std::{sync::Arc, time::Duration};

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
            let mut undecided = Vec::new();
            for shard in self.store.shards() {
                while let Some(mut audit) = self.store.next_audit(shard) {
                    match self.audit(shard, &mut audit).await {
                        Ok(true) => {}
                        Ok(false) => undecided.push(audit),
                        Err(error) => tracing::debug!(%shard, %error, "an audit has ended early"),
                    }
                }
            }
            undecided.into_iter().for_each(Audit::repeat);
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

    /// Says whether all is decided that other holders could decide.
    async fn audit(&self, shard: Shard, audit: &mut Audit) -> Result<bool> {
        if let Ok(learnt) = timeout(MANIFESTS_TIMEOUT, self.learn_seqs(shard, audit)).await {
            learnt?;
        }
        let (mut rest, mut is_decided) = (Duration::ZERO, true);
        loop {
            sleep(rest).await;
            let began = Instant::now();
            let Some(copies) = audit.next_copies().await else { return Ok(is_decided) };
            // Both are read after the copies, which can then have no newer column and no later erasure.
            let Some(table) = self.follower.catalog().tables.get(&shard.table).cloned() else {
                return Ok(true);
            };
            let erasure = self.store.erasure(shard);
            let sweep = Sweep { replica: self, table, shard, timeout: Fetch::TIMEOUTS[1] };
            let batches = Vec::from_iter(copies.iter().map(|(batch, _)| *batch));
            let compared = sweep.compare(self.net.me(), copies, erasure).await;
            let mut wrong = Vec::new();
            for batch in batches {
                let Some((own, others)) = compared
                    .get(&batch.attempt)
                    .filter(|(own, others)| !crate::proof::has_erased_rows(own, others, erasure))
                else {
                    wrong.push(batch);
                    continue;
                };
                if !own.stands_beside(others) {
                    tracing::warn!(%shard, snapshot = %batch.snapshot, "holders differ about a batch");
                }
                match own.is_right_beside(others) {
                    Some(true) => {}
                    Some(false) => wrong.push(batch),
                    None => is_decided &= sweep.peers().is_empty(),
                }
            }
            if !wrong.is_empty() {
                audit.refute(wrong).await?;
            }
            rest = SCRUB_REST.min(began.elapsed() * IDLE_FACTOR);
        }
    }
}
