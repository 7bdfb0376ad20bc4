//! Restores a keyed table on all workers at once. Neither the command nor a gateway sees a row.
//!
//! 1. The command cuts the table's files into equal [slices](Slice), and asks a gateway for one [stretch](Stretch) of
//!    the ledger's order after another.
//! 2. Each slice is decoded by one worker, its *reader*. That keeps the pieces of batches in memory, and lists them.
//! 3. The gateway sorts the pieces, and deals the batches of a [run](tallyfold_ingest::RestoredRun) to workers of their
//!    producers' homes, which know the owners of their keys without asking.
//! 4. Such a worker fetches each batch's pieces from their readers, and copies it to its replicas.
//! 5. The gateway commits the run, while the next one is being copied.
//!
//! What a reader keeps is only a cache, so any worker can take over from another at any step.

mod catalog;
mod coordinator;
mod reader;
mod worker;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

pub use catalog::RestoredStates;
pub use coordinator::Restores;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Layout, NodeId, PartitionId, Snapshot, TableSpec};
pub use worker::RestoreWorker;

use crate::{BatchRecord, Location, Part, PartFile, Position};

/// Slices have about so many rows. Each reader downloads the whole file to verify it, so they are no smaller than need be.
const SLICE_ROWS: Range<u64> = 1 << 16..1 << 21;
/// A stretch lists no more files than this, unless the table has more shards.
const STRETCH_PARTS: usize = 1024;

/// One table of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    /// Where the backup is.
    pub location: Location,
    /// The table's declaration there.
    pub table: TableSpec,
    /// See [`crate::TableManifest::first_width`].
    pub first_width: usize,
}

/// The batches that begin within some rows of a file.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slice {
    /// The file.
    pub file: PartFile,
    rows: (u64, u64),
    /// The file's shard has no piece between this position and the file.
    after: Position,
    /// Which of the workers should read it, counting round.
    reader: usize,
}

impl Slice {
    /// Cuts some parts of one table so that each of so many workers gets the same number of rows. Parts that end
    /// sooner come first.
    pub fn all_of(parts: &[Part], workers: usize) -> Vec<Self> {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|part| part.file);
        let mut files = Vec::new();
        for shard in parts.chunk_by(|a, b| a.file.partition == b.file.partition) {
            let ends =
                [Position::default()].into_iter().chain(shard.iter().map(|it| it.file.through));
            files.extend(
                ends.zip(shard).flat_map(|(after, it)| it.files().map(move |it| (it, after))),
            );
        }
        files.sort_by_key(|(file, _)| file.name.through);
        let (all, workers) =
            (files.iter().map(|it| it.0.name.rows).sum::<u64>(), workers.max(1) as u64);
        let rounds = all.div_ceil(workers * SLICE_ROWS.end).max(1);
        let each = all.div_ceil(workers * rounds).max(SLICE_ROWS.start);
        let (mut slices, mut before) = (Vec::new(), 0);
        for (file, after) in files {
            let (first, last) = (before / each, (before + file.name.rows.saturating_sub(1)) / each);
            slices.extend((first..=last).map(|nth| {
                let end = if nth == last { u64::MAX } else { (nth + 1) * each - before };
                Self {
                    file,
                    rows: ((nth * each).saturating_sub(before), end),
                    after,
                    reader: nth as usize,
                }
            }));
            before += file.name.rows;
        }
        slices
    }

    /// Those of [all](Self::all_of) that the stretch after a position needs, and the snapshot with which that ends.
    /// It has enough to keep so many workers busy.
    pub fn of_stretch(
        all: &[Self],
        after: Position,
        workers: usize,
    ) -> Option<(Vec<Self>, Snapshot)> {
        let later = &all[all.partition_point(|it| it.file.name.through <= after)..];
        let shards = BTreeSet::from_iter(later.iter().map(|it| it.file.name.partition)).len();
        let firsts = later.iter().filter(|it| it.rows.0 == 0 && !it.file.is_superseded);
        let (mut rows, mut through) = (0, None);
        for (nth, first) in firsts.enumerate() {
            if shards <= nth && (workers as u64 * SLICE_ROWS.end <= rows || STRETCH_PARTS <= nth) {
                break;
            }
            rows += first.file.name.rows;
            through = Some(first.file.name.through.snapshot);
        }
        let through = through?;
        Some((later.iter().filter(|it| it.after.snapshot <= through).cloned().collect(), through))
    }
}

