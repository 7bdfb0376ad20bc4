//! Cuts a plan in two: what reads a table's rows, and what reads the results of that.
//!
//! From each table we go up the plan, gathering filters and computed columns, until an aggregate,
//! a `DISTINCT` or a `LIMIT` makes the rows few. All that becomes a [`Fragment`], and a slot for
//! its result takes its place. Window functions on the way are gathered too. Where nothing makes
//! the rows few, they are [streamed](crate::stream). Above an aggregate, a filter on its keys still moves into the fragment.

use std::sync::Arc;

use arrow::{compute::SortOptions, datatypes::Field};
use datafusion::{
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::{DataFusionError, Result},
    logical_expr::{
        Aggregate, Distinct, Expr, ExprSchemable, FetchType, Filter, Limit, LogicalPlan,
        LogicalPlanBuilder, SkipType, SortExpr, Subquery,
        expr::{Placeholder, WindowFunction},
        expr_rewriter::normalize_cols,
        lit,
        utils::{conjunction, split_conjunction, split_conjunction_owned},
    },
    prelude::ident,
};
use tallyfold_model::{Error, Table};

use crate::{
    Fragment, Measure, RankFunction, Shape, Statistic, Top,
    error::{carry, unsupported},
    expand::call_of,
    joins::combine,
    lookup::{SideRole, stages::Unstaged},
    pushdown::Trail,
    session,
    shared_scans::share_scans,
    statistic_of,
    stream::{
        cut::{can_rank_at_gateway, stream_of},
        windows::{Ranked, Windows},
    },
    table_of, ties,
    typing::{Typer, fold, renamed},
    weight::Weight,
};

const MOST_FRAGMENTS: usize = 64;
/// The rows of a larger `LIMIT` are streamed, and not gathered in memory.
const MOST_GATHERED_ROWS: usize = 1 << 16;
/// A `LIMIT` that no table reaches.
const NO_LIMIT: usize = i64::MAX as usize;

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
}

impl Rows {
    /// The columns that its expressions read.
    pub(crate) fn schema(&self) -> Result<DFSchema> {
        self.windows.schema(&self.table.spec.arrow_schema())
    }
}

struct Groups {
    fragment: usize,
    /// Each column that follows from the keys alone, in terms of the table's columns.
    columns: Vec<Option<Expr>>,
    trail: Option<Trail>,
}

fn must_move_rows(what: &str, table: &Table) -> DataFusionError {
    unsupported(format!(
        "{what} would have to move all the rows of \"{}\"; aggregate them first, or give them a LIMIT",
        table.spec.name
    ))
}

/// `expr` with each column replaced by what it stands for, if all are known.
pub(crate) fn inline(
    expr: &Expr,
    schema: &DFSchema,
    known: impl Fn(usize) -> Option<Expr>,
) -> Result<Option<Expr>> {
    let mut complete = true;
    let inlined = expr.clone().transform_up(|node| {
        Ok(Transformed::yes(match node {
            Expr::Alias(alias) => *alias.expr,
            Expr::Column(ref column) => {
                known(schema.index_of_column(column)?).unwrap_or_else(|| {
                    complete = false;
                    node
                })
            }
            _ => fold(node),
        }))
    });
    let inlined = inlined.data()?;
    Weight::of_expressions([&inlined]).check().map_err(carry)?;
    Ok(complete.then_some(inlined))
}

