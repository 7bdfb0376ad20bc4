//! Which of a query's doubles PostgreSQL would call a `REAL`. Typing does not tell the two apart.
//!
//! A value that is not known to be one counts as a `DOUBLE PRECISION`. A binary `COPY` then refuses four bytes for
//! it, where it would take any four for a `REAL`.

use std::ops::BitOr;

use arrow::datatypes::DataType;
use datafusion::{
    common::ScalarValue,
    logical_expr::{Expr, LogicalPlan, TableScan, lit},
};

use super::origins::{CHOOSING, FIRST_HANDED_ON, Origin, Root, alternatives, call_in, origins};
use crate::{scalar, syntax::LABEL, table_of, types::holds};

/// The label of a `REAL` column whose scan is not of its table.
const REAL_COLUMN: &str = "real column";

/// What a value's alternatives are. Beside a double, PostgreSQL makes doubles of all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Float {
    pub has_double: bool,
    /// Whether one is a column that is [compared as a `REAL`](tallyfold_model::ColumnRules::is_real).
    pub has_column: bool,
    /// Whether one is a cast to `REAL`, as a parameter of that type is.
    pub has_cast: bool,
    has_real: bool,
}

impl Float {
    const NEITHER: Self =
        Self { has_double: false, has_column: false, has_cast: false, has_real: false };
    const DOUBLE: Self = Self { has_double: true, ..Self::NEITHER };
    const REAL: Self = Self { has_real: true, ..Self::NEITHER };
    const COLUMN: Self = Self { has_column: true, ..Self::REAL };
    const CAST: Self = Self { has_cast: true, ..Self::REAL };

    pub fn is_real(self) -> bool {
        self.has_real && !self.has_double
    }

    pub fn of_all(each: impl IntoIterator<Item = Self>) -> Self {
        each.into_iter().fold(Self::NEITHER, Self::bitor)
    }
}

impl BitOr for Float {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            has_double: self.has_double | other.has_double,
            has_column: self.has_column | other.has_column,
            has_cast: self.has_cast | other.has_cast,
            has_real: self.has_real | other.has_real,
        }
    }
}

/// Whether the column at a position of a plan that is not yet typed is a `REAL`.
pub(crate) fn is_real(step: &LogicalPlan, at: usize) -> bool {
    of_column(step, at, Root::of(step)).is_real()
}

/// Labels the values of a table's `REAL` column, where they come from elsewhere than its stored rows.
pub(crate) fn as_real_column(values: Expr) -> Expr {
    scalar::untyped(LABEL).call(vec![values, lit(REAL_COLUMN)])
}

pub(super) fn of_column(step: &LogicalPlan, at: usize, root: Root) -> Float {
    let Some(origins) = origins(step, at) else { return Float::DOUBLE };
    Float::of_all(origins.into_iter().map(|origin| match origin {
        Origin::Scanned(scan, at) => of_scanned(scan, at),
        Origin::Computed(value, input) => of_value(value, input.as_slice(), root),
    }))
}

fn of_scanned(scan: &TableScan, at: usize) -> Float {
    match (scan.projected_schema.field(at).data_type(), table_of(scan).map(|it| it.spec.rules(at)))
    {
        (DataType::Float64, Some(rules)) if rules.is_real => Float::COLUMN,
        (DataType::Float64, Some(rules)) if !rules.is_double => Float::REAL,
        (DataType::Float64, _) => Float::DOUBLE,
        _ => Float::NEITHER,
    }
}

/// An array counts as its items do.
#[recursive::recursive]
pub(super) fn of_value(value: &Expr, inputs: &[&LogicalPlan], root: Root) -> Float {
    match value {
        Expr::Column(column) => inputs
            .iter()
            .find_map(|it| Some(of_column(it, it.schema().maybe_index_of_column(column)?, root)))
            .unwrap_or(Float::DOUBLE),
        Expr::OuterReferenceColumn(_, column) => {
            root.judge_outer(column, of_column).unwrap_or(Float::DOUBLE)
        }
        Expr::Cast(cast) if holds(cast.field.data_type(), DataType::is_floating) => Float::DOUBLE,
        Expr::ScalarSubquery(inner) => of_column(&inner.subquery, 0, root),
        Expr::Negative(operand) => of_value(operand, inputs, root),
        _ if let Some((name, arguments)) = call_in(value) => of_call(name, arguments, inputs, root),
        _ => Float::of_all(alternatives(value).into_iter().map(|it| of_value(it, inputs, root))),
    }
}

fn of_call(name: &str, arguments: &[Expr], inputs: &[&LogicalPlan], root: Root) -> Float {
    let mut each = arguments.iter().map(|it| of_value(it, inputs, root));
    let found = match name {
        "float4" => Some(Float::CAST),
        "numeric" => None,
        LABEL if arguments.get(1) == Some(&lit(REAL_COLUMN)) => Some(Float::COLUMN),
        "nearest real" => each.next(),
        "cast" => each.next_back(),
        _ if CHOOSING.contains(&name) => Some(Float::of_all(each)),
        _ if FIRST_HANDED_ON.contains(&name) => each.next(),
        "+" | "-" | "*" | "/" => {
            // A sign has become a product with -1, and a quoted constant takes the type that it meets.
            let has_own_type = |operand: &&Expr| {
                use ScalarValue::{Int64, Null, Utf8};
                !matches!(operand.as_literal(), Some(Int64(Some(-1)) | Utf8(_) | Null))
            };
            let each = arguments.iter().filter(has_own_type).map(|it| of_value(it, inputs, root));
            each.reduce(|one, other| match one.has_real == other.has_real {
                true => one | other,
                false => Float::DOUBLE,
            })
        }
        _ => Some(Float::DOUBLE),
    };
    found.unwrap_or_default()
}
