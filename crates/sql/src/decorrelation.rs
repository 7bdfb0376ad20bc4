//! Readies subqueries for DataFusion's rules, which turn them into joins.
//!
//! Those rules lift each condition on the outer row out of its subquery, together with the columns that
//! it reads, the *matched* columns. They know such a column only by its bare name, and they change every
//! step that they pass, whether or not it has to do with the outer row. So a subquery is first put into
//! a form in which neither matters. The forms that cannot be are refused by [`crate::subquery`].

use std::sync::Arc;

use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Expr, Filter, Join, LogicalPlan, Projection, Subquery,
        expr_rewriter::NamePreserver,
        ident,
        utils::{conjunction, split_conjunction, split_conjunction_owned},
        when,
    },
};

use crate::{
    cut::position,
    joins::{columns_of, is_correlated, outer_columns},
    scalar,
    subquery::{is_total, lateral},
};

/// How the name of a matched column's copy begins. No name in a query can begin so.
const MATCHED: &str = "\0matched ";

/// Readies one step, whose inputs and subqueries are ready.
pub(crate) fn prepared(step: LogicalPlan) -> Result<LogicalPlan> {
    let step = step.map_expressions(|it| it.transform_up(self_contained)).data()?;
    match step {
        LogicalPlan::Subquery(_) if is_correlated(&step) => with_inputs(step, |plan| {
            let plan = with_own_parts_apart(plan)?;
            if has_namesakes(&plan) { with_matched_copies(plan) } else { Ok(plan) }
        }),
        LogicalPlan::Join(join) if lateral(&join.right).is_some() => lateral_join(join),
        LogicalPlan::Filter(_) => step.map_expressions(|it| it.transform_up(minding_nulls)).data(),
        _ => Ok(step),
    }
}

/// Has a subquery's value worked out once, if its only outer columns are those that its own lateral joins bind.
fn self_contained(mut node: Expr) -> Result<Transformed<Expr>> {
    if let Expr::ScalarSubquery(Subquery { subquery: rows, outer_ref_columns, .. }) = &mut node
        && !outer_ref_columns.is_empty()
        && rows.exists(|step| Ok(matches!(step, LogicalPlan::Subquery(_))))?
        && !is_correlated(rows)
    {
        outer_ref_columns.clear();
        return Ok(Transformed::yes(node));
    }
    Ok(Transformed::no(node))
}

/// Takes away the [`fenced`] steps' fences, once the rules have run.
pub(crate) fn finished(plan: LogicalPlan) -> Result<LogicalPlan> {
    let open = plan.transform_up_with_subqueries(|mut step| {
        if let LogicalPlan::Projection(projection) = &mut step
            && let LogicalPlan::Subquery(fence) = &*projection.input
            && fence.outer_ref_columns.is_empty()
        {
            projection.input = fence.subquery.clone();
        }
        step.map_expressions(|it| it.transform_up(null_if_empty)).data().map(Transformed::yes)
    });
    open.data()
}

/// DataFusion takes a subquery's value for never NULL if its column is not, though it may have no row.
fn null_if_empty(mut node: Expr) -> Result<Transformed<Expr>> {
    if let Expr::ScalarSubquery(Subquery { subquery: rows, .. }) = &mut node {
        let name = rows.schema().field(0).name().clone();
        make_nullable(rows, &name)?;
    }
    Ok(Transformed::yes(node))
}

/// Has the one column of a subquery declared to have NULLs, as that of a function is.
fn make_nullable(rows: &mut Arc<LogicalPlan>, name: &str) -> Result<()> {
    let (table, field) = rows.schema().qualified_field(0);
    if !field.is_nullable() {
        let value = scalar::cast(Expr::from((table, field)), field.data_type())?;
        *rows = Arc::new(projected(vec![value.alias(name)], rows.clone())?);
    }
    Ok(())
}

fn with_inputs(
    step: LogicalPlan,
    mut change: impl FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    step.map_children(|input| change(input).map(Transformed::yes)).data()
}

