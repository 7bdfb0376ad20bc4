//! The records of tombstones, and of the batches that are not sealed.
//!
//! An identity is free again once its batch has expired, so it may lead to several records.
//!
//! A record never changes, and every replica writes the same ones. So the index need not agree with
//! the head about where the log stands: it may be ahead after a crash, readers ignore what lies
//! beyond their snapshot or below their watermark, and applying the log again writes the same bytes
//! again. The same holds for epochs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tallyfold_model::{
    BatchId, Entry, Error, PartitionId, Result, Shard, Snapshot, Span, TableId, Tombstone,
};

use super::{
    Identities, Index, Pair, Pairs, View, Writes, decode, directory::Amendments, encode, keys,
    keys::Keyed,
};
use crate::rules::{Closing, Directory, Record, Recorded, Records, Resealing, StampPage, TimeNote};

/// The key of a record's identity, and its own.
pub fn keys_of<E: Keyed>(shard: Shard, Record { entry, batches, .. }: &Record<E>) -> [Bytes; 2] {
    let place = encode(&(shard.partition, entry.snapshot(), batches));
    let identity = [&keys::identity::<E>(shard.table, entry.batch()).start[..], &place].concat();
    [identity.into(), keys::record::<E>(shard, entry.snapshot(), *batches)]
}

/// All that the index has of a record.
pub fn pairs_of<E: Keyed>(shard: Shard, record: &Record<E>) -> [Pair; 2] {
    let [identity, key] = keys_of(shard, record);
    [(identity, Bytes::new()), (key, encode(record).into())]
}

/// The first of some entries until they weigh `limit`, and any more that share the last one's snapshot. If that
/// leaves any out, it also gives the snapshot at which the page is cut.
pub(crate) fn first_page<E: Recorded>(
    entries: impl Iterator<Item = Result<E>>,
    limit: usize,
    weigh: fn(&E) -> usize,
) -> Result<(Vec<E>, Option<Snapshot>)> {
    let mut page = Vec::<E>::new();
    let mut weight = 0;
    for entry in entries {
        let entry = entry?;
        if weight >= limit && page.last().is_none_or(|last| last.snapshot() < entry.snapshot()) {
            return Ok((page, Some(entry.snapshot().previous())));
        }
        weight += weigh(&entry);
        page.push(entry);
    }
    Ok((page, None))
}

impl dyn Index {
    /// Makes the index durable, with a note that it is whole through this snapshot.
    pub(super) fn sync_through(&self, snapshot: Snapshot) -> Result<()> {
        self.write_note(snapshot, self.earliest_replay()?)?;
        self.sync()
    }

    /// Notes that records are about to go which the last checkpoint, at this snapshot, no longer needs.
    pub(super) fn begin_sweep(&self, checkpoint: Snapshot) -> Result<()> {
        self.write_note(checkpoint, checkpoint)
    }

    /// Whether it has every record that a replay from this snapshot needs.
    pub(super) fn fits(&self, snapshot: Snapshot) -> Result<bool> {
        Ok(self.note()?.is_some_and(|(synced, swept)| (swept..=synced).contains(&snapshot)))
    }

    /// The earliest snapshot from which it [fits](Self::fits) a replay.
    pub(super) fn earliest_replay(&self) -> Result<Snapshot> {
        Ok(self.note()?.map_or(Snapshot::EMPTY, |(_, swept)| swept))
    }

    fn note(&self) -> Result<Option<(Snapshot, Snapshot)>> {
        let Some(bytes) = self.get(keys::SYNCED)? else { return Ok(None) };
        decode(&bytes).map(Some)
    }

    fn write_note(&self, synced: Snapshot, swept: Snapshot) -> Result<()> {
        self.write(
            [(Bytes::from_static(keys::SYNCED), Some(encode(&(synced, swept)).into()))].into(),
        )
    }

    /// All that it holds of any table.
    pub fn all(&self) -> Pairs {
        self.range(Bytes::from_static(&[0])..Bytes::from_static(keys::SYNCED))
    }
}

