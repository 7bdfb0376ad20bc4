//! Decides when to search for a table's labels among the batches that pass, and when to believe a search.

use tallyfold_codec::{LabelSearch, Labels};
use tallyfold_model::TableSpec;

/// A guess from the columns' types serves until so many rows have shown no series. In what may be a
/// topic's first round, it serves until the search ends.
const GUESSED_ROWS: usize = 1 << 16;
/// The first search sees so many rows. Each later one sees more, so that series which come ever more
/// seldom are seen twice.
const FIRST_SEARCH_ROWS: usize = 1 << 20;
const MOST_SEARCH_ROWS: usize = 1 << 26;
const GROWTH: usize = 4;
/// After a search, so many times its rows pass unsearched.
const REST: usize = 16;
/// Labels are in doubt if more than one row in so many has a new series.
const ROWS_PER_NEW_SERIES: usize = 64;

/// What is known of a table's labels.
pub struct Study {
    /// None if it has no series.
    labels: Option<Labels>,
    trust: Trust,
    search: Option<LabelSearch>,
    /// How many rows the present or the last search is to see.
    search_rows: usize,
    /// How many it must have seen for its next verdict, or how many are to pass until the next search.
    due_rows: usize,
    /// The rows that have passed since the last search, and how many of them had new series.
    rows: usize,
    new_series: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    Guessed,
    /// They give way to each verdict that has series.
    Provisional,
    /// A change costs the whole dictionary, so they give way only to a search's last verdict.
    Settled,
}

impl Study {
    /// It begins with the labels that are `in_use` for the table's batches, or else with a guess.
    pub fn new(table: &TableSpec, in_use: Option<Labels>) -> Self {
        let guess =
            Some(Labels::guess(&table.arrow_schema(), &varying(table))).filter(|it| it.0 != 0);
        Self {
            labels: in_use.or(guess),
            trust: if in_use.is_some() { Trust::Settled } else { Trust::Guessed },
            search: in_use.is_none().then(|| search_for(table)),
            search_rows: FIRST_SEARCH_ROWS,
            due_rows: if in_use.is_some() { FIRST_SEARCH_ROWS } else { 0 },
            rows: 0,
            new_series: 0,
        }
    }

    /// Notes how many series were new among a batch's.
    pub fn note_new_series(&mut self, count: usize) {
        self.new_series += count;
    }

    /// The labels for a batch of so many rows, which may be searched first.
    pub fn labels(&mut self, table: &TableSpec, copy: &[u8], rows: usize) -> Option<Labels> {
        let Some(search) = &mut self.search else {
            self.rest(table, rows);
            return self.labels;
        };
        if search.add(copy).is_err() || search.rows() < self.due_rows {
            return self.labels;
        }
        let (found, seen) = (search.labels(), search.rows());
        let is_last = seen >= self.search_rows;
        self.due_rows = (2 * seen).min(self.search_rows);
        match self.trust {
            _ if is_last => {
                self.labels = found;
                self.trust = if found.is_some() { Trust::Settled } else { Trust::Provisional };
                (self.search, self.due_rows, self.rows, self.new_series) =
                    (None, REST * seen, 0, 0);
            }
            Trust::Settled => self.due_rows = self.search_rows,
            _ if found.is_some() => (self.labels, self.trust) = (found, Trust::Provisional),
            Trust::Guessed if seen >= GUESSED_ROWS && !search.is_undecided() => self.labels = None,
            Trust::Guessed | Trust::Provisional => {}
        }
        self.labels
    }

    fn rest(&mut self, table: &TableSpec, rows: usize) {
        self.rows += rows;
        if self.rows < self.due_rows {
            return;
        }
        if self.labels.is_none() || self.new_series * ROWS_PER_NEW_SERIES > self.rows {
            self.search = Some(search_for(table));
            (self.search_rows, self.due_rows) =
                ((GROWTH * self.search_rows).min(MOST_SEARCH_ROWS), 0);
        }
        (self.rows, self.new_series) = (0, 0);
    }
}

fn search_for(table: &TableSpec) -> LabelSearch {
    LabelSearch::new(table.arrow_schema(), table.time_column, &varying(table))
}

/// The columns that are declared to change from one row of a series to the next.
fn varying(table: &TableSpec) -> Vec<usize> {
    let version = table.primary_key.as_ref().and_then(|key| key.version_column);
    table.time_column.into_iter().chain(version).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch};
    use tallyfold_model::{Column, ColumnType};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::copies::encode;

    const ROWS: u64 = 2000;

    /// The labels after each batch of a table whose two columns are made from a row's number.
    fn labels(
        in_use: Option<Labels>,
        batches: u64,
        columns: [fn(u64) -> u64; 2],
    ) -> Vec<Option<u64>> {
        let column = |name: &str| Column {
            name: name.into(),
            column_type: ColumnType::BigInt,
            nullable: false,
        };
        let table = TableSpec::plain("t", vec![column("a"), column("b")]);
        let mut study = Study::new(&table, in_use);
        let mut found = Vec::from_iter((0..batches).map(|batch| {
            let values = |make: fn(u64) -> u64| {
                (batch * ROWS..(batch + 1) * ROWS).map(move |it| make(it) as i64)
            };
            let columns = columns
                .map(|make| Arc::new(Int64Array::from_iter_values(values(make))) as ArrayRef);
            let copy = encode(&RecordBatch::try_new(table.arrow_schema(), columns.into()).unwrap())
                .unwrap();
            study.labels(&table, &copy, ROWS as usize).map(|labels| labels.0)
        }));
        found.dedup();
        found
    }

    fn noise(number: u64) -> u64 {
        xxh3_64(&number.to_le_bytes()) >> 24
    }

    #[test]
    fn a_guess_lasts_through_a_long_first_round_and_then_gives_way() {
        let columns: [fn(u64) -> u64; 2] = [|row| noise(row % 100_000), |row| noise(!row) % 256];
        assert_eq!(labels(None, 150, columns), [Some(0b11), Some(0b01)]);
        assert_eq!(labels(Some(Labels(0b01)), 150, columns), [Some(0b01)]);
    }

    #[test]
    fn a_guess_is_given_up_for_rows_without_series() {
        let columns: [fn(u64) -> u64; 2] = [|row| noise(row) % 100, |row| noise(!row) % 256];
        assert_eq!(labels(None, 100, columns), [Some(0b11), None]);
    }
}
