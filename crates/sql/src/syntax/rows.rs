//! Comparisons of rows, as in `(a, b) NOT IN ((1, 2), (3, 4))`.
//!
//! SQL compares them field by field, and a NULL can leave the answer unknown. DataFusion compares
//! records, in which NULL is a value like any other.

use std::{collections::BTreeMap, ops::ControlFlow};

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator::{self, And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or},
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SetExpr, TableFactor,
    UnaryOperator, Value,
};

use super::{call, parse_query, parts_of};
use crate::{listed::MOST_FIELDS, walk::walk_expressions};

/// The function that stands for a long list of constant rows, until typing makes a set of them.
pub(crate) const LISTED_ROWS: &str = "listed rows";
/// A shorter list is as quick to test row by row.
pub(super) const SHORTEST_SET: usize = 8;

/// The same condition on the fields, if it is one on rows that are written out.
pub(super) fn by_fields(condition: &Expr) -> Option<Expr> {
    match condition {
        Expr::BinaryOp { left, op, right } if fields(left).is_some() => compared(left, op, right),
        Expr::InList { expr, list, negated } if fields(expr).is_some() && !list.is_empty() => {
            let any = as_set(expr, list).or_else(|| {
                let tests = list.iter().map(|row| compared(expr, &Eq, row));
                Some(joined(tests.collect::<Option<_>>()?, &Or))
            });
            let not = |any: Expr| Expr::UnaryOp { op: UnaryOperator::Not, expr: any.into() };
            if *negated { any.map(not) } else { any }
        }
        Expr::Between { expr, negated, low, high } if fields(expr).is_some() => {
            let (above, below, both) = if *negated { (Lt, Gt, Or) } else { (GtEq, LtEq, And) };
            let tests = compared(expr, &above, low).zip(compared(expr, &below, high));
            tests.map(|(above, below)| binary(above, &both, below))
        }
        _ => None,
    }
}

/// A call of [`LISTED_ROWS`], if the list is long and constant. Keys repeat their meters and their times,
/// so each field lists only its distinct constants, which are all that must be planned and typed.
fn as_set(row: &Expr, list: &[Expr]) -> Option<Expr> {
    let values = fields(row).filter(|it| it.len() <= MOST_FIELDS && list.len() >= SHORTEST_SET)?;
    let mut distinct = vec![(BTreeMap::new(), Vec::new()); values.len()];
    let mut codes = String::new();
    for listed in list {
        let items = fields(listed).filter(|it| it.len() == values.len())?;
        for (item, (known, constants)) in items.into_iter().zip(&mut distinct) {
            let code = *known.entry(item).or_insert(constants.len());
            if code == constants.len() {
                constants.push(is_constant(item).then(|| item.clone())?);
            }
            codes.extend([&code.to_string(), " "]);
        }
    }
    let field = |(value, (_, list)): (&Expr, _)| Expr::InList {
        expr: Expr::Nested(value.clone().into()).into(),
        list,
        negated: false,
    };
    let codes = Expr::value(Value::SingleQuotedString(codes));
    Some(call(LISTED_ROWS, values.into_iter().zip(distinct).map(field).chain([codes]).collect()))
}

