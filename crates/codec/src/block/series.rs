//! Finds the series of a block: the columns that repeat together, and a good order for their tuples.
//!
//! The search is greedy, on the block's first rows. It begins with the column that saves most bits by
//! itself, and takes in each other column that adds to the saving. An attribute of a meter adds no
//! tuples, so it joins. A measurement multiplies them, so it stays out.

use std::ops::Range;

use hashbrown::HashTable;

use super::{batches::Comparable, ticks::Ticks};

/// The sample has this many rows or this many batches, whichever is more.
const SAMPLE_ROWS: usize = 8192;
const SAMPLE_BATCHES: usize = 4;
/// A row that is out of its usual order costs about this much besides the number of its series.
const BREAK_BITS: f64 = 8.0;
/// Series must save this share of all bits. Less is not worth giving up the order of the rows.
const LEAST_SAVING: f64 = 1.0 / 8.0;
/// Series that never come back must have this many rows on average.
const SHORTEST_LONE_RUN: usize = 4;

/// A column that may describe series.
struct Candidate<'a> {
    column: usize,
    codes: &'a Comparable<'a>,
    /// The bits that a row takes if the column is stored for each row.
    bits: f64,
}

impl<'a> Candidate<'a> {
    fn new((column, codes): (usize, &'a Comparable<'a>), sample_rows: usize) -> Self {
        let sample = codes.slice(0..sample_rows);
        let range = sample.iter().max().zip(sample.iter().min()).map_or(0, |(a, b)| a.abs_diff(*b));
        // Doubles and hashes take fewer bits than their range suggests, and must not outweigh the rest.
        Self { column, codes, bits: (range as f64 + 1.0).log2().min(32.0) }
    }
}

pub struct Series {
    /// The columns that all rows of a series agree in.
    pub columns: Vec<usize>,
    /// For each series, one of its rows.
    pub first_rows: Vec<u32>,
    /// For each row, its series.
    pub of_row: Vec<u32>,
}

impl Series {
    /// One series that has all the rows.
    pub fn single(rows: usize) -> Self {
        Self { columns: Vec::new(), first_rows: vec![0], of_row: vec![0; rows] }
    }

    pub fn len(&self) -> usize {
        self.first_rows.len()
    }

    /// The series of some batches, if they have any. Each of `columns` is given with its position.
    pub fn find<'a>(
        columns: impl Iterator<Item = (usize, &'a Comparable<'a>)>,
        batches: &[Range<usize>],
        ticks: &Ticks,
    ) -> Option<Self> {
        let rows = batches.last()?.end;
        let sample_end = batches.get(SAMPLE_BATCHES - 1).map_or(rows, |batch| batch.end);
        let sample_rows = sample_end.max(SAMPLE_ROWS).min(rows);
        let candidates: Vec<_> = columns.map(|it| Candidate::new(it, sample_rows)).collect();
        let chosen = choose(&candidates, sample_rows, ticks)?;
        // A column that stood still in the sample may turn out to be a measurement.
        let (chosen, numbering) = [&chosen[..], &chosen[..1]].into_iter().find_map(|chosen| {
            let columns = Vec::from_iter(chosen.iter().map(|it| it.codes));
            Some((chosen, Numbering::of(&columns, rows, rows * 3 / 4)?))
        })?;
        numbering.do_tuples_last().then(|| numbering.into_series(chosen, ticks))
    }
}

