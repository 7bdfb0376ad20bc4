//! Holds a pipe's rows back while the hour that the count has given one of them may still prove a guess.
//!
//! A time is *lone* until its series has it again, or turns its clock back. A pipe cannot be read ahead, so the
//! pieces from the first lone time on wait until the night has passed. The night is then judged as a file's is, but
//! only to refuse.

use std::collections::{HashMap, VecDeque};

use anyhow::{Result, bail};
use futures::{Stream, StreamExt, stream};
use tallyfold_model::time::DAY;

use super::{Hour, Turn, WRITE_OFFSET, clocks::Clocks, order::Night};
use crate::load::piece::Piece;

/// A night has passed once a piece has a repeated time in fewer than one of so many rows. That bounds the rows that
/// wait, also if they are sorted by series.
const PASSED_AT_ONE_IN: u64 = 4;

/// The repeated times so far, by their columns.
#[derive(Default)]
struct Nights {
    all: Vec<(String, Night, Clocks)>,
    /// The place of each lone time that has not been judged.
    lone: HashMap<Key, u64>,
    /// The same in the order of their places, among others that have since come again.
    waiting: VecDeque<(Key, u64)>,
}

/// A time's night, series and value.
type Key = (usize, u64, i64);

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
        let sure_before = nights.waiting.front().map_or(u64::MAX, |it| it.1);
        let sure = held.partition_point(|(end, _)| *end <= sure_before);
        stream::iter(Vec::from_iter(held.drain(..sure).map(|(_, outcome)| outcome)))
    })
}

impl Nights {
    /// Says how many repeated times a piece has.
    fn note(&mut self, turn: &Turn) -> u64 {
        let mut known = Vec::from_iter(turn.repeated().iter().filter(|it| it.has_known_series));
        known.sort_by_key(|it| it.time.place);
        for repeated in known {
            let (time, column) = (repeated.time, &repeated.column);
            let is_near = |it: &Night| it.times[0].micros.abs_diff(time.micros) < DAY as u64;
            let at = self.all.iter().rposition(|it| it.0 == *column && is_near(&it.1));
            let at = at.unwrap_or_else(|| {
                // Among repeated times alone, any shift that is long enough gives the same order.
                let night =
                    Night { shift_micros: DAY, may_share: repeated.may_share, ..Night::default() };
                self.all.push((column.clone(), night, Clocks::default()));
                self.all.len() - 1
            });
            let (_, night, clocks) = &mut self.all[at];
            night.times.push(time);
            night.runs_forwards |= repeated.runs_forwards;
            clocks.note(time, turn.first(), night.may_share);
            let key = (at, time.series, time.micros);
            if self.lone.remove(&key).is_none() {
                self.lone.insert(key, time.place);
                self.waiting.push_back((key, time.place));
            }
        }
        turn.repeated().len() as u64
    }

    /// Fails if a lone time before some place may lie in the other hour than the `first`.
    fn judge(&mut self, first: Hour, before: u64) -> Result<()> {
        // Only a time that its night leaves open is worth another pass over all of that night.
        let mut due = HashMap::new();
        while let Some(&(key @ (at, series, _), place)) = self.waiting.front() {
            let (_, night, clocks) = &self.all[at];
            if self.lone.get(&key) == Some(&place) {
                if before <= place && !clocks.has_turned(series) {
                    break;
                }
                self.lone.remove(&key);
                due.extend(clocks.leave_open(series, night.runs_forwards).then_some((key, place)));
            }
            self.waiting.pop_front();
        }
        for (at, (_, night, _)) in self.all.iter().enumerate() {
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
