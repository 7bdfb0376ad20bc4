//! What a transaction's writes to one table rest on, for its [commit](super::validation) to check.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch},
    compute::concat,
    datatypes::DataType,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::aside;
use tallyfold_ingest::CopiedRows;
use tallyfold_ledger::{Ledger, WriteSet, conflict};
use tallyfold_model::{Result, Snapshot, Span, Table, TimeSpan};
use tallyfold_query::{Gateway, Overlay, QueryRequest};
use tallyfold_sandbox::Reservation;
use tallyfold_sql::{RowSet, Sandboxed, row_hashes};

use super::{held::too_large, key_states::KeyStates, overtaken_by_expiry};

pub(super) const QUERIES_AT_ONCE: usize = 4;
/// Beyond so many buckets, a write is taken to meet any other at the same times.
const MOST_BUCKETS: usize = 1024;
/// Lists of keys are merged up to this length, so that many small statements are checked by few queries.
const MOST_MERGED_KEYS: usize = 1 << 16;
/// The same in bytes, since a merge takes several times that much memory.
const MOST_MERGED_BYTES: usize = 2 << 20;
/// A shorter list needs no reservation. Merging leaves only a few such.
const FREE_BYTES: usize = 16 << 10;

#[derive(Clone, Default)]
pub(super) struct Reads {
    /// The rows that it has written on the strength of a reading, and the first snapshot that it has read.
    pub written: Option<(WriteSet, Snapshot)>,
    /// Whether it has put new rows in the place of old ones.
    pub overwrites: bool,
    /// Each key that it has written.
    pub own_keys: KeyStates,
    /// What those keys had before.
    pub keys: Vec<Arc<KeysRead>>,
    /// The snapshot of the first `DELETE` of keys that were too many to read.
    pub unread_keys: Option<Snapshot>,
    /// Whether that is its only write to the table, as its commit finds.
    pub only_deletes: bool,
    /// Which of its deletions, counted from 0, name their rows by a `WHERE` rather than by a list.
    pub deletions_by_where: BTreeSet<usize>,
}

/// Some keys, and the committed rows that they had.
pub(super) struct KeysRead {
    encoded: Bytes,
    types: Vec<DataType>,
    count: usize,
    pub times: TimeSpan,
    /// None of them was read earlier.
    pub since: Snapshot,
    /// The [`digest`] of their rows.
    pub digest: u128,
    _reservation: Option<Reservation>,
}

impl Reads {
    /// What its commit must keep others from. The ledger takes that for all of the transaction's writes
    /// to the table, so it includes any key that a `DELETE` has taken without reading it.
    pub fn write_set(&self) -> Option<WriteSet> {
        let (set, _) = self.written.as_ref()?;
        Some(self.unread_keys.map_or_else(|| set.clone(), |_| WriteSet::during(set.table, None)))
    }

    /// Whether it has written so many keys that a look at others' changes is quicker than a look at those.
    pub fn has_many_keys(&self) -> bool {
        self.keys.iter().map(|it| it.count).sum::<usize>() > MOST_BUCKETS
    }

    /// Fails if rows that it has written may have expired since it first read.
    pub fn require_unexpired(&self, ledger: &Ledger) -> Result<()> {
        match &self.written {
            Some((set, read)) if ledger.has_expired(set.table, Span::through(*read), set.times) => {
                Err(overtaken_by_expiry())
            }
            _ => Ok(()),
        }
    }

    /// Fails unless each key that it has written still has the row that it had, or still none. `unchecked` gives the
    /// snapshots since a reading in which that is in doubt.
    pub async fn require_same_keys(
        &self,
        gateway: &Gateway,
        request: &QueryRequest,
        table: &Arc<Table>,
        unchecked: impl Fn(Snapshot) -> Span,
    ) -> Result<()> {
        let checks =
            self.keys.iter().map(|it| it.check(gateway, request, table, unchecked(it.since)));
        stream::iter(Vec::from_iter(checks)).buffer_unordered(QUERIES_AT_ONCE).try_collect().await
    }

    /// The committed rows of which it has made updated copies, if any.
    pub fn copied(&self) -> Option<CopiedRows> {
        let &(WriteSet { table, times, .. }, since) = self.written.as_ref()?;
        self.overwrites.then_some(CopiedRows { table, since, times })
    }

