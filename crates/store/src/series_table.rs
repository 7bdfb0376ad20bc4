//! A keyed shard's table of series: the number of each key, and what is known of its rows.
//!
//! The *newest time* of a series shows of nearly every new row that it has no rival. Of any two rows with one
//! key, the one that is shown second is a *suspect*, in whichever order they come. The *proven time* is that of
//! a row which the shard is known to have, and spares a node asking the ledger who owns the series.
//!
//! Only the [resolver](crate::resolver) writes the table. None of it is kept on disk.

use std::{
    convert::Infallible,
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use hashbrown::{DefaultHashBuilder, HashTable};
use tallyfold_codec::prefetch;
use tallyfold_host::unshare;
use tallyfold_model::{RetentionWatermark, Snapshot};
use tokio::time::Instant;

use crate::{allowance::Allowance, key::Fingerprint, shard_state::ShardState};

/// A series is expected among so many after the last one, since some readings are missing.
const EXPECTED: u32 = 4;
const MICROS_PER_SECOND: i64 = 1_000_000;

/// What is known of a row when it is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// No row with its key has been shown.
    First,
    /// Its series' newest row has its time.
    Latest,
    /// Its series has a later row, or may have.
    Earlier,
}

/// Series are numbered in the order in which they first came.
pub type Number = u32;

/// Numbers series that first came together, and so probably will again.
pub type Cohort = u32;

/// What a shard has lost for good. A proof holds only while this stays the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub erasing: Snapshot,
    last_loss: Option<Snapshot>,
}

impl Losses {
    pub fn of(state: &ShardState) -> Self {
        Self { erasing: state.removals.erasing(), last_loss: state.generation().last_loss }
    }
}

/// Whether a shard's newest rows have been read for what they prove.
#[derive(Default)]
pub struct ProofStatus {
    pub done_under: Option<Losses>,
    /// Until when askers wait for that, if any has asked.
    pub awaited_until: Option<Instant>,
}

/// A time that is no later than that of a row, in half the space. The least value stands for no row.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ProvenTime(u32);

impl ProvenTime {
    fn of(time: i64) -> Self {
        Self((time / MICROS_PER_SECOND).clamp(1, u32::MAX.into()) as u32)
    }

    fn is_retained(self, watermark: RetentionWatermark) -> bool {
        match self.0 {
            0 => false,
            1 => watermark == RetentionWatermark::NONE,
            seconds => watermark.0 <= i64::from(seconds) * MICROS_PER_SECOND,
        }
    }
}

/// The keys of the series, by their numbers.
#[derive(Clone)]
pub struct SeriesKeys {
    /// It stays the same for as long as each series keeps its number. No other table has it.
    pub edition: u64,
    lows: Vec<u64>,
    /// It is empty as long as every key is an integer of one word.
    highs: Vec<i64>,
    places: HashTable<Number>,
    hasher: DefaultHashBuilder,
}

impl Default for SeriesKeys {
    fn default() -> Self {
        static EDITIONS: AtomicU64 = AtomicU64::new(0);
        let (lows, highs, places, hasher) = Default::default();
        Self { edition: EDITIONS.fetch_add(1, Relaxed), lows, highs, places, hasher }
    }
}

/// An edition, and how many series it has numbered.
pub type KeysState = (u64, usize);

impl SeriesKeys {
    pub fn state(&self) -> KeysState {
        (self.edition, self.lows.len())
    }

    #[inline]
    fn get(&self, number: Number) -> Option<Fingerprint> {
        let low = *self.lows.get(number as usize)?;
        let high = self.highs.get(number as usize).copied().unwrap_or(low as i64 >> 63);
        Some(Fingerprint { high, low })
    }

    pub fn number_of(&self, series: Fingerprint) -> Option<Number> {
        self.places.find(self.hasher.hash_one(series), |&it| self.get(it) == Some(series)).copied()
    }

    /// The number of the next series of some rows, if it has one.
    #[inline]
    pub fn find(&self, cursor: &mut Cursor, series: Fingerprint) -> Option<Number> {
        let near = |at: Number| (at..at + EXPECTED).find(|&it| self.get(it) == Some(series));
        let number = near(cursor.next).or_else(|| {
            let number = near(cursor.left).or_else(|| self.number_of(series))?;
            cursor.left = cursor.next;
            Some(number)
        })?;
        cursor.next = number + 1;
        Some(number)
    }

