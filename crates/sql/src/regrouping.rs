//! A second aggregate over a fragment's groups, cut in two.
//!
//! Each meter's highest half hour needs a group for every meter and half hour, and nobody needs to see those.
//! So whoever finishes some of them may aggregate them again, into the [stored
//! columns](Statistic::stored_columns) of the outer statistics. The gateway then only merges these.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, ident},
};
use tallyfold_model::Catalog;
use tallyfold_summary::{Kind, Statistic};

use crate::{
    Fragment, Measure, Shape, aggregate,
    cut::position,
    error::carry,
    error_of,
    expand::call_of,
    pushdown::Trail,
    session::{slot, slot_of},
    state_tables::finish,
    statistic_of,
    typing::{Typer, renamed},
    wire::{decode_expressions, encode_expressions, malformed},
};

/// The first half of such an aggregate. Its expressions read the columns of [`Fragment::output_schema`].
/// It may be applied to the groups in any portions, as long as each group is in exactly one.
#[derive(Clone, Debug)]
pub struct Regrouping {
    /// Applied one after the other.
    pub filter: Vec<Expr>,
    /// What the groups are grouped by. With none, a portion that has any group gives one row.
    pub keys: Vec<Expr>,
    /// The columns that follow the keys.
    pub measures: Vec<Measure>,
}

/// A stage's plan for the case that one of its fragments gives regrouped rows.
pub(crate) struct Regrouped {
    pub(crate) fragment: usize,
    /// The columns of its groups, and those of the rows that take their place.
    pub(crate) groups: SchemaRef,
    pub(crate) rows: SchemaRef,
    pub(crate) regrouping: Regrouping,
    pub(crate) plan: LogicalPlan,
}

impl Regrouping {
    /// The shape of the rows that it makes of such groups.
    pub fn output_schema(&self, groups: &Schema) -> tallyfold_model::Result<SchemaRef> {
        let groups = DFSchema::try_from(groups.clone()).map_err(error_of)?;
        let type_of = |expr: &Expr| expr.get_type(&groups).map_err(error_of);
        let finished = |it: &Measure| it.statistic.result_type(&type_of(&it.argument)?);
        let types = self.keys.iter().map(type_of).chain(self.measures.iter().map(finished));
        let fields =
            types.enumerate().map(|(at, of)| Ok(Field::new(Fragment::column_name(at), of?, true)));
        Ok(Arc::new(Schema::new(fields.collect::<tallyfold_model::Result<Vec<_>>>()?)))
    }

    pub(crate) fn encode(&self, groups: &Schema) -> tallyfold_model::Result<Bytes> {
        let (statistics, arguments): (Vec<_>, Vec<_>) =
            self.measures.iter().map(|it| (it.statistic.clone(), it.argument.clone())).unzip();
        let [filter, keys, arguments] =
            [&self.filter, &self.keys, &arguments].map(|it| encode_expressions(it, groups));
        let form = ([filter?, keys?, arguments?], statistics);
        Ok(postcard::to_stdvec(&form).expect("it is plain data").into())
    }

    /// Reads one that was encoded for such groups.
    pub fn decode(bytes: &[u8], groups: &SchemaRef) -> tallyfold_model::Result<Self> {
        let (lists, statistics): ([Bytes; 3], Vec<Statistic>) =
            postcard::from_bytes(bytes).map_err(|_| malformed())?;
        let [filter, keys, arguments] = lists.map(|it| decode_expressions(&it, groups.clone()));
        let measures = statistics.into_iter().zip(arguments?);
        let measures = measures.map(|(statistic, argument)| Measure { statistic, argument });
        Ok(Self { filter: filter?, keys: keys?, measures: measures.collect() })
    }
}

