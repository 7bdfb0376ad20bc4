//! A directory refresh: the partitions that have changed tell of their new values, and those are merged in.
//!
//! It may be cancelled at any point. What has arrived by then is kept, and merged by the next.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::FutureExt;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Error, PartitionId, Result};
use tokio::sync::OwnedMutexGuard;

use super::{
    Directory, Subject,
    merge::merge,
    not_worthwhile,
    sources::{Inbox, Sources},
};
use crate::{
    error::contained,
    fingerprint::SAMPLED_ONE_IN,
    gateway::Stats,
    tree::Tree,
    tuning::directory::{BRIEF_KEYS, MOST_TRIED, TRIAL_FROM_ROWS},
};

type Unreached = Vec<(PartitionId, Error)>;

impl Directory {
    /// Registers the values of those shards that have changed since they last did. Returns those
    /// that are out of reach, and fails with `Conflict` if the directory must be given up.
    pub async fn refresh_directory(
        self: &Arc<Self>,
        tree: &Tree,
        ledger: &Ledger,
        shards: &[&ShardStatus],
        stats: &Stats,
    ) -> Result<Unreached> {
        let mut unreached = Vec::new();
        if !self.behind(shards).is_empty() {
            unreached = self.refresh(Sources { tree, ledger, stats }, shards).boxed().await?;
        }
        self.is_filled.fetch_or(!shards.is_empty(), Relaxed);
        Ok(unreached)
    }

    fn behind<'a>(&self, shards: &[&'a ShardStatus]) -> Vec<&'a ShardStatus> {
        let register = self.register.lock();
        shards.iter().copied().filter(|it| register.registered(it.partition) < it.changed).collect()
    }

    async fn refresh(
        self: &Arc<Self>,
        sources: Sources<'_>,
        shards: &[&ShardStatus],
    ) -> Result<Unreached> {
        let inbox = self.inbox.clone().lock_owned().await;
        let restore = async || contained(self.restore(&inbox)).await.unwrap_or_default().into();
        self.stored.get_or_init(restore).await;
        let inbox = self.merge_arrivals(inbox).await?;

        let behind = self.behind(shards);
        let is_large =
            behind.iter().any(|it| it.rows >= TRIAL_FROM_ROWS && !self.is_told_by_ledger(it));
        if is_large && behind.len() > 1 && self.register.lock().counts().0 == 0 {
            let unreached = self.try_a_sample(sources, &behind).await?;
            if !unreached.is_empty() {
                return Ok(unreached);
            }
        }
        let unreached = sources.ask(self, &inbox, &behind).await?;
        self.merge_arrivals(inbox).await.map(|_| unreached)
    }

    /// Fails as the whole directory would, but for a small part of the bytes.
    async fn try_a_sample(
        &self,
        sources: Sources<'_>,
        shards: &[&ShardStatus],
    ) -> Result<Unreached> {
        let tolerated_strays = self.subject.tolerated_strays / SAMPLED_ONE_IN;
        let trial = Self::new(
            self.id,
            Subject { is_trial: true, tolerated_strays, ..self.subject },
            self.runs.clone(),
        );
        let some = shards.iter().step_by(shards.len().div_ceil(MOST_TRIED)).copied();
        let (some, inbox) = (Vec::from_iter(some), trial.inbox.clone().lock_owned().await);
        let outcome = match sources.ask(&trial, &inbox, &some).await {
            Ok(unreached) => trial.merge_arrivals(inbox).await.map(|_| unreached),
            failure => failure,
        };
        trial.setback.get().map_or(outcome, |&setback| Err(self.set_back(setback)))
    }

    /// The job holds the inbox, so that it comes to its end before any other even if nobody waits for it.
    async fn merge_arrivals(
        self: &Arc<Self>,
        inbox: OwnedMutexGuard<Inbox>,
    ) -> Result<OwnedMutexGuard<Inbox>> {
        if self.setback.get().is_some() {
            return Err(not_worthwhile());
        }
        let (old, new) = (self.register.lock().runs(), inbox.arrivals.lock().runs.clone());
        let keys = old.iter().chain(&new).map(|run| run.keys).sum();
        let is_brief = new.is_empty()
            || self.is_brief(keys) && old.iter().chain(&new).all(|run| run.is_in_memory());
        let job = move |directory: &Self| {
            let merged = merge(&directory.runs, &old, &new)?;
            let mut register = directory.register.lock();
            register.take_in(std::mem::take(&mut inbox.arrivals.lock()), merged);
            let pays = directory.subject.basis.is_worthwhile(&directory.subject, &register);
            drop(register);
            let pays = pays && (directory.subject.since.is_none() || !directory.has_many_strays());
            pays.then_some(inbox).ok_or_else(not_worthwhile)
        };
        self.work_on_runs(is_brief, job).await
    }

    /// Whether a run of so many keys is made in a moment, and without the disk.
    pub(super) fn is_brief(&self, keys: u64) -> bool {
        keys <= BRIEF_KEYS && self.runs.has_memory_for(keys)
    }

    /// Runs a job that may use the disk unless it is brief. If that fails, the directory is at its end.
    pub(super) async fn work_on_runs<T: Send + 'static>(
        self: &Arc<Self>,
        is_brief: bool,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.clone();
        let job = move || job(&directory).map_err(|error| directory.fail(&error));
        if is_brief {
            return job();
        }
        contained(self.runs.host.io(job)).await.map_err(|bug| self.fail(&bug))?
    }
}
