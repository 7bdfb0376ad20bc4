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
    JoinSite, JoinStatistics, Pairing,
    expressions::{
        as_correlated, as_own, columns_of, conjuncts, filtered, has_subquery, may_fail, reads_only,
        without_copies,
    },
    gather, has_rows, is_in_place, is_rows, is_windowed_rows,
    matching::Matching,
    preaggregation::preaggregate,
    pushdown::{is_plain, join_of, padded_sides},
    size::{Estimate, check_movable, choose_site, is_worth_sending, passes_of},
    subqueries,
};
use crate::{
    barrier::is_barrier,
    cut::position,
    error::unsupported,
    lookup::{Output, Side, SideRole, makes_pairs},
    scalar,
    typing::renamed,
};

pub(super) struct Placer<'a> {
    statistics: &'a JoinStatistics,
    names_made: usize,
    sides: Vec<(LogicalPlan, SideRole)>,
    pub(super) steps: Vec<String>,
    /// Whether the step at hand lies within a view with a security barrier.
    pub(super) is_behind_barrier: bool,
}

/// How workers join their rows to a side.
#[derive(Clone, Copy)]
struct Manner {
    keeps_unmatched: bool,
    /// As [`SideRole::stays_on_workers`].
    stays_on_workers: bool,
    makes_pairs: bool,
}

impl<'a> Placer<'a> {
    pub(super) fn new(statistics: &'a JoinStatistics) -> Self {
        Self {
            statistics,
            names_made: 0,
            sides: Vec::new(),
            steps: Vec::new(),
            is_behind_barrier: false,
        }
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
        let was_behind = self.is_behind_barrier;
        self.is_behind_barrier |= is_barrier(&plan);
        let step = plan.map_children(|input| self.place(input).map(Transformed::yes)).data()?;
        self.is_behind_barrier = was_behind;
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

    /// Whether a join may leave some rows on their workers.
    fn can_stay(&self, plan: &LogicalPlan) -> bool {
        is_rows(plan) || self.statistics.pairing != Pairing::Never && is_windowed_rows(plan, false)
    }

    /// The same for the subqueries of the step above them, which may itself filter them by a rank.
    pub(super) fn can_look_up(&self, plan: &LogicalPlan) -> bool {
        self.can_stay(plan) && is_windowed_rows(plan, true)
    }

    /// An [estimate](Self::estimate) by which rows that can stay are as many as their table's, and no guess.
    fn size(&self, plan: &LogicalPlan) -> Estimate {
        let source = self.can_stay(plan).then(|| steps_down(plan).last()).flatten();
        self.estimate(source.unwrap_or(plan))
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
            Reverse((self.size(input).cost_of_moving(&self.statistics.limits), has_rows(input)))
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
        Ok(matches!(self.statistics.site, None | Some(JoinSite::InPasses))
            && self.can_stay(larger)
            && self.can_stay(smaller)
            && self.size(larger).is_likely_side_of(&self.size(smaller), &self.statistics.limits)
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
        let JoinStatistics { limits, pairing, .. } = self.statistics;
        let (rows, side) = (self.size(&first), self.size(&second));
        let can_stay = self.can_stay(&first) && !is_padded[0];
        let matched = can_stay.then(|| matching(&first, &second, on.clone())).transpose()?;
        let had_best_pair = *pairing != Pairing::Never
            && (!side.is_small(limits)
                || matched.as_ref().is_some_and(|it| !it.residual.is_empty()));
        let mut manner = Manner {
            keeps_unmatched: is_padded[1],
            stays_on_workers: true,
            makes_pairs: match pairing {
                Pairing::Always => true,
                Pairing::WhereCheaper if had_best_pair => true,
                _ => !is_rows(&first),
            },
        };
        let on_several = match had_best_pair {
            _ if manner.makes_pairs => "a row is paired with each of its matches",
            true => "if a row has several matches: it is paired with each",
            false => "if a row has several matches: GatewayJoin",
        };
        if matched.is_some_and(|it| it.keys > 0)
            && self.can_stay(&second)
            && let Some(passes) = passes_of(&rows, &side, self.statistics)
        {
            let in_passes = if passes > 1 { format!(" in {passes} passes") } else { String::new() };
            self.steps.push(format!(
                "PartitionedJoin: each partition of {rows} fetches its keys of {side}{in_passes}; {on_several}"
            ));
            return self.in_passes(passes as i32, [first, second], on, manner);
        }
        check_movable(&self.estimate(&first), &self.estimate(&second), limits)?;
        if can_stay && choose_site(&rows, &side, self.statistics) == JoinSite::Workers {
            self.steps.push(format!(
                "BroadcastJoin: send {side} to the partitions of {rows}; {on_several}"
            ));
            manner.stays_on_workers = false;
            return self.broadcast(first, second, on, manner);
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
        manner: Manner,
    ) -> Result<LogicalPlan> {
        if passes == 1 {
            return self.broadcast(rows, side, on, manner);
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
            let joined = self.broadcast(rows, side, on.clone(), manner)?;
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
        if !self.can_stay(&rows)
            || !is_rows(side)
            || !is_worth_sending(&self.size(&rows), &estimate, &self.statistics.limits)
        {
            return Ok(rows);
        }
        let mut matching = matching(&rows, side, on.to_vec())?;
        if matching.keys == 0 {
            return Ok(rows);
        }
        // Of a key's windowed rows often only one is wanted, such as a meter's last reading before some day.
        let both = merge_schema(&[&rows, side]);
        let fails = |test: &Expr| may_fail(test, &both);
        if is_rows(&rows) || on.iter().any(fails) {
            matching = matching.by_keys_alone();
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
        Manner { keeps_unmatched, stays_on_workers, makes_pairs }: Manner,
    ) -> Result<LogicalPlan> {
        let names = rows.schema().join(side.schema())?;
        let mut matching = matching(&rows, &side, on)?;
        let join = makes_pairs.then(|| pairing_joins(&rows));
        let read =
            |column| join.map_or(Output::Column(column), |join| Output::Paired { join, column });
        let outputs = side.schema().iter().map(|field| {
            let has_values = !field.1.data_type().is_null();
            has_values.then(|| read(matching.add_column(Expr::from(field))))
        });
        let outputs = Vec::from_iter(outputs);
        let role = SideRole { keys: matching.keys, stays_on_workers };
        let side = self.side_as(matching.each_row(side)?, role)?;

        let mut columns = columns_of(rows.schema());
        for output in outputs {
            columns
                .push(output.map_or(Ok(lit(ScalarValue::Null)), |it| matching.lookup(&side, it))?);
        }
        let test = match join {
            Some(join) => Output::Pairs { join, keeps_unmatched },
            None if keeps_unmatched => Output::AtMostOne,
            None => Output::ExactlyOne,
        };
        let test = matching.lookup(&side, test)?;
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

/// A step, its first input, and so on.
fn steps_down(plan: &LogicalPlan) -> impl Iterator<Item = &LogicalPlan> {
    std::iter::successors(Some(plan), |step| step.inputs().first().copied())
}

/// How many joins have made pairs of some rows so far.
fn pairing_joins(rows: &LogicalPlan) -> usize {
    steps_down(rows)
        .filter(|step| matches!(step, LogicalPlan::Filter(it) if makes_pairs(&it.predicate)))
        .count()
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
