//! The rows of a tile that do not count, by their positions.
//!
//! The predicates of [`deletions`] are tried on a tile once, and their rows are cached. So are a keyed table's [`losers`],
//! which are looked up by their keys. Either way the tile is given a mask, and its reader sees only the rows
//! that count. Its totals are mended by a [`patch`].

mod any_of;
mod deletions;
mod losers;
mod patch;

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use arrow::{array::ArrayRef, datatypes::Field};
use roaring::RoaringBitmap;
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, Span, TimeSpan};

pub use self::deletions::deleted;
use self::patch::CachedPatch;
use crate::{
    blocks::{OpenBlock, Request},
    key_lookup::KeyLookup,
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
        let later = Span { after: as_of, through: *not_at };
        let mut deleted = deleted(&self.request, &self.block, tile, later)?;
        let (mut superseded, mut outranked) = (RoaringBitmap::new(), RoaringBitmap::new());
        self.each_of_read_rows(tile, |marks| {
            if !deleted.is_empty() {
                deleted -= marks.superseded(as_of, None)? | marks.superseded(*not_at, None)?;
            }
            // The other batches have their superseded rows in memory.
            let own = marks.rows(|batch, marks| match changed.must_open(batch) {
                true => marks.superseded(*not_at, Some(as_of)),
                false => Vec::new(),
            })?;
            if !deleted.is_empty() || !own.is_empty() {
                outranked |= marks.outranked()?;
            }
            superseded |= own;
            Ok(())
        })?;
        let mut rows = deleted | superseded;
        if !rows.is_empty() {
            rows -= self.deleted(tile)? | outranked;
        }
        Ok(rows)
    }

    fn deleted(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let last = self.as_of().max(self.request.selection.erased);
        deleted(&self.request, &self.block, tile, Span::through(last))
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