impl Regrouped {
    /// It cuts the first aggregate that only filters and projections part from the groups of a fragment.
    pub(crate) fn of(
        plan: &LogicalPlan,
        fragments: &[Fragment],
        catalog: &Catalog,
    ) -> Result<Option<Self>> {
        if !plan.exists(|step| Ok(matches!(step, LogicalPlan::Aggregate(_))))? {
            return Ok(None);
        }
        let mut found: Option<Self> = None;
        let rewritten = plan.clone().transform_down(|step| {
            if let LogicalPlan::Aggregate(aggregate) = &step
                && let Some(cut) = Self::of_aggregate(aggregate, fragments, catalog)?
            {
                let merged = found.insert(cut).plan.clone();
                return Ok(Transformed::new(merged, true, TreeNodeRecursion::Stop));
            }
            Ok(Transformed::no(step))
        });
        let plan = rewritten?.data;
        let Some(cut) = found else { return Ok(None) };
        // Branches of a union may share a fragment, and the others need its groups.
        let mut readers = 0;
        plan.apply_with_subqueries(|step| {
            readers += usize::from(slot_of(step) == Some(cut.fragment));
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok((readers == 1).then_some(Self { plan, ..cut }))
    }

    fn of_aggregate(
        aggregate: &Aggregate,
        fragments: &[Fragment],
        catalog: &Catalog,
    ) -> Result<Option<Self>> {
        let Some(source) = Source::of(&aggregate.input) else { return Ok(None) };
        let Source { fragment, groups, trail, filter } = source;
        let Fragment {
            shape: Shape::Groups { keys, measures: inner }, table, grouping_sets, ..
        } = &fragments[fragment]
        else {
            return Ok(None);
        };
        if keys.is_empty() || !grouping_sets.is_empty() {
            return Ok(None);
        }
        let columns = DFSchema::try_from(groups.clone())?;
        let portable = |expr: &Expr| trail.portable(expr, aggregate.input.schema());
        // Intervals that SQL calls equal differ in their bits, and the gateway chooses among them.
        let as_key = |expr: &Expr| {
            let key = portable(expr)?;
            let of = key.get_type(&columns).ok()?;
            let is_plain = !of.is_nested() && !matches!(of, DataType::Interval(_));
            Typer::of(&columns).comparable(key).ok().filter(|_| is_plain)
        };
        let as_measure = |expr: &Expr| {
            let call =
                call_of(expr).filter(|it| it.params.filter.is_none() && !it.params.distinct)?;
            let statistic = statistic_of(&call.func).filter(|it| is_cut_in_two(it))?.clone();
            Some(Measure { statistic, argument: portable(&call.params.args[0])? })
        };
        let outer_keys = aggregate.group_expr.iter().map(as_key).collect::<Option<Vec<_>>>();
        let outer = aggregate.aggr_expr.iter().map(as_measure).collect::<Option<Vec<_>>>();
        let Some((outer_keys, outer)) = outer_keys.zip(outer) else { return Ok(None) };

        let column = |at: usize| ident(Fragment::column_name(at));
        let table = DFSchema::try_from(catalog.tables[table].spec.arrow_schema())?;
        // Sums of sums grow no larger than sums of the rows, whatever their own type allows.
        let summed_type = |argument: &Expr| {
            let (_, inner) = (keys.len()..).zip(inner).find(|(at, _)| *argument == column(*at))?;
            inner.argument.get_type(&table).ok().filter(|_| inner.statistic == Statistic::Sum)
        };
        let (mut stored, mut finished) =
            (Vec::new(), Vec::from_iter((0..outer_keys.len()).map(column)));
        for Measure { statistic, argument } in outer {
            let input = argument.get_type(&columns)?;
            let summed = summed_type(&argument).filter(|_| statistic.kind() == Kind::Sum);
            let partial = partial_statistics(&statistic, summed.as_ref().unwrap_or(&input));
            let merged = partial.into_iter().map(|statistic| {
                let measure = Measure { statistic, argument: argument.clone() };
                column(outer_keys.len() + position(&mut stored, measure))
            });
            let mut merged = Vec::from_iter(merged);
            finished.push(match statistic {
                Statistic::Min | Statistic::Max => merged.remove(0),
                Statistic::Count => finish(statistic, DataType::Int64, merged),
                _ => finish(statistic, input, merged),
            });
        }
        let regrouping = Regrouping { filter, keys: outer_keys, measures: stored };
        let rows = regrouping.output_schema(&groups).map_err(carry)?;
        let merge = |(at, it): (usize, &Measure)| {
            aggregate::call(it.statistic.merger(), column(at)).alias(Fragment::column_name(at))
        };
        let merged = Aggregate::try_new(
            slot(fragment, rows.clone())?.into(),
            finished[..regrouping.keys.len()].to_vec(),
            (regrouping.keys.len()..).zip(&regrouping.measures).map(merge).collect(),
        )?;
        let plan = renamed(finished, LogicalPlan::Aggregate(merged).into(), &aggregate.schema)?;
        Ok(Some(Self { fragment, groups, rows, regrouping, plan }))
    }
}

/// A state that holds values would hardly be smaller than the groups that it is made of.
fn is_cut_in_two(statistic: &Statistic) -> bool {
    matches!(statistic.kind(), Kind::Count | Kind::Sum | Kind::Moments | Kind::Min | Kind::Max)
        && !matches!(
            statistic,
            Statistic::State(_) | Statistic::Stored(_) | Statistic::SumOfSquares
        )
}

/// A sum goes with its count, which tells a sum of nothing from one of zeros.
fn partial_statistics(statistic: &Statistic, input: &DataType) -> Vec<Statistic> {
    if *statistic == Statistic::Sum { &Statistic::Avg } else { statistic }.stored_columns(input)
}

/// The fragment whose groups a step filters and projects.
struct Source {
    fragment: usize,
    groups: SchemaRef,
    trail: Trail,
    filter: Vec<Expr>,
}

impl Source {
    #[recursive::recursive]
    fn of(step: &LogicalPlan) -> Option<Self> {
        if let Some(fragment) = slot_of(step) {
            let groups = step.schema().inner().clone();
            let all = Vec::from_iter(0..groups.fields().len());
            let trail = Trail::new(DFSchema::try_from(groups.clone()).ok()?, &all);
            return Some(Self { fragment, groups, trail, filter: Vec::new() });
        }
        let [input] = step.inputs()[..] else { return None };
        let mut source = Self::of(input)?;
        match step {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(it) => source.trail.project(&it.expr, input.schema()),
            LogicalPlan::Filter(it) => {
                source.filter.push(source.trail.portable(&it.predicate, input.schema())?);
            }
            _ => return None,
        }
        Some(source)
    }
}
