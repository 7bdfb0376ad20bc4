//! `EXISTS`, `IN` and subqueries that stand for a value, as semi joins, anti joins and left joins.
//!
//! A subquery's conditions on the outer row are taken off, and the rest becomes a small side: the
//! distinct values that a match depends on, or an aggregate by the matching keys. So a large table
//! inside a subquery is folded where it is. If the outer query is a table's rows, that side is
//! broadcast to them. Otherwise it stays in the subquery, and DataFusion joins it at the gateway.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Distinct, Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder,
        SkipType, Subquery,
        expr::{Exists, InSubquery},
        expr_rewriter::NamePreserver,
        ident, lit,
        utils::merge_schema,
        when,
    },
};

use super::{
    expressions::{
        any_node, as_correlated, as_own, columns_of, conjoin, conjuncts, filtered, has_subquery,
        is_correlated, outer_columns, subquery_of, substitute, without_copies,
    },
    gather,
    guards::guard_lookups,
    has_rows, is_in_place,
    matching::Matching,
    placement::Placer,
    reads_table,
};
use crate::{
    aggregate,
    expand::call_of,
    lookup::{Output, column_name},
};

const CORRELATED: &str = "this subquery that reads the row of another query";

/// Whether each subquery in an expression has one value for all rows, which `cut` can wait for.
pub(super) fn are_constants(expr: &Expr) -> bool {
    !any_node(expr, |node| {
        matches!(node, Expr::InSubquery(_))
            || subquery_of(node).is_some_and(|it| is_correlated(&it.subquery))
    })
}

/// Rewrites the subqueries of one step, whose inputs have been placed.
pub(super) fn rewrite(placer: &mut Placer, step: LogicalPlan) -> Result<LogicalPlan> {
    let exprs = step.expressions();
    if !exprs.iter().any(|it| has_subquery(it) || it.contains_outer()) {
        return Ok(step);
    }
    let schema = merge_schema(&step.inputs());
    let reads_outer_row = exprs.iter().any(Expr::contains_outer);
    if !reads_outer_row && exprs.iter().all(are_constants) {
        return with_subqueries(step, |node, _| placed(placer, node));
    }
    if matches!(step.inputs()[..], [input] if placer.can_look_up(input)) && !reads_outer_row {
        let steps_before = placer.steps.len();
        let mut is_complete = true;
        let looked_up = with_subqueries(step.clone(), |node, is_conjunct| {
            let lookup = as_lookup(placer, &node, &schema, is_conjunct)?;
            is_complete &= lookup.is_some();
            Ok(lookup.unwrap_or(node))
        })?;
        if is_complete {
            return guard_lookups(looked_up);
        }
        placer.steps.truncate(steps_before);
    }
    let step = match step {
        LogicalPlan::Join(_) => step,
        _ => step
            .map_children(|it| placer.gather_if_small(it, CORRELATED).map(Transformed::yes))
            .data()?,
    };
    with_subqueries(step, |node, _| at_gateway(placer, node, &schema))
}

/// Replaces each subquery in a step's expressions. `replace` is told if only its being true matters.
fn with_subqueries(
    step: LogicalPlan,
    mut replace: impl FnMut(Expr, bool) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let mut rewritten = |expr: Expr, is_conjunct: bool| {
        let is_whole = is_conjunct && subquery_of(&expr).is_some();
        let expr = expr.map_children(|operand| {
            operand.transform_up(|node| match subquery_of(&node) {
                Some(_) => replace(node, false).map(Transformed::yes),
                None => Ok(Transformed::no(node)),
            })
        });
        let expr = expr.data()?;
        if subquery_of(&expr).is_some() { replace(expr, is_whole) } else { Ok(expr) }
    };
    let is_filter = matches!(step, LogicalPlan::Filter(_));
    let keeps_names = !matches!(step, LogicalPlan::Sort(_));
    let names = NamePreserver::new(&step);
    let step = step.map_expressions(|expr| {
        Ok(Transformed::yes(match expr {
            _ if !has_subquery(&expr) => expr,
            _ if is_filter => {
                let parts = conjuncts(expr).into_iter().map(|it| rewritten(it, true));
                conjoin(parts.collect::<Result<Vec<_>>>()?).unwrap_or(lit(true))
            }
            _ if keeps_names => names.save(&expr).restore(rewritten(expr, false)?),
            _ => rewritten(expr, false)?,
        }))
    });
    step.data()
}

