//! Where a directory learns the values of a shard: from the ledger if that knows them, or else from a worker.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tallyfold_codec::PlacedKey;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Error, PartitionId, Result, Shard, Snapshot, Span, TableId};

use super::{
    Directory, Setback, Subject,
    basis::Told,
    not_worthwhile,
    register::{Arrivals, Report},
    run::Run,
};
use crate::{
    fingerprint,
    gateway::Stats,
    messages::{DirectoryRefresh, Listed, RowWatermark, Values, WantedValues},
    tree::{Tree, is_out_of_reach},
    tuning::directory::{DIRECTORY_REFRESHES_AT_ONCE, REPLY_BYTES},
};

/// What the directory refreshes so far have brought.
#[derive(Default)]
pub struct Inbox {
    pub arrivals: Mutex<Arrivals>,
    /// The partitions whose lists have come in part: through which snapshot, and below which fingerprint.
    unfinished: Mutex<BTreeMap<PartitionId, (Snapshot, u64)>>,
    decoding: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub tree: &'a Tree,
    pub ledger: &'a Ledger,
    pub stats: &'a Stats,
}

impl Sources<'_> {
    /// Has the new values of some shards arrive in the inbox, and returns those that are out of reach.
    pub async fn ask(
        self,
        directory: &Arc<Directory>,
        inbox: &Inbox,
        shards: &[&ShardStatus],
    ) -> Result<Vec<(PartitionId, Error)>> {
        let (known, others): (Vec<_>, Vec<_>) =
            shards.iter().map(|&it| it.clone()).partition(|it| directory.is_told_by_ledger(it));
        if !known.is_empty() {
            self.read_ledger(directory, inbox, known).await?;
        }
        let ask = |shard: ShardStatus| async move {
            (shard.partition, self.ask_past_erasures(directory, inbox, shard).await)
        };
        let at_once = directory.runs.memory.total_bytes() / REPLY_BYTES;
        let at_once = at_once.clamp(1, DIRECTORY_REFRESHES_AT_ONCE);
        let mut asked = stream::iter(others).map(ask).buffer_unordered(at_once);
        let mut unreached = Vec::new();
        while let Some((partition, outcome)) = asked.next().await {
            match outcome {
                Err(error) if is_out_of_reach(&error) => unreached.push((partition, error)),
                outcome => outcome?,
            }
        }
        Ok(unreached)
    }

    async fn read_ledger(
        self,
        directory: &Arc<Directory>,
        inbox: &Inbox,
        shards: Vec<ShardStatus>,
    ) -> Result<()> {
        let (subject, after) = (&directory.subject, directory.register.lock().ledger_read);
        let Told { mut keys, listed, through } =
            subject.basis.read_ledger(subject, self.ledger, after, &shards).await?;
        while let Some(some) = keys.next().await.transpose()? {
            directory.receive(inbox, some.len() as u64, || Ok(some)).await?;
        }
        let report = |(shard, listed): (ShardStatus, _)| {
            (shard.partition, Report { through: shard.changed, held: None, listed })
        };
        let mut arrivals = inbox.arrivals.lock();
        arrivals.reports.extend(shards.into_iter().zip(listed).map(report));
        arrivals.ledger_read = through;
        Ok(())
    }

    /// The workers may hear of an erasure before this gateway does. They then refuse a directory
    /// refresh for an earlier snapshot, even one that can still be read, so it is taken again for a
    /// later one.
    async fn ask_past_erasures(
        self,
        directory: &Arc<Directory>,
        inbox: &Inbox,
        status: ShardStatus,
    ) -> Result<()> {
        let (ledger, table) = (self.ledger, directory.subject.table);
        let mut status = since_erasure(ledger, table, status)?;
        loop {
            let outcome = self.ask_worker(directory, inbox, &status).await;
            let may_be_overtaken = outcome.as_ref().is_err_and(is_out_of_reach)
                && ledger.removals(table).state().is_some();
            if !may_be_overtaken || ledger.newest().await.is_err() {
                return outcome;
            }
            let asked = status.changed;
            status = since_erasure(ledger, table, status)?;
            if status.changed <= asked {
                return outcome;
            }
        }
    }

    /// A long list comes in several replies, by ranges of fingerprints. Together they have all values
    /// through the earliest of their snapshots.
    async fn ask_worker(
        self,
        directory: &Arc<Directory>,
        inbox: &Inbox,
        &ShardStatus { partition, changed, batches, .. }: &ShardStatus,
    ) -> Result<()> {
        let Subject { table, column, fingerprinting, is_trial, since, .. } = directory.subject;
        let shard = Shard { table, partition };
        let watermark = self.ledger.catalog().tables.get(&table).map(|it| RowWatermark::of(it));
        let mut after = directory.register.lock().registered(partition);
        while after < changed {
            let begun = inbox.unfinished.lock().get(&partition).copied();
            let from = begun.map_or(0, |(_, next)| next);
            let request = DirectoryRefresh {
                shard,
                column,
                span: Span { after, through: changed },
                batches,
                watermark: watermark.unwrap_or_default(),
                wanted: WantedValues { fingerprinting, is_trial, from, since },
            };
            let layout = self.ledger.layout();
            let (listed, edge) = self.tree.ask_holder(&layout, shard, changed, &request).await?;
            self.stats.costs().edges.push(edge);
            let Values { through, held, fingerprints, next } = match listed {
                Listed::Values(values) => values,
                Listed::TooMany => return Err(not_worthwhile()),
                Listed::OnlyNarrow => return Err(directory.set_back(Setback::TooWide)),
            };
            let count = tallyfold_codec::Reader::new(&fingerprints).varint()?;
            let decode = move || {
                let fingerprints = fingerprint::decode_any(&fingerprints)?.into_iter();
                Ok(fingerprints.map(|it| (it, partition)).collect())
            };
            directory.receive(inbox, count, decode).await?;

            let through = begun.map_or(through.max(changed), |(first, _)| first.min(changed));
            if let Some(next) = next.filter(|&next| from < next) {
                inbox.unfinished.lock().insert(partition, (through, next));
                continue;
            }
            inbox.unfinished.lock().remove(&partition);
            let report = Report { through, held: Some(held), ..Report::default() };
            inbox.arrivals.lock().reports.insert(partition, report);
            after = through;
        }
        Ok(())
    }
}

