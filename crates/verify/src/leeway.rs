//! What stays fixed of an answer that ties or estimates leave open.
//!
//! A plan is rebuilt without the steps that pick rows by an open choice. Whichever way the choice
//! falls, the fixed columns of each row of the answer are then those of some row of the new plan.
//! A step that is not understood here leaves everything open, so a right answer is never called wrong.

use anyhow::Result;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        BinaryExpr, Distinct, Expr, Filter, JoinType, LogicalPlan, Operator, Projection,
        utils::{conjunction, split_conjunction},
    },
};

use crate::ties::Ties;

/// How sure the values of a column are.
#[derive(Clone, Copy, PartialEq)]
pub enum Values {
    Fixed,
    /// They are estimates over fixed rows, and so keep their bounds.
    Estimated,
    /// They are fixed as a whole, but not which row has which: row numbers among ties.
    Shuffled,
    Open,
}

/// Which of a plan's rows an answer has. Each allows more than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Picked {
    All,
    /// Those for which one estimate lies on one side of a fixed value.
    ByThreshold,
    Some,
    /// It may have others.
    Unknown,
}

/// A plan without its open choices.
pub struct Leeway {
    pub plan: LogicalPlan,
    pub columns: Vec<Values>,
    pub picked: Picked,
    /// Whether the original plan gives as many rows whichever way the choices fall.
    pub is_count_fixed: bool,
}

impl Leeway {
    pub fn of(plan: &LogicalPlan, ties: &Ties) -> Result<Self> {
        let inputs = plan.inputs().into_iter().map(|input| Self::of(input, ties));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let mut plans = inputs.iter().map(|input| input.plan.clone());
        let rebuilt =
            plan.clone().map_children(|old| Ok(Transformed::yes(plans.next().unwrap_or(old))))?;
        let below = Self {
            plan: rebuilt.data,
            columns: inputs.iter().flat_map(|input| input.columns.clone()).collect(),
            picked: inputs.iter().map(|input| input.picked).fold(Picked::All, Picked::and),
            is_count_fixed: inputs.iter().all(|input| input.is_count_fixed),
        };
        let scope = Scope { inputs: &inputs, ties };
        let mut is_own_fixed = true;
        plan.apply_expressions(|expr| {
            is_own_fixed &= scope.is_fixed(expr);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_whole = below.picked == Picked::All;
        let is_tied = ties.steps.contains(plan);
        if is_whole && is_own_fixed && !is_tied && below.is_fixed() {
            return Ok(Self {
                columns: vec![Values::Fixed; plan.schema().fields().len()],
                ..below
            });
        }
        let over_rows = |expr| if is_whole { scope.values(expr) } else { Values::Open };
        Ok(match plan {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) => below,
            LogicalPlan::Projection(projection) => Self {
                columns: projection.expr.iter().map(|it| scope.values(it)).collect(),
                ..below
            },
            LogicalPlan::Window(window) => {
                let added = window.window_expr.iter().map(over_rows);
                Self { columns: below.columns.iter().copied().chain(added).collect(), ..below }
            }
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                let values = |expr| match below.is_count_fixed && counts_rows(expr) {
                    true => Values::Fixed,
                    false => over_rows(expr),
                };
                let columns = aggregate.aggr_expr.iter().map(values).collect();
                Self { plan: plan.clone(), columns, picked: Picked::All, is_count_fixed: true }
            }
            LogicalPlan::Aggregate(aggregate)
                if aggregate.group_expr.iter().all(|it| scope.is_fixed(it)) =>
            {
                let keys = plan.schema().fields().len() - aggregate.aggr_expr.len();
                let mut columns = vec![Values::Fixed; keys];
                columns.extend(aggregate.aggr_expr.iter().map(over_rows));
                Self { columns, is_count_fixed: is_whole, ..below }
            }
            LogicalPlan::Filter(filter) => scope.filtered(&filter.predicate, below)?,
            LogicalPlan::Limit(_) if is_own_fixed => {
                Self { plan: inputs[0].plan.clone(), ..below.narrowed(Picked::Some) }
            }
            LogicalPlan::Distinct(Distinct::All(_)) if below.is_fixed() => {
                Self { is_count_fixed: false, ..below }
            }
            LogicalPlan::Distinct(Distinct::All(_)) => Self {
                plan: inputs[0].plan.clone(),
                is_count_fixed: false,
                ..below.narrowed(Picked::Some)
            },
            LogicalPlan::Distinct(Distinct::On(on)) => {
                let input = inputs[0].plan.clone().into();
                let all = Projection::try_new_with_schema(
                    on.select_expr.clone(),
                    input,
                    on.schema.clone(),
                )?;
                let leeway = Self {
                    plan: LogicalPlan::Projection(all),
                    columns: on.select_expr.iter().map(|it| scope.values(it)).collect(),
                    is_count_fixed: is_whole && on.on_expr.iter().all(|it| scope.is_fixed(it)),
                    ..below
                };
                leeway.narrowed(Picked::Some)
            }
            LogicalPlan::Union(_) => {
                let merged =
                    |at: usize| match inputs.iter().all(|it| it.columns[at] == Values::Fixed) {
                        true => Values::Fixed,
                        false => Values::Open,
                    };
                Self { columns: (0..plan.schema().fields().len()).map(merged).collect(), ..below }
            }
            LogicalPlan::Join(join) if is_own_fixed && only_loses_rows(join.join_type, &inputs) => {
                Self { is_count_fixed: is_whole, ..below.narrowed(Picked::All) }
            }
            _ => Self {
                plan: plan.clone(),
                columns: vec![Values::Open; plan.schema().fields().len()],
                picked: Picked::Unknown,
                is_count_fixed: false,
            },
        })
    }