/// A subquery, taken apart.
pub(super) struct Peeled {
    /// The steps below all that reads the outer row, unless they end in an aggregate that does.
    pub(super) rows: LogicalPlan,
    /// What those rows must meet.
    pub(super) conditions: Vec<Expr>,
    /// The subquery's columns, in terms of those rows.
    pub(super) values: Vec<Expr>,
}

/// What of a subquery's result matters.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Needs {
    AnyRow,
    EachValue,
    EachRow,
}

#[recursive::recursive]
pub(super) fn peel(plan: &LogicalPlan, needs: Needs) -> Result<Peeled> {
    let whole =
        || Peeled { rows: plan.clone(), conditions: Vec::new(), values: columns_of(plan.schema()) };
    let can_peel = match plan {
        _ if !is_correlated(plan) => false,
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Sort(_) => true,
        LogicalPlan::Distinct(Distinct::All(_)) => needs != Needs::EachRow,
        LogicalPlan::Limit(limit) => {
            let skips_none = matches!(limit.get_skip_type()?, SkipType::Literal(0));
            let takes_some = matches!(limit.get_fetch_type()?, FetchType::Literal(Some(1..)));
            needs == Needs::AnyRow && skips_none && takes_some
        }
        _ => false,
    };
    if !can_peel {
        return Ok(whole());
    }
    let input = plan.inputs()[0];
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    let mut peeled =
        peel(input, if is_filter && needs == Needs::AnyRow { Needs::EachValue } else { needs })?;
    let inlined = |expr: Expr| substitute(expr, input.schema(), &peeled.values);
    match plan {
        LogicalPlan::Projection(projection) => {
            peeled.values = projection.expr.iter().cloned().map(inlined).collect::<Result<_>>()?;
        }
        LogicalPlan::Filter(filter) => {
            let more = conjuncts(filter.predicate.clone()).into_iter().map(inlined);
            let more = more.collect::<Result<Vec<_>>>()?;
            peeled.conditions.extend(more);
        }
        _ => {}
    }
    Ok(peeled)
}

impl Peeled {
    /// Whether its rows are a query by themselves, and all the rest can be worked out for a pair of rows.
    pub(super) fn is_separate(&self) -> bool {
        !is_correlated(&self.rows) && !self.conditions.iter().any(has_subquery)
    }

    fn has_plain_values(&self) -> bool {
        !self.values.iter().any(|it| has_subquery(it) || it.contains_outer())
    }

    fn matching(&self, more: Option<Expr>) -> Result<Matching> {
        let conditions = self.conditions.iter().cloned().chain(more).collect();
        Matching::new(conditions, self.rows.schema().clone())
    }
}

/// A correlated aggregate without `GROUP BY`, as an aggregate by the keys that it is matched by.
struct ByKeys {
    matching: Matching,
    /// The keys and then the measures, named as a side's columns.
    groups: LogicalPlan,
    /// Each measure of no rows.
    defaults: Vec<ScalarValue>,
}

fn by_keys(above: &Peeled) -> Result<Option<ByKeys>> {
    let LogicalPlan::Aggregate(total) = &above.rows else { return Ok(None) };
    let below = peel(&total.input, Needs::EachRow)?;
    let is_plain = total.group_expr.is_empty()
        && above.conditions.is_empty()
        && !above.values.iter().any(has_subquery)
        && below.is_separate();
    if !is_plain {
        return Ok(None);
    }
    let matching = below.matching(None)?;
    let mut measures = Vec::new();
    let mut defaults = Vec::new();
    for (measure, field) in total.aggr_expr.iter().zip(total.schema.fields()) {
        let Some(call) = call_of(measure) else { return Ok(None) };
        let measure = substitute(measure.clone(), total.input.schema(), &below.values)?;
        defaults.push(call.func.default_value(field.data_type())?);
        measures.push(measure.alias(column_name(matching.keys + measures.len())));
    }
    if !matching.residual.is_empty() || measures.iter().any(Expr::contains_outer) {
        return Ok(None);
    }
    let keys =
        matching.columns.iter().enumerate().map(|(at, key)| key.clone().alias(column_name(at)));
    let groups = Aggregate::try_new(Arc::new(below.rows), keys.collect(), measures)?;
    Ok(Some(ByKeys { matching, groups: LogicalPlan::Aggregate(groups), defaults }))
}

