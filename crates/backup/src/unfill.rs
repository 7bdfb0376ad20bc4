//! Lets a restore leave the values of [fills](tallyfold_model::Fill) out of a large batch.
//!
//! A file has those values, for other readers, and they may make a batch larger than any node takes. The restored
//! table has the same fills, so it is given the batch with a lower stamp instead. A stamp covers a table's first
//! columns, so with a default all later fills are left out too. One of those may read a column's former type,
//! which no file has. That is converted back from the present type, if this gives each row its own value.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{
    array::{AsArray, Int32Array, RecordBatch, new_null_array},
    compute::{cast, max},
    datatypes::{Int32Type, Schema},
    error::ArrowError,
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, TableSpec};

/// A batch that is larger than this with its fills is restored without them.
pub(crate) const MOST_FILLED_BYTES: usize = 32 << 20;

/// Takes the values of fills out of a batch again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfill {
    /// The positions of the columns that become NULL.
    columns: Vec<usize>,
    stamp_column: usize,
    /// NULL if it covers no fill. A batch then ends with the columns that it was saved with.
    stamp: Option<i32>,
    /// Each column of a former type that is needed, and the one from which it is converted back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_types: Vec<(usize, usize)>,
}

impl Unfill {
    /// That which leaves the most out of some stored rows. `filled` are the same with the values of all fills,
    /// and `dropped` the columns that their file has as NULL.
    pub(crate) fn of<'a>(
        table: &TableSpec,
        dropped: &BTreeSet<usize>,
        stored: impl Iterator<Item = &'a RecordBatch>,
        mut filled: impl Iterator<Item = Result<RecordBatch>>,
    ) -> Result<Option<Self>> {
        let Some(stamp_column) = table.stamp_column() else { return Ok(None) };
        let stamps =
            stored.filter_map(|it| max(it.column(stamp_column).as_primitive::<Int32Type>()));
        let written = stamps.max().unwrap_or(0) as usize;
        let mut choices = Self::choices(table, dropped, stamp_column, written);
        let mut sound =
            BTreeSet::from_iter(choices.iter().flat_map(|it| &it.former_types).copied());
        // A fill may fail on a superseded row, which a give-up can revive. Such a row needs the NULL that its file has.
        let computed =
            table.fills().filter(|&(at, _)| written <= at && table.sources(at).next().is_some());
        let computed =
            Vec::from_iter(computed.map(|it| it.0).filter(|_| table.primary_key.is_some()));
        while !(sound.is_empty() && computed.is_empty())
            && let Some(slice) = filled.next().transpose()?
        {
            for &at in computed.iter().filter(|&&at| may_have_failed(table, at, &slice)) {
                choices.retain(|it| it.stamp.is_some_and(|stamp| at < stamp as usize));
            }
            sound.retain(|&(former, present)| {
                let former = slice.column(former);
                cast(slice.column(present), former.data_type()).is_ok_and(|it| &it == former)
            });
        }
        choices.retain(|it| it.former_types.iter().all(|pair| sound.contains(pair)));
        Ok(choices.pop())
    }

    /// One that begins at each fill which no stamp of the rows covers, from the last to the first.
    fn choices(
        table: &TableSpec,
        dropped: &BTreeSet<usize>,
        stamp_column: usize,
        written: usize,
    ) -> Vec<Self> {
        let (mut choices, mut columns, mut lacking) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (at, _) in table.fills().rev().take_while(|&(at, _)| written <= at) {
            if !dropped.contains(&at) {
                columns.push(at);
            } else if !lacking.remove(&at) {
                continue;
            }
            lacking.extend(table.sources(at).filter(|it| dropped.contains(it)));
            let pairs = lacking.iter().map(|&it| Some((it, table.present_position(it)?)));
            if let Some(former_types) = pairs.collect::<Option<_>>() {
                let stamp = table.fills().next().filter(|it| it.0 < at).map(|_| at as i32);
                choices.push(Self { columns: columns.clone(), stamp_column, stamp, former_types });
            }
        }
        choices
    }

    /// Whether a column of the file must be decoded.
    pub(crate) fn reads(&self, at: usize) -> bool {
        !self.columns.contains(&at) || self.former_types.iter().any(|it| it.1 == at)
    }

    /// The rows to be restored, from the columns that it [reads](Self::reads).
    pub(crate) fn applied(
        &self,
        read: &RecordBatch,
        schema: Schema,
    ) -> Result<RecordBatch, ArrowError> {
        let (count, fields) = (read.num_rows(), schema.fields());
        let positions = (0..fields.len()).filter(|&at| self.reads(at));
        let read = BTreeMap::from_iter(positions.zip(read.columns()));
        let values = |at: usize| {
            read.get(&at)
                .copied()
                .ok_or_else(|| ArrowError::SchemaError("a column is missing".into()))
        };
        let column = |at: usize| match self.former_types.iter().find(|it| it.0 == at) {
            Some(&(_, present)) => cast(values(present)?, fields[at].data_type()),
            None if self.columns.contains(&at) => Ok(new_null_array(fields[at].data_type(), count)),
            None if at == self.stamp_column => {
                Ok(Arc::new(Int32Array::from(vec![self.stamp; count])) as _)
            }
            None => values(at).cloned(),
        };
        let columns = (0..fields.len()).map(column).collect::<Result<_, _>>()?;
        RecordBatch::try_new(schema.into(), columns)
    }
}

