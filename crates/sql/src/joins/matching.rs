//! Splits the condition that matches a row with the rows of a small side into its keys and the rest.
//!
//! Here a plain column is the side's, and an outer reference is the row's, as in a subquery.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DFSchema, DFSchemaRef, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Projection, binary_expr,
        ident, lit,
    },
};
use tallyfold_model::ColumnType;

use super::{
    expressions::{as_own, conjoin, hoist, may_fail, without_copies},
    guards::only_if,
};
use crate::{
    aggregate,
    cut::position,
    lookup::{Lookup, Output, Side, argument_name, column_name},
    scalar,
    typing::Typer,
};

/// How a row is matched with those of a side.
pub(super) struct Matching {
    schema: DFSchemaRef,
    /// How many of the first `arguments` must equal the first `columns`.
    pub(super) keys: usize,
    /// What is needed of the row.
    pub(super) arguments: Vec<Expr>,
    /// What is needed of the side.
    pub(super) columns: Vec<Expr>,
    /// The other conditions, which read those two by [`argument_name`] and [`column_name`].
    pub(super) residual: Vec<Expr>,
}

/// Whether an expression reads the side, and whether it reads the row.
fn reads(expr: &Expr) -> (bool, bool) {
    (expr.any_column_refs(), expr.contains_outer())
}

impl Matching {
    pub(super) fn new(conditions: Vec<Expr>, schema: DFSchemaRef) -> Result<Self> {
        let typer = Typer::of(&schema);
        let mut keys = Vec::new();
        let mut others: Vec<Expr> = Vec::new();
        for condition in conditions {
            let condition = with_our_casts(condition)?;
            match key_of(&condition, &schema) {
                Some((argument, column)) => {
                    // Keys are worked out first, so each takes along the earlier conditions on its row.
                    let key = |value: &Expr| {
                        let guards = others.iter().filter(|it| reads(it) == reads(value)).cloned();
                        typer.comparable(only_if(&Vec::from_iter(guards), value.clone(), &schema)?)
                    };
                    keys.push((key(argument)?, key(column)?));
                }
                None => others.push(condition),
            }
        }
        // A partition is sent only its own values of the first key, if that is a plain column.
        keys.sort_by_key(|(argument, _)| match argument {
            Expr::OuterReferenceColumn(field, _) if field.data_type().is_integer() => 0,
            Expr::OuterReferenceColumn(field, _) if !field.data_type().is_temporal() => 1,
            Expr::OuterReferenceColumn(..) => 2,
            _ => 3,
        });
        let count = keys.len();
        let (arguments, columns) = keys.into_iter().unzip();
        let mut matching = Self { schema, keys: count, arguments, columns, residual: Vec::new() };
        for condition in others {
            let condition = hoist(condition, |part| matching.input_for(part))?;
            matching.residual.push(condition);
        }
        Ok(matching)
    }

    /// The name by which the residual reads a part of itself that needs only the row or only the side.
    fn input_for(&mut self, part: &Expr) -> Result<Option<Expr>> {
        let list = match reads(part) {
            _ if may_fail(part, &self.schema) => return Ok(None),
            (true, false) => &mut self.columns,
            (false, true) => &mut self.arguments,
            _ => return Ok(None),
        };
        match part.get_type(&*self.schema)? {
            DataType::Null => return Ok(Some(lit(ScalarValue::Null))),
            own if is_for_comparing(&own) => return Ok(None),
            _ => {}
        }
        let at = position(list, part.clone());
        Ok(Some(ident(if part.contains_outer() { argument_name(at) } else { column_name(at) })))
    }

    /// The same without its residual, so that more rows match.
    pub(super) fn by_keys_alone(mut self) -> Self {
        self.arguments.truncate(self.keys);
        self.columns.truncate(self.keys);
        self.residual.clear();
        self
    }

    /// The position among the side's columns of one more value that is wanted of it.
    pub(super) fn add_column(&mut self, value: Expr) -> usize {
        position(&mut self.columns, value)
    }

    /// The same, in a column that no condition reads.
    pub(super) fn add_own_column(&mut self, value: Expr) -> usize {
        self.columns.push(value);
        self.columns.len() - 1
    }

