//! Cuts a plan in two: what reads a table's rows, and what reads the results of that.
//!
//! From each table we go up the plan, gathering filters and computed columns, until an aggregate,
//! a `DISTINCT` or a `LIMIT` makes the rows few. All that becomes a [`Fragment`], and a slot for
//! its result takes its place. Window functions on the way are gathered too. Where nothing makes
//! the rows few, they are [streamed](crate::stream). Above an aggregate, a filter on its keys still moves into the fragment.

mod expressions;
mod groups;
mod rows;

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::{DataFusionError, Result},
    logical_expr::{
        Distinct, Expr, Filter, LogicalPlan, LogicalPlanBuilder, SortExpr, Subquery,
        expr::{Placeholder, WindowFunction},
        lit,
        utils::{conjunction, split_conjunction, split_conjunction_owned},
    },
    prelude::ident,
};
use tallyfold_model::{Error, Table};

pub(crate) use self::expressions::{inline, position};
use self::groups::Groups;
use crate::{
    Fragment, Measure, RankFunction, Shape, Top,
    barrier::{is_barrier, is_read_whole},
    error::{carry, unsupported},
    expand::call_of,
    lookup::{SideRole, stages::Unstaged},
    session,
    shared_scans::share_scans,
    statistic_of,
    stream::{cut::can_rank_at_gateway, windows::Windows},
    table_of, ties,
};

const MOST_FRAGMENTS: usize = 64;

/// A plan whose leaves are slots, and the fragment that fills each.
#[derive(Clone, Debug)]
pub(crate) struct Stage {
    pub(crate) plan: LogicalPlan,
    pub(crate) fragments: Vec<Fragment>,
    /// If its rows are the small side of a join.
    pub(crate) side: Option<SideRole>,
}

/// The query's own stage, and before it the subqueries whose results its fragments wait for. The
/// result of the nth has a placeholder named n, in that stage or a later one.
pub(crate) fn cut(plan: LogicalPlan) -> Result<(Vec<Stage>, Stage)> {
    let mut cutter = Cutter::default();
    let last = cutter.stage(plan)?;
    Ok((cutter.earlier, last))
}

#[derive(Default)]
struct Cutter {
    fragments: Vec<Fragment>,
    earlier: Vec<Stage>,
    fragments_made: usize,
    /// Whether the step at hand lies within a view with a security barrier.
    is_behind_barrier: bool,
}

/// What a step of the plan has become.
#[expect(clippy::large_enum_variant, reason = "each is returned once, and never stored")]
enum Part {
    /// Still a table's rows, one for one.
    Rows(Rows),
    /// Something that the gateway can run, and the groups that it passes on one for one, if any.
    Results(LogicalPlan, Option<Groups>),
}

pub(crate) struct Rows {
    table: Arc<Table>,
    filter: Vec<Expr>,
    /// What follows that filter.
    pub(crate) windows: Windows,
    /// Each column of the step, in terms of the table's and of the windows' results.
    pub(crate) columns: Vec<Expr>,
    pub(crate) order: Vec<SortExpr>,
    /// See [`is_read_whole`].
    are_read_whole: bool,
}

impl Rows {
    /// The columns that its expressions read.
    pub(crate) fn schema(&self) -> Result<DFSchema> {
        self.windows.schema(&self.table.spec.arrow_schema())
    }
}

fn must_move_rows(what: &str, table: &Table) -> DataFusionError {
    unsupported(format!(
        "{what} would have to move all the rows of \"{}\"; aggregate them first, or give them a LIMIT",
        table.spec.name
    ))
}

impl Cutter {
    fn stage(&mut self, plan: LogicalPlan) -> Result<Stage> {
        let outer = std::mem::take(&mut self.fragments);
        let plan = self.results(plan)?;
        let mut fragments = std::mem::replace(&mut self.fragments, outer);
        while let Some(side) = Unstaged::first_in(&fragments) {
            let stage = self.stage(side.plan()?)?;
            self.earlier.push(Stage { side: Some(side.role()), ..stage });
            side.stage(&mut fragments, self.earlier.len())?;
        }
        share_scans(plan, fragments)
    }

    fn results(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let names = plan.schema().clone();
        match self.part(plan)? {
            Part::Rows(rows) => self.streamed(rows, &names, None, None),
            Part::Results(plan, _) => Ok(plan),
        }
    }

