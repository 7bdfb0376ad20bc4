//! Finds out what a query does with each mean, variance, root and logarithm.
//!
//! A mean that is only shown is finished as a double straight away, which is the true value rounded
//! once. One that is computed with is finished as a [numeric](super::numeric). And a root or a
//! logarithm of decimals takes a microsecond, so the terms of an aggregate are computed as doubles,
//! unless a rounding or a comparison of the result could show their last bits.
//!
//! This pass goes from the root to the leaves, before typing, and leaves its findings in the calls.

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Column, DFSchemaRef,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, LogicalPlan, ScalarUDF, Subquery,
        expr::{Exists, InSubquery},
        expr_rewriter::NamePreserver,
    },
};
use tallyfold_summary::{Moment, Statistic};

use crate::{
    aggregate, expand::call_of, joins::outer_columns, scalar, state_tables, subquery::lateral,
    syntax::LABEL,
};

pub(super) const COSTLY: [&str; 6] = ["sqrt", "exp", "ln", "log", "log10", "power"];

/// What becomes of a value. Each asks for more exactness than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    /// It is handed on, sorted by or summed up, and then shown.
    Shown,
    /// It goes through arithmetic, whose result is shown.
    Computed,
    /// It is rounded, compared or cast, so that its last digit may decide a larger difference.
    Decisive,
}

/// The plan with its calls marked for typing.
pub(super) fn marked(plan: LogicalPlan) -> Result<LogicalPlan> {
    with_one_use(plan, Use::Shown)
}

/// Whether this pass has put the function in the place of a builtin that is to compute in doubles.
pub(super) fn asks_for_doubles(function: &ScalarUDF) -> bool {
    !scalar::is_builtin(function) && COSTLY.contains(&function.name())
}

fn with_one_use(plan: LogicalPlan, usage: Use) -> Result<LogicalPlan> {
    let uses = vec![usage; plan.schema().fields().len()];
    with_uses(plan, &uses, false)
}

