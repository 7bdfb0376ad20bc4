//! Finds the columns that name series: those that repeat together.
//!
//! The search is greedy, on a sample of the rows. It begins with the column that saves most bits by
//! itself, and takes in each other column that adds to the saving. An attribute of a meter adds no
//! tuples, so it joins. A measurement multiplies them, so it stays out.
//!
//! The first rows are a good sample unless there are so many series that none comes twice among them,
//! as in a topic. A [`KeySample`] then has all the rows of a few values of one column, from far apart.
//! Such a sample also finds the labels that go with a declared key.

use super::numbering::{Comparable, Numbering};

/// A row that is out of its usual order costs about this much besides the number of its series.
const BREAK_BITS: f64 = 8.0;
/// Within a block, series must save this share of all bits. Less is not worth giving up the order of the rows.
const LEAST_SAVING: f64 = 1.0 / 8.0;
/// A column is still a label if it changes in one of so many series.
const CHANGING_ONE_IN: usize = 8;
/// A key's sample is thinned out when it has more rows than this,
const MOST_SAMPLE_ROWS: usize = 8192;
/// unless it has fewer keys than this. Then it is complete.
const FEWEST_SAMPLE_KEYS: usize = 32;

/// How long the labels of a series are remembered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Horizon {
    /// For the rows that are searched.
    Block,
    /// For all rows to come.
    Lasting,
}

/// A column that may describe series.
pub(crate) struct Candidate<'a> {
    pub column: usize,
    pub codes: &'a Comparable<'a>,
    /// The bits that a row takes if the column is stored for each row.
    pub bits: f64,
}

/// The bits that it takes to pack some codes.
pub(crate) fn range_bits(codes: &[i64]) -> f64 {
    let range = codes.iter().max().zip(codes.iter().min()).map_or(0, |(a, b)| a.abs_diff(*b));
    // Doubles and hashes take fewer bits than their range suggests, and must not outweigh the rest.
    (range as f64 + 1.0).log2().min(32.0)
}

/// Some columns that make series.
pub(crate) struct Found {
    /// The most telling one is the first.
    pub columns: Vec<usize>,
    /// In bits for each row.
    pub saving: f64,
}

/// Some rows to search in.
pub(crate) struct Search<'a> {
    pub candidates: &'a [Candidate<'a>],
    /// The tick of each row. The candidates may have further rows.
    pub ticks: &'a [u32],
    /// The rows have one series in 2 to this power.
    pub thinning: u32,
    pub horizon: Horizon,
}