impl View {
    pub fn identities(&self, table: TableId) -> Identities<'_> {
        Identities { index: &*self.index, table }
    }

    /// The record with this identity whose batch `counts`. A sealed one is found until it is swept.
    pub fn find<E: Keyed>(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &E) -> bool,
    ) -> Result<Option<(PartitionId, E)>> {
        self.find_all(table, batch, counts).next().transpose()
    }

    /// All such records, of which a batch has one for each part.
    pub fn find_all<E: Keyed>(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &E) -> bool,
    ) -> impl Iterator<Item = Result<(PartitionId, E)>> {
        let identity = keys::identity::<E>(table, batch);
        let place_at = identity.start.len();
        let look_up = move |key: Bytes| {
            let (partition, snapshot, count) = decode(&key[place_at..])?;
            if snapshot > self.head.snapshot() {
                return Ok(None);
            }
            let record =
                self.index.get(&keys::record::<E>(Shard { table, partition }, snapshot, count))?;
            match record.map(|record| decode::<Record<E>>(&record)).transpose()? {
                Some(Record { entry, .. }) if counts(partition, &entry) => {
                    Ok(Some((partition, entry)))
                }
                // Had a sweep taken the record just now, it would have taken this key too.
                None if self.index.get(&key)?.is_some() => {
                    Err(Error::corrupt(format!("the index has lost {batch}")))
                }
                _ => Ok(None),
            }
        };
        let pairs = self.index.range(identity);
        pairs.filter_map(move |pair| pair.and_then(|(key, _)| look_up(key)).transpose())
    }

    /// The [first page](first_page) of the entries in a span that count and are not sealed.
    pub fn entries(
        &self,
        shard: Shard,
        span: Span,
        limit: usize,
        weigh: fn(&Entry) -> usize,
    ) -> Result<Vec<Entry>> {
        Ok(first_page(self.live_entries(shard, span), limit, weigh)?.0)
    }

    /// All the entries in a span that count and are not sealed.
    pub(crate) fn live_entries(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl Iterator<Item = Result<Entry>> {
        let is_lost = move |entry: &Entry| !self.head.state.counts(shard, entry);
        let entries = self.live_records(shard, span).map(|record| Ok(record?.entry));
        entries.filter(move |it: &Result<_>| !it.as_ref().is_ok_and(is_lost))
    }

    /// The records of a span whose batches are neither sealed nor expired.
    pub fn live_records(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record>> + use<> {
        let watermarks = self.head.state.definitions.watermarks(shard.table);
        let span = Span { after: span.after.max(self.head.state.seals.of(shard).sealed), ..span };
        let has_expired = move |record: &Record| watermarks.have_passed(&record.entry);
        self.records(shard, span).filter(move |record| !record.as_ref().is_ok_and(&has_expired))
    }

    /// The records of a span that have not been swept.
    pub fn records(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record>> + use<> {
        self.sequence(shard, span)
    }

    /// The same of either batches or tombstones.
    pub(crate) fn sequence<E: Keyed>(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record<E>>> + use<E> {
        let end = |snapshot| keys::record::<E>(shard, snapshot, u64::MAX);
        let pairs =
            (!span.is_empty()).then(|| self.index.range(end(span.after)..end(span.through)));
        pairs.into_iter().flatten().map(|pair| decode(&pair?.1))
    }
}

/// The records of a view, and what has been added since.
pub(super) struct Additions<'a> {
    view: &'a View,
    /// By the keys of their identities.
    added: BTreeMap<Bytes, (Shard, Record)>,
    /// Likewise.
    tombstones: BTreeMap<Bytes, (Shard, Record<Tombstone>)>,
    closings: Vec<Closing>,
    time_notes: Writes,
    /// By their keys.
    resealings: BTreeMap<Bytes, Resealing>,
    pub directory: Amendments<'a>,
}

impl<'a> Additions<'a> {
    pub fn to(view: &'a View) -> Self {
        Self {
            view,
            added: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            closings: Vec::new(),
            time_notes: Writes::new(),
            resealings: BTreeMap::new(),
            directory: Amendments::to(view),
        }
    }

    /// The partitions that have a new record or a new epoch.
    pub fn partitions(&self) -> BTreeSet<PartitionId> {
        let grown = self.added.values().map(|(shard, _)| shard.partition);
        let retracted = self.tombstones.values().map(|(shard, _)| shard.partition);
        grown
            .chain(retracted)
            .chain(self.closings.iter().map(|closing| closing.shard.partition))
            .collect()
    }

    /// What the index must be given. Its [copy in memory](super::epochs) has the records from now on.
    pub fn writes(&mut self) -> Result<Writes> {
        self.view.remember(self.added.values());
        let mut writes = self.directory.writes();
        let batches = self.added.values().flat_map(|(shard, record)| pairs_of(*shard, record));
        let tombstones = self.tombstones.values().flat_map(|(shard, it)| pairs_of(*shard, it));
        let records = batches.chain(tombstones);
        let epochs = self.closings.iter().flat_map(|Closing { shard, epoch, timeline }| {
            let through = epoch.span.through;
            [
                (keys::epoch(*shard, through), encode(epoch).into()),
                (keys::timeline(*shard, through), timeline.clone()),
            ]
        });
        let resealed = self.resealings.iter().flat_map(|(key, resealing)| {
            let Resealing { shard, epoch, .. } = resealing;
            [
                (keys::epoch(*shard, epoch.span.through), encode(epoch).into()),
                (key.clone(), encode(resealing).into()),
            ]
        });
        let all = records.chain(epochs).chain(resealed);
        writes.extend(all.map(|(key, value)| (key, Some(value))));
        writes.append(&mut self.time_notes);
        Ok(writes)
    }
}

impl Records for Additions<'_> {
    fn find(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &Entry) -> bool,
    ) -> Result<Option<Entry>> {
        let mut added = self.added.range(keys::identity::<Entry>(table, batch)).map(|(_, it)| it);
        match added.find(|(shard, record)| counts(shard.partition, &record.entry)) {
            Some((_, record)) => Ok(Some(record.entry.clone())),
            None => Ok(self.view.find(table, batch, counts)?.map(|(_, entry)| entry)),
        }
    }

    fn has_tombstone(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &Tombstone) -> bool,
    ) -> Result<bool> {
        let mut added = self.tombstones.range(keys::identity::<Tombstone>(table, batch));
        Ok(added.any(|(_, (shard, record))| counts(shard.partition, &record.entry))
            || self.view.find(table, batch, counts)?.is_some())
    }

    fn any_tombstone_after(
        &self,
        shard: Shard,
        after: Snapshot,
        holds: impl Fn(&Tombstone) -> bool,
    ) -> Result<bool> {
        for record in self.view.sequence(shard, Span { after, through: self.view.head.snapshot() })
        {
            if holds(&record?.entry) {
                return Ok(true);
            }
        }
        let mut added = self.tombstones.values().filter(|(it, _)| *it == shard);
        Ok(added.any(|(_, Record { entry, .. })| after < entry.snapshot && holds(entry)))
    }

    fn add_tombstone(&mut self, shard: Shard, record: Record<Tombstone>) {
        let [identity, _] = keys_of(shard, &record);
        self.tombstones.insert(identity, (shard, record));
    }

    fn add(&mut self, shard: Shard, record: Record) {
        let [identity, _] = keys_of(shard, &record);
        self.added.insert(identity, (shard, record));
    }

    fn directory(&mut self) -> &mut impl Directory {
        &mut self.directory
    }

    fn note(&mut self, wall_micros: i64, note: Option<TimeNote>) {
        self.time_notes.insert(keys::moment(wall_micros), note.map(|it| it.encode().into()));
    }

    fn add_stamps(&mut self, stamps: StampPage) {
        self.time_notes.extend(stamps.pair().map(|(key, page)| (key, Some(page))));
    }

    fn close(&mut self, closing: Closing) {
        self.closings.push(closing);
    }

    fn reseal(&mut self, resealing: Resealing) -> Result<()> {
        let (shard, through) = (resealing.shard, resealing.epoch.span.through);
        // A replay may just have closed the epoch again, with its first digest.
        let first = self.view.resealing(shard, through)?.unwrap_or(resealing);
        self.resealings.entry(keys::resealing(shard, through)).or_insert(first);
        Ok(())
    }
}