impl Directory {
    /// Whether a shard can register without a message.
    pub fn is_told_by_ledger(&self, shard: &ShardStatus) -> bool {
        self.subject.basis.is_told_by_ledger(&self.subject, shard)
    }

    /// Registers those of some shards of which the ledger shows at a glance that they have nothing new.
    pub(super) fn pass_over_unchanged(&self, ledger: &Ledger, shards: &[ShardStatus]) {
        let is_unchanged = self.subject.basis.unchanged(&self.subject, ledger);
        let mut register = self.register.lock();
        for shard @ ShardStatus { partition, changed, .. } in shards {
            if self.is_told_by_ledger(shard)
                && register.registered(*partition) < *changed
                && is_unchanged(&register, shard)
            {
                register.pass_over(*partition, *changed);
            }
        }
    }

    /// Makes a run of so many keys, in any order, and puts it in the inbox.
    async fn receive(
        self: &Arc<Self>,
        inbox: &Inbox,
        count: u64,
        keys: impl FnOnce() -> Result<Vec<PlacedKey>> + Send + 'static,
    ) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let is_brief = self.is_brief(count);
        // Fingerprints expand when they are decoded, so only one long list is at a time.
        let _turn = if is_brief { None } else { Some(inbox.decoding.lock().await) };
        let make = move |directory: &Self| {
            let mut keys = keys()?;
            keys.sort_unstable();
            Run::of(&directory.runs, keys)
        };
        let run = self.work_on_runs(is_brief, make).await?;
        inbox.arrivals.lock().runs.push(run);
        Ok(())
    }
}

/// A worker that has erased some keys lists the others only for a snapshot at which every replica
/// knows to do the same. Otherwise one might take a key for registered that the list had left out.
fn since_erasure(ledger: &Ledger, table: TableId, status: ShardStatus) -> Result<ShardStatus> {
    let since = ledger.removals(table).state().map_or(Snapshot::EMPTY, |it| it.erasing_since);
    if since <= status.changed {
        return Ok(status);
    }
    let mut later = ledger.shards(table, since)?.into_iter();
    Ok(later.find(|later| later.partition == status.partition).unwrap_or(status))
}