fn projected(columns: Vec<Expr>, input: impl Into<Arc<LogicalPlan>>) -> Result<LogicalPlan> {
    Projection::try_new(columns, input.into()).map(LogicalPlan::Projection)
}

/// `NOT IN` minds NULLs only if some column is declared to have them.
fn minding_nulls(mut node: Expr) -> Result<Transformed<Expr>> {
    if let Expr::InSubquery(among) = &mut node {
        make_nullable(&mut among.subquery.subquery, "\0listed")?;
    }
    Ok(Transformed::yes(node))
}

/// The rule for lateral joins drops the keys of a `USING`, takes a column of the left side for the
/// subquery's if a table inside has the same name, and leaves the matched columns among the join's.
fn lateral_join(mut join: Join) -> Result<LogicalPlan> {
    let keys = join.on.drain(..).map(|(left, right)| left.eq(right));
    join.filter = conjunction(keys.chain(join.filter.take()));
    if let LogicalPlan::SubqueryAlias(named) = Arc::make_mut(&mut join.right) {
        named.input = Arc::new(with_inputs((*named.input).clone(), |plan| {
            let bare = plan.schema().iter().map(|it| Expr::from(it).alias(it.1.name())).collect();
            projected(bare, with_matched_copies(plan)?)
        })?);
    }
    projected(columns_of(&join.schema), LogicalPlan::Join(join))
}

/// Keeps what does not depend on the outer row from being lost on the way into the join.
#[recursive::recursive]
fn with_own_parts_apart(step: LogicalPlan) -> Result<LogicalPlan> {
    if matches!(step, LogicalPlan::Subquery(_)) || !is_correlated(&step) {
        return Ok(step);
    }
    // The step's own subqueries will be sides of joins too.
    let step = step.map_subqueries(with_fences).data()?;
    match step {
        LogicalPlan::Join(_) => {
            with_inputs(step, |side| with_fences(with_own_parts_apart(side)?).data())
        }
        LogicalPlan::Projection(mut projection) if gives_total(&projection.input) => {
            // Where no row matches, only the columns that read an aggregate are given their values.
            let measure = Expr::from(projection.input.schema().qualified_field(0));
            for column in projection.expr.iter_mut().filter(|it| !it.any_column_refs()) {
                let name = NamePreserver::new_for_projection().save(column);
                let value = column.clone().unalias();
                *column =
                    name.restore(when(measure.clone().is_null(), value.clone()).otherwise(value)?);
            }
            with_inputs(LogicalPlan::Projection(projection), with_own_parts_apart)
        }
        _ => with_inputs(step, with_own_parts_apart),
    }
}

/// Whether the step gives the one row of an aggregate without keys.
pub(crate) fn gives_total(mut step: &LogicalPlan) -> bool {
    while matches!(step, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)) {
        step = step.inputs()[0];
    }
    is_total(step)
}

/// Once the rules have met a condition on the outer row, they drop each `LIMIT` on the other side of a
/// join too, and take each aggregate there for one of the matching rows.
fn with_fences(side: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    side.transform_up_with_subqueries(|step| {
        let is_at_risk = matches!(step, LogicalPlan::Limit(_)) || is_total(&step);
        match is_at_risk && !is_correlated(&step) {
            true => fenced(step).map(Transformed::yes),
            false => Ok(Transformed::no(step)),
        }
    })
}

/// The same rows from a subquery of their own, which the rules do not look into.
fn fenced(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = columns_of(plan.schema());
    let (outer_ref_columns, spans) = Default::default();
    let fence = Subquery { subquery: Arc::new(plan), outer_ref_columns, spans };
    projected(columns, LogicalPlan::Subquery(fence))
}

/// Whether a matched column could be taken for another column of its name.
fn has_namesakes(plan: &LogicalPlan) -> bool {
    let outer = outer_columns(plan);
    lifted(plan, &outer).is_none_or(|matched| !are_told_apart(&matched, plan.schema()))
}

