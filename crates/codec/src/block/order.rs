//! The order in which each batch had its rows, so that it comes back as it was sent.
//!
//! Tiles give a batch's rows by tick and then by series. Most producers send them so, or by series
//! and then by tick. A topic sends them by their own times, and then only the order among equal times
//! is stored, and the places of the few rows that are out of line. For any other batch the position of
//! each row is.

use std::ops::Range;

use multiversion::multiversion;
use tallyfold_model::Result;

use super::{MOST_BLOCK_ROWS, shuffle};
use crate::{Reader, Writer, corrupt};

const BY_TICK: &[u8] = &[];
const BY_SERIES: &[u8] = &[0];
const LISTED: u8 = 1;
const BY_TIME: u8 = 2;
const SHUFFLED: u8 = 3;

/// A row, a series and a tick each have a number of so many bits.
const NUMBER_BITS: u32 = MOST_BLOCK_ROWS.ilog2();

/// Returns all rows, sorted by tick, and the part that restores their order. If the rows have
/// `own_times`, those are given with their column.
pub fn sort(
    batches: &[Range<usize>],
    ticks: &[u32],
    series: &[u32],
    own_times: Option<(usize, &[i64])>,
) -> (Vec<u32>, Writer) {
    let by_tick = |row: usize| u64::from(ticks[row]) << NUMBER_BITS | u64::from(series[row]);
    let mut sorted: Vec<u32> = (0..ticks.len() as u32).collect();
    let mut part = Writer::new();
    let mut are_all_by_tick = true;
    for rows in batches {
        if are_sorted(&ticks[rows.clone()], &series[rows.clone()]) {
            part.bytes(BY_TICK);
            continue;
        }
        are_all_by_tick = false;
        let is_one_tick = ticks[rows.clone()].iter().all(|&tick| tick == ticks[rows.start]);
        if let Some((column, times)) = own_times.filter(|_| is_one_tick)
            && let Some(by_time) =
                write_by_time(column, &times[rows.clone()], &series[rows.clone()])
        {
            part.bytes(&by_time.out);
            continue;
        }
        let positions = sorted_by(rows.clone().map(by_tick));
        let moved = positions.iter().map(|position| rows.start as u32 + position);
        sorted[rows.clone()].iter_mut().zip(moved).for_each(|(row, moved)| *row = moved);
        if are_sorted(&series[rows.clone()], &ticks[rows.clone()]) {
            part.bytes(BY_SERIES);
            continue;
        }
        let mut listed = Writer::for_scans();
        listed.u8(LISTED);
        listed.counts(&positions);
        let mut shuffled = vec![SHUFFLED];
        shuffle::write(&positions, &mut shuffled);
        part.bytes(if shuffled.len() < listed.len() { &shuffled } else { &listed.out });
    }
    (sorted, if are_all_by_tick { Writer::new() } else { part })
}

/// Whether rows are sorted by one number and then by another.
#[multiversion(targets = "simd")]
fn are_sorted(major: &[u32], minor: &[u32]) -> bool {
    let (majors, minors) = (major.iter().zip(&major[1..]), minor.iter().zip(&minor[1..]));
    let mut are_sorted = true;
    for ((major, next_major), (minor, next_minor)) in majors.zip(minors) {
        are_sorted &= (major < next_major) | ((major == next_major) & (minor <= next_minor));
    }
    are_sorted
}

/// The positions of some keys in the order of a stable sort. A key has at most 43 bits.
fn sorted_by(keys: impl Iterator<Item = u64>) -> Vec<u32> {
    let mut keys =
        Vec::from_iter(keys.zip(0..).map(|(key, position)| key << NUMBER_BITS | position));
    keys.sort_unstable();
    keys.iter().map(|&key| key as u32 % (1 << NUMBER_BITS)).collect()
}

/// The same for times.
fn sorted_by_time(times: &[i64]) -> Vec<u32> {
    let least = times.iter().copied().min().unwrap_or(0);
    if times.iter().all(|time| time.abs_diff(least) >> (u64::BITS - NUMBER_BITS) == 0) {
        return sorted_by(times.iter().map(|time| time.abs_diff(least)));
    }
    let mut rows = Vec::from_iter(0..times.len() as u32);
    rows.sort_by_key(|&row| times[row as usize]);
    rows
}