    fn push(&mut self, series: Fingerprint) -> Number {
        if !self.highs.is_empty() || series.high != series.low as i64 >> 63 {
            self.highs.extend(self.lows[self.highs.len()..].iter().map(|&low| low as i64 >> 63));
            self.highs.push(series.high);
        }
        self.lows.push(series.low);
        let (number, mut places) =
            (self.lows.len() as Number - 1, std::mem::take(&mut self.places));
        let hash = |&it: &Number| self.hasher.hash_one(self.get(it).unwrap_or_default());
        places.insert_unique(hash(&number), number, hash);
        self.places = places;
        number
    }
}

/// Where the next series of some rows is expected.
///
/// A producer lists its series in the same order each time, so the next one seldom needs a lookup. Those that
/// its first batch lacked have later numbers, so the place that the last jump left is remembered too.
#[derive(Default)]
pub struct Cursor {
    next: Number,
    left: Number,
    /// A new series joins the cohort of the one before it in its batch.
    cohort: Option<Cohort>,
    /// The place of that batch in its block, and the same cohort for each of the others.
    batch: usize,
    cohorts: Vec<Option<Cohort>>,
}

impl Cursor {
    /// Says which of a block's batches has the newest row of the next series. If all the series of a block made
    /// one cohort, each key would be looked for in the batches of every producer.
    #[inline]
    pub fn turn_to(&mut self, batch: usize) {
        if batch != self.batch {
            self.cohorts.resize(self.cohorts.len().max(batch.max(self.batch) + 1), None);
            self.cohorts[self.batch] = self.cohort;
            (self.batch, self.cohort) = (batch, self.cohorts[batch]);
        }
    }
}

pub struct SeriesTable {
    keys: Arc<SeriesKeys>,
    newest: Vec<i64>,
    proven: Vec<ProvenTime>,
    cohorts: Vec<Cohort>,
    /// Below this time, the series did not fit into memory.
    pub lowest_floor: i64,
    /// What the proven rows have outlived. It is `None` until the ledger has been heard.
    proven_under: Option<Losses>,
    allowance: Allowance,
}

impl SeriesTable {
    pub fn new(allowance: Allowance) -> Self {
        let (keys, newest, proven, cohorts, proven_under) = Default::default();
        Self { keys, newest, proven, cohorts, lowest_floor: i64::MIN, proven_under, allowance }
    }

    /// The series that it has now. Scans read them without its lock: see [`unshare`].
    pub fn keys(&self) -> Arc<SeriesKeys> {
        self.keys.clone()
    }

    /// Brings what it knows of some series into the CPU's cache. Their misses overlap here, and would not later.
    pub fn prefetch(&self, series: impl Iterator<Item = Fingerprint>) {
        for series in Vec::from_iter(series) {
            if let Some(at) = self.keys.number_of(series).map(|number| number as usize) {
                prefetch(&self.newest[at]);
                prefetch(&self.proven[at]);
                prefetch(&self.cohorts[at]);
            }
        }
    }

    /// The number of the next series of some rows. A new one gets a number unless its time is too old to be kept.
    #[inline]
    fn enter(&mut self, cursor: &mut Cursor, series: Fingerprint, time: i64) -> Option<usize> {
        let number = match self.keys.find(cursor, series) {
            Some(number) => number,
            None if time < self.lowest_floor => return None,
            None => {
                self.cohorts.push(cursor.cohort.unwrap_or(self.cohorts.len() as Cohort));
                self.newest.push(i64::MIN);
                self.proven.push(ProvenTime::default());
                let copy = |keys: &SeriesKeys| Ok::<_, Infallible>(keys.clone());
                let Ok(keys) = unshare(&mut self.keys, self.newest.len(), copy);
                keys.push(series)
            }
        };
        cursor.cohort = Some(self.cohorts[number as usize]);
        Some(number as usize)
    }

