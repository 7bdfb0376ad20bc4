//! Whether a query read other columns under the names that its tables' columns once had.
//!
//! A name that has come to a table or left it can change what a query means in many ways: through
//! an outer query, an alias, `NATURAL`, or a position after a `*`. So none of those is looked for.
//! The query is bound under both sets of names, and the columns that each step uses are compared.

use std::{collections::BTreeMap, sync::Arc};

use datafusion::{
    common::{
        NullEquality,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Distinct, Expr, LogicalPlan},
    prelude::Column,
    sql::sqlparser::ast,
};
use tallyfold_model::{Catalog, TableId};

use crate::{Clock, names::Names, table_of};

/// The names that the columns of some tables had at an earlier snapshot, in their order.
pub type FormerColumns = BTreeMap<TableId, Vec<String>>;

/// A query that was an error under the former names has had no other meaning.
pub(crate) fn is_bound_anew(
    query: Box<ast::Query>,
    catalog: &Catalog,
    former: &FormerColumns,
    clock: Clock,
) -> Result<bool> {
    let mut earlier = catalog.clone();
    for (id, table) in &mut earlier.tables {
        let Some(names) = former.get(id) else { continue };
        let columns = &mut Arc::make_mut(table).spec.columns;
        columns.truncate(names.len());
        columns.iter_mut().zip(names).for_each(|(column, name)| column.name.clone_from(name));
    }
    let mut names = Names::new(&earlier, None, Some(clock));
    names.catalog_of_views = Some(catalog);
    let Ok(then) = names.plan(query.clone()) else { return Ok(false) };
    let now = Names::new(catalog, None, Some(clock)).plan(query)?;
    Ok(uses(&then, former)? != uses(&now, former)?)
}

/// A number for a column, whatever it is called. One that was added since has none, and is all NULL.
type Origin = Option<usize>;
type Scope = Vec<(Column, Origin)>;

/// The columns that each expression and each result of a query uses.
fn uses(plan: &LogicalPlan, former: &FormerColumns) -> Result<Vec<Vec<Origin>>> {
    let mut search = Search { former, columns: 0, uses: Vec::new() };
    search.query(plan, &[])?;
    Ok(search.uses)
}

struct Search<'a> {
    former: &'a FormerColumns,
    columns: usize,
    uses: Vec<Vec<Origin>>,
}

impl Search<'_> {
    /// A `*` may show added columns beside the others.
    fn query(&mut self, plan: &LogicalPlan, outer: &[(Column, Origin)]) -> Result<()> {
        let shown = self.step(plan, outer)?.into_iter().map(|(_, origin)| origin);
        self.uses.push(shown.filter(Option::is_some).collect());
        Ok(())
    }

    #[recursive::recursive]
    fn step(&mut self, plan: &LogicalPlan, outer: &[(Column, Origin)]) -> Result<Scope> {
        let mut inputs: Vec<Scope> = Vec::new();
        for input in plan.inputs() {
            // The right side of a lateral join may read the left.
            let left = if matches!(plan, LogicalPlan::Join(_)) { inputs.concat() } else { vec![] };
            inputs.push(self.step(input, &[&left, outer].concat())?);
        }
        let (own, columns) = (inputs.concat(), plan.schema().columns());
        let origins = match plan {
            LogicalPlan::TableScan(scan) => {
                let former = table_of(scan).and_then(|table| self.former.get(&table.id));
                let width = former.map_or(columns.len(), Vec::len);
                (0..columns.len()).map(|at| (at < width).then(|| self.number())).collect()
            }
            LogicalPlan::SubqueryAlias(_) => own.iter().map(|(_, origin)| *origin).collect(),
            LogicalPlan::Projection(step) => self.selected(&step.expr, &own, outer)?,
            LogicalPlan::Distinct(Distinct::On(step)) => {
                let order = step.sort_expr.iter().flatten().map(|key| &key.expr);
                step.on_expr.iter().chain(order).try_for_each(|key| self.expr(key, &own, outer))?;
                self.selected(&step.select_expr, &own, outer)?
            }
            LogicalPlan::Union(_) => self.matched(&inputs, columns.len()),
            // `INTERSECT` and `EXCEPT`.
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                self.matched(&inputs, columns.len())
            }
            _ => {
                plan.expressions().iter().try_for_each(|expr| self.expr(expr, &own, outer))?;
                let origin = |column| find(column, &own).unwrap_or_else(|| Some(self.number()));
                columns.iter().map(origin).collect()
            }
        };
        Ok(columns.into_iter().zip(origins).collect())
    }

    /// A column that is only passed on counts where it is used.
    fn selected(
        &mut self,
        list: &[Expr],
        own: &[(Column, Origin)],
        outer: &[(Column, Origin)],
    ) -> Result<Vec<Origin>> {
        let origin = |expr: &Expr| {
            if let Expr::Column(column) = expr.clone().unalias()
                && let Some(origin) = find(&column, own)
            {
                return Ok(origin);
            }
            self.expr(expr, own, outer).map(|()| Some(self.number()))
        };
        list.iter().map(origin).collect()
    }

    /// The columns of a set operation, which matches those of its inputs by their positions.
    fn matched(&mut self, inputs: &[Scope], width: usize) -> Vec<Origin> {
        let origin = |at: usize| {
            let each = Vec::from_iter(inputs.iter().map(|input| input[at].1));
            each.iter().any(Option::is_some).then(|| {
                self.uses.push(each);
                self.number()
            })
        };
        (0..width).map(origin).collect()
    }

    fn expr(
        &mut self,
        expr: &Expr,
        own: &[(Column, Origin)],
        outer: &[(Column, Origin)],
    ) -> Result<()> {
        let mut used = Vec::new();
        expr.apply(|part| {
            let mut within = |plan: &LogicalPlan| self.query(plan, &[own, outer].concat());
            match part {
                Expr::Column(column) => used.extend(find(column, own)),
                Expr::OuterReferenceColumn(_, column) => used.extend(find(column, outer)),
                Expr::ScalarSubquery(it) => within(&it.subquery)?,
                Expr::Exists(it) => within(&it.subquery.subquery)?,
                Expr::InSubquery(it) => within(&it.subquery.subquery)?,
                Expr::SetComparison(it) => within(&it.subquery.subquery)?,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        self.uses.push(used);
        Ok(())
    }

    fn number(&mut self) -> usize {
        self.columns += 1;
        self.columns
    }
}

fn find(column: &Column, scope: &[(Column, Origin)]) -> Option<Origin> {
    let named = || scope.iter().filter(|(other, _)| other.name == column.name);
    let found = named().find(|(other, _)| other.relation == column.relation);
    let found = found.or_else(|| named().next().filter(|_| column.relation.is_none()));
    found.map(|(_, origin)| *origin)
}
