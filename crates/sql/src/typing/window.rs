//! Window functions.

use std::sync::Arc;

use arrow::{compute::kernels::cast_utils::parse_interval_month_day_nano, datatypes::DataType};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        Expr, LogicalPlan, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
        WindowFunctionDefinition,
        expr::{AggregateFunction, WindowFunction, WindowFunctionParams},
        lit,
    },
};
use tallyfold_model::time::SessionZone;

use super::Typer;
use crate::{
    aggregate,
    error::{bad_sql, unsupported},
    scalar,
    types::{TIMESTAMP, is_numeric, type_name},
};

/// The functions of one step must be in the same order, and typing may have changed the keys of some.
pub(crate) fn by_order(window: Window) -> Result<LogicalPlan> {
    let order = |function: &Expr| match function.clone().unalias() {
        Expr::WindowFunction(function) => function.params.order_by,
        _ => Vec::new(),
    };
    let mut runs = window.window_expr.chunk_by(|one, next| order(one) == order(next));
    runs.try_fold(Arc::unwrap_or_clone(window.input), |input, run| {
        Window::try_new(run.to_vec(), Arc::new(input)).map(LogicalPlan::Window)
    })
}

impl Typer<'_> {
    pub(super) fn window(&self, mut window: WindowFunction) -> Result<Expr> {
        let params = &mut window.params;
        if params.distinct {
            return Err(unsupported("\"DISTINCT\" is not supported in a window function"));
        }
        self.arguments(window.fun.name(), &mut params.args)?;
        if let WindowFunctionDefinition::AggregateUDF(function) = &mut window.fun
            && aggregate::statistic_of(function).is_some()
        {
            let (args, filter) = (std::mem::take(&mut params.args), params.filter.take());
            let call =
                AggregateFunction::new_udf(function.clone(), args, false, filter, Vec::new(), None);
            let call = aggregate::resolve(call, self)?;
            (*function, params.args) = (call.func, call.params.args);
        }
        params.order_by.iter_mut().try_for_each(|key| self.sort_key(key))?;
        for key in &mut params.partition_by {
            *key = self.comparable(key.clone())?;
        }
        self.make_space_for_offsets(params)?;
        self.count_peers(params)?;
        self.by_datafusion(Expr::WindowFunction(Box::new(window)))
    }

    fn arguments(&self, name: &str, arguments: &mut [Expr]) -> Result<()> {
        match (name, arguments) {
            ("lag" | "lead" | "nth_value", [_, Expr::Literal(count, _), ..]) if count.is_null() => {
                return Err(unsupported(format!("the count given to \"{name}\" cannot be NULL")));
            }
            ("nth_value", [_, Expr::Literal(ScalarValue::Int32(Some(..=0)), _)]) => {
                return Err(bad_sql("\"nth_value\" counts from 1"));
            }
            ("array_agg", [item]) => super::functions::check_array_item(&self.type_of(item)?)?,
            ("lag" | "lead", [value, _, default]) => {
                let both = self.unified(vec![value.clone(), default.clone()])?;
                (*value, *default) = (both[0].clone(), both[1].clone());
            }
            _ => {}
        }
        Ok(())
    }

    /// DataFusion has no `RANGE` over some types. One without an offset is the same as that many `GROUPS`.
    fn count_peers(&self, params: &mut WindowFunctionParams) -> Result<()> {
        let frame = &mut params.window_frame;
        let (WindowFrameUnits::Range, [key, ..]) = (frame.units, &params.order_by[..]) else {
            return Ok(());
        };
        let own = self.type_of(&key.expr)?;
        if own.is_nested() || matches!(own, DataType::Time64(_) | DataType::Binary) {
            let has_offset =
                |it: &WindowFrameBound| !it.is_unbounded() && *it != WindowFrameBound::CurrentRow;
            if has_offset(&frame.start_bound) || has_offset(&frame.end_bound) {
                let own = type_name(&own);
                return Err(unsupported(format!(
                    "a \"RANGE\" with an offset cannot go by a {own}"
                )));
            }
            frame.units = WindowFrameUnits::Groups;
        }
        Ok(())
    }

    /// A `RANGE` is reckoned in the type of its key, in which `0.25` or `'12 hours'` might be rounded.
    fn make_space_for_offsets(&self, params: &mut WindowFunctionParams) -> Result<()> {
        use WindowFrameBound::{Following, Preceding};
        let frame = &mut params.window_frame;
        let (WindowFrameUnits::Range, [key]) = (frame.units, &mut params.order_by[..]) else {
            return Ok(());
        };
        for bound in [&mut frame.start_bound, &mut frame.end_bound] {
            let (Preceding(ScalarValue::Utf8(Some(offset)))
            | Following(ScalarValue::Utf8(Some(offset)))) = bound
            else {
                continue;
            };
            key.expr = match self.type_of(&key.expr)? {
                own if own.is_temporal() && offset.parse::<f64>().is_ok() => {
                    return Err(bad_sql("a \"RANGE\" of times is given as an interval"));
                }
                own @ (DataType::Date32 | DataType::Timestamp(..)) => {
                    *offset = scalar::plain_interval(offset)?;
                    // `'1 month -29 days' PRECEDING` may reach ahead, to rows that have not come yet.
                    if offset.contains('-') {
                        return Err(unsupported(
                            "no part of a \"RANGE\"'s interval can be negative",
                        ));
                    }
                    let is_local = own == TIMESTAMP && self.session_zone() != SessionZone::UTC;
                    if is_local && !offset.starts_with("0 months 0 days") {
                        return Err(unsupported(
                            "outside UTC, a \"RANGE\" of instants takes no days or months; give it hours, or order by ts::timestamp",
                        ));
                    }
                    Typer::of(self.schema).convert(key.expr.clone(), &TIMESTAMP)?
                }
                own if is_numeric(&own) => {
                    self.call(scalar::call("numeric", vec![key.expr.clone()]))?
                }
                // An integer and its offset might overflow, which would reach to the NULLs.
                DataType::Int32 | DataType::Int64 | DataType::Decimal128(..) => {
                    let wide = lit(ScalarValue::Decimal128(None, 20, 0));
                    self.unified(vec![key.expr.clone(), wide, lit(&*offset)])?.swap_remove(0)
                }
                _ => continue,
            };
        }
        match self.type_of(&key.expr)? {
            DataType::Timestamp(..) => check_intervals(frame),
            _ => Ok(()),
        }
    }
}

/// DataFusion fails on a frame that starts after its end, and takes `'1 day'` to exceed `'36 hours'`.
fn check_intervals(frame: &WindowFrame) -> Result<()> {
    use ScalarValue::Utf8;
    use WindowFrameBound::{Following, Preceding};
    const DAY_NANOS: i128 = 86_400_000_000_000;
    let ((Preceding(Utf8(Some(far))), Preceding(Utf8(Some(near))))
    | (Following(Utf8(Some(near))), Following(Utf8(Some(far))))) =
        (&frame.start_bound, &frame.end_bound)
    else {
        return Ok(());
    };
    let (far, near) = (parse_interval_month_day_nano(far)?, parse_interval_month_day_nano(near)?);
    let months = i128::from(far.months - near.months);
    // No run of so many months has fewer days.
    let days = months / 12 * 365 + (months % 12 * 30 - 2).max(0) + i128::from(far.days - near.days);
    if months < 0 || days * DAY_NANOS + i128::from(far.nanoseconds - near.nanoseconds) < 0 {
        return Err(unsupported("this \"RANGE\" might start after its end"));
    }
    Ok(())
}
