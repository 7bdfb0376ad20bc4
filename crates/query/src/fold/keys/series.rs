//! The cursor over series: it sorts rows that lie in runs of one series each, by merging those runs.
//!
//! A tile gives each meter's readings side by side and in the order of time, and so does each page that has been
//! spilled. So only the runs are sorted, by their *series*: the first sort keys, as far as they leave the runs long.
//! The runs of one series are then merged by the next key, its *time*. Most follow each other whole, and a late
//! reading or a correction cuts one in two. Each row is copied once, with its neighbours.

use std::{borrow::Cow, cmp::Reverse, collections::BinaryHeap};

use arrow::{
    array::{Array, ArrayRef, BooleanBufferBuilder, UInt32Array},
    buffer::BooleanBuffer,
    compute::take,
};
use tallyfold_codec::{changes, falls, integers_of, words_and_codes};
use tallyfold_model::Result;
use tallyfold_sql::SortKey;

use super::{
    Order, concat_ranked, ranks_of,
    stretches::{Parts, Stretch},
};
use crate::error::OrModelError;

/// A run costs about as much as this many rows that are sorted one by one.
const SHORTEST_MEAN_RUN: usize = 2;
/// Fewer rows are sorted in no time either way.
const FEWEST_ROWS: usize = 32;

/// The rows of some batches of coded columns, in the order of some keys.
pub struct MergedRuns {
    columns: Vec<Parts>,
    stretches: Vec<Stretch>,
    /// Where each series begins in that order.
    series_starts: Vec<u32>,
    time_column: Option<usize>,
    rows: usize,
}

/// Neighbouring rows of one series whose times never fall. Runs sort by their first time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    first: i64,
    last: i64,
    rows: Stretch,
}

/// A merge of runs, so far.
#[derive(Default)]
struct Merger {
    stretches: Vec<Stretch>,
    rows: u32,
    /// What is left of the runs that have been cut.
    rests: BinaryHeap<Reverse<Run>>,
    /// Whether two runs of one series have had the same time.
    has_ties: bool,
}

