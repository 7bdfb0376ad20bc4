//! Refuses the idiom `ts AT TIME ZONE a AT TIME ZONE b` for a column.
//!
//! In PostgreSQL it takes a `TIMESTAMP` from the one zone to the other, and moves a `TIMESTAMPTZ` the other way. A column
//! here holds instants and does not keep how it was declared, so either answer could be hours off.

use std::sync::{Arc, LazyLock};

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Expr, LogicalPlan, ScalarUDF, expr::ScalarFunction, ident, lit},
};
use tallyfold_model::time::{DAY, Zone};

use super::origins::{CHOOSING, FIRST_HANDED_ON, Origin, Root, alternatives, call_in, origins};
use crate::{error::unsupported, names::FUNCTIONS, state_tables, syntax::LABEL, types::TIMESTAMP};

/// These give a time of the kind that they are given.
const ROUNDING_OR_SHIFTING: [&str; 6] =
    ["date_trunc", "date_bin", "time_bucket", super::GAPFILL, "+", "-"];

/// The function of an `AT TIME ZONE` in the text of a stored view. Only its address tells it from the usual one, so
/// that the view's expressions still equal those of a statement.
pub(crate) static STORED_CONVERSION: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(ScalarUDF::clone(&FUNCTIONS.scalars["timezone"])));

/// Fails if a plan that is not yet typed has the idiom. A view that outlives its rows is passed over, since its
/// history can be read in no other way.
pub(crate) fn check_conversions(plan: &LogicalPlan) -> Result<()> {
    let search = plan.apply_with_subqueries(|step| {
        if state_tables::is_mark(step) {
            return Ok(TreeNodeRecursion::Jump);
        }
        step.apply_expressions(|value| {
            value.apply(|node| match conversion(node) {
                Some((zone, time)) if is_in_other_zone(time, zone, is_stored(node), &step.inputs(), Root::of(plan)) => {
                    Err(unsupported(
                        "a column holds instants, also if it is a TIMESTAMP, so \"AT TIME ZONE\" with one zone and then \
                         another would convert it the wrong way for one of the two types; convert it once for its local time, or first cast it \
                         to TIMESTAMP or TIMESTAMPTZ",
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

fn is_stored(conversion: &Expr) -> bool {
    matches!(conversion, Expr::ScalarFunction(call) if Arc::ptr_eq(&call.func, &STORED_CONVERSION))
}

/// Whether the time may stem from a column that has been converted to another zone than this one. In a stored view
/// only UTC counts as that other zone, since version 12 took and answered the rest.
fn is_in_other_zone(
    time: &Expr,
    zone: &Expr,
    is_stored: bool,
    inputs: &[&LogicalPlan],
    root: Root,
) -> bool {
    stems_from(time, inputs, root, &|origin, root| {
        let Origin::Computed(value, input) = origin else { return false };
        conversion(value).is_some_and(|(first, time)| {
            stems_from(time, input.as_slice(), root, &is_column_of_times) && {
                let first = plain_zone(first, input.as_slice());
                first != plain_zone(zone, inputs) && (!is_stored || first == lit("utc"))
            }
        })
    })
}

/// A zone in a form that is equal for its usual spellings, and for a column under any of its aliases.
#[recursive::recursive]
fn plain_zone(zone: &Expr, inputs: &[&LogicalPlan]) -> Expr {
    let origins_of = |column| {
        inputs.iter().find_map(|step| origins(step, step.schema().maybe_index_of_column(column)?))
    };
    match (zone, call_in(zone)) {
        (Expr::Literal(constant, _), _) if is_utc(constant) => lit("utc"),
        (Expr::Literal(ScalarValue::Utf8(Some(name)), _), _) => lit(name.to_lowercase()),
        (Expr::Alias(alias), _) => plain_zone(&alias.expr, inputs),
        (Expr::Column(column) | Expr::OuterReferenceColumn(_, column), _) => {
            match origins_of(column).as_deref() {
                Some([Origin::Computed(value, input)]) => plain_zone(value, input.as_slice()),
                Some([Origin::Scanned(scan, at)]) => ident(scan.projected_schema.field(*at).name()),
                _ => ident(&column.name),
            }
        }
        (_, Some(("cast" | LABEL, [inner, ..]))) => plain_zone(inner, inputs),
        _ => {
            let plain =
                zone.clone().map_children(|part| Ok(Transformed::yes(plain_zone(&part, inputs))));
            plain.map_or_else(|_| zone.clone(), |it| it.data)
        }
    }
}

fn is_utc(zone: &ScalarValue) -> bool {
    let winter_and_summer = [20_000 * DAY + 90 * DAY, 20_000 * DAY + 270 * DAY];
    match zone {
        ScalarValue::IntervalMonthDayNano(Some(east)) => east.nanoseconds == 0,
        name => name.try_as_str().flatten().and_then(Zone::named).is_some_and(|zone| {
            winter_and_summer.into_iter().all(|time| zone.wall_clock_at(time) == Some(time))
        }),
    }
}

fn is_column_of_times(origin: &Origin, _: Root) -> bool {
    matches!(origin, Origin::Scanned(scan, at) if *scan.projected_schema.field(*at).data_type() == TIMESTAMP)
}

type Test<'a> = &'a dyn Fn(&Origin, Root) -> bool;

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
