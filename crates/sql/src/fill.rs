//! Computes a table's [fills](tallyfold_model::Fill), within a query or for rows in hand.
//!
//! A query is typed as if the table had none. Each scan then gains a step that computes its filled columns, so
//! fragments, views and the predicates of deletions have ordinary expressions, and no store knows of fills.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use arrow::{array::RecordBatch, datatypes::DataType};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Case, Expr, LogicalPlan, ident, lit},
    sql::sqlparser::ast,
};
use tallyfold_model::{self as model, Column, Error, Fill, Misfit, TableSpec, time::SessionZone};

use crate::{
    Clock, Planner,
    declare::rules::{catalog_of, columns_in, type_in_casts},
    error::{carry, unsupported},
    error_of,
    insert::check_assignable,
    misfits::VALUE_OR_NULL,
    names::unfilled_rows,
    planner::{guarded, typed},
    relations::unnamed_scan,
    scalar,
    syntax::{self, sql_of},
};

/// A column whose value has no more nodes than this is within every limit of a query.
const FEW_NODES: usize = 64;
/// Each node computes a table's fills for itself, outside any sandbox.
const MOST_NODES: usize = 8192;

/// How a fill's text names the column at a position.
pub(crate) fn reference(table: &TableSpec, at: usize) -> Result<ast::Expr> {
    let name = format!("\"#{at}\"");
    syntax::parse_expr(&match table.rules(at) {
        rules if rules.is_time => format!("({name}::time)"),
        rules if rules.is_wall_clock => format!("({name} AT TIME ZONE 'UTC')"),
        _ => name,
    })
}

/// The fill that gives a column this value, which names others by [`reference`].
pub(crate) fn declare(
    mut value: ast::Expr,
    table: &TableSpec,
    at: usize,
    clock: Clock,
) -> Result<Fill> {
    syntax::require_read_alike(&value, clock.version)?;
    if clock.delay_micros > 0 {
        clock.date_statement(&mut value);
    }
    let (now_micros, zone) = (clock.now_micros, clock.zone.to_string());
    let is_since_v13 = syntax::retyped_form_in(&value).is_some();
    let uncast = Fill { value: sql_of(&value), now_micros, zone, is_since_v13 };
    let (own, own_type) = planned(&uncast, table)?;
    check_assignable(&own_type, &table.columns[at])?;
    if own.is_volatile() {
        return Err(unsupported(
            "\"USING\" must give a row the same value each time; add a column and UPDATE it",
        ));
    }
    let as_stored = if table.rules(at).is_time { "::text" } else { "" };
    let value = format!("CAST({} AS {}){as_stored}", uncast.value, type_in_casts(table, at));
    Ok(Fill { value, ..uncast })
}

/// Whether a fill is a constant other than NULL.
pub(crate) fn is_a_value(fill: &Fill, table: &TableSpec) -> Result<bool> {
    Ok(planned(fill, table)?.0.as_literal().is_some_and(|it| !it.is_null()))
}

/// Whether a fill computes the same under another declaration of its table.
pub(crate) fn is_alike(fill: &Fill, table: &TableSpec, other: &TableSpec) -> Result<bool> {
    Ok(planned(fill, table)? == planned(fill, other)?)
}