/// The order of a batch whose rows nearly all follow their times, unless it is not such.
fn write_by_time(column: usize, times: &[i64], series: &[u32]) -> Option<Writer> {
    let is_in_line = longest_line(times);
    let late_or_early = is_in_line.iter().filter(|&&is_in_line| !is_in_line).count();
    (late_or_early <= times.len() / 4).then_some(())?;
    let by_time = sorted_by_time(times);
    let mut among_ties = Vec::new();
    for tie in
        by_time.chunk_by(|&a, &b| times[a as usize] == times[b as usize]).filter(|it| it.len() > 1)
    {
        among_ties.extend(sorted_by(tie.iter().map(|&row| series[row as usize].into())));
    }
    let out_of_line = (0..).zip(by_time).filter(|&(_, row)| !is_in_line[row as usize]);
    let (ranks, positions): (Vec<u32>, Vec<u32>) = out_of_line.unzip();
    let mut out = Writer::for_scans();
    out.u8(BY_TIME);
    out.varint(column as u64);
    out.varint(ranks.len() as u64);
    [ranks, positions, among_ties].iter().for_each(|numbers| out.counts(numbers));
    Some(out)
}

/// Says of each time whether it is in a longest subsequence that never falls.
fn longest_line(times: &[i64]) -> Vec<bool> {
    // For each length, the row at which the best line so far ends. For each row, the one before it there.
    let (mut ends, mut befores) = (Vec::<usize>::new(), Vec::with_capacity(times.len()));
    for (row, &time) in times.iter().enumerate() {
        let length = match ends.last() {
            Some(&last) if times[last] > time => ends.partition_point(|&end| times[end] <= time),
            _ => ends.len(),
        };
        befores.push(length.checked_sub(1).map(|shorter| ends[shorter]));
        ends.resize(ends.len().max(length + 1), row);
        ends[length] = row;
    }
    let mut is_in_line = vec![false; times.len()];
    std::iter::successors(ends.last().copied(), |&row| befores[row])
        .for_each(|row| is_in_line[row] = true);
    is_in_line
}

/// The stored order of one batch.
#[derive(Clone, Copy)]
pub struct Order<'a>(&'a [u8]);

impl<'a> Order<'a> {
    pub fn of_each(part: &'a [u8], batches: usize) -> Result<Vec<Self>> {
        if part.is_empty() {
            return Ok(vec![Self(BY_TICK); batches]);
        }
        let mut input = Reader::new(part);
        (0..batches).map(|_| input.bytes().map(Self)).collect()
    }

    /// The column whose values it needs, if any.
    pub fn time_column(self) -> Option<usize> {
        let [BY_TIME, rest @ ..] = self.0 else { return None };
        Reader::new(rest).count().ok()
    }

    /// Given the series of the batch's sorted rows, and their times if it needs them, says where each
    /// row stood, unless none has moved.
    pub fn positions(self, series: &[u32], times: &[i64]) -> Result<Option<Vec<u32>>> {
        let mut positions = vec![0; series.len()];
        match self.0 {
            BY_TICK => return Ok(None),
            BY_SERIES => {
                let by_series = sorted_by(series.iter().map(|&series| series.into()));
                (0..).zip(by_series).for_each(|(position, row)| positions[row as usize] = position);
            }
            [LISTED, listed @ ..] => {
                positions = Reader::new(listed).counts(series.len(), series.len() - 1)?
            }
            [SHUFFLED, choices @ ..] => positions = shuffle::read(choices, series.len())?,
            [BY_TIME, rest @ ..] if times.len() == series.len() => {
                let mut input = Reader::new(rest);
                input.count()?;
                place_by_time(times, &mut input, &mut positions)?;
            }
            _ => return Err(corrupt("its order is not known")),
        }
        Ok(Some(positions))
    }
}

/// The inverse of [`write_by_time`], after its column.
fn place_by_time(times: &[i64], input: &mut Reader, positions: &mut [u32]) -> Result<()> {
    let (rows, misfit) = (times.len(), || corrupt("its order does not fit it"));
    let count = Some(input.count()?).filter(|&count| count <= rows).ok_or_else(misfit)?;
    let (mut of_rank, mut is_taken) = (vec![None; rows], vec![false; rows]);
    for (rank, position) in
        input.counts(count, rows - 1)?.into_iter().zip(input.counts(count, rows - 1)?)
    {
        (of_rank[rank as usize], is_taken[position as usize]) = (Some(position), true);
    }
    let mut free = (0..rows as u32).filter(|&position| !is_taken[position as usize]);
    let of_rank = of_rank.into_iter().map(|position| position.or_else(|| free.next()));
    let of_rank: Vec<u32> = of_rank.collect::<Option<_>>().ok_or_else(misfit)?;

    let by_time = sorted_by_time(times);
    let ties = || by_time.chunk_by(|&a, &b| times[a as usize] == times[b as usize]);
    let tied_rows = ties().map(<[u32]>::len).filter(|&rows| rows > 1).sum();
    let (mut among_ties, mut start) = (input.counts(tied_rows, rows)?.into_iter(), 0);
    for tie in ties() {
        for &row in tie {
            let within = if tie.len() > 1 { among_ties.next().unwrap_or(0) as usize } else { 0 };
            positions[row as usize] = of_rank[start + within.min(tie.len() - 1)];
        }
        start += tie.len();
    }
    Ok(())
}
