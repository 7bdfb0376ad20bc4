//! Hashes the rows of each segment once in an incarnation, and has those that are wrong fetched
//! again.
//!
//! A trimmed batch has no digest, so other holders must confirm or outvote it. Until they have, it
//! is kept, and deep-scrubbed again. If they differ and none is outvoted, nobody knows which is
//! right, so the shard answers no more until that is decided. The same goes for a batch that has
//! been through an erasure, trimmed or not, until another holder has [as many
//! rows](super::row_counts) of it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_model::{NodeId, Result, Shard};
use tallyfold_store::{DeepScrub, Erasure, Wanted};
use tokio::time::{Instant, sleep, timeout};

use super::{Replica, SCRUB_REST, repair::Sweep, row_counts::Unmatched};
use crate::{copies::Fetch, verification::Standing};

/// The rest after each unit is so many times as long as the work on it.
const IDLE_FACTOR: u32 = 20;
/// A manifest may turn out to be damaged on every holder, and would then be waited for in vain.
const MANIFESTS_TIMEOUT: Duration = Duration::from_secs(60);
/// Each takes the memory of a unit's rows.
pub const FIRST_DEEP_SCRUBS_AT_ONCE: usize = 2;
/// How long the first deep scrubs of a shard are repeated for holders that may be starting too.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(250);

/// How long a shard's first deep scrubs wait for other holders.
struct Patience {
    deadline: Instant,
    /// Those that have been suspect since then. They are not asked again, as each try may take long.
    silent: BTreeSet<NodeId>,
}

impl Replica {
    pub(super) fn start_first_deep_scrubs(self: &Arc<Self>) {
        // Until the first news, the other holders are unknown.
        if self.view.borrow().layout.members.is_empty() {
            return;
        }
        for shard in self.store.shards() {
            if let Some(deep_scrubs) = self.store.first_deep_scrubs(shard) {
                self.host.spawn(self.clone().deep_scrub_first(shard, deep_scrubs));
            }
        }
    }

    /// Queries wait for this, so it does not rest, and soon does without holders that do not answer.
    async fn deep_scrub_first(self: Arc<Self>, shard: Shard, mut deep_scrubs: Vec<DeepScrub>) {
        let deadline = Instant::now() + FIRST_PATIENCE;
        let mut patience = Patience { deadline, silent: BTreeSet::new() };
        while self.other_replicas(shard) > 0 {
            let permit = self.first_deep_scrubs.acquire().await;
            for deep_scrub in std::mem::take(&mut deep_scrubs) {
                let undecided =
                    self.deep_scrub(shard, deep_scrub.clone(), Some(&mut patience)).await;
                if !undecided.is_ok_and(|batches| batches.is_empty()) {
                    deep_scrubs.push(deep_scrub);
                }
            }
            drop(permit);
            if deep_scrubs.is_empty() || deadline <= Instant::now() {
                break;
            }
            sleep(FIRST_PAUSE).await;
        }
        self.store.end_first_deep_scrubs(shard);
    }

