//! Comparisons of rows, as in `(a, b) NOT IN ((1, 2), (3, 4))`.
//!
//! SQL compares them field by field, and a NULL can leave the answer unknown. DataFusion compares
//! records, in which NULL is a value like any other.

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator::{self, And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or},
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SetExpr, TableFactor,
    UnaryOperator,
};

use super::{parse_query, parts_of};

/// The same condition on the fields, if it is one on rows that are written out.
pub(super) fn by_fields(condition: &Expr) -> Option<Expr> {
    match condition {
        Expr::BinaryOp { left, op, right } if fields(left).is_some() => compared(left, op, right),
        Expr::InList { expr, list, negated } if fields(expr).is_some() && !list.is_empty() => {
            let tests = list.iter().map(|row| compared(expr, &Eq, row)).collect::<Option<_>>();
            let any = tests.map(|tests| joined(tests, &Or));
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

pub(super) fn fields(row: &Expr) -> Option<Vec<&Expr>> {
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

/// As a balanced tree, since a long list would make too deep a chain.
fn joined(mut tests: Vec<Expr>, op: &BinaryOperator) -> Expr {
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