/// `uses` has the use of each of the step's columns.
///
/// What goes into a view's stored states cannot vary with the query that reads them, but how they are finished can.
/// So such a view is first marked by itself, and then once more as `is_stored`, down to its aggregate.
#[recursive::recursive]
fn with_uses(step: LogicalPlan, uses: &[Use], is_stored: bool) -> Result<LogicalPlan> {
    if state_tables::is_mark(&step) {
        let marked = |view| with_uses(with_one_use(view, Use::Shown)?, uses, true);
        return step.map_children(|view| marked(view).map(Transformed::yes)).data();
    } else if is_stored && matches!(step, LogicalPlan::Aggregate(_)) {
        return with_finishes(step, uses);
    }
    let mut inputs = Inputs::of(&step);
    inputs.note_handed_on(&step, uses);
    let mut of_expressions = uses_of_expressions(&step, uses).into_iter();
    let names = NamePreserver::new(&step);
    let has_terms = matches!(step, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
    let step = step.map_expressions(|expr| {
        let name = (has_terms && !matches!(expr, Expr::GroupingSet(_))).then(|| names.save(&expr));
        let expr = inputs.marked(expr, of_expressions.next().unwrap_or(Use::Decisive), false)?;
        Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
    });
    let mut inputs = inputs.0.into_iter().map(|(_, uses)| uses);
    let below = |input| {
        with_uses(input, &inputs.next().unwrap_or_default(), is_stored).map(Transformed::yes)
    };
    step.data()?.map_children(below).data()
}

/// Has a marked aggregate's calls finished for these uses, as far as that leaves their states the same.
fn with_finishes(aggregate: LogicalPlan, uses: &[Use]) -> Result<LogicalPlan> {
    let makes_numerics = |step: &LogicalPlan| {
        Ok(matches!(step, LogicalPlan::Projection(it) if it.expr.iter().any(may_be_numeric)))
    };
    if aggregate.exists(makes_numerics)? {
        return Ok(aggregate);
    }
    let mut uses = uses_of_expressions(&aggregate, uses).into_iter();
    let names = NamePreserver::new(&aggregate);
    let finished = aggregate.map_expressions(|expr| match uses.next() {
        Some(usage) if call_of(&expr).is_some() && !may_be_numeric(&expr) => {
            let (name, mut call) = (names.save(&expr), expr.unalias());
            finish_for(&mut call, usage);
            Ok(Transformed::yes(name.restore(call)))
        }
        _ => Ok(Transformed::no(expr)),
    });
    finished.data()
}

/// The uses of a step's first expressions. Any others are decisive, as conditions are.
fn uses_of_expressions(step: &LogicalPlan, uses: &[Use]) -> Vec<Use> {
    let last = |count: usize| &uses[uses.len().saturating_sub(count)..];
    match step {
        LogicalPlan::Projection(_) => uses.to_vec(),
        LogicalPlan::Sort(sort) => vec![Use::Shown; sort.expr.len()],
        LogicalPlan::Window(window) => last(window.window_expr.len()).to_vec(),
        LogicalPlan::Aggregate(aggregate) => {
            let keys = vec![Use::Decisive; aggregate.group_expr.len()];
            [&keys, last(aggregate.aggr_expr.len())].concat()
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let shown = |count| vec![Use::Shown; count];
            let order = shown(on.sort_expr.as_ref().map_or(0, Vec::len));
            [&shown(on.on_expr.len()), uses, &order].concat()
        }
        _ => Vec::new(),
    }
}

/// The columns of each of a step's inputs, with the most exacting use that has been found for each.
struct Inputs(Vec<(DFSchemaRef, Vec<Use>)>);

impl Inputs {
    fn of(step: &LogicalPlan) -> Self {
        let schemas = step.inputs().into_iter().map(LogicalPlan::schema);
        Self(schemas.map(|it| (it.clone(), vec![Use::Shown; it.fields().len()])).collect())
    }

    fn note(&mut self, column: &Column, usage: Use) {
        for (schema, uses) in self.0.iter_mut().filter(|_| usage > Use::Shown) {
            if let Some(at) = schema.maybe_index_of_column(column) {
                uses[at] = uses[at].max(usage);
            }
        }
    }

    /// Notes the columns that the step reads without naming them in an expression of its own.
    fn note_handed_on(&mut self, step: &LogicalPlan, uses: &[Use]) {
        use LogicalPlan::{Aggregate, Join, Projection, SubqueryAlias, Union, Unnest};
        match step {
            Projection(_) | Aggregate(_) | LogicalPlan::Distinct(Distinct::On(_)) => {}
            SubqueryAlias(_) | Union(_) => self.0.iter_mut().for_each(|it| it.1 = uses.to_vec()),
            // The next round may do anything with the rows of this one.
            LogicalPlan::RecursiveQuery(_) => {
                self.0.iter_mut().for_each(|it| it.1.fill(Use::Decisive))
            }
            Unnest(unnest) => {
                for (&at, &usage) in unnest.dependency_indices.iter().zip(uses) {
                    self.note(&unnest.input.schema().qualified_field(at).into(), usage);
                }
            }
            _ => {
                let columns = step.schema().iter().zip(uses).filter(|it| *it.1 > Use::Shown);
                columns.for_each(|(column, &usage)| self.note(&column.into(), usage));
            }
        }
        if let Join(join) = step
            && let Some(subquery) = lateral(&join.right)
        {
            self.note_read_by(subquery);
        }
    }

    fn note_read_by(&mut self, subquery: &LogicalPlan) {
        outer_columns(subquery).iter().for_each(|column| self.note(column, Use::Decisive));
    }

    fn mark_subquery(
        &mut self,
        Subquery { subquery, .. }: &mut Subquery,
        usage: Use,
    ) -> Result<()> {
        self.note_read_by(subquery);
        *subquery = with_one_use(LogicalPlan::clone(subquery), usage)?.into();
        Ok(())
    }

    /// `is_term` says whether the value lies within the argument of an aggregate.
    #[recursive::recursive]
    fn marked(&mut self, mut value: Expr, usage: Use, mut is_term: bool) -> Result<Expr> {
        let of_operands = use_of_operands(&mut value, usage);
        match &mut value {
            Expr::Column(column) => self.note(column, usage),
            Expr::ScalarSubquery(subquery) => self.mark_subquery(subquery, usage)?,
            Expr::Exists(Exists { subquery, .. }) => self.mark_subquery(subquery, Use::Shown)?,
            Expr::InSubquery(InSubquery { subquery, .. }) => {
                self.mark_subquery(subquery, Use::Decisive)?;
            }
            Expr::ScalarFunction(call) if is_term && usage < Use::Decisive => {
                if let Some(name) = COSTLY.into_iter().find(|name| *name == call.name()) {
                    call.func = scalar::untyped(name);
                }
            }
            _ => {}
        }
        is_term |= aggregate::function_in(&mut value).is_some();
        finish_for(&mut value, usage);
        let operand = |operand| self.marked(operand, of_operands, is_term).map(Transformed::yes);
        value.map_children(operand).data()
    }
}

/// If the value is a mean or the like that is computed with, has it finished as a numeric.
fn finish_for(value: &mut Expr, usage: Use) {
    if usage > Use::Shown
        && let Some(function) = aggregate::function_in(value)
        && let Some(moment) = aggregate::statistic_of(function).and_then(Moment::of)
    {
        *function = aggregate::numeric(function, Statistic::Numeric(moment));
    }
}

/// Whether a marked expression may give a numeric. Stored states take those in as doubles.
fn may_be_numeric(value: &Expr) -> bool {
    let is_source = |node: &Expr| {
        Ok(matches!(node, Expr::ScalarFunction(call)
            if call.name() == "sign" || COSTLY.contains(&call.name()) && !asks_for_doubles(&call.func)))
    };
    value.exists(is_source).unwrap_or(true)
}

fn use_of_operands(value: &mut Expr, usage: Use) -> Use {
    use Statistic::{Count, PercentileCont, RegrCount, Regression};
    let is_distinct = matches!(value, Expr::AggregateFunction(call) if call.params.distinct);
    match aggregate::function_in(value).and_then(|it| aggregate::statistic_of(it)) {
        _ if is_distinct => return Use::Decisive,
        // These take doubles in PostgreSQL too, or look only for NULLs.
        Some(Count | RegrCount | Regression(_) | PercentileCont(_)) => return Use::Shown,
        _ => {}
    }
    match value {
        Expr::Alias(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_) => usage,
        Expr::Case(case) if case.expr.is_none() => usage,
        Expr::IsNull(_) | Expr::IsNotNull(_) => Use::Shown,
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("cast", [_, Expr::Cast(to)]) if *to.field.data_type() == DataType::Float64 => {
                Use::Shown
            }
            (
                "coalesce" | "greatest" | "least" | "abs" | "make_array" | "struct" | "locf"
                | LABEL,
                _,
            ) => usage,
            ("+" | "-" | "*" | "/" | "interpolate", _) => usage.max(Use::Computed),
            (name, _) if COSTLY.contains(&name) => usage.max(Use::Computed),
            _ => Use::Decisive,
        },
        _ => Use::Decisive,
    }
}
