//! Computes in decimals where PostgreSQL does, and shows the results as doubles.
//!
//! To PostgreSQL, the mean or variance of exact numbers is a `NUMERIC`, and so is a root, power or
//! logarithm of a decimal. Here such a value has the type [`NUMERIC`] while a plan is typed, and so has
//! all that is computed from it and from other exact numbers. Its operators become functions of their
//! own, after which [`erase`](super::erase) leaves only the decimal that it is packed into. An answer
//! gives it as the nearest double.
//!
//! [`uses`](super::uses) says beforehand where a double serves as well.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Column, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Case, Distinct, DistinctOn, Expr, LogicalPlan, Projection, Window, lit,
    },
};
use tallyfold_summary::Statistic;

use super::{
    Typer,
    erase::relabel,
    expr::{evaluate, is_quoted},
    fold, named_as,
};
use crate::{
    aggregate,
    joins::columns_of,
    scalar,
    types::{MOST_DIGITS, NUMERIC, as_shown, digits, erased, holds, is_numeric},
};

/// A function of packed numerics has this before the name of the function that it stands for.
pub(super) const PREFIX: &str = "numeric ";

/// The functions that only hand on or compare their arguments, whatever their type.
const CHOOSING: [&str; 8] = [
    "is_among",
    "cast",
    scalar::NUMERIC_ARRAY,
    "coalesce",
    "nullif",
    "greatest",
    "least",
    "make_array",
];
const SUBSCRIPTS: [&str; 2] = ["array_element", "array_slice"];

/// A call of the function of packed numerics that stands for the one with this name.
fn packed_call(name: &str, arguments: Vec<Expr>) -> Expr {
    fold(scalar::call(&format!("{PREFIX}{name}"), arguments))
}

/// Whether the builtin with this name is a root, a power or a logarithm of numerics.
pub(crate) fn is_costly(name: &str) -> bool {
    name.strip_prefix(PREFIX).is_some_and(|plain| super::uses::COSTLY.contains(&plain))
}