/// The columns that make series in the first `rows`, with the most telling one first.
fn choose<'a>(
    candidates: &'a [Candidate<'a>],
    rows: usize,
    ticks: &Ticks,
) -> Option<Vec<&'a Candidate<'a>>> {
    let most_tuples = rows * 3 / 4;
    let alone = candidates.iter().filter_map(|candidate| {
        let numbering = Numbering::of(&[candidate.codes], rows, most_tuples)?;
        Some((candidate, numbering))
    });
    let mut alone: Vec<_> = alone.collect();
    let saving =
        |(candidate, numbering): &(&Candidate, Numbering)| numbering.saving(candidate.bits);
    alone.sort_by(|one, other| saving(one).total_cmp(&saving(other)));
    let seed = alone.iter().rposition(|(_, numbering)| numbering.is_matrix(ticks));
    let (seed, mut best) = alone.remove(seed.or(alone.len().checked_sub(1))?);
    let mut chosen = vec![seed];
    let mut bits = seed.bits;
    for (candidate, own) in alone.iter().rev() {
        chosen.push(candidate);
        if best.determines(own) {
            bits += candidate.bits;
            continue;
        }
        // The numbers stand for all the columns so far, so a step costs no more in a wide table.
        let numbers = best.of_row.iter().map(|&number| i64::from(number)).collect();
        let so_far = Comparable { codes: numbers, index: None };
        let joint = Numbering::of(&[&so_far, candidate.codes], rows, most_tuples);
        match joint.filter(|joint| joint.is_better(candidate.bits, &best, bits, ticks)) {
            Some(joint) => {
                best = joint;
                bits += candidate.bits;
            }
            None => drop(chosen.pop()),
        }
    }
    let all_bits: f64 = candidates.iter().map(|candidate| candidate.bits).sum();
    let is_worth_it = best.is_matrix(ticks) && best.saving(bits) > all_bits * LEAST_SAVING;
    is_worth_it.then_some(chosen)
}

/// Distinct tuples in a ring, each after the one that it followed when it was first seen. A meter that
/// was missing from its collector's first report thus still gets its usual place.
struct Numbering {
    /// For each row, its tuple's number. Tuples are numbered as they appear.
    of_row: Vec<u32>,
    first_rows: Vec<u32>,
    next: Vec<u32>,
    /// How many rows had a known tuple that was neither the last row's nor the one after it.
    breaks: usize,
}

impl Numbering {
    /// Numbers the tuples of the first `rows`, unless there are over `most` of them.
    fn of(columns: &[&Comparable], rows: usize, most: usize) -> Option<Self> {
        let mut numbering = Self {
            of_row: Vec::with_capacity(rows),
            first_rows: Vec::new(),
            next: Vec::new(),
            breaks: 0,
        };
        let mut tuples = Tuples { columns, codes: Vec::new(), numbers: HashTable::new() };
        // Rows that point to the same values have the same tuple, which spares nearly all comparisons.
        let index = columns[0].index.filter(|&index| {
            columns.iter().all(|it| it.index.is_some_and(|other| std::ptr::eq(index, other)))
        });
        let mut by_position = vec![u32::MAX; index.map_or(0, |_| columns[0].codes.len())];
        let mut last = 0;
        for row in 0..rows {
            let usual = numbering.next.get(last as usize).copied();
            let remembered = index.map(|index| &mut by_position[index[row] as usize]);
            let number = match remembered {
                Some(number) if *number != u32::MAX => *number,
                Some(number) => {
                    *number = tuples.number(row, usual);
                    *number
                }
                None => tuples.number(row, usual),
            };
            if number as usize == numbering.len() {
                (numbering.len() < most).then_some(())?;
                numbering.first_rows.push(row as u32);
                numbering.next.push(usual.unwrap_or(0));
                numbering.next[last as usize] = number;
            } else {
                numbering.breaks += usize::from((Some(number) != usual) & (number != last));
            }
            numbering.of_row.push(number);
            last = number;
        }
        Some(numbering)
    }

    fn len(&self) -> usize {
        self.first_rows.len()
    }

    /// Whether rows that are equal here are equal there too, so that both together number as this does.
    fn determines(&self, other: &Self) -> bool {
        let theirs = Vec::from_iter(self.first_rows.iter().map(|&row| other.of_row[row as usize]));
        self.of_row.iter().zip(&other.of_row).all(|(&ours, &it)| theirs[ours as usize] == it)
    }

    /// The bits that a row saves if columns which take `bits` are stored once for each tuple.
    fn saving(&self, bits: f64) -> f64 {
        let rows = self.of_row.len() as f64;
        let number_bits = (self.len() as f64).log2();
        let order_bits = self.breaks as f64 / rows * (number_bits + BREAK_BITS);
        bits * (1.0 - self.len() as f64 / rows) - order_bits.min(number_bits)
    }