impl ByKeys {
    /// The subquery's value, given a way to read a column of the group that matches.
    fn value(&self, above: &Peeled, read: impl Fn(usize) -> Result<Expr>) -> Result<Expr> {
        let measures = self.defaults.iter().enumerate().map(|(at, default)| {
            let found = read(self.matching.keys + at)?;
            match default.is_null() {
                true => Ok(found),
                false => when(found.clone().is_null(), lit(default.clone())).otherwise(found),
            }
        });
        substitute(
            above.values[0].clone(),
            above.rows.schema(),
            &measures.collect::<Result<Vec<_>>>()?,
        )
    }
}

fn reads_only_this_row(subquery: &Subquery, outer: &DFSchema) -> bool {
    outer_columns(&subquery.subquery).iter().all(|column| outer.has_column(column))
}

/// A subquery over a table's rows as an expression that workers can compute, if it has such a form.
fn as_lookup(
    placer: &mut Placer,
    node: &Expr,
    outer: &DFSchema,
    is_conjunct: bool,
) -> Result<Option<Expr>> {
    let subquery = subquery_of(node).expect("it is a subquery");
    let plan = &subquery.subquery;
    if !reads_only_this_row(subquery, outer) {
        return Ok(None);
    }
    match node {
        Expr::InSubquery(among) => in_as_lookup(placer, among, outer, is_conjunct),
        _ if !is_correlated(plan) => placed(placer, node.clone()).map(Some),
        Expr::Exists(exists) => {
            let peeled = peel(plan, Needs::AnyRow)?;
            let any =
                peeled.is_separate().then(|| semi_join(placer, &peeled, None, Output::Exists));
            Ok(any.transpose()?.map(|any| if exists.negated { !any } else { any }))
        }
        _ => value_as_lookup(placer, &peel(plan, Needs::EachRow)?),
    }
}

fn semi_join(
    placer: &mut Placer,
    peeled: &Peeled,
    more: Option<Expr>,
    output: Output,
) -> Result<Expr> {
    let matching = peeled.matching(more)?;
    let witnesses = placer.place(matching.witnesses(peeled.rows.clone())?)?;
    placer.steps.push(format!("BroadcastSemiJoin: send {}", placer.estimate(&witnesses)));
    matching.lookup(&placer.new_side(witnesses, matching.keys)?, output)
}

fn in_as_lookup(
    placer: &mut Placer,
    among: &InSubquery,
    outer: &DFSchema,
    is_conjunct: bool,
) -> Result<Option<Expr>> {
    let peeled = peel(&among.subquery.subquery, Needs::EachValue)?;
    if !peeled.is_separate() || !peeled.has_plain_values() {
        return Ok(None);
    }
    let listed = peeled.values[0].clone();
    let sought = as_correlated((*among.expr).clone(), outer)?;
    let is_listed = Some(listed.clone().eq(sought.clone()));
    if is_conjunct && !among.negated {
        return semi_join(placer, &peeled, is_listed, Output::Exists).map(Some);
    }
    let is_among = if peeled.conditions.is_empty() && peeled.matching(is_listed.clone())?.keys == 1
    {
        semi_join(placer, &peeled, is_listed, Output::In)?
    } else {
        let is_unknown = Some(listed.is_null().or(sought.is_null()));
        when(semi_join(placer, &peeled, is_listed, Output::Exists)?, lit(true))
            .when(
                semi_join(placer, &peeled, is_unknown, Output::Exists)?,
                lit(ScalarValue::Boolean(None)),
            )
            .otherwise(lit(false))?
    };
    Ok(Some(if among.negated { !is_among } else { is_among }))
}

fn value_as_lookup(placer: &mut Placer, peeled: &Peeled) -> Result<Option<Expr>> {
    let mut broadcast = |plan, keys| {
        let plan = placer.place(plan)?;
        placer.steps.push(format!("BroadcastJoin: send {}", placer.estimate(&plan)));
        placer.new_side(plan, keys)
    };
    if let Some(by_keys) = by_keys(peeled)? {
        let side = broadcast(by_keys.groups.clone(), by_keys.matching.keys)?;
        let value =
            by_keys.value(peeled, |at| by_keys.matching.lookup(&side, Output::Column(at)))?;
        return as_own(value).map(Some);
    }
    let value = &peeled.values[0];
    if !peeled.is_separate()
        || !peeled.has_plain_values()
        || value.get_type(&**peeled.rows.schema())?.is_null()
    {
        return Ok(None);
    }
    let mut matching = peeled.matching(None)?;
    let output = Output::Column(matching.add_column(value.clone()));
    let side = broadcast(matching.each_row(peeled.rows.clone())?, matching.keys)?;
    matching.lookup(&side, output).map(Some)
}

