//! What a scan has yet to read, in parts that several threads can read side by side.
//!
//! The parts, or *morsels*, wait in one queue. A reader takes the first. If that is a segment or a
//! unit, it opens it and puts what is in it at the front of the queue, until the first is a tile.
//! So each row is read once, few files are open, and nobody has a share that others must wait for.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tallyfold_codec::Tile;
use tallyfold_model::{Error, Result};

use crate::{
    batch::Batch,
    blocks::{Request, UnitToRead},
    coalesced::{Run, take_runs},
    kept_rows,
    log::Place,
    logged_keys::named_values,
    masks::UnmaskedTile,
    segment_handle::Segment,
    shard::Selected,
};

enum Morsel {
    Segment(Arc<Segment>),
    Unit(UnitToRead),
    Logged(Batch, Place),
    Run(Run),
    /// Batches in the log, which are read only if their entries verify to have hidden some rows.
    PassedOver(Vec<(Batch, Place)>),
    /// The superseded rows that a delta has in memory.
    Kept,
    /// A column whose values in the log are to be indexed for later lookups, and the hashes of those of this one.
    Unindexed(usize, Vec<u64>),
    Unmasked(Box<UnmaskedTile>),
    Tile(Box<Tile>),
    Failure(Error),
}

/// What a scan has yet to read. Clones share it.
#[derive(Clone)]
pub struct Morsels {
    /// `None` if all the morsels are tiles.
    request: Option<Arc<Request>>,
    queue: Arc<Mutex<VecDeque<Morsel>>>,
    most_rows: u64,
    is_backwards: bool,
}

impl FromIterator<Result<Tile>> for Morsels {
    fn from_iter<All: IntoIterator<Item = Result<Tile>>>(tiles: All) -> Self {
        let morsel =
            |tile: Result<Tile>| tile.map_or_else(Morsel::Failure, |it| Morsel::Tile(it.into()));
        Self::of(None, tiles.into_iter().map(morsel).collect())
    }
}

impl Morsels {
    pub(crate) fn new(request: Request, selected: Selected) -> Self {
        let Selected { segments, mut logged, passed_over } = selected;
        // A scan of only the newest batches is not repeated.
        let is_whole = request.selection.is_of_all_history();
        let runs = if is_whole { take_runs(&request, &mut logged) } else { Vec::new() };
        let logged = logged.into_iter().map(|(batch, place)| Morsel::Logged(batch, place));
        let logged = runs.into_iter().map(Morsel::Run).chain(logged);
        let rest = (!passed_over.is_empty()).then_some(Morsel::PassedOver(passed_over));
        let has_kept_rows = request.selection.delta.iter().any(|it| !it.changed.kept.is_empty());
        let rest = rest.into_iter().chain(has_kept_rows.then_some(Morsel::Kept));
        let named = named_values(&request.conditions, &request.schema).filter(|_| is_whole);
        let rest =
            rest.chain(named.map(|(column, hashes)| Morsel::Unindexed(column, hashes.to_vec())));
        let queue = segments.into_iter().map(Morsel::Segment).chain(logged).chain(rest).collect();
        Self::of(Some(Arc::new(request)), queue)
    }

    fn of(request: Option<Arc<Request>>, queue: VecDeque<Morsel>) -> Self {
        let rows = queue.iter().map(|morsel| match morsel {
            Morsel::Segment(segment) => segment.metadata.weight,
            Morsel::Logged(batch, _) => batch.rows.into(),
            Morsel::Run(run) => run.iter().map(|(batch, _)| u64::from(batch.rows)).sum(),
            Morsel::Tile(tile) => tile.rows() as u64,
            Morsel::Unit(_)
            | Morsel::Kept
            | Morsel::Unindexed(..)
            | Morsel::Unmasked(_)
            | Morsel::PassedOver(_)
            | Morsel::Failure(_) => 0,
        });
        Self {
            most_rows: rows.fold(0, u64::saturating_add),
            is_backwards: false,
            request,
            queue: Arc::new(Mutex::new(queue)),
        }
    }

