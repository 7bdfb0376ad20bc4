//! Which ticks each series of a tile has rows in.
//!
//! A series usually reports in every tick from its first to its last, but for a few. Then only that
//! *band* and its gaps are stored. Otherwise the tick of each row is listed, as a step from the last.

use std::{borrow::Cow, collections::BTreeSet, hint::select_unpredictable, ops::Range};

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

const BANDS: u8 = 0;
const LISTED: u8 = 1;
/// The same, with each series' first tick apart. In a topic that may be any, and the steps are alike.
const FIRSTS_AND_STEPS: u8 = 2;
/// Fewer series than this do not pay for a column of their own.
pub const FEWEST_FIRSTS: usize = 4096;

/// `ticks` has the tick of each row, and `starts` the first row of each series and then the end.
pub fn write(ticks: &[u32], starts: &[u32]) -> Writer {
    let runs = starts.array_windows().map(|&[start, end]| &ticks[start as usize..end as usize]);
    write_bands(runs.clone(), ticks.len() / 2).unwrap_or_else(|| {
        let are_apart = starts.len() > FEWEST_FIRSTS;
        let (mut firsts, mut steps) = (Vec::new(), Vec::with_capacity(ticks.len()));
        for run in runs {
            if are_apart { &mut firsts } else { &mut steps }
                .extend(run.first().copied().map(i64::from));
            steps.extend(run.array_windows().map(|[before, tick]| i64::from(tick - before)));
        }
        let mut out = Writer::for_scans();
        out.u8(if are_apart { FIRSTS_AND_STEPS } else { LISTED });
        out.ints(&firsts);
        out.ints(&steps);
        out
    })
}

/// `None` if a series has two rows in one tick, or if there are over `most_gaps`.
fn write_bands<'a>(runs: impl Iterator<Item = &'a [u32]>, most_gaps: usize) -> Option<Writer> {
    let mut firsts = Vec::new();
    let mut lengths = Vec::new();
    let mut gaps = Vec::new();
    for run in runs {
        let first = run.first().or(firsts.last()).copied().unwrap_or(0);
        firsts.push(first);
        lengths.push(run.last().map_or(0, |last| last + 1 - first));
        for &[before, tick] in run.array_windows() {
            if tick != before + 1 {
                if tick == before || gaps.len() > most_gaps {
                    return None;
                }
                gaps.extend(before + 1 - first..tick - first);
            }
        }
    }
    let mut out = Writer::for_scans();
    out.u8(BANDS);
    [firsts, lengths, gaps].iter().for_each(|numbers| out.counts(numbers));
    Some(out)
}

#[derive(Clone)]
pub enum Presence {
    Bands {
        firsts: Vec<u32>,
        lengths: Vec<u32>,
        /// The ticks that are missing from each band, counted from its first.
        gaps: Vec<u32>,
        gap_starts: Vec<u32>,
    },
    Listed(Vec<u32>),
}

impl Presence {
    pub fn read(part: &[u8], starts: &[u32], ticks: usize) -> Result<Self> {
        let mut input = Reader::new(part);
        match input.u8()? {
            BANDS => Self::read_bands(&mut input, starts, ticks),
            FIRSTS_AND_STEPS => {
                Self::of_steps(read_apart(&mut input, starts, ticks)?, starts, ticks)
            }
            _ => Self::of_steps(
                input.counts(starts[starts.len() - 1] as usize, ticks)?,
                starts,
                ticks,
            ),
        }
    }

    /// The ticks of only some series, if those of each row are listed. A topic's tile has a few rows of very many.
    pub fn read_some(
        part: &[u8],
        starts: &[u32],
        ticks: usize,
        wanted: &[u32],
    ) -> Result<Option<Self>> {
        let mut input = Reader::new(part);
        if input.u8()? != FIRSTS_AND_STEPS {
            return Ok(None);
        }
        let with_rows =
            |starts: &[u32]| starts.array_windows().filter(|[start, end]| start < end).count();
        let (rows, all) = (starts[starts.len() - 1] as usize, with_rows(starts));
        let (firsts, steps) = (input.lazy_ints(all)?, input.lazy_ints(rows - all)?);
        let (mut listed, mut passed, mut rank) = (vec![0; rows], 0, 0);
        for series in BTreeSet::from_iter(wanted.iter().map(|&it| it as usize)) {
            rank += with_rows(&starts[passed..=series]) as u32;
            passed = series;
            let (start, end) = (starts[series], starts[series + 1]);
            if start == end {
                continue;
            }
            let places = Vec::from_iter(start - rank..end - rank - 1);
            let first = firsts.codes(Some(&[rank]), ticks);
            let (first, later) = first.zip(steps.codes(Some(&places), ticks)).ok_or_else(misfit)?;
            let own = &mut listed[start as usize..end as usize];
            own.copy_from_slice(&[first, later].concat());
            add_up(own, ticks)?;
        }
        Ok(Some(Self::Listed(listed)))
    }