    pub(super) async fn keep_deep_scrubbing(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for shard in self.store.shards() {
                if let Err(error) = self.deep_scrub_round(shard).await {
                    tracing::debug!(%shard, %error, "an audit has ended early");
                }
            }
        }
    }

    async fn deep_scrub_round(&self, shard: Shard) -> Result<()> {
        let (mut undecided, mut to_repeat, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        while let Some(deep_scrub) = self.store.next_deep_scrub(shard) {
            let learnt = timeout(MANIFESTS_TIMEOUT, self.learn_seqs(shard, &deep_scrub)).await;
            outcome = outcome.and(learnt.unwrap_or(Ok(())));
            match self.deep_scrub(shard, deep_scrub.clone(), None).await {
                Ok(batches) if batches.is_empty() => continue,
                Ok(batches) => undecided.extend(batches),
                Err(error) => outcome = Err(error),
            }
            to_repeat.push(deep_scrub);
        }
        to_repeat.into_iter().for_each(DeepScrub::repeat);
        outcome?;
        self.store.end_disputes(shard, &undecided).await
    }

    fn other_replicas(&self, shard: Shard) -> usize {
        let view = self.view.borrow();
        let replicas = view.layout.partitions.get(&shard.partition).map(|it| &it.replicas);
        replicas.into_iter().flatten().filter(|&&it| it != self.net.me()).count()
    }

    /// Gives the batches that format 3 has listed their seqs, as far as their manifests are here.
    async fn learn_seqs(&self, shard: Shard, deep_scrub: &DeepScrub) -> Result<()> {
        let mut unknown = deep_scrub.without_seqs().await?;
        while let Some(&(first, _)) = unknown.first()
            && first <= self.follower.manifested(shard)
        {
            let (span, entries) = self.follower.replay(shard, first.previous()).await?;
            deep_scrub.learn_seqs(
                entries.iter().filter(|it| unknown.contains(&(it.snapshot, it.attempt))),
            );
            unknown.retain(|&(snapshot, _)| span.through < snapshot);
        }
        Ok(())
    }

    /// Gives the batches of which other holders have yet to say whether they are right. A first
    /// deep scrub has limited `patience`, and takes no rest.
    async fn deep_scrub(
        &self,
        shard: Shard,
        mut deep_scrub: DeepScrub,
        mut patience: Option<&mut Patience>,
    ) -> Result<Vec<Wanted>> {
        let (mut rest, mut undecided) = (Duration::ZERO, Vec::new());
        let (mut uncounted, mut unmatched) =
            (Some(deep_scrub.row_counts().await?), Unmatched::default());
        loop {
            sleep(rest).await;
            let began = Instant::now();
            let Some(copies) = deep_scrub.next_copies().await? else { return Ok(undecided) };
            // Both are read after the copies, which can then have no newer column and no later erasure.
            let Some(table) = self.follower.catalog().tables.get(&shard.table).cloned() else {
                return Ok(Vec::new());
            };
            let erasure = self.store.erasure(shard);
            let sweep = Sweep { replica: self, table, shard, timeout: Fetch::TIMEOUTS[1] };
            let batches = Vec::from_iter(copies.iter().map(|(batch, _)| *batch));
            let mut peers = sweep.peers();
            if let Some(patience) = patience.as_mut().filter(|it| it.deadline <= began) {
                patience.silent.extend(peers.iter().filter(|&&peer| self.net.is_suspect(peer)));
                peers.retain(|peer| !patience.silent.contains(peer));
            }
            // A pass may have ended since, and have put other copies in the place of these.
            let of_copies = Erasure { clean: deep_scrub.clean(), ..erasure };
            if let Some(own) = uncounted.take().filter(|_| self.other_replicas(shard) > 0) {
                unmatched = sweep.match_row_counts(own, &peers, of_copies).await;
                peers.retain(|peer| !unmatched.silent.contains(peer));
                if let Some(patience) = patience.as_mut().filter(|it| it.deadline <= Instant::now())
                {
                    patience.silent.extend(&unmatched.silent);
                }
            }
            let (doubted, have_votes) =
                (&unmatched.fewer_elsewhere, !self.store.is_unattested(shard));
            let compared = sweep.compare(copies, doubted, peers, erasure, have_votes).await;
            let (mut wrong, mut disputed) = (Vec::new(), Vec::new());
            for batch in batches {
                let Some((own, others)) = compared.get(&batch.attempt) else {
                    wrong.push(batch);
                    continue;
                };
                let agreeing = others.iter().filter(|it| own.agrees_with(it)).count();
                match own.against_more_rows(others, of_copies).unwrap_or(own.standing(others)) {
                    Standing::Right | Standing::Unconfirmed
                        if doubted.contains(&batch.attempt) && own.has_most_rows(others) =>
                    {
                        disputed.push(batch);
                    }
                    Standing::Right if unmatched.all.contains(&batch.attempt) => {
                        undecided.push(batch);
                    }
                    Standing::Right => {}
                    Standing::Unconfirmed if agreeing >= self.other_replicas(shard) => {}
                    Standing::Unconfirmed => undecided.push(batch),
                    Standing::Disputed => disputed.push(batch),
                    Standing::Wrong => wrong.push(batch),
                }
            }
            if !wrong.is_empty() {
                deep_scrub.mark_corrupt(wrong).await?;
            }
            if let Some(Wanted { snapshot, .. }) = disputed.first() {
                tracing::warn!(%shard, %snapshot, "holders differ about a batch");
                self.store.dispute(shard, &disputed).await?;
            }
            undecided.extend(disputed);
            if patience.is_none() {
                rest = SCRUB_REST.min(began.elapsed() * IDLE_FACTOR);
            }
        }
    }
}
