//! The test of whether a row is in a [`RowSet`], as a scalar function.
//!
//! It stands for a long `IN` list, and names the rows that a write has found. Simple conjuncts come
//! before it, which follow from it. They are what prunes partitions, batches and blocks.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, BooleanArray, UInt32Array},
    buffer::NullBuffer,
    compute::take_arrays,
    datatypes::DataType,
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, ident, lit,
    },
};
use parking_lot::Mutex;
use tallyfold_model::TableSpec;

use crate::{RowSet, error::carry, error_of, scalar};

/// Under [`Nulls::AreUnknown`] each subset of the columns may come to need a set of its own.
pub(crate) const MOST_FIELDS: usize = 4;
/// The conjuncts that come before a test spell out so many values in all.
const MOST_SPELLED_OUT: usize = 1024;

/// What a NULL in the tested row means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Nulls {
    /// It equals the NULLs of the set, so the test is never NULL.
    AreValues,
    /// As in SQL's `IN`, the test is NULL if the row's other values match a row of the set, which has
    /// no NULLs.
    AreUnknown,
}

#[derive(Debug)]
pub(crate) struct Listed {
    pub(crate) rows: Arc<RowSet>,
    pub(crate) nulls: Nulls,
    /// DataFusion tells expressions apart by their names.
    name: String,
    /// The set less some of its columns, by the positions of those that are left.
    projections: Mutex<BTreeMap<Vec<usize>, Arc<RowSet>>>,
}

/// The conjuncts that a table's row meets if some of its columns, in this order, are a row of the set.
pub fn among(
    table: &TableSpec,
    columns: &[usize],
    rows: Arc<RowSet>,
) -> tallyfold_model::Result<Vec<Expr>> {
    let values = Vec::from_iter(columns.iter().map(|&at| ident(&table.columns[at].name)));
    let names_things = |nth: &usize| {
        matches!(
            rows.columns()[*nth].data_type(),
            DataType::Int32 | DataType::Int64 | DataType::Utf8
        )
    };
    let is_known_to_ledger =
        |nth: &usize| [table.time_column, table.cluster_by].contains(&Some(columns[*nth]));
    let (mut guarded, others): (Vec<_>, Vec<_>) = (0..columns.len()).partition(is_known_to_ledger);
    guarded.extend(others.into_iter().filter(names_things).take(2));
    Listed::new(rows, Nulls::AreValues).conjuncts(values, &guarded).map_err(error_of)
}

/// Whether no row can meet all of some conjuncts, since two of them list different rows for the same values.
pub fn lists_exclude_each_other(conjuncts: &[Expr]) -> bool {
    /// Longer lists are not compared, since the caller's thread does the work.
    const MOST_COMPARED: usize = 4096;
    let tests = conjuncts.iter().filter_map(Listed::of);
    let tests = Vec::from_iter(tests.filter(|(it, _)| it.rows.count() <= MOST_COMPARED));
    tests.iter().enumerate().any(|(nth, (one, values))| {
        tests[..nth].iter().filter(|(_, others)| others == values).any(|(other, _)| {
            let found = one.rows.positions(other.rows.columns());
            found.is_ok_and(|found| found.iter().all(Option::is_none))
        })
    })
}

impl Listed {
    pub(crate) fn new(rows: Arc<RowSet>, nulls: Nulls) -> Self {
        let name = format!("listed {nulls:?} {:032x}", rows.digest());
        Self { rows, nulls, name, projections: Mutex::default() }
    }

    /// The test that an expression is, and its arguments.
    pub(crate) fn of(expr: &Expr) -> Option<(&Self, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args))
    }

    pub(crate) fn call(self, values: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(values)
    }

    /// The test of these values, after what it implies about those at some positions.
    pub(crate) fn conjuncts(self, values: Vec<Expr>, guarded: &[usize]) -> Result<Vec<Expr>> {
        let mut conjuncts = Vec::new();
        let mut spare = MOST_SPELLED_OUT;
        for &at in guarded {
            let (value, listed) = (&values[at], &self.rows.columns()[at]);
            let is_plain = value.try_as_col().is_some() && !listed.data_type().is_floating();
            if !is_plain || listed.is_empty() || listed.null_count() > 0 {
                continue;
            }
            let distinct = RowSet::new(std::slice::from_ref(listed)).map_err(carry)?;
            let nth = |nth| ScalarValue::try_from_array(&distinct.columns()[0], nth).map(lit);
            let count = distinct.count();
            if count == 1 {
                conjuncts.push(value.clone().eq(nth(0)?));
            } else if count <= spare && !listed.data_type().is_temporal() {
                spare -= count;
                conjuncts.push(
                    value.clone().in_list((0..count).map(nth).collect::<Result<_>>()?, false),
                );
            } else {
                conjuncts.push(value.clone().gt_eq(nth(0)?));
                conjuncts.push(value.clone().lt_eq(nth(count - 1)?));
            }
        }
        conjuncts.push(self.call(values));
        Ok(conjuncts)
    }

    /// How `EXPLAIN` writes a call.
    pub(crate) fn written(&self, values: &[Expr]) -> String {
        let values = Vec::from_iter(values.iter().map(Expr::to_string)).join(", ");
        format!("({values}) IN {} listed rows", self.rows.count())
    }

    /// Which rows are known to be in the set or not, though they may have NULLs.
    fn decided(&self, columns: &[ArrayRef]) -> Result<NullBuffer> {
        let count = columns[0].len();
        let mut by_known = BTreeMap::<Vec<usize>, Vec<u32>>::new();
        for row in (0..count).filter(|&row| columns.iter().any(|it| it.is_null(row))) {
            let known = (0..columns.len()).filter(|&at| columns[at].is_valid(row));
            by_known.entry(known.collect()).or_default().push(row as u32);
        }
        let mut decided = vec![true; count];
        for (known, rows) in by_known {
            let pick = |all: &[ArrayRef]| Vec::from_iter(known.iter().map(|&at| all[at].clone()));
            if known.is_empty() {
                rows.iter().for_each(|&row| decided[row as usize] = false);
                continue;
            }
            let mut projections = self.projections.lock();
            if !projections.contains_key(&known) {
                let projection = RowSet::new(&pick(self.rows.columns())).map_err(carry)?;
                projections.insert(known.clone(), Arc::new(projection));
            }
            let projection = projections[&known].clone();
            drop(projections);
            let values = take_arrays(&pick(columns), &UInt32Array::from(rows.clone()), None)?;
            for (row, found) in rows.into_iter().zip(projection.positions(&values).map_err(carry)?)
            {
                decided[row as usize] = found.is_none();
            }
        }
        Ok(decided.into())
    }
}

impl PartialEq for Listed {
    fn eq(&self, other: &Self) -> bool {
        self.nulls == other.nulls && self.rows == other.rows
    }
}

impl Eq for Listed {}

impl Hash for Listed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Listed {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &scalar::ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = args.args.iter().map(|value| value.to_array(args.number_rows));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let positions = self.rows.positions(&columns).map_err(carry)?;
        let has_unknowns =
            self.nulls == Nulls::AreUnknown && columns.iter().any(|it| it.null_count() > 0);
        let decided = has_unknowns.then(|| self.decided(&columns)).transpose()?;
        let truths = BooleanArray::new(positions.iter().map(Option::is_some).collect(), decided);
        Ok(ColumnarValue::Array(Arc::new(truths)))
    }
}
