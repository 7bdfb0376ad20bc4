//! The rows of a tile that do not count, by their positions.
//!
//! A deletion's predicate is tried on a tile once, and its rows are cached. Superseded rows are looked up
//! by their keys. Either way the tile is given a mask, and its reader sees only the rows that count.

use std::{cell::OnceCell, collections::BTreeSet, ops::Range, sync::Arc};

use arrow::{array::ArrayRef, datatypes::Field};
use hashbrown::HashSet;
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, TimeSpan};

use crate::{
    batch::Position,
    blocks::{OpenBlock, Request},
    cache::Subject,
    key::{Key, fingerprints},
    key_lookup::{Hit, KeyLookup},
    removed::{Filter, row_by_row},
    selection::{Delta, Role},
    superseded::BatchMarks,
};

/// Rows whose every column must be read are taken so many at a time.
const WIDE_SLICE_ROWS: usize = 1024;

/// Makes the masks of one block's tiles.
pub struct Masks {
    request: Arc<Request>,
    block: OpenBlock,
    /// For each batch, its marks if it has any and is read.
    marks: Vec<Option<Arc<BatchMarks>>>,
    lookup: KeyLookup,
}

/// A tile that may have rows which do not count.
pub struct UnmaskedTile {
    pub tile: Tile,
    masks: Option<(Arc<Masks>, Role)>,
}

impl UnmaskedTile {
    /// The tiles of a block that may have rows for a request.
    pub fn all_of(request: &Arc<Request>, block: OpenBlock) -> Result<Vec<Self>> {
        let Request { selection, schema, shard, .. } = &**request;
        // The column and the watermark by which a snapshot's batches have lost rows of this block.
        let cut = |saved| {
            let watermark = selection.watermarks.of(saved);
            let has_expired_rows = block.times.is_some_and(|it| it.first < watermark.0);
            selection.expiry_column.filter(|_| has_expired_rows).map(|column| (column, watermark))
        };
        let conditions = |cut: Option<(usize, _)>| {
            let retained = cut.map(|(column, at)| retained(schema.field(column), column, at));
            Vec::from_iter(retained.into_iter().chain(request.conditions.iter().cloned()))
        };
        let Some(batches) = &block.batches else {
            let tiles = Tile::all_of(&block.reader, None, &conditions(cut(Snapshot(u64::MAX))))?;
            return Ok(tiles.into_iter().map(|tile| Self { tile, masks: None }).collect());
        };
        let (mut tiles, mut cuts) = (Vec::new(), BTreeSet::new());
        cuts.extend(batches.iter().map(|(batch, _)| cut(batch.snapshot)));
        for (shared, role) in cuts.into_iter().flat_map(|it| [(it, Role::All), (it, Role::Changed)])
        {
            let is_wanted = batches.iter().map(|it| it.1 == role && cut(it.0.snapshot) == shared);
            let is_wanted = Vec::from_iter(is_wanted);
            if is_wanted.contains(&true) {
                let own = Tile::all_of(&block.reader, Some(&is_wanted), &conditions(shared))?;
                tiles.extend(own.into_iter().map(|tile| (tile, role)));
            }
        }
        let mut marks = vec![None; batches.len()];
        if selection.key.is_some() {
            let mut is_read = vec![false; batches.len()];
            tiles.iter().flat_map(|it| it.0.batches()).for_each(|&at| is_read[at as usize] = true);
            for (at, (batch, role)) in batches.iter().enumerate() {
                if is_read[at] && *role != Role::None {
                    marks[at] = shard
                        .folder
                        .superseded
                        .marks_of(batch.position(), Some(selection.needs()))?;
                }
            }
        }
        let lookup = KeyLookup::new(&shard.folder, block.id);
        let masks = Arc::new(Masks { request: request.clone(), block, marks, lookup });
        Ok(tiles
            .into_iter()
            .map(|(tile, role)| Self { tile, masks: Some((masks.clone(), role)) })
            .collect())
    }

    /// The tile with just the rows that its request is about, unless it has none.
    pub fn masked(self) -> Result<Option<Tile>> {
        let Self { tile, masks } = self;
        Ok(match masks {
            None => Some(tile),
            Some((masks, Role::Changed)) => {
                let rows = masks.changed(&tile)?;
                tile.only(&ranges(&rows))
            }
            Some((masks, _)) => {
                let rows = masks.superseded(&tile, masks.as_of())? | masks.void(&tile)?;
                tile.without(ranges(&rows))
            }
        })
    }
}

impl Masks {
    fn as_of(&self) -> Snapshot {
        self.request.selection.as_of.unwrap_or_default()
    }

    /// The rows that count at the selection's snapshot, and not at the other one of its delta.
    fn changed(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let as_of = self.as_of();
        let Some(Delta { not_at, changed, .. }) = &self.request.selection.delta else {
            return Ok(RoaringBitmap::new());
        };
        let mut rows = deleted(&self.request, &self.block, tile, |it| as_of < it)?;
        if !rows.is_empty() {
            rows -= self.superseded(tile, as_of)? | self.superseded(tile, *not_at)?;
        }
        // The other batches have their superseded rows in memory.
        let differing = |batch, marks: &BatchMarks| match changed.must_open(batch) {
            true => marks.superseded(*not_at, Some(as_of)),
            false => Vec::new(),
        };
        rows.extend(self.find(tile, differing)?.iter().map(|hit| hit.row));
        if !rows.is_empty() {
            rows -= self.void(tile)?;
        }
        Ok(rows)
    }

