//! The newest time of each series, which shows of nearly every new row that it has no rival.
//!
//! Of any two rows with one key, the one that is shown second is a *suspect*, in whichever order they come.
//! That is all that is relied on, so series are known only by a hash, and none of this is kept on disk.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};

use crate::{
    allowance::Allowance,
    key::{Fingerprint, hash_of},
};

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

/// Numbers series that first came together, and so probably will again.
pub type Cohort = u32;

pub struct Newest {
    /// The hash and the newest time of each series, in the order in which they came.
    series: Vec<(u64, i64)>,
    cohorts: Vec<Cohort>,
    /// A new series joins the cohort of the one before it.
    last_cohort: Option<Cohort>,
    places: HashTable<u32>,
    hasher: DefaultHashBuilder,
    /// A producer lists its series in the same order each time, so the next one seldom needs a lookup.
    expected: usize,
    /// Every stored row from this time on has been shown. It is `None` until some have.
    pub floor: Option<i64>,
    /// Below this, the series did not fit into memory.
    pub lowest_floor: i64,
    allowance: Allowance,
}

impl Newest {
    pub fn new(allowance: Allowance) -> Self {
        let (series, cohorts, last_cohort, places, hasher) = Default::default();
        Self {
            series,
            cohorts,
            last_cohort,
            places,
            hasher,
            expected: 0,
            floor: None,
            lowest_floor: i64::MIN,
            allowance,
        }
    }

    /// Says that the series which are shown next have nothing to do with the last.
    pub fn begin_cohort(&mut self) {
        self.last_cohort = None;
    }

    /// Shows it rows of one series, and gives each time with its standing, and the series' cohort if it has one.
    #[inline]
    pub fn show(
        &mut self,
        series: Fingerprint,
        times: &[i64],
        mut each: impl FnMut(i64, Standing, Option<Cohort>),
    ) {
        let (hash, floor) = (hash_of(series), self.floor.unwrap_or(i64::MAX));
        let is_expected = |place: &usize| self.series.get(*place).is_some_and(|it| it.0 == hash);
        let mut place =
            (self.expected..self.expected + 2).find(is_expected).or_else(|| self.find(hash));
        for &time in times {
            let newest = place.map(|place| self.series[place].1);
            let standing = match newest {
                Some(newest) if time == newest => Standing::Latest,
                _ if time < newest.unwrap_or(floor).max(floor) => Standing::Earlier,
                _ => Standing::First,
            };
            match place {
                Some(place) => self.series[place].1 = self.series[place].1.max(time),
                None if time >= floor => {
                    let cohort = self.last_cohort.unwrap_or(self.series.len() as Cohort);
                    place = Some(self.insert((hash, time), cohort));
                }
                None => {}
            }
            each(time, standing, place.map(|place| self.cohorts[place]));
        }
        if let Some(place) = place {
            (self.expected, self.last_cohort) = (place + 1, Some(self.cohorts[place]));
        }
    }

    pub fn cohort_of(&self, series: Fingerprint) -> Option<Cohort> {
        self.find(hash_of(series)).map(|place| self.cohorts[place])
    }

    fn find(&self, hash: u64) -> Option<usize> {
        let is_it = |&place: &u32| self.series[place as usize].0 == hash;
        self.places.find(self.hasher.hash_one(hash), is_it).map(|&place| place as usize)
    }

    fn insert(&mut self, (hash, time): (u64, i64), cohort: Cohort) -> usize {
        self.cohorts.push(cohort);
        let Self { series, places, hasher, .. } = self;
        series.push((hash, time));
        let rehash = |&place: &u32| hasher.hash_one(series[place as usize].0);
        places.insert_unique(hasher.hash_one(hash), series.len() as u32 - 1, rehash);
        series.len() - 1
    }

    /// Forgets the series that have been silent for longest, if it takes too much memory, and says whether it did.
    pub fn fit(&mut self) -> bool {
        let before = self.series.len();
        while self.allowance.is_exceeded_by(self.bytes()) && !self.series.is_empty() {
            let mut times = Vec::from_iter(self.series.iter().map(|series| series.1));
            let middle = times.len() / 2;
            self.lowest_floor = times.select_nth_unstable(middle).1.saturating_add(1);
            self.floor = self.floor.max(Some(self.lowest_floor));
            self.places = HashTable::new();
            let cohorts = std::mem::take(&mut self.cohorts);
            for (series, cohort) in std::mem::take(&mut self.series).into_iter().zip(cohorts) {
                if series.1 >= self.lowest_floor {
                    self.insert(series, cohort);
                }
            }
        }
        self.series.len() < before
    }

    fn bytes(&self) -> usize {
        self.series.capacity() * (size_of::<(u64, i64)>() + size_of::<Cohort>())
            + self.places.allocation_size()
    }
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};

    fn shown(newest: &mut Newest, series: i128, times: &[i64]) -> Vec<Standing> {
        let mut standings = Vec::new();
        newest.show(series.into(), times, |_, standing, _| standings.push(standing));
        standings
    }

    #[test]
    fn a_row_is_first_only_if_it_is_later_than_its_series_and_not_below_the_floor() {
        let mut newest = Newest::new(Allowance::new(usize::MAX));
        newest.floor = Some(10);
        assert_eq!(
            shown(&mut newest, 1, &[9, 10, 12, 12, 11]),
            [Earlier, First, First, Latest, Earlier]
        );
        assert_eq!(shown(&mut newest, 2, &[11]), [First]);
        assert_eq!(shown(&mut newest, 1, &[12, 13]), [Latest, First]);
    }

    #[test]
    fn a_series_that_was_forgotten_for_want_of_memory_has_no_row_that_is_first_twice() {
        let mut newest = Newest::new(Allowance::new(2000));
        newest.floor = Some(0);
        for series in 0..1000 {
            assert_eq!(shown(&mut newest, series, &[series as i64]), [First]);
            newest.fit();
            assert!(newest.bytes() <= 2000);
        }
        assert!((0..1000).all(|series| shown(&mut newest, series, &[series as i64]) != [First]));
    }
}