    /// The same scan, which if so begins with what was stored last. Nothing must have been read yet.
    pub fn backwards_if(self, is_backwards: bool) -> Self {
        if is_backwards {
            self.queue.lock().make_contiguous().reverse();
        }
        Self { is_backwards, ..self }
    }

    /// At most how many rows the scan had to read when it began. Wide rows count more than once.
    pub fn most_rows(&self) -> u64 {
        self.most_rows
    }

    /// How many are in nobody's hand.
    pub fn waiting(&self) -> usize {
        self.queue.lock().len()
    }

    /// The next tile, unless no morsel is waiting. It blocks. After an error, here or in reading a
    /// tile, the scan lacks rows for good.
    pub fn next_tile(&self) -> Result<Option<Tile>> {
        self.next_tile_if(|_| true)
    }

    /// The same for a reader that must make space first. Before any rows are unpacked, `fits` is
    /// told about how many bytes they will take. If it says no, there is no tile for now, and none
    /// is kept.
    pub fn next_tile_if(&self, mut fits: impl FnMut(usize) -> bool) -> Result<Option<Tile>> {
        loop {
            let Some(morsel) = self.queue.lock().pop_front() else { return Ok(None) };
            let request = || self.request.as_ref().expect("only a request makes such morsels");
            let blocks = match morsel {
                Morsel::Tile(tile) => return Ok(Some(*tile)),
                Morsel::Failure(error) => return Err(error),
                Morsel::Segment(segment) => {
                    self.put_first(
                        request().units_of(&segment)?.into_iter().map(Morsel::Unit).collect(),
                    );
                    continue;
                }
                Morsel::Kept => {
                    let tiles = kept_rows::tiles_of(request())?.into_iter();
                    self.put_first(tiles.map(|tile| Morsel::Tile(tile.into())).collect());
                    continue;
                }
                Morsel::Unindexed(column, hashes) => {
                    let Request { shard, schema, selection, .. } = &**request();
                    // The scan has its rows, whatever is amiss with those that it did not need.
                    shard.index_logged_keys((column, &hashes), schema, selection).ok();
                    continue;
                }
                Morsel::Unmasked(tile) => match tile.masked()? {
                    None => continue,
                    masked => return Ok(masked),
                },
                Morsel::PassedOver(batches) => {
                    for (batch, place) in batches {
                        if let Some(batch) = request().narrowed(&batch, &place)? {
                            self.put_first(vec![Morsel::Logged(batch, place)]);
                        }
                    }
                    continue;
                }
                Morsel::Run(ref run) if let Some(block) = request().open_run(run)? => vec![block],
                Morsel::Run(run) => {
                    self.put_first(run.into_iter().map(|it| Morsel::Logged(it.0, it.1)).collect());
                    continue;
                }
                Morsel::Unit(ref unit) => request().open_unit(unit)?,
                Morsel::Logged(ref batch, ref place) => {
                    Vec::from_iter(request().open_logged(batch, place)?)
                }
            };
            let mut tiles = Vec::new();
            for block in blocks {
                tiles.extend(UnmaskedTile::all_of(request(), block)?);
            }
            if !tiles.iter().map(|it| it.tile.unpacked_bytes()).max().is_none_or(&mut fits) {
                self.put_first(vec![morsel]);
                return Ok(None);
            }
            self.put_first(tiles.into_iter().map(|tile| Morsel::Unmasked(tile.into())).collect());
        }
    }

    fn put_first(&self, mut morsels: Vec<Morsel>) {
        if self.is_backwards {
            morsels.reverse();
        }
        let mut queue = self.queue.lock();
        morsels.into_iter().rev().for_each(|morsel| queue.push_front(morsel));
    }

    /// Leaves the rest of a tile to the next reader.
    pub fn put_back(&self, tile: Tile) {
        self.queue.lock().push_front(Morsel::Tile(tile.into()));
    }
}