    fn read_bands(input: &mut Reader, starts: &[u32], ticks: usize) -> Result<Self> {
        let series = starts.len() - 1;
        let firsts = input.counts(series, ticks - 1)?;
        let lengths = input.counts(series, ticks)?;
        let (mut gap_starts, mut total, mut fits) = (vec![0u32; series + 1], 0u64, true);
        let bands = starts.array_windows().zip(&firsts).zip(&lengths).zip(&mut gap_starts[1..]);
        for (((&[start, end], &first), &length), gaps_end) in bands {
            let gaps = length.wrapping_sub(end - start);
            fits &= (end - start <= length) & (first as usize + length as usize <= ticks);
            total += u64::from(gaps);
            *gaps_end = total as u32;
        }
        let total = u32::try_from(total).ok().filter(|_| fits).ok_or_else(misfit)?;
        let gaps = input.counts(total as usize, ticks)?;
        // Few series have gaps, and no branch can foresee which.
        let (mut ends, mut before, mut end) = (vec![0; gaps.len() + 1], 0, 0);
        gap_starts.iter().zip(&lengths).for_each(|(&at, &length)| ends[at as usize] = length);
        for (&gap, own_end) in gaps.iter().zip(ends) {
            end = select_unpredictable(own_end > 0, own_end, end);
            fits &= (gap < end) & ((own_end > 0) | (before < gap));
            before = gap;
        }
        fits.then_some(()).ok_or_else(misfit)?;
        Ok(Self::Bands { firsts, lengths, gaps, gap_starts })
    }

    fn of_steps(mut listed: Vec<u32>, starts: &[u32], ticks: usize) -> Result<Self> {
        // Series may have a row or two each, so the loop does not stop where one ends.
        let (mut tick, mut last) = (0u32, 0);
        for (step, is_first) in listed.iter_mut().zip(are_first(starts)) {
            tick = select_unpredictable(is_first, 0, tick).saturating_add(*step);
            (*step, last) = (tick, last.max(tick));
        }
        if (last as usize) < ticks { Ok(Self::Listed(listed)) } else { Err(misfit()) }
    }

    /// The tick of each row. `starts` has the first row of each series, and then the end.
    pub fn of_rows(&self, starts: &[u32]) -> Cow<'_, [u32]> {
        if let Self::Listed(ticks) = self {
            return ticks.into();
        }
        let mut ticks = Vec::new();
        for (series, &[start, end]) in starts.array_windows().enumerate() {
            self.push_ticks(series, start, 0..end - start, &mut ticks);
        }
        ticks.into()
    }

    /// The ticks from a series' first through its last. `rows` are its rows, of which it must have some.
    pub fn band(&self, series: usize, rows: &Range<u32>) -> Range<u32> {
        match self {
            Self::Bands { firsts, lengths, .. } => firsts[series]..firsts[series] + lengths[series],
            Self::Listed(ticks) => ticks[rows.start as usize]..ticks[rows.end as usize - 1] + 1,
        }
    }

    /// How many of a series' `rows` lie in ticks before this one.
    pub fn rows_before(&self, series: usize, rows: &Range<u32>, tick: u32) -> u32 {
        match self {
            Self::Bands { firsts, lengths, gaps, gap_starts } => {
                let within = tick.saturating_sub(firsts[series]).min(lengths[series]);
                let own = &gaps[gap_starts[series] as usize..gap_starts[series + 1] as usize];
                within - own.partition_point(|&gap| gap < within) as u32
            }
            Self::Listed(ticks) => {
                let own = &ticks[rows.start as usize..rows.end as usize];
                own.partition_point(|&other| other < tick) as u32
            }
        }
    }

    /// Appends the tick of each of some `rows` of a series, counted from its first, which is `start`.
    pub fn push_ticks(&self, series: usize, start: u32, rows: Range<u32>, out: &mut Vec<u32>) {
        match self {
            Self::Bands { firsts, gaps, gap_starts, .. } => {
                let own = &gaps[gap_starts[series] as usize..gap_starts[series + 1] as usize];
                let mut row = rows.start;
                let mut passed = if row == 0 { 0 } else { gaps_before(own, row) };
                // The rows between one gap and the next have consecutive ticks.
                while row < rows.end {
                    let next = own.get(passed as usize).map_or(rows.end, |gap| gap - passed);
                    let stop = next.clamp(row, rows.end);
                    push_range(firsts[series] + row + passed..firsts[series] + stop + passed, out);
                    row = stop;
                    passed += 1;
                }
            }
            Self::Listed(ticks) => {
                out.extend_from_slice(
                    &ticks[start as usize..][rows.start as usize..rows.end as usize],
                );
            }
        }
    }
}

