//! The series of a block, in an order that makes its rows and its labels cheap to store.

use std::ops::Range;

use super::ticks::Ticks;
use crate::series::{
    Candidate, Comparable, Horizon, KeySample, Numbering, Search, most_tuples, range_bits,
};

/// The first sample has this many rows or this many batches, whichever is more.
const SAMPLE_ROWS: usize = 8192;
const SAMPLE_BATCHES: usize = 4;
/// So many of the columns that hardly repeat there are tried as the key of series that come seldom.
const MOST_SPARSE_KEYS: usize = 4;
/// Series that never come back must have this many rows on average.
const SHORTEST_LONE_RUN: usize = 4;
/// A scan spends about as long on a series as on this many of its rows.
const LONG_RUN: usize = 128;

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

    pub fn has_long_runs(&self) -> bool {
        self.len() * LONG_RUN <= self.of_row.len()
    }

    /// The tuples of as many columns as still make [long runs](Self::has_long_runs), those with the fewest
    /// values first.
    pub fn of_labels<'a>(
        columns: impl Iterator<Item = (usize, &'a Comparable<'a>)>,
        rows: usize,
    ) -> Option<Self> {
        let number = |codes: &[&Comparable]| Numbering::of(codes, rows, rows / LONG_RUN);
        let alone =
            columns.filter_map(|(column, codes)| Some((number(&[codes])?.len(), column, codes)));
        let mut alone = Vec::from_iter(alone);
        alone.sort_by_key(|&(values, ..)| values);
        let (mut columns, mut labels, mut joint) = (Vec::new(), Vec::new(), None);
        for (_, column, codes) in alone {
            if let Some(finer) = number(&[&labels[..], &[codes]].concat()) {
                joint = Some(finer);
                columns.push(column);
                labels.push(codes);
            }
        }
        joint.map(|joint| Self::placed(columns, &places_by_labels(&joint, &labels), joint))
    }

    /// The series of some batches, if they have any. Each of `columns` is given with its position. They are
    /// those of the declared `key`, unless that does not repeat here.
    pub fn find<'a>(
        columns: impl Iterator<Item = (usize, &'a Comparable<'a>)>,
        key: &[usize],
        batches: &[Range<usize>],
        ticks: &Ticks,
    ) -> Option<Self> {
        let rows = batches.last()?.end;
        let sample_end = batches.get(SAMPLE_BATCHES - 1).map_or(rows, |batch| batch.end);
        let sample_rows = sample_end.max(SAMPLE_ROWS).min(rows);
        let candidates = Vec::from_iter(columns.map(|(column, codes)| Candidate {
            column,
            codes,
            bits: range_bits(&codes.slice(0..sample_rows)),
        }));
        let by_key = labels_of_key(&candidates, key, sample_rows, &ticks.of_row);
        by_key.and_then(|(chosen, key)| Self::of(&candidates, (&chosen, key), ticks)).or_else(
            || Self::of(&candidates, (&choose(&candidates, sample_rows, &ticks.of_row)?, 1), ticks),
        )
    }

    /// The series of the `chosen` columns, or else of the first so many of them.
    fn of(
        candidates: &[Candidate],
        (chosen, fewest): (&[usize], usize),
        ticks: &Ticks,
    ) -> Option<Self> {
        let rows = ticks.of_row.len();
        let codes_of = |&column: &usize| candidates.iter().find(|it| it.column == column);
        let codes = Vec::from_iter(chosen.iter().filter_map(codes_of).map(|it| it.codes));
        // A column that stood still in the sample may turn out to be a measurement.
        let (count, numbering) = [chosen.len(), fewest].into_iter().find_map(|count| {
            Some((count, Numbering::of(&codes[..count], rows, most_tuples(rows))?))
        })?;
        // The few lines of an order neither come back nor have long runs, and what a block keeps for
        // each series would outweigh them.
        if rows < numbering.len() * SHORTEST_LONE_RUN && numbering.returns() < numbering.len() / 8 {
            return None;
        }
        let places = match 4 * numbering.breaks > 3 * (rows - numbering.len()) {
            true => places_by_labels(&numbering, &codes[..count]),
            false => places_in_the_ring(&numbering, ticks),
        };
        Some(Self::placed(chosen[..count].to_vec(), &places, numbering))
    }

    fn placed(columns: Vec<usize>, places: &[u32], numbering: Numbering) -> Self {
        let mut first_rows = vec![0; numbering.len()];
        for (&place, row) in places.iter().zip(numbering.first_rows) {
            first_rows[place as usize] = row;
        }
        let mut of_row = numbering.of_row;
        of_row.iter_mut().for_each(|number| *number = places[*number as usize]);
        Self { columns, first_rows, of_row }
    }
}