impl Typer<'_> {
    /// A cast from or to a numeric, or an array of them.
    pub(super) fn convert_numeric(
        &self,
        value: Expr,
        from: &DataType,
        to: &DataType,
    ) -> Result<Expr> {
        if let Some(places) = rounded_places(&value).filter(|_| *to == DataType::Utf8) {
            return self.text_with_places(value, places);
        }
        let is_constant = value.as_literal().is_some();
        let converted = match holds(from, is_numeric) {
            true if from.is_nested() && !to.is_nested() || !is_number_or_text(to) => {
                return self.convert(self.shown(value)?, to);
            }
            true => {
                let to = lit(ScalarValue::try_from(to)?);
                packed_call("unpack", vec![relabel(value, &erased(from))?, to])
            }
            false if from.is_null() => self.convert(value, &erased(to))?,
            false if to.is_nested() => {
                let texts = DataType::new_list(DataType::Utf8, true);
                packed_call("pack", vec![self.convert(value, &texts)?])
            }
            false => packed_call("pack", vec![value]),
        };
        // As with any other type, a constant that cannot be converted fails at once.
        let converted = if is_constant { evaluate(&converted)? } else { converted };
        if holds(to, is_numeric) { relabel(converted, to) } else { Ok(converted) }
    }

    /// The text of a numeric with its trailing zeros, unless it is too large for a decimal with so many places.
    fn text_with_places(&self, value: Expr, places: i8) -> Result<Expr> {
        let packed = self.packed(value.clone())?;
        let limit = self.packed(lit(format!("1e{}", MOST_DIGITS as i8 - places)))?;
        let fits = packed_call("abs", vec![packed.clone()]).lt(limit);
        let decimal = self.convert(value, &DataType::Decimal128(MOST_DIGITS, places))?;
        let padded = self.convert(decimal, &DataType::Utf8)?;
        let plain = packed_call("unpack", vec![packed, lit(ScalarValue::Utf8(None))]);
        self.case(Case::new(None, vec![(fits.into(), padded.into())], Some(plain.into())))
    }

    /// The value as a client is given it.
    pub(crate) fn shown(&self, value: Expr) -> Result<Expr> {
        match self.type_of(&value)? {
            own if holds(&own, is_numeric) => self.convert(value, &as_shown(&own)),
            _ => Ok(value),
        }
    }

    /// The two numbers that a numeric is summed as.
    pub(crate) fn split(&self, value: Expr) -> Result<[Expr; 2]> {
        let packed = self.packed(value)?;
        Ok(["head", "tail"].map(|part| packed_call(part, vec![packed.clone()])))
    }

    fn packed(&self, value: Expr) -> Result<Expr> {
        relabel(self.convert(value, &NUMERIC)?, &erased(&NUMERIC))
    }

    /// Makes doubles of the numerics among a call's arguments, unless it only chooses among them.
    pub(super) fn show_unless_chosen(
        &self,
        name: &str,
        arguments: &mut [Expr],
        given: &mut [DataType],
    ) -> Result<()> {
        let wants_texts =
            name.starts_with("concat") || name == "||" && given.contains(&DataType::Utf8);
        for (at, (value, own)) in arguments.iter_mut().zip(given).enumerate() {
            let is_chosen = CHOOSING.contains(&name) || at == 0 && SUBSCRIPTS.contains(&name);
            if wants_texts && rounded_places(value).is_some() {
                *own = DataType::Utf8;
                *value = self.convert(std::mem::take(value), own)?;
            } else if holds(own, is_numeric) && !is_chosen {
                (*value, *own) = (self.shown(std::mem::take(value))?, as_shown(own));
            }
        }
        Ok(())
    }

    /// The call of the function with this name, if it computes in numerics.
    pub(super) fn numeric_call(
        &self,
        name: &str,
        arguments: &[Expr],
        given: &[DataType],
    ) -> Result<Option<Expr>> {
        let is_exact = |at: usize| {
            let own = &given[at];
            is_numeric(own) || digits(own).is_some() || own.is_null() || is_quoted(&arguments[at])
        };
        let has_numeric = given.iter().any(is_numeric);
        // PostgreSQL takes integers alone for doubles, unless it has the function only for `NUMERIC`.
        let has_decimal = given.iter().any(|own| matches!(own, DataType::Decimal128(..)));
        // So many of the arguments are numerics, and the others are counts.
        let numerics = match (name, given.len()) {
            ("+" | "-" | "*" | "/" | "%", 2) if has_numeric => 2,
            ("abs" | "numeric", 1) | ("round" | "trunc" | "floor" | "ceil", 1 | 2)
                if has_numeric =>
            {
                1
            }
            ("width_bucket", 4) if has_numeric => 3,
            ("sign" | "sqrt" | "exp" | "ln" | "log" | "log10", 1) if has_decimal => 1,
            ("power", 2) if has_decimal => 2,
            ("log", 2) => 2,
            _ => 0,
        };
        let are_counts = given[numerics..].iter().all(|own| own.is_integer() || own.is_null());
        if numerics == 0 || !(0..numerics).all(is_exact) || !are_counts {
            return Ok(None);
        }
        let operands =
            arguments.iter().cloned().enumerate().map(|(at, value)| match at < numerics {
                true => self.packed(value),
                false => self.convert(value, &DataType::Int64),
            });
        let mut operands = operands.collect::<Result<Vec<_>>>()?;
        match (name, operands.len()) {
            ("log" | "log10", 1) => operands.insert(0, self.packed(lit(10))?),
            ("round" | "trunc" | "floor" | "ceil", 1) => operands.push(lit(0i64)),
            _ => {}
        }
        let call = packed_call(if name == "log10" { "log" } else { name }, operands);
        match name {
            "numeric" | "width_bucket" => Ok(Some(call)),
            _ => relabel(call, &NUMERIC).map(Some),
        }
    }
}

/// The places to which a numeric has just been rounded, if it has. It keeps no scale itself.
fn rounded_places(value: &Expr) -> Option<i8> {
    let Expr::ScalarFunction(call) = value else { return None };
    match (call.name().strip_prefix(PREFIX), &call.args[..]) {
        (None, [packed, _]) if call.name() == "relabel" => rounded_places(packed),
        (
            Some("round" | "trunc"),
            [_, Expr::Literal(ScalarValue::Int64(Some(places @ 1..=16)), _)],
        ) => Some(*places as i8),
        _ => None,
    }
}

fn is_number_or_text(data_type: &DataType) -> bool {
    holds(data_type, |leaf| leaf.is_numeric() || *leaf == DataType::Utf8)
}

