//! The few rows whose times lie far from those of the rest of their batch, as corrections do.
//!
//! These *exceptions* follow neither the order of the series nor the clock, and would mislead the models
//! of both. So they are listed first, the other rows are coded as if they were alone, and each
//! exception then names its series and how far back it lies.

use super::{numbers::Naturals, rans::Coder, table::Table};

/// At most one row in so many is an exception.
const ROWS_PER_EXCEPTION: usize = 4;
/// The usual times are estimated from about so many.
const GLANCES: usize = 64;
/// An exception lies so many times as far from the middle time as the later of the usual times do.
const FAR: u64 = 8;

/// An exception's series is that of the usual row before it, of the one after it, of another, or of none.
const BEFORE: usize = 0;
const AFTER: usize = 1;
const IN_BATCH: usize = 2;
const ELSEWHERE: usize = 3;

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
/// The steps by which clocks go. Which of them a feed has is learned.
const STEPS: [i64; 16] = [
    1,
    1000,
    SECOND,
    5 * SECOND,
    10 * SECOND,
    15 * SECOND,
    20 * SECOND,
    30 * SECOND,
    MINUTE,
    2 * MINUTE,
    5 * MINUTE,
    10 * MINUTE,
    15 * MINUTE,
    30 * MINUTE,
    60 * MINUTE,
    24 * 60 * MINUTE,
];

/// The exceptions among some times. Rows that come in runs of one time are another round, and none.
pub fn find(times: &[i64]) -> Vec<usize> {
    let mut glances = Vec::from_iter(times.iter().copied().step_by(times.len() / GLANCES + 1));
    glances.sort_unstable();
    let [middle, later] = [4, 7].map(|eighths| glances[glances.len() * eighths / 8]);
    let reach = later.abs_diff(middle).saturating_mul(FAR);
    let most = times.len() / ROWS_PER_EXCEPTION;
    let far = (0..times.len()).filter(|&row| times[row].abs_diff(middle) > reach);
    let far = Vec::from_iter(far.take(most + 1));
    let in_runs =
        far.array_windows().filter(|&&[row, next]| next == row + 1 && times[row] == times[next]);
    if far.len() > most || in_runs.count() > far.len() * 3 / 4 { Vec::new() } else { far }
}

/// All items but those of some rows, which are in order.
pub fn without<T: Copy>(all: &[T], rows: &[usize]) -> Vec<T> {
    let (mut rest, mut next) = (Vec::with_capacity(all.len()), 0);
    for &row in rows.iter().filter(|&&row| row < all.len()) {
        rest.extend_from_slice(&all[next..row]);
        next = row + 1;
    }
    rest.extend_from_slice(&all[next..]);
    rest
}

/// The inverse of [`without`], which leaves the items of those rows as they are.
pub fn put_back<T: Copy>(all: &mut [T], rows: &[usize], rest: &[T]) {
    let mut next = 0;
    for (before, end) in rows.iter().copied().chain([all.len()]).enumerate() {
        all[next..end].copy_from_slice(&rest[next - before..end - before]);
        next = end + 1;
    }
}

/// The model of their rows and their series.
#[derive(Default)]
pub struct Exceptions {
    counts: Naturals,
    gaps: Naturals,
    relations: Table,
}

impl Exceptions {
    /// Codes which of so many rows they are, from the last to the first, since they tend to be appended.
    pub fn code_rows(
        &mut self,
        coder: &mut impl Coder,
        mut own: Vec<usize>,
        rows: usize,
    ) -> Vec<usize> {
        own.resize(self.counts.count(coder, own.len(), rows / ROWS_PER_EXCEPTION), 0);
        let mut end = rows;
        for (earlier, row) in own.iter_mut().enumerate().rev() {
            *row = end - 1 - self.gaps.count(coder, end - 1 - *row, end - 1 - earlier);
            end = *row;
        }
        own
    }

