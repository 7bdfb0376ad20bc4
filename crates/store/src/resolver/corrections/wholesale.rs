//! Corrections of very many readings at once, as by an `UPDATE` of a day. All that is here blocks.
//!
//! Their keys nearly fill a matrix of times by series, so two bytes a key say which snapshot has brought it. One scan
//! then finds the old rows, and nothing is sorted by key. That settles a key only if the step has one row of it, and an
//! older row counted. All others are left to an [election](crate::resolver::election).

use std::{cell::Cell, hash::Hash, sync::Arc};

use hashbrown::HashMap;
use tallyfold_model::{Code, KeySet, Result, Snapshot, Span, TimeSpan, Watermarks};

use super::floors_without_removals;
use crate::{
    key::{Fingerprint, Key},
    resolver::{
        contested::Contested,
        election::{Verdict, superseded},
        finds::Version,
        rows::Rows,
        search::{Order, Search, Sieve},
        sightings::Suspect,
        sorted::sorter,
    },
};

/// About what a time or a series takes, besides its slots.
const NUMBERED_BYTES: usize = 48;
/// A time with fewer keys than this part of one search's is not worth a scan of its rows.
const FEW_KEYS_ONE_IN: usize = 512;

/// Numbers things in the order in which they come.
struct Numbered<T> {
    numbers: HashMap<T, u32>,
    all: Vec<T>,
}

impl<T: Copy + Eq + Hash> Numbered<T> {
    fn new() -> Self {
        Self { numbers: HashMap::new(), all: Vec::new() }
    }

    fn get(&self, thing: T) -> Option<usize> {
        self.numbers.get(&thing).map(|&number| number as usize)
    }

    /// Its numbers in the order of their things, and the place of each number in that order.
    fn ranks(&self) -> (Vec<u32>, Vec<u32>)
    where
        T: Ord,
    {
        let mut in_order = Vec::from_iter(0..self.all.len() as u32);
        in_order.sort_by_key(|&number| self.all[number as usize]);
        let mut ranks = vec![0; in_order.len()];
        (0..).zip(&in_order).for_each(|(rank, &number)| ranks[number as usize] = rank);
        (in_order, ranks)
    }

    fn number(&mut self, thing: T) -> usize {
        *self.numbers.entry(thing).or_insert_with(|| {
            self.all.push(thing);
            self.all.len() as u32 - 1
        }) as usize
    }
}

/// What is known of one key.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Empty,
    /// The number of the snapshot that has its only new row, and where the old one is best looked for.
    Wanted(u8, Order),
    /// It is left to an election, or its old row has been marked.
    Closed,
}

pub struct Wholesale {
    step: Span,
    /// A row below them has expired as it arrived.
    floors: Watermarks,
    times: Numbered<i64>,
    series: Numbered<Fingerprint>,
    snapshots: Numbered<Snapshot>,
    /// By time, and then by series.
    slots: Vec<Vec<Slot>>,
    /// Once there is none, no slot is added. So a key that has none has always been left to an election.
    room_bytes: usize,
}

impl Wholesale {
    /// It is `None` if a new row may lose, or be removed.
    pub fn of(rows: &Rows, step: Span) -> Option<Self> {
        let floors = floors_without_removals(rows, step);
        Some(Self {
            step,
            floors: floors.filter(|_| rows.columns.version.is_none())?,
            times: Numbered::new(),
            series: Numbered::new(),
            snapshots: Numbered::new(),
            slots: Vec::new(),
            room_bytes: rows.shard.folder.context.config.masks_budget_bytes / 2,
        })
    }

    /// Whether it takes a key, given the suspects that one part of the step has of it. It must be asked about
    /// every key that would otherwise be contested. A row that has not come here had no rival, so its key has no old row.
    pub fn takes(&mut self, same: &[Suspect], order: Order) -> bool {
        let Suspect { key, batch: (by, _), .. } = same[0];
        let is_alone = same.len() == 1 && self.floors.of(by).0 <= key.time;
        let snapshot = is_alone.then(|| u8::try_from(self.snapshots.number(by)).ok()).flatten();
        let Some(slot) = self.make_slot(key) else { return false };
        let snapshot = snapshot.filter(|_| *slot == Slot::Empty);
        *slot = snapshot.map_or(Slot::Closed, |snapshot| Slot::Wanted(snapshot, order));
        snapshot.is_some()
    }

    fn place_of(&self, key: Key) -> Option<(usize, usize)> {
        let (time, series) = (self.times.get(key.time)?, self.series.get(key.series)?);
        (series < self.slots[time].len()).then_some((time, series))
    }

    fn make_slot(&mut self, key: Key) -> Option<&mut Slot> {
        let (time, series) = match self.place_of(key) {
            None if self.room_bytes > 0 => self.grow(key),
            place => place?,
        };
        Some(&mut self.slots[time][series])
    }