/// Turns the steps of one series into its ticks.
#[inline]
fn add_up(steps: &mut [u32], ticks: usize) -> Result<()> {
    let mut tick = 0u32;
    for step in steps {
        tick = tick.saturating_add(*step);
        *step = tick;
    }
    if (tick as usize) < ticks { Ok(()) } else { Err(misfit()) }
}

/// Whether each row is the first of its series, and then `true`.
fn are_first(starts: &[u32]) -> Vec<bool> {
    let mut are_first = vec![false; starts[starts.len() - 1] as usize + 1];
    starts.iter().for_each(|&start| are_first[start as usize] = true);
    are_first
}

/// The steps of all rows, from those of the series' first rows and those of the others.
fn read_apart(input: &mut Reader, starts: &[u32], ticks: usize) -> Result<Vec<u32>> {
    let rows = starts[starts.len() - 1] as usize;
    let are_first = are_first(starts);
    let series = are_first[..rows].iter().filter(|&&is_first| is_first).count();
    let both = [input.counts(series, ticks)?, input.counts(rows - series, ticks)?].concat();
    let mut firsts = 0;
    let step = |(row, &is_first): (usize, &bool)| {
        let at = select_unpredictable(is_first, firsts, series + row - firsts);
        firsts += usize::from(is_first);
        both[at]
    };
    Ok(are_first[..rows].iter().enumerate().map(step).collect())
}

/// Appends consecutive numbers sixteen at a time, since most ranges are short and their ends cannot be foreseen.
#[inline(always)]
fn push_range(mut numbers: Range<u32>, out: &mut Vec<u32>) {
    const AT_ONCE: usize = 16;
    let end = out.len() + numbers.len();
    while !numbers.is_empty() && out.capacity() - out.len() >= AT_ONCE {
        out.extend_from_slice(&std::array::from_fn::<_, AT_ONCE, _>(|lane| {
            numbers.start + lane as u32
        }));
        numbers.start += AT_ONCE as u32;
    }
    out.extend(numbers);
    out.truncate(end);
}

/// How many of a band's gaps come before its `row`th row.
fn gaps_before(gaps: &[u32], row: u32) -> u32 {
    let mut unknown = 0..gaps.len() as u32;
    while !unknown.is_empty() {
        let middle = unknown.start.midpoint(unknown.end);
        // A gap comes after as many rows as there are earlier ticks that are not gaps.
        match gaps[middle as usize] - middle <= row {
            true => unknown.start = middle + 1,
            false => unknown.end = middle,
        }
    }
    unknown.start
}

fn misfit() -> tallyfold_model::Error {
    corrupt("its ticks do not fit its tile")
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// It takes about a second, and took hours while each run walked all the gaps.
    #[test]
    fn a_run_is_found_among_many_gaps_without_a_walk_through_them() {
        let ticks = Vec::from_iter((0..2_000_000).filter(|tick| tick % 7 < 5));
        let rows = 0..ticks.len() as u32;
        let starts = [rows.start, rows.end];
        let presence = Presence::read(&write(&ticks, &starts).into_bytes(), &starts, 2_000_000);
        let presence = presence.unwrap();
        assert!(matches!(presence, Presence::Bands { .. }));

        let began = Instant::now();
        let mut found = Vec::new();
        for row in rows.clone().step_by(3) {
            assert_eq!(presence.rows_before(0, &rows, ticks[row as usize]), row);
            presence.push_ticks(0, 0, row..rows.end.min(row + 3), &mut found);
            assert!(began.elapsed() < Duration::from_secs(60), "only {row} rows in a minute");
        }
        assert!(found == ticks);
    }
}