impl Search<'_> {
    /// Each candidate's values, unless it has so many here that it may be the key of series that come seldom.
    pub fn each_alone(&self) -> Vec<Option<Numbering>> {
        self.candidates.iter().map(|it| self.number(&[it.codes])).collect()
    }

    /// The best series with this `key` among their columns.
    pub fn find_with(&self, key: usize) -> Option<Found> {
        let own = self.number(&[self.candidates.iter().find(|it| it.column == key)?.codes])?;
        (self.horizon == Horizon::Lasting || self.is_matrix(&own)).then_some(())?;
        self.grow(Some(key), self.each_alone())
    }

    /// The best series that there are, given [each candidate alone](Self::each_alone).
    pub fn find(&self, alone: Vec<Option<Numbering>>) -> Option<Found> {
        self.grow(None, alone)
    }

    fn grow(&self, key: Option<usize>, alone: Vec<Option<Numbering>>) -> Option<Found> {
        let alone = self.candidates.iter().zip(alone);
        let mut alone = Vec::from_iter(alone.filter_map(|(it, own)| Some((it, own?))));
        let saving = |(candidate, own): &(&Candidate, Numbering)| self.saving(own, candidate.bits);
        alone.sort_by(|one, other| saving(one).total_cmp(&saving(other)));
        let seed = match key {
            Some(key) => alone.iter().position(|(it, _)| it.column == key),
            None => alone.iter().rposition(|(_, numbering)| self.is_matrix(numbering)),
        };
        let (seed, mut best) = alone.remove(seed.or(alone.len().checked_sub(1))?);
        let (mut columns, mut bits) = (vec![seed.column], seed.bits);
        for (candidate, own) in alone.iter().rev() {
            if !best.determines(own) {
                // The numbers stand for all the columns so far, so a step costs no more in a wide table.
                let joint = self.number(&[&best.as_column(), candidate.codes]);
                match joint.filter(|joint| self.is_better(joint, candidate.bits, &best, bits)) {
                    Some(joint) => best = joint,
                    None => continue,
                }
            }
            columns.push(candidate.column);
            bits += candidate.bits;
        }
        let saving = self.saving(&best, bits);
        let is_worth_it = match self.horizon {
            Horizon::Block => {
                saving > self.candidates.iter().map(|it| it.bits).sum::<f64>() * LEAST_SAVING
            }
            Horizon::Lasting => saving > 0.0 && self.do_tuples_return(&best) && is_even(&best),
        };
        (is_worth_it && self.is_matrix(&best)).then_some(Found { columns, saving })
    }

    fn number(&self, columns: &[&Comparable]) -> Option<Numbering> {
        let rows = self.ticks.len();
        Numbering::of(columns, rows, most_tuples(rows))
    }

    /// The bits that a row saves if columns which take `bits` are stored once for each tuple.
    fn saving(&self, numbering: &Numbering, bits: f64) -> f64 {
        let rows = self.ticks.len();
        // In the long run, only the rate at which new tuples still come counts.
        let since = if self.horizon == Horizon::Lasting { rows * 3 / 4 } else { 0 };
        let new =
            numbering.len() - numbering.first_rows.partition_point(|&row| (row as usize) < since);
        let number_bits = (numbering.len() as f64).log2() + f64::from(self.thinning);
        let order_bits = numbering.breaks as f64 / rows as f64 * (number_bits + BREAK_BITS);
        bits * (1.0 - new as f64 / (rows - since) as f64) - order_bits.min(number_bits)
    }

    /// Whether the tuples behave as series do: they come in a steady order, or once in each tick.
    /// The visitors of a web site repeat too, but sorting by them would only scatter the other columns.
    fn is_matrix(&self, numbering: &Numbering) -> bool {
        let rows = self.ticks.len();
        if numbering.breaks < (rows - numbering.len()) / 3 {
            return true;
        }
        let mut last_tick = vec![u32::MAX; numbering.len()];
        let is_repeat = |(number, tick): &(&u32, &u32)| {
            std::mem::replace(&mut last_tick[**number as usize], **tick) == **tick
        };
        numbering.of_row.iter().zip(self.ticks).filter(is_repeat).count() < rows / 64
    }

    /// Whether many tuples come in more than one tick. The feeders of a first round do not.
    fn do_tuples_return(&self, numbering: &Numbering) -> bool {
        let first_tick = |number: u32| self.ticks[numbering.first_rows[number as usize] as usize];
        let later = numbering.of_row.iter().zip(self.ticks).filter(|it| first_tick(*it.0) != *it.1);
        later.count() >= self.ticks.len() / 4
    }

    /// Whether `joint`, which has one more column of `more_bits`, is better than `before`.
    fn is_better(&self, joint: &Numbering, more_bits: f64, before: &Numbering, bits: f64) -> bool {
        // A few series may change an attribute. Many more tuples are needed only to complete a key.
        let is_attribute = joint.len() <= before.len() + before.len() / CHANGING_ONE_IN;
        let completes_key = || joint.breaks <= before.breaks || !self.is_matrix(before);
        (is_attribute || completes_key())
            && self.saving(joint, bits + more_bits) >= self.saving(before, bits)
    }
}

/// So many rows with more tuples than this are not seen to have series.
pub(crate) fn most_tuples(rows: usize) -> usize {
    rows * 3 / 4
}

/// Whether no tuple has a large share of the rows. A status that is mostly the same names no series.
fn is_even(numbering: &Numbering) -> bool {
    let mut rows = vec![0; numbering.len()];
    numbering.of_row.iter().for_each(|&number| rows[number as usize] += 1);
    rows.iter().all(|rows| 8 * rows <= numbering.of_row.len())
}

/// All the rows that have certain values in one column, out of any number of rows. The values are
/// those whose hashes begin with enough zeros to keep it small.
pub(crate) struct KeySample {
    /// The position of that column among the others.
    key: usize,
    thinning: u32,
    is_complete: bool,
    pub columns: Vec<Vec<i64>>,
    ticks: Vec<u32>,
}

