//! Comparisons.
//!
//! A column compared with a constant stays bare and on the left, and the constant takes the
//! column's type. Skipping batches and choosing a rollup look for just that form.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{ScalarValue, tree_node::TreeNode},
    error::Result,
    logical_expr::{
        Between, Expr, LogicalPlan, Operator, Projection, binary_expr, cast,
        expr::{InList, InSubquery},
        lit,
    },
};
use tallyfold_model::{TimeSpan, time::SessionZone};
use tallyfold_summary::{Numeric, Rounding};

use super::{Typer, expr::is_quoted, fold, guarded_logic};
use crate::{
    error::unsupported,
    scalar,
    types::{MOST_DIGITS, TIMESTAMP, digits, is_numeric},
};

/// A longer list of one value's constants is sent as a set, since each would weigh as an expression.
const LONGEST_PLAIN_LIST: usize = 16_384;

pub(super) fn compares(op: Operator) -> bool {
    use Operator::*;
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

/// The greatest value of a type that is not above the constant, and whether the two are equal.
fn at_or_below(constant: &Expr, to: &DataType) -> Option<(Expr, bool)> {
    let (value, scale) = match *constant.as_literal()? {
        ScalarValue::TimestampMicrosecond(Some(micros), _) if *to == DataType::Date32 => {
            let day = ScalarValue::Date32(Some(micros.div_euclid(TimeSpan::MICROS_PER_DAY) as i32));
            return Some((lit(day), micros % TimeSpan::MICROS_PER_DAY == 0));
        }
        ScalarValue::Int32(Some(value)) => (value.into(), 0),
        ScalarValue::Int64(Some(value)) => (value.into(), 0),
        ref numeric @ ScalarValue::Decimal128(Some(packed), ..)
            if is_numeric(&numeric.data_type()) =>
        {
            let (exact, places) = (Numeric::from_packed(packed), digits(to)?.1);
            let below = exact.round(places, Rounding::Down)?;
            // One more place tells whether the constant lies between two values of the type.
            (below.to_units(places)?.checked_mul(10)? + i128::from(below != exact), places + 1)
        }
        ScalarValue::Decimal128(Some(value), _, scale) => (value, i32::from(scale)),
        _ => return None,
    };
    let shift = digits(to)?.1 - scale;
    let (below, is_equal) = match scalar::power_of_ten(-shift) {
        Some(unit) => (value.div_euclid(unit), value % unit == 0),
        None => (scalar::rescale(value, shift)?, true),
    };
    let below = match *to {
        DataType::Int32 => ScalarValue::Int32(Some(below.try_into().ok()?)),
        DataType::Decimal128(precision, scale) => {
            let fits = below.abs() < scalar::power_of_ten(precision.into())?;
            ScalarValue::Decimal128(Some(fits.then_some(below)?), precision, scale)
        }
        _ => ScalarValue::Int64(Some(below.try_into().ok()?)),
    };
    Some((lit(below), is_equal))
}

/// The same test, with `=` for each item that is no literal. DataFusion tries a list on no rows, and
/// takes an item for a constant if it then gives one value, as a `CASE` does.
pub(super) fn with_only_literals(among: InList) -> Expr {
    if among.list.iter().all(|item| item.as_literal().is_some()) {
        return Expr::InList(among);
    }
    let InList { expr: value, list, negated } = among;
    let (literals, computed): (Vec<_>, _) =
        list.into_iter().partition(|it| it.as_literal().is_some());
    let listed = (!literals.is_empty()).then(|| fold(value.clone().in_list(literals, false)));
    let compared = computed.into_iter().map(|item| (*value).clone().eq(item));
    let any = any_of(listed.into_iter().chain(compared).collect());
    if negated { !any } else { any }
}

/// The `OR` of at least one test.
pub(super) fn any_of(tests: Vec<Expr>) -> Expr {
    joined(tests, Operator::Or)
}

/// The same for `AND` too. It is a balanced tree, since a long list would make too deep a chain.
pub(super) fn joined(mut tests: Vec<Expr>, op: Operator) -> Expr {
    if tests.len() == 1 {
        return tests.remove(0);
    }
    let later = tests.split_off(tests.len() / 2);
    fold(guarded_logic(joined(tests, op), op, joined(later, op)))
}

impl Typer<'_> {
    /// As [`at_or_below`], which knows only the days of UTC.
    fn at_or_below(&self, constant: &Expr, to: &DataType) -> Option<(Expr, bool)> {
        let is_instant = constant.as_literal()?.data_type() == TIMESTAMP;
        at_or_below(constant, to).filter(|_| !is_instant || self.session_zone() == SessionZone::UTC)
    }

    pub(super) fn compare(&self, left: Expr, op: Operator, right: Expr) -> Result<Expr> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let reads_rows = |side: &Expr| side.exists(|node| Ok(matches!(node, Expr::Column(_))));
        if !reads_rows(&left)? && reads_rows(&right)? {
            return self.compare(right, op.swap().unwrap_or(op), left);
        }
        let mut both = [left, right];
        self.read_decimals(&mut both);
        let [left, right] = both;
        let own = self.type_of(&left)?;
        // Arrow puts a NULL inside them first, and PostgreSQL last.
        if own.is_nested() && matches!(op, Gt | GtEq | Lt | LtEq) {
            return Err(unsupported(format!("\"{op}\" does not take arrays or records")));
        }
        Ok(match (self.at_or_below(&right, &own), op) {
            // DataFusion makes a join of a subquery only if it can see the column through the cast.
            _ if right.contains_outer()
                && own == DataType::Int32
                && self.type_of(&right)? == DataType::Int64 =>
            {
                binary_expr(cast(left, DataType::Int64), op, right)
            }
            (Some((same, true)), _) => binary_expr(left, op, same),
            (Some((below, false)), Gt | GtEq) => left.gt(below),
            (Some((below, false)), Lt | LtEq) => left.lt_eq(below),
            _ => {
                let both = self.measured(vec![left, right])?;
                binary_expr(both[0].clone(), op, both[1].clone())
            }
        })
    }

    /// The values in one type that holds them all, and that Arrow orders as PostgreSQL does.
    fn measured(&self, values: Vec<Expr>) -> Result<Vec<Expr>> {
        let mut shared = self.shared_type(&values)?;
        if let DataType::Decimal128(MOST_DIGITS, scale @ 0..) = shared {
            let space = i32::from(MOST_DIGITS) - i32::from(scale);
            let is_wider = |value| {
                self.type_of(value).is_ok_and(|own| digits(&own).is_some_and(|own| own.0 > space))
            };
            if values.iter().any(is_wider) {
                shared = DataType::Decimal256(2 * MOST_DIGITS, scale);
            }
        }
        let measure = |value| match self.convert(value, &shared)? {
            // DataFusion compares the two zeros of a plain column as equal, so that stays bare.
            column @ (Expr::Column(_) | Expr::OuterReferenceColumn(..))
                if shared == DataType::Float64 =>
            {
                Ok(column)
            }
            other => self.comparable(other),
        };
        values.into_iter().map(measure).collect()
    }

    pub(super) fn between(&self, between: Between) -> Result<Expr> {
        let Between { expr, negated, low, high } = between;
        let above = fold(self.compare(*expr.clone(), Operator::GtEq, *low)?);
        let within = fold(above.and(fold(self.compare(*expr, Operator::LtEq, *high)?)));
        Ok(if negated { !within } else { within })
    }

    /// As in PostgreSQL, the items that read no column share one type with the value, and each other
    /// item is compared with it by itself.
    pub(super) fn in_list(&self, InList { expr, list, negated }: InList) -> Result<Expr> {
        let (varying, constants): (Vec<_>, _) = list.into_iter().partition(Expr::any_column_refs);
        if varying.is_empty() {
            return self.among_constants(*expr, constants, negated);
        }
        let mut tests = Vec::new();
        if !constants.is_empty() {
            tests.push(fold(self.among_constants(*expr.clone(), constants, false)?));
        }
        for item in varying {
            tests.push(self.compare(*expr.clone(), Operator::Eq, item)?);
        }
        Ok(if negated { !any_of(tests) } else { any_of(tests) })
    }

    fn among_constants(&self, value: Expr, constants: Vec<Expr>, negated: bool) -> Result<Expr> {
        let mut list = self.comparable_list([value].into_iter().chain(constants).collect())?;
        let value = list.remove(0);
        if list.len() <= LONGEST_PLAIN_LIST {
            return Ok(with_only_literals(InList::new(value.into(), list, negated)));
        }
        let is_among = self.among_rows(vec![value], list.iter().map(|item| vec![item]))?;
        Ok(if negated { !is_among } else { is_among })
    }

    /// A value and the constants after it, in a form whose bits are equal whenever they are.
    pub(super) fn comparable_list(&self, mut values: Vec<Expr>) -> Result<Vec<Expr>> {
        self.read_decimals(&mut values);
        let (own, shared) = (self.type_of(&values[0])?, self.shared_type(&values)?);
        let narrowed = |value: Expr| {
            let value = if is_quoted(&value) { self.convert(value, &shared)? } else { value };
            Ok(match self.at_or_below(&value, &own) {
                Some((same, true)) => same,
                _ => value,
            })
        };
        let list = self.measured(values.into_iter().map(narrowed).collect::<Result<_>>()?)?;
        list.into_iter().map(|value| self.comparable(value)).collect()
    }

    pub(super) fn in_subquery(&self, mut among: InSubquery) -> Result<Expr> {
        let rows = among.subquery.subquery.clone();
        let listed = Expr::from(rows.schema().qualified_field(0));
        let theirs = Typer { schema: rows.schema(), clock: self.clock };
        let sample = Expr::Literal(ScalarValue::Null, None);
        let sample = scalar::cast(sample, &crate::types::canonical(&theirs.type_of(&listed)?))?;
        let mut both = [*among.expr, sample];
        self.read_decimals(&mut both);
        let shared = self.shared_type(&both)?;
        let [value, _] = both;
        let converted = theirs.hashable(theirs.convert(listed.clone(), &shared)?)?;
        if converted != listed {
            among.subquery.subquery =
                Arc::new(LogicalPlan::Projection(Projection::try_new(vec![converted], rows)?));
        }
        among.expr = Box::new(self.comparable(self.convert(value, &shared)?)?);
        Ok(Expr::InSubquery(among))
    }
}
