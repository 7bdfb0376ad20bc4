//! Which rows count in a table with a primary key.

use std::collections::{HashMap, HashSet};

use super::{
    check::Batch,
    data::{Column, Row},
};

/// A row's meter, and its time if that is part of the key.
pub type RowKey = (Option<i64>, Option<i64>);

/// A table's primary key.
#[derive(Clone, Copy)]
pub struct PrimaryKey {
    pub has_time: bool,
    pub version: Option<Column>,
}

impl PrimaryKey {
    /// What follows the columns of `CREATE TABLE`, and what follows its options.
    pub fn declaration(self) -> (&'static str, String) {
        let constraint =
            if self.has_time { ", PRIMARY KEY (meter, ts)" } else { ", PRIMARY KEY (meter)" };
        let option = self.version.map(|column| format!(", version_column = '{}'", column.name()));
        (constraint, option.unwrap_or_default())
    }

    pub fn of(self, row: &Row) -> RowKey {
        (row[Column::Meter as usize], row[Column::Ts as usize].filter(|_| self.has_time))
    }

    /// Whether a row counts in the place of another with its key, even if that comes later.
    pub fn outranks(self, row: &Row, other: &Row) -> bool {
        self.version.is_some_and(|column| row[column as usize] > other[column as usize])
    }

    /// Leaves only the rows that count in some batches, which are in the ledger's order.
    pub fn keep_winners(self, batches: &mut [Batch]) {
        let mut winners = HashMap::new();
        for (nth, batch) in batches.iter().enumerate() {
            for (at, row) in batch.rows.iter().enumerate() {
                let rank = (self.version.and_then(|column| row[column as usize]), nth, at);
                let best = winners.entry(self.of(row)).or_insert(rank);
                *best = rank.max(*best);
            }
        }
        let winners: HashSet<_> = winners.into_values().map(|(_, nth, at)| (nth, at)).collect();
        for (nth, batch) in batches.iter_mut().enumerate() {
            let rows = batch.rows.iter().enumerate();
            batch.rows =
                rows.filter(|(at, _)| winners.contains(&(nth, *at))).map(|it| *it.1).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_version_wins_and_then_the_last_row() {
        let row = |meter, version, mark| {
            let mut row: Row = [None; _];
            row[Column::Meter as usize] = Some(meter);
            row[Column::Kwh as usize] = version;
            row[Column::Mark as usize] = Some(mark);
            row
        };
        let batch = |rows: &[Row]| Batch { snapshot: 1, partition: 0, rows: rows.into() };
        let marks = |version| {
            let mut batches = [
                batch(&[row(1, Some(2), 10), row(2, Some(-1), 11), row(3, None, 12)]),
                batch(&[row(1, Some(1), 20), row(2, None, 21), row(3, None, 22), row(3, None, 23)]),
            ];
            PrimaryKey { has_time: false, version }.keep_winners(&mut batches);
            let rows = batches.iter().flat_map(|batch| batch.rows.iter());
            Vec::from_iter(rows.filter_map(|row| row[Column::Mark as usize]))
        };
        assert_eq!(marks(Some(Column::Kwh)), [10, 11, 23]);
        assert_eq!(marks(None), [20, 21, 23]);
    }
}
