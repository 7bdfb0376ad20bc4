//! Holds a pipe's rows back while the hour that the count has given one of them may still prove a guess.
//!
//! A time is *lone* until its series has it again, or turns its clock back. A pipe cannot be read ahead, so the pieces from the first lone
//! time on wait until the night has passed. The night is then judged as a file's is, but only to refuse.

use std::collections::{HashMap, VecDeque};

use anyhow::{Result, bail};
use futures::{Stream, StreamExt, stream};
use tallyfold_model::time::DAY;

use super::{Hour, Turn, WRITE_OFFSET, order::Night};
use crate::load::piece::Piece;

/// A night has passed once a piece has a repeated time in fewer than one of so many rows. That bounds the rows that
/// wait, also if they are sorted by series.
const PASSED_AT_ONE_IN: u64 = 4;

/// The repeated times so far, by their columns.
#[derive(Default)]
struct Nights {
    all: Vec<(String, Night)>,
    /// The place of each lone time that has not been judged, by its night, series and value.
    lone: HashMap<(usize, u64, i64), u64>,
    /// The latest time of each night and series, or nothing once its clock has turned back.
    clocks: HashMap<(usize, u64), Option<i64>>,
}

/// The same outcomes of a pipe's pieces, each as soon as its hours are sure. If one is not, the last is a refusal.
pub fn held_back<T>(
    pieces: impl Stream<Item = (Option<Turn>, Result<T>)>,
) -> impl Stream<Item = Result<T>> {
    let (mut nights, mut held, mut first) = (Nights::default(), VecDeque::new(), Hour::Earlier);
    pieces.map(Some).chain(stream::iter([None])).flat_map(move |piece| {
        let (turn, outcome) = piece.map_or((None, None), |(turn, outcome)| (turn, Some(outcome)));
        // After the end or a failure no time can come again.
        let (mut due_before, mut end) = (u64::MAX, u64::MAX);
        if let Some(turn) = turn.filter(|_| matches!(outcome, Some(Ok(_)))) {
            let (Piece { rows, places, .. }, repeated) = (turn.piece(), nights.note(&turn));
            let has_passed = PASSED_AT_ONE_IN * repeated < rows.end - rows.start;
            due_before = if has_passed { places.start } else { 0 };
            (first, end) = (turn.first(), places.end);
        }
        if let Err(refusal) = nights.judge(first, due_before) {
            // The load ends at this error. A piece that has failed may have had the times that the others lack.
            held.clear();
            return stream::iter(vec![outcome.filter(Result::is_err).unwrap_or(Err(refusal))]);
        }
        held.extend(outcome.map(|it| (end, it)));
        let sure_before = nights.lone.values().copied().min().unwrap_or(u64::MAX);
        let sure = held.partition_point(|(end, _)| *end <= sure_before);
        stream::iter(Vec::from_iter(held.drain(..sure).map(|(_, outcome)| outcome)))
    })
}

impl Nights {
    /// Says how many repeated times a piece has.
    fn note(&mut self, turn: &Turn) -> u64 {
        for repeated in turn.repeated().iter().filter(|it| it.has_known_series) {
            let (time, column) = (repeated.time, &repeated.column);
            let is_near = |it: &Night| it.times[0].micros.abs_diff(time.micros) < DAY as u64;
            let at = self.all.iter().rposition(|it| it.0 == *column && is_near(&it.1));
            let at = at.unwrap_or_else(|| {
                // Among repeated times alone, any shift that is long enough gives the same order.
                let night =
                    Night { shift_micros: DAY, may_share: repeated.may_share, ..Night::default() };
                self.all.push((column.clone(), night));
                self.all.len() - 1
            });
            self.all[at].1.times.push(time);
            if self.lone.remove(&(at, time.series, time.micros)).is_none() {
                self.lone.insert((at, time.series, time.micros), time.place);
            }
            let clock = self.clocks.entry((at, time.series)).or_insert(Some(time.micros));
            let goes_on = clock.is_some_and(|it| turn.first().step(it, time.micros) >= 0);
            *clock = goes_on.then_some(time.micros);
        }
        self.lone.retain(|&(at, series, _), _| self.clocks[&(at, series)].is_some());
        turn.repeated().len() as u64
    }

    /// Fails if a lone time before some place may lie in the other hour than the `first`.
    fn judge(&mut self, first: Hour, before: u64) -> Result<()> {
        let due = HashMap::<_, _>::from_iter(self.lone.extract_if(|_, place| *place < before));
        for (at, (_, night)) in self.all.iter().enumerate() {
            if !due.keys().any(|it| it.0 == at) {
                continue;
            }
            let doubtful = night.lone_times(first).into_iter().filter(|it| it.1 != Some(first));
            let doubtful = doubtful.map(|(nth, _)| night.times[nth]);
            if let Some(place) =
                doubtful.filter_map(|it| due.get(&(at, it.series, it.micros))).min()
            {
                bail!(
                    "line {place}: its series has a repeated time only once, and a pipe does not show in which \
                     hour. Load these rows from a file, or {WRITE_OFFSET}"
                );
            }
        }
        Ok(())
    }
}
