//! Leaves one row for each key of a keyed table, by the rule and with none of the engine's code.

use std::collections::{HashMap, hash_map::Entry};

use anyhow::Result;
use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
    row::{RowConverter, Rows, SortField},
};
use tallyfold_model::PrimaryKey;

/// The rows that count of some batches, which are in the ledger's order. The greatest version wins, and
/// among equals the last row.
pub fn winners(key: &PrimaryKey, batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
    let Some(first) = batches.first() else { return Ok(batches) };
    // These bytes compare as the values do, with NULL as the least.
    let as_bytes = |columns: &[usize]| -> Result<Vec<Rows>> {
        let fields = columns.iter().map(|&at| SortField::new(first.column(at).data_type().clone()));
        let converter = RowConverter::new(fields.collect())?;
        batches
            .iter()
            .map(|rows| Ok(converter.convert_columns(rows.project(columns)?.columns())?))
            .collect()
    };
    let keys = as_bytes(&key.columns)?;
    let versions = key.version_column.map(|column| as_bytes(&[column])).transpose()?;
    let version = |(batch, row): (usize, usize)| versions.as_ref().map(|all| all[batch].row(row));
    let mut best = HashMap::new();
    for (batch, keys) in keys.iter().enumerate() {
        for (row, key) in keys.iter().enumerate() {
            match best.entry(key) {
                Entry::Occupied(earlier) if version(*earlier.get()) > version((batch, row)) => {}
                entry => drop(entry.insert_entry((batch, row))),
            }
        }
    }
    let mut counts = Vec::from_iter(batches.iter().map(|rows| vec![false; rows.num_rows()]));
    best.into_values().for_each(|(batch, row)| counts[batch][row] = true);
    let filtered = batches
        .iter()
        .zip(counts)
        .map(|(rows, it)| filter_record_batch(rows, &BooleanArray::from(it)));
    Ok(filtered.collect::<Result<_, _>>()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, AsArray, Int64Array},
        datatypes::Int64Type,
    };

    use super::*;

    /// A key, a version and a value.
    type Row = (i64, Option<i64>, i64);

    fn batch(rows: &[Row]) -> RecordBatch {
        let column = |of: fn(&Row) -> Option<i64>| {
            ("", Arc::new(Int64Array::from_iter(rows.iter().map(of))) as ArrayRef)
        };
        RecordBatch::try_from_iter([
            column(|it| Some(it.0)),
            column(|it| it.1),
            column(|it| Some(it.2)),
        ])
        .unwrap()
    }

    #[test]
    fn the_greatest_version_wins_and_then_the_last_row() {
        let values = |version_column| {
            let first = batch(&[(1, Some(2), 10), (2, Some(-1), 20), (3, None, 30), (3, None, 31)]);
            let second =
                batch(&[(1, Some(1), 11), (2, None, 21), (4, Some(0), 40), (4, Some(0), 41)]);
            let key = PrimaryKey { name: String::new(), columns: vec![0], version_column };
            let left = winners(&key, vec![first, second]).unwrap();
            Vec::from_iter(
                left.iter()
                    .flat_map(|it| it.column(2).as_primitive::<Int64Type>().values().to_vec()),
            )
        };
        assert_eq!(values(Some(1)), [10, 20, 31, 41]);
        assert_eq!(values(None), [31, 11, 21, 41]);
    }
}
