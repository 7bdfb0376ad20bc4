//! Finds how much of a plan is only an aggregate, with filters and coarser groupings of its groups.
//!
//! ```text
//! SELECT district, sum(kwh), merged(p99) FROM meter_days WHERE day >= '2020-01-01' GROUP BY 1
//! ```
//!
//! No meter's day has to be finished for this. It is one aggregate by district, of the rows and states
//! whose keys pass the filter, and so only districts leave the workers.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, expr::AggregateFunction, ident, lit,
        utils::split_conjunction, when,
    },
};
use tallyfold_model::{Catalog, Table};
use tallyfold_summary::Fraction;

use super::functions::MERGED;
use crate::{
    Measure, Statistic,
    barrier::is_barrier,
    cut::{inline, position},
    error::carry,
    expand::call_of,
    joins::columns_of,
    scalar, statistic_of,
    typing::Typer,
};

const KEY: &str = "\0key ";
const GROUP: &str = "\0group ";
const MEASURE: &str = "\0measure ";

/// A step of a plan, as one aggregate of the rows below a view's own.
///
/// Three sets of names stand between those rows and the step's columns: the view's *keys*, the *groups*
/// that the step has in their place, and its *measures*.
#[derive(Clone)]
pub(super) struct Groups {
    pub rows: Arc<LogicalPlan>,
    /// The view's state table, if it has one.
    pub states: Option<Arc<Table>>,
    /// Over the rows.
    pub keys: Vec<Expr>,
    /// Conditions over the keys.
    pub filter: Vec<Expr>,
    /// Over the keys.
    pub groups: Vec<Expr>,
    /// Each is over the rows, or else over the keys.
    pub measures: Vec<Measure>,
    /// Conditions over the groups and the measures.
    pub having: Vec<Expr>,
    /// Over the groups and the measures.
    pub columns: Vec<Expr>,
    /// Whether it stands for a call of `merged`, which cannot run as it is.
    pub has_merged: bool,
}

pub(super) fn key_name(at: usize) -> String {
    format!("{KEY}{at}")
}

pub(super) fn group_name(at: usize) -> String {
    format!("{GROUP}{at}")
}

pub(super) fn measure_name(at: usize) -> String {
    format!("{MEASURE}{at}")
}

fn number_in(expr: &Expr, set: &str) -> Option<usize> {
    expr.try_as_col()?.name.strip_prefix(set)?.parse().ok()
}

fn reads(expr: &Expr, set: &str) -> bool {
    expr.column_refs().iter().any(|column| column.name.starts_with(set))
}

pub(super) fn reads_keys(expr: &Expr) -> bool {
    reads(expr, KEY)
}

/// An expression with some values in the place of the keys.
pub(super) fn with_keys(expr: &Expr, keys: &[Expr]) -> Result<Expr> {
    replaced(expr, KEY, keys)
}

fn replaced(expr: &Expr, set: &str, values: &[Expr]) -> Result<Expr> {
    let replace = |node: Expr| {
        Ok(Transformed::yes(number_in(&node, set).map_or(node, |at| values[at].clone())))
    };
    expr.clone().transform_up(replace).data()
}

/// Whether an expression reads nothing but the columns of its step's input.
pub(super) fn is_local(expr: &Expr) -> bool {
    use Expr::{
        Exists, GroupingSet, InSubquery, OuterReferenceColumn, ScalarSubquery, SetComparison,
    };
    let reads_more = |node: &Expr| {
        Ok(matches!(
            node,
            ScalarSubquery(_)
                | InSubquery(_)
                | Exists(_)
                | SetComparison(_)
                | OuterReferenceColumn(..)
                | GroupingSet(_)
        ))
    };
    expr.exists(reads_more).is_ok_and(|reads_more| !reads_more)
}