    fn is_fixed(&self) -> bool {
        self.columns.iter().all(|&values| values == Values::Fixed)
    }

    /// The same once some of its rows are gone, after which no column is fixed as a whole.
    fn narrowed(mut self, picked: Picked) -> Self {
        self.columns
            .iter_mut()
            .filter(|it| **it == Values::Shuffled)
            .for_each(|it| *it = Values::Open);
        Self { picked: self.picked.and(picked), ..self }
    }
}

impl Picked {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::ByThreshold, Self::ByThreshold) => Self::Some,
            _ => self.max(other),
        }
    }
}

/// Whether a join has the columns of both inputs, and no other rows if those have fewer.
fn only_loses_rows(kind: JoinType, inputs: &[Leeway]) -> bool {
    let [left, right] = [0, 1].map(|at| inputs[at].picked == Picked::All);
    let is_lateral = inputs[1].plan.exists(|it| Ok(matches!(it, LogicalPlan::Subquery(_))));
    let is_monotone = match kind {
        JoinType::Inner => true,
        JoinType::Left => right,
        JoinType::Right => left,
        JoinType::Full => left && right,
        _ => false,
    };
    is_monotone && matches!(is_lateral, Ok(false))
}

fn counts_rows(expr: &Expr) -> bool {
    matches!(expr.clone().unalias_nested().data, Expr::AggregateFunction(call)
        if call.func.name() == "count"
            && !call.params.distinct
            && call.params.filter.is_none()
            && call.params.args.iter().all(|it| matches!(it, Expr::Literal(..))))
}

fn function_of(expr: &Expr) -> &str {
    match expr {
        Expr::Alias(alias) => function_of(&alias.expr),
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => "",
    }
}

/// What the expressions of one step read.
struct Scope<'a> {
    inputs: &'a [Leeway],
    ties: &'a Ties,
}

impl Scope<'_> {
    fn is_fixed(&self, expr: &Expr) -> bool {
        self.values(expr) == Values::Fixed
    }

    fn values(&self, expr: &Expr) -> Values {
        let subquery = match expr {
            Expr::Alias(alias) if !self.ties.calls.contains(expr) => {
                return self.values(&alias.expr);
            }
            Expr::Cast(cast) if cast.field.data_type().is_numeric() => {
                return self.values(&cast.expr);
            }
            Expr::ScalarFunction(call)
                if let ("cast", [value, Expr::Literal(to, _)]) = (call.name(), &call.args[..])
                    && to.data_type().is_numeric() =>
            {
                return self.values(value);
            }
            Expr::Column(column) => {
                let within = |schema: &DFSchema| schema.maybe_index_of_column(column);
                let found =
                    self.inputs.iter().find_map(|it| Some(it.columns[within(it.plan.schema())?]));
                return found.unwrap_or(Values::Open);
            }
            Expr::ScalarSubquery(subquery) => Some(subquery),
            Expr::Exists(exists) => Some(&exists.subquery),
            Expr::InSubquery(among) => Some(&among.subquery),
            Expr::SetComparison(comparison) => Some(&comparison.subquery),
            _ => None,
        };
        let mut reads_fixed = subquery.is_none_or(|subquery| {
            let inner = Leeway::of(&subquery.subquery, self.ties);
            inner.is_ok_and(|it| it.picked == Picked::All && it.is_fixed())
                && (subquery.outer_ref_columns.is_empty()
                    || self.inputs.iter().all(Leeway::is_fixed))
        });
        let _ = expr.apply_children(|child| {
            reads_fixed &= self.is_fixed(child);
            Ok(TreeNodeRecursion::Continue)
        });
        match (function_of(expr), self.ties.calls.contains(expr)) {
            _ if !reads_fixed => Values::Open,
            ("row_number" | "ntile", true) => Values::Shuffled,
            (_, true) => Values::Open,
            (name, false) if name.starts_with("approx_") => Values::Estimated,
            _ => Values::Fixed,
        }
    }

    /// A filter with only its fixed conditions.
    fn filtered(&self, predicate: &Expr, below: Leeway) -> Result<Leeway> {
        let (fixed, open): (Vec<_>, Vec<_>) =
            split_conjunction(predicate).into_iter().partition(|it| self.is_fixed(it));
        let picked = match open[..] {
            [] => Picked::All,
            [only] if self.is_threshold(only) => Picked::ByThreshold,
            _ => Picked::Some,
        };
        let is_count_fixed = below.picked == Picked::All
            && (open.is_empty() || self.reads_one_shuffled_column(predicate));
        let mut plan = self.inputs[0].plan.clone();
        if let Some(kept) = conjunction(fixed.into_iter().cloned()) {
            plan = LogicalPlan::Filter(Filter::try_new(kept, plan.into())?);
        }
        Ok(Leeway { plan, is_count_fixed, ..below.narrowed(picked) })
    }

    fn is_threshold(&self, condition: &Expr) -> bool {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) = condition
        else {
            return false;
        };
        let sides = [self.values(left), self.values(right)];
        sides.contains(&Values::Estimated) && sides.contains(&Values::Fixed)
    }

    fn reads_one_shuffled_column(&self, condition: &Expr) -> bool {
        let has_subquery = condition.exists(|it| {
            Ok(matches!(
                it,
                Expr::ScalarSubquery(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::SetComparison(_)
            ))
        });
        matches!(has_subquery, Ok(false))
            && matches!(Vec::from_iter(condition.column_refs())[..], [only]
                if self.values(&Expr::Column(only.clone())) == Values::Shuffled)
    }
}
