//! The superseded list of a keyed shard: which stored rows do not count, and in which snapshots.
//!
//! A [`Mark`] names a row by its batch and its key, so it holds wherever that batch lies: in the log, in
//! any segment, fetched again or trimmed. Rows without a mark count, so a shard that is never corrected
//! has an empty list. Scans read it, and the [resolver](crate::resolver) changes it, unless another replica's
//! is [shipped](crate::shipping::IncomingMarks) to take its place.
//!
//! ```text
//! snapshots of the batches  0 ─────────────────────────────────────────▶
//! on disk, and cached         [ page     ][ page ][ page                 ]
//! in memory, and in the       ·   ·  ·      ··      ·   · ··· ······        recent marks
//! manifest
//! ```
//!
//! Corrections strike anywhere in history, so new marks gather in memory, and only the pages with the most
//! of them are written anew. All of it can be worked out again from rows, and is if any file is damaged.

mod changes;
mod files;
mod lag;
mod marks;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use arrow::array::RecordBatch;
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tallyfold_host::{is_out_of_descriptors, lock::Mutex};
use tallyfold_model::{Error, Generation, Result, Shard, Snapshot, Span, TimeSpan, ZoneMap};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use self::{changes::Changes, lag::Lag};
pub use self::{
    changes::{Change, Changed, Sign},
    files::{Checkpoint, FOLDER, HeldMarks},
    marks::{BatchMarks, Mark, Marks, Repeat},
};
use crate::{
    batch::{BatchRange, Position, last_of, positions},
    blobs::Blobs,
    context::StoreContext,
    effort::Effort,
    key::Key,
};

/// How far a list has been worked out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// It has taken in all batches and removals through this snapshot.
    pub through: Snapshot,
    /// It may be wrong about earlier snapshots, since it has passed over rows that were being erased.
    pub exact_from: Snapshot,
    /// It has no key of a row that was removed through this snapshot.
    pub erased: Snapshot,
    /// It does without the batches that were given up, and may lack the marks of expired rows.
    pub generation: Generation,
}

/// The snapshots of which a read asks whether rows count, and the generation that it reads.
#[derive(Clone, Copy)]
pub struct Needs {
    pub first: Snapshot,
    pub last: Snapshot,
    pub generation: Generation,
}

impl Progress {
    pub fn serves(&self, Needs { first, last, generation }: Needs) -> bool {
        self.exact_from <= first
            && last <= self.through
            && self.generation.last_loss == generation.last_loss
            && self.generation.watermark <= generation.watermark
    }
}

/// The marks of some batches in a row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// The hash of its file, if it has one.
    hash: Option<u64>,
    /// The times of its keys, the recent ones included. It is `None` if there are none.
    pub times: Option<TimeSpan>,
    /// The last snapshot that any of its marks speaks of.
    pub newest: Snapshot,
    /// No mark in its file speaks of a later one.
    #[serde(skip)]
    newest_in_file: Snapshot,
}

impl Page {
    fn include(&mut self, marks: &BatchMarks) {
        self.times = self.times.into_iter().chain(marks.times()).reduce(TimeSpan::hull);
        self.newest = self.newest.max(marks.newest());
    }
}

struct State {
    /// It is `None` until the files have been read, and once one is found damaged.
    progress: Option<Progress>,
    /// By the position after which each begins. The first begins after the empty snapshot.
    pages: BTreeMap<Position, Page>,
    recent: Marks,
    recent_bytes: usize,
    /// The last snapshot that each batch's recent marks speak of, which every scan asks for.
    newest_recent: HashMap<Position, Snapshot>,
    changes: Changes,
    edition: Edition,
}

/// Stays the same for as long as marks are only added to a list or ended, and none is dropped.
#[derive(Clone, Default)]
pub struct Edition(Arc<()>);