/// The typed plan, with a double for each of its columns that is a numeric.
pub(super) fn shown(plan: LogicalPlan) -> Result<LogicalPlan> {
    let names = plan.schema().clone();
    if !names.fields().iter().any(|field| holds(field.data_type(), is_numeric)) {
        return Ok(plan);
    }
    let converted = |mut columns: Vec<Expr>, input: Arc<LogicalPlan>| -> Result<_> {
        let mut input = Arc::unwrap_or_clone(input);
        for (at, value) in columns.iter_mut().enumerate() {
            *value = std::mem::take(value).unalias_nested().data;
            let twin = format!("\0shown {at}");
            if let Expr::Column(column) = value
                && is_numeric(&Typer::of(input.schema()).type_of(&column.clone().into())?)
                && let Some(wider) = with_double_deviation(&input, column, &twin)?
            {
                input = wider;
                *value = column_named(&input, &twin)?;
            }
            *value = Typer::of(input.schema()).shown(std::mem::take(value))?;
        }
        Ok((named_as(columns, &names), Arc::new(input)))
    };
    // The last `LIMIT` and `ORDER BY` stay where the later passes look for them.
    let (columns, input) = match plan {
        LogicalPlan::Limit(_) => {
            return plan.map_children(|rows| shown(rows).map(Transformed::yes)).data();
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let (columns, input) = converted(on.select_expr, on.input)?;
            let on = DistinctOn::try_new(on.on_expr, columns, on.sort_expr, input)?;
            return Ok(LogicalPlan::Distinct(Distinct::On(on)));
        }
        LogicalPlan::Projection(projection) => converted(projection.expr, projection.input)?,
        other => converted(columns_of(&names), Arc::new(other))?,
    };
    Projection::try_new(columns, input).map(LogicalPlan::Projection)
}

fn column_named(step: &LogicalPlan, name: &str) -> Result<Expr> {
    Ok(step.schema().qualified_field_with_unqualified_name(name)?.into())
}

/// If the column is a standard deviation that is handed on unchanged, the step with its usual double
/// as a further column. That double is the root of a rounded variance, so its last bit may not be the
/// numeric's, and a deviation must be shown alike whether or not the query also computes with it.
#[recursive::recursive]
fn with_double_deviation(
    step: &LogicalPlan,
    column: &Column,
    name: &str,
) -> Result<Option<LogicalPlan>> {
    use LogicalPlan::{Filter, Join, Limit, Sort, SubqueryAlias};
    let Some(at) = step.schema().maybe_index_of_column(column) else { return Ok(None) };
    // The calls of an aggregate or a window are its last columns.
    let with_twin = |calls: &[Expr]| {
        let own = calls.get((at + calls.len()).checked_sub(step.schema().fields().len())?)?;
        let mut twin = own.clone().unalias();
        let function = aggregate::function_in(&mut twin)?;
        let Statistic::Numeric(moment) = *aggregate::statistic_of(function)? else { return None };
        *function = aggregate::named(function.name(), moment.usual())?;
        moment.is_root().then(|| [calls, &[twin.alias(name)]].concat())
    };
    let source = match step {
        LogicalPlan::Aggregate(own) if let Some(calls) = with_twin(&own.aggr_expr) => {
            let wider = Aggregate::try_new(own.input.clone(), own.group_expr.clone(), calls)?;
            return Ok(Some(LogicalPlan::Aggregate(wider)));
        }
        LogicalPlan::Window(own) if let Some(calls) = with_twin(&own.window_expr) => {
            return Ok(Some(LogicalPlan::Window(Window::try_new(calls, own.input.clone())?)));
        }
        LogicalPlan::Projection(own) => own.expr[at].clone().unalias().try_as_col().cloned(),
        SubqueryAlias(own) => Some(own.input.schema().qualified_field(at).into()),
        Filter(_) | Sort(_) | Limit(_) | Join(_) | LogicalPlan::Window(_) => Some(column.clone()),
        _ => None,
    };
    let Some(source) = source else { return Ok(None) };
    let wider = step.clone().map_children(|input| {
        let wider = with_double_deviation(&input, &source, name)?;
        Ok(wider.map_or(Transformed::no(input), Transformed::yes))
    })?;
    match wider.data {
        _ if !wider.transformed => Ok(None),
        LogicalPlan::Projection(Projection { mut expr, input, .. }) => {
            expr.push(column_named(&input, name)?);
            Ok(Some(LogicalPlan::Projection(Projection::try_new(expr, input)?)))
        }
        other => other.recompute_schema().map(Some),
    }
}
