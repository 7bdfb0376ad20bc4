//! From the keys of some groups back to a filter, so that few other rows are read with theirs.

use std::slice;

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use datafusion::{
    logical_expr::{Expr, lit},
    scalar::ScalarValue,
};
use tallyfold_model::Result;

use crate::{
    error::OrModelError, fold::Keys, grain::Grain, plan::Plan, tuning::worker::MOST_LISTED_VALUES,
};

/// Conjuncts that all rows of these groups pass. Only keys that zone maps and indexes know of have any.
pub fn tests_for_groups(plan: &Plan, keys: &[ArrayRef]) -> Result<Vec<Expr>> {
    // A grouping set has NULL for the keys that it leaves out, whatever its rows have.
    let Some(groups) = plan.groups().filter(|groups| groups.sets.is_empty()) else {
        return Ok(Vec::new());
    };
    let time_column = plan.table.spec.time_column_name();
    let mut tests = Vec::new();
    for (key, values) in groups.grouping.keys.iter().zip(keys) {
        let is_time = time_column.is_some_and(|column| Grain::rounding(key, column).is_some());
        if !is_time && key.try_as_col().is_none() {
            continue;
        }
        let values = distinct(values)?;
        if is_time && values.null_count() == 0 && !values.is_empty() {
            tests.push(key.clone().gt_eq(literal(&values, 0)?));
            tests.push(key.clone().lt_eq(literal(&values, values.len() - 1)?));
        }
        tests.extend(test_for_values(key, &values)?);
    }
    Ok(tests)
}

/// The test that an expression has one of some distinct values, unless they are too many.
pub fn test_for_values(expr: &Expr, values: &ArrayRef) -> Result<Option<Expr>> {
    // A group takes -0 for 0, which a comparison need not.
    if values.len() > MOST_LISTED_VALUES || *values.data_type() == DataType::Float64 {
        return Ok(None);
    }
    let listed = (0..values.len()).filter(|&at| values.is_valid(at)).map(|at| literal(values, at));
    let listed: Vec<_> = listed.collect::<Result<_>>()?;
    let is_listed = (!listed.is_empty()).then(|| expr.clone().in_list(listed, false));
    let is_null = (values.null_count() > 0).then(|| expr.clone().is_null());
    Ok(is_listed.into_iter().chain(is_null).reduce(Expr::or))
}

/// In rising order.
fn distinct(values: &ArrayRef) -> Result<ArrayRef> {
    let mut distinct = Keys::new(slice::from_ref(values.data_type()))?;
    distinct.number(slice::from_ref(values))?;
    Ok(distinct.columns(&distinct.sorted())?.remove(0))
}

fn literal(values: &ArrayRef, at: usize) -> Result<Expr> {
    ScalarValue::try_from_array(values, at).map(lit).or_model()
}
