//! Takes an expression of several columns apart, so that a scan can compute each part as seldom as it allows.
//!
//! Which columns are stored once for a series or a tick differs from block to block. So the parts are
//! simply the largest subexpressions that read fewer columns, and the scan finds their levels.

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, ExprSchemable, ident},
};
use tallyfold_model::Result;

use crate::{
    cut::position,
    error_of,
    lookup::{Lookup, lookups_in},
    size::is_fixed,
    types::digits,
};

/// Each part is compiled by itself and again within the whole, so a large expression is left whole.
const MOST_COLUMNS: usize = 8;
const MOST_NODES: usize = 256;

/// An expression as a function of some parts.
pub struct ExpressionParts {
    /// The arguments of a lookup, or else the lookups and the subexpressions that read fewer columns.
    pub parts: Vec<Expr>,
    /// A column for each part.
    pub schema: Schema,
    /// The expression over those columns.
    pub function: Expr,
}

impl ExpressionParts {
    /// `None` unless the expression reads several of a table's columns.
    pub fn of(expr: &Expr, table: &Schema) -> Result<Option<Self>> {
        let columns = expr.column_refs().len();
        let is_small = columns <= MOST_COLUMNS && has_few_nodes(expr) && !expr.is_volatile();
        if columns < 2 || !is_small && lookups_in([expr]).is_empty() {
            return Ok(None);
        }
        let name = |at: usize| format!("\0part {at}");
        let mut parts = Vec::new();
        let mut take = |part| ident(name(position(&mut parts, part)));
        let table = DFSchema::try_from(table.clone()).map_err(error_of)?;
        let is_stored = |node: &Expr| node.try_as_col().is_some() || Lookup::of(node).is_some();
        // A part's values are repeated for each row, so slices must be sized by them. Nothing says how long a
        // computed text is.
        let has_known_size =
            |node: &Expr| is_stored(node) || node.get_type(&table).is_ok_and(|it| is_fixed(&it));
        let is_part = |node: &Expr| {
            is_stored(node)
                || is_small
                    && (1..columns).contains(&node.column_refs().len())
                    && has_known_size(node)
        };
        let function = match Lookup::of(expr) {
            Some((_, arguments))
                if arguments.len() > 1 && !arguments.iter().all(has_known_size) =>
            {
                return Ok(None);
            }
            Some((lookup, arguments)) => {
                lookup.clone().call(arguments.iter().cloned().map(take).collect())
            }
            None => {
                let function = expr.clone().transform_down(|node| {
                    Ok(match is_part(&node) {
                        true => Transformed::new(take(node), true, TreeNodeRecursion::Jump),
                        false => Transformed::no(node),
                    })
                });
                function.data().map_err(error_of)?
            }
        };
        let field = |(at, part): (usize, &Expr)| {
            Ok(Field::new(name(at), part.get_type(&table).map_err(error_of)?, true))
        };
        let fields = parts.iter().enumerate().map(field).collect::<Result<Vec<_>>>()?;
        Ok(Some(Self { parts, schema: Schema::new(fields), function }))
    }
}

fn has_few_nodes(expr: &Expr) -> bool {
    let mut nodes = 0;
    let is_many = expr.exists(|_| {
        nodes += 1;
        Ok(nodes > MOST_NODES)
    });
    is_many.is_ok_and(|is_many| !is_many)
}

/// The positions of the columns x in which an expression is exactly a·x + b, or NULL, for as long as x is
/// not NULL and its other columns stay the same. So is each of its steps.
pub fn affine_columns(expr: &Expr, table: &Schema) -> Vec<usize> {
    let is_candidate =
        matches!(expr, Expr::Case(_) | Expr::ScalarFunction(_)) && has_few_nodes(expr);
    let exact = expr.column_refs().into_iter().filter(|_| is_candidate).filter_map(|column| {
        let (at, field) = table.column_with_name(&column.name)?;
        digits(field.data_type()).map(|_| (at, column))
    });
    let exact = Vec::from_iter(exact);
    let rows = (!exact.is_empty()).then(|| DFSchema::try_from(table.clone()).ok()).flatten();
    let is_line = |x: &Column| rows.as_ref().is_some_and(|rows| is_affine(expr, x, rows));
    exact.into_iter().filter(|(_, x)| is_line(x)).map(|(at, _)| at).collect()
}

fn is_affine(expr: &Expr, x: &Column, rows: &DFSchema) -> bool {
    let is_free = |expr: &Expr| !expr.column_refs().contains(x) && !expr.is_volatile();
    let is_line = |expr: &Expr| is_affine(expr, x, rows);
    // The digits after the point, if it is an exact number.
    let scale = |expr: &Expr| match expr.get_type(rows).ok()? {
        DataType::Int32 | DataType::Int64 => Some(0),
        DataType::Decimal128(_, scale) => Some(i32::from(scale)),
        _ => None,
    };
    match expr {
        _ if is_free(expr) => true,
        Expr::Column(_) => true,
        Expr::Case(case) if case.expr.is_none() => {
            let is_settled = |when: &Expr| match when {
                Expr::IsNull(value) | Expr::IsNotNull(value) => is_line(value),
                _ => is_free(when),
            };
            case.when_then_expr.iter().all(|(when, then)| is_settled(when) && is_line(then))
                && case.else_expr.as_deref().is_none_or(is_line)
        }
        Expr::ScalarFunction(call) => {
            let [left, right] = &call.args[..] else { return false };
            let Some(((result, first), second)) = scale(expr).zip(scale(left)).zip(scale(right))
            else {
                return false;
            };
            let is_exact = match call.name() {
                "+" | "-" => result >= first.max(second),
                "*" => result == first + second && (is_free(left) || is_free(right)),
                "cast" => result >= first,
                _ => false,
            };
            is_exact && is_line(left) && is_line(right)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use datafusion::logical_expr::lit;

    use super::*;
    use crate::scalar::call;

    #[test]
    fn a_computed_text_is_no_part() {
        let table = Schema::new(
            ["word", "other"].map(|name| Field::new(name, DataType::Utf8, true)).to_vec(),
        );
        let parts_of = |expr: Expr| ExpressionParts::of(&expr, &table).unwrap().unwrap().parts;
        let long = call("||", vec![ident("word"), lit("x".repeat(3000))]);
        assert_eq!(parts_of(long.clone().eq(ident("other"))), [ident("word"), ident("other")]);
        let tests = [long.is_null(), ident("other").is_null()];
        assert_eq!(parts_of(tests[0].clone().or(tests[1].clone())), tests);
    }
}
