//! The records of batches, as keys and values.
//!
//! - table, 0, partition, snapshot, count → the record; in order, for feeds and listings;
//! - table, 1, seq, producer, and then the key above → nothing; to find duplicates. An identity is
//!   free again once its batch has expired, so it may lead to several records.
//!
//! A record never changes, and every replica writes the same ones. So the index need not agree with
//! the head about where the log stands: it may be ahead after a crash, readers ignore what lies
//! beyond their snapshot or below their floor, and applying the log again writes the same bytes again.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use tallyfold_model::{
    BatchId, Entry, Error, Floor, PartitionId, Result, Shard, Snapshot, Span, TableId,
};

use super::{Index, Pair, Pairs, View, decode, encode};
use crate::{
    ShardStatus,
    rules::{Record, Records},
};

/// Holds the snapshot through which the index was last synced. It sorts after every table.
const SYNCED_KEY: &[u8] = &[0xff; 4];
/// No UTF-8 has this byte, nor the next.
const END_OF_PRODUCER: u8 = 0xfe;

fn record_key(shard: Shard, snapshot: Snapshot, count: u64) -> Bytes {
    let (table, partition) = (shard.table.0.to_be_bytes(), shard.partition.0.to_be_bytes());
    [&table[..], &[0], &partition, &snapshot.0.to_be_bytes(), &count.to_be_bytes()].concat().into()
}

fn identity_keys(table: TableId, batch: &BatchId) -> Range<Bytes> {
    let (table, seq) = (table.0.to_be_bytes(), batch.seq.to_be_bytes());
    let key = |end| [&table[..], &[1], &seq, batch.producer.as_bytes(), &[end]].concat().into();
    key(END_OF_PRODUCER)..key(END_OF_PRODUCER + 1)
}

/// The key of a record's identity, and its own.
pub(super) fn keys(shard: Shard, Record { entry, batches, .. }: &Record) -> [Bytes; 2] {
    let place = encode(&(shard.partition, entry.snapshot, batches));
    let identity = [&identity_keys(shard.table, &entry.batch).start[..], &place].concat();
    [identity.into(), record_key(shard, entry.snapshot, *batches)]
}

/// All the keys of a table.
pub(super) fn keys_of(table: TableId) -> Range<Bytes> {
    let start = |table: u32| Bytes::copy_from_slice(&table.to_be_bytes());
    start(table.0)..start(table.0 + 1)
}

impl dyn Index {
    /// Makes the index durable, with a note that it is whole through this snapshot.
    pub(super) fn sync_through(&self, snapshot: Snapshot) -> Result<()> {
        self.insert(vec![(Bytes::from_static(SYNCED_KEY), encode(&snapshot).into())])?;
        self.sync()
    }

    pub(super) fn synced_through(&self) -> Result<Option<Snapshot>> {
        self.get(SYNCED_KEY)?.map(|bytes| decode(&bytes)).transpose()
    }

    /// Every record.
    pub fn all(&self) -> Pairs {
        self.range(Bytes::from_static(&[0])..Bytes::from_static(SYNCED_KEY))
    }
}

