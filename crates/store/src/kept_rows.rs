//! Makes tiles of the superseded rows that are still [in memory](crate::superseded::KeptRow). It blocks.

use arrow::{array::RecordBatch, compute::interleave_record_batch};
use tallyfold_codec::{BlockReader, Tile, Writer};
use tallyfold_model::{Error, Result};

use crate::{blocks::Request, superseded::KeptRow};

/// The kept rows that count at a request's snapshot, and not at the other one of its delta.
pub fn tiles_of(request: &Request) -> Result<Vec<Tile>> {
    let Request { shard, selection, schema, columns, conditions, .. } = request;
    let needs = selection.needs();
    let mut kept = Vec::from_iter(selection.delta.iter().flat_map(|delta| &delta.changed.kept));
    kept.sort_by_key(|row| (row.batch, row.key));
    kept.dedup_by_key(|row| (row.batch, row.key));
    let mut ceased = Vec::new();
    // The marks have the last word, since a row may have been revived, or marked twice.
    for own in kept.chunk_by(|a, b| a.batch == b.batch) {
        let Some(marks) = shard.folder.superseded.marks_of(own[0].batch, Some(needs))? else {
            continue;
        };
        let holds_at = |row: &KeptRow, at| marks.of_key(row.key).any(|mark| mark.holds_at(at));
        ceased.extend(
            own.iter()
                .copied()
                .filter(|row| !holds_at(row, needs.first) && holds_at(row, needs.last)),
        );
    }
    // Rows that were kept before an `ADD COLUMN` are narrower.
    ceased.sort_by_key(|row| row.values.num_columns());
    let mut tiles = Vec::new();
    for alike in ceased.chunk_by(|a, b| a.values.num_columns() == b.values.num_columns()) {
        let rows = gathered(alike.iter().map(|row| (&*row.values, row.row)))?;
        let mut copy = Writer::for_scans();
        copy.rows(&rows)?;
        let block = BlockReader::of_copy(copy.into_bytes().into(), alike.len(), schema, columns)?;
        tiles.extend(Tile::all_of(&block, None, conditions)?);
    }
    Ok(tiles)
}

/// One row of each of at least one batch, all of which have the same columns.
pub fn gathered<'a>(rows: impl Iterator<Item = (&'a RecordBatch, usize)>) -> Result<RecordBatch> {
    let (batches, places): (Vec<_>, Vec<_>) =
        rows.enumerate().map(|(at, (rows, row))| (rows, (at, row))).unzip();
    interleave_record_batch(&batches, &places).map_err(|error| Error::corrupt(error.to_string()))
}
