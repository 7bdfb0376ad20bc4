//! Evaluates an expression with NULL for each row on which it fails.
//!
//! An evaluation ends at its first bad row and does not name it, so each such row costs an evaluation of its
//! own. Rows with equal values share one.

use std::{collections::HashMap, fmt, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, UInt32Array, new_empty_array},
    compute::{concat, take, take_record_batch},
    datatypes::{DataType, Schema},
    error::ArrowError,
    row::{RowConverter, SortField},
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::DataFusionError,
    logical_expr::ColumnarValue,
    physical_expr::{PhysicalExpr, ScalarFunctionExpr, utils::collect_columns},
};
use tallyfold_host::job;
use tallyfold_model::{Code, Error, Result};

use crate::{error::carry, error_of, program::abandoned};

/// The builtin that asks for this within a larger expression.
pub(crate) const VALUE_OR_NULL: &str = "value or null";

/// Gives each call of [`VALUE_OR_NULL`] its meaning. No kernel could, since its operands are evaluated first.
pub(crate) fn with_nulls_where_marked(
    expr: Arc<dyn PhysicalExpr>,
) -> Result<Arc<dyn PhysicalExpr>, DataFusionError> {
    let replaced = expr.transform_up(|node| match node.downcast_ref::<ScalarFunctionExpr>() {
        Some(call) if call.name() == VALUE_OR_NULL => {
            Ok(Transformed::yes(Arc::new(ValueOrNull(call.args().to_vec())) as _))
        }
        _ => Ok(Transformed::no(node)),
    });
    replaced.data()
}

/// It has one operand.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ValueOrNull(Vec<Arc<dyn PhysicalExpr>>);

impl fmt::Display for ValueOrNull {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{VALUE_OR_NULL}({})", self.0[0])
    }
}

impl PhysicalExpr for ValueOrNull {
    fn data_type(&self, schema: &Schema) -> Result<DataType, DataFusionError> {
        self.0[0].data_type(schema)
    }

    fn nullable(&self, _: &Schema) -> Result<bool, DataFusionError> {
        Ok(true)
    }

    fn evaluate(&self, rows: &RecordBatch) -> Result<ColumnarValue, DataFusionError> {
        values_or_nulls(&self.0[0], rows).map(ColumnarValue::Array).map_err(carry)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.0.iter().collect()
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>, DataFusionError> {
        Ok(Arc::new(Self(children)))
    }

    fn fmt_sql(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

pub(crate) fn values_or_nulls(
    expr: &Arc<dyn PhysicalExpr>,
    rows: &RecordBatch,
) -> Result<ArrayRef> {
    let evaluate = |rows: &RecordBatch| match expr
        .evaluate(rows)
        .and_then(|it| it.into_array(rows.num_rows()))
        .map_err(error_of)
    {
        Err(Error { code: Code::BadValue | Code::Overflow, .. }) => Ok(None),
        outcome => outcome.map(Some),
    };
    if let Some(values) = evaluate(rows)? {
        return Ok(values);
    }
    let failed = |error: ArrowError| error_of(error.into());
    let (distinct, numbers) = distinct_rows(expr, rows).map_err(failed)?;
    let mut pieces = vec![new_empty_array(&expr.data_type(rows.schema_ref()).map_err(error_of)?)];
    // Each distinct row that has a value gets its place among the pieces.
    let (mut places, mut values, mut step) = (Vec::new(), 0, 1);
    while places.len() < distinct.num_rows() {
        if job::is_abandoned() {
            return Err(abandoned());
        }
        let count = (distinct.num_rows() - places.len()).min(step);
        step = match evaluate(&distinct.slice(places.len(), count))? {
            Some(piece) => {
                places.extend((values..).take(count).map(Some));
                values += count as u32;
                pieces.push(piece);
                2 * count
            }
            None => {
                places.extend((count == 1).then_some(None));
                count.div_ceil(4)
            }
        };
    }
    let places = UInt32Array::from_iter(numbers.into_iter().map(|number| places[number]));
    let values = concat(&Vec::from_iter(pieces.iter().map(|it| &**it))).map_err(failed)?;
    take(&values, &places, None).map_err(failed)
}

/// The rows that differ in what an expression reads, and the number of each row among those.
fn distinct_rows(
    expr: &Arc<dyn PhysicalExpr>,
    rows: &RecordBatch,
) -> Result<(RecordBatch, Vec<usize>), ArrowError> {
    let read =
        Vec::from_iter(collect_columns(expr).iter().map(|it| rows.column(it.index()).clone()));
    if read.is_empty() {
        return Ok((rows.slice(0, rows.num_rows().min(1)), vec![0; rows.num_rows()]));
    }
    let fields = read.iter().map(|it| SortField::new(it.data_type().clone()));
    let keys = RowConverter::new(fields.collect())?.convert_columns(&read)?;
    let (mut known, mut first_rows) = (HashMap::new(), Vec::new());
    let numbers = (0..).zip(&keys).map(|(row, key)| {
        *known.entry(key).or_insert_with(|| {
            first_rows.push(row);
            first_rows.len() - 1
        })
    });
    let numbers = numbers.collect();
    Ok((take_record_batch(rows, &UInt32Array::from(first_rows))?, numbers))
}

#[cfg(test)]
mod tests {
    use arrow::{
        array::{AsArray, StringArray},
        datatypes::{DataType, Int32Type},
    };
    use datafusion::physical_expr::expressions::{CastExpr, Column};

    use super::*;

    #[test]
    fn each_bad_row_is_null_and_each_other_has_its_value() {
        let expr: Arc<dyn PhysicalExpr> =
            Arc::new(CastExpr::new(Arc::new(Column::new("text", 0)), DataType::Int32, None));
        for (count, values, bad_one_in) in
            [(0, 1, 1), (1, 1, 1), (900, 900, 1), (900, 900, 2), (900, 50, 7), (900, 900, 400)]
        {
            let values = (0..count).map(|row| row * 7 % values);
            let text =
                |it: i32| if it % bad_one_in == 0 { format!("x{it}") } else { it.to_string() };
            let texts =
                Arc::new(StringArray::from_iter_values(values.clone().map(text))) as ArrayRef;
            let found =
                values_or_nulls(&expr, &RecordBatch::try_from_iter([("text", texts)]).unwrap())
                    .unwrap();
            let due = values.map(|it| (it % bad_one_in != 0).then_some(it));
            assert!(found.as_primitive::<Int32Type>().iter().eq(due));
        }
    }
}
