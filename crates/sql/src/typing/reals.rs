//! Which of a query's doubles PostgreSQL would call a `REAL`. Typing does not tell the two apart.
//!
//! A value that is not known to be one counts as a `DOUBLE PRECISION`. A binary `COPY` then refuses four bytes for
//! it, where it would take any four for a `REAL`.

use arrow::datatypes::DataType;
use datafusion::{
    common::ScalarValue,
    logical_expr::{Expr, LogicalPlan, TableScan},
};

use super::origins::{CHOOSING, FIRST_HANDED_ON, Origin, Root, alternatives, call_in, origins};
use crate::{table_of, types::holds};

/// Of several alternatives, PostgreSQL takes the greatest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Float {
    #[default]
    Neither,
    Real,
    Double,
}

/// Whether the column at a position of a plan that is not yet typed is a `REAL`.
pub(crate) fn is_real(step: &LogicalPlan, at: usize) -> bool {
    of_column(step, at, Root::of(step)) == Float::Real
}

fn of_column(step: &LogicalPlan, at: usize, root: Root) -> Float {
    let Some(origins) = origins(step, at) else { return Float::Double };
    let each = origins.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => of_scanned(scan, at),
        Origin::Computed(value, input) => of_value(value, input, root),
    });
    each.max().unwrap_or_default()
}

fn of_scanned(scan: &TableScan, at: usize) -> Float {
    match scan.projected_schema.field(at).data_type() {
        DataType::Float64 if table_of(scan).is_some_and(|it| !it.spec.rules(at).is_double) => {
            Float::Real
        }
        DataType::Float64 => Float::Double,
        _ => Float::Neither,
    }
}

/// An array counts as its items do.
#[recursive::recursive]
fn of_value(value: &Expr, input: Option<&LogicalPlan>, root: Root) -> Float {
    match value {
        Expr::Column(column) => input
            .and_then(|it| Some(of_column(it, it.schema().maybe_index_of_column(column)?, root)))
            .unwrap_or(Float::Double),
        Expr::OuterReferenceColumn(_, column) => {
            root.judge_outer(column, of_column).unwrap_or(Float::Double)
        }
        Expr::Cast(cast) if holds(cast.field.data_type(), DataType::is_floating) => Float::Double,
        Expr::ScalarSubquery(inner) => of_column(&inner.subquery, 0, root),
        _ if let Some((name, arguments)) = call_in(value) => of_call(name, arguments, input, root),
        _ => alternatives(value)
            .into_iter()
            .map(|it| of_value(it, input, root))
            .max()
            .unwrap_or_default(),
    }
}

fn of_call(name: &str, arguments: &[Expr], input: Option<&LogicalPlan>, root: Root) -> Float {
    let mut each = arguments.iter().map(|it| of_value(it, input, root));
    let found = match name {
        "float4" => Some(Float::Real),
        "cast" => each.next_back(),
        _ if CHOOSING.contains(&name) => each.max(),
        _ if FIRST_HANDED_ON.contains(&name) => each.next(),
        "+" | "-" | "*" | "/" => {
            // A sign has become a product with -1, and a quoted constant takes the type that it meets.
            let has_own_type = |operand: &&Expr| {
                use ScalarValue::{Int64, Null, Utf8};
                !matches!(operand.as_literal(), Some(Int64(Some(-1)) | Utf8(_) | Null))
            };
            let each = arguments.iter().filter(has_own_type).map(|it| of_value(it, input, root));
            each.reduce(|one, other| if one == other { one } else { Float::Double })
        }
        _ => Some(Float::Double),
    };
    found.unwrap_or_default()
}