impl KeySample {
    pub fn new(key: usize, columns: usize) -> Self {
        Self {
            key,
            thinning: 0,
            is_complete: false,
            columns: vec![Vec::new(); columns],
            ticks: Vec::new(),
        }
    }

    /// The most memory that it comes to hold. It takes in a second sample's rows before it is thinned out.
    pub fn most_bytes(&self) -> usize {
        2 * MOST_SAMPLE_ROWS * (self.columns.len() * size_of::<i64>() + size_of::<u32>())
    }

    pub fn key(&self) -> usize {
        self.key
    }

    /// Takes what belongs to it of some rows, which begin at `first` in the columns and have these ticks.
    pub fn add(&mut self, columns: &[&Comparable], first: usize, ticks: &[u32]) {
        for (start, ticks) in
            (first..).step_by(MOST_SAMPLE_ROWS).zip(ticks.chunks(MOST_SAMPLE_ROWS))
        {
            if self.is_complete {
                return;
            }
            let keys = columns[self.key].slice(start..start + ticks.len());
            let taken = self.taken(&keys);
            for (sample, column) in self.columns.iter_mut().zip(columns) {
                sample.extend(taken.iter().map(|&row| column.get(start + row)));
            }
            self.ticks.extend(taken.iter().map(|&row| ticks[row]));
            while self.ticks.len() > MOST_SAMPLE_ROWS && !self.is_complete {
                self.thin_out();
            }
        }
    }

    fn taken(&self, keys: &[i64]) -> Vec<usize> {
        let greatest = u64::MAX >> self.thinning;
        (0..keys.len()).filter(|&row| mix(keys[row] as u64) <= greatest).collect()
    }

    fn thin_out(&mut self) {
        let keys = Comparable::plain(&self.columns[self.key][..]);
        self.is_complete = Numbering::of(&[&keys], self.ticks.len(), FEWEST_SAMPLE_KEYS).is_some();
        if !self.is_complete {
            self.thinning += 1;
            let kept = self.taken(&self.columns[self.key]);
            self.columns.iter_mut().for_each(|it| *it = kept.iter().map(|&row| it[row]).collect());
            self.ticks = kept.iter().map(|&row| self.ticks[row]).collect();
        }
    }

    /// Whether its key has hardly repeated yet, so that it may name series that come seldom.
    pub fn is_sparse(&self) -> bool {
        let (keys, rows) = (Comparable::plain(&self.columns[self.key][..]), self.ticks.len());
        Numbering::of(&[&keys], rows, most_tuples(rows)).is_none()
    }

    /// The columns of a declared key, and then those that seldom change within its series. It is `None` if
    /// the key hardly repeats.
    pub fn labels_with(&self, key: &[usize]) -> Option<Vec<usize>> {
        let (codes, rows) =
            (|at: usize| Comparable::plain(&self.columns[at][..]), self.ticks.len());
        let of_key = Vec::from_iter(key.iter().copied().map(codes));
        let mut series = Numbering::of(&Vec::from_iter(&of_key), rows, most_tuples(rows))?;
        let most = series.len() + series.len().min(rows - series.len()) / CHANGING_ONE_IN;
        let mut labels = key.to_vec();
        for at in (0..self.columns.len()).filter(|at| !key.contains(at)) {
            if let Some(joint) = Numbering::of(&[&series.as_column(), &codes(at)], rows, most) {
                series = joint;
                labels.push(at);
            }
        }
        Some(labels)
    }

    /// The best series that have its key. `describe` gives each column's number and bits, if it may be a label.
    pub fn find(
        &self,
        horizon: Horizon,
        describe: impl Fn(usize) -> Option<(usize, f64)>,
    ) -> Option<Found> {
        let codes = Vec::from_iter(self.columns.iter().map(|it| Comparable::plain(&it[..])));
        let candidates = codes.iter().enumerate().filter_map(|(at, codes)| {
            describe(at).map(|(column, bits)| Candidate { column, codes, bits })
        });
        let candidates = &Vec::from_iter(candidates);
        let search = Search { candidates, ticks: &self.ticks, thinning: self.thinning, horizon };
        search.find_with(describe(self.key)?.0)
    }
}

/// A bijection, so at most one key in 2^n is left after n thinnings, and they come to an end.
fn mix(bits: u64) -> u64 {
    let product = (bits ^ 0x243f_6a88_85a3_08d3).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}
