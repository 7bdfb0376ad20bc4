//! Lets a node give a planned query other constants, without planning it again.
//!
//! Lookups send one statement with ever new keys and times, whether they are prepared or not. Where the
//! only `WHERE` of a statement compares a column with plain constants and says nothing else of it, each
//! of those is a [`Parameter`]: its text decides one literal of the fragment's filter, and nothing else.
//! A text that differs only there, and has constants as plain, is [bound](bind) to the same plan.

use std::ops::Range;

use datafusion::{
    common::ScalarValue,
    logical_expr::{BinaryExpr, Expr, Operator},
    sql::sqlparser::{
        ast::{self, BinaryOperator, TimezoneInfo, Visitor},
        tokenizer::Location,
    },
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    ColumnType, TableSpec,
    time::{parse_date, parse_instant, parse_wall_clock},
};

use crate::{syntax::name_of, walk::Walk};

const LONGEST_CONSTANT_BYTES: usize = 256;

/// A constant of a statement that may be exchanged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parameter {
    place: Place,
    /// The conjunct of the filter that ends in it.
    conjunct: usize,
    reading: Reading,
}

/// Where a constant stands in the text of a statement, without its quotes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    bytes: Range<usize>,
    is_quoted: bool,
}

impl Place {
    /// That of a number or a text, if the statement spells it just so.
    pub fn of(constant: &ast::ValueWithSpan, sql: &str) -> Option<Self> {
        let (spelled, is_quoted) = spelling(constant)?;
        let Location { line, column } = constant.span.start;
        let [line, column] = [line, column].map(|it| (it as usize).checked_sub(1));
        let line_start: usize = sql.split_inclusive('\n').take(line?).map(str::len).sum();
        let (offset, _) = sql[line_start..].char_indices().nth(column?)?;
        let start = line_start + offset + usize::from(is_quoted);
        let is_opened = !is_quoted || sql[line_start + offset..].starts_with('\'');
        let text = constant_at(sql.get(start..)?, is_quoted)?;
        (is_opened && text == spelled)
            .then_some(Self { bytes: start..start + text.len(), is_quoted })
    }
}

/// The constants that `sql` has at some places of the `planned` text, if it differs in nothing else.
pub(crate) fn constants_at<'a>(
    planned: &str,
    places: impl Iterator<Item = &'a Place>,
    mut sql: &'a str,
) -> Option<Vec<&'a str>> {
    let (mut constants, mut end) = (Vec::new(), 0);
    for Place { bytes, is_quoted } in places {
        sql = sql.strip_prefix(planned.get(end..bytes.start)?)?;
        let text = *constants.push_mut(constant_at(sql, *is_quoted)?);
        (sql, end) = (&sql[text.len()..], bytes.end);
    }
    (sql == planned.get(end..)?).then_some(constants)
}

/// How a constant's text becomes a value of its column. Whatever else the planner reads is left to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Reading {
    Int,
    /// A `BIGINT` column's, which may have been cast to `INT` on the way.
    BigInt {
        most: i64,
    },
    Text,
    Date,
    Instant,
    /// A time with no offset from UTC, so that it does not matter whether an offset would count.
    UtcTime,
}

impl Reading {
    fn of(column: ColumnType, constant: &Constant, is_utc: bool) -> Option<Self> {
        use {ColumnType as C, ast::DataType as T};
        Some(match (column, constant.cast) {
            (C::Int, None | Some(T::Int(None) | T::BigInt(None))) => Self::Int,
            (C::BigInt, None | Some(T::BigInt(None))) => Self::BigInt { most: i64::MAX },
            (C::BigInt, Some(T::Int(None))) => Self::BigInt { most: i32::MAX.into() },
            _ if !constant.is_quoted => return None,
            (C::Text, None) => Self::Text,
            (C::Date, None | Some(T::Date)) => Self::Date,
            _ if !is_utc => return None,
            (C::Timestamp, Some(T::Timestamp(None, TimezoneInfo::Tz))) => Self::Instant,
            (C::Timestamp, None | Some(T::Timestamp(None, TimezoneInfo::None))) => Self::UtcTime,
            _ => return None,
        })
    }

    fn read(self, text: &str) -> Option<ScalarValue> {
        let digits = Some(text).filter(|it| it.bytes().all(|byte| byte.is_ascii_digit()));
        let dated =
            Some(text).filter(|it| matches!(it.as_bytes(), [b'1' | b'2', _, _, _, b'-', ..]));
        let instant = |micros| ScalarValue::TimestampMicrosecond(Some(micros), None);
        match self {
            _ if text.len() > LONGEST_CONSTANT_BYTES => None,
            Self::Int => digits?.parse::<i32>().ok().map(Into::into),
            Self::BigInt { most } => digits?.parse().ok().filter(|it| *it <= most).map(i64::into),
            Self::Text => Some(text.into()),
            Self::Date if text.len() > "2000-01-01".len() => None,
            Self::Date => parse_date(dated?).map(|days| ScalarValue::Date32(Some(days))),
            Self::Instant => parse_instant(dated?).map(instant),
            Self::UtcTime => {
                parse_instant(dated?).filter(|&it| parse_wall_clock(text) == Some(it)).map(instant)
            }
        }
    }
}

/// A constant as a statement writes it.
struct Constant<'a> {
    text: &'a str,
    is_quoted: bool,
    written: &'a ast::ValueWithSpan,
    cast: Option<&'a ast::DataType>,
}

