//! Decides when to search for a table's labels among the batches that pass, and when to believe a search.
//!
//! A search holds megabytes of samples, so all tables share one budget. A table without a grant goes on with
//! the labels that it has, and asks again with each batch.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_codec::{LabelSearch, Labels};
use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Table, TableId, TableSpec};
use tokio::time::Instant;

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

/// A search that has lasted this long gives way to another table's. A table that is seldom fed would
/// otherwise keep its grant for days.
const LONGEST_TURN: Duration = Duration::from_secs(60);

/// The memory for the searches of all tables.
pub struct Searches {
    budget: Budget,
    /// When each has begun.
    running: Mutex<BTreeMap<TableId, (Instant, Weak<SearchSlot>)>>,
}

/// A study's search with its grant, which another study may take away.
type SearchSlot = Mutex<Option<(LabelSearch, Reservation)>>;

impl Searches {
    pub fn within(budget: Budget) -> Self {
        Self { budget, running: Mutex::default() }
    }

    /// Begins a table's search in its slot, if there is memory for it.
    fn begin(&self, table: &Table, slot: &Arc<SearchSlot>, now: Instant) {
        let spec = &table.spec;
        let search = LabelSearch::new(spec.arrow_schema(), spec.time_column, &varying(spec));
        let mut running = self.running.lock();
        let grant = loop {
            if let Some(grant) = self.budget.try_reserve(search.most_bytes()) {
                break grant;
            }
            let overdue =
                running.extract_if(.., |_, (begun, _)| *begun + LONGEST_TURN <= now).next();
            let Some((_, (_, other))) = overdue else { return };
            other.upgrade().inspect(|other| *other.lock() = None);
        };
        running.retain(|_, (_, other)| other.strong_count() > 0);
        running.insert(table.id, (now, Arc::downgrade(slot)));
        *slot.lock() = Some((search, grant));
    }
}

/// What is known of a table's labels.
pub struct Study {
    /// None if it has no series.
    labels: Option<Labels>,
    trust: Trust,
    /// Given from when a search is due until it ends.
    search: Option<Arc<SearchSlot>>,
    /// How many rows the present or the last search is to see.
    search_rows: usize,
    /// How many it must have seen for its next verdict, or how many are to pass until the next search.
    due_rows: usize,
    /// The rows that have passed unsearched since the last search, and how many of them had new series.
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
            search: in_use.is_none().then(Arc::default),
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
    pub fn labels(
        &mut self,
        (searches, now): (&Searches, Instant),
        table: &Table,
        copy: &[u8],
        rows: usize,
    ) -> Option<Labels> {
        let Some(slot) = self.search.clone() else {
            self.rest(rows);
            return self.labels;
        };
        if slot.lock().is_none() {
            searches.begin(table, &slot, now);
        }
        let Some((search, _)) = &mut *slot.lock() else {
            self.await_grant(rows);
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

    /// A guess under which most rows are new series would only crowd out the dictionaries of other tables.
    fn await_grant(&mut self, rows: usize) {
        if self.trust == Trust::Guessed
            && self.rows >= GUESSED_ROWS
            && 2 * self.new_series > self.rows
        {
            self.labels = None;
        }
        self.rows += rows;
    }

    fn rest(&mut self, rows: usize) {
        self.rows += rows;
        if self.rows < self.due_rows {
            return;
        }
        if self.labels.is_none() || self.new_series * ROWS_PER_NEW_SERIES > self.rows {
            self.search = Some(Arc::default());
            (self.search_rows, self.due_rows) =
                ((GROWTH * self.search_rows).min(MOST_SEARCH_ROWS), 0);
        }
        (self.rows, self.new_series) = (0, 0);
    }
}

/// The columns that are declared to change from one row of a series to the next.
fn varying(table: &TableSpec) -> Vec<usize> {
    let version = table.primary_key.as_ref().and_then(|key| key.version_column);
    table.time_column.into_iter().chain(version).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, RecordBatch};
    use tallyfold_model::{Column, ColumnType, Snapshot};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::copies::encode;

    const ROWS: u64 = 2000;

    type Columns = [fn(u64) -> u64; 2];

    fn table(id: u32) -> Table {
        let column = |name: &str| Column {
            name: name.into(),
            column_type: ColumnType::BigInt,
            nullable: false,
        };
        Table::new(TableId(id), Snapshot(1), TableSpec::plain("t", vec![column("a"), column("b")]))
    }

    /// A batch whose two columns are made from a row's number.
    fn copy(batch: u64, columns: Columns) -> bytes::Bytes {
        let values = |make: fn(u64) -> u64| {
            (batch * ROWS..(batch + 1) * ROWS).map(move |it| make(it) as i64)
        };
        let columns =
            columns.map(|make| Arc::new(Int64Array::from_iter_values(values(make))) as ArrayRef);
        encode(&RecordBatch::try_new(table(0).spec.arrow_schema(), columns.into()).unwrap())
            .unwrap()
    }

    /// The labels after each batch of a table.
    fn labels(in_use: Option<Labels>, batches: u64, columns: Columns) -> Vec<Option<u64>> {
        let (table, searches) = (table(0), Searches::within(Budget::new(0)));
        let mut study = Study::new(&table.spec, in_use);
        let mut found = Vec::from_iter((0..batches).map(|batch| {
            let turn = (&searches, Instant::now());
            study.labels(turn, &table, &copy(batch, columns), ROWS as usize).map(|labels| labels.0)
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
    fn all_tables_search_within_one_budget_and_take_turns() {
        let columns: Columns = [|row| noise(row % 500), |row| noise(!row) % 256];
        let (searches, start) = (Searches::within(Budget::new(2 << 20)), Instant::now());
        let mut studies =
            Vec::from_iter((0..9).map(|id| (table(id), Study::new(&table(id).spec, None))));
        let copies = Vec::from_iter((0..4).map(|batch| copy(batch, columns)));
        for turn in 0..3 {
            let now = start + LONGEST_TURN * turn;
            // Those that have had their turn fall idle.
            for (table, study) in &mut studies[3 * turn as usize..] {
                for copy in &copies {
                    study.labels((&searches, now), table, copy, ROWS as usize);
                }
            }
            let is_searching =
                |it: &&(Table, Study)| it.1.search.as_ref().unwrap().lock().is_some();
            assert_eq!(studies.iter().filter(is_searching).count(), 3);
            let have_found = studies.iter().filter(|it| it.1.labels == Some(Labels(0b01)));
            assert_eq!(have_found.count(), 3 * (turn as usize + 1));
        }
        drop(studies);
        assert_eq!(searches.budget.reserved_bytes(), 0);
    }

    #[test]
    fn a_guess_is_given_up_for_rows_without_series() {
        let columns: [fn(u64) -> u64; 2] = [|row| noise(row) % 100, |row| noise(!row) % 256];
        assert_eq!(labels(None, 100, columns), [Some(0b11), None]);
    }
}