    fn grow(&mut self, key: Key) -> (usize, usize) {
        let numbered = self.times.all.len() + self.series.all.len();
        let (time, series) = (self.times.number(key.time), self.series.number(key.series));
        self.slots.resize_with(self.times.all.len(), Vec::new);
        let slots = &mut self.slots[time];
        let more = if series < slots.len() { 0 } else { series + series / 8 + 1 - slots.len() };
        slots.reserve_exact(more);
        slots.resize(slots.len() + more, Slot::Empty);
        let numbered = self.times.all.len() + self.series.all.len() - numbered;
        let bytes = numbered * NUMBERED_BYTES + more * size_of::<Slot>();
        self.room_bytes = self.room_bytes.saturating_sub(bytes);
        (time, series)
    }

    /// Gives the verdicts on the old rows, by batch and key, and leaves the keys that remain to an election.
    pub fn decide(
        mut self,
        search: &Search,
        (contested, keys_a_search): (&mut Contested, usize),
        give: impl FnMut(&Version, Verdict) -> Result<()>,
    ) -> Result<()> {
        let mut keys = 0;
        for time in 0..self.slots.len() {
            match self.wanted_at(time).count() {
                many if many > keys_a_search / FEW_KEYS_ONE_IN => keys += many,
                _ => self.leave(time, contested),
            }
        }
        if !contested.can_list(keys) {
            match self.mark_old_rows(search, keys, give) {
                // An election can take the keys in parts, if a full disk leaves no room to sort.
                Err(error) if error.code == Code::TooLarge => {}
                outcome => outcome?,
            }
        }
        (0..self.slots.len()).for_each(|time| self.leave(time, contested));
        Ok(())
    }

    fn key_at(&self, time: usize, series: usize) -> Key {
        Key { time: self.times.all[time], series: self.series.all[series] }
    }

    fn wanted_at(&self, time: usize) -> impl Iterator<Item = (Key, Order)> {
        self.slots[time].iter().enumerate().filter_map(move |(series, &slot)| match slot {
            Slot::Wanted(_, order) => Some((self.key_at(time, series), order)),
            Slot::Empty | Slot::Closed => None,
        })
    }

    fn leave(&mut self, time: usize, contested: &mut Contested) {
        contested.extend(self.wanted_at(time));
        self.slots[time] = Vec::new();
    }

    fn mark_old_rows(
        &mut self,
        search: &Search,
        keys: usize,
        mut give: impl FnMut(&Version, Verdict) -> Result<()>,
    ) -> Result<()> {
        let (mut losers, mut batches) = (sorter(search, "losers"), Numbered::new());
        let times = self.times.all.iter().zip(&self.slots).filter(|(_, slots)| !slots.is_empty());
        let mut periods = Vec::from_iter(times.map(|(&it, _)| TimeSpan { first: it, last: it }));
        periods.sort_unstable_by_key(|period| period.first);
        let values = self.series.all.iter().map(|series| series.low as i64);
        let series = values.clone().min().unwrap_or(0)..=values.max().unwrap_or(0);
        let wanted = |key| {
            let place = self.place_of(key);
            place.filter(|&(time, series)| matches!(self.slots[time][series], Slot::Wanted(..)))
        };
        let (found, first) = (Cell::new(0), Snapshot(self.step.after.0 + 1));
        let sieve = Sieve { periods, series, admits: |key| wanted(key).is_some() };
        let ((all_times, time_ranks), (all_series, series_ranks)) =
            (self.times.ranks(), self.series.ranks());
        let is_done = || found.get() >= keys;
        search.scan_until((sieve, Span::through(self.step.after)), is_done, |old| {
            let place = wanted(old.key).filter(|_| !old.is_superseded_at(first));
            let Some((time, series)) = place else { return Ok(()) };
            found.set(found.get() + 1);
            let batch = batches.number(old.batch) as u64;
            let place = u64::from(time_ranks[time]) << 32 | u64::from(series_ranks[series]);
            losers.push([old.batch.0.0, batch, place])
        })?;
        let any = Arc::new(KeySet::Any);
        losers.finish(|[_, batch, place]| {
            let (time, series) =
                (all_times[(place >> 32) as usize], all_series[place as u32 as usize]);
            let (time, series) = (time as usize, series as usize);
            let slot = std::mem::replace(&mut self.slots[time][series], Slot::Closed);
            let Slot::Wanted(by, _) = slot else { return Ok(()) };
            let (key, batch) = (self.key_at(time, series), batches.all[batch as usize]);
            let (cluster_keys, marks) = (any.clone(), Vec::new());
            let old = Version { key, batch, number: i128::MIN, cluster_keys, marks, values: None };
            let by = self.snapshots.all[usize::from(by)];
            give(&old, superseded(&old, by, by))
        })
    }
}
