//! The rows of a tile that do not count, by their positions.
//!
//! A deletion's predicate is tried on a tile once, and its rows are cached. So are a keyed table's [`losers`],
//! which are looked up by their keys. Either way the tile is given a mask, and its reader sees only the rows
//! that count. Its totals are mended by a [`patch`].

mod losers;
mod patch;

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use arrow::{array::ArrayRef, datatypes::Field};
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, TimeSpan};

use self::patch::CachedPatch;
use crate::{
    blocks::{OpenBlock, Request},
    cache::Subject,
    key_lookup::KeyLookup,
    removed::{Filter, row_by_row},
    selection::{Delta, Role},
};

/// Makes the masks of one block's tiles.
pub struct Masks {
    request: Arc<Request>,
    block: OpenBlock,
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
        let lookup = KeyLookup::new(&shard.folder, block.id);
        let masks = Arc::new(Masks { request: request.clone(), block, lookup });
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
                let rows = masks.losers(&tile)? | masks.deleted(&tile)?;
                let place = (masks.block.id, tile.index());
                tile.without(CachedPatch::new(&masks.request.shard.folder, place, rows))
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
        let marks = self.marks_of_read_rows(tile)?;
        let mut rows = deleted(&self.request, &self.block, tile, |it| as_of < it)?;
        if !rows.is_empty() {
            rows -= marks.superseded(as_of, None)? | marks.superseded(*not_at, None)?;
        }
        // The other batches have their superseded rows in memory.
        rows |= marks.rows(|batch, marks| match changed.must_open(batch) {
            true => marks.superseded(*not_at, Some(as_of)),
            false => Vec::new(),
        })?;
        if !rows.is_empty() {
            rows -= self.deleted(tile)? | marks.outranked()?;
        }
        Ok(rows)
    }

    fn deleted(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let last = self.as_of().max(self.request.selection.erased);
        deleted(&self.request, &self.block, tile, |it| it <= last)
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
    // To ask for each range takes ten times as long as for each row, and pays only where rows are stored as runs.
    if rows.serialized_size() < rows.len() as usize {
        let mut rows = rows.iter();
        let runs = std::iter::from_fn(|| rows.next_range());
        return runs.map(|run| *run.start()..run.end() + 1).collect();
    }
    let mut ranges = Vec::<Range<u32>>::with_capacity(rows.len() as usize);
    let (mut rows, mut some) = (rows.iter(), [0; 256]);
    while let some @ [_, ..] = rows.next_many(&mut some) {
        some.iter().for_each(|&row| match ranges.last_mut() {
            Some(last) if last.end == row => last.end += 1,
            _ => ranges.push(row..row + 1),
        });
    }
    ranges
}
