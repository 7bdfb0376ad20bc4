//! `VALUES` that are all constants, evaluated a column at a time.
//!
//! Drivers send thousands of such values in one statement, each a literal within a cast or two. A plan
//! would have an expression for each. Here the literals of a column that have the same casts go
//! through those casts as one array.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, StringArray, new_null_array},
    compute::interleave,
    datatypes::DataType,
};
use chrono::DateTime;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CastKind, ExactNumberInfo, Expr, UnaryOperator, Value},
};
use tallyfold_model::{
    Column,
    time::{SessionZone, parse_instant_in},
};

use super::{check_assignable, converted};
use crate::{error::carry, error_of, types};

/// A literal as text, and the types that it is cast to, innermost first.
struct Constant<'a> {
    /// `None` is NULL.
    text: Option<Cow<'a, str>>,
    casts: Vec<DataType>,
    is_number: bool,
}

/// The literals of one column that have the same casts, each with its row.
struct Run<'a> {
    casts: Vec<DataType>,
    literals: Vec<(usize, Cow<'a, str>)>,
}

/// An array for each column, unless some value is more than a constant.
pub(super) fn evaluate(
    rows: &[&mut Vec<Expr>],
    columns: &[Column],
    zone: SessionZone,
) -> Result<Option<Vec<ArrayRef>>> {
    let column = |(at, column)| evaluate_column(rows.iter().map(|row| &row[at]), column, zone);
    columns.iter().enumerate().map(column).collect()
}

fn evaluate_column<'a>(
    cells: impl Iterator<Item = &'a Expr>,
    column: &Column,
    zone: SessionZone,
) -> Result<Option<ArrayRef>> {
    let to = column.column_type.arrow();
    let rules = zone.rules();
    let mut runs: Vec<Run> = Vec::new();
    // For each row, an array and a position in it. The first array is a single NULL.
    let mut places = Vec::new();
    for (row, cell) in cells.enumerate() {
        let Some(constant) = Constant::of(cell).filter(|it| it.is_read_from_text(&to)) else {
            return Ok(None);
        };
        let Some(text) = constant.text else {
            places.push((0, 0));
            continue;
        };
        // A plain instant is given its offset. Any other cast that goes by the zone is the planner's.
        let goes_by_zone = |it: &DataType| *it == types::TIMESTAMP && zone != SessionZone::UTC;
        let text = match constant.casts.iter().chain([&to]).filter(|it| goes_by_zone(it)).count() {
            0 => text,
            all if all > constant.casts.len()
                && let Some(micros) = parse_instant_in(text.trim_ascii(), &rules)
                && let Some(instant) = DateTime::from_timestamp_micros(micros) =>
            {
                instant.to_rfc3339().into()
            }
            _ => return Ok(None),
        };
        let at = runs.iter().position(|run| run.casts == constant.casts).unwrap_or_else(|| {
            runs.push(Run { casts: constant.casts, literals: Vec::new() });
            runs.len() - 1
        });
        places.push((at + 1, runs[at].literals.len()));
        runs[at].literals.push((row, text));
    }
    let mut arrays = vec![new_null_array(&to, 1)];
    for run in &runs {
        arrays.push(run.evaluate(column)?);
    }
    let arrays: Vec<&dyn Array> = arrays.iter().map(AsRef::as_ref).collect();
    Ok(Some(interleave(&arrays, &places)?))
}

impl Run<'_> {
    fn evaluate(&self, column: &Column) -> Result<ArrayRef> {
        check_assignable(self.casts.last().unwrap_or(&DataType::Utf8), column)?;
        let to = column.column_type.arrow();
        let cast = |literals: &[(usize, Cow<str>)]| {
            let texts = StringArray::from_iter_values(literals.iter().map(|(_, text)| text));
            let mut types = self.casts.iter().chain([&to]);
            types.try_fold(Arc::new(texts) as ArrayRef, |values, to| converted(&values, to))
        };
        cast(&self.literals).map_err(|error| {
            let first_bad =
                self.literals.chunks(1).find_map(|one| Some((one[0].0, cast(one).err()?)));
            let Some((row, error)) = first_bad else { return error };
            carry(error_of(error).at(format_args!("row {}: column {:?}", row + 1, column.name)))
        })
    }
}

impl<'a> Constant<'a> {
    fn of(cell: &'a Expr) -> Option<Self> {
        let plain = |text, is_number| Self { text, casts: Vec::new(), is_number };
        match cell {
            Expr::Value(literal) => Some(match &literal.value {
                Value::Null => plain(None, false),
                Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => {
                    plain(Some(text.into()), false)
                }
                Value::Number(text, false) if !text.contains('_') => plain(Some(text.into()), true),
                Value::Boolean(truth) => Self {
                    casts: vec![DataType::Boolean],
                    ..plain(Some(truth.to_string().into()), false)
                },
                _ => return None,
            }),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr }
                if matches!(**expr, Expr::Value(_)) =>
            {
                let digits = Self::of(expr).filter(|it| it.is_number)?.text?;
                // A number is a decimal, which has no negative zero.
                let rest = digits.trim_start_matches(['0', '.']);
                let is_zero = rest.is_empty() || rest.starts_with(['e', 'E']);
                Some(plain(Some(if is_zero { digits } else { format!("-{digits}").into() }), true))
            }
            Expr::Nested(inner) => Self::of(inner),
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } => Self::of(expr)?.cast(data_type),
            _ => None,
        }
    }

    /// `None` for a cast that does more than convert, such as one to `SMALLINT` or `VARCHAR(3)`.
    fn cast(mut self, to: &ast::DataType) -> Option<Self> {
        use ast::DataType::*;
        match to {
            Numeric(ExactNumberInfo::None) | Decimal(ExactNumberInfo::None) => {
                return (self.text.is_none() || self.is_number && self.casts.is_empty())
                    .then_some(self);
            }
            Bool | Boolean | Int(_) | Int4(_) | Integer(_) | BigInt(_) | Int8(_) => {}
            Float8 | Float(ExactNumberInfo::None) | DoublePrecision | Numeric(_) | Decimal(_) => {}
            Text | Varchar(None) | Date | Timestamp(None, _) => {}
            _ => return None,
        }
        let to = types::named(to).ok()?;
        // Any other pair is left to the planner, which knows whether it is allowed.
        let is_plain = |from: &DataType| {
            *from == to
                || *from == DataType::Utf8
                || from.is_numeric() && to.is_numeric()
                || from.is_temporal() && to.is_temporal()
        };
        self.casts.last().is_none_or(is_plain).then_some(())?;
        self.casts.push(to);
        Some(self)
    }

    /// Whether to parse its text gives what a cast of the literal would. `1.5` is no integer as text.
    fn is_read_from_text(&self, column_type: &DataType) -> bool {
        let first_type = self.casts.first().unwrap_or(column_type);
        let is_whole = || !self.text.as_ref().is_some_and(|text| text.contains(['.', 'e', 'E']));
        // Only the planner writes an instant with its offset.
        let is_instant_as_text =
            *column_type == DataType::Utf8 && self.casts.last() == Some(&types::TIMESTAMP);
        !is_instant_as_text
            && (!self.is_number
                || first_type.is_numeric() && (!first_type.is_integer() || is_whole()))
    }
}
