//! TimescaleDB's `time_bucket_gapfill`, `locf` and `interpolate`, as ordinary steps above an aggregate.
//!
//! The groups are made by `time_bucket`, on the workers. The gateway sorts them, so that each knows its key's next.
//! A group is then unnested over the buckets up to that one, and a key's first over those before it too. So the filled
//! rows are neither sorted nor kept, and `HAVING` and all later steps take them for the aggregate's own.

mod marks;
mod range;

use arrow::datatypes::DataType::{self, Float64};
use datafusion::{
    common::{Column, UnnestOptions},
    error::{DataFusionError, Result},
    logical_expr::{
        Aggregate, Case, Expr, ExprFunctionExt, JoinType, LogicalPlan, LogicalPlanBuilder,
        Operator, Projection, Unnest, Window, binary_expr, expr::ScalarFunction, ident, lit,
    },
};

pub(super) use self::marks::marked;
use self::range::kind_of;
use super::{Typer, origins::call_in, relabel, renamed};
use crate::{
    Clock,
    error::{bad_sql, unsupported},
    joins::{columns_of, is_correlated},
    names::FUNCTIONS,
    scalar,
    types::{MOST_DIGITS, NUMERIC, TIMESTAMP, digits},
};

pub(crate) const GAPFILL: &str = "time_bucket_gapfill";
pub(crate) const GAP_FUNCTIONS: [&str; 3] = [GAPFILL, "locf", "interpolate"];
/// The hidden columns of the range, which is joined to each group.
const RANGE: [&str; 4] = ["\0gap width", "\0gap first", "\0gap last", "\0gap zone"];
/// It is NULL in the row that stands in where a query without other keys has no group.
const IS_GROUP: &str = "\0gap is group";
/// The bucket of a filled row, in microseconds.
const STEP: &str = "\0gap step";
/// The type of a line between integers, which a double could not all hold.
const LINE_OF_INTEGERS: DataType = DataType::Decimal128(MOST_DIGITS, 10);

fn call_of<'a>(value: &'a Expr, names: &[&str]) -> Option<&'a ScalarFunction> {
    match value {
        Expr::Alias(named) => call_of(&named.expr, names),
        Expr::ScalarFunction(call) if names.contains(&call.name()) => Some(call),
        _ => None,
    }
}

pub(super) fn misplaced(call: &Expr) -> DataFusionError {
    unsupported(format!(
        "\"{}\" stands only among the columns of a query that groups by one {GAPFILL}, without grouping sets, \
         and takes no locf, interpolate or window function",
        call_in(call).map_or(GAPFILL, |it| it.0)
    ))
}

/// The position of the column whose gaps an aggregate fills. Typing refuses any further one.
fn bucket_in(aggregate: &Aggregate) -> Option<usize> {
    let key = aggregate.group_expr.iter().find(|key| call_of(key, &[GAPFILL]).is_some())?;
    aggregate.schema.index_of_column_by_name(None, &key.qualified_name().1)
}

fn with_columns(rows: LogicalPlan, more: Vec<Expr>) -> Result<LogicalPlan> {
    let columns = [columns_of(rows.schema()), more].concat();
    Projection::try_new(columns, rows.into()).map(LogicalPlan::Projection)
}

/// Which of an aggregate's first columns are its keys, and which of those is the bucket.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    count: usize,
    bucket: usize,
}

impl Keys {
    /// Those of an aggregate that fills gaps, or of the [projection](marks) above one, before either is typed.
    pub(super) fn of(step: &LogicalPlan) -> Option<Self> {
        let groups = if let LogicalPlan::Projection(all) = step { &all.input } else { step };
        let LogicalPlan::Aggregate(aggregate) = groups else { return None };
        let count = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
        Some(Self { count, bucket: bucket_in(aggregate)? })
    }

    /// Makes the aggregate, whose input is typed, one by `time_bucket`. Gives the range as one row.
    pub(super) fn take_range(
        self,
        groups: &mut Aggregate,
        clock: Option<Clock>,
    ) -> Result<LogicalPlan> {
        groups.group_expr = super::listed_keys(&groups.group_expr)?;
        let (key, typer) =
            (&mut groups.group_expr[self.bucket], Typer { schema: groups.input.schema(), clock });
        let (bucket, range) =
            typer.range(call_in(&key.clone().unalias()).unwrap_or_default().1.into())?;
        *key = bucket.alias(key.qualified_name().1);
        let varies =
            || unsupported(format!("only the time of \"{GAPFILL}\" can differ from row to row"));
        if range.iter().any(Expr::any_column_refs) {
            return Err(varies());
        }
        let named = range.into_iter().zip(RANGE).map(|(value, name)| value.alias(name));
        let range = with_columns(LogicalPlanBuilder::empty(true).build()?, named.collect())?;
        if is_correlated(&range) { Err(varies()) } else { Ok(range) }
    }

