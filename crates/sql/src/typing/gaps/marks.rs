//! Gathers what filling needs at the aggregate, in a plan whose names are resolved but which is not yet typed.
//!
//! The call gains the bounds that `WHERE` gives its time. A projection above the aggregate gains each `locf` and
//! `interpolate` of the steps that follow, which then read those as columns.

use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Aggregate, BinaryExpr, Expr, LogicalPlan, Operator, Projection, expr::ScalarFunction,
        expr_rewriter::NamePreserver, ident, lit, utils::split_conjunction,
    },
};

use super::{GAP_FUNCTIONS, GAPFILL, bucket_in, call_of, misplaced, with_columns};
use crate::{cut::position, joins::columns_of, scalar, syntax::LABEL, typing::renamed};

pub(in crate::typing) fn marked(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut fills = false;
    let marked = plan.transform_up_with_subqueries(|mut step| {
        if let LogicalPlan::Aggregate(groups) = &mut step
            && mark_key(groups)?
        {
            fills = true;
            return with_columns(step, Vec::new()).map(Transformed::yes);
        }
        if fills && step.inputs().len() == 1 {
            without_carried(step)
        } else {
            Ok(Transformed::no(step))
        }
    });
    marked.data()
}

/// Gives a call among the keys its bounds, and says whether there is one.
fn mark_key(groups: &mut Aggregate) -> Result<bool> {
    for key in &mut groups.group_expr {
        let name = key.qualified_name().1;
        if let Some(call) = bounded(key, &groups.input)? {
            *key = Expr::ScalarFunction(call).alias(name);
        } else if let LogicalPlan::Unnest(unnest) = &*groups.input
            && let LogicalPlan::Projection(mut keys) = LogicalPlan::clone(&unnest.input)
            && let Some(at) = keys.schema.index_of_column_by_name(None, &name)
            && let Some(mut call) = bounded(&keys.expr[at], &keys.input)?
        {
            // Beside a key that unnests, DataFusion computes all keys further down. Only the time can stay there.
            keys.expr[at] = std::mem::replace(&mut call.args[1], ident(&name)).alias(&name);
            let keys = LogicalPlan::Projection(keys).recompute_schema()?;
            groups.input = over(LogicalPlan::clone(&groups.input), keys)?.into();
            *key = Expr::ScalarFunction(call).alias(name);
        }
    }
    Ok(bucket_in(groups).is_some())
}

/// If the key fills gaps: its call, with one more argument for each bound, which is labelled with its operator.
fn bounded(key: &Expr, rows: &LogicalPlan) -> Result<Option<ScalarFunction>> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let Some(mut call) = call_of(key, &[GAPFILL]).cloned() else { return Ok(None) };
    let LogicalPlan::Filter(filter) = rows else { return Ok(Some(call)) };
    let times = synonyms(&call.args[1], &filter.input);
    let comparisons = split_conjunction(&filter.predicate).into_iter().flat_map(|it| match it {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) => {
            vec![(left, *op, right), (right, op.swap().unwrap_or(*op), left)]
        }
        Expr::Between(it) if !it.negated => {
            vec![(&it.expr, GtEq, &it.low), (&it.expr, LtEq, &it.high)]
        }
        _ => Vec::new(),
    });
    for (_, op, value) in comparisons.filter(|it| times.contains(it.0)) {
        use Expr::{Column, OuterReferenceColumn, ScalarSubquery};
        if !value.exists(|it| {
            Ok(matches!(it, Column(_) | OuterReferenceColumn(..) | ScalarSubquery(_)))
        })? {
            call.args.push(scalar::untyped(LABEL).call(vec![*value.clone(), lit(op.to_string())]));
        }
    }
    Ok(Some(call))
}

/// A value, and those that a join equates with it, as `USING` does. An outer join's shared column is a `coalesce`.
#[recursive::recursive]
fn synonyms(value: &Expr, rows: &LogicalPlan) -> Vec<Expr> {
    let LogicalPlan::Join(join) = rows else { return vec![value.clone()] };
    let written = join.filter.iter().flat_map(split_conjunction).filter_map(|it| match it {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            Some((*left.clone(), *right.clone()))
        }
        _ => None,
    });
    let equated = join.on.iter().cloned().chain(written).map(|(one, other)| {
        [scalar::untyped("coalesce").call(vec![one.clone(), other.clone()]), one, other]
    });
    let earlier = synonyms(value, &join.left);
    let later =
        Vec::from_iter(equated.filter(|all| all.iter().any(|it| earlier.contains(it))).flatten());
    [earlier, later].concat()
}

fn without_carried(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (step.schema().clone(), NamePreserver::new(&step));
    let (is_sort, mut input) = (matches!(step, LogicalPlan::Sort(_)), step.inputs()[0].clone());
    let step = step.map_expressions(|expr| {
        let name = names.save(&expr);
        let expr = expr.transform_down(|node| match node {
            Expr::ScalarFunction(_) if call_of(&node, &GAP_FUNCTIONS[1..]).is_some() => {
                carry(&mut input, node).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        })?;
        Ok(if is_sort || !expr.transformed {
            expr
        } else {
            expr.update_data(|it| name.restore(it))
        })
    })?;
    if !step.transformed {
        return Ok(step);
    }
    let step = over(step.data, input)?;
    Ok(Transformed::yes(if is_sort {
        renamed(columns_of(&schema), step.into(), &schema)?
    } else {
        step
    }))
}

fn over(step: LogicalPlan, input: LogicalPlan) -> Result<LogicalPlan> {
    step.map_children(|_| Ok(Transformed::yes(input.clone()))).data()?.recompute_schema()
}

/// Gives a step one more column, which has the value of this call over its own.
#[recursive::recursive]
fn carry(step: &mut LogicalPlan, mut call: Expr) -> Result<Expr> {
    use LogicalPlan::{Filter, Sort, Unnest, Window};
    let (mut columns, mut input) = match &*step {
        LogicalPlan::Projection(own) => (own.expr.clone(), LogicalPlan::clone(&own.input)),
        Filter(_) | Sort(_) | Unnest(_) | Window(_) => {
            let mut input = step.inputs()[0].clone();
            let column = carry(&mut input, call)?;
            return over(step.clone(), input).map(|it| *step = it).map(|()| column);
        }
        _ => return Err(misplaced(&call)),
    };
    let inlined = call.clone().transform_up(|node| match node.try_as_col() {
        Some(column) => {
            let at = step.schema().maybe_index_of_column(column).ok_or_else(|| misplaced(&call))?;
            Ok(Transformed::yes(columns[at].clone().unalias()))
        }
        None => Ok(Transformed::no(node)),
    });
    call = inlined.data()?;
    let column = match &input {
        LogicalPlan::Aggregate(aggregate) if bucket_in(aggregate).is_some() => {
            let known = columns.iter().position(|it| it.clone().unalias() == call);
            let name = format!("\0carried {}", known.unwrap_or(columns.len()));
            position(&mut columns, call.alias(&name));
            ident(name)
        }
        _ => {
            let column = carry(&mut input, call)?;
            position(&mut columns, column.clone());
            column
        }
    };
    *step = LogicalPlan::Projection(Projection::try_new(columns, input.into())?);
    Ok(column)
}
