//! The rows of a tile that other rows with their keys have beaten.
//!
//! Finding one takes as long as scanning a hundred rows. So those of a whole tile are cached, and a later
//! scan looks only at the marks of the batches that have changed since.

use std::{
    cell::{LazyCell, OnceCell},
    ops::RangeInclusive,
    sync::Arc,
};

use hashbrown::HashSet;
use roaring::RoaringBitmap;
use tallyfold_codec::Tile;
use tallyfold_model::{Result, Snapshot};

use super::Masks;
use crate::{
    batch::{Position, Wanted},
    cache::{BlockId, Subject},
    key::{Key, fingerprints, times_of},
    key_lookup::Hit,
    selection::Role,
    superseded::{BatchMarks, Edition, Needs},
};

/// Rows whose every column must be read are taken so many at a time.
const WIDE_SLICE_ROWS: usize = 1024;
/// The losers of a smaller copy are found anew each time, and so are those of one that is read for being new.
const CACHED_COPY_ROWS: usize = 1024;
/// A read that names fewer than one in so many series of a block does not find the losers of the others,
const NARROW: usize = 32;
/// unless so many such reads have come before it.
const NARROW_READS_WORTH_ALL: u32 = 2;
/// A lookup makes the mask of a whole tile only if that may take at most about so many rounds.
const FEW_ROUNDS: usize = 8;

/// The losers of all the batches of a tile.
struct Losers {
    edition: Edition,
    /// No batch of the block is later.
    at: Snapshot,
    superseded: RoaringBitmap,
    outranked: RoaringBitmap,
}

/// Some marks of a batch, and the key at which its further ones start.
type Piece = (Option<Arc<BatchMarks>>, Option<Key>);

/// Some marks of a tile's batches.
pub struct TileMarks<'a> {
    masks: &'a Masks,
    tile: &'a Tile,
    by_batch: Vec<Option<Arc<BatchMarks>>>,
    /// Marks of other series than these are passed over.
    series: Option<&'a RangeInclusive<i64>>,
}

impl Masks {
    fn batches(&self) -> &[(Wanted, Role)] {
        self.block.batches.as_deref().unwrap_or_default()
    }

    /// The range that the request's conditions leave of the series key.
    fn named_series(&self) -> Option<&RangeInclusive<i64>> {
        let column = self.request.selection.key.as_ref()?.integer?;
        let conditions = self.request.conditions.iter();
        conditions.filter(|it| it.test.columns() == [column]).find_map(|it| it.range.as_ref())
    }

    fn has_timeless_key(&self) -> bool {
        self.request.selection.key.as_ref().is_some_and(|key| key.time.is_none())
    }

    /// At least those losers at the selection's snapshot that the request would read.
    pub(super) fn losers(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let (at, folder) = (self.as_of(), &self.request.shard.folder);
        if self.request.selection.key.is_none() {
            return Ok(RoaringBitmap::new());
        }
        let (cache, place) = (&folder.context.losers, (self.block.id, tile.index()));
        // The list may know nothing yet of a later batch.
        let is_later = |&batch: &u32| at < self.batches()[batch as usize].0.snapshot;
        let is_passing = matches!(self.block.id, BlockId::Copy(..))
            && (tile.rows() < CACHED_COPY_ROWS || !self.request.selection.is_of_all_history());
        if is_passing || tile.batches().iter().any(is_later) {
            return self.losers_of_read_rows(tile);
        }
        let subject = (folder.shard, Subject::Losers(place.0, place.1));
        let known = cache.get(&subject);
        let known = known.and_then(|known| Some((self.changed_batches(tile, &known)?, known)));
        let is_narrow =
            self.named_series().is_some() && tile.series() * NARROW < tile.series_in_block();
        // The mask of a very large batch takes many rounds, which a lookup of a few keys must not pay for.
        let held_rows = folder.context.config.held_rows();
        let is_few = |it: &RangeInclusive<i64>| it.end().abs_diff(*it.start()) < held_rows as u64;
        let is_lookup =
            tile.rows() / FEW_ROUNDS > held_rows && self.named_series().is_some_and(is_few);
        let reads = (folder.shard, Subject::NarrowReads(place.0, place.1));
        let losers = match known {
            Some((changed, known)) if changed.is_empty() => known,
            None if is_lookup && self.has_timeless_key() => return self.losers_of_read_rows(tile),
            None if (is_narrow || is_lookup)
                && !cache.is_worth_making(reads, NARROW_READS_WORTH_ALL)? =>
            {
                return self.losers_of_read_rows(tile);
            }
            known => {
                let mut losers = self.all_losers(tile, known)?;
                if losers.superseded.len() > tile.rows() as u64 / 16 {
                    losers.superseded.optimize();
                }
                let bytes =
                    losers.superseded.serialized_size() + losers.outranked.serialized_size();
                cache.insert(subject, losers, bytes)
            }
        };
        Ok(&losers.superseded | &losers.outranked)
    }