impl MergedRuns {
    /// `None` unless the rows lie in such runs, and their series and time settle their order. No batch is empty.
    pub fn of(batches: &[Vec<ArrayRef>], keys: &[SortKey]) -> Result<Option<Self>> {
        let rows: usize = batches.iter().map(|batch| batch.first().map_or(0, Array::len)).sum();
        if rows < FEWEST_ROWS {
            return Ok(None);
        }
        let are_few = |starts: &[BooleanBuffer]| {
            starts.iter().map(BooleanBuffer::count_set_bits).sum::<usize>() * SHORTEST_MEAN_RUN
                <= rows
        };
        let (mut starts, mut series) = (Vec::<BooleanBuffer>::new(), 0);
        for &(at, _) in &keys[..(keys.len() - 1).max(1)] {
            let finer = batches.iter().enumerate().map(|(nth, batch)| {
                let own = run_starts(&batch[at]);
                starts.get(nth).map_or(own.clone(), |earlier| earlier | &own)
            });
            let mut count = 0;
            let finer = Vec::from_iter(finer.take_while(|starts| {
                count += starts.count_set_bits();
                count * SHORTEST_MEAN_RUN <= rows
            }));
            if finer.len() < batches.len() {
                break;
            }
            (starts, series) = (finer, series + 1);
        }
        if series == 0 {
            return Ok(None);
        }

        let (time_column, may_tie) = (keys.get(series).map(|key| key.0), keys.len() <= series + 1);
        let mut times = Vec::new();
        if let Some(&(at, by)) = keys.get(series) {
            for (batch, starts) in batches.iter().zip(&mut starts) {
                let Some(own) = integers_of(&batch[at]).filter(|_| !by.descending) else {
                    return Ok(None);
                };
                if !may_tie && (&*starts | &changes(&own)).count_set_bits() < own.len() {
                    return Ok(None);
                }
                *starts |= &falls(&own);
                times.push(own);
            }
        }
        if !are_few(&starts) {
            return Ok(None);
        }

        let (mut runs, mut heads) = (Vec::new(), Vec::new());
        for (batch, starts) in starts.iter().enumerate() {
            let firsts = Vec::from_iter(starts.set_indices_u32());
            let time = |row: u32| times.get(batch).map_or(0, |times| times[row as usize]);
            let ends = firsts[1..].iter().copied().chain([starts.len() as u32]);
            runs.extend(firsts.iter().zip(ends).map(|(&start, end)| Run {
                first: time(start),
                last: time(end - 1),
                rows: Stretch { batch: batch as u32, start, end },
            }));
            heads.push(UInt32Array::from(firsts));
        }
        let names = keys[..series].iter().map(|&(at, _)| {
            let parts = batches
                .iter()
                .zip(&heads)
                .map(|(batch, rows)| take(&batch[at], rows, None).or_model());
            Ok(ranks_of(&concat_ranked(&parts.collect::<Result<Vec<_>>>()?)?))
        });
        let names = names.collect::<Result<Vec<_>>>()?;
        let mut order = Order::new(runs.len());
        order.refine_by(names.iter().zip(keys.iter().map(|key| key.1)))?;

        let (positions, mut merger) = (order.positions(), Merger::default());
        merger.stretches.reserve(runs.len() + runs.len() / 4);
        let (mut series_starts, mut own) = (Vec::new(), Vec::new());
        for &[from, until] in order.starts().array_windows() {
            series_starts.push(merger.rows);
            own.clear();
            own.extend(
                positions[from as usize..until as usize].iter().map(|&at| runs[at as usize]),
            );
            merger.add_series(&mut own, &times);
        }
        if merger.has_ties && !may_tie {
            return Ok(None);
        }
        let width = batches.iter().map(Vec::len).min().unwrap_or(0);
        let is_series = |at| keys[..series].iter().any(|key| key.0 == at);
        let columns =
            (0..width).map(|at| Parts::of(batches.iter().map(|it| &it[at]), is_series(at)));
        let columns = columns.collect::<Result<_>>()?;
        Ok(Some(Self { columns, stretches: merger.stretches, series_starts, time_column, rows }))
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// All its rows. A text that names the series is a result of [`concat_ranked`].
    pub fn all(&self) -> Result<Vec<ArrayRef>> {
        self.columns.iter().map(|column| column.gather(&self.stretches, self.rows)).collect()
    }

    /// The same so many rows at a time, each with their number.
    pub fn pieces(&self, most_rows: usize) -> impl Iterator<Item = Result<(Vec<ArrayRef>, usize)>> {
        let (mut later, mut cut_off) = (self.stretches.iter().copied(), None);
        (0..self.rows).step_by(most_rows).map(move |start| {
            let count = most_rows.min(self.rows - start);
            let (mut piece, mut lacking) = (Vec::new(), count as u32);
            while lacking > 0 {
                let whole =
                    cut_off.take().or_else(|| later.next()).expect("each row is in a stretch");
                let end = whole.end.min(whole.start + lacking);
                cut_off = (end < whole.end).then_some(Stretch { start: end, ..whole });
                piece.push(Stretch { end, ..whole });
                lacking -= end - whole.start;
            }
            let columns = self.columns.iter().map(|column| column.gather(&piece, count));
            Ok((columns.collect::<Result<_>>()?, count))
        })
    }

    /// Where each distinct key begins in [`Self::all`], and where the last one ends.
    pub fn key_starts(&self, all: &[ArrayRef]) -> Vec<u32> {
        let times = self.time_column.and_then(|at| integers_of(&all[at]));
        let mut starts = match times {
            None => self.series_starts.clone(),
            Some(times) => {
                let mut are_new = BooleanBufferBuilder::new(self.rows);
                are_new.append_buffer(&changes(&times));
                self.series_starts.iter().for_each(|&row| are_new.set_bit(row as usize, true));
                are_new.finish().set_indices_u32().collect()
            }
        };
        starts.push(self.rows as u32);
        starts
    }
}

impl Merger {
    fn add(&mut self, rows: Stretch) {
        self.rows += rows.end - rows.start;
        match self.stretches.last_mut() {
            Some(last) if (last.batch, last.end) == (rows.batch, rows.start) => last.end = rows.end,
            _ => self.stretches.push(rows),
        }
    }

