//! Lists the batches of a snapshot.
//!
//! Those of a keyed table come in the ledger's order, since that decides which rows count. So the
//! pages of all its shards are merged, and the parts of a batch then lie side by side.
//!
//! A batch that an `ALTER TABLE` has rewritten is listed once, under its own identity, where its successor lies.

use std::collections::VecDeque;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tallyfold_ledger::{IdentitySet, RemovedBatches};
use tallyfold_model::{
    Attempt, Code, Digest, Entry, Error, PartitionId, Result, Shard, Snapshot, Span, TableId,
};

use crate::{Front, first_identities::FirstIdentities};

/// Batches that a listing reads from the ledger at once.
const PAGE: usize = 2048;
/// About how many batches a merge holds, of all its shards together.
const MERGED_BATCHES: usize = 1 << 17;
const SHARDS_AT_ONCE: usize = 8;

/// One batch of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Listed {
    /// Who sent it.
    pub producer: String,
    /// Its number among that producer's.
    pub seq: u64,
    /// How many rows it was saved with. A `DELETE` may have taken some since.
    pub rows: u32,
    /// The first snapshot that holds it.
    pub snapshot: Snapshot,
    /// Where it lives, or most of it.
    pub partition: PartitionId,
    /// In a keyed table, each partition that has some of its rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<ListedPart>,
    /// How many rows it was sent with, of which a keyed table may have kept fewer.
    #[serde(skip)]
    pub sent_rows: u32,
    /// The hash of all those rows.
    #[serde(skip)]
    pub digest: Digest,
    /// Whether it had been retracted or truncated by the snapshot, which leaves its identity taken.
    #[serde(skip)]
    pub is_removed: bool,
}

/// The rows that one partition has of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ListedPart {
    /// The partition.
    pub partition: PartitionId,
    /// How many they are.
    pub rows: u32,
}

/// How far the listing of one shard has come.
struct Cursor {
    shard: Shard,
    /// The snapshots that have yet to be read.
    unread: Span,
    removed: Option<RemovedBatches>,
    /// What has been read and not given out, in order.
    ready: VecDeque<(Attempt, Listed)>,
}

impl Listed {
    pub(crate) fn of(entry: Entry, partition: PartitionId, is_removed: bool) -> Self {
        Self {
            is_removed,
            digest: entry.batch_digest(),
            sent_rows: entry.part.as_ref().map_or(entry.rows, |part| part.batch_rows),
            producer: entry.batch.producer,
            seq: entry.batch.seq,
            rows: entry.rows,
            snapshot: entry.snapshot,
            partition,
            parts: Vec::new(),
        }
    }
}

impl Cursor {
    fn listed(&self, entry: Entry) -> (Attempt, Listed) {
        let is_removed = self.removed.as_ref().is_some_and(|removed| removed.has(&entry));
        (entry.attempt, Listed::of(entry, self.shard.partition, is_removed))
    }
}

/// One batch, from the lines of its parts.
fn joined(parts: &[(Attempt, Listed)]) -> Listed {
    let parts = parts.iter().map(|(_, part)| part);
    let largest = parts.clone().rev().max_by_key(|part| part.rows).expect("a chunk is not empty");
    let parts = parts.map(|&Listed { partition, rows, .. }| ListedPart { partition, rows });
    let rows = parts.clone().map(|part| part.rows).sum();
    Listed { rows, parts: parts.collect(), ..largest.clone() }
}

