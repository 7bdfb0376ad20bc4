//! All of a worker's memos, which the gateways that ask it share.
//!
//! Gateways refresh on the same beat, so their requests for one memo come together, and take turns. A
//! memo cannot go back, though, and a request may be overtaken by one for a later snapshot. It then
//! makes a second memo, which stays behind the first and serves the next request that is overtaken.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Shard, Snapshot};
use tokio::sync::OwnedMutexGuard;

use super::memo::Memo;
use crate::{
    cache_budget::CacheBudget,
    recent::Recent,
    tuning::{cache::POPULAR_FOR, worker::PLAN_EXPANSION},
};

type Lock = tokio::sync::Mutex<()>;

pub struct Memos {
    budget: CacheBudget,
    /// By shard, fragment and snapshot.
    kept: Recent<(Shard, Bytes, Snapshot), Memo>,
    turns: Mutex<BTreeMap<(Shard, Bytes), Weak<Lock>>>,
}

/// The right to work on the memos of one shard and fragment.
pub struct Turn<'a> {
    memos: &'a Memos,
    shard: Shard,
    fragment: Bytes,
    _guard: OwnedMutexGuard<()>,
}

impl Memos {
    pub fn new(budget: CacheBudget) -> Self {
        Self { kept: Recent::new(budget.most_bytes()), budget, turns: Mutex::default() }
    }

    pub async fn turn(&self, shard: Shard, fragment: Bytes) -> Turn<'_> {
        let lock = {
            let mut turns = self.turns.lock();
            let known = turns.entry((shard, fragment.clone())).or_default();
            known.upgrade().unwrap_or_else(|| {
                let lock = Arc::default();
                *known = Arc::downgrade(&lock);
                lock
            })
        };
        Turn { memos: self, shard, fragment, _guard: lock.lock_owned().await }
    }

    pub fn forget_idle(&self) {
        self.kept.forget_idle();
        self.enforce_budget();
        self.turns.lock().retain(|_, lock| lock.strong_count() > 0);
    }

    fn enforce_budget(&self) {
        self.kept.shrink_to(self.budget.limit_for(self.kept.weight_within(POPULAR_FOR)));
    }
}

impl Turn<'_> {
    /// Takes out the newest memo from one snapshot through another.
    pub fn take(&self, oldest: Snapshot, through: Snapshot) -> Option<Memo> {
        self.memos.kept.take_last(self.key(oldest)..=self.key(through))
    }

    pub fn put(self, memo: Memo) {
        let weight = memo.heap_bytes() + PLAN_EXPANSION * self.fragment.len();
        self.memos.kept.put(self.key(memo.through), memo, weight);
        self.memos.enforce_budget();
    }

    fn key(&self, through: Snapshot) -> (Shard, Bytes, Snapshot) {
        (self.shard, self.fragment.clone(), through)
    }
}