impl PartialEq for Edition {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl State {
    /// One without pages, whose last change was at this snapshot.
    fn new(context: &StoreContext, last_change: Snapshot) -> Self {
        let changes = Changes::after(last_change, context.kept_rows.clone());
        Self {
            progress: None,
            pages: BTreeMap::new(),
            recent: Marks::new(),
            recent_bytes: 0,
            newest_recent: HashMap::new(),
            changes,
            edition: Edition::default(),
        }
    }

    /// The pages with batches after a position, each with its range.
    fn pages_after(&self, after: Position) -> impl Iterator<Item = (BatchRange, Page)> {
        let first = self.pages.range(..=after).next_back().map_or(after, |it| *it.0);
        let ends = self.pages.range(first..).skip(1).map(|it| *it.0);
        let pages = self.pages.range(first..).zip(ends.chain([last_of(Snapshot(u64::MAX))]));
        let pages = pages.map(|((&after, &page), through)| (BatchRange { after, through }, page));
        pages.filter(move |(range, _)| after < range.through)
    }

    fn page_of(&mut self, batch: Position) -> &mut Page {
        let page = self.pages.range_mut(..batch).next_back();
        page.expect("the first page begins before any batch").1
    }
}

/// What one writer of a list tells the next.
#[derive(Default)]
pub struct Turn {
    /// A step has failed, and may have left marks that are beyond the progress.
    pub is_amid_step: bool,
    /// The list is another replica's now, so the resolver has not seen the rows that it covers.
    pub is_replaced: bool,
}

pub struct Superseded {
    context: Arc<StoreContext>,
    shard: Shard,
    blobs: Blobs,
    /// Cancelled before the shard's files are deleted.
    removed: CancellationToken,
    /// Never held through I/O, and taken after the shard's state.
    state: Mutex<State>,
    /// How far the list on the disk is [erased](Progress::erased).
    erased_on_disk: Mutex<Snapshot>,
    /// The hash of a page that a read has found far too large, as pages from before version 11 may be.
    pub oversized: Mutex<Option<u64>>,
    /// Tells the resolver that somebody waits for it.
    pub wanted: Notify,
    /// The rows that have been committed since it was last idle.
    pub gathered_rows: AtomicU64,
    pub lag: Mutex<Lag>,
    pub effort: Mutex<Effort>,
    /// How many checkpoints have begun to delete files.
    checkpoints: AtomicU64,
    /// Held by the resolver through each chore, and by whoever offers the list or replaces it.
    pub turn: Arc<tokio::sync::Mutex<Turn>>,
    /// Whether the resolver is paused, because another replica's list is on its way.
    pub is_incoming: AtomicBool,
}

impl Superseded {
    pub fn new(
        context: Arc<StoreContext>,
        shard: Shard,
        shard_path: &str,
        removed: CancellationToken,
    ) -> Self {
        let blobs = Blobs::new(context.host.clone(), format!("{shard_path}/{FOLDER}"));
        let state = Mutex::new(State::new(&context, Snapshot::EMPTY));
        let (erased_on_disk, oversized, wanted, gathered_rows, lag) = Default::default();
        Self {
            context,
            shard,
            blobs,
            removed,
            state,
            erased_on_disk,
            oversized,
            wanted,
            gathered_rows,
            lag,
            effort: Mutex::default(),
            checkpoints: AtomicU64::new(0),
            turn: Arc::default(),
            is_incoming: AtomicBool::new(false),
        }
    }

    pub fn progress(&self) -> Option<Progress> {
        self.state.lock().progress
    }

    /// Changes the progress, unless the list has been found damaged.
    pub fn advance(&self, change: impl FnOnce(&mut Progress)) {
        self.state.lock().progress.as_mut().map(change);
    }

    pub fn erased_on_disk(&self) -> Snapshot {
        *self.erased_on_disk.lock()
    }

    /// See [`Changes::last_through`].
    pub fn last_change(&self, through: Snapshot) -> Snapshot {
        self.state.lock().changes.last_through(through)
    }