    /// Notes a write to the rows with these hashes, or to unknown ones.
    pub fn note_write(
        &mut self,
        table: &Table,
        times: TimeSpan,
        hashes: Option<&[u128]>,
        since: Snapshot,
    ) {
        let empty = || (WriteSet { table: table.id, times, buckets: Some(BTreeSet::new()) }, since);
        let (writes, first_read) = self.written.get_or_insert_with(empty);
        (writes.times, *first_read) = (writes.times.hull(times), since.min(*first_read));
        writes.buckets = writes.buckets.take().zip(hashes).and_then(|(mut buckets, hashes)| {
            let has_space = buckets.len() + hashes.len() <= MOST_BUCKETS;
            has_space.then(|| buckets.extend(hashes.iter().map(|hash| (hash >> 64) as u16)))?;
            Some(buckets)
        });
    }

    /// Notes keys that are written for the first time.
    pub async fn note_keys(
        &mut self,
        keys: &[ArrayRef],
        times: TimeSpan,
        since: Snapshot,
        digest: u128,
        memory: &Sandboxed,
    ) -> Result<()> {
        let mut read = KeysRead::new(keys, times, since, digest)?;
        while let Some(last) = self.keys.pop_if(|last| {
            last.count <= read.count
                && last.count + read.count <= MOST_MERGED_KEYS
                && last.encoded.len() + read.encoded.len() <= MOST_MERGED_BYTES
        }) {
            let (ours, theirs) = (read.keys()?, last.keys()?);
            let both = ours.columns().iter().zip(theirs.columns()).map(|(a, b)| concat(&[a, b]));
            let both = both.collect::<Result<Vec<_>, _>>().map_err(too_large)?;
            let (times, since) = (read.times.hull(last.times), read.since.min(last.since));
            read = KeysRead::new(&both, times, since, read.digest.wrapping_add(last.digest))?;
        }
        let reserved = match read.encoded.len() {
            ..FREE_BYTES => Ok(None),
            bytes => memory.reserve_bytes(bytes).await,
        };
        let _reservation = reserved.map_err(|it| it.at("the transaction writes too many keys"))?;
        self.keys.push(Arc::new(KeysRead { _reservation, ..read }));
        Ok(())
    }
}

impl KeysRead {
    fn new(keys: &[ArrayRef], times: TimeSpan, since: Snapshot, digest: u128) -> Result<Self> {
        let types = keys.iter().map(|it| it.data_type().clone()).collect();
        // The copy leaves the spare capacity behind.
        let encoded = Bytes::copy_from_slice(RowSet::new(keys)?.encoded());
        Ok(Self { encoded, types, count: keys[0].len(), times, since, digest, _reservation: None })
    }

    async fn check(
        &self,
        gateway: &Gateway,
        request: &QueryRequest,
        table: &Arc<Table>,
        span: Span,
    ) -> Result<()> {
        let key = table.spec.primary_key.as_ref();
        let Some(key) = key.filter(|_| !gateway.has_same_rows(table, self.times, span)) else {
            return Ok(());
        };
        let listing = async { Overlay::default().among(table, &key.columns, self.keys()?.into()) };
        let overlay = aside(self.is_long(), listing).await?;
        let mut rows = gateway.rows(request, table, overlay, span.through).await?;
        let mut found = 0_u128;
        while let Some(piece) = rows.try_next().await? {
            found = found.wrapping_add(aside(self.is_long(), async { digest(&piece) }).await?);
        }
        let changed = || conflict(format!("written to the same keys of {:?}", table.spec.name));
        (found == self.digest).then_some(()).ok_or_else(changed)
    }

    /// Whether decoding its keys could hold up other tasks.
    pub fn is_long(&self) -> bool {
        self.count > MOST_BUCKETS
    }

    pub fn keys(&self) -> Result<RowSet> {
        RowSet::decode(&self.types, self.encoded.clone())
    }
}

/// A hash of some rows in any order. That of more rows is the sum of their parts'.
pub(super) fn digest(rows: &RecordBatch) -> Result<u128> {
    Ok(row_hashes(rows.columns())?.into_iter().fold(0, u128::wrapping_add))
}

/// The times at which another write could meet these rows of a table.
pub(super) fn times_of(table: &Table, rows: &RecordBatch) -> TimeSpan {
    let is_keyed = table.spec.primary_key.is_some();
    let at = if is_keyed { table.spec.key_time_column() } else { table.spec.time_column };
    let times = at.map(|at| rows.column(at)).filter(|it| it.null_count() == 0);
    times.and_then(|it| TimeSpan::of(it)).unwrap_or(TimeSpan::ALL)
}