    fn named_columns(&self) -> Vec<Expr> {
        let named =
            self.columns.iter().enumerate().map(|(at, it)| it.clone().alias(column_name(at)));
        let mut named = Vec::from_iter(named);
        if named.is_empty() {
            named.push(lit(true).alias(column_name(0)));
        }
        named
    }

    /// The side's columns, for each of its rows.
    pub(super) fn each_row(&self, side: LogicalPlan) -> Result<LogicalPlan> {
        Projection::try_new(self.named_columns(), Arc::new(side)).map(LogicalPlan::Projection)
    }

    /// As few rows as show whether a row has any match.
    pub(super) fn witnesses(&self, side: LogicalPlan) -> Result<LogicalPlan> {
        let Some(extreme) = self.deciding_extreme() else {
            return without_copies(self.each_row(side)?, self.keys);
        };
        let mut keys = self.named_columns();
        let value = keys.remove(self.keys).unalias();
        let measures = vec![extreme(value).alias(column_name(self.keys))];
        Aggregate::try_new(Arc::new(side), keys, measures).map(LogicalPlan::Aggregate)
    }

    /// Some value is above a limit just if the greatest is. Gives `min` or `max` if that is the residual.
    fn deciding_extreme(&self) -> Option<fn(Expr) -> Expr> {
        let [Expr::BinaryExpr(BinaryExpr { left, op, right })] = &self.residual[..] else {
            return None;
        };
        let [value] = &self.columns[self.keys..] else { return None };
        ColumnType::from_arrow(&value.get_type(&*self.schema).ok()?)?;
        let column = ident(column_name(self.keys));
        let is_argument =
            |it: &Expr| (0..self.arguments.len()).any(|at| *it == ident(argument_name(at)));
        let op = match () {
            () if **left == column && is_argument(right) => *op,
            () if **right == column && is_argument(left) => op.swap()?,
            () => return None,
        };
        match op {
            Operator::Gt | Operator::GtEq => Some(aggregate::max),
            Operator::Lt | Operator::LtEq => Some(aggregate::min),
            _ => None,
        }
    }

    /// The whole condition again, over the side's named columns and outer references.
    pub(super) fn correlated_conditions(&self) -> Result<Vec<Expr>> {
        let key = |at: usize| {
            binary_expr(ident(column_name(at)), Operator::Eq, self.arguments[at].clone())
        };
        let argument = |part: &Expr| {
            let at = (0..self.arguments.len()).find(|&at| *part == ident(argument_name(at)));
            Ok(at.map(|at| self.arguments[at].clone()))
        };
        let residual = self.residual.iter().map(|condition| hoist(condition.clone(), argument));
        (0..self.keys).map(key).map(Ok).chain(residual).collect()
    }

    /// An expression over the row that looks something up in a side which has these columns.
    pub(super) fn lookup(&self, side: &Side, output: Output) -> Result<Expr> {
        let arguments = self.arguments.iter().cloned().map(as_own);
        let lookup = Lookup {
            side: side.clone(),
            keys: self.keys,
            residual: conjoin(self.residual.iter().cloned()),
            output,
        };
        Ok(lookup.call(arguments.collect::<Result<_>>()?))
    }
}

/// The row's value and the side's, if a condition says that they are equal.
pub(super) fn key_of<'a>(condition: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
        return None;
    };
    let data_type = left.get_type(schema).ok()?;
    if data_type != right.get_type(schema).ok()?
        || data_type.is_null()
        || is_for_comparing(&data_type)
    {
        return None;
    }
    match (reads(left), reads(right)) {
        ((false, true), (true, false)) => Some((left, right)),
        ((true, false), (false, true)) => Some((right, left)),
        _ => None,
    }
}

/// Decimals of two scales may be compared in a type that is wider than any that a side can hold.
pub(super) fn is_for_comparing(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal256(..))
}

/// Typing leaves DataFusion's own cast in a correlated comparison, and that has no wire form.
pub(super) fn with_our_casts(condition: Expr) -> Result<Expr> {
    let converted = condition.transform_up(|node| match node {
        Expr::Cast(cast) => scalar::cast(*cast.expr, cast.field.data_type()).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    });
    converted.data()
}
