//! Follows a column of a plan that is not yet typed through the steps that only hand it on.

use datafusion::{
    common::{
        Column, NullEquality,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, JoinConstraint, LogicalPlan, TableScan, expr_rewriter::NamePreserver,
        utils::grouping_set_to_exprlist,
    },
};

use crate::syntax::LABEL;

/// The functions whose result has the type of their first argument, or of its items, or is an array of that.
pub(super) const FIRST_HANDED_ON: [&str; 19] = [
    LABEL,
    "locf",
    "abs",
    "nullif",
    "min",
    "max",
    "sum",
    "mode",
    "percentile_disc",
    "arg_min",
    "arg_max",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
    "array_agg",
    "array_element",
    "array_slice",
];
/// Those whose result has the type that all their arguments share.
pub(super) const CHOOSING: [&str; 6] =
    ["coalesce", "greatest", "least", "make_array", "array_cat", "||"];

/// The name and the arguments of a call of any kind of function.
pub(super) fn call_in(value: &Expr) -> Option<(&str, &[Expr])> {
    match value {
        Expr::ScalarFunction(call) => Some((call.name(), &call.args)),
        Expr::AggregateFunction(call) => Some((call.func.name(), &call.params.args)),
        Expr::WindowFunction(call) => Some((call.fun.name(), &call.params.args)),
        _ => None,
    }
}

/// The results of a `CASE`, or what an alias names.
pub(super) fn alternatives(value: &Expr) -> Vec<&Expr> {
    match value {
        Expr::Alias(alias) => vec![&alias.expr],
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result);
            results.chain(&case.else_expr).map(AsRef::as_ref).collect()
        }
        _ => Vec::new(),
    }
}

/// Where some of a column's values come from.
pub(super) enum Origin<'a> {
    /// The column of a scan at this position.
    Scanned(&'a TableScan, usize),
    /// An expression, with the step whose rows it reads.
    Computed(&'a Expr, Option<&'a LogicalPlan>),
}

/// The whole plan, in which a subquery's outer columns are sought.
#[derive(Clone, Copy)]
pub(super) struct Root<'a> {
    plan: &'a LogicalPlan,
    /// Through how many more outer columns a value is followed. Two scopes may use one name, and so make a circle.
    hops: u8,
}

impl<'a> Root<'a> {
    pub(super) fn of(plan: &'a LogicalPlan) -> Self {
        Self { plan, hops: 3 }
    }

    /// The greatest verdict on the columns that an outer column may stand for, which are all those of its name.
    pub(super) fn judge_outer<T: Ord>(
        self,
        column: &Column,
        judge: impl Fn(&LogicalPlan, usize, Root) -> T,
    ) -> Option<T> {
        let (further, mut found) = (Self { hops: self.hops.checked_sub(1)?, ..self }, None);
        let search = self.plan.apply_with_subqueries(|step| {
            let at = step.schema().maybe_index_of_column(column);
            found = found.take().max(at.map(|at| judge(step, at, further)));
            Ok(TreeNodeRecursion::Continue)
        });
        search.ok().and(found)
    }
}

/// All those of the column at a position, if it can be followed.
#[recursive::recursive]
pub(super) fn origins(step: &LogicalPlan, at: usize) -> Option<Vec<Origin<'_>>> {
    let computed = |value, input| Some(vec![Origin::Computed(value, Some(input))]);
    let of_all_inputs = || {
        let each = step.inputs().into_iter().map(|input| origins(input, at));
        Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
    };
    let among_last = |count: usize| (at + count).checked_sub(step.schema().fields().len());
    match step {
        LogicalPlan::TableScan(scan) => Some(vec![Origin::Scanned(scan, at)]),
        LogicalPlan::Projection(own) => computed(&own.expr[at], &*own.input),
        LogicalPlan::Distinct(Distinct::On(own)) => computed(&own.select_expr[at], &*own.input),
        LogicalPlan::Aggregate(own) => match among_last(own.aggr_expr.len()) {
            Some(nth) => computed(&own.aggr_expr[nth], &*own.input),
            None => {
                computed(*grouping_set_to_exprlist(&own.group_expr).ok()?.get(at)?, &*own.input)
            }
        },
        LogicalPlan::Window(own) if let Some(nth) = among_last(own.window_expr.len()) => {
            computed(&own.window_expr[nth], &*own.input)
        }
        LogicalPlan::Values(own) => {
            let values = own.values.iter().map(|row| match &row[at] {
                // This cast is DataFusion's own.
                Expr::Cast(cast) => &cast.expr,
                value => value,
            });
            Some(values.map(|value| Origin::Computed(value, None)).collect())
        }
        LogicalPlan::Unnest(own) => origins(&own.input, *own.dependency_indices.get(at)?),
        LogicalPlan::Subquery(lateral) => origins(&lateral.subquery, at),
        LogicalPlan::SubqueryAlias(named) => origins(&named.input, at),
        LogicalPlan::RecursiveQuery(query) => origins(&query.static_term, at),
        // `INTERSECT` and `EXCEPT` are such joins.
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            of_all_inputs()
        }
        // A column of `USING` is both sides' at once.
        LogicalPlan::Join(join)
            if join.join_constraint == JoinConstraint::Using
                && let column = Expr::from(step.schema().qualified_field(at))
                && let Some((left, right)) =
                    join.on.iter().find(|it| it.0 == column || it.1 == column) =>
        {
            Some(vec![
                Origin::Computed(left, Some(&join.left)),
                Origin::Computed(right, Some(&join.right)),
            ])
        }
        LogicalPlan::Union(_) => of_all_inputs(),
        _ => {
            let column = Column::from(step.schema().qualified_field(at));
            let mut inputs = step.inputs().into_iter();
            inputs.find_map(|input| origins(input, input.schema().maybe_index_of_column(&column)?))
        }
    }
}

/// The plan with a change made to each node of its expressions. The change is given the steps whose rows the node reads.
pub(super) fn rewritten(
    plan: LogicalPlan,
    change: impl Fn(Expr, &[&LogicalPlan]) -> Transformed<Expr>,
) -> Result<LogicalPlan> {
    let changed = plan.transform_down_with_subqueries(|step| {
        let (names, unchanged) = (NamePreserver::new(&step), step.clone());
        let has_terms = matches!(step, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
        step.map_expressions(|expr| {
            if matches!(expr, Expr::GroupingSet(_)) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            let expr = expr.transform_down(|node| Ok(change(node, &unchanged.inputs())))?;
            Ok(if has_terms { expr.update_data(|it| name.restore(it)) } else { expr })
        })
    });
    changed.data()
}