    /// The rows that are deleted, or that another row of their own batch outranks.
    fn void(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let last = self.as_of().max(self.request.selection.erased);
        Ok(deleted(&self.request, &self.block, tile, |it| it <= last)? | self.outranked(tile)?)
    }

    fn superseded(&self, tile: &Tile, at: Snapshot) -> Result<RoaringBitmap> {
        let hits = self.find(tile, |_, marks| marks.superseded(at, None))?;
        Ok(hits.iter().map(|hit| hit.row).collect())
    }

    fn find(
        &self,
        tile: &Tile,
        keys: impl Fn(Position, &BatchMarks) -> Vec<Key>,
    ) -> Result<Vec<Hit>> {
        let Some(columns) = &self.request.selection.key else { return Ok(Vec::new()) };
        let batches = self.block.batches.as_deref().unwrap_or_default();
        // A lookup reads one series, and the marks of the others would mask nothing.
        let conditions = self.request.conditions.iter();
        let range = conditions
            .filter(|it| columns.integer.is_some_and(|column| it.test.columns() == [column]))
            .find_map(|it| it.range.as_ref());
        let is_read = |key: &Key| range.is_none_or(|it| it.contains(&(key.series.low as i64)));
        let wanted = vec![OnceCell::new(); self.marks.len()];
        self.lookup.find(tile, columns, |batch| match &self.marks[batch] {
            Some(marks) => wanted[batch].get_or_init(|| {
                let mut keys = keys(batches[batch].0.position(), marks);
                keys.retain(is_read);
                keys
            }),
            None => &[],
        })
    }

    /// All the rows with a key that their batch repeats, but for one winner of each.
    fn outranked(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let hits = self.find(tile, |_, marks| marks.repeats.iter().map(|it| it.key).collect())?;
        let mut rows = RoaringBitmap::from_iter(hits.iter().map(|hit| hit.row));
        if rows.is_empty() {
            return Ok(rows);
        }
        let mut repeated = tile.reopened(None, &[])?.and_then(|tile| tile.only(&ranges(&rows)));
        let (mut hits, mut won) = (hits.into_iter(), HashSet::new());
        while let Some(tile) = repeated.as_mut().filter(|tile| !tile.is_finished()) {
            let slice = tile.next_slice(WIDE_SLICE_ROWS)?;
            let columns = (0..self.block.reader.columns()).map(|at| slice.column(at, None));
            let values = fingerprints(&columns.collect::<Result<Vec<_>>>()?, slice.rows());
            for (values, hit) in values.into_iter().zip(&mut hits) {
                let winner = self.marks[hit.batch].as_ref().and_then(|it| it.winner_of(hit.key));
                if winner == Some(values) && won.insert((hit.batch, hit.key)) {
                    rows.remove(hit.row);
                }
            }
        }
        Ok(rows)
    }
}

/// The condition that a row has not expired by its own time. One without a time stays with its batch.
fn retained(field: &Field, column: usize, watermark: RetentionWatermark) -> Condition {
    if field.is_nullable() {
        let spares =
            move |columns: Vec<ArrayRef>, _| Ok(Arc::new(watermark.spares(&columns[0])) as _);
        return Condition::new(Expression::new(vec![column], spares));
    }
    Condition::during(field.data_type(), column, TimeSpan { first: watermark.0, ..TimeSpan::ALL })
}

/// The rows of a tile that the deletions of certain snapshots have taken.
pub fn deleted(
    request: &Request,
    block: &OpenBlock,
    tile: &Tile,
    applies: impl Fn(Snapshot) -> bool,
) -> Result<RoaringBitmap> {
    let folder = &request.shard.folder;
    let mut rows = RoaringBitmap::new();
    for filter in block.filters.iter().filter(|filter| applies(filter.snapshot())) {
        let subject = (folder.shard, Subject::DeletedRows(filter.id(), block.id, tile.index()));
        rows |= &*folder.context.cache.get_or_make(subject, || {
            let rows = matching(filter, block, tile)?;
            let bytes = rows.serialized_size();
            Ok((rows, bytes))
        })?;
    }
    Ok(rows)
}

/// Tries a deletion on all the rows of a tile, whichever batches the scan wants, since others share the result.
fn matching(filter: &Filter, block: &OpenBlock, tile: &Tile) -> Result<RoaringBitmap> {
    let batches = block.batches.iter().flatten();
    let is_reached = Vec::from_iter(batches.map(|(batch, _)| batch.snapshot <= filter.through()));
    let mut matches = filter.matches()?;
    if is_reached.contains(&false) {
        matches = row_by_row(matches);
    }
    let mut rows = RoaringBitmap::new();
    let mut tile = tile.reopened(Some(&is_reached), &[matches])?;
    while let Some(tile) = tile.as_mut().filter(|tile| !tile.is_finished()) {
        for run in tile.next_slice(usize::MAX)?.positions()?.chunk_by(|a, b| a + 1 == *b) {
            rows.insert_range(run[0]..=run[run.len() - 1]);
        }
    }
    rows.optimize();
    Ok(rows)
}

pub fn ranges(rows: &RoaringBitmap) -> Vec<Range<u32>> {
    let mut rows = rows.iter();
    std::iter::from_fn(|| rows.next_range()).map(|run| *run.start()..run.end() + 1).collect()
}
