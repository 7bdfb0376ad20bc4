//! `IN (SELECT …)` and `EXISTS` as values, which DataFusion runs only as conditions, and never as unknown.
//!
//! Each is written as its definition, in counts of the subquery's rows.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema, ExprSchema, ScalarValue, not_impl_err,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    functions_aggregate::expr_fn::count,
    logical_expr::{
        BinaryExpr, Expr, LogicalPlan, LogicalPlanBuilder, Operator, Projection, Subquery,
        expr::{Exists, InSubquery},
        expr_rewriter::NamePreserver,
        ident, lit, scalar_subquery, when,
    },
};
use tallyfold_sql::{aggregates_its_matches, loses_unknowns};

const ITEM: &str = "subquery item";

/// One step, with counts in place of those that it takes as values.
pub fn counted(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match step {
        LogicalPlan::Projection(ref projection) => {
            let input = projection.input.schema().clone();
            with_same_names(step, |node| defined(node, &input))
        }
        LogicalPlan::Filter(ref filter) => {
            let input = filter.input.schema().clone();
            step.map_expressions(|condition| match is_plain_not_in(&condition) {
                true => Ok(Transformed::no(condition)),
                false => with_unknowns(condition, &input),
            })
        }
        // A step below works them out, as further columns.
        LogicalPlan::Aggregate(ref aggregate) => {
            let input = aggregate.input.clone();
            let mut columns = Vec::from_iter(input.schema().columns().into_iter().map(Expr::from));
            let above = with_same_names(step, |node| {
                let value = defined(node, input.schema())?;
                if !value.transformed {
                    return Ok(value);
                }
                let name = format!("subquery {}", columns.len());
                columns.push(value.data.alias(&name));
                Ok(Transformed::yes(ident(name)))
            })?;
            if !above.transformed {
                return Ok(above);
            }
            let below = LogicalPlan::Projection(Projection::try_new(columns, input)?);
            above.data.map_children(|_| Ok(Transformed::yes(below.clone())))
        }
        other => Ok(Transformed::no(other)),
    }
}

/// Fails if a subquery is left whose join would have another meaning.
pub fn require_joinable(plan: &LogicalPlan) -> Result<()> {
    let checked = plan.apply_with_subqueries(|step| {
        // The rules may move a value of any other step into a condition.
        let is_condition = matches!(step, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        step.apply_expressions(|expr| {
            expr.apply(|node| match node {
                Expr::InSubquery(_) if !is_condition || loses_unknowns(expr) => {
                    not_impl_err!("this form of IN (SELECT ...) would be false where it is NULL")
                }
                Expr::InSubquery(InSubquery { subquery, .. })
                | Expr::Exists(Exists { subquery, .. }) => {
                    require_no_total(subquery).map(|()| TreeNodeRecursion::Continue)
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    });
    checked.map(drop)
}

fn require_no_total(subquery: &Subquery) -> Result<()> {
    match aggregates_its_matches(subquery) {
        true => not_impl_err!("IN or EXISTS of an aggregate that reads the row of another query"),
        false => Ok(()),
    }
}

/// Whether a condition on the outer row would read an inner table of that name, if it were pushed down.
pub fn hides_an_outer_table(plan: &LogicalPlan) -> Result<bool> {
    let found = plan.apply_with_subqueries(|step| {
        let LogicalPlan::Filter(filter) = step else { return Ok(TreeNodeRecursion::Continue) };
        let is_hidden = filter.predicate.exists(|node| match node {
            Expr::OuterReferenceColumn(_, column) => {
                filter.input.exists(|below| Ok(below.schema().has_column(column)))
            }
            _ => Ok(false),
        })?;
        Ok(if is_hidden { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(found? == TreeNodeRecursion::Stop)
}

fn with_same_names(
    step: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&step);
    step.map_expressions(|expr| {
        let name = names.save(&expr);
        let changed = expr.transform_up(&mut change)?;
        Ok(if changed.transformed { changed.update_data(|it| name.restore(it)) } else { changed })
    })
}

/// Whether it is the form of `NOT IN` whose NULLs a join minds.
fn is_plain_not_in(condition: &Expr) -> bool {
    matches!(condition, Expr::InSubquery(InSubquery { expr, subquery, negated: true })
        if expr.any_column_refs() && subquery.outer_ref_columns.is_empty())
}

/// A join gives false where `IN` is unknown, which shows only under something other than `AND` and `OR`.
fn with_unknowns(condition: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => {
            condition.map_children(|side| with_unknowns(side, input))
        }
        Expr::InSubquery(InSubquery { negated: false, .. }) => Ok(Transformed::no(condition)),
        _ => condition.transform_up(|node| match node {
            Expr::InSubquery(_) => defined(node, input),
            other => Ok(Transformed::no(other)),
        }),
    }
}

fn defined(node: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    let (holds, negated) = match node {
        Expr::Exists(Exists { subquery, negated }) => (has_rows(&subquery, None)?, negated),
        Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
            // Its own name may also be that of a column outside.
            let item = Expr::Column(subquery.subquery.schema().columns().swap_remove(0));
            let items =
                LogicalPlanBuilder::from(subquery.subquery.clone()).project([item.alias(ITEM)])?;
            let subquery = Subquery { subquery: items.build()?.into(), ..subquery };
            let item = ident(ITEM);
            let is_there = item.clone().eq(from_outside(*expr.clone(), input)?);
            let is_unknown = (expr.is_null().and(has_rows(&subquery, None)?))
                .or(has_rows(&subquery, Some(item.is_null()))?);
            let is_among = when(has_rows(&subquery, Some(is_there))?, lit(true))
                .when(is_unknown, lit(ScalarValue::Boolean(None)))
                .otherwise(lit(false))?;
            (is_among, negated)
        }
        other => return Ok(Transformed::no(other)),
    };
    Ok(Transformed::yes(if negated { !holds } else { holds }))
}

fn has_rows(subquery: &Subquery, condition: Option<Expr>) -> Result<Expr> {
    require_no_total(subquery)?;
    let mut rows = LogicalPlanBuilder::from(subquery.subquery.clone());
    if let Some(condition) = condition {
        rows = rows.filter(condition)?;
    }
    let total = rows.aggregate(Vec::<Expr>::new(), [count(lit(1))])?.build()?;
    Ok(scalar_subquery(Arc::new(total)).gt(lit(0i64)))
}

/// An expression as a subquery would write it.
fn from_outside(expr: Expr, input: &DFSchema) -> Result<Expr> {
    let outer = |node| match node {
        Expr::Column(column) => {
            let field = input.field_from_column(&column)?.clone();
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
        }
        other => Ok(Transformed::no(other)),
    };
    expr.transform_up(outer).data()
}