/// Whether a filled column's value is short. Fails if it is too long to compute.
pub(crate) fn is_short(table: &TableSpec, at: usize) -> Result<bool> {
    let mut nodes = 0;
    Values::of(table).shown(at)?.apply(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(nodes <= FEW_NODES)
}

/// The positions of the columns that a fill reads.
fn sources(fill: &Fill) -> Result<Vec<usize>> {
    columns_in(&fill.value)?.iter().map(|name| position(name)).collect()
}

fn position(name: &str) -> Result<usize> {
    name.strip_prefix('#').and_then(|it| it.parse().ok()).ok_or_else(|| carry(Error::met_a_bug()))
}

/// A fill as a typed expression, by the clock of its own statement, and its type.
fn planned(fill: &Fill, table: &TableSpec) -> Result<(Expr, DataType)> {
    let column = |at: usize| Column { name: format!("#{at}"), ..table.columns[at].clone() };
    let sources = sources(fill)?;
    let mut read = TableSpec::plain("t", Vec::from_iter(sources.iter().copied().map(column)));
    for (nth, rules) in sources.iter().map(|&at| table.rules(at)).enumerate() {
        read.change_rules(nth, |it| (it.is_real, it.is_double) = (rules.is_real, rules.is_double));
    }
    let from = if sources.is_empty() { "" } else { " FROM t" };
    let mut query = syntax::parse_query(&format!("SELECT {} AS value{from}", fill.value))?;
    if !fill.is_since_v13 {
        syntax::respell_version_12(&mut *query);
    }
    let zone = SessionZone::parse(&fill.zone);
    let zone =
        zone.ok_or_else(|| unsupported(format!("the time zone {} is unknown", fill.zone)))?;
    let catalog = catalog_of(read);
    let plan = typed(query, &catalog, Some(Clock::new(fill.now_micros, zone)))?;

    let (mut value, mut step) = (ident("value"), &plan);
    while let LogicalPlan::Projection(projection) = step {
        value = with_columns(value, |name| {
            let at = projection.schema.index_of_column_by_name(None, name);
            Ok(projection.expr[at.ok_or_else(|| carry(Error::met_a_bug()))?].clone().unalias())
        })?;
        step = &projection.input;
    }
    Ok((value, plan.schema().field(0).data_type().clone()))
}

fn with_columns(value: Expr, mut replacement: impl FnMut(&str) -> Result<Expr>) -> Result<Expr> {
    let replaced = value.transform_up(|node| match node {
        Expr::Column(column) => replacement(&column.name).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    });
    replaced.data()
}

/// Makes the expressions of one table's filled columns, over its stored ones.
struct Values<'a> {
    table: &'a TableSpec,
    planned: BTreeMap<usize, Expr>,
    /// How many nodes the expression in the making has so far.
    nodes: usize,
    /// The fills of so many first columns give NULL where they fail.
    unproven_columns: usize,
}

impl<'a> Values<'a> {
    fn of(table: &'a TableSpec) -> Self {
        Self { table, planned: BTreeMap::new(), nodes: 0, unproven_columns: 0 }
    }

    /// A fill may read columns that have fills themselves. Each is a branch of one `CASE`, since each level
    /// of nested ones doubles the cost of compiling them.
    fn shown(&mut self, at: usize) -> Result<Expr> {
        let table = self.table;
        let stamp = table.stamp_column().ok_or_else(|| carry(Error::met_a_bug()))?;
        let (mut branches, mut unseen) = (Vec::new(), BTreeSet::from([at]));
        let mut value = ident(&table.columns[at].name);
        self.nodes = 0;
        while let Some(column) = unseen.pop_last() {
            let Some(fill) = table.fill(column) else { continue };
            unseen.extend(sources(fill)?);
            branches.push((Box::new(is_written(table, stamp, column)), Box::new(value)));
            value = self.in_row(at, column)?;
        }
        Ok(Expr::Case(Case::new(None, branches, Some(value.into()))))
    }