    /// See [`Changes::wanted`]. It is about the span between a read's snapshots, if it serves that.
    pub fn changed(
        &self,
        needs: Needs,
        is_wanted: impl Fn(&Change) -> bool,
        is_whole: impl Fn(Position) -> bool,
    ) -> Option<Changed> {
        let state = self.state.lock();
        state.progress.filter(|progress| progress.serves(needs))?;
        Some(state.changes.wanted(
            Span { after: needs.first, through: needs.last },
            is_wanted,
            is_whole,
        ))
    }

    pub fn edition(&self) -> Edition {
        self.state.lock().edition.clone()
    }

    /// Those of some batches that may have a row which counts at only one of a read's two snapshots. It is
    /// `None` if the list does not serve that read, or is of another edition.
    pub fn changed_batches(
        &self,
        edition: &Edition,
        needs: Needs,
        batches: impl Iterator<Item = Position>,
    ) -> Option<HashSet<Position>> {
        let state = &mut *self.state.lock();
        state.progress.filter(|it| it.serves(needs) && *edition == state.edition)?;
        let is_changed = |batch: &Position| {
            let page = *state.page_of(*batch);
            needs.first < needs.last
                && needs.first < page.newest
                && (needs.first < page.newest_in_file
                    || state.newest_recent.get(batch).is_some_and(|&it| needs.first < it))
        };
        Some(batches.filter(is_changed).collect())
    }

    /// The marks that a batch has gained since a read's first snapshot, if no page need be read for them, and
    /// no mark of that batch has ended since.
    pub fn marks_added(&self, batch: Position, needs: Needs) -> Option<BatchMarks> {
        let recent = {
            let state = &mut *self.state.lock();
            state.progress.filter(|it| it.serves(needs))?;
            (state.page_of(batch).newest_in_file <= needs.first).then_some(())?;
            state.recent.get(&batch)?.clone()
        };
        recent.added_after(needs.first)
    }

    /// See [`Changes::zone_maps`]. It is `None` unless the list has come that far.
    pub fn changed_rows(&self, span: Span) -> Option<(Progress, Vec<ZoneMap>)> {
        let state = self.state.lock();
        let progress = state.progress.filter(|progress| span.through <= progress.through)?;
        Some((progress, state.changes.zone_maps(span)))
    }

    /// The first page with batches after a position that has marks, and passes a test.
    pub fn next_page(
        &self,
        after: Position,
        is_wanted: impl Fn(Span, Page) -> bool,
    ) -> Option<(BatchRange, Page)> {
        let state = self.state.lock();
        let mut pages = state.pages_after(after);
        pages.find(|&(range, page)| page.times.is_some() && is_wanted(range.span(), page))
    }

    /// Whether it serves a read, and is seen to have no mark for the batches of a span.
    pub fn has_none(&self, span: Span, needs: Needs) -> bool {
        let state = self.state.lock();
        state.progress.is_some_and(|progress| progress.serves(needs))
            && state.recent.range(positions(span)).next().is_none()
            && state
                .pages_after(last_of(span.after))
                .take_while(|(range, _)| range.after < last_of(span.through))
                .all(|(_, page)| page.hash.is_none())
    }

    /// The marks of a batch, for a read or for the resolver. It blocks.
    pub fn marks_of(
        &self,
        batch: Position,
        needs: Option<Needs>,
    ) -> Result<Option<Arc<BatchMarks>>> {
        let load = |page| self.load_batch(page, batch);
        let (stored, recent) =
            self.read(batch, needs, load, |recent| recent.get(&batch).cloned())?;
        Ok(match (stored.flatten(), recent) {
            (Some(mut marks), Some(recent)) => {
                Arc::make_mut(&mut marks).update(&recent);
                Some(marks)
            }
            (stored, recent) => stored.or(recent),
        })
    }