/// A subquery that the gateway runs, with the tables inside it reduced to what a match depends on.
fn at_gateway(placer: &mut Placer, node: Expr, outer: &DFSchema) -> Result<Expr> {
    let subquery = subquery_of(&node).expect("it is a subquery");
    let needs = match node {
        Expr::Exists(_) => Needs::AnyRow,
        Expr::InSubquery(_) => Needs::EachValue,
        _ => Needs::EachRow,
    };
    let peeled = peel(&subquery.subquery, needs)?;
    let reduced = match needs {
        _ if !reads_only_this_row(subquery, outer) || !reads_table(&peeled.rows)? => None,
        Needs::EachRow => reduced_value(&peeled)?,
        _ if !peeled.is_separate() || !has_rows(&peeled.rows) => None,
        Needs::AnyRow => {
            let matching = peeled.matching(None)?;
            Some(filtered(matching.witnesses(peeled.rows)?, matching.correlated_conditions()?)?)
        }
        Needs::EachValue if peeled.has_plain_values() => {
            let mut matching = peeled.matching(None)?;
            // Beside an OR, DataFusion would select the column twice if it kept its bare name, or
            // if a condition read it too.
            let listed = ident(column_name(matching.add_own_column(peeled.values[0].clone())));
            let distinct = without_copies(matching.each_row(peeled.rows)?, matching.keys)?;
            let matches = filtered(distinct, matching.correlated_conditions()?)?;
            Some(LogicalPlanBuilder::from(matches).project([listed.alias("\0value")])?.build()?)
        }
        Needs::EachValue => None,
    };
    placed(placer, reduced.map_or(node.clone(), |plan| with_plan(node, plan)))
}

/// An aggregate of a table's matching rows, as a pick from its groups.
fn reduced_value(peeled: &Peeled) -> Result<Option<LogicalPlan>> {
    if !peeled.rows.inputs().into_iter().any(has_rows) || !is_correlated(&peeled.rows) {
        return Ok(None);
    }
    let Some(by_keys) = by_keys(peeled)? else { return Ok(None) };
    let ByKeys { matching, groups, defaults } = &by_keys;
    // DataFusion wants an aggregate here. At most one group matches, so its minimum is itself.
    let picked = |at: usize| format!("\0picked {at}");
    let measures = (matching.keys..matching.keys + defaults.len())
        .map(|at| aggregate::min(ident(column_name(at))).alias(picked(at)));
    let matches = filtered(groups.clone(), matching.correlated_conditions()?)?;
    let one = LogicalPlan::Aggregate(Aggregate::try_new(
        Arc::new(matches),
        Vec::new(),
        measures.collect(),
    )?);
    let value = by_keys.value(peeled, |at| Ok(ident(picked(at))))?;
    LogicalPlanBuilder::from(one).project([value.alias("\0value")])?.build().map(Some)
}

fn with_plan(node: Expr, plan: LogicalPlan) -> Expr {
    let old = subquery_of(&node).expect("it is a subquery");
    let subquery = Subquery { subquery: Arc::new(plan), ..old.clone() };
    match node {
        Expr::Exists(exists) => Expr::Exists(Exists { subquery, ..exists }),
        Expr::InSubquery(among) => Expr::InSubquery(InSubquery { subquery, ..among }),
        _ => Expr::ScalarSubquery(subquery),
    }
}

/// The same subquery, with the joins inside it placed.
fn placed(placer: &mut Placer, node: Expr) -> Result<Expr> {
    let plan = subquery_of(&node).expect("it is a subquery").subquery.as_ref().clone();
    let mut plan = placer.place(plan)?;
    if is_in_place(&plan) && !matches!(node, Expr::InSubquery(_)) {
        // A second row shows that a subquery has too many to stand for a value.
        plan = LogicalPlanBuilder::from(plan).limit(0, Some(2))?.build()?;
    }
    Ok(with_plan(node, gather(plan)?))
}