    fn losers_of_read_rows(&self, tile: &Tile) -> Result<RoaringBitmap> {
        let mut rows = RoaringBitmap::new();
        self.each_of_read_rows(tile, |marks| {
            rows |= marks.superseded(self.as_of(), None)? | marks.outranked()?;
            Ok(())
        })?;
        Ok(rows)
    }

    /// Those of a tile's batches whose losers may differ from some known ones, if the list can tell.
    fn changed_batches(&self, tile: &Tile, known: &Losers) -> Option<HashSet<Position>> {
        let list = &self.request.shard.folder.superseded;
        let batches = self.places_in(tile).map(|at| self.batches()[at].0.position());
        list.changed_batches(&known.edition, self.needs_between(known), batches)
    }

    fn needs_between(&self, known: &Losers) -> Needs {
        let (at, needs) = (self.as_of(), self.request.selection.needs());
        Needs { first: at.min(known.at), last: at.max(known.at), ..needs }
    }

    /// The place in the block of each batch of a tile, once. A batch has a further tick for each of its corrections.
    fn places_in(&self, tile: &Tile) -> impl Iterator<Item = usize> {
        let mut is_seen = vec![false; self.batches().len()];
        let places = tile.batches().iter().map(|&at| at as usize);
        places.filter(move |&at| !std::mem::replace(&mut is_seen[at], true))
    }

    /// The losers of a whole tile, which follow from those of another snapshot if its changes are known.
    fn all_losers(
        &self,
        tile: &Tile,
        known: Option<(HashSet<Position>, Arc<Losers>)>,
    ) -> Result<Losers> {
        let (at, list) = (self.as_of(), &self.request.shard.folder.superseded);
        let whole = tile.shared(None, &[])?;
        let tile = whole.as_ref().unwrap_or(tile);
        if let Some((changed, known)) = known {
            let (needs, mut superseded) = (self.needs_between(&known), known.superseded.clone());
            let first_piece = |batch: Wanted, _| match batch.position() {
                batch if !changed.contains(&batch) => Ok((None, None)),
                batch
                    if known.at < at
                        && let Some(added) = list.marks_added(batch, needs) =>
                {
                    Ok((Some(added.into()), None))
                }
                batch => self.piece_of(batch, Key::MIN),
            };
            self.each_round((tile, None), first_piece, |marks| {
                superseded -= marks.superseded(known.at, Some(at))?;
                superseded |= marks.superseded(at, Some(known.at))?;
                Ok(())
            })?;
            // Marks that have been rewritten meanwhile may no longer say what held at the other snapshot.
            if list.edition() == known.edition {
                let (edition, outranked) = (known.edition.clone(), known.outranked.clone());
                return Ok(Losers { edition, at, superseded, outranked });
            }
        }
        // The edition comes first, so that a rewrite of marks meanwhile makes it an old one.
        let (edition, (mut superseded, mut outranked)) = (list.edition(), Default::default());
        let first_piece = |batch: Wanted, _| self.piece_of(batch.position(), Key::MIN);
        self.each_round((tile, None), first_piece, |marks| {
            superseded |= marks.superseded(at, None)?;
            outranked |= marks.outranked()?;
            Ok(())
        })?;
        Ok(Losers { edition, at, superseded, outranked })
    }

    /// Visits the marks of the rows that the request reads, some at a time.
    pub(super) fn each_of_read_rows(
        &self,
        tile: &Tile,
        visit: impl FnMut(&TileMarks) -> Result<()>,
    ) -> Result<()> {
        let is_keyed = self.request.selection.key.is_some();
        let first_piece = |batch: Wanted, role| match is_keyed && role != Role::None {
            true => self.piece_of(batch.position(), Key::MIN),
            false => Ok((None, None)),
        };
        self.each_round((tile, self.named_series()), first_piece, visit)
    }

    fn piece_of(&self, batch: Position, key: Key) -> Result<Piece> {
        let needs = self.request.selection.needs();
        self.request.shard.folder.superseded.piece_of((batch, key), Some(needs))
    }

