//! Goes up a plan, and decides for each join which side moves.

use std::{cmp::Reverse, sync::Arc};

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Distinct, Expr, Join, JoinType, LogicalPlan, Operator, Projection, Union, lit,
        utils::merge_schema,
    },
};

use super::{
    JoinSite, JoinStatistics,
    expressions::{
        as_correlated, as_own, columns_of, conjuncts, filtered, has_subquery, reads_only,
        without_copies,
    },
    gather, has_rows, is_in_place, is_rows,
    matching::Matching,
    preaggregation::preaggregate,
    pushdown::{is_plain, join_of, padded_sides},
    size::{Estimate, check_movable, choose_site, is_worth_sending},
    subqueries,
};
use crate::{
    cut::position,
    error::unsupported,
    lookup::{Output, Side, SideRole},
    scalar,
    typing::renamed,
};

pub(super) struct Placer<'a> {
    statistics: &'a JoinStatistics,
    names_made: usize,
    sides: Vec<(LogicalPlan, SideRole)>,
    pub(super) steps: Vec<String>,
}

impl<'a> Placer<'a> {
    pub(super) fn new(statistics: &'a JoinStatistics) -> Self {
        Self { statistics, names_made: 0, sides: Vec::new(), steps: Vec::new() }
    }

    /// A plan with the same rows and columns, whose joins have been placed.
    #[recursive::recursive]
    pub(super) fn place(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if let LogicalPlan::Join(join) = &plan
            && has_rows(&plan)
            && is_movable(join)
        {
            let names = plan.schema().clone();
            let joined = match join.join_type {
                JoinType::Inner => self.inner_joins(plan)?,
                _ => self.outer_join(join)?,
            };
            return renamed(columns_of(&names), Arc::new(joined), &names);
        }
        if let LogicalPlan::Subquery(mut lateral) = plan {
            lateral.subquery =
                Arc::new(gather(self.place(Arc::unwrap_or_clone(lateral.subquery))?)?);
            return Ok(LogicalPlan::Subquery(lateral));
        }
        let step = plan.map_children(|input| self.place(input).map(Transformed::yes)).data()?;
        let step = subqueries::rewrite(self, step)?;
        match step {
            LogicalPlan::Union(_) => {
                step.map_children(|it| gather(it).map(Transformed::yes)).data()
            }
            LogicalPlan::Join(join) => self.as_written(join),
            LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
                preaggregate(self, step)
            }
            _ => Ok(step),
        }
    }

    pub(super) fn estimate(&self, plan: &LogicalPlan) -> Estimate {
        Estimate::of(plan, &self.statistics.limits)
    }

    /// A name that no other column has.
    pub(super) fn new_name(&mut self) -> String {
        self.names_made += 1;
        format!("\0joined {}", self.names_made)
    }

    /// A side to be broadcast, from a plan whose joins have been placed. Equal plans share one.
    pub(super) fn new_side(&mut self, plan: LogicalPlan, keys: usize) -> Result<Side> {
        self.side_as(plan, SideRole { keys, stays_on_workers: false })
    }

    fn side_as(&mut self, plan: LogicalPlan, role: SideRole) -> Result<Side> {
        let plan = gather(plan)?;
        Ok(Side::planned(position(&mut self.sides, (plan.clone(), role)), plan, role))
    }

    /// Brings a table's rows to the gateway for a step that has no way to leave them, unless they are many.
    pub(super) fn gather_if_small(
        &mut self,
        plan: LogicalPlan,
        reader: &str,
    ) -> Result<LogicalPlan> {
        if !is_in_place(&plan) {
            return Ok(plan);
        }
        let estimate = self.estimate(&plan);
        if !estimate.is_small(&self.statistics.limits) {
            return Err(unsupported(format!(
                "{reader} would have to move all the rows of {estimate}; write it as a join, or match it by column = value"
            )));
        }
        self.steps.push(format!("Gather {estimate} for {reader}"));
        gather(plan)
    }

    /// Starts from the input that had best stay, and joins the others to it one by one.
    fn inner_joins(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut unplaced = Vec::new();
        let mut conditions = Vec::new();
        flatten(plan, &mut unplaced, &mut conditions);
        let mut inputs =
            unplaced.into_iter().map(|it| self.place(it)).collect::<Result<Vec<_>>>()?;
        inputs.sort_by_cached_key(|input| {
            Reverse((self.estimate(input).cost_of_moving(&self.statistics.limits), has_rows(input)))
        });
        let mut joined = inputs.remove(0);
        while !inputs.is_empty() {
            let best = (0..inputs.len())
                .min_by_key(|&at| Reverse(connection(&joined, &inputs[at], &conditions)));
            let next = inputs.remove(best.unwrap_or(0));
            let both = merge_schema(&[&joined, &next]);
            let on = Vec::from_iter(conditions.extract_if(.., |it| reads_only(it, &both)));
            joined = match self.should_swap(&joined, &next, &on)? {
                true => self.join(next, joined, on, [false, false])?,
                false => self.join(joined, next, on, [false, false])?,
            };
        }
        filtered(joined, conditions)
    }

    /// Whether the smaller input of an inner join had best stay, and fetch its keys of the larger.
    fn should_swap(
        &self,
        larger: &LogicalPlan,
        smaller: &LogicalPlan,
        on: &[Expr],
    ) -> Result<bool> {
        Ok(self.statistics.site.is_none()
            && is_rows(larger)
            && is_rows(smaller)
            && self
                .estimate(larger)
                .is_likely_side_of(&self.estimate(smaller), &self.statistics.limits)
            && matching(smaller, larger, on.to_vec())?.keys > 0)
    }

    fn outer_join(&mut self, join: &Join) -> Result<LogicalPlan> {
        let left = self.place((*join.left).clone())?;
        let right = self.place((*join.right).clone())?;
        let on = join.filter.clone().map(conjuncts).unwrap_or_default();
        match padded_sides(join.join_type) {
            [true, false] => self.join(right, left, on, [false, true]),
            is_padded => self.join(left, right, on, is_padded),
        }
    }

    /// Joins two inputs, of which only the first may stay where it is.
    fn join(
        &mut self,
        first: LogicalPlan,
        second: LogicalPlan,
        on: Vec<Expr>,
        is_padded: [bool; 2],
    ) -> Result<LogicalPlan> {
        let rows = self.estimate(&first);
        let side = self.estimate(&second);
        if is_rows(&first)
            && is_rows(&second)
            && !is_padded[0]
            && self.statistics.site != Some(JoinSite::Gateway)
            && let Some(passes) = match side.is_best_fetched_by(&rows, &self.statistics.limits) {
                true => Some(1),
                false => side.passes_for(&rows, &self.statistics.limits),
            }
            && matching(&first, &second, on.clone())?.keys > 0
        {
            let manner = if passes > 1 { format!(" in {passes} passes") } else { String::new() };
            self.steps.push(format!(
                "PartitionedJoin: each partition of {rows} fetches its keys of {side}{manner}; if a row has several matches: GatewayJoin"
            ));
            return self.in_passes(passes as i32, [first, second], on, is_padded[1]);
        }
        check_movable(&rows, &side, &self.statistics.limits)?;
        if is_rows(&first)
            && !is_padded[0]
            && choose_site(&rows, &side, self.statistics) == JoinSite::Workers
        {
            self.steps.push(format!(
                "BroadcastJoin: send {side} to the partitions of {rows}; if a row has several matches: GatewayJoin"
            ));
            return self.broadcast(first, second, on, is_padded[1], false);
        }
        self.steps.push(format!("GatewayJoin of {rows} and {side}"));
        let (first, second) = match is_padded {
            [_, false] if side.bytes() <= rows.bytes() => {
                (self.reduced(first, &second, &on)?, second)
            }
            [false, _] if side.bytes() > rows.bytes() => {
                (first.clone(), self.reduced(second, &first, &on)?)
            }
            _ => (first, second),
        };
        let first = Arc::new(gather(first)?);
        let second = Arc::new(gather(second)?);
        // DataFusion keeps the left side in memory, and lets the right one stream past it.
        match side.bytes() <= rows.bytes() {
            true => join_of(second, first, on, [is_padded[1], is_padded[0]]),
            false => join_of(first, second, on, is_padded),
        }
    }

    /// A partitioned join, as the union of one for each range of the first key's hash. They run in turn,
    /// so that a worker holds its share of only one.
    fn in_passes(
        &mut self,
        passes: i32,
        [rows, side]: [LogicalPlan; 2],
        on: Vec<Expr>,
        keeps_unmatched: bool,
    ) -> Result<LogicalPlan> {
        if passes == 1 {
            return self.broadcast(rows, side, on, keeps_unmatched, true);
        }
        let Matching { arguments, columns, .. } = matching(&rows, &side, on.clone())?;
        let (names, argument) = (rows.schema().join(side.schema())?, as_own(arguments[0].clone())?);
        // A union drops the tables' names, which may be all that tells two columns apart.
        let apart =
            Vec::from_iter(columns_of(&names).into_iter().map(|it| it.alias(self.new_name())));
        let mut joins = Vec::new();
        for pass in 0..passes {
            let own = |plan: &LogicalPlan, key: &Expr| {
                let range = scalar::call("key_range", vec![key.clone(), lit(passes)]);
                filtered(plan.clone(), vec![range.eq(lit(pass))])
            };
            let (rows, side) = (own(&rows, &argument)?, own(&side, &columns[0])?);
            let joined = self.broadcast(rows, side, on.clone(), keeps_unmatched, true)?;
            let joined = Projection::try_new(apart.clone(), Arc::new(joined))?;
            joins.push(Arc::new(gather(LogicalPlan::Projection(joined))?));
        }
        let all = LogicalPlan::Union(Union::try_new(joins)?);
        renamed(columns_of(all.schema()), Arc::new(all), &names)
    }

    /// A large table without the rows whose keys a small one lacks, if that is worth sending them for.
    fn reduced(
        &mut self,
        rows: LogicalPlan,
        side: &LogicalPlan,
        on: &[Expr],
    ) -> Result<LogicalPlan> {
        let estimate = self.estimate(side);
        // The side is read twice, and only a table's own rows are sure to be the same both times.
        if !is_rows(&rows)
            || !is_rows(side)
            || !is_worth_sending(&self.estimate(&rows), &estimate, &self.statistics.limits)
        {
            return Ok(rows);
        }
        let matching = matching(&rows, side, on.to_vec())?.by_keys_alone();
        if matching.keys == 0 {
            return Ok(rows);
        }
        self.steps.push(format!("BroadcastSemiJoin: send the keys of {estimate}"));
        let keys = self.new_side(matching.witnesses(side.clone())?, matching.keys)?;
        filtered(rows, vec![matching.lookup(&keys, Output::Exists)?])
    }

    /// The rows of a table, with a lookup for each column of the side.
    fn broadcast(
        &mut self,
        rows: LogicalPlan,
        side: LogicalPlan,
        on: Vec<Expr>,
        keeps_unmatched: bool,
        stays_on_workers: bool,
    ) -> Result<LogicalPlan> {
        let names = rows.schema().join(side.schema())?;
        let mut matching = matching(&rows, &side, on)?;
        let outputs = side.schema().iter().map(|field| {
            let has_values = !field.1.data_type().is_null();
            has_values.then(|| Output::Column(matching.add_column(Expr::from(field))))
        });
        let outputs = Vec::from_iter(outputs);
        let role = SideRole { keys: matching.keys, stays_on_workers };
        let side = self.side_as(matching.each_row(side)?, role)?;

        let mut columns = columns_of(rows.schema());
        for output in outputs {
            columns
                .push(output.map_or(Ok(lit(ScalarValue::Null)), |it| matching.lookup(&side, it))?);
        }
        let test = matching
            .lookup(&side, if keeps_unmatched { Output::AtMostOne } else { Output::ExactlyOne })?;
        renamed(columns, Arc::new(filtered(rows, vec![test])?), &names)
    }

    /// Leaves a lateral join or a set operation to the gateway, as it is.
    fn as_written(&mut self, mut join: Join) -> Result<LogicalPlan> {
        if matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
            && is_in_place(&join.right)
        {
            let compared = join.right.schema().fields().len();
            join.right = Arc::new(without_copies(Arc::unwrap_or_clone(join.right), compared)?);
        }
        if has_rows(&join.left) || has_rows(&join.right) {
            let left = self.estimate(&join.left);
            let right = self.estimate(&join.right);
            check_movable(&left, &right, &self.statistics.limits)?;
            self.steps.push(format!("GatewayJoin of {left} and {right}"));
        }
        LogicalPlan::Join(join).map_children(|it| gather(it).map(Transformed::yes)).data()
    }
}