    /// Shows it rows of one series, and gives each time with its standing, and the series' cohort if it has one.
    /// Every stored row from the `floor` on must have been shown before. The rows may be known to be unerased.
    #[inline]
    pub fn show(
        &mut self,
        (cursor, floor, are_unerased): (&mut Cursor, i64, bool),
        (series, times): (Fingerprint, &[i64]),
        mut each: impl FnMut(i64, Standing, Option<Cohort>),
    ) {
        let Some(&last) = times.iter().max() else { return };
        let Some(at) = self.enter(cursor, series, last) else {
            return times.iter().for_each(|&time| each(time, Standing::Earlier, None));
        };
        let (mut newest, floor) = (self.newest[at], floor.max(self.lowest_floor));
        for &time in times {
            let standing = match time {
                _ if time == newest => Standing::Latest,
                _ if time < newest.max(floor) => Standing::Earlier,
                _ => Standing::First,
            };
            newest = newest.max(time);
            each(time, standing, cursor.cohort);
        }
        self.newest[at] = newest;
        if are_unerased {
            self.proven[at] = self.proven[at].max(ProvenTime::of(last));
        }
    }

    /// Shows it as many of some rows as are like the last one, which must have been [first](Standing::First), and
    /// says how many: they have its time and its cohort, are first too, and have the series that are expected.
    #[inline]
    pub fn pass(
        &mut self,
        (cursor, are_unerased): (&mut Cursor, bool),
        time: i64,
        (series, times): (&[Fingerprint], &[i64]),
    ) -> usize {
        let Some(cohort) = cursor.cohort else { return 0 };
        let (first, keys) = (cursor.next as usize, &*self.keys);
        let known = (cursor.next..).zip(&self.cohorts[first..]).zip(&mut self.newest[first..]);
        let mut count = 0;
        for (((number, &own), newest), (&series, &other)) in known.zip(series.iter().zip(times)) {
            if keys.get(number) != Some(series) || other != time || own != cohort || time <= *newest
            {
                break;
            }
            (*newest, count) = (time, count + 1);
        }
        if are_unerased {
            let proven = ProvenTime::of(time);
            self.proven[first..first + count].iter_mut().for_each(|it| *it = proven.max(*it));
        }
        cursor.next += count as Number;
        count
    }

    /// Takes every row to be unseen, for a resolver that begins again.
    pub fn forget_times(&mut self) {
        self.newest.fill(i64::MIN);
        self.lowest_floor = i64::MIN;
    }

    pub fn newest_time(&self, series: Fingerprint) -> Option<i64> {
        self.keys.number_of(series).map(|number| self.newest[number as usize])
    }

    pub fn cohort_of(&self, series: Fingerprint) -> Option<Cohort> {
        self.keys.number_of(series).map(|number| self.cohorts[number as usize])
    }

    /// Drops the proofs unless they were found under these losses, and says whether it did.
    pub fn prove_under(&mut self, losses: Losses) -> bool {
        let are_new = self.proven_under.replace(losses) != Some(losses);
        if are_new {
            self.proven.fill(ProvenTime::default());
        }
        are_new
    }

    /// Notes that a series has a committed row of this time, which has outlived those losses.
    pub fn prove(&mut self, cursor: &mut Cursor, series: Fingerprint, time: i64) {
        if let Some(at) = self.enter(cursor, series, time) {
            self.proven[at] = self.proven[at].max(ProvenTime::of(time));
        }
    }

    /// For each series, whether it is proven to have a row that has outlived some losses and a watermark.
    pub fn are_proven(
        &self,
        series: &[Fingerprint],
        (losses, watermark): (Losses, RetentionWatermark),
    ) -> impl Iterator<Item = bool> {
        let (mut cursor, is_current) = (Cursor::default(), self.proven_under == Some(losses));
        series.iter().map(move |&series| {
            let is_retained = |at: Number| self.proven[at as usize].is_retained(watermark);
            is_current && self.keys.find(&mut cursor, series).is_some_and(is_retained)
        })
    }

