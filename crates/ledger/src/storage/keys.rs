//! The keys of the index. Each begins with its table, so that a dropped table is one range.
//!
//! | after the table | value |
//! | --- | --- |
//! | 0, partition, snapshot, count | a batch's record |
//! | 1, seq, producer, and the place of the record | nothing; it finds duplicates |
//! | 2, partition, last snapshot | an epoch |
//! | 3, partition, last snapshot | its timeline |
//! | 4, fingerprint | a block of sealed identities that has yet to be folded into its page |
//! | 5, greatest fingerprint | a page of such blocks |
//! | 6 | the fingerprint at which folding goes on |
//! | 7, partition, last snapshot | a resealed epoch, with its new manifest |
//! | 8, 9 | as 0 and 1, for a tombstone |
//! | 10, least fingerprint | a page of the key directory |
//! | 11, partition, snapshot | the keys that the shard gave up then, which only the last release wrote |
//! | 12, snapshot | a record in the journal of the key directory |
//! | 13 | the layout of its pages |
//! | 20, partition, last snapshot | an epoch's outline, in place of its timeline |
//!
//! After all tables come the moments, by their times, and the pages of stamps, by their last snapshots.

use std::ops::Range;

use bytes::Bytes;
use tallyfold_model::{BatchId, Entry, Shard, Snapshot, TableId, Tombstone};

use crate::rules::Recorded;

/// Holds the snapshot through which the index was last synced, and that by which it was last swept. It
/// sorts after every table.
pub const SYNCED: &[u8] = &[0xff; 4];
/// Holds the snapshot through which no file has a fingerprint that was erased from the key directory.
pub const PURGED: &[u8] = &[0xff; 5];
/// No UTF-8 has this byte, nor the next.
const END_OF_PRODUCER: u8 = 0xfe;

/// The kinds of key under which a sequence of records is kept.
pub trait Keyed: Recorded {
    const RECORD: u8;
    const IDENTITY: u8;
}

impl Keyed for Entry {
    const RECORD: u8 = 0;
    const IDENTITY: u8 = 1;
}

impl Keyed for Tombstone {
    const RECORD: u8 = 8;
    const IDENTITY: u8 = 9;
}

fn key(table: TableId, kind: u8, parts: &[&[u8]]) -> Bytes {
    let mut key = Vec::with_capacity(32);
    key.extend(table.0.to_be_bytes());
    key.push(kind);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key.into()
}

pub fn record<E: Keyed>(shard: Shard, snapshot: Snapshot, count: u64) -> Bytes {
    let partition = shard.partition.0.to_be_bytes();
    key(shard.table, E::RECORD, &[&partition, &snapshot.0.to_be_bytes(), &count.to_be_bytes()])
}

pub fn identity<E: Keyed>(table: TableId, batch: &BatchId) -> Range<Bytes> {
    let key = |end| {
        key(table, E::IDENTITY, &[&batch.seq.to_be_bytes(), batch.producer.as_bytes(), &[end]])
    };
    key(END_OF_PRODUCER)..key(END_OF_PRODUCER + 1)
}

/// The start of the [`identity`] whose range has a key, if it is of that kind.
pub fn identity_in(key: &[u8]) -> Option<&[u8]> {
    const PRODUCER_AT: usize = 4 + 1 + 8;
    let is_of_identity = matches!(key.get(4), Some(&(Entry::IDENTITY | Tombstone::IDENTITY)));
    let rest = key.get(PRODUCER_AT..).filter(|_| is_of_identity)?;
    Some(&key[..=PRODUCER_AT + rest.iter().position(|&byte| byte == END_OF_PRODUCER)?])
}

/// The start of a range, if that is an [`identity`].
pub fn as_identity(Range { start, end }: &Range<Bytes>) -> Option<&[u8]> {
    let identity = identity_in(start).filter(|it| it.len() == start.len())?;
    let (_, name) = identity.split_last()?;
    (end.split_last() == Some((&(END_OF_PRODUCER + 1), name))).then_some(identity)
}

/// The keys of all identities of the table that a key belongs to, and the first key of the next table.
pub fn identities_around(any: &[u8]) -> Option<([Range<Bytes>; 2], Bytes)> {
    let table = TableId(u32::from_be_bytes(*any.first_chunk()?));
    let of_kind = |kind| key(table, kind, &[])..key(table, kind + 1, &[]);
    let next = Bytes::copy_from_slice(&table.0.checked_add(1)?.to_be_bytes());
    Some(([Entry::IDENTITY, Tombstone::IDENTITY].map(of_kind), next))
}

pub fn epoch(shard: Shard, through: Snapshot) -> Bytes {
    key(shard.table, 2, &[&shard.partition.0.to_be_bytes(), &through.0.to_be_bytes()])
}

pub fn timeline(shard: Shard, through: Snapshot) -> Bytes {
    key(shard.table, 3, &[&shard.partition.0.to_be_bytes(), &through.0.to_be_bytes()])
}

pub fn outline(shard: Shard, through: Snapshot) -> Bytes {
    key(shard.table, 20, &[&shard.partition.0.to_be_bytes(), &through.0.to_be_bytes()])
}

/// The snapshot at the end of a key.
pub fn snapshot_in(key: &[u8]) -> Snapshot {
    Snapshot(fingerprint_in(key))
}

pub fn moment(wall_micros: i64) -> Bytes {
    key(TableId(u32::MAX - 1), 0, &[&wall_micros.abs_diff(i64::MIN).to_be_bytes()])
}

pub fn stamps(last: Snapshot) -> Bytes {
    key(TableId(u32::MAX - 1), 1, &[&last.0.to_be_bytes()])
}

pub fn resealing(shard: Shard, through: Snapshot) -> Bytes {
    key(shard.table, 7, &[&shard.partition.0.to_be_bytes(), &through.0.to_be_bytes()])
}

pub fn block(table: TableId, fingerprint: u64) -> Bytes {
    key(table, 4, &[&fingerprint.to_be_bytes()])
}

pub fn page(table: TableId, bound: u64) -> Bytes {
    key(table, 5, &[&bound.to_be_bytes()])
}

/// The fingerprint in the key of a block or a page.
pub fn fingerprint_in(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

pub fn fold_cursor(table: TableId) -> Bytes {
    key(table, 6, &[])
}

pub fn directory_page(table: TableId, start: u64) -> Bytes {
    key(table, 10, &[&start.to_be_bytes()])
}

pub fn directory_journal(table: TableId, at: Snapshot) -> Bytes {
    key(table, 12, &[&at.0.to_be_bytes()])
}

pub fn directory_layout(table: TableId) -> Bytes {
    key(table, 13, &[])
}

pub fn cession(shard: Shard, at: Snapshot) -> Bytes {
    key(shard.table, 11, &[&shard.partition.0.to_be_bytes(), &at.0.to_be_bytes()])
}

pub fn of_table(table: TableId) -> Range<Bytes> {
    let start = |table: u32| Bytes::copy_from_slice(&table.to_be_bytes());
    start(table.0)..start(table.0 + 1)
}