impl Groups {
    /// `None` if the step is anything else, or has a security barrier above that aggregate.
    #[recursive::recursive]
    pub fn of(step: &LogicalPlan, catalog: &Catalog) -> Result<Option<Self>> {
        let [input] = step.inputs()[..] else { return Ok(None) };
        if is_barrier(step) || !step.expressions().iter().all(is_local) {
            return Ok(None);
        }
        let (schema, below) = (input.schema(), Self::of(input, catalog)?);
        let Some(mut below) = below else {
            return Ok(if let LogicalPlan::Aggregate(aggregate) = step {
                Self::of_aggregate(aggregate)
            } else {
                None
            });
        };
        match step {
            LogicalPlan::SubqueryAlias(alias) => {
                below.states = below.states.or(super::named(alias.alias.table(), catalog).cloned());
            }
            LogicalPlan::Projection(projection) => {
                below.columns = projection
                    .expr
                    .iter()
                    .map(|it| below.inlined(it, schema))
                    .collect::<Result<_>>()?;
            }
            LogicalPlan::Filter(filter) => {
                for condition in split_conjunction(&filter.predicate) {
                    let condition = below.inlined(condition, schema)?;
                    // With no keys there is a group even of no rows, so no filter can move below it.
                    match below.over_keys(&condition)?.filter(|_| !below.groups.is_empty()) {
                        Some(on_keys) => below.filter.push(on_keys),
                        None => below.having.push(condition),
                    }
                }
            }
            LogicalPlan::Aggregate(aggregate) => {
                return Ok(below.regrouped(aggregate)?.or_else(|| Self::of_aggregate(aggregate)));
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                return below.regrouped(&Aggregate::try_new(
                    input.clone(),
                    columns_of(schema),
                    Vec::new(),
                )?);
            }
            _ => return Ok(None),
        }
        Ok(Some(below))
    }

    fn of_aggregate(aggregate: &Aggregate) -> Option<Self> {
        let measure = |call: &AggregateFunction| {
            Some(Measure {
                statistic: statistic_of(&call.func)?.clone(),
                argument: call.params.args[0].clone(),
            })
        };
        let measures = aggregate
            .aggr_expr
            .iter()
            .map(|it| measure(call_of(it).filter(|it| !it.params.distinct)?));
        let measures = measures.collect::<Option<Vec<_>>>()?;
        let keys = Vec::from_iter(aggregate.group_expr.iter().map(|key| key.clone().unalias()));
        let columns = (0..keys.len()).map(group_name).chain((0..measures.len()).map(measure_name));
        Some(Self {
            rows: aggregate.input.clone(),
            states: None,
            filter: Vec::new(),
            groups: (0..keys.len()).map(|at| ident(key_name(at))).collect(),
            having: Vec::new(),
            columns: columns.map(ident).collect(),
            keys,
            measures,
            has_merged: false,
        })
    }

    fn inlined(&self, expr: &Expr, schema: &DFSchema) -> Result<Expr> {
        Ok(inline(expr, schema, |at| Some(self.columns[at].clone()))?
            .expect("every column is known"))
    }

    /// An expression over the groups as one over the keys, unless it reads a measure.
    fn over_keys(&self, expr: &Expr) -> Result<Option<Expr>> {
        (!reads(expr, MEASURE)).then(|| replaced(expr, GROUP, &self.groups)).transpose()
    }

    /// An aggregate of these groups, if it needs none of them finished.
    fn regrouped(mut self, aggregate: &Aggregate) -> Result<Option<Self>> {
        let (schema, mut groups, mut columns) = (aggregate.input.schema(), Vec::new(), Vec::new());
        if !self.having.is_empty() || self.groups.is_empty() && !aggregate.group_expr.is_empty() {
            return Ok(None);
        }
        for key in &aggregate.group_expr {
            let Some(key) = self.over_keys(&self.inlined(key, schema)?)? else { return Ok(None) };
            columns.push(ident(group_name(position(&mut groups, key))));
        }
        let calls = || aggregate.aggr_expr.iter().filter_map(call_of);
        let merges = calls().any(|call| call.func.name() == MERGED);
        for call in calls() {
            let Some(value) = call.params.args.first() else { return Ok(None) };
            let value = self.inlined(value, schema)?;
            let column = match statistic_of(&call.func) {
                _ if call.params.distinct => None,
                // As a stored column it would have the view's seed, which many views lack.
                Some(Statistic::ApproxCountDistinct) if !merges && self.states.is_some() => None,
                Some(outer) => {
                    let types = [
                        call.params.args[0].get_type(schema)?,
                        Expr::AggregateFunction(call.clone()).get_type(schema)?,
                    ];
                    self.composed(outer, value, types, groups.is_empty())?
                }
                None if call.func.name() == MERGED => self.merged(call, value)?,
                None => None,
            };
            let Some(column) = column else { return Ok(None) };
            columns.push(column);
        }
        Ok(Some(Self { groups, columns, ..self }))
    }

