//! Moves each condition down to the input that it is about, and notes what each scan then reads.
//!
//! A condition passes projections, unions and joins, but no aggregate, limit or window. Conditions
//! that end up together keep their order, so one that guards another still does.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use datafusion::{
    common::{
        DFSchema, NullEquality,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, Join, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder,
        Operator, TableScan, ident, lit, utils::merge_schema,
    },
};
use tallyfold_model::{Table, TableId};

use super::{
    JoinInput, JoinStatistics,
    expressions::{
        columns_of, conjoin, conjuncts, filtered, has_subquery, is_correlated, is_null, may_fail,
        reads_only, substitute, when_padded, without_copies,
    },
    has_rows,
    implied::{carried_to, keys_in_every_arm},
    is_in_place,
};
use crate::{
    Fragment,
    barrier::{admits, is_barrier, is_leakproof},
    names::with_size,
    table_of,
    typing::renamed,
    wire,
};

/// What a text is taken to weigh.
const TEXT_BYTES: u64 = 8;

pub(super) struct Pushdown<'a> {
    statistics: &'a JoinStatistics,
    /// The columns of each table that the query reads.
    read: BTreeMap<TableId, BTreeSet<String>>,
    pub(super) inputs: Vec<JoinInput>,
    /// Whether the step at hand lies within a view with a security barrier.
    is_behind_barrier: bool,
}

