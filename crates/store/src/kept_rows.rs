//! Makes tiles of the superseded rows that are still [in memory](crate::superseded). It blocks.

use std::ptr;

use arrow::{array::RecordBatch, compute::interleave_record_batch};
use hashbrown::HashMap;
use tallyfold_codec::{BlockReader, Tile, Writer};
use tallyfold_model::{Error, Result};

use crate::{blocks::Request, superseded::HeldMarks};

/// The kept rows that count at a request's snapshot, and not at the other one of its delta.
pub fn tiles_of(request: &Request) -> Result<Vec<Tile>> {
    let Request { shard, selection, schema, columns, conditions, .. } = request;
    let needs = selection.needs();
    let mut kept = Vec::from_iter(selection.delta.iter().flat_map(|delta| &delta.changed.kept));
    kept.sort_unstable_by_key(|row| (row.batch, row.key));
    kept.dedup_by_key(|row| (row.batch, row.key));
    let mut ceased = Vec::new();
    // The marks have the last word where a row may have been revived, or marked twice.
    for own in kept.chunk_by(|a, b| a.batch == b.batch) {
        let keys = Vec::from_iter(own.iter().filter(|row| !row.is_certain).map(|row| row.key));
        let (list, held) = (&shard.folder.superseded, &mut HeldMarks::of(&keys));
        ceased.extend(own.iter().copied().filter(|row| row.is_certain));
        for &row in own.iter().filter(|row| !row.is_certain) {
            let (marks, _) = list.marks_of_key((row.batch, row.key), Some(needs), held)?;
            let holds_at = |at| marks.iter().any(|mark| mark.holds_at(at));
            ceased.extend((!holds_at(needs.first) && holds_at(needs.last)).then_some(row));
        }
    }
    // Rows that were kept before an `ADD COLUMN` are narrower.
    ceased.sort_by_key(|row| row.values.num_columns());
    let mut tiles = Vec::new();
    for alike in ceased.chunk_by(|a, b| a.values.num_columns() == b.values.num_columns()) {
        let rows = gathered(alike.iter().map(|row| (&*row.values, row.row)))?;
        let mut copy = Writer::unsent();
        copy.rows(&rows)?;
        let block = BlockReader::of_copy(copy.into_bytes().into(), alike.len(), schema, columns)?;
        tiles.extend(Tile::all_of(&block, None, conditions)?);
    }
    Ok(tiles)
}

/// One row of each of at least one batch, all of which have the same columns.
pub fn gathered<'a>(rows: impl Iterator<Item = (&'a RecordBatch, usize)>) -> Result<RecordBatch> {
    // Each batch that is listed costs as much as many rows, and most rows are of the same few.
    let (mut batches, mut listed) = (Vec::new(), HashMap::new());
    let place = |(batch, row): (&'a RecordBatch, usize)| {
        let at = listed.entry(ptr::from_ref(batch)).or_insert_with(|| {
            batches.push(batch);
            batches.len() - 1
        });
        (*at, row)
    };
    let places = Vec::from_iter(rows.map(place));
    interleave_record_batch(&batches, &places).map_err(|error| Error::corrupt(error.to_string()))
}