    /// A statistic of a column as one of the rows or keys, as a sum of counts is a count. `types` are those
    /// of the column and of the result, and `is_total` says that there is no `GROUP BY`.
    fn composed(
        &mut self,
        outer: &Statistic,
        value: Expr,
        types: [DataType; 2],
        is_total: bool,
    ) -> Result<Option<Expr>> {
        use Statistic::{Count, Max, Min, Sum};
        if self.groups.is_empty() {
            return Ok(None);
        } else if let Some(argument) = self.over_keys(&value)? {
            let is_of_keys = outer.kind().ignores_repeats() && reads_keys(&argument);
            return Ok(
                is_of_keys.then(|| self.measure(Measure { statistic: outer.clone(), argument }))
            );
        }
        let Some(inner) = number_in(&value, MEASURE).map(|at| &self.measures[at]) else {
            return Ok(None);
        };
        let value = match (outer, &inner.statistic) {
            (Min, Min) | (Max, Max) => value,
            // Each group's sum of doubles is rounded.
            (Sum, Sum) if !types[0].is_floating() => value,
            (Sum, Count) if !is_total => value,
            // The sum of no groups is NULL, and only a count of all rows shows that there are none.
            (Sum, Count) if inner.argument == lit(true) => {
                when(value.clone().gt(lit(0i64)), value).end()?
            }
            _ => return Ok(None),
        };
        Ok(Some(if types[0] == types[1] { value } else { scalar::cast(value, &types[1])? }))
    }

    fn merged(&mut self, call: &AggregateFunction, value: Expr) -> Result<Option<Expr>> {
        use Statistic::{
            ApproxQuantile, PercentileCont, PercentileContDesc, PercentileDisc, PercentileDiscDesc,
        };
        self.has_merged = true;
        let fraction = match &call.params.args[..] {
            _ if call.params.filter.is_some() || reads(&value, GROUP) => return Ok(None),
            [_] => return Ok(Some(value)),
            [_, fraction @ Expr::Literal(..)] => {
                Typer::of(&DFSchema::empty()).convert(fraction.clone(), &DataType::Float64)?
            }
            _ => return Ok(None),
        };
        let (Some(at), Some(&ScalarValue::Float64(Some(fraction)))) =
            (number_in(&value, MEASURE), fraction.as_literal())
        else {
            return Ok(None);
        };
        let mut measure = self.measures[at].clone();
        let (ApproxQuantile(own)
        | PercentileCont(own)
        | PercentileContDesc(own)
        | PercentileDisc(own)
        | PercentileDiscDesc(own)) = &mut measure.statistic
        else {
            return Ok(None);
        };
        *own = Fraction::new(fraction).map_err(carry)?;
        Ok(Some(self.measure(measure)))
    }

    fn measure(&mut self, measure: Measure) -> Expr {
        ident(measure_name(position(&mut self.measures, measure)))
    }

    /// The key that one of its columns is, over its table's columns.
    pub fn key_shown_at(&self, at: usize, table: &Table) -> Result<Option<Expr>> {
        let key =
            number_in(&self.columns[at], GROUP).and_then(|at| number_in(&self.groups[at], KEY));
        key.map(|key| self.key_over_table(key, table)).transpose()
    }

    /// One of its keys as a fragment has it.
    pub fn key_over_table(&self, key: usize, table: &Table) -> Result<Expr> {
        Typer::of(&DFSchema::try_from(table.spec.arrow_schema())?)
            .comparable(self.over_table(&self.keys[key])?)
    }

    /// An expression over its rows as one over the bare names of their table's columns.
    pub fn over_table(&self, expr: &Expr) -> Result<Expr> {
        let (mut step, mut expr) = (&*self.rows, expr.clone());
        loop {
            let (values, below) = match step {
                LogicalPlan::Projection(it) => (it.expr.clone(), Some(&*it.input)),
                LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
                    (columns_of(step.inputs()[0].schema()), Some(step.inputs()[0]))
                }
                _ => (step.schema().fields().iter().map(|it| ident(it.name())).collect(), None),
            };
            expr =
                inline(&expr, step.schema(), |at| Some(values[at].clone().unalias_nested().data))?
                    .expect("every column is known");
            let Some(below) = below else { return Ok(expr) };
            step = below;
        }
    }
}