impl<'a> Pushdown<'a> {
    /// `pruned` is the query's plan without the columns that it does not read.
    pub(super) fn new(pruned: &LogicalPlan, statistics: &'a JoinStatistics) -> Result<Self> {
        let mut read: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        pruned.apply_with_subqueries(|step| {
            if let LogicalPlan::TableScan(scan) = step
                && let Some(table) = table_of(scan)
            {
                let names = step.schema().fields().iter().map(|field| field.name().clone());
                read.entry(table.id).or_default().extend(names);
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(Self { statistics, read, inputs: Vec::new(), is_behind_barrier: false })
    }

    /// The rows of a plan that meet some conditions.
    #[recursive::recursive]
    pub(super) fn push(&mut self, plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let plan =
            plan.map_subqueries(|it| self.push(it, Vec::new()).map(Transformed::yes)).data()?;
        if is_barrier(&plan) {
            let is_admitted = admits(&plan);
            let (below, above) =
                conditions.into_iter().partition(|it| has_rows(&plan) && is_admitted(it));
            let was_behind = std::mem::replace(&mut self.is_behind_barrier, true);
            let view = self.pass(plan, below);
            self.is_behind_barrier = was_behind;
            return filtered(view?, above);
        }
        if !has_rows(&plan) {
            return self.stop_at(plan, conditions);
        }
        let schema = plan.schema().clone();
        match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan, conditions),
            LogicalPlan::Filter(filter) => {
                let all = [conjuncts(filter.predicate), conditions].concat();
                let (below, above) = all.into_iter().partition(|it| reads_only(it, &schema));
                filtered(self.push(Arc::unwrap_or_clone(filter.input), below)?, above)
            }
            LogicalPlan::Join(join) if is_plain(&join) => self.join(join, conditions),
            LogicalPlan::Projection(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Union(_) => self.pass(plan, conditions),
            _ => self.stop_at(plan, conditions),
        }
    }

    fn stop_at(&mut self, step: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let step = step.map_children(|input| self.push(input, Vec::new()).map(Transformed::yes));
        filtered(step.data()?, conditions)
    }

    /// Moves conditions past a step that makes each of its rows from one row of an input.
    fn pass(&mut self, step: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let schema = step.schema().clone();
        let computed = match &step {
            LogicalPlan::Projection(projection) => Some(projection.expr.clone()),
            _ => None,
        };
        let is_portable = |expr: &Expr| !has_subquery(expr) && !expr.contains_outer();
        // A condition on a computed column would have that worked out for rows that the view leaves out.
        let can_move =
            |value: &Expr| is_portable(value) && (!self.is_behind_barrier || is_leakproof(value));
        let can_pass = |condition: &Expr| {
            let Some(computed) = &computed else { return is_portable(condition) };
            let mut read = condition.column_refs().into_iter();
            is_portable(condition)
                && read.all(|it| {
                    schema.maybe_index_of_column(it).is_some_and(|at| can_move(&computed[at]))
                })
        };
        // A condition must not overtake an earlier one, which may be its guard.
        let passing = conditions.iter().take_while(|it| can_pass(it)).count();
        let (below, above) = conditions.split_at(passing);
        let step = step.map_children(|input| {
            let values = computed.clone().unwrap_or_else(|| columns_of(input.schema()));
            let below = below.iter().map(|it| substitute(it.clone(), &schema, &values));
            self.push(input, below.collect::<Result<_>>()?).map(Transformed::yes)
        });
        filtered(step.data()?, above.to_vec())
    }

    fn join(&mut self, join: Join, mut conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let sides = [join.left, join.right];
        let mut on = Vec::from_iter(join.on.into_iter().map(|(left, right)| left.eq(right)));
        on.extend(join.filter.into_iter().flat_map(conjuncts));

        // An outer join whose padded rows would all be filtered out need not pad that side.
        let mut is_padded = padded_sides(join.join_type);
        for (is_padded, side) in is_padded.iter_mut().zip(&sides) {
            *is_padded &= !conditions.iter().any(|it| rejects_padding(it, side.schema()));
        }
        if is_padded == [false, false] {
            let is_plain = |it: &Expr| !has_subquery(it) && !it.contains_outer();
            (on, conditions) = [on, conditions].concat().into_iter().partition(is_plain);
        }

        let both = merge_schema(&[&sides[0], &sides[1]]);
        let keys = keys_in_every_arm(&on, [sides[0].schema(), sides[1].schema()], &both);
        on.splice(..0, keys);
        let carried = [0, 1].map(|at| match is_padded[1 - at] {
            true => Vec::new(),
            false => carried_to(sides[at].schema(), &on, on.iter().chain(&conditions), &both),
        });

        let mut pushed = Vec::new();
        for (at, (side, carried)) in sides.into_iter().zip(carried).enumerate() {
            let schema = side.schema().clone();
            let is_own = |it: &mut Expr| reads_only(it, &schema);
            let mut own = if is_in_place(&side) && self.should_narrow_next_scan() {
                carried
            } else {
                Vec::new()
            };
            if !is_padded[1 - at] {
                own.extend(on.extract_if(.., is_own));
            }
            if !is_padded[at] {
                own.extend(conditions.extract_if(.., is_own));
            }
            let mut side = self.push(Arc::unwrap_or_clone(side), own)?;
            if is_padded[at] && !is_padded[1 - at] && keeps_only_padding(&conditions, &on, &schema)
            {
                side = matched_columns(side, &on)?;
            }
            pushed.push(Arc::new(side));
        }
        let right = pushed.remove(1);
        let join = join_of(pushed.remove(0), right, on, is_padded)?;
        filtered(join, conditions)
    }

    /// A short table is better left whole, since queries with other constants then share it as a side. But a
    /// look back is refused if it reads rows that may have been erased, even those that the join would drop.
    fn should_narrow_next_scan(&self) -> bool {
        let size = self.statistics.inputs.get(self.inputs.len());
        size.is_none_or(|size| {
            size.has_gaps || size.table_rows >= self.statistics.limits.own_keys_from_rows
        })
    }

    /// Notes a scan among the inputs, and gives it its size.
    fn scan(&mut self, scan: TableScan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
        let table = table_of(&scan).expect("only a table has rows").clone();
        let size = self.statistics.inputs.get(self.inputs.len()).copied().unwrap_or_default();
        let scan = LogicalPlan::TableScan(with_size(scan, size));
        self.inputs.push(JoinInput {
            count: count_of(&table, scan.schema(), &conditions, self.is_behind_barrier)?,
            row_bytes: self.row_bytes(&table),
        });
        filtered(scan, conditions)
    }

    fn row_bytes(&self, table: &Table) -> u64 {
        let is_read = |name| self.read.get(&table.id).is_some_and(|read| read.contains(name));
        let read = table.spec.columns.iter().filter(|column| is_read(&column.name));
        let widths = read
            .map(|it| it.column_type.arrow().primitive_width().map_or(TEXT_BYTES, |it| it as u64));
        widths.sum::<u64>().max(1)
    }
}

/// Whether it is an inner or an outer join whose sides do not read each other.
pub(super) fn is_plain(join: &Join) -> bool {
    use JoinType::{Full, Inner, Left, Right};
    matches!(join.join_type, Inner | Left | Right | Full)
        && join.null_equality == NullEquality::NullEqualsNothing
        && [&join.left, &join.right]
            .into_iter()
            .all(|side| !is_correlated(side) && !is_lateral(side))
}

fn is_lateral(side: &LogicalPlan) -> bool {
    match side {
        LogicalPlan::SubqueryAlias(named) => is_lateral(&named.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

/// Whether a join of this type may give NULL for the columns of its left side, and of its right.
pub(super) fn padded_sides(join_type: JoinType) -> [bool; 2] {
    [
        matches!(join_type, JoinType::Right | JoinType::Full),
        matches!(join_type, JoinType::Left | JoinType::Full),
    ]
}

pub(super) fn join_of(
    left: Arc<LogicalPlan>,
    right: Arc<LogicalPlan>,
    on: Vec<Expr>,
    is_padded: [bool; 2],
) -> Result<LogicalPlan> {
    let join_type = match is_padded {
        [false, false] => JoinType::Inner,
        [false, true] => JoinType::Left,
        [true, false] => JoinType::Right,
        [true, true] => JoinType::Full,
    };
    let nulls = NullEquality::NullEqualsNothing;
    Join::try_new(left, right, Vec::new(), conjoin(on), join_type, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

/// Whether a condition is seen not to hold where all these columns are NULL.
fn rejects_padding(condition: &Expr, side: &DFSchema) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match when_padded(condition, side) {
        Ok(Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq,
            right,
        })) => is_null(&left) || is_null(&right),
        Ok(constant) => is_null(&constant) || constant == lit(false),
        Err(_) => false,
    }
}

/// Whether this is `LEFT JOIN side ON side.key = … WHERE side.key IS NULL`, which drops every match.
fn keeps_only_padding(conditions: &[Expr], on: &[Expr], side: &DFSchema) -> bool {
    let is_key = |column: &Expr| {
        on.iter().any(|it| {
            matches!(it, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) if **left == *column || **right == *column)
        })
    };
    conditions.iter().any(|condition| match condition {
        Expr::IsNull(value) => {
            value.try_as_col().is_some_and(|it| side.has_column(it)) && is_key(value)
        }
        _ => false,
    })
}

/// The distinct values of the columns by which a side is matched, with NULL for its other columns.
fn matched_columns(side: LogicalPlan, on: &[Expr]) -> Result<LogicalPlan> {
    if on.iter().any(has_subquery) {
        return Ok(side);
    }
    let schema = side.schema().clone();
    let read = Vec::from_iter(
        on.iter().flat_map(Expr::column_refs).map(|it| schema.maybe_index_of_column(it)),
    );
    let mut matched = Vec::new();
    let mut columns = Vec::new();
    for (at, column) in columns_of(&schema).into_iter().enumerate() {
        if read.contains(&Some(at)) {
            matched.push(column.clone());
            columns.push(column);
        } else {
            columns.push(when_padded(&column, &schema)?);
        }
    }
    let distinct = without_copies(LogicalPlanBuilder::from(side).project(matched)?.build()?, 0)?;
    renamed(columns, Arc::new(distinct), &schema)
}

/// A fragment that counts the rows which pass those of the conditions that a worker can test.
fn count_of(
    table: &Table,
    scanned: &DFSchema,
    conditions: &[Expr],
    is_behind_barrier: bool,
) -> Result<Fragment> {
    let stored = table.spec.arrow_schema();
    let bare = Vec::from_iter(scanned.fields().iter().map(|field| ident(field.name())));
    let mut filter = Vec::new();
    let mut has_left_out = false;
    for condition in conditions {
        let condition = substitute(condition.clone(), scanned, &bare)?;
        let needs_guard = has_left_out
            && (may_fail(&condition, scanned) || is_behind_barrier && !is_leakproof(&condition));
        if wire::can_send(&condition, &stored) && !needs_guard {
            filter.push(condition);
        } else {
            has_left_out = true;
        }
    }
    Ok(Fragment::count(table.id, filter))
}
