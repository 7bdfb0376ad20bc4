//! A gateway's share of a backup: it lists each part's batches for a worker.

use serde::{Deserialize, Serialize};
use tallyfold_ingest::{Original, ask_holder};
use tallyfold_ledger::Ledger;
use tallyfold_model::{
    Code, Entry, Error, NodeId, PartitionId, Result, Shard, Snapshot, Span, Table, TableId,
    TimeSpan,
};
use tallyfold_net::Net;

use crate::{
    ETags, Location, Part, PartName, Position, StoredFile,
    manifest::column_changes,
    worker::{ListedBatch, WritePart},
};

/// A part ends with the batch that takes it past one of these. Its worker may end it sooner.
const PART_ROWS: u64 = 4 << 20;
const PART_BATCHES: usize = 8192;
/// A file is made in memory.
const PART_BYTES: usize = 32 << 20;
/// A restore of a keyed table holds a part of each shard at once, which may take so much in all.
const MERGED_BYTES: usize = 512 << 20;

/// Asks for the next part of one shard. It is safe to repeat.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartRequest {
    /// Where the backup goes.
    pub location: Location,
    /// The snapshot of the [`Inventory`](crate::Inventory).
    pub snapshot: Snapshot,
    /// The table's name in that inventory.
    pub table_name: String,
    /// The shard.
    pub shard: Shard,
    /// Where the shard's last part has ended.
    pub after: Position,
    /// Files that may be this part already. They end at one position, which the part will not pass.
    pub existing: Vec<StoredFile>,
    /// That of the manifest which this backup will write.
    #[serde(default)]
    pub generation: u64,
    /// See [`PartName::has_all_versions`]. It needs version 12.
    #[serde(
        default,
        with = "tallyfold_model::since_v12",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub has_all_versions: bool,
}

/// What came of a [`PartRequest`].
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartReply {
    /// A worker has written it.
    Written(Part),
    /// One of the existing files is still right.
    Kept(Part),
    /// No batch is left before the end of the existing files, or of the snapshot if there are none.
    NoBatches,
    /// The part that the last manifest lists with this file is still right, and has not been read.
    Unchanged(PartName),
    /// A part that was written or kept, with what a bucket has called the very bytes that were moved.
    Tagged(Box<PartReply>, ETags),
}

impl PartReply {
    /// Gives its part the times of those of some batches that it has.
    fn note_times(&mut self, batches: &[ListedBatch]) {
        match self {
            Self::Written(part) | Self::Kept(part) => {
                let entries = batches.iter().map(|batch| &batch.entry);
                let own = entries.take_while(|entry| Position::of(entry) <= part.file.through);
                part.times = own.filter_map(|entry| entry.zone_map.times).reduce(TimeSpan::hull);
            }
            Self::Tagged(reply, _) => reply.note_times(batches),
            Self::NoBatches | Self::Unchanged(_) => {}
        }
    }
}

/// Serves `tallyfold backup`, on a gateway. Cheap to clone.
#[derive(Clone)]
pub struct Backups {
    net: Net,
    pub(crate) ledger: Ledger,
}

impl Backups {
    /// A service that goes by this replica of the ledger.
    pub fn new(net: Net, ledger: Ledger) -> Self {
        Self { net, ledger }
    }

    /// Has a worker write a part. `Expired` if the snapshot can no longer be backed up.
    pub async fn write_part(&self, mut request: PartRequest) -> Result<PartReply> {
        let PartRequest { snapshot, shard, .. } = request;
        if self.ledger.applied() < snapshot && self.ledger.newest().await? < snapshot {
            return Err(Error::new(Code::BadRequest, format!("there is no snapshot {snapshot}")));
        }
        let mut entries = self.entries_of(&request).await?;
        // So many batches may have come during the backup that its snapshot's epochs are outlined.
        self.ledger.recall(shard.table, snapshot).await?;
        let statuses = self.ledger.shards(shard.table, snapshot)?;
        // Neither listing has what has expired, so this check must come after both.
        let table = self.table_at(shard.table, snapshot)?;
        end_at_column_change(&table, &mut entries, &mut request.existing);
        let status = statuses.into_iter().find(|status| status.partition == shard.partition);
        let (Some(first), Some(status)) = (entries.first(), status) else {
            return Ok(PartReply::NoBatches);
        };
        let removals = self.ledger.removals(shard.table);
        let since_first = Span { after: Snapshot(first.snapshot.0 - 1), through: snapshot };
        let removed = removals.batches(shard.partition, since_first).await?;
        let state = removals.state().unwrap_or_default();
        // Tombstones expire with their batches, and an erasure forgets deletions.
        self.table_at(shard.table, snapshot)?;
        let listed = |entry: Entry| ListedBatch {
            original: Original::of(&entry, removed.replacement_of(&entry)),
            entry,
        };
        let batches = entries.into_iter().map(listed).collect();
        let open_at_once = if table.is_keyed() { self.ledger.layout().partitions.len() } else { 1 };
        let most_bytes = (MERGED_BYTES / open_at_once.max(1)).min(PART_BYTES);
        let task = WritePart { request, table, status, removals: state, batches, most_bytes };

        let mut failure = Error::unavailable("it has no holder");
        for holder in self.holders(shard.partition) {
            match ask_holder(&self.net, holder, &task, task.request.location.part_timeout()).await {
                Ok(mut reply) => {
                    reply.note_times(&task.batches);
                    return Ok(reply);
                }
                Err(error) if error.code == Code::BadRequest => return Err(error.at(holder)),
                Err(error) => failure = Error::unavailable(format!("{holder}: {}", error.message)),
            }
        }
        Err(failure.at(format_args!("partition {}", shard.partition)))
    }