    /// Whether the tuples behave as series do: they come in a steady order, or once in each tick.
    /// The visitors of a web site repeat too, but sorting by them would only scatter the other columns.
    fn is_matrix(&self, ticks: &Ticks) -> bool {
        let rows = self.of_row.len();
        if self.breaks < rows / 4 {
            return true;
        }
        let mut last_tick = vec![u32::MAX; self.len()];
        let is_repeat = |(number, tick): &(&u32, &u32)| {
            std::mem::replace(&mut last_tick[**number as usize], **tick) == **tick
        };
        self.of_row.iter().zip(&ticks.of_row).filter(is_repeat).count() < rows / 64
    }

    /// Whether the tuples come back, or else have long runs. The few lines of an order do neither, and
    /// what a block keeps for each series would outweigh them.
    fn do_tuples_last(&self) -> bool {
        let returns = || self.of_row.chunk_by(|a, b| a == b).count() - self.len();
        self.of_row.len() >= self.len() * SHORTEST_LONE_RUN || returns() >= self.len() / 8
    }

    /// Whether this numbering, which has one more column of `more_bits`, is better than `before`.
    fn is_better(&self, more_bits: f64, before: &Self, bits: f64, ticks: &Ticks) -> bool {
        // A few series may change an attribute. Many more tuples are needed only to complete a key.
        let is_attribute = self.len() <= before.len() + before.len() / 8;
        let completes_key = || self.breaks <= before.breaks || !before.is_matrix(ticks);
        (is_attribute || completes_key()) && self.saving(bits + more_bits) >= before.saving(bits)
    }

    fn into_series(self, chosen: &[&Candidate], ticks: &Ticks) -> Series {
        let ring = std::iter::successors(Some(0), |&number| Some(self.next[number] as usize));
        let mut places = vec![0u32; self.len()];
        (0..self.len() as u32).zip(ring).for_each(|(place, number)| places[number] = place);
        // Two neighbours that first appeared in different ticks may be the wrong way round.
        for (row, &[before, number]) in self.of_row.array_windows().enumerate() {
            let is_inverted = places[number as usize] + 1 == places[before as usize];
            if is_inverted && ticks.of_row[row] == ticks.of_row[row + 1] {
                places.swap(before as usize, number as usize);
            }
        }
        let mut first_rows = vec![0; self.len()];
        for (&place, row) in places.iter().zip(self.first_rows) {
            first_rows[place as usize] = row;
        }
        let mut of_row = self.of_row;
        of_row.iter_mut().for_each(|number| *number = places[*number as usize]);
        Series { columns: chosen.iter().map(|it| it.column).collect(), first_rows, of_row }
    }
}

/// The distinct tuples of some columns, numbered as they appear.
struct Tuples<'a> {
    columns: &'a [&'a Comparable<'a>],
    /// Each tuple's codes, one tuple after another.
    codes: Vec<i64>,
    numbers: HashTable<u32>,
}

impl Tuples<'_> {
    /// The number of a row's tuple. It is fast if that is the `likely` one.
    #[inline(always)]
    fn number(&mut self, row: usize, likely: Option<u32>) -> u32 {
        likely.filter(|&number| self.is_tuple_of(number, row)).unwrap_or_else(|| self.look_up(row))
    }

    #[inline(always)]
    fn is_tuple_of(&self, number: u32, row: usize) -> bool {
        let tuple = &self.codes[number as usize * self.columns.len()..];
        self.columns.iter().zip(tuple).all(|(column, &code)| column.get(row) == code)
    }

    fn look_up(&mut self, row: usize) -> u32 {
        let width = self.columns.len();
        let hash = hash_of(self.columns.iter().map(|column| column.get(row)));
        if let Some(&number) = self.numbers.find(hash, |&number| self.is_tuple_of(number, row)) {
            return number;
        }
        let number = self.numbers.len() as u32;
        self.codes.extend(self.columns.iter().map(|column| column.get(row)));
        let codes = &self.codes;
        let rehash = |&it: &u32| hash_of(codes[it as usize * width..][..width].iter().copied());
        self.numbers.insert_unique(hash, number, rehash);
        number
    }
}

fn hash_of(codes: impl Iterator<Item = i64>) -> u64 {
    codes.fold(0, |hash, code| mix(hash ^ code as u64))
}

/// Both halves of a wide product, so that every bit of the input reaches both ends of the hash.
fn mix(bits: u64) -> u64 {
    let product = u128::from(bits ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}