    /// Visits the marks of a tile's batches in rounds of a bounded size. All those of one row come together.
    fn each_round(
        &self,
        (tile, series): (&Tile, Option<&RangeInclusive<i64>>),
        first_piece: impl Fn(Wanted, Role) -> Result<Piece>,
        mut visit: impl FnMut(&TileMarks) -> Result<()>,
    ) -> Result<()> {
        let by_batch = vec![None; self.batches().len()];
        let (mut round, mut count) = (TileMarks { masks: self, tile, by_batch, series }, 0);
        let keys = LazyCell::new(|| self.keys_in(tile, series));
        for at in self.places_in(tile) {
            let (batch, role) = self.batches()[at];
            let (mut piece, mut next) = first_piece(batch, role)?;
            loop {
                count += piece.as_ref().map_or(0, |it| it.len());
                match (&mut round.by_batch[at], piece) {
                    (Some(marks), Some(piece)) => Arc::make_mut(marks).update(&piece),
                    (marks, piece) => *marks = marks.take().or(piece),
                }
                if count >= self.request.shard.folder.context.config.held_rows() {
                    visit(&round)?;
                    round.by_batch.fill(None);
                    count = 0;
                }
                let Some(key) = next.filter(|key| key <= keys.end()) else { break };
                (piece, next) = self.piece_of(batch.position(), key.max(*keys.start()))?;
            }
        }
        visit(&round)
    }

    /// A range that has the keys of a tile's rows, or of those of some series. A large batch lies in many tiles, each
    /// with some of its times.
    fn keys_in(&self, tile: &Tile, series: Option<&RangeInclusive<i64>>) -> RangeInclusive<Key> {
        if let Some(series) = series.filter(|_| self.has_timeless_key()) {
            let key = |&id: &i64| Key { time: 0, series: i128::from(id).into() };
            return key(series.start())..=key(series.end());
        }
        let column = self.request.selection.key.as_ref().and_then(|key| key.time);
        let times = column.and_then(|column| tile.by_tick(column).ok()?);
        let times = times.map_or(Vec::new(), |it| times_of(Some(it), tile.batches().len()));
        let first = times.iter().min().map_or(Key::MIN, |&time| Key { time, ..Key::MIN });
        first..=times.iter().max().map_or(Key::MAX, |&time| Key { time, ..Key::MAX })
    }
}

impl TileMarks<'_> {
    /// The rows that are superseded at one snapshot, but not at another if that is given.
    pub fn superseded(&self, at: Snapshot, but_not_at: Option<Snapshot>) -> Result<RoaringBitmap> {
        self.rows(|_, marks| marks.superseded(at, but_not_at))
    }

    /// The rows that each batch has of some of its marked keys.
    pub fn rows(&self, keys: impl Fn(Position, &BatchMarks) -> Vec<Key>) -> Result<RoaringBitmap> {
        Ok(self.find(keys)?.iter().map(|hit| hit.row).collect())
    }

    fn find(&self, keys: impl Fn(Position, &BatchMarks) -> Vec<Key>) -> Result<Vec<Hit>> {
        let key = self.masks.request.selection.key.as_ref();
        let has_marks = self.by_batch.iter().any(Option::is_some);
        let Some(columns) = key.filter(|_| has_marks) else { return Ok(Vec::new()) };
        let is_read =
            |key: &Key| self.series.is_none_or(|it| it.contains(&(key.series.low as i64)));
        let wanted = vec![OnceCell::new(); self.by_batch.len()];
        self.masks.lookup.find(self.tile, columns, |batch| match &self.by_batch[batch] {
            Some(marks) => wanted[batch].get_or_init(|| {
                let mut keys = keys(self.masks.batches()[batch].0.position(), marks);
                keys.retain(is_read);
                keys
            }),
            None => &[],
        })
    }

    /// All the rows with a key that their batch repeats, but for one winner of each.
    pub fn outranked(&self) -> Result<RoaringBitmap> {
        let hits = self.find(|_, marks| marks.repeats.iter().map(|it| it.key).collect())?;
        let mut rows = RoaringBitmap::from_iter(hits.iter().map(|hit| hit.row));
        if rows.is_empty() {
            return Ok(rows);
        }
        let whole = self.tile.reopened(None, &[])?;
        let mut repeated = whole.and_then(|tile| tile.only(&super::ranges(&rows)));
        let (mut hits, mut won) = (hits.into_iter(), HashSet::new());
        while let Some(tile) = repeated.as_mut().filter(|tile| !tile.is_finished()) {
            let slice = tile.next_slice(WIDE_SLICE_ROWS)?;
            let columns = (0..self.masks.block.reader.columns()).map(|at| slice.column(at, None));
            let values = fingerprints(&columns.collect::<Result<Vec<_>>>()?, slice.rows());
            for (values, hit) in values.into_iter().zip(&mut hits) {
                let winner = self.by_batch[hit.batch].as_ref().and_then(|it| it.winner_of(hit.key));
                if winner == Some(values) && won.insert((hit.batch, hit.key)) {
                    rows.remove(hit.row);
                }
            }
        }
        Ok(rows)
    }
}
