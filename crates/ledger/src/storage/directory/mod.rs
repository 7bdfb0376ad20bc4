//! The key directory on disk: the [`Owners`] of every claimed fingerprint, in about four bytes each.
//!
//! Fingerprints are spread evenly, so the keys of one batch share no page, and to rewrite a page for
//! each would cost every replica some ten microseconds a key. An entry of the log therefore only appends
//! its changes to a *journal* in the index (`amendments`). A sweep folds that into the index's *pages*
//! only once most of it is outdated (`fold`).
//!
//! Look-ups read neither. They read a `buffer` of the newest changes, and a few sorted `run`s of the
//! others, which are derived from the pages and the journal, and merged in tiers (`run_files`). All tables
//! share the memory for those (`buffers`).
//!
//! A record of the journal never changes, so it does no harm if it is ahead of the head after a crash.
//! Pages take in only changes before which no replay of the log can begin.

mod amendments;
mod buffer;
mod buffers;
mod fold;
#[cfg(test)]
mod measure;
mod page;
mod recent;
mod run;
mod run_files;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tallyfold_host::Host;
use tallyfold_model::{KeyFingerprint, Owners, PartitionId, Result, Snapshot, TableId};

pub(super) use self::amendments::Amendments;
use self::{
    buffer::{Buffer, Freshness},
    buffers::Buffers,
    page::Layout,
    recent::RecentChanges,
    run::merged,
    run_files::RunFiles,
};
use super::{Pairs, View, decode, keys};

/// After an index's path, it names the folder of its directories' runs.
pub(super) const RUNS_SUFFIX: &str = "-keys";
/// The log waits while so many keys are looked for in a buffer.
const KEYS_AT_ONCE: usize = 4096;
/// A search for exceptions ends after so many keys, so that it answers soon however large the directory is.
const MOST_KEYS_READ: usize = 1 << 23;

type Claims = Vec<(KeyFingerprint, Owners)>;
/// Each item takes a read of the index.
type HandedOver = Box<dyn Iterator<Item = Result<Claims>> + Send>;

/// What all views of one index share of its directories.
pub(super) struct Directories {
    /// Whoever holds it finds the journal whole after the pages' [`Layout::folded`].
    buffers: Mutex<Buffers>,
    files: RunFiles,
    recent: RwLock<RecentChanges>,
}

impl Directories {
    /// See [`crate::Config::directory_bytes`].
    pub fn new(host: Host, index_path: &str, budget_bytes: u64) -> Self {
        let files = RunFiles::new(host, format!("{index_path}{RUNS_SUFFIX}"), budget_bytes);
        Self { buffers: Mutex::default(), files, recent: RwLock::default() }
    }
}

impl View {
    /// The owners of each of some keys, as of this view or a later one.
    pub fn owners(&self, table: TableId, keys: &[KeyFingerprint]) -> Result<Vec<Option<Owners>>> {
        let mut all = Vec::with_capacity(keys.len());
        for some in keys.chunks(KEYS_AT_ONCE) {
            all.extend(self.last_owners(table, some, Snapshot::EMPTY, Freshness::AtLeast)?);
        }
        Ok(all)
    }

    /// It may take a key for unclaimed that has not changed after a snapshot.
    fn last_owners(
        &self,
        table: TableId,
        keys: &[KeyFingerprint],
        after: Snapshot,
        freshness: Freshness,
    ) -> Result<Vec<Option<Owners>>> {
        self.with_sound_runs(table, || {
            let (mut all, runs) = self.with_buffer(table, freshness, |buffer| {
                let runs = buffer.runs.iter().filter(|run| after < run.span().through).cloned();
                (Vec::from_iter(keys.iter().map(|&key| buffer.get(key))), Vec::from_iter(runs))
            })?;
            if !runs.is_empty() {
                let numbered = keys.iter().copied().zip(0..);
                let mut sought = Vec::from_iter(numbered.filter(|&(_, nth)| all[nth].is_none()));
                sought.sort_unstable();
                for run in runs.iter().rev() {
                    run.take(&mut sought, |nth: usize, owners| all[nth] = Some(owners))?;
                }
            }
            Ok(all.into_iter().map(Option::flatten).collect())
        })
    }