/// Whether it is a literal, perhaps with a sign or casts, which have become calls by now.
fn is_constant(item: &Expr) -> bool {
    let varies = |part: &Expr| match part {
        Expr::Value(_) | Expr::Nested(_) | Expr::UnaryOp { .. } | Expr::Cast { .. } => false,
        Expr::Function(call) => {
            !["cast", "numeric", "int2", "*"].contains(&&*parts_of(&call.name).concat())
        }
        _ => true,
    };
    let find =
        |part: &Expr| if varies(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk_expressions(item, find).is_continue()
}

/// Writes each `(a, b) [NOT] IN (SELECT …)` that is a conjunct of a `WHERE` with `EXISTS`. There it
/// does not matter whether it is false or unknown.
#[recursive::recursive]
pub(super) fn listed_as_exists(condition: &mut Expr) -> Result<()> {
    let (row, subquery, negated) = match condition {
        Expr::Nested(inner) => return listed_as_exists(inner),
        Expr::BinaryOp { left, op: And, right } => {
            return listed_as_exists(left).and(listed_as_exists(right));
        }
        Expr::InSubquery { expr, subquery, negated } => (fields(expr), subquery, *negated),
        _ => return Ok(()),
    };
    let Some(row) = row.filter(|row| row.len() > 1) else { return Ok(()) };
    let names =
        Vec::from_iter((1..=row.len()).map(|at| Ident::with_quote('"', format!("listed {at}"))));
    let equalities = names
        .iter()
        .zip(row)
        .map(|(name, field)| binary(Expr::Identifier(name.clone()), &Eq, field.clone()));
    let are_equal = joined(equalities.collect(), &And);

    let names = Vec::from_iter(names.iter().map(Ident::to_string)).join(", ");
    let mut matches =
        parse_query(&format!("SELECT 1 FROM (SELECT 1) AS \"listed rows\" ({names})"))?;
    let SetExpr::Select(select) = &mut *matches.body else { unreachable!("it is a SELECT") };
    let TableFactor::Derived { subquery: listed, .. } = &mut select.from[0].relation else {
        unreachable!("it reads a subquery")
    };
    *listed = subquery.clone();
    select.selection = Some(if negated { Expr::IsNotFalse(are_equal.into()) } else { are_equal });
    *condition = Expr::Exists { subquery: matches, negated };
    Ok(())
}

pub(crate) fn fields(row: &Expr) -> Option<Vec<&Expr>> {
    let call = match row {
        Expr::Nested(row) => return fields(row),
        Expr::Function(call) => call,
        _ => return None,
    };
    let FunctionArguments::List(list) = &call.args else { return None };
    let fields = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field),
        _ => None,
    });
    let is_row = matches!(&parts_of(&call.name)[..], [name] if name == "row" || name == "struct");
    fields.collect::<Option<Vec<_>>>().filter(|fields| is_row && !fields.is_empty())
}

fn compared(left: &Expr, op: &BinaryOperator, right: &Expr) -> Option<Expr> {
    let (left, right) = fields(left).zip(fields(right)).filter(|(a, b)| a.len() == b.len())?;
    let test = |at: usize, op: &BinaryOperator| binary(left[at].clone(), op, right[at].clone());
    let all = |op| (0..left.len()).map(|at| test(at, op)).collect();
    let strictly = match op {
        Eq => return Some(joined(all(op), &And)),
        NotEq => return Some(joined(all(op), &Or)),
        Lt | LtEq => Lt,
        Gt | GtEq => Gt,
        _ => return None,
    };
    let last = left.len() - 1;
    Some((0..last).rev().fold(test(last, op), |later, at| {
        binary(test(at, &strictly), &Or, binary(test(at, &Eq), &And, later))
    }))
}

/// `value op ANY (items)`, or else `ALL`, if it is an inequality of rows that are written out. The items of an array
/// are records, so a NULL field equals a NULL and is greater than all else.
pub(super) fn ordered_as_records(
    value: &Expr,
    op: &BinaryOperator,
    is_any: bool,
    items: &[Expr],
) -> Option<Expr> {
    let own = fields(value).filter(|_| matches!(op, Lt | LtEq | Gt | GtEq) && !items.is_empty())?;
    let nested = |field: &Expr| Box::new(Expr::Nested(field.clone().into()));
    let test = |item: &Expr| {
        if matches!(item, Expr::Value(constant) if constant.value == Value::Null) {
            return Some(item.clone());
        }
        let theirs = fields(item).filter(|it| it.len() == own.len())?;
        let (lower, upper) =
            if matches!(op, Lt | LtEq) { (&own, &theirs) } else { (&theirs, &own) };
        let if_all_equal = Expr::value(Value::Boolean(matches!(op, LtEq | GtEq)));
        Some(lower.iter().zip(upper).rev().fold(if_all_equal, |later, (&low, &high)| {
            let by_value = Expr::IsTrue(binary(low.clone(), &Lt, high.clone()).into());
            let by_null = binary(Expr::IsNotNull(nested(low)), &And, Expr::IsNull(nested(high)));
            let is_equal = Expr::IsNotDistinctFrom(nested(low), nested(high));
            binary(binary(by_value, &Or, by_null), &Or, binary(is_equal, &And, later))
        }))
    };
    Some(joined(items.iter().map(test).collect::<Option<_>>()?, if is_any { &Or } else { &And }))
}

/// As a balanced tree, since a long list would make too deep a chain.
pub(super) fn joined(mut tests: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if tests.len() == 1 {
        return tests.remove(0);
    }
    let later = tests.split_off(tests.len() / 2);
    binary(joined(tests, op), op, joined(later, op))
}

fn binary(left: Expr, op: &BinaryOperator, right: Expr) -> Expr {
    let nested = |side: Expr| Box::new(Expr::Nested(side.into()));
    Expr::Nested(Expr::BinaryOp { left: nested(left), op: op.clone(), right: nested(right) }.into())
}