    /// The marks of one key of a batch, and whether the batch repeats that key. It blocks.
    pub fn marks_of_key(
        &self,
        batch: Position,
        key: Key,
        needs: Option<Needs>,
        held: &mut HeldMarks,
    ) -> Result<(Vec<Mark>, bool)> {
        let pick = |all: &BatchMarks| BatchMarks {
            marks: all.of_key(key).copied().collect(),
            repeats: Vec::from_iter(all.winner_of(key).map(|winner| Repeat { key, winner })),
        };
        let load = |page| self.load_for_key(page, batch, key, held);
        let (stored, recent) =
            self.read(batch, needs, load, |all| all.get(&batch).map(|it| pick(it)))?;
        let mut own = stored.flatten().map(|it| pick(&it)).unwrap_or_default();
        recent.inspect(|recent| own.update(recent));
        Ok((own.marks, !own.repeats.is_empty()))
    }

    /// All the marks of the page with this range. It blocks, and is for the resolver.
    pub fn marks_of_page(&self, range: BatchRange) -> Result<Marks> {
        let own = |all: &Marks| Vec::from_iter(all.range(range).map(|(a, b)| (*a, b.clone())));
        let (stored, recent) = self.read(range.through, None, |page| self.load_page(page), own)?;
        let mut marks = stored.map(Arc::unwrap_or_clone).unwrap_or_default();
        for (batch, recent) in recent {
            marks::update(&mut marks, batch, recent);
        }
        Ok(marks)
    }

    /// What is loaded from a batch's page, and some of the recent marks as they were at the same moment.
    fn read<Stored, T>(
        &self,
        batch: Position,
        needs: Option<Needs>,
        mut load: impl FnMut(u64) -> Result<Stored>,
        pick: impl Fn(&Marks) -> T,
    ) -> Result<(Option<Stored>, T)> {
        let unusable =
            || Error::unavailable(format!("{} is working out which rows count", self.shard));
        loop {
            let checkpoints = self.checkpoints.load(SeqCst);
            let mut state = self.state.lock();
            state
                .progress
                .filter(|it| needs.is_none_or(|needs| it.serves(needs)))
                .ok_or_else(unusable)?;
            let (hash, recent) = (state.page_of(batch).hash, pick(&state.recent));
            let Some(hash) = hash else { return Ok((None, recent)) };
            drop(state);
            match load(hash) {
                Ok(stored) => return Ok((Some(stored), recent)),
                Err(error) if is_out_of_descriptors(&error) => return Err(error),
                Err(_) if self.removed.is_cancelled() => return Err(unusable()),
                // Its file may have been deleted. The page's hash cannot tell, since an erasure may bring it back.
                Err(_) if checkpoints != self.checkpoints.load(SeqCst) => {}
                Err(error) => {
                    let (shard, error) = (self.shard, error.for_log());
                    tracing::warn!(%shard, error, "the list of superseded rows is damaged");
                    self.state.lock().progress = None;
                    self.wanted.notify_one();
                    return Err(unusable());
                }
            }
        }
    }

    /// Takes in marks, which are of snapshots that the list has yet to reach, and gives the size of all
    /// the recent ones.
    pub fn add(
        &self,
        mut marks: BTreeMap<Position, BatchMarks>,
        changes: Vec<Change>,
        values: Option<Arc<RecordBatch>>,
    ) -> usize {
        marks.values_mut().for_each(BatchMarks::sort);
        let state = &mut *self.state.lock();
        for (batch, new) in marks {
            state.page_of(batch).include(&new);
            let newest = state.newest_recent.entry(batch).or_default();
            *newest = new.newest().max(*newest);
            state.recent_bytes -= state.recent.get(&batch).map_or(0, |it| it.bytes());
            state.recent_bytes += marks::update(&mut state.recent, batch, Arc::new(new)).bytes();
        }
        state.changes.add(changes, values);
        state.recent_bytes
    }
}