    fn add_series(&mut self, runs: &mut [Run], times: &[Cow<[i64]>]) {
        runs.sort_unstable_by_key(|run| run.first);
        let mut runs = runs.iter().copied().peekable();
        let mut take_least = |rests: &mut BinaryHeap<Reverse<Run>>| {
            let whole =
                runs.next_if(|run| rests.peek().is_none_or(|rest| run.first <= rest.0.first));
            whole.or_else(|| Some(rests.pop()?.0))
        };
        let mut next = take_least(&mut self.rests);
        while let Some(Run { last, rows, .. }) = next {
            next = take_least(&mut self.rests);
            let Some(bound) = next.map(|it| it.first).filter(|&bound| bound < last) else {
                self.has_ties |= next.is_some_and(|it| it.first == last);
                self.add(rows);
                continue;
            };
            let own = &times[rows.batch as usize][rows.start as usize..rows.end as usize];
            let count = own.partition_point(|&time| time <= bound);
            let cut = rows.start + count as u32;
            self.has_ties |= own[count - 1] == bound;
            self.add(Stretch { end: cut, ..rows });
            self.rests.push(Reverse(Run {
                first: own[count],
                last,
                rows: Stretch { start: cut, ..rows },
            }));
        }
    }
}

/// For each row, whether it may have another value than the one before.
fn run_starts(column: &ArrayRef) -> BooleanBuffer {
    let codes = words_and_codes(column).map(|_| ranks_of(column));
    match integers_of(codes.as_ref().unwrap_or(column)) {
        Some(values) => changes(&values),
        None => BooleanBuffer::new_set(column.len()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{Decimal64Array, Int32Array, Int64Array, StringArray},
        compute::{SortOptions, concat},
        row::{RowConverter, SortField},
    };
    use tallyfold_codec::{coded_text, spelled_out};
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    /// A district, a meter, a time and two measures. Some times are late, and unless the seed is odd some repeat.
    fn batch(seed: u64, nth: u64) -> Vec<ArrayRef> {
        let chance = |number: u64| xxh3_64_with_seed(&number.to_le_bytes(), seed * 100 + nth);
        let (mut meters, mut times) = (Vec::new(), Vec::new());
        for run in 0..12 {
            let (meter, mut time) = (chance(run) % 7, chance(run + 100) % 60);
            for _ in 0..5 + chance(run + 200) % 30 {
                let step = chance(times.len() as u64 + 300);
                time = if step % 40 == 0 { time / 2 } else { time + step % 3 };
                let unique = if seed % 2 == 1 { times.len() as u64 * 8 + nth } else { 0 };
                meters.push(meter as i64 - 3);
                times.push((time * 4096 + unique) as i64);
            }
        }
        let words = ["c", "a", "b", "d"].map(Some).into_iter().cycle().skip(nth as usize).take(4);
        let codes = meters.iter().map(|meter| meter.rem_euclid(4) as u32).collect();
        let values = || (1000..).take(times.len()).map(chance);
        let decimals = Decimal64Array::from_iter_values(values().map(|it| (it % 999) as i64));
        let decimals: ArrayRef = Arc::new(decimals.with_precision_and_scale(12, 3).unwrap());
        vec![
            coded_text(Arc::new(StringArray::from_iter(words)), codes).unwrap(),
            Arc::new(Int64Array::from(meters)),
            Arc::new(Int64Array::from(times.clone())),
            if (seed + nth).is_multiple_of(9) { spelled_out(&decimals).unwrap() } else { decimals },
            Arc::new(Int32Array::from_iter(values().map(|it| (it % 5 > 0).then_some(it as i32)))),
        ]
    }

    #[test]
    fn runs_are_merged_as_arrows_row_format_sorts_their_rows() {
        let spelled = |columns: &[ArrayRef]| {
            Vec::from_iter(columns.iter().map(|it| spelled_out(it).unwrap()))
        };
        for seed in 0..240 {
            let batches = Vec::from_iter((0..1 + seed % 7).map(|nth| batch(seed, nth)));
            let lists: [&[usize]; 5] = [&[1], &[1, 2], &[0, 1, 2], &[1, 2, 3, 4], &[1, 0, 2, 4]];
            let by = |at| SortOptions::new(at < 2 && seed % 3 == 0, true);
            let keys = Vec::from_iter(lists[seed as usize / 2 % 5].iter().map(|&at| (at, by(at))));
            let Some(merged) = MergedRuns::of(&batches, &keys).unwrap() else {
                assert!(
                    seed % 2 == 0 && keys.len() == 4,
                    "only ties are left to the sort: seed {seed}"
                );
                continue;
            };
            let in_rows = |columns: &[ArrayRef], keys: &[SortKey]| {
                let field = |&(at, by): &SortKey| {
                    SortField::new_with_options(columns[at].data_type().clone(), by)
                };
                let converter = RowConverter::new(keys.iter().map(field).collect()).unwrap();
                let rows = converter
                    .convert_columns(&Vec::from_iter(keys.iter().map(|it| columns[it.0].clone())));
                Vec::from_iter(rows.unwrap().iter().map(|row| row.data().to_vec()))
            };
            let joined = |batches: Vec<Vec<ArrayRef>>| {
                let column =
                    |at: usize| concat(&Vec::from_iter(batches.iter().map(|it| &*it[at]))).unwrap();
                Vec::from_iter((0..5).map(column))
            };
            let (all, given) =
                (merged.all().unwrap(), joined(batches.iter().map(|it| spelled(it)).collect()));
            let sorted = in_rows(&spelled(&all), &keys);
            assert!(sorted.is_sorted(), "seed {seed}");
            let starts =
                (0..=sorted.len()).filter(|&at| at == 0 || sorted.get(at) != sorted.get(at - 1));
            assert_eq!(
                merged.key_starts(&all),
                Vec::from_iter(starts.map(|at| at as u32)),
                "seed {seed}"
            );

            let every = Vec::from_iter((0..5).map(|at| (at, SortOptions::default())));
            let mut whole = [in_rows(&spelled(&all), &every), in_rows(&given, &every)];
            whole.iter_mut().for_each(|rows| rows.sort());
            assert!(whole[0] == whole[1], "seed {seed}");
            let pieces = merged.pieces(1 + seed as usize).map(|it| spelled(&it.unwrap().0));
            assert!(joined(pieces.collect()) == spelled(&all), "seed {seed}");
        }
    }

    /// One run of a meter, with a measure that falls.
    fn run(meter: i64, times: impl IntoIterator<Item = i64>) -> Vec<ArrayRef> {
        let times = Vec::from_iter(times);
        let measures = (0..times.len() as i64).rev().collect();
        let columns = [vec![meter; times.len()], times, measures];
        columns.map(|it| Arc::new(Int64Array::from(it)) as ArrayRef).into()
    }

    #[test]
    fn an_order_that_the_runs_do_not_settle_is_left_to_the_sort() {
        let keys = [0, 1, 2].map(|at| (at, SortOptions::default()));
        let is_merged = |runs: &[_], keys: &[_]| MergedRuns::of(runs, keys).unwrap().is_some();
        let evens = || run(0, (0..80).step_by(2));
        for tied in [
            &[run(0, (0..20).chain(19..40))][..],
            &[evens(), run(0, 78..99)],
            &[evens(), run(0, [40])],
        ] {
            assert!(!is_merged(tied, &keys) && is_merged(tied, &keys[..2]));
        }
        let newest_first = [keys[0], (1, SortOptions::default().desc())];
        assert!(is_merged(&[evens()], &keys) && !is_merged(&[evens()], &newest_first));
    }

    #[test]
    fn a_series_begins_a_key_at_the_time_at_which_the_last_one_ends() {
        let keys = [0, 1].map(|at| (at, SortOptions::default()));
        let merged = MergedRuns::of(&[run(0, 0..20), run(1, 19..39)], &keys).unwrap().unwrap();
        assert_eq!(merged.key_starts(&merged.all().unwrap()), Vec::from_iter(0..=40));
    }
}