    /// The typed groups, each with the range.
    pub(super) fn with_range(self, groups: LogicalPlan, range: LogicalPlan) -> Result<LogicalPlan> {
        let groups = with_columns(groups, vec![lit(true).alias(IS_GROUP)])?;
        let kind = if self.count == 1 { JoinType::Left } else { JoinType::Inner };
        LogicalPlanBuilder::from(range).join_on(groups, kind, [lit(true)])?.build()
    }

    /// The typed steps that stand for the projection, whose input is [those](Self::with_range).
    pub(super) fn filled(self, all: Projection, clock: Option<Clock>) -> Result<LogicalPlan> {
        let typer = Typer { schema: all.input.schema(), clock };
        let mut outputs = Vec::from_iter(all.expr.into_iter().map(Expr::unalias));
        let bucket_type = typer.type_of(&outputs[self.bucket])?;
        let kind = kind_of(&bucket_type);
        let own = relabel(typer.convert(outputs[self.bucket].clone(), &kind)?, &TIMESTAMP)?;
        let mut keys = outputs[..self.count].to_vec();
        keys.remove(self.bucket);

        let hidden = |what: &str, at: usize| format!("\0gap {what} {at}");
        let (since, mut values) = (ident(hidden("value", 0)), vec![own.alias(hidden("value", 0))]);
        let mut neighbours = vec![("lag", 0), ("lead", 0)];
        let (previous, until) = (ident(hidden("lag", 0)), ident(hidden("lead", 0)));
        let is_own = binary_expr(ident(STEP), Operator::IsNotDistinctFrom, since.clone());
        for output in &mut outputs[self.count..] {
            let Expr::ScalarFunction(call) = output else {
                *output = case(is_own.clone(), output.clone(), None);
                continue;
            };
            let (value, at) = (typer.typed(call.args[0].clone())?, values.len());
            let last = ident(hidden("value", at));
            let (at_group, after_group) = if call.name() == "locf" {
                (last.clone(), last)
            } else {
                neighbours.push(("lead", at));
                let ends = [last, ident(hidden("lead", at))];
                line(&typer.type_of(&value)?, ends, [&since, &until])?
            };
            let filled = case(ident(STEP).gt(since.clone()), after_group, None);
            *output = case(is_own.clone(), at_group, Some(filled));
            values.push(value.alias(hidden("value", at)));
        }

        let groups = with_columns(LogicalPlan::clone(&all.input), values)?;
        let typer = Typer { schema: groups.schema(), clock };
        let calls = neighbours.into_iter().map(|(function, at)| {
            let call = FUNCTIONS.windows[function].call(vec![ident(hidden("value", at))]);
            let call =
                call.partition_by(keys.clone()).order_by(vec![since.clone().sort(true, false)]);
            Ok(typer.typed(call.build()?)?.alias(hidden(function, at)))
        });
        let runs = Window::try_new(calls.collect::<Result<_>>()?, groups.into())?;
        let operands =
            RANGE.map(ident).into_iter().chain([previous, since, until, ident(IS_GROUP)]);
        let steps = scalar::gap_buckets(operands.collect()).alias(STEP);
        let runs = with_columns(LogicalPlan::Window(runs), vec![steps])?;
        let rows =
            Unnest::try_new(runs.into(), vec![Column::from_name(STEP)], UnnestOptions::new())?;

        let typer = Typer { schema: &rows.schema, clock };
        let mut outputs =
            outputs.into_iter().map(|it| typer.typed(it)).collect::<Result<Vec<_>>>()?;
        outputs[self.bucket] = typer.convert(relabel(ident(STEP), &kind)?, &bucket_type)?;
        renamed(outputs, LogicalPlan::Unnest(rows).into(), &all.schema)
    }
}

fn case(condition: Expr, value: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case(Case::new(None, vec![(condition.into(), value.into())], otherwise.map(Box::new)))
}

/// The line between the values of two groups at their times: at the first group, and at a [`STEP`] after it.
fn line(
    own: &DataType,
    [last, next]: [Expr; 2],
    [since, until]: [&Expr; 2],
) -> Result<(Expr, Expr)> {
    let (within, shown) = match digits(own) {
        Some((_, 0)) => (NUMERIC, LINE_OF_INTEGERS),
        _ if own.is_numeric() || own.is_null() => (Float64, Float64),
        _ => return Err(bad_sql("\"interpolate\" takes a number")),
    };
    let apply = |name, left, right| scalar::call(name, vec![left, right]);
    let epoch = |time: &Expr| apply("extract", time.clone(), lit("epoch"));
    let elapsed = |time: &Expr| scalar::cast(apply("-", epoch(time), epoch(since)), &within);
    let (low, high) = (scalar::cast(last.clone(), &within)?, scalar::cast(next, &within)?);
    let rise = apply("*", apply("-", high, low.clone()), elapsed(&ident(STEP))?);
    let between = apply("+", low, apply("/", rise, elapsed(until)?));
    Ok((scalar::cast(last, &shown)?, scalar::cast(between, &shown)?))
}