    #[recursive::recursive]
    fn part(&mut self, step: LogicalPlan) -> Result<Part> {
        if let LogicalPlan::TableScan(scan) = &step
            && let Some(table) = table_of(scan)
        {
            let columns = step.schema().fields().iter().map(|field| ident(field.name())).collect();
            return Ok(Part::Rows(Rows {
                table: table.clone(),
                filter: Vec::new(),
                windows: Windows::default(),
                columns,
                order: Vec::new(),
                are_read_whole: false,
            }));
        }
        let [input] = step.inputs()[..] else {
            let step = step.map_children(|input| self.results(input).map(Transformed::yes));
            return Ok(Part::Results(self.at_gateway(step.data()?)?, None));
        };
        let was_behind = self.is_behind_barrier;
        self.is_behind_barrier |= is_barrier(&step);
        let below = self.part(input.clone())?;
        self.is_behind_barrier = was_behind;
        match below {
            Part::Rows(rows) => self.over_rows(&step, input.schema(), rows),
            Part::Results(input, groups) => self.over_results(step, input, groups),
        }
    }

    /// A step whose one input has been cut.
    fn over_results(
        &mut self,
        step: LogicalPlan,
        input: LogicalPlan,
        mut groups: Option<Groups>,
    ) -> Result<Part> {
        let schema = input.schema().clone();
        let step = match (step, &mut groups) {
            (LogicalPlan::Filter(filter), Some(from)) => {
                let mut kept = Vec::new();
                for condition in split_conjunction(&filter.predicate) {
                    match from.on_keys(condition, &schema)? {
                        Some(on_rows) => self.fragments[from.fragment].filter.push(on_rows),
                        None => {
                            kept.push(condition.clone());
                            from.are_concealed |= self.is_behind_barrier;
                        }
                    }
                }
                let Some(rest) = conjunction(kept) else { return Ok(Part::Results(input, groups)) };
                LogicalPlan::Filter(Filter::try_new(rest, filter.input)?)
            }
            (LogicalPlan::Projection(projection), Some(from)) => {
                let columns = projection.expr.iter().map(|expr| from.on_keys(expr, &schema));
                from.columns = columns.collect::<Result<_>>()?;
                LogicalPlan::Projection(projection)
            }
            (step, Some(from)) if is_barrier(&step) => {
                from.trail = None;
                step
            }
            (step, _) => step,
        };
        if let Some(from) = &mut groups
            && let Some(trail) = from.trail.take()
        {
            let pushdown = &mut self.fragments[from.fragment].pushdown;
            from.trail = trail.follow(&step, &schema, pushdown)?;
        }
        let groups = groups.filter(|_| {
            use LogicalPlan::{Filter, Projection, Sort, SubqueryAlias};
            matches!(step, Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_))
        });
        let cut = step.clone().map_children(|_| Ok(Transformed::yes(input.clone()))).data()?;
        let is_ordered = || step.inputs().into_iter().all(ties::is_ordered);
        Ok(Part::Results(ties::at_gateway(self.at_gateway(cut)?, is_ordered)?, groups))
    }

    /// A step whose inputs are cut, with its subqueries cut too.
    fn at_gateway(&mut self, step: LogicalPlan) -> Result<LogicalPlan> {
        crate::subquery::check(&step)?;
        let step = step.map_subqueries(|subquery| self.results(subquery).map(Transformed::yes));
        step.data()?.recompute_schema()
    }

    fn over_rows(&mut self, step: &LogicalPlan, schema: &DFSchema, mut rows: Rows) -> Result<Part> {
        rows.are_read_whole |= is_read_whole(step);
        rows.windows.note_lookups(&step.expressions());
        let mut on_rows = |expr: &Expr| self.on_rows(expr, schema, &rows);
        match step {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {}
            LogicalPlan::Projection(projection) => {
                rows.columns = projection.expr.iter().map(on_rows).collect::<Result<_>>()?;
            }
            LogicalPlan::Filter(filter) => {
                let earlier_stages = self.earlier.len();
                let predicate = self.on_rows(&filter.predicate, schema, &rows)?;
                let mut conditions = split_conjunction_owned(predicate);
                conditions.retain(|condition| *condition != lit(true));
                let has_subquery = self.earlier.len() > earlier_stages;
                let ranked = rows.windows.ranked(&conditions).filter(|ranked| {
                    !has_subquery
                        && rows.order.is_empty()
                        && can_rank_at_gateway(&rows, &ranked.rank)
                });
                if let Some(ranked) = ranked {
                    return self.filter_on_rank(step, ranked, rows);
                }
                for condition in conditions {
                    rows.filter.extend(rows.windows.add_filter(condition));
                }
            }
            LogicalPlan::Window(window) => {
                let calls = window.window_expr.iter().map(|call| call_on_rows(call, &mut on_rows));
                let calls = calls.collect::<Result<_>>()?;
                let table = rows.table.spec.arrow_schema();
                rows.columns.extend(rows.windows.add_calls(calls, &rows.order, &table)?);
            }
            LogicalPlan::Sort(sort) => {
                let order = sort.expr.iter().map(|key| Ok(key.with_expr(on_rows(&key.expr)?)));
                rows.order = order.collect::<Result<_>>()?;
            }
            LogicalPlan::Limit(limit) => return self.first_rows(step, limit, rows),
            LogicalPlan::Distinct(Distinct::All(_)) => {
                return self.groups(rows.columns.clone(), Vec::new(), rows, step.schema());
            }
            LogicalPlan::Aggregate(aggregate) => {
                let keys = aggregate.group_expr.iter().map(&mut on_rows).collect::<Result<_>>()?;
                let measures = aggregate.aggr_expr.iter().filter_map(call_of).map(|call| {
                    let reader = format!("\"{}\"", call.func.name());
                    let statistic = statistic_of(&call.func)
                        .ok_or_else(|| must_move_rows(&reader, &rows.table))?;
                    Ok(Measure {
                        statistic: statistic.clone(),
                        argument: on_rows(&call.params.args[0])?,
                    })
                });
                let measures = measures.collect::<Result<_>>()?;
                return self.groups(keys, measures, rows, step.schema());
            }
            LogicalPlan::Distinct(Distinct::On(on)) => {
                let by_keys =
                    || on.on_expr.iter().map(|key| key.clone().sort(true, false)).collect();
                let order = on.sort_expr.clone().unwrap_or_else(by_keys);
                let order = order.iter().map(|key| Ok(key.with_expr(on_rows(&key.expr)?)));
                let order = order.collect::<Result<_>>()?;
                rows.columns = on.select_expr.iter().map(on_rows).collect::<Result<_>>()?;
                rows.order = order;
                let top =
                    Top { keys: on.on_expr.len(), limit: 1, ranking: RankFunction::RowNumber };
                let (first, groups) = self.first_of_each_key(rows, step.schema(), top, None)?;
                return Ok(Part::Results(first, groups));
            }
            _ => return self.over_stream(step, rows, None),
        }
        Ok(Part::Rows(rows))
    }

    /// An expression of a step, in terms of the table's columns and of earlier stages' results.
    fn on_rows(&mut self, expr: &Expr, schema: &DFSchema, rows: &Rows) -> Result<Expr> {
        let inlined = inline(expr, schema, |at| Some(rows.columns[at].clone()))?;
        let correlated =
            || must_move_rows("a subquery that reads the row of another query", &rows.table);
        let mut earlier =
            |subquery: Subquery, shape: fn(LogicalPlanBuilder) -> Result<LogicalPlanBuilder>| {
                if crate::joins::is_correlated(&subquery.subquery) {
                    return Err(correlated());
                }
                let stage = self.stage(shape(subquery.subquery.into())?.build()?)?;
                let field = Field::new("", stage.plan.schema().field(0).data_type().clone(), true);
                self.earlier.push(stage);
                let name = format!("${}", self.earlier.len());
                Ok(Expr::Placeholder(Placeholder::new_with_field(name, Some(Arc::new(field)))))
            };
        let waiting = inlined.expect("every column is known").transform_up(|node| {
            Ok(Transformed::yes(match node {
                Expr::OuterReferenceColumn(..) => return Err(correlated()),
                Expr::ScalarSubquery(subquery) => earlier(subquery, |rows| rows.limit(0, Some(2)))?,
                Expr::Exists(exists) => {
                    let any = earlier(exists.subquery, |rows| {
                        rows.limit(0, Some(1))?.project([lit(true)])
                    })?;
                    if exists.negated { any.is_null() } else { any.is_not_null() }
                }
                other => other,
            }))
        });
        waiting.data()
    }

    fn slot(&mut self, shape: Shape, rows: Rows) -> Result<LogicalPlan> {
        self.fragments_made += 1;
        if self.fragments_made > MOST_FRAGMENTS {
            return Err(unsupported(format!(
                "a query may pass over tables {MOST_FRAGMENTS} times at most"
            )));
        }
        let fragment = Fragment::new(rows.table.id, rows.filter, shape);
        let slot = session::slot(
            self.fragments.len(),
            fragment.output_schema(&rows.table).map_err(carry)?,
        );
        self.fragments.push(fragment);
        slot
    }
}

/// A window function with each of its operands rewritten.
fn call_on_rows(
    call: &Expr,
    on_rows: &mut impl FnMut(&Expr) -> Result<Expr>,
) -> Result<WindowFunction> {
    let call = call.clone().unalias_nested().data;
    match call.map_children(|operand| on_rows(&operand).map(Transformed::yes)).data()? {
        Expr::WindowFunction(call) => Ok(*call),
        _ => Err(carry(Error::met_a_bug())),
    }
}