    /// The table, unless it no longer has every batch of the snapshot.
    pub(crate) fn table_at(&self, id: TableId, snapshot: Snapshot) -> Result<Table> {
        let catalog = self.ledger.catalog();
        let dropped = || Error::new(Code::Expired, "a table has been dropped since the snapshot");
        let table = catalog.tables.get(&id).ok_or_else(dropped)?;
        if table.real_losses().any(|loss| snapshot < loss.snapshot()) {
            return Err(overtaken(table, "a loss"));
        }
        if table.losses.iter().any(|other| snapshot < other.snapshot()) {
            return Err(overtaken(table, "the correction of a replica, or a longer retention"));
        }
        if snapshot < self.ledger.removals(id).erasing()
            || !self.ledger.lost(id, Span::through(snapshot))?.is_empty()
        {
            return Err(overtaken(table, "an expiry or an erasure"));
        }
        Ok(Table::clone(table))
    }

    /// The batches that the part may have, in the order of their positions.
    async fn entries_of(&self, request: &PartRequest) -> Result<Vec<Entry>> {
        let PartRequest { snapshot, shard, after, .. } = *request;
        let ends = request.existing.iter().map(|file| file.name.through);
        let end = ends.fold(Position::end_of(snapshot), Position::min);
        let mut span =
            Span { after: Snapshot(after.snapshot.0.saturating_sub(1)), through: end.snapshot };
        let mut entries = Vec::new();
        let mut rows = 0;
        while !span.is_empty() {
            let mut page = self.ledger.entries(shard, span, PART_BATCHES).await?;
            page.sort_unstable_by_key(Position::of);
            let Some(last) = page.last() else { break };
            span.after = last.snapshot;
            page.retain(|entry| after < Position::of(entry) && Position::of(entry) <= end);
            for entry in page {
                rows += u64::from(entry.rows);
                entries.push(entry);
                if rows >= PART_ROWS || entries.len() == PART_BATCHES {
                    return Ok(entries);
                }
            }
        }
        Ok(entries)
    }

    /// Those that answer come first. Each partition begins with another, which spreads the work.
    fn holders(&self, partition: PartitionId) -> Vec<NodeId> {
        let layout = self.ledger.layout();
        let holders = layout.partitions.get(&partition).into_iter().flat_map(|it| it.holders());
        let mut holders = Vec::from_iter(holders);
        let first = partition.0 as usize % holders.len().max(1);
        holders.rotate_left(first);
        holders.sort_by_cached_key(|&holder| self.net.is_suspect(holder));
        holders
    }
}

/// Leaves a part only the batches that were saved under the same columns as its first, and only
/// those existing files that end among them. The snapshot of a change may have batches from both
/// sides of it, and so has parts of its own.
fn end_at_column_change(table: &Table, entries: &mut Vec<Entry>, existing: &mut Vec<StoredFile>) {
    let Some(first) = entries.first().map(|entry| entry.snapshot) else { return };
    let mut ends = column_changes(table).flat_map(|(at, _)| [at, Snapshot(at.0 + 1)]);
    if let Some(end) = ends.find(|&end| first < end) {
        entries.retain(|entry| entry.snapshot < end);
        existing.retain(|file| file.name.through.snapshot < end);
    }
}

fn overtaken(table: &Table, cause: &str) -> Error {
    let name = &table.spec.name;
    Error::new(Code::Expired, format!("{cause} has changed the table {name:?} since the snapshot"))
}