/// The columns of a declared key and then those that go with it, and how many of them are the key's.
fn labels_of_key(
    candidates: &[Candidate],
    key: &[usize],
    sample_rows: usize,
    ticks: &[u32],
) -> Option<(Vec<usize>, usize)> {
    let key =
        Vec::from_iter((0..candidates.len()).filter(|&at| key.contains(&candidates[at].column)));
    let values = |&at: &usize| {
        Numbering::of(&[candidates[at].codes], sample_rows, sample_rows).map_or(0, |it| it.len())
    };
    let finest =
        if let [only] = key[..] { only } else { key.iter().copied().max_by_key(values)? };
    let mut sample = KeySample::new(finest, candidates.len());
    sample.add(&Vec::from_iter(candidates.iter().map(|it| it.codes)), 0, ticks);
    let labels = sample.labels_with(&key)?.into_iter();
    Some((labels.map(|at| candidates[at].column).collect(), key.len()))
}

/// The columns that make series, with the most telling one first.
fn choose(candidates: &[Candidate], sample_rows: usize, ticks: &[u32]) -> Option<Vec<usize>> {
    let horizon = Horizon::Block;
    let first = Search { candidates, ticks: &ticks[..sample_rows], thinning: 0, horizon };
    let codes = Vec::from_iter(candidates.iter().map(|it| it.codes));
    let has_more = sample_rows < ticks.len();
    let alone = first.each_alone();
    let sparse =
        Vec::from_iter((0..candidates.len()).filter(|&at| has_more && alone[at].is_none()));
    let seldom = sparse.into_iter().take(MOST_SPARSE_KEYS).filter_map(|key| {
        let mut sample = KeySample::new(key, candidates.len());
        sample.add(&codes, 0, ticks);
        sample.find(horizon, |at| Some((candidates[at].column, candidates[at].bits)))
    });
    Some(seldom.chain(first.find(alone)).max_by(|a, b| a.saving.total_cmp(&b.saving))?.columns)
}

/// The place of each series, if they come in a steady order. A batch's rows then need no order of their own.
fn places_in_the_ring(numbering: &Numbering, ticks: &Ticks) -> Vec<u32> {
    let ring = std::iter::successors(Some(0), |&number| Some(numbering.next[number] as usize));
    let mut places = vec![0u32; numbering.len()];
    (0..numbering.len() as u32).zip(ring).for_each(|(place, number)| places[number] = place);
    // Two neighbours that first appeared in different ticks may be the wrong way round.
    for (row, &[before, number]) in numbering.of_row.array_windows().enumerate() {
        let is_inverted = places[number as usize] + 1 == places[before as usize];
        if is_inverted && ticks.of_row[row] == ticks.of_row[row + 1] {
            places.swap(before as usize, number as usize);
        }
    }
    places
}

/// The place of each series, if they come in no order. They are sorted by their labels, those with the
/// fewest values first, which turns those into runs and the others into small steps.
fn places_by_labels(numbering: &Numbering, labels: &[&Comparable]) -> Vec<u32> {
    let of_series = |label: &&Comparable| {
        let codes = Vec::from_iter(numbering.first_rows.iter().map(|&row| label.get(row as usize)));
        let values = Numbering::of(&[&Comparable::plain(&codes[..])], codes.len(), codes.len());
        (values.map_or(0, |it| it.len()), codes)
    };
    let mut labels = Vec::from_iter(labels.iter().map(of_series));
    labels.sort_by_key(|(values, _)| *values);
    let mut sorted = Vec::from_iter(0..numbering.len());
    let labels_of = |series: usize| labels.iter().map(move |(_, codes)| codes[series]);
    sorted.sort_unstable_by(|&one, &other| labels_of(one).cmp(labels_of(other)));
    let mut places = vec![0; sorted.len()];
    (0..).zip(sorted).for_each(|(place, series)| places[series] = place);
    places
}
