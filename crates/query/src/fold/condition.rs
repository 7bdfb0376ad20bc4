//! Expressions and the conjuncts of a `WHERE`, in the form in which a scan applies them.

use std::{ops::RangeInclusive, slice};

use arrow::{
    array::ArrayRef,
    compute::{SortOptions, cast},
    datatypes::{DataType, Schema},
};
use datafusion::{
    logical_expr::{BinaryExpr, Expr, Operator},
    scalar::ScalarValue,
};
use tallyfold_codec::{
    Best, Codes, Condition, Evaluated, Expression, hash_of_integer, hash_of_text,
};
use tallyfold_model::Result;
use tallyfold_sql::{
    ExpressionParts, Planner, affine_columns, looked_up_bytes, reads_opaque_column,
};

use super::Selection;
use crate::{error::OrModelError, grain::Grain, region::comparison};

/// `table` is the schema of all the columns.
pub fn expression(planner: &Planner, table: &Schema, expr: &Expr) -> Result<Expression> {
    match expr.try_as_col() {
        Some(column) => table.index_of(&column.name).map(Expression::column).or_model(),
        None => computed(planner, table, expr, None),
    }
}

/// `table` is the schema of all the columns.
pub fn condition(planner: &Planner, table: &Schema, conjunct: &Expr) -> Result<Condition> {
    // A bare NULL has a type of its own.
    let test = computed(planner, table, conjunct, Some(DataType::Boolean))?;
    let key_hashes = key_hashes(table, conjunct).filter(|_| test.columns().len() == 1);
    Ok(Condition { test, range: range(table, conjunct), key_hashes })
}

fn computed(
    planner: &Planner,
    table: &Schema,
    expr: &Expr,
    cast_to: Option<DataType>,
) -> Result<Expression> {
    let selection = Selection::compile(planner, table, &[], slice::from_ref(expr))?;
    let expression =
        Expression::coded(selection.reads.clone(), applying(selection, cast_to.clone()));
    if expr.is_volatile() || cast_to.is_some() && reads_opaque_column(expr) {
        return Ok(expression.volatile());
    }
    let expression = expression.affine_in(affine_columns(expr, table));
    if let Some(ExpressionParts { parts, schema, function }) = ExpressionParts::of(expr, table)? {
        let looked_up_bytes = looked_up_bytes(&parts, planner.sides().clone());
        let parts = parts.iter().map(|part| self::expression(planner, table, part));
        let selection = Selection::compile(planner, &schema, &[], &[function])?;
        let whole =
            expression.composed(parts.collect::<Result<_>>()?, applying(selection, cast_to));
        return Ok(whole.repeating(looked_up_bytes));
    }
    let grain = match expression.columns() {
        &[column] if matches!(table.field(column).data_type(), DataType::Timestamp(..)) => {
            Grain::of(expr, table.field(column).name())
        }
        _ => None,
    };
    Ok(match grain {
        Some(grain) => expression.constant_within(grain.buckets()),
        None => expression,
    })
}

/// The function that computes a selection's only column from those that it reads.
fn applying(
    selection: Selection,
    cast_to: Option<DataType>,
) -> impl Fn(Vec<ArrayRef>, usize) -> Result<Evaluated> {
    move |columns, count| {
        let (values, codes) = selection.first_coded(&selection.input(columns, count)?)?;
        let values =
            cast_to.as_ref().map_or(Ok(values.clone()), |to| cast(&values, to).or_model())?;
        Ok(Evaluated { values, codes: codes.map_or(Codes::Own, Codes::Each), count })
    }
}

/// The first so many rows by a sort key, if that is a column.
pub fn best(table: &Schema, key: &Expr, options: SortOptions, rows: usize) -> Option<Best> {
    let column = table.index_of(&key.try_as_col()?.name).ok()?;
    Some(Best { column, is_descending: options.descending, rows })
}

/// The position of the column that `expr` is, if a literal has that column's type.
fn column_like(table: &Schema, expr: &Expr, literal: &ScalarValue) -> Option<usize> {
    let (at, field) = table.column_with_name(&expr.try_as_col()?.name)?;
    (literal.data_type() == *field.data_type()).then_some(at)
}

/// The integer that a value is stored as.
pub(super) fn integer(literal: &ScalarValue) -> Option<i64> {
    match *literal {
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value.map(i64::from),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value,
        ScalarValue::Decimal128(value, ..) => value?.try_into().ok(),
        _ => None,
    }
}

/// The integers that pass, if it compares a column that is kept as such with a constant of its type.
fn range(table: &Schema, conjunct: &Expr) -> Option<RangeInclusive<i64>> {
    let (column, operator, literal) = comparison(conjunct)?;
    let value = column_like(table, column, literal).and(integer(literal))?;
    Some(match operator {
        Operator::Eq => value..=value,
        Operator::GtEq => value..=i64::MAX,
        Operator::Gt => value.checked_add(1)?..=i64::MAX,
        Operator::LtEq => i64::MIN..=value,
        Operator::Lt => i64::MIN..=value.checked_sub(1)?,
        _ => return None,
    })
}

/// The hashes of the values that pass, if it asks whether a column has one of some constants.
fn key_hashes(table: &Schema, conjunct: &Expr) -> Option<Vec<u64>> {
    let hash = |column: &Expr, literal: &ScalarValue| {
        let column = column_like(table, column, literal)?;
        match literal {
            ScalarValue::Utf8(text) => Some(hash_of_text(column, text.as_ref()?.as_bytes())),
            _ => Some(hash_of_integer(column, integer(literal)?)),
        }
    };
    match conjunct {
        Expr::InList(list) if !list.negated => {
            list.list.iter().map(|item| hash(&list.expr, item.as_literal()?)).collect()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some([key_hashes(table, left)?, key_hashes(table, right)?].concat())
        }
        _ => match comparison(conjunct)? {
            (column, Operator::Eq, literal) => Some(vec![hash(column, literal)?]),
            _ => None,
        },
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::AsArray, datatypes::Field};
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
                let truths = it.test.apply(vec![column.clone()], 6).unwrap();
                let range = it.range.unwrap();
                assert_eq!(
                    *truths.as_boolean(),
                    values.map(|it| range.contains(&it)).to_vec().into()
                );
            }
        }
    }
}