    /// Codes their `slots`, of `slot_count` in all, once those of the `usual` rows are known.
    pub fn code_slots<C: Coder>(
        &mut self,
        coder: &mut C,
        rows: &[usize],
        usual: &[u32],
        (slots, slot_count): (&mut [u32], u32),
    ) {
        let wanted = rows.iter().filter(|_| C::IS_ENCODER).map(|&row| slots[row]);
        let places = places_among(usual, wanted.collect());
        for (earlier, &row) in rows.iter().enumerate() {
            let (slot, after) = (slots[row], row - earlier);
            let [before, after] =
                [after.saturating_sub(1), after].map(|at| usual[at.min(usual.len() - 1)]);
            let place =
                places.binary_search_by_key(&slot, |it| it.0).ok().and_then(|at| places[at].1);
            let relation = match place {
                _ if slot == before => BEFORE,
                _ if slot == after => AFTER,
                Some(_) => IN_BATCH,
                None => ELSEWHERE,
            };
            slots[row] = match self.relations.code_any(coder, relation) {
                BEFORE => before,
                AFTER => after,
                IN_BATCH => usual[coder.below(place.unwrap_or(0), usual.len() as u32) as usize],
                _ => coder.below(slot, slot_count),
            };
        }
    }
}

/// Some slots in order, each with a place that it has among many.
fn places_among(many: &[u32], mut wanted: Vec<u32>) -> Vec<(u32, Option<u32>)> {
    const SIEVE: usize = 2048;
    if wanted.is_empty() {
        return Vec::new();
    }
    wanted.sort_unstable();
    wanted.dedup();
    let mut may_be_wanted = [false; SIEVE];
    wanted.iter().for_each(|&slot| may_be_wanted[slot as usize % SIEVE] = true);
    let mut places = Vec::from_iter(wanted.iter().map(|&slot| (slot, None)));
    for (place, slot) in (0..).zip(many).filter(|it| may_be_wanted[*it.1 as usize % SIEVE]) {
        if let Ok(at) = wanted.binary_search(slot) {
            places[at].1 = Some(place);
        }
    }
    places
}

/// The model of how far their values lie from the usual ones. An old time is mostly some steps of its
/// producer's before the new one, or else on a grid, such as that of whole half hours.
#[derive(Default)]
pub struct Distances {
    ways: Table,
    are_ahead: Table,
    /// For each way that has been used, the number of steps.
    counts: Vec<(usize, Naturals)>,
}

impl Distances {
    pub fn heap_bytes(&self) -> usize {
        self.counts.capacity() * size_of::<(usize, Naturals)>()
    }

    pub fn code<C: Coder>(&mut self, coder: &mut C, usual: i64, value: i64) -> i64 {
        // Each step is one way by itself, and another on its grid.
        let start_and_step = |way: usize| {
            let step = STEPS[way / 2];
            (
                usual.wrapping_sub(if way.is_multiple_of(2) { usual.rem_euclid(step) } else { 0 }),
                step,
            )
        };
        let fits = |&way: &usize| {
            let (start, step) = start_and_step(way);
            start.wrapping_sub(value) % step == 0
        };
        let way = (0..2 * STEPS.len()).rev().filter(|_| C::IS_ENCODER).find(fits);
        let way = self.ways.code_any(coder, way.unwrap_or(0));
        let at = self.counts.iter().position(|it| it.0 == way).unwrap_or_else(|| {
            self.counts.push((way, Naturals::default()));
            self.counts.len() - 1
        });
        let (start, step) = start_and_step(way);
        let steps = start.wrapping_sub(value) / step;
        let is_ahead = self.are_ahead.code_any(coder, usize::from(steps < 0)) != 0;
        let distance =
            (self.counts[at].1.code(coder, steps.unsigned_abs()) as i64).wrapping_mul(step);
        if is_ahead { start.wrapping_add(distance) } else { start.wrapping_sub(distance) }
    }
}
