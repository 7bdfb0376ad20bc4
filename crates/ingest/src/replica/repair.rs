//! Fetches the committed batches that the store lacks, from whoever has them.
//!
//! The replica that lacks a batch is the one that acts: it alone knows exactly what it lacks, so
//! nobody compares lists and a healthy cluster sends nothing.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tallyfold_model::{Code, Error, NodeId, Result, Shard, Snapshot, Table};
use tallyfold_store::Wanted;
use tokio::time::sleep;

use super::Replica;
use crate::copies::{self, Fetch};

/// With [`Fetch::PAGE_BYTES`], this bounds what repair takes of memory and of the disk's queue.
pub const PAGES_AT_ONCE: usize = 2;
const PAGE_BATCHES: usize = 512;
/// The third copy of a batch may be a little behind the news of its commit.
const GRACE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

impl Replica {
    pub(super) async fn repair_damage(self: Arc<Self>) {
        loop {
            self.store.damage_found().await;
            self.start_repairs();
        }
    }

    /// Each shard has its own task, so that one whose holders are away delays no other.
    pub(super) fn start_repairs(self: &Arc<Self>) {
        for shard in self.store.shards() {
            if self.needs_repair(shard).is_some() && self.repairing.lock().insert(shard) {
                self.host.spawn(self.clone().repair(shard));
            }
        }
    }

    /// The shard's table, if it lacks batches. A former replica keeps what it has but gets no more.
    fn needs_repair(&self, shard: Shard) -> Option<Arc<Table>> {
        self.store.lacking(shard, None, 1).first()?;
        self.view.borrow().table_to_keep(self.net.me(), shard).ok()
    }

    async fn repair(self: Arc<Self>, shard: Shard) {
        let (mut pause, mut slowness) = (GRACE, 0);
        while let Some(table) = self.needs_repair(shard) {
            let through = self.store.cursor(shard);
            sleep(pause).await;
            let timeout = Fetch::TIMEOUTS[slowness.min(Fetch::TIMEOUTS.len() - 1)];
            let outcome = Sweep { replica: &self, table, shard, timeout }.run(through).await;
            pause = if outcome.is_ok() { GRACE } else { LONGEST_PAUSE.min(pause * 2) };
            slowness = match outcome {
                Err(error) if error.code == Code::Timeout => slowness + 1,
                _ => 0,
            };
        }
        self.repairing.lock().remove(&shard);
    }
}

/// One try for each batch that a shard lacks.
struct Sweep<'a> {
    replica: &'a Replica,
    table: Arc<Table>,
    shard: Shard,
    timeout: Duration,
}

impl Sweep<'_> {
    async fn run(&self, through: Snapshot) -> Result<()> {
        let Replica { net, store, view, arriving, .. } = self.replica;
        let (mut after, mut outcome) = (None, Ok(()));
        loop {
            let mut wanted = store.lacking(self.shard, after, PAGE_BATCHES);
            wanted.retain(|batch| batch.snapshot <= through);
            let Some(&last) = wanted.last() else { return outcome };
            after = Some(last);
            wanted.retain(|batch| !arriving.lock().contains(&batch.attempt));

            let mut holders = copies::holders(net, &view.borrow().layout, self.shard);
            holders.retain(|&holder| holder != net.me());
            let mut failures = Vec::new();
            for &holder in &holders {
                failures.extend(self.fetch_from(holder, &mut wanted).await.err());
            }
            if !wanted.is_empty() {
                let have_all_failed = failures.len() == holders.len();
                let timeout = failures.into_iter().find(|error| error.code == Code::Timeout);
                outcome = Err(timeout.unwrap_or_else(|| Error::unavailable("no holder has it")));
                if have_all_failed {
                    return outcome;
                }
            }
        }
    }

    /// Leaves in `wanted` what this holder did not supply.
    async fn fetch_from(&self, holder: NodeId, wanted: &mut Vec<Wanted>) -> Result<()> {
        let Self { replica, shard, timeout, .. } = *self;
        let mut asked = 0;
        while asked < wanted.len() {
            let _page = replica.repair_pages.acquire().await;
            let fetch = Fetch { shard, wanted: wanted[asked..].to_vec() };
            let reply = fetch.ask(&replica.net, holder, timeout).await?;
            let (page, table) = (fetch.wanted.into_iter().zip(reply), self.table.clone());
            let answered = page.len();
            let (good, missing) = replica.host.bulk(move || sort_out(&table, page)).await;
            let put = |(it, copy): (Wanted, _)| replica.put(shard, it.attempt, it.digest, copy);
            join_all(good.into_iter().map(put)).await.into_iter().collect::<Result<()>>()?;
            wanted.splice(asked..asked + answered, missing.iter().copied());
            asked += missing.len();
        }
        Ok(())
    }
}

/// The copies that hash to the ledger's digests, and the batches that came with no such copy.
fn sort_out(
    table: &Table,
    page: impl Iterator<Item = (Wanted, Option<Bytes>)>,
) -> (Vec<(Wanted, Bytes)>, Vec<Wanted>) {
    let (mut good, mut missing) = (Vec::new(), Vec::new());
    for (batch, copy) in page {
        match copy.filter(|copy| copies::decode(&table.spec, copy, batch.digest).is_ok()) {
            Some(copy) => good.push((batch, copy)),
            None => missing.push(batch),
        }
    }
    (good, missing)
}
