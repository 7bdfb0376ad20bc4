//! A conjunct of a `WHERE`, in the form in which the store applies it.

use std::{ops::RangeInclusive, slice, sync::Arc};

use arrow::{
    array::AsArray,
    compute::cast,
    datatypes::{DataType, Schema},
};
use datafusion::{
    logical_expr::{Expr, Operator},
    scalar::ScalarValue,
};
use tallyfold_model::Result;
use tallyfold_sql::Planner;
use tallyfold_store::Condition;

use super::Selection;
use crate::{error::OrModelError, region::comparison};

/// `table` is the schema of all the columns.
pub fn condition(planner: &Planner, table: &Schema, conjunct: &Expr) -> Result<Condition> {
    let truth = Selection::compile(planner, table, &[], slice::from_ref(conjunct))?;
    let (columns, range) = (truth.reads.clone(), range(table, conjunct));
    let test = move |columns, rows| {
        let truths = truth.apply(&truth.input(columns, rows)?)?.columns.remove(0);
        // A bare NULL has a type of its own.
        Ok(cast(&truths, &DataType::Boolean).or_model()?.as_boolean().clone())
    };
    Ok(Condition { columns, test: Arc::new(test), range })
}

/// The integers that pass, if it compares a column that is kept as such with a constant of its type.
fn range(table: &Schema, conjunct: &Expr) -> Option<RangeInclusive<i64>> {
    let (column, operator, literal) = comparison(conjunct)?;
    let column = table.field_with_name(&column.try_as_col()?.name).ok()?;
    let value = match *literal {
        _ if literal.data_type() != *column.data_type() => return None,
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value?.into(),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value?,
        ScalarValue::Decimal128(value, ..) => value?.try_into().ok()?,
        _ => return None,
    };
    Some(match operator {
        Operator::Eq => value..=value,
        Operator::GtEq => value..=i64::MAX,
        Operator::Gt => value.checked_add(1)?..=i64::MAX,
        Operator::LtEq => i64::MIN..=value,
        Operator::Lt => i64::MIN..=value.checked_sub(1)?,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::Field;
    use datafusion::logical_expr::{binary_expr, ident, lit};

    use super::*;

    #[test]
    fn a_range_holds_just_the_values_that_pass_the_test() {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        let kinds: [fn(i64) -> ScalarValue; _] = [
            |it| ScalarValue::Int32(Some(it as i32)),
            |it| ScalarValue::Date32(Some(it as i32)),
            |it| ScalarValue::Int64(Some(it)),
            |it| ScalarValue::TimestampMicrosecond(Some(it), None),
            |it| ScalarValue::Decimal128(Some(it.into()), 12, 3),
        ];
        let (planner, values) = (Planner::new(1 << 20, None), [-8, -7, -6, 6, 7, 8]);
        for (kind, operator) in
            kinds.iter().flat_map(|it| [Eq, Gt, GtEq, Lt, LtEq].map(|op| (it, op)))
        {
            let table = Schema::new(vec![Field::new("x", kind(0).data_type(), true)]);
            let column = ScalarValue::iter_to_array(values.map(kind)).unwrap();
            for (left, right) in [(ident("x"), lit(kind(7))), (lit(kind(-7)), ident("x"))] {
                let it = condition(&planner, &table, &binary_expr(left, operator, right)).unwrap();
                let (truths, range) = ((it.test)(vec![column.clone()], 6), it.range.unwrap());
                assert_eq!(truths.unwrap(), values.map(|it| range.contains(&it)).to_vec().into());
            }
        }
    }
}