    /// A column's value in a row that was written before the fill of `first_unwritten`. An unproven column is
    /// NULL if its own fill fails, and later fills go on from that NULL.
    #[recursive::recursive]
    fn in_row(&mut self, at: usize, first_unwritten: usize) -> Result<Expr> {
        let table = self.table;
        let Some(fill) = table.fill(at).filter(|_| first_unwritten <= at) else {
            return Ok(ident(&table.columns[at].name));
        };
        let value = match self.planned.entry(at) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(unknown) => match planned(fill, table)? {
                (value, of) if of == table.columns[at].column_type.arrow() => {
                    unknown.insert(value).clone()
                }
                _ => return Err(carry(Error::met_a_bug())),
            },
        };
        value.apply(|_| {
            self.nodes += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if self.nodes > MOST_NODES {
            return Err(unsupported(
                "the column has been given another type too often, or by too long a \"USING\"; \
                 add a column and UPDATE it",
            ));
        }
        let may_fail = at < self.unproven_columns && !sources(fill)?.is_empty();
        let value = with_columns(value, |name| self.in_row(position(name)?, first_unwritten))?;
        Ok(if may_fail { scalar::call(VALUE_OR_NULL, vec![value]) } else { value })
    }
}

/// The position of the filled column whose value an expression is. No statement can name the stamp, so a `CASE`
/// that begins as that value does is that value.
pub fn filled_column(value: &Expr, table: &TableSpec) -> Option<usize> {
    let Expr::Case(Case { expr: None, when_then_expr, .. }) = value else { return None };
    let (condition, written) = when_then_expr.first()?;
    let (name, stamp) = (&written.try_as_col()?.name, table.stamp_column()?);
    let (at, _) = table.fills().find(|&(at, _)| table.columns[at].name == *name)?;
    (**condition == is_written(table, stamp, at)).then_some(at)
}

/// The test that a row needs no fill in a column.
fn is_written(table: &TableSpec, stamp: usize, at: usize) -> Expr {
    ident(&table.columns[stamp].name).gt(lit(at as i32))
}

/// A typed plan in which each scan that is to show filled columns computes them.
pub(crate) fn with_fills(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_due = |step: &LogicalPlan| match step {
        LogicalPlan::TableScan(scan) if unfilled_rows(scan).is_some() => TreeNodeRecursion::Stop,
        _ => TreeNodeRecursion::Continue,
    };
    if plan.apply_with_subqueries(|step| Ok(is_due(step)))? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let filled = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::TableScan(scan) = &step else { return Ok(Transformed::no(step)) };
        let Some((table, rows)) = unfilled_rows(scan) else { return Ok(Transformed::no(step)) };
        let unproven_columns =
            table.lost_batches().map(|it| it.unproven_columns).max().unwrap_or(0);
        let (spec, mut values) =
            (&table.spec, Values { unproven_columns, ..Values::of(&table.spec) });
        let columns = spec.columns.iter().enumerate().map(|(at, column)| {
            let value = match spec.fill(at).filter(|_| !spec.rules(at).is_dropped) {
                Some(_) => values.shown(at)?,
                None => ident(&column.name),
            };
            Ok(value.alias_qualified(Some(scan.table_name.clone()), &column.name))
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let rows = unnamed_scan("unfilled", table.id, rows.clone())?;
        rows.project(columns)?.build().map(Transformed::yes)
    });
    filled.data()
}

impl Planner {
    /// Stored rows with the values of their table's fills. Their stamps stay as they are. It may wait for
    /// a sandbox, so it is no job for a socket's thread.
    pub fn filled(
        &self,
        table: &TableSpec,
        rows: &RecordBatch,
        misfit: Misfit,
    ) -> model::Result<RecordBatch> {
        if !table.needs_fill(rows) {
            return Ok(rows.clone());
        }
        let is_lenient = misfit == Misfit::IsNull;
        let programs =
            if is_lenient { &self.lenient_fills } else { &self.fills }.of(table, || {
                let mut values = Values::of(table);
                let compile = |(at, _)| {
                    // As in a query, the NULL arises at the fill that fails. The evaluation sees to the last one.
                    values.unproven_columns = if is_lenient { at } else { 0 };
                    self.compile(&[guarded("", || values.shown(at))?], &table.arrow_schema())
                };
                table.fills().map(compile).collect()
            })?;
        let mut columns = rows.columns().to_vec();
        for ((at, _), program) in table.fills().zip(programs.iter()) {
            columns[at] = program.evaluate_with(rows, misfit)?.remove(0);
        }
        RecordBatch::try_new(rows.schema(), columns).map_err(|error| error_of(error.into()))
    }
}