/// The matched columns as this step will have them, or `None` if one has met its namesake on the way.
#[recursive::recursive]
fn lifted(step: &LogicalPlan, outer: &[Column]) -> Option<Vec<Column>> {
    let below = step.inputs().into_iter().map(|input| lifted(input, outer));
    let mut matched = below.collect::<Option<Vec<_>>>()?.concat();
    match step {
        LogicalPlan::Filter(filter) => {
            let conditions = split_conjunction(&filter.predicate).into_iter();
            matched.extend(
                conditions.filter(|it| it.contains_outer()).flat_map(Expr::column_refs).cloned(),
            );
        }
        LogicalPlan::SubqueryAlias(named) => {
            are_told_apart(&matched, named.input.schema()).then_some(())?;
            matched.iter_mut().for_each(|it| it.relation = Some(named.alias.clone()));
        }
        _ => {}
    }
    (!matched.iter().any(|it| outer.contains(it))).then_some(matched)
}

/// An alias renames a second `a` to `a:1`, and then a column of that name to `a:1:1`. So names that
/// differ only after a colon count as the same.
fn are_told_apart(matched: &[Column], beside: &DFSchema) -> bool {
    let all = [matched, &beside.columns()].concat();
    let differ =
        |one: &Column, other: &Column| one.name.split(':').next() != other.name.split(':').next();
    matched.iter().all(|one| all.iter().all(|other| differ(one, other) || other == one))
}

/// The same subquery, matched by copies of its columns that have names of their own.
fn with_matched_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = columns_of(plan.schema());
    projected(columns, copying(plan, false, &mut 0)?)
}

fn is_copy(column: &Column) -> bool {
    column.name.starts_with(MATCHED)
}

/// The rules carry the copies through projections and aggregates by themselves, but not into an alias, a
/// join or an `unnest`. `is_enclosed` says whether one lies above this step.
#[recursive::recursive]
fn copying(step: LogicalPlan, is_enclosed: bool, copies_made: &mut usize) -> Result<LogicalPlan> {
    use LogicalPlan::{Join, Subquery, SubqueryAlias, Union, Unnest};
    if matches!(step, Subquery(_) | Union(_)) || !is_correlated(&step) {
        return Ok(step);
    }
    let encloses = is_enclosed || matches!(step, Join(_) | SubqueryAlias(_) | Unnest(_));
    let with_copies = |mut own: Vec<Expr>, input: &LogicalPlan| {
        for copy in input.schema().columns().into_iter().filter(is_copy) {
            position(&mut own, Expr::Column(copy));
        }
        own
    };
    match with_inputs(step, |input| copying(input, encloses, copies_made))? {
        LogicalPlan::Filter(filter) => matched_by_copies(filter, copies_made),
        LogicalPlan::Projection(Projection { expr, input, .. }) if is_enclosed => {
            projected(with_copies(expr, &input), input)
        }
        LogicalPlan::Aggregate(Aggregate { group_expr, aggr_expr, input, .. })
            if is_enclosed && !group_expr.is_empty() =>
        {
            let keys = with_copies(group_expr, &input);
            Aggregate::try_new(input, keys, aggr_expr).map(LogicalPlan::Aggregate)
        }
        other => other.recompute_schema(),
    }
}

fn matched_by_copies(filter: Filter, copies_made: &mut usize) -> Result<LogicalPlan> {
    let mut columns = columns_of(filter.input.schema());
    let mut conditions = split_conjunction_owned(filter.predicate);
    for condition in conditions.iter_mut().filter(|it| it.contains_outer()) {
        let by_copies = std::mem::take(condition).transform_up(|node| {
            if node.try_as_col().is_none_or(is_copy) {
                return Ok(Transformed::no(node));
            }
            *copies_made += 1;
            let name = format!("{MATCHED}{copies_made}");
            columns.push(node.alias(&name));
            Ok(Transformed::yes(ident(name)))
        });
        *condition = by_copies.data()?;
    }
    let condition = conjunction(conditions).expect("a filter has a condition");
    Filter::try_new(condition, Arc::new(projected(columns, filter.input)?)).map(LogicalPlan::Filter)
}
