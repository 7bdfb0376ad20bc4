//! The records of batches, as keys and values.
//!
//! - table, 0, partition, snapshot, count → the record; in order, for feeds and listings;
//! - table, 1, seq, producer → the key above; to find duplicates.
//!
//! A record never changes, and every replica writes the same ones. So the index need not agree with
//! the head about where the log stands: it may be ahead after a crash, readers ignore what lies
//! beyond their snapshot, and applying the log again writes the same bytes again.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyfold_model::{BatchId, Entry, Error, PartitionId, Result, Shard, Snapshot, Span, TableId};

use super::{Index, Pair, Pairs, View, decode, encode};
use crate::{
    ShardStatus,
    rules::{Record, Records},
};

/// Holds the snapshot through which the index was last synced. It sorts after every table.
const SYNCED_KEY: &[u8] = &[0xff; 4];
const SWEEP_PAGE_KEYS: usize = 8192;
/// Bounds the time that one checkpoint spends on dropped tables. The next one goes on.
const SWEEP_PAGES: usize = 64;

fn record_key(shard: Shard, snapshot: Snapshot, count: u64) -> Bytes {
    let (table, partition) = (shard.table.0.to_be_bytes(), shard.partition.0.to_be_bytes());
    [&table[..], &[0], &partition, &snapshot.0.to_be_bytes(), &count.to_be_bytes()].concat().into()
}

fn identity_key(table: TableId, batch: &BatchId) -> Bytes {
    let (table, seq) = (table.0.to_be_bytes(), batch.seq.to_be_bytes());
    [&table[..], &[1], &seq, batch.producer.as_bytes()].concat().into()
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

    /// Deletes records of these tables.
    pub(super) fn sweep(&self, tables: impl Iterator<Item = TableId>) -> Result<()> {
        let start = |table: u32| Bytes::copy_from_slice(&table.to_be_bytes());
        let mut pairs =
            tables.flat_map(|table| self.range(start(table.0)..start(table.0 + 1))).fuse();
        for _ in 0..SWEEP_PAGES {
            let page = pairs.by_ref().take(SWEEP_PAGE_KEYS).map(|pair| Ok(pair?.0));
            self.remove(page.collect::<Result<_>>()?)?;
        }
        Ok(())
    }
}

impl View {
    pub fn find(&self, table: TableId, batch: &BatchId) -> Result<Option<(PartitionId, Entry)>> {
        let Some(place) = self.index.get(&identity_key(table, batch))? else { return Ok(None) };
        let (partition, snapshot, count) = decode(&place)?;
        if snapshot > self.head.snapshot() {
            return Ok(None);
        }
        let record = self.index.get(&record_key(Shard { table, partition }, snapshot, count))?;
        let record = record.ok_or_else(|| Error::corrupt(format!("the index has lost {batch}")))?;
        Ok(Some((partition, decode::<Record>(&record)?.entry)))
    }

    /// The first `limit` entries of a span, and any more that share the last one's snapshot.
    pub fn entries(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<Entry>> {
        let mut entries: Vec<Entry> = Vec::new();
        for record in self.records(shard, span) {
            let entry = record?.entry;
            if entries.len() >= limit && entries.last().is_none_or(|e| e.snapshot < entry.snapshot)
            {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    pub fn shards(&self, table: TableId, at: Snapshot) -> Result<Vec<ShardStatus>> {
        let mut shards = Vec::new();
        for now in self.head.state.statuses(table)? {
            let shard = Shard { table, partition: now.partition };
            if now.changed <= at {
                shards.push(now.clone());
            } else if let Some(record) = self.records(shard, Span::through(at)).next_back() {
                let Record { entry, batches, rows } = record?;
                shards.push(ShardStatus { changed: entry.snapshot, batches, rows, ..now.clone() });
            }
        }
        Ok(shards)
    }

    fn records(&self, shard: Shard, span: Span) -> impl DoubleEndedIterator<Item = Result<Record>> {
        let end = |snapshot| record_key(shard, snapshot, u64::MAX);
        let pairs = self.index.range(end(span.after.min(span.through))..end(span.through));
        pairs.map(|pair| decode(&pair?.1))
    }
}

/// The records of a view, and those added since.
pub(super) struct Additions<'a> {
    view: &'a View,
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
        let pairs = self.added.iter().flat_map(|(identity, (shard, record))| {
            let (snapshot, count) = (record.entry.snapshot, record.batches);
            [
                (identity.clone(), encode(&(shard.partition, snapshot, count)).into()),
                (record_key(*shard, snapshot, count), encode(record).into()),
            ]
        });
        pairs.collect()
    }
}

impl Records for Additions<'_> {
    fn find(&self, table: TableId, batch: &BatchId) -> Result<Option<Entry>> {
        match self.added.get(&identity_key(table, batch)) {
            Some((_, record)) => Ok(Some(record.entry.clone())),
            None => Ok(self.view.find(table, batch)?.map(|(_, entry)| entry)),
        }
    }

    fn add(&mut self, shard: Shard, record: Record) {
        self.added.insert(identity_key(shard.table, &record.entry.batch), (shard, record));
    }
}