/// Whether a fill has made a NULL out of a value.
fn may_have_failed(table: &TableSpec, at: usize, filled: &RecordBatch) -> bool {
    let (values, sources) = (filled.column(at), Vec::from_iter(table.sources(at)));
    let has_source = |row| sources.iter().any(|&it| filled.column(it).is_valid(row));
    (0..values.len()).any(|row| values.is_null(row) && has_source(row))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, StringArray};
    use tallyfold_model::{Column, ColumnType, Fill, Fills};

    use super::*;

    /// `v` was an `INT`. A note with a default was added, and then `v` became a `BIGINT`.
    fn table() -> TableSpec {
        use ColumnType::{BigInt, Int, Text};
        let columns = [("former", Int), ("note", Text), ("stamp", Int), ("v", BigInt)];
        let columns = columns.map(|(name, column_type)| Column {
            name: name.into(),
            column_type,
            nullable: true,
        });
        let mut table = TableSpec::plain("t", columns.into());
        let fill = |value: &str| Fill {
            value: value.into(),
            now_micros: 0,
            zone: "UTC".into(),
            is_since_v13: false,
        };
        let by_column = [(1, fill("'long'")), (3, fill("CAST(\"#0\" AS BIGINT)"))].into();
        Arc::make_mut(&mut table.declared).fills = Some(Fills { stamp_column: 2, by_column });
        [0, 2].into_iter().for_each(|at| table.change_rules(at, |it| it.is_dropped = true));
        table.change_rules(3, |it| it.place = Some(0));
        table
    }

    fn row(
        former: Option<i32>,
        note: Option<&str>,
        stamp: Option<i32>,
        v: Option<i64>,
    ) -> RecordBatch {
        let columns: [ArrayRef; 4] = [
            Arc::new(Int32Array::from(vec![former])),
            Arc::new(StringArray::from(vec![note])),
            Arc::new(Int32Array::from(vec![stamp])),
            Arc::new(Int64Array::from(vec![v])),
        ];
        RecordBatch::try_new(table().arrow_schema(), columns.into()).unwrap()
    }

    /// That for one row, of which the fill makes `v`.
    fn unfill(stamp: Option<i32>, v: i64) -> Option<Unfill> {
        let (stored, filled) =
            (row(Some(7), None, stamp, None), row(Some(7), Some("long"), stamp, Some(v)));
        Unfill::of(&table(), &[0].into(), [&stored].into_iter(), [Ok(filled)].into_iter()).unwrap()
    }

    #[test]
    fn a_default_before_a_new_type_is_left_out() {
        let read = row(None, Some("long"), Some(4), Some(7)).project(&[0, 2, 3]).unwrap();
        let restored =
            unfill(None, 7).unwrap().applied(&read, Schema::clone(&table().arrow_schema()));
        assert_eq!(restored.unwrap(), row(Some(7), None, None, None));
    }

    #[test]
    fn values_that_the_restored_table_could_not_compute_are_kept() {
        assert_eq!(unfill(None, 7000), None);
        assert_eq!(unfill(Some(2), 7).unwrap().columns, [3]);
        assert_eq!(unfill(Some(4), 7), None);
    }
}