impl<'a> Constant<'a> {
    fn of(expr: &'a ast::Expr) -> Option<Self> {
        let written = |written, cast| {
            spelling(written).map(|(text, is_quoted)| Self { text, is_quoted, written, cast })
        };
        match bare(expr) {
            ast::Expr::Value(value) => written(value, None),
            ast::Expr::TypedString(it) => written(&it.value, Some(&it.data_type)),
            ast::Expr::Cast { expr, data_type, format: None, array: false, .. } => {
                let ast::Expr::Value(value) = bare(expr) else { return None };
                written(value, Some(data_type))
            }
            _ => None,
        }
    }
}

/// The text of a number or of a string, and whether it has quotes.
fn spelling(constant: &ast::ValueWithSpan) -> Option<(&str, bool)> {
    match &constant.value {
        ast::Value::Number(digits, false) => Some((digits, false)),
        ast::Value::SingleQuotedString(text) => Some((text, true)),
        _ => None,
    }
}

/// The constant with which a text begins, once any quote has been opened, if it is a plain one.
fn constant_at(text: &str, is_quoted: bool) -> Option<&str> {
    let is_end = |it: char| if is_quoted { it == '\'' } else { !it.is_ascii_digit() && it != '.' };
    let constant = &text[..text.find(is_end).unwrap_or(text.len())];
    let is_number = || constant.parse::<f64>().is_ok();
    let is_odd = |it: char| it.is_control() || it == '\\';
    (if is_quoted { !constant.contains(is_odd) } else { is_number() }).then_some(constant)
}

fn bare(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

fn column_name(expr: &ast::Expr) -> Option<String> {
    match bare(expr) {
        ast::Expr::Identifier(name) => Some(name_of(name)),
        ast::Expr::CompoundIdentifier(parts) => parts.last().map(name_of),
        _ => None,
    }
}

/// The conjuncts of a condition: those that compare a column with a constant, and the names in all others.
#[derive(Default)]
struct Conjuncts<'a> {
    comparisons: Vec<(String, Operator, Constant<'a>)>,
    other_names: Names,
}

impl<'a> Conjuncts<'a> {
    fn add(&mut self, condition: &'a ast::Expr) {
        let compared = match bare(condition) {
            ast::Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                return [left, right].into_iter().for_each(|side| self.add(side));
            }
            ast::Expr::BinaryOp { left, op, right } => {
                Vec::from_iter(operator(op).map(|op| (left, op, right)))
            }
            ast::Expr::Between { expr, negated: false, low, high } => {
                vec![(expr, Operator::GtEq, low), (expr, Operator::LtEq, high)]
            }
            _ => Vec::new(),
        };
        let plain = compared
            .into_iter()
            .map(|(column, op, value)| Some((column_name(column)?, op, Constant::of(value)?)));
        match plain.collect::<Option<Vec<_>>>() {
            Some(plain) if !plain.is_empty() => self.comparisons.extend(plain),
            _ => drop(condition.walk(&mut self.other_names)),
        }
    }
}

fn operator(op: &BinaryOperator) -> Option<Operator> {
    Some(match op {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

#[derive(Default)]
struct Names(Vec<String>);

impl Visitor for Names {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> std::ops::ControlFlow<()> {
        self.0.extend(column_name(expr));
        std::ops::ControlFlow::Continue(())
    }
}

/// The parameters of a condition, which has been planned as the conjuncts `planned` of a table's `filter`.
pub(crate) fn find(
    sql: &str,
    condition: &ast::Expr,
    table: &TableSpec,
    filter: &[Expr],
    planned: Range<usize>,
    is_utc: bool,
) -> Vec<Parameter> {
    let mut conjuncts = Conjuncts::default();
    conjuncts.add(condition);
    let mut parameters = Vec::new();
    // The planner weighs the conjuncts on one column against each other, so each must have come through.
    for column in table.columns.iter().filter(|it| !conjuncts.other_names.0.contains(&it.name)) {
        let own = conjuncts.comparisons.iter().filter(|(name, ..)| *name == column.name);
        let parameter = |(_, op, constant): &(String, Operator, Constant)| {
            own.clone().filter(|(_, other, _)| other == op).count().eq(&1).then_some(())?;
            let reading = Reading::of(column.column_type, constant, is_utc)?;
            let value = reading.read(constant.text)?;
            let is_it = |&at: &usize| {
                matches!(&filter[at], Expr::BinaryExpr(BinaryExpr { left, op: planned, right })
                    if planned == op
                        && left.try_as_col().is_some_and(|it| it.name == column.name)
                        && right.as_literal() == Some(&value))
            };
            let (place, conjunct) =
                (Place::of(constant.written, sql)?, planned.clone().find(is_it)?);
            Some(Parameter { place, conjunct, reading })
        };
        parameters
            .extend(own.clone().map(parameter).collect::<Option<Vec<_>>>().unwrap_or_default());
    }
    parameters.sort_by_key(|parameter| parameter.place.bytes.start);
    parameters
}

/// The filter that `sql` would be planned with, if it differs from the `planned` text only in parameters.
pub(crate) fn bind(
    planned: &str,
    parameters: &[Parameter],
    filter: &[Expr],
    sql: &str,
) -> Option<Vec<Expr>> {
    let constants = constants_at(planned, parameters.iter().map(|it| &it.place), sql)?;
    let mut filter = filter.to_vec();
    for (parameter, text) in parameters.iter().zip(constants) {
        let Expr::BinaryExpr(comparison) = filter.get_mut(parameter.conjunct)? else { return None };
        *comparison.right = Expr::Literal(parameter.reading.read(text)?, None);
    }
    Some(filter)
}