    /// Forgets the series that have been silent for longest, if it takes too much memory, and says whether it did.
    /// The others then have new numbers.
    pub fn fit(&mut self) -> bool {
        let before = self.newest.len();
        while self.allowance.is_exceeded_by(self.bytes()) && !self.newest.is_empty() {
            let (mut times, middle) = (self.newest.clone(), self.newest.len() / 2);
            let median = *times.select_nth_unstable(middle).1;
            self.lowest_floor = self.lowest_floor.max(median.saturating_add(1));
            let kept = (0..self.newest.len()).filter(|&at| self.newest[at] > median);
            let (kept, mut keys) = (Vec::from_iter(kept), SeriesKeys::default());
            kept.iter()
                .flat_map(|&at| self.keys.get(at as Number))
                .for_each(|it| _ = keys.push(it));
            self.keys = Arc::new(keys);
            self.newest = kept.iter().map(|&at| self.newest[at]).collect();
            self.proven = kept.iter().map(|&at| self.proven[at]).collect();
            self.cohorts = kept.iter().map(|&at| self.cohorts[at]).collect();
        }
        self.newest.len() < before
    }

    fn bytes(&self) -> usize {
        let SeriesKeys { lows, highs, places, .. } = &*self.keys;
        (lows.capacity() + highs.capacity() + self.newest.capacity()) * size_of::<u64>()
            + (self.proven.capacity() + self.cohorts.capacity()) * size_of::<u32>()
            + places.allocation_size()
    }
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};

    fn shown(table: &mut SeriesTable, floor: i64, series: i128, times: &[i64]) -> Vec<Standing> {
        let (mut standings, terms) = (Vec::new(), (&mut Cursor::default(), floor, true));
        table.show(terms, (series.into(), times), |_, standing, _| standings.push(standing));
        standings
    }

    #[test]
    fn a_row_is_first_only_if_it_is_later_than_its_series_and_not_below_the_floor() {
        let table = &mut SeriesTable::new(Allowance::new(usize::MAX));
        assert_eq!(
            shown(table, 10, 1, &[9, 10, 12, 12, 11]),
            [Earlier, First, First, Latest, Earlier]
        );
        assert_eq!(shown(table, 10, 2, &[11]), [First]);
        assert_eq!(shown(table, 10, 1, &[12, 13]), [Latest, First]);
    }

    #[test]
    fn a_series_that_was_forgotten_for_want_of_memory_has_no_row_that_is_first_twice() {
        let table = &mut SeriesTable::new(Allowance::new(2000));
        for series in 0..1000 {
            assert_eq!(shown(table, 0, series, &[series as i64]), [First]);
            table.fit();
            assert!(table.bytes() <= 2000);
        }
        assert!((0..1000).all(|series| shown(table, 0, series, &[series as i64]) != [First]));
    }

    #[test]
    fn the_series_of_a_block_make_one_cohort_for_each_batch() {
        let (table, cursor) =
            (&mut SeriesTable::new(Allowance::new(usize::MAX)), &mut Cursor::default());
        for (series, batch) in (0i128..).zip([2, 0, 2, 1, 0]) {
            cursor.turn_to(batch);
            table.prove(cursor, series.into(), 0);
        }
        assert_eq!(table.cohorts, [0, 1, 0, 3, 1]);
    }

    #[test]
    fn a_proof_is_of_the_whole_key_and_ends_with_its_row() {
        let (table, losses) =
            (&mut SeriesTable::new(Allowance::new(usize::MAX)), Losses::default());
        let series = [-5, 7, 7 + (1 << 64), 7 + (2 << 64)].map(Fingerprint::from);
        let proven = |table: &SeriesTable, losses, seconds: i64| {
            let watermark = RetentionWatermark(seconds * MICROS_PER_SECOND);
            Vec::from_iter(table.are_proven(&series, (losses, watermark)))
        };
        table.prove_under(losses);
        for (&series, seconds) in series.iter().zip([30, 20, 10]) {
            table.prove(&mut Cursor::default(), series, seconds * MICROS_PER_SECOND);
        }
        assert_eq!(proven(table, losses, 10), [true, true, true, false]);
        assert_eq!(proven(table, losses, 21), [true, false, false, false]);
        let later = Losses { erasing: Snapshot(1), ..losses };
        assert_eq!(proven(table, later, 10), [false; 4]);
        assert!(table.prove_under(later));
        assert_eq!(proven(table, later, 10), [false; 4]);
    }
}
