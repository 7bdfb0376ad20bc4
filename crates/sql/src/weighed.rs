//! Makes an expression pay for its values out of the [`Room`].
//!
//! This is the last thing done to an expression before it runs, be it in a constant, in a scan or at
//! the gateway. Each call is wrapped in one that works out from the arguments how large the result
//! could be. That is only a rough bound, so a call that could be large is made on fewer rows at a
//! time, and is refused only if one row's bound, or the real result, does not fit.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{
        Column, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
        ScalarUDFImpl, Signature, expr_rewriter::NamePreserver,
    },
};

use crate::{
    room::{MODEST_BYTES, Room, is_fixed, total_bytes, widest_bytes},
    scalar,
};

/// Copied to every row, such a constant costs little more than a number.
const NARROW_BYTES: usize = 32;
/// Rows are parted again and again, so that one large value does not slow all the others.
const MOST_PARTS: usize = 16;

/// The plan with all of its expressions weighed.
pub(crate) fn weighed_plan(plan: LogicalPlan, room: &Arc<Room>) -> Result<LogicalPlan> {
    let each = |step: LogicalPlan| {
        let names = NamePreserver::new(&step);
        let keeps_names = !matches!(step, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
        let mut passed_on = BTreeSet::new();
        step.map_expressions(|expr| {
            let name = keeps_names.then(|| names.save(&expr));
            let expr = weighed(expr, room, &mut passed_on)?;
            Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
        })
    };
    plan.transform_up_with_subqueries(each).data()
}

/// `passed_on` is the columns that this expression's step has already given as they are.
pub(crate) fn weighed(
    expr: Expr,
    room: &Arc<Room>,
    passed_on: &mut BTreeSet<Column>,
) -> Result<Expr> {
    let paid_for = |function: Option<Arc<ScalarUDF>>, arguments| {
        ScalarUDF::from(Weighed { function, room: room.clone() }).call(arguments)
    };
    // For a value that stands where it will be given to every row.
    let mut spread = |value: Expr| match &value {
        Expr::Literal(constant, _) if !is_wide(constant) => value,
        // The copying is then done here, where it is counted.
        Expr::Literal(..) | Expr::ScalarSubquery(_) => paid_for(None, vec![value]),
        // It is free for now, but the next step will copy it once for each of its names.
        Expr::Column(column) if !passed_on.insert(column.clone()) => paid_for(None, vec![value]),
        _ => value,
    };
    let inner = expr.transform_up(|node| {
        Ok(Transformed::yes(match node {
            Expr::ScalarFunction(call) => paid_for(Some(call.func), call.args),
            node @ Expr::Case(_) => {
                paid_for(None, vec![node.map_children(|it| Ok(Transformed::yes(spread(it))))?.data])
            }
            node @ Expr::Alias(_) => node.map_children(|it| Ok(Transformed::yes(spread(it))))?.data,
            Expr::AggregateFunction(mut call) => {
                for value in call.params.args.iter_mut().take(1) {
                    *value = spread(std::mem::take(value));
                }
                Expr::AggregateFunction(call)
            }
            other => other,
        }))
    });
    Ok(spread(inner.data()?))
}

fn is_wide(constant: &ScalarValue) -> bool {
    !is_fixed(&constant.data_type()) && constant_bytes(constant) > NARROW_BYTES
}

pub(crate) fn constant_bytes(constant: &ScalarValue) -> usize {
    match constant.try_as_str() {
        Some(text) => text.map_or(0, str::len),
        None => constant.to_array().map_or(0, |one| total_bytes(&one)),
    }
}

/// Within a small factor, the most that a call on so many rows takes.
fn most_bytes(name: &str, arguments: &[ColumnarValue], rows: usize) -> usize {
    let widest = |argument: &ColumnarValue| match argument {
        ColumnarValue::Array(values) => widest_bytes(values),
        ColumnarValue::Scalar(constant) => constant_bytes(constant),
    };
    let added_to_each = match (name, arguments) {
        ("repeat" | "lpad" | "rpad", [text, ColumnarValue::Scalar(count), ..]) => {
            let count = if let ScalarValue::Int64(Some(n @ 0..)) = count { *n as usize } else { 0 };
            count.saturating_mul(if name == "repeat" { widest(text) } else { 1 })
        }
        ("replace" | "regexp_replace" | "array_to_string" | "concat_ws", [first, rest @ ..]) => {
            widest(first).saturating_mul(rest.iter().map(|it| widest(it).max(1)).sum())
        }
        _ => 0,
    };
    let given = arguments.iter().map(|argument| match argument {
        ColumnarValue::Array(values) => total_bytes(values),
        ColumnarValue::Scalar(constant) => constant_bytes(constant) * rows,
    });
    added_to_each.saturating_mul(rows).saturating_add(given.sum())
}

/// A function whose results are paid for. With none, it passes its one argument on.
#[derive(Debug)]
struct Weighed {
    function: Option<Arc<ScalarUDF>>,
    room: Arc<Room>,
}

impl Weighed {
    /// Makes the call, on a part of the rows at a time if its result could be large.
    fn call(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { call.number_rows };
        let bytes = most_bytes(function.name(), &call.args, rows);
        if bytes <= MODEST_BYTES || rows <= 1 {
            let _claim = self.room.claim(bytes)?;
            return function.invoke_with_args(ScalarFunctionArgs { number_rows: rows, ..call });
        }
        let part_rows = rows.div_ceil(bytes.div_ceil(MODEST_BYTES).min(MOST_PARTS));
        let mut parts: Vec<ArrayRef> = Vec::new();
        for start in (0..rows).step_by(part_rows) {
            let mut part = call.clone();
            part.number_rows = part_rows.min(rows - start);
            for argument in &mut part.args {
                if let ColumnarValue::Array(values) = argument {
                    *values = values.slice(start, part.number_rows);
                }
            }
            let (part_rows, values) = (part.number_rows, self.call(function, part)?);
            parts.push(self.room.hold(values.into_array(part_rows)?)?);
        }
        let _claim = self.room.claim(parts.iter().map(|part| total_bytes(part)).sum())?;
        let parts: Vec<_> = parts.iter().map(AsRef::as_ref).collect();
        Ok(ColumnarValue::Array(arrow::compute::concat(&parts)?))
    }

    /// Has a result counted while it lives. A wide constant is first copied to every row.
    fn counted(&self, value: ColumnarValue, rows: usize) -> Result<ColumnarValue> {
        let values = match value {
            _ if is_fixed(&value.data_type()) => return Ok(value),
            ColumnarValue::Array(values) => values,
            ColumnarValue::Scalar(ref constant) if !is_wide(constant) => return Ok(value),
            ColumnarValue::Scalar(constant) => {
                let _claim = self.room.claim(constant_bytes(&constant).saturating_mul(rows))?;
                constant.to_array_of_size(rows)?
            }
        };
        self.room.hold(values).map(ColumnarValue::Array)
    }
}

impl PartialEq for Weighed {
    fn eq(&self, other: &Self) -> bool {
        self.function == other.function
    }
}

impl Eq for Weighed {}

impl Hash for Weighed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.function.hash(state);
    }
}

impl ScalarUDFImpl for Weighed {
    fn name(&self) -> &str {
        self.function.as_ref().map_or("weighed", |function| function.name())
    }

    fn signature(&self) -> &Signature {
        &scalar::ANY_ARGUMENTS
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.function.as_ref().map_or_else(|| Ok(given[0].clone()), |it| it.return_type(given))
    }

    fn return_field_from_args(&self, given: ReturnFieldArgs) -> Result<FieldRef> {
        match &self.function {
            Some(function) => function.return_field_from_args(given),
            None => Ok(given.arg_fields[0].clone()),
        }
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let is_of_numbers = || call.args.iter().all(|it| is_fixed(&it.data_type()));
        let value = match &self.function {
            Some(function) if is_fixed(call.return_type()) && is_of_numbers() => {
                return function.invoke_with_args(call);
            }
            Some(function) => self.call(function, call)?,
            None => call.args.swap_remove(0),
        };
        self.counted(value, rows)
    }
}
