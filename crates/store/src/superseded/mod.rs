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
//! of them are written anew. No [page](pages) is large, however many marks a batch has. All of it can be worked out again from rows, and is if any file is damaged.

mod changes;
mod files;
mod lag;
mod marks;
mod pages;
mod reads;

use std::{
    collections::BTreeMap,
    mem::replace,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
};

use arrow::array::RecordBatch;
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tallyfold_host::lock::Mutex;
use tallyfold_model::{Generation, Result, Shard, Snapshot, Span, ZoneMap};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use self::{changes::Changes, lag::Lag, pages::start_of};
pub use self::{
    changes::{Change, Changed, Sign},
    files::{Checkpoint, FOLDER},
    marks::{BatchMarks, Mark, Marks, Repeat},
    pages::{Page, PageRange, Place},
    reads::HeldMarks,
};
use crate::{
    allowance::Allowance,
    batch::{Position, positions},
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

struct State {
    /// It is `None` until the files have been read, and once one is found damaged.
    progress: Option<Progress>,
    /// By the place at which each starts.
    pages: BTreeMap<Place, Page>,
    recent: Marks,
    recent_bytes: usize,
    /// What they may take as a rule, and while the disk takes none.
    allowances: [Allowance; 2],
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
        let changes = Changes::after(last_change, context);
        Self {
            progress: None,
            pages: BTreeMap::new(),
            recent: Marks::new(),
            recent_bytes: 0,
            allowances: [context.recent_marks.clone(), context.unspilled.clone()],
            newest_recent: HashMap::new(),
            changes,
            edition: Edition::default(),
        }
    }

    /// The page that has a place and all later ones, each with its range.
    fn pages_from(&self, place: Place) -> impl Iterator<Item = (PageRange, Page)> {
        let first = self.pages.range(..=place).next_back().map_or(place, |it| *it.0);
        let pages = self.pages.range(first..);
        let ends = pages.clone().skip(1).map(|it| *it.0).chain([PageRange::ALL.end]);
        let pages = pages.zip(ends).map(|((&start, &page), end)| (PageRange { start, end }, page));
        pages.filter(move |(range, _)| place < range.end)
    }

    /// The pages that may have marks of a batch. Nearly always it is one.
    fn pages_of(&self, batch: Position) -> impl Iterator<Item = &Page> {
        let mut is_done = false;
        let pages = self.pages.range(..=(batch, Key::MAX)).rev();
        let own = pages.take_while(move |it| !replace(&mut is_done, *it.0 <= (batch, Key::MIN)));
        own.map(|it| it.1)
    }

    /// Whether the recent marks take more than each of the allowances.
    fn is_beyond_allowances(&mut self) -> [bool; 2] {
        self.allowances.each_mut().map(|it| it.is_exceeded_by(self.recent_bytes))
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
    /// The hash of a page that a read has found far too large, as those of a node with more memory are.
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
        let state = self.state.lock();
        state.progress.filter(|it| it.serves(needs) && *edition == state.edition)?;
        let is_changed = |batch: &Position| {
            let has_changed = |page: &Page| {
                needs.first < page.newest
                    && (needs.first < page.newest_in_file
                        || state.newest_recent.get(batch).is_some_and(|&it| needs.first < it))
            };
            needs.first < needs.last && state.pages_of(*batch).any(has_changed)
        };
        Some(batches.filter(is_changed).collect())
    }

    /// The marks that a batch has gained since a read's first snapshot, if no page need be read for them, and
    /// no mark of that batch has ended since.
    pub fn marks_added(&self, batch: Position, needs: Needs) -> Option<BatchMarks> {
        let recent = {
            let state = self.state.lock();
            state.progress.filter(|it| it.serves(needs))?;
            state.pages_of(batch).all(|page| page.newest_in_file <= needs.first).then_some(())?;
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

    /// The first page from a place on that has marks, and passes a test.
    pub fn next_page(
        &self,
        place: Place,
        is_wanted: impl Fn(Span, Page) -> bool,
    ) -> Option<PageRange> {
        let state = self.state.lock();
        let mut pages = state.pages_from(place);
        pages.find(|&(range, page)| page.times.is_some() && is_wanted(range.span(), page)).unzip().0
    }

    /// Whether it serves a read, and is seen to have no mark for the batches of a span.
    pub fn has_none(&self, span: Span, needs: Needs) -> bool {
        let state = self.state.lock();
        state.progress.is_some_and(|progress| progress.serves(needs))
            && state.recent.range(positions(span)).next().is_none()
            && state
                .pages_from(start_of(Snapshot(span.after.0.saturating_add(1))))
                .take_while(|(range, _)| range.start.0.0 <= span.through)
                .all(|(_, page)| page.hash.is_none())
    }

    /// Takes in marks, which are of snapshots that the list has yet to reach. It blocks if some must go into their
    /// pages, and fails if neither the disk nor the memory has room.
    pub fn add(
        &self,
        mut marks: BTreeMap<Position, BatchMarks>,
        changes: Vec<Change>,
        values: Option<Arc<RecordBatch>>,
    ) -> Result<()> {
        marks.values_mut().for_each(BatchMarks::sort);
        let mut guard = self.state.lock();
        let state = &mut *guard;
        for (batch, new) in marks.into_iter().map(|(batch, new)| (batch, Arc::new(new))) {
            let mut end = None;
            for (&(own, key), page) in state.pages.range_mut(..=(batch, Key::MAX)).rev() {
                let first = if own == batch { key } else { Key::MIN };
                new.within((first, end.replace(first))).inspect(|piece| page.include(piece));
                if first == Key::MIN {
                    break;
                }
            }
            let newest = state.newest_recent.entry(batch).or_default();
            *newest = new.newest().max(*newest);
            state.recent_bytes -= state.recent.get(&batch).map_or(0, |it| it.bytes());
            state.recent_bytes += marks::update(&mut state.recent, batch, new).bytes();
        }
        state.changes.add(changes, values);
        let [must_spill, _] = state.is_beyond_allowances();
        drop(guard);
        if !must_spill {
            return Ok(());
        }
        let spilled = self.spill();
        // Replicas fill their disks together, and readers must not wait for space.
        let [_, is_full] = self.state.lock().is_beyond_allowances();
        if is_full { spilled } else { Ok(()) }
    }
}