/// Asks that workers verify and decode some slices. The answer is an error if they cannot.
#[derive(Serialize, Deserialize)]
pub struct Check {
    /// Their table.
    pub source: Source,
    /// The slices.
    pub slices: Vec<Slice>,
}

/// Asks that some batches be saved, in their order and after all that the table has. It is safe to repeat.
#[derive(Serialize, Deserialize)]
pub struct Stretch {
    /// Where they are from.
    pub source: Source,
    /// The table that is being filled.
    pub into: String,
    /// They come after this position.
    pub after: Position,
    /// They end with this snapshot.
    pub through: Snapshot,
    /// All that have pieces of them.
    pub slices: Vec<Slice>,
    /// Whether the reply is to have the record of every batch.
    pub wants_all_records: bool,
    /// See [`crate::Manifest::regions_in`].
    #[serde(default)]
    pub regions: BTreeMap<PartitionId, String>,
}

/// What has been done of a [`Stretch`].
#[derive(Default, Serialize, Deserialize)]
pub struct StretchReply {
    /// How far it has come. A long one takes several requests.
    pub reached: Position,
    /// How many rows its batches had.
    pub rows: u64,
    /// How many of those had passed their retention.
    pub expired_rows: u64,
    /// The newest time in the batches that were left out for their age.
    pub expired_through: Option<i64>,
    /// Those of the batches that have lost rows, or of all.
    pub records: Vec<BatchRecord>,
}

/// The nodes that share the work, in an order that all gateways agree on.
pub(crate) fn workers(layout: &Layout) -> Vec<NodeId> {
    let members = layout.members.values().filter(|it| it.roles.worker && !it.retiring);
    members.map(|member| member.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(partition: u32, through: u64, rows: u64) -> Part {
        let file = format!("v{partition}-{through}.1.1-{rows}-{0:016x}-{0:016x}.parquet", 0);
        Part { file: file.parse().unwrap(), bytes: 1, superseded: None, times: None }
    }

    #[test]
    fn uneven_shards_give_each_worker_the_same_number_of_rows() {
        let parts =
            [part(0, 9, 3_500_000), part(1, 8, 0), part(2, 5, 700_000), part(2, 9, 600_000)];
        let mut rows = [0; 12];
        for Slice { file, rows: (first, end), reader, .. } in Slice::all_of(&parts, 12) {
            rows[reader % 12] += end.min(file.name.rows) - first;
        }
        assert_eq!(rows, [400_000; 12]);
    }

    #[test]
    fn a_stretch_has_every_file_that_reaches_into_it_and_no_other() {
        let mut parts = Vec::from_iter((1..=9).map(|nth| part(0, 10 * nth, 4_000_000)));
        parts.extend([part(1, 20, 5), part(1, 85, 5)]);
        let (all, mut after, mut stretches) =
            (Slice::all_of(&parts, 3), Position::default(), Vec::new());
        while let Some((slices, through)) = Slice::of_stretch(&all, after, 3) {
            let mut ends = Vec::from_iter(slices.iter().map(|it| it.file.name.through.snapshot.0));
            ends.dedup();
            stretches.push((through.0, ends));
            after = Position::end_of(through);
        }
        // The file after one that ends with the stretch's last snapshot may have more of that.
        let expected =
            [(20, vec![10, 20, 30, 85]), (40, vec![30, 40, 50, 85]), (60, vec![50, 60, 70, 85])];
        assert_eq!(stretches[..3], expected);
        assert_eq!(stretches[3..], [(80, vec![70, 80, 85, 90]), (90, vec![85, 90])]);
    }
}