impl View {
    pub fn find(
        &self,
        table: TableId,
        batch: &BatchId,
        floor: Floor,
    ) -> Result<Option<(PartitionId, Entry)>> {
        let keys = identity_keys(table, batch);
        for pair in self.index.range(keys.clone()) {
            let (key, _) = pair?;
            let (partition, snapshot, count) = decode(&key[keys.start.len()..])?;
            if snapshot > self.head.snapshot() {
                continue;
            }
            let record =
                self.index.get(&record_key(Shard { table, partition }, snapshot, count))?;
            match record.map(|record| decode::<Record>(&record)).transpose()? {
                Some(Record { entry, .. }) if !floor.is_above(entry.extent.times) => {
                    return Ok(Some((partition, entry)));
                }
                // Had a sweep taken the record just now, it would have taken this key too.
                None if self.index.get(&key)?.is_some() => {
                    return Err(Error::corrupt(format!("the index has lost {batch}")));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// The first entries of a span until they weigh `limit`, and any more that share the last one's
    /// snapshot.
    pub fn entries(
        &self,
        shard: Shard,
        span: Span,
        limit: usize,
        weigh: fn(&Entry) -> usize,
    ) -> Result<Vec<Entry>> {
        let (mut entries, mut weight) = (Vec::<Entry>::new(), 0);
        for record in self.live_records(shard, span) {
            let entry = record?.entry;
            if weight >= limit && entries.last().is_none_or(|e| e.snapshot < entry.snapshot) {
                break;
            }
            weight += weigh(&entry);
            entries.push(entry);
        }
        Ok(entries)
    }

    pub fn shards(&self, table: TableId, at: Snapshot) -> Result<Vec<ShardStatus>> {
        let then = |now: &ShardStatus| match now.changed <= at {
            true => Ok(now.clone()),
            false => self.look_back(Shard { table, partition: now.partition }, now, at),
        };
        let mut shards = self.head.state.statuses(table)?.map(then).collect::<Result<Vec<_>>>()?;
        shards.retain(|status| status.batches > 0);
        Ok(shards)
    }

    /// A shard as of an earlier snapshot, without the batches that have expired by now.
    fn look_back(&self, shard: Shard, now: &ShardStatus, at: Snapshot) -> Result<ShardStatus> {
        let (expired, mut records) =
            (now.ages.expired, self.live_records(shard, Span::through(at)));
        let mut then = ShardStatus { batches: 0, rows: 0, ..now.clone() };
        let Some(Record { entry, batches, rows }) = records.next_back().transpose()? else {
            return Ok(then);
        };
        then.changed =
            if expired.last <= at { entry.snapshot.max(expired.last) } else { entry.snapshot };
        if expired.last < entry.snapshot {
            (then.batches, then.rows) = (batches - expired.batches, rows - expired.rows);
            return Ok(then);
        }
        // The running totals take in some of the expired batches, and nothing says how many.
        (then.batches, then.rows) = (1, entry.rows.into());
        for record in records {
            then.batches += 1;
            then.rows += u64::from(record?.entry.rows);
        }
        Ok(then)
    }

    fn live_records(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record>> {
        let floor = self.head.state.floor(shard.table);
        let has_expired = move |record: &Record| floor.is_above(record.entry.extent.times);
        self.records(shard, span).filter(move |record| !record.as_ref().is_ok_and(has_expired))
    }

    pub(super) fn records(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = Result<Record>> {
        let end = |snapshot| record_key(shard, snapshot, u64::MAX);
        let pairs = self.index.range(end(span.after.min(span.through))..end(span.through));
        pairs.map(|pair| decode(&pair?.1))
    }
}

/// The records of a view, and those added since.
pub(super) struct Additions<'a> {
    view: &'a View,
    /// By the keys of their identities.
    added: BTreeMap<Bytes, (Shard, Record)>,
}

impl<'a> Additions<'a> {
    pub fn to(view: &'a View) -> Self {
        Self { view, added: BTreeMap::new() }
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.added.values().map(|(shard, _)| shard.partition)
    }

    pub fn pairs(&self) -> Vec<Pair> {
        let pairs = self.added.values().flat_map(|(shard, record)| {
            let [identity, key] = keys(*shard, record);
            [(identity, Bytes::new()), (key, encode(record).into())]
        });
        pairs.collect()
    }
}

impl Records for Additions<'_> {
    fn find(&self, table: TableId, batch: &BatchId, floor: Floor) -> Result<Option<Entry>> {
        let mut added = self.added.range(identity_keys(table, batch)).map(|(_, it)| &it.1.entry);
        match added.find(|entry| !floor.is_above(entry.extent.times)) {
            Some(entry) => Ok(Some(entry.clone())),
            None => Ok(self.view.find(table, batch, floor)?.map(|(_, entry)| entry)),
        }
    }

    fn add(&mut self, shard: Shard, record: Record) {
        let [identity, _] = keys(shard, &record);
        self.added.insert(identity, (shard, record));
    }
}
