//! Refuses the idiom `ts AT TIME ZONE 'UTC' AT TIME ZONE z` for a column.
//!
//! In PostgreSQL it gives the local time of a `TIMESTAMP`, and moves a `TIMESTAMPTZ` the other way. A column
//! here holds instants and does not keep how it was declared, so either answer could be hours off.

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Expr, LogicalPlan, expr::ScalarFunction},
};
use tallyfold_model::time::{DAY, Zone};

use super::origins::{CHOOSING, FIRST_HANDED_ON, Origin, Root, alternatives, call_in, origins};
use crate::{error::unsupported, state_tables, syntax::LABEL, types::TIMESTAMP};

/// These give a time of the kind that they are given.
const ROUNDING_OR_SHIFTING: [&str; 6] =
    ["date_trunc", "date_bin", "time_bucket", super::GAPFILL, "+", "-"];

/// Fails if a plan that is not yet typed has the idiom. A view that outlives its rows is passed over, since its
/// history can be read in no other way.
pub(crate) fn check_conversions(plan: &LogicalPlan) -> Result<()> {
    let search = plan.apply_with_subqueries(|step| {
        if state_tables::is_mark(step) {
            return Ok(TreeNodeRecursion::Jump);
        }
        step.apply_expressions(|value| {
            value.apply(|node| match conversion(node) {
                Some((zone, time)) if !is_utc(zone) && stems_from(time, &step.inputs(), Root::of(plan), is_in_utc) => {
                    Err(unsupported(
                        "a column holds instants, also if it is a TIMESTAMP, so \"AT TIME ZONE\" 'UTC' and then \
                         another zone would convert it the wrong way; leave out the first for its local time, \
                         or cast the column to TIMESTAMPTZ to move it",
                    ))
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    });
    search.map(drop)
}

/// The zone and the time of an `AT TIME ZONE`.
fn conversion(value: &Expr) -> Option<(&Expr, &Expr)> {
    match value {
        Expr::ScalarFunction(ScalarFunction { func, args }) if func.name() == "timezone" => {
            args.first().zip(args.get(1))
        }
        _ => None,
    }
}

fn is_utc(zone: &Expr) -> bool {
    let winter_and_summer = [20_000 * DAY + 90 * DAY, 20_000 * DAY + 270 * DAY];
    match zone {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(east)), _) => east.nanoseconds == 0,
        Expr::Literal(name, _) => {
            name.try_as_str().flatten().and_then(Zone::named).is_some_and(|zone| {
                winter_and_summer.into_iter().all(|time| zone.wall_clock_at(time) == Some(time))
            })
        }
        _ => matches!(call_in(zone), Some(("cast" | LABEL, [inner, ..])) if is_utc(inner)),
    }
}

/// Whether it is a column `AT TIME ZONE 'UTC'`.
fn is_in_utc(origin: &Origin, root: Root) -> bool {
    let Origin::Computed(value, input) = origin else { return false };
    conversion(value).is_some_and(|(zone, time)| {
        is_utc(zone) && stems_from(time, input.as_slice(), root, is_column_of_times)
    })
}

fn is_column_of_times(origin: &Origin, _: Root) -> bool {
    matches!(origin, Origin::Scanned(scan, at) if *scan.projected_schema.field(*at).data_type() == TIMESTAMP)
}

type Test = fn(&Origin, Root) -> bool;

/// Whether a time over the rows of some steps may have its kind from an origin that passes a test.
#[recursive::recursive]
fn stems_from(time: &Expr, inputs: &[&LogicalPlan], root: Root, test: Test) -> bool {
    let of_column = |step: &LogicalPlan, at, root: Root| {
        origins(step, at).into_iter().flatten().any(|origin| match origin {
            Origin::Scanned(..) => test(&origin, root),
            Origin::Computed(value, input) => stems_from(value, input.as_slice(), root, test),
        })
    };
    let parts = match (time, call_in(time)) {
        (Expr::Column(column), _) => {
            let position = |step: &LogicalPlan| step.schema().maybe_index_of_column(column);
            return inputs
                .iter()
                .any(|step| position(step).is_some_and(|at| of_column(step, at, root)));
        }
        (Expr::OuterReferenceColumn(_, column), _) => {
            return root.judge_outer(column, of_column) == Some(true);
        }
        (Expr::ScalarSubquery(inner), _) => return of_column(&inner.subquery, 0, root),
        (_, Some((name, [first, ..]))) if FIRST_HANDED_ON.contains(&name) => vec![first],
        (_, Some((name, all)))
            if CHOOSING.contains(&name) || ROUNDING_OR_SHIFTING.contains(&name) =>
        {
            all.iter().collect()
        }
        _ => alternatives(time),
    };
    inputs.iter().any(|&input| test(&Origin::Computed(time, Some(input)), root))
        || parts.into_iter().any(|part| stems_from(part, inputs, root, test))
}