    /// See [`crate::Ledger::keys_of`].
    pub fn claims_of(
        &self,
        table: TableId,
        partitions: &BTreeSet<PartitionId>,
        from: KeyFingerprint,
        most: usize,
    ) -> Result<(Claims, Option<KeyFingerprint>)> {
        let is_owned = |(_, it): &(_, Owners)| it.tenures().any(|it| partitions.contains(&it.1));
        self.with_sound_runs(table, || {
            let runs = self.with_buffer(table, Freshness::AtLeast, Buffer::all_runs)??;
            let mut claims = Vec::new();
            for chunk in merged(&runs, from.0) {
                let (changes, end) = chunk?;
                let claimed =
                    changes.into_changes().into_iter().filter_map(|(key, it)| Some((key, it?)));
                claims.extend(claimed.filter(is_owned));
                if claims.len() >= most && end < Layout::END {
                    return Ok((claims, Some(KeyFingerprint(end))));
                }
            }
            Ok((claims, None))
        })
    }

    /// The keys that have no [sole](Owners::sole) owner, in order from a fingerprint on, as of this view or a
    /// later one. It ends once they have reached a `weight` of `most`, or after a short
    /// read, and gives the fingerprint from which there may be more. Those that weigh nothing are left out.
    pub fn exceptions(
        &self,
        table: TableId,
        from: KeyFingerprint,
        most: usize,
        weight: impl Fn(KeyFingerprint, &Owners) -> usize,
    ) -> Result<(Claims, Option<KeyFingerprint>)> {
        self.with_sound_runs(table, || {
            let runs = self.with_buffer(table, Freshness::AtLeast, Buffer::all_runs)??;
            let (mut claims, mut sum, mut read) = (Vec::new(), 0, 0);
            for chunk in merged(&runs, from.0) {
                let (changes, end) = chunk?;
                read += changes.len();
                for (key, owners) in
                    changes.exceptions.into_iter().filter_map(|(key, it)| Some((key, it?)))
                {
                    if sum >= most {
                        return Ok((claims, Some(key)));
                    }
                    let weight = weight(key, &owners);
                    claims.extend((weight > 0).then_some((key, owners)));
                    sum += weight;
                }
                if read >= MOST_KEYS_READ && end < Layout::END {
                    return Ok((claims, Some(KeyFingerprint(end))));
                }
            }
            Ok((claims, None))
        })
    }

    /// At least those keys that have several owners, and have been handed over after a snapshot. One may
    /// come several times, with the owners that it had then.
    pub fn handed_over(&self, table: TableId, after: Snapshot) -> Result<HandedOver> {
        let records: Pairs = {
            let _no_fold_meanwhile = self.directories.buffers.lock();
            let journal = self.journal_pairs(table, after);
            match after < self.directory_layout(table)?.folded {
                true => Box::new(self.directory_pages(table).chain(journal)),
                false => journal,
            }
        };
        Ok(Box::new(records.map(|pair| {
            let changes = page::Page::decode_exceptions(&pair?.1)?.into_iter();
            let claims = changes.filter_map(|(key, owners)| Some((key, owners?)));
            Ok(claims.filter(|(_, owners)| owners.tenures().count() > 1).collect())
        })))
    }

    fn directory_layout(&self, table: TableId) -> Result<Layout> {
        let stored = self.index.get(&keys::directory_layout(table))?;
        stored.map_or(Ok(Layout::default()), |bytes| decode::<Layout>(&bytes)?.checked())
    }

    fn directory_pages(&self, table: TableId) -> Pairs {
        self.index.range(keys::directory_page(table, 0)..keys::directory_page(table, u64::MAX))
    }

    /// The records from after a snapshot through this view's, each with its own.
    fn directory_journal(
        &self,
        table: TableId,
        after: Snapshot,
    ) -> impl Iterator<Item = Result<(Snapshot, Bytes)>> {
        let pairs = self.journal_pairs(table, after);
        pairs.map(|pair| pair.map(|(key, record)| (keys::snapshot_in(&key), record)))
    }

    fn journal_pairs(&self, table: TableId, after: Snapshot) -> Pairs {
        let end = |at: Snapshot| keys::directory_journal(table, Snapshot(at.0.saturating_add(1)));
        match after < self.head.snapshot() {
            true => self.index.range(end(after)..end(self.head.snapshot())),
            false => Box::new(std::iter::empty()),
        }
    }
}