impl Front {
    /// A table's batches in `(after, snapshot]`, in pages; and that snapshot, which
    /// by default is the newest. The list is whole only if no page is an error.
    pub async fn list(
        &self,
        table: &str,
        after: Snapshot,
        snapshot: Option<Snapshot>,
    ) -> Result<(Snapshot, impl Stream<Item = Result<Vec<Listed>>> + Send + use<>)> {
        self.ledger.newest().await?;
        let head = self.ledger.head();
        let (newest, catalog) = (head.snapshot, head.catalog());
        let through = snapshot.unwrap_or(newest);
        let declared = catalog.table(table)?.clone();
        let (name, table, is_keyed) = (table, declared.id, declared.is_keyed());
        let has_passed = |since| catalog.names.has_passed_since(name, since);
        // It would leave out batches that the name did not stand for at `after`.
        if has_passed(after) {
            self.ledger.recall(table, after.min(newest)).await?;
        }
        let would_skip = has_passed(after) && !self.ledger.shards(table, after)?.is_empty();
        if would_skip || has_passed(through) {
            let since = if would_skip { after } else { through };
            let message =
                format!("the name {name:?} has passed to another table since snapshot {since}");
            return Err(Error::new(Code::UnknownTable, message));
        }
        if newest < through {
            let message = format!("snapshot: the newest is {newest}, not {through}");
            return Err(Error::new(Code::BadRequest, message));
        }
        let (front, shards) = (self.clone(), self.ledger.shards(table, newest)?);
        self.check_retained(table, Span { after, through })?;
        let cursors = Vec::from_iter(shards.iter().map(|status| Cursor {
            shard: Shard { table, partition: status.partition },
            unread: Span { after, through },
            removed: None,
            ready: VecDeque::new(),
        }));
        let merged = match is_keyed {
            true => vec![cursors],
            false => cursors.into_iter().map(|cursor| vec![cursor]).collect(),
        };
        let pages = stream::iter(merged).flat_map(move |cursors| {
            let front = front.clone();
            stream::try_unfold(cursors, move |cursors| front.clone().next_page(cursors, is_keyed))
        });
        let names = FirstIdentities::new(self.ledger.clone(), declared, Span { after, through });
        let renamed =
            stream::try_unfold((pages.boxed(), names), |(mut pages, mut names)| async move {
                let Some(page) = pages.try_next().await? else { return Ok(None) };
                Ok(Some((names.of_page(page).await?, (pages, names))))
            });
        Ok((through, renamed))
    }

    /// What is known of the identities that a table lists no more, since their batches have been given up.
    pub async fn given_up_identities(&self, table: &str) -> Result<IdentitySet> {
        self.ledger.newest().await?;
        let id = self.ledger.catalog().table(table)?.id;
        self.ledger.identities_kept_taken(id).await
    }

    /// The next batches of some shards, through the end of some snapshot, if they have any.
    async fn next_page(
        self,
        mut cursors: Vec<Cursor>,
        is_keyed: bool,
    ) -> Result<Option<(Vec<Listed>, Vec<Cursor>)>> {
        let most = MERGED_BATCHES / cursors.len().max(1);
        let empty = cursors.iter_mut().filter(|cursor| cursor.ready.is_empty());
        let reads = Vec::from_iter(empty.map(|cursor| self.read_on(cursor, most)));
        stream::iter(reads).buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await?;
        cursors.retain(|cursor| !cursor.ready.is_empty());
        let Some(end) = cursors.iter().map(|cursor| cursor.unread.after).min() else {
            return Ok(None);
        };
        let mut page = Vec::new();
        for Cursor { ready, .. } in &mut cursors {
            page.extend(ready.drain(..ready.partition_point(|(_, it)| it.snapshot <= end)));
        }
        if !is_keyed {
            return Ok(Some((page.into_iter().map(|(_, listed)| listed).collect(), cursors)));
        }
        page.sort_by_key(|(attempt, listed)| (listed.snapshot, *attempt));
        let batches = page.chunk_by(|(_, one), (_, next)| {
            (one.snapshot, one.seq, &one.producer) == (next.snapshot, next.seq, &next.producer)
        });
        Ok(Some((batches.map(joined).collect(), cursors)))
    }

    /// Reads a shard's next batches: about so many at most, and none only if it has no more.
    async fn read_on(&self, cursor: &mut Cursor, most: usize) -> Result<()> {
        let Cursor { shard, unread, .. } = *cursor;
        if unread.is_empty() {
            return Ok(());
        }
        if cursor.removed.is_none() {
            let removals = self.ledger.removals(shard.table);
            cursor.removed = Some(removals.batches(shard.partition, unread).await?);
        }
        let mut entries = self.ledger.entries(shard, unread, PAGE.min(most)).await?;
        if !self.ledger.catalog().tables.contains_key(&shard.table) {
            return Err(Error::new(Code::UnknownTable, "the table was dropped meanwhile"));
        }
        self.check_retained(shard.table, unread)?;
        let end = entries.get(most).or(entries.last()).map_or(unread.through, |it| it.snapshot);
        entries.retain(|entry| entry.snapshot <= end);
        cursor.unread.after = end;
        cursor.ready = entries.into_iter().map(|entry| cursor.listed(entry)).collect();
        Ok(())
    }

    fn check_retained(&self, table: TableId, span: Span) -> Result<()> {
        if self.ledger.lost(table, span)?.is_empty() {
            return Ok(());
        }
        let message = format!(
            "retention, a loss or an erasure has removed batches of snapshot {}",
            span.through
        );
        Err(Error::new(Code::Expired, message))
    }
}