impl Groups {
    fn on_keys(&self, expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
        let reads_more = expr.exists(|node| {
            use Expr::{Exists, InSubquery, OuterReferenceColumn, ScalarSubquery};
            Ok(matches!(
                node,
                ScalarSubquery(_) | InSubquery(_) | Exists(_) | OuterReferenceColumn(..)
            ))
        });
        if reads_more? { Ok(None) } else { inline(expr, schema, |at| self.columns[at].clone()) }
    }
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
            }));
        }
        let [input] = step.inputs()[..] else {
            let step = step.map_children(|input| self.results(input).map(Transformed::yes));
            return Ok(Part::Results(self.at_gateway(step.data()?)?, None));
        };
        match self.part(input.clone())? {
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
                        None => kept.push(condition.clone()),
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

    /// A slot for all the rows, or for those that `top` keeps. See [`stream_of`] for `rank`.
    fn streamed(
        &mut self,
        mut rows: Rows,
        names: &DFSchema,
        top: Option<Top>,
        rank: Option<&Expr>,
    ) -> Result<LogicalPlan> {
        let (stream, columns) = stream_of(&mut rows, top, rank)?;
        let slot = self.slot(Shape::Stream(stream.into()), rows)?;
        let columns = normalize_cols(columns, &slot)?;
        renamed(columns, Arc::new(slot), names)
    }

    /// Has the gateway run a step on the streamed rows of its input.
    fn over_stream(&mut self, step: &LogicalPlan, rows: Rows, top: Option<Top>) -> Result<Part> {
        let input = self.streamed(rows, step.inputs()[0].schema(), top, None)?;
        self.over_results(step.clone(), input, None)
    }

    /// As [`Self::streamed`]. The rows of a key are like a group, in that a later filter on the key
    /// can move into the fragment.
    fn first_of_each_key(
        &mut self,
        rows: Rows,
        names: &DFSchema,
        top: Top,
        rank: Option<&Expr>,
    ) -> Result<(LogicalPlan, Option<Groups>)> {
        let is_key = |column: &Expr| rows.order[..top.keys].iter().any(|key| key.expr == *column);
        let groups = rows.windows.is_empty().then(|| Groups {
            fragment: self.fragments.len(),
            columns: rows.columns.iter().map(|it| is_key(it).then(|| it.clone())).collect(),
            trail: None,
        });
        Ok((self.streamed(rows, names, Some(top), rank)?, groups))
    }

    /// A filter that bounds a rank, as in `WHERE row_number <= 3`.
    fn filter_on_rank(&mut self, filter: &LogicalPlan, ranked: Ranked, rows: Rows) -> Result<Part> {
        let Ranked { earlier, order, top, rank, is_whole_filter } = ranked;
        let rows = Rows { windows: earlier, order, ..rows };
        let (first, groups) = self.first_of_each_key(rows, filter.schema(), top, Some(&rank))?;
        match is_whole_filter {
            true => Ok(Part::Results(first, groups)),
            false => self.over_results(filter.clone(), first, groups),
        }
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

    fn groups(
        &mut self,
        keys: Vec<Expr>,
        measures: Vec<Measure>,
        rows: Rows,
        names: &DFSchema,
    ) -> Result<Part> {
        let stored = rows.schema()?;
        let (mut own_keys, mut own_measures, mut positions) = (Vec::new(), Vec::new(), Vec::new());
        let keys = keys.into_iter().map(|key| Typer::of(&stored).comparable(key));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        for key in &keys {
            positions.push(position(&mut own_keys, key.clone()));
        }
        for measure in measures {
            positions.push(own_keys.len() + position(&mut own_measures, measure));
        }
        if !rows.windows.is_empty() {
            let groups = self.groups_of_windows(own_keys, own_measures, rows)?;
            return Ok(Part::Results(picked(groups, &positions, names)?, None));
        }
        let fragment = self.fragments.len();
        let slot = self.slot(Shape::Groups { keys: own_keys, measures: own_measures }, rows)?;
        let output = DFSchema::try_from(slot.schema().inner().clone())?;
        // With no keys there is a group even of no rows, so no filter can move below it.
        let groups = (!keys.is_empty()).then(|| {
            let mut columns: Vec<_> = keys.into_iter().map(Some).collect();
            columns.resize(positions.len(), None);
            Groups { fragment, columns, trail: Some(Trail::new(output, &positions)) }
        });
        Ok(Part::Results(picked(slot, &positions, names)?, groups))
    }

    /// The keys and measures of each group. A group that lies within one partition of the windows is
    /// finished there. Of any other, each node sends states, which the gateway merges.
    fn groups_of_windows(
        &mut self,
        keys: Vec<Expr>,
        measures: Vec<Measure>,
        mut rows: Rows,
    ) -> Result<LogicalPlan> {
        let schema = rows.schema()?;
        let windows = std::mem::take(&mut rows.windows);
        if windows.keeps_together(&keys) {
            let stream = windows.into_stream(keys, Some(measures))?;
            return self.slot(Shape::Stream(stream.into()), rows);
        }
        let key_count = keys.len();
        let state_of = |measure: &Measure| Measure {
            statistic: Statistic::State(measure.statistic.kind()),
            argument: measure.argument.clone(),
        };
        let stream = windows.into_stream(keys, Some(measures.iter().map(state_of).collect()))?;
        let slot = self.slot(Shape::Stream(stream.into()), rows)?;
        let mut keys = Vec::from_iter(slot.schema().columns().into_iter().map(Expr::Column));
        let merged = keys.split_off(key_count).into_iter().zip(measures).map(|(state, measure)| {
            let no_value = lit(ScalarValue::try_from(measure.argument.get_type(&schema)?)?);
            Ok(combine(&measure.statistic, state, no_value, lit(1i64)))
        });
        let merged = merged.collect::<Result<_>>()?;
        Aggregate::try_new(Arc::new(slot), keys, merged).map(LogicalPlan::Aggregate)
    }

    fn first_rows(&mut self, step: &LogicalPlan, limit: &Limit, mut rows: Rows) -> Result<Part> {
        let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return self.over_stream(step, rows, None);
        };
        let needed = skip.saturating_add(fetch);
        if skip == 0 && fetch >= NO_LIMIT {
            return Ok(Part::Results(self.streamed(rows, step.schema(), None, None)?, None));
        } else if needed > MOST_GATHERED_ROWS || !rows.windows.is_empty() {
            let top = Top { keys: 0, limit: needed, ranking: RankFunction::RowNumber };
            let top = (!rows.order.is_empty() || !rows.windows.is_empty()).then_some(top);
            return self.over_stream(step, rows, top);
        }
        let stored = DFSchema::try_from(rows.table.spec.arrow_schema())?;
        let mut columns = Vec::new();
        let positions: Vec<_> =
            rows.columns.drain(..).map(|column| position(&mut columns, column)).collect();
        let mut order = Vec::new();
        for key in rows.order.drain(..) {
            let at = position(&mut columns, Typer::of(&stored).comparable(key.expr)?);
            order.push((at, SortOptions::new(!key.asc, key.nulls_first)));
        }
        if columns.is_empty() {
            columns.push(lit(true));
        }
        let shape = Shape::Rows { columns, order: order.clone(), limit: needed };
        let mut first = LogicalPlanBuilder::from(self.slot(shape, rows)?);
        if !order.is_empty() {
            let slot = first.schema().columns();
            let key = |(at, by): (usize, SortOptions)| {
                Expr::Column(slot[at].clone()).sort(!by.descending, by.nulls_first)
            };
            first = first.sort(order.into_iter().map(key).collect::<Vec<_>>())?;
        }
        let first = first.limit(skip, Some(fetch))?.build()?;
        Ok(Part::Results(picked(first, &positions, limit.input.schema())?, None))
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

/// Where `item` is in `list`, to which it is added if it is new.
pub(crate) fn position<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|listed| *listed == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

fn picked(input: LogicalPlan, positions: &[usize], names: &DFSchema) -> Result<LogicalPlan> {
    let columns =
        positions.iter().map(|&at| Expr::from(input.schema().qualified_field(at))).collect();
    renamed(columns, Arc::new(input), names)
}
