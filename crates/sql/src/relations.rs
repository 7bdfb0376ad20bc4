//! Makes DataFusion forget what it has deduced about the rows of a step.
//!
//! It works out which columns are unique, and then drops keys of `GROUP BY`, drops a `DISTINCT`, or
//! takes a window's rows to have no peers. After a join or `unnest` it is wrong about them. Tables have
//! no keys, so nothing here needs these *functional dependencies*, and no step may see any.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use datafusion::{
    common::{
        DFSchema, FunctionalDependencies, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, JoinConstraint, LogicalPlan, LogicalPlanBuilder, TableSource,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
    },
    sql::sqlparser::ast::TableFactor,
};

/// Plans each item of a `FROM` so that the `SELECT` around it knows nothing but its columns.
#[derive(Debug, Default)]
pub(crate) struct OpaqueRelations {
    /// Whether the next item is one that this planner has handed back to DataFusion.
    is_handed_back: AtomicBool,
}

impl RelationPlanner for OpaqueRelations {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_handed_back.fetch_not(Ordering::Relaxed) {
            return Ok(RelationPlanning::Original(relation.into()));
        }
        let is_join = matches!(relation, TableFactor::NestedJoin { .. });
        let plan = context.plan(relation)?;
        let plan = if is_join { plan } else { without_shared_columns(plan)? };
        Ok(RelationPlanning::Planned(PlannedRelation::new(forget_at_top(plan)?, None).into()))
    }
}

/// A `*` leaves out every column that is called like one which some `USING` shares, in whatever subquery.
fn without_shared_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let search = plan.apply_with_subqueries(|step| match step {
        LogicalPlan::Join(join) if join.join_constraint == JoinConstraint::Using => {
            Ok(TreeNodeRecursion::Stop)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    });
    if search? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let unmarked = plan.transform_up_with_subqueries(|mut step| {
        if let LogicalPlan::Join(join) = &mut step {
            join.join_constraint = JoinConstraint::On;
        }
        Ok(Transformed::yes(step))
    });
    unmarked.data()
}

/// DataFusion derives dependencies anew with each schema, so call this just before any of its rules.
pub(crate) fn without_dependencies(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| forget(step).map(Transformed::yes)).data()
}

/// Forgets those of the step, and of the steps from which it takes its schema.
#[recursive::recursive]
fn forget_at_top(step: LogicalPlan) -> Result<LogicalPlan> {
    use LogicalPlan::{Filter, Limit, Sort, Subquery, SubqueryAlias};
    match step {
        Filter(_)
        | Limit(_)
        | Sort(_)
        | Subquery(_)
        | SubqueryAlias(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => {
            forget(step.map_children(|input| forget_at_top(input).map(Transformed::yes)).data()?)
        }
        _ => forget(step),
    }
}

fn forget(mut step: LogicalPlan) -> Result<LogicalPlan> {
    let schema = match &mut step {
        LogicalPlan::Aggregate(it) => &mut it.schema,
        LogicalPlan::Distinct(Distinct::On(it)) => &mut it.schema,
        LogicalPlan::Join(it) => &mut it.schema,
        LogicalPlan::Projection(it) => &mut it.schema,
        LogicalPlan::SubqueryAlias(it) => &mut it.schema,
        LogicalPlan::Union(it) => &mut it.schema,
        LogicalPlan::Unnest(it) => &mut it.schema,
        LogicalPlan::Window(it) => &mut it.schema,
        _ => return Ok(step),
    };
    if !schema.functional_dependencies().is_empty() {
        let none = FunctionalDependencies::empty();
        *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(none)?);
    }
    Ok(step)
}

/// A scan that no statement has named. DataFusion takes two scans with one name and schema for equal, whatever
/// their rows, and may then run only one of them. So `identity` must tell apart all sources of this kind in a plan.
pub(crate) fn unnamed_scan(
    kind: &str,
    identity: impl std::fmt::Debug,
    source: Arc<dyn TableSource>,
) -> Result<LogicalPlanBuilder> {
    LogicalPlanBuilder::scan(TableReference::bare(format!("{kind} {identity:?}")), source, None)
}