fn matching(rows: &LogicalPlan, side: &LogicalPlan, on: Vec<Expr>) -> Result<Matching> {
    let on = on.into_iter().map(|condition| as_correlated(condition, rows.schema()));
    Matching::new(on.collect::<Result<_>>()?, side.schema().clone())
}

/// Whether a join can be taken apart. The pushdown has put all of its condition into its filter.
fn is_movable(join: &Join) -> bool {
    is_plain(join)
        && join.on.is_empty()
        && !join.filter.iter().any(|it| has_subquery(it) || it.contains_outer())
}

#[recursive::recursive]
fn flatten(plan: LogicalPlan, inputs: &mut Vec<LogicalPlan>, conditions: &mut Vec<Expr>) {
    match plan {
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner && is_movable(&join) => {
            flatten(Arc::unwrap_or_clone(join.left), inputs, conditions);
            flatten(Arc::unwrap_or_clone(join.right), inputs, conditions);
            conditions.extend(join.filter.into_iter().flat_map(conjuncts));
        }
        other => inputs.push(other),
    }
}

/// Whether two inputs have an equality between them, and whether they have any condition.
fn connection(one: &LogicalPlan, other: &LogicalPlan, conditions: &[Expr]) -> (bool, bool) {
    let both = merge_schema(&[one, other]);
    let between = || conditions.iter().filter(|it| reads_only(it, &both));
    let is_equality =
        |it: &Expr| matches!(it, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. }));
    (between().any(is_equality), between().next().is_some())
}
