//! Recomputes an answer from the rows that were sent, over the batches that its snapshot lists.
//!
//! `now()` may be any instant between a request and its reply. So an answer that reads the clock is
//! right if it is right at one such instant, and only the instants at which a row crosses an edge of
//! the window need to be tried.

use std::collections::BTreeSet;

use tallyfold_client::Answer;

use super::floor;
use crate::faults::{
    check::{Batch, Complaint, Errors, Truth, check_rows},
    data::{Column, Row, SECOND},
    query::Query,
};

/// An answer that took so long that more instants would have to be tried is not judged.
const MOST_INSTANTS: usize = 100;

/// When a request left and when its reply came, by the time of day in microseconds.
pub type Flight = std::ops::RangeInclusive<i64>;

/// An answer that is right.
pub struct Upheld {
    /// The query with `now()` written out as an instant at which it is right.
    pub query: Query,
    /// How far off its estimates are.
    pub errors: Errors,
}

impl Upheld {
    /// How many of its estimates are beyond their bounds.
    pub fn misses(&self) -> usize {
        self.errors.values().filter(|&&error| error > 1.0).count()
    }
}

/// Returns `None` if there are too many instants to try.
pub fn judge(
    query: &Query,
    flight: &Flight,
    answer: &Answer,
    batches: &[Batch],
) -> Result<Option<Upheld>, Complaint> {
    let covered = batches.iter().filter(|batch| !batch.is_in(&answer.missing));
    let may_pass = |row: &&Row| query.filters.iter().all(|it| it.ago().is_some() || it.holds(row));
    let rows: Vec<Row> = covered.flat_map(|it| it.rows.iter()).filter(may_pass).copied().collect();
    let instants = instants(query, flight, &rows);
    if instants.len() > MOST_INSTANTS {
        return Ok(None);
    }
    let mut upheld = Vec::new();
    let mut complaint = None;
    for now in instants {
        let query = query.at(now);
        let mut truth = Truth::new(&query);
        truth.add(&rows);
        let mut errors = Errors::new();
        match check_rows(&query, answer, &truth, &mut errors) {
            Ok(()) => upheld.push(Upheld { query, errors }),
            Err(fault) => complaint = complaint.or(Some(fault)),
        }
        if upheld.last().is_some_and(|it| it.misses() == 0) {
            break;
        }
    }
    match (upheld.into_iter().min_by_key(Upheld::misses), complaint) {
        (None, Some(complaint)) => Err(complaint),
        (best, _) => Ok(best),
    }
}

/// The start of the flight, and each later instant of it at which the window gains or loses a row.
fn instants(query: &Query, flight: &Flight, rows: &[Row]) -> BTreeSet<i64> {
    let mut instants = BTreeSet::from([*flight.start()]);
    for ago in query.filters.iter().filter_map(|filter| filter.ago()) {
        let times = rows.iter().filter_map(|row| row[Column::Ts as usize]);
        let crossings = times.map(|time| floor(time + ago.seconds * SECOND, ago.step) + ago.step);
        instants.extend(crossings.filter(|instant| flight.contains(instant)));
    }
    instants
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::faults::{
        data::Table,
        query::{Ago, Cut, Filter, Statistic},
    };

    /// The query at which `count` rows of the last second are right, if there is a row at each second from `first`.
    fn upheld(count: u64, first: i64, flight: Flight) -> Option<Query> {
        let query = Query {
            table: Table::Packed,
            filters: vec![Filter::Since(Ago { step: 1, seconds: 1 })],
            keys: vec![],
            measures: vec![(Statistic::Rows, Column::Mark)],
            cut: Cut::All,
        };
        let rows = (first..10).map(|second| [Some(second * SECOND); _]).collect();
        let answer = json!({"columns": [], "rows": [[count]], "snapshot": 1, "complete": true,
            "missing": [], "session": "", "stats": {"bytes_moved": 0, "elapsed_ms": 0}});
        let answer = serde_json::from_value(answer).unwrap();
        let batches = [Batch { snapshot: 1, partition: 0, rows }];
        Some(judge(&query, &flight, &answer, &batches).ok()??.query)
    }

    #[test]
    fn the_clock_may_be_read_at_any_instant_of_the_flight_and_at_no_other() {
        let upheld = |flight: Flight| {
            Vec::from_iter((0..=10).filter(|&count| upheld(count, 0, flight.clone()).is_some()))
        };
        assert_eq!(upheld(5 * SECOND..=5 * SECOND), [6]);
        assert_eq!(upheld(5 * SECOND..=5 * SECOND + 1), [5, 6]);
        assert_eq!(upheld(5 * SECOND + 1..=7 * SECOND), [4, 5]);
    }

    #[test]
    fn one_answer_can_be_right_at_two_instants_under_two_watermarks() {
        let flight = || 5 * SECOND..=5 * SECOND + 1;
        let [early, late] = [5, 0].map(|first| upheld(5, first, flight()).unwrap());
        assert_ne!(early, late);
    }
}
