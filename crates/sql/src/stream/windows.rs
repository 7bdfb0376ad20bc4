//! Collects the window functions over a table's rows while a plan is cut, and makes passes of them.
//!
//! During the cut, each call's result is a hidden column beside the table's own, and every later
//! expression is written in terms of both. Only when the final columns are known are the passes
//! made, from the last to the first, so that each carries just what the later ones read.

use arrow::{
    compute::SortOptions,
    datatypes::{Field, Schema},
};
use datafusion::{
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, ExprSchemable, Operator, SortExpr, expr::WindowFunction, lit,
    },
    prelude::ident,
};

use super::{RankFunction, RowStream, Top, WindowPass, column_name};
use crate::{
    Measure,
    cut::position,
    lookup::{Lookup, lookups_in},
};

/// How the name of a call's result begins. No name in a query can begin so.
const RESULT: &str = "\0window ";

/// The window functions that have been met so far, and the filters after them.
#[derive(Clone, Default)]
pub(crate) struct Windows {
    passes: Vec<OpenPass>,
}

#[derive(Clone)]
struct OpenPass {
    /// Each with the hidden column of its result.
    calls: Vec<(WindowFunction, Field)>,
    /// The order that the rows came in, which decides among those that tie in the window's.
    earlier_order: Vec<SortExpr>,
    filter: Vec<Expr>,
    /// The lookups that follow the calls, without their arguments.
    lookups: Vec<Lookup>,
}

/// A last pass that only ranks rows, of which a filter keeps the first.
pub(crate) struct Ranked {
    /// The passes before it.
    pub(crate) earlier: Windows,
    /// The keys of `PARTITION BY`, and then those of `ORDER BY`.
    pub(crate) order: Vec<SortExpr>,
    pub(crate) top: Top,
    /// The hidden column of the rank.
    pub(crate) rank: Expr,
    /// Whether the filter says no more than that the rank is within the limit.
    pub(crate) is_whole_filter: bool,
}

impl Windows {
    pub(crate) fn is_empty(&self) -> bool {
        self.passes.is_empty()
    }

    /// The table's columns and the hidden ones.
    pub(crate) fn schema(&self, table: &Schema) -> Result<DFSchema> {
        let own = table.fields().iter().map(|field| Field::clone(field));
        let results = self.passes.iter().flat_map(|pass| &pass.calls).map(|(_, it)| it.clone());
        DFSchema::try_from(Schema::new(Vec::from_iter(own.chain(results))))
    }

    /// Adds the calls of one step, and gives the hidden column of each.
    pub(crate) fn add_calls(
        &mut self,
        calls: Vec<WindowFunction>,
        earlier_order: &[SortExpr],
        table: &Schema,
    ) -> Result<Vec<Expr>> {
        let schema = self.schema(table)?;
        let mut results = Vec::new();
        let has_same_window = |one: &WindowFunction, next: &WindowFunction| {
            one.params.partition_by == next.params.partition_by
                && one.params.order_by == next.params.order_by
        };
        for sharing in calls.chunk_by(has_same_window) {
            let mut calls = Vec::new();
            for call in sharing {
                let name = format!("{RESULT}{}", schema.fields().len() + results.len());
                let data_type = Expr::from(call.clone()).get_type(&schema)?;
                results.push(ident(&name));
                calls.push((call.clone(), Field::new(name, data_type, true)));
            }
            let earlier_order = earlier_order.to_vec();
            self.passes.push(OpenPass {
                calls,
                earlier_order,
                filter: Vec::new(),
                lookups: Vec::new(),
            });
        }
        Ok(results)
    }

    /// Has the lookups of a step that follows the last pass made in that pass. Before it, they would lack its results,
    /// and meet rows that its filters drop.
    pub(crate) fn note_lookups(&mut self, exprs: &[Expr]) {
        if let Some(last) = self.passes.last_mut() {
            let lookups = lookups_in(exprs).into_iter().filter_map(Lookup::of);
            last.lookups.extend(lookups.map(|(lookup, _)| lookup.clone()));
        }
    }

    /// Applies a condition after the last pass, or gives it back if it can be applied to the table.
    /// That is so if it keeps or drops whole partitions, and no earlier filter may be guarding it.
    pub(crate) fn add_filter(&mut self, condition: Expr) -> Option<Expr> {
        let keys = self.shared_keys();
        let is_key = |column| keys.iter().any(|key| key.try_as_col() == Some(column));
        let is_on_keys =
            condition.column_refs().into_iter().all(is_key) && !condition.is_volatile();
        let is_first = self.passes.iter().all(|pass| pass.filter.is_empty());
        match self.passes.last_mut() {
            Some(last) if !(is_on_keys && is_first) => last.filter.push(condition),
            _ => return Some(condition),
        }
        None
    }

    /// Whether each group by these keys lies within one partition of every pass.
    pub(crate) fn keeps_together(&self, group_keys: &[Expr]) -> bool {
        let keys = self.shared_keys();
        !keys.is_empty() && keys.iter().all(|key| group_keys.contains(key))
    }

    /// The expressions that every pass partitions by.
    fn shared_keys(&self) -> Vec<Expr> {
        let mut lists = self.passes.iter().map(|pass| &pass.calls[0].0.params.partition_by);
        let mut keys = lists.next().cloned().unwrap_or_default();
        lists.for_each(|list| keys.retain(|key| list.contains(key)));
        keys
    }

    /// The last pass, if it only ranks rows and one of these conditions bounds the rank.
    pub(crate) fn ranked(&self, conditions: &[Expr]) -> Option<Ranked> {
        let (last, earlier) = self.passes.split_last()?;
        let ([(call, result)], [], []) =
            (&last.calls[..], &last.filter[..], &last.earlier_order[..])
        else {
            return None;
        };
        let ranking = RankFunction::named(call.fun.name())?;
        let rank = ident(result.name());
        let (limit, is_exact) = conditions.iter().filter_map(|it| rank_limit(it, &rank)).min()?;
        Some(Ranked {
            earlier: Self { passes: earlier.to_vec() },
            order: sort_keys(call),
            top: Top { keys: call.params.partition_by.len(), limit, ranking },
            rank,
            is_whole_filter: is_exact && conditions.len() == 1,
        })
    }

    /// A stream of these columns, or with `measures` of the groups that have them as keys.
    pub(crate) fn into_stream(
        self,
        mut outputs: Vec<Expr>,
        mut measures: Option<Vec<Measure>>,
    ) -> Result<RowStream> {
        let shared_keys = self.shared_keys();
        let mut passes = Vec::new();
        for open in self.passes.into_iter().rev() {
            let (pass, inputs) = open.close(outputs, measures.take())?;
            passes.push(pass);
            outputs = inputs;
        }
        passes.reverse();
        let partition_columns = shared_keys.into_iter().map(|key| position(&mut outputs, key));
        let partition_columns = partition_columns.collect();
        Ok(RowStream { columns: outputs, passes, partition_columns, order: Vec::new(), top: None })
    }
}

impl OpenPass {
    /// The pass that gives these outputs, and the expressions that it needs as its input.
    fn close(
        self,
        outputs: Vec<Expr>,
        mut measures: Option<Vec<Measure>>,
    ) -> Result<(WindowPass, Vec<Expr>)> {
        let Self { calls, earlier_order, filter, lookups } = self;
        let (mut calls, results): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let results = Vec::from_iter(results.iter().map(|field| ident(field.name())));

        // The rows are sorted before the pass sees them, so its sort keys are among its inputs.
        let mut inputs = Vec::new();
        let keys = sort_keys(&calls[0]).into_iter().chain(earlier_order);
        let order = keys.map(|key| {
            (position(&mut inputs, key.expr), SortOptions::new(!key.asc, key.nulls_first))
        });
        let order: Vec<_> = order.collect();

        let operands = calls
            .iter()
            .flat_map(|call| call.params.args.iter().chain(call.params.filter.as_deref()));
        let arguments = measures.iter().flatten().map(|measure| &measure.argument);
        let is_own = |it: &Expr| {
            results.contains(it) || Lookup::of(it).is_some_and(|(it, _)| lookups.contains(it))
        };
        let later = filter.iter().chain(&outputs).chain(arguments).map(|it| (it, true));
        for (expr, is_later) in operands.map(|it| (it, false)).chain(later) {
            expr.apply(|node| {
                if is_input(node) && !(is_later && node.exists(|it| Ok(is_own(it)))?) {
                    position(&mut inputs, node.clone());
                    return Ok(TreeNodeRecursion::Jump);
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        if inputs.is_empty() {
            inputs.push(lit(true));
        }

        let by_position = |expr: Expr| {
            let renamed = expr.transform_down(|node| {
                let at = inputs.iter().chain(&results).position(|known| *known == node);
                Ok(match at.filter(|_| is_input(&node)) {
                    Some(at) => Transformed::new(column(at), true, TreeNodeRecursion::Jump),
                    None => Transformed::no(node),
                })
            });
            renamed.data()
        };
        let all = |exprs: Vec<Expr>| exprs.into_iter().map(by_position).collect::<Result<Vec<_>>>();
        for WindowFunction { params, .. } in &mut calls {
            params.args = all(std::mem::take(&mut params.args))?;
            params.filter =
                params.filter.take().map(|it| by_position(*it)).transpose()?.map(Box::new);
            let ordered = params.order_by.iter_mut().map(|key| &mut key.expr);
            for (key, &(at, _)) in params.partition_by.iter_mut().chain(ordered).zip(&order) {
                *key = column(at);
            }
        }
        for measure in measures.iter_mut().flatten() {
            measure.argument = by_position(measure.argument.clone())?;
        }
        let calls = calls.into_iter().map(Expr::from).collect();
        let pass =
            WindowPass { order, calls, filter: all(filter)?, outputs: all(outputs)?, measures };
        Ok((pass, inputs))
    }
}

/// Whether an expression is carried to a pass as a column, rather than computed in it.
pub(super) fn is_input(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(_)) || Lookup::of(expr).is_some()
}

pub(super) fn column(position: usize) -> Expr {
    ident(column_name(position))
}

/// The keys of `PARTITION BY`, and then those of `ORDER BY`.
fn sort_keys(WindowFunction { params, .. }: &WindowFunction) -> Vec<SortExpr> {
    let partition = params.partition_by.iter().map(|key| key.clone().sort(true, false));
    partition.chain(params.order_by.iter().cloned()).collect()
}

/// The highest rank that may meet a condition, and whether all up to that do.
fn rank_limit(condition: &Expr, rank: &Expr) -> Option<(usize, bool)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let (value, op, bound) = match left.as_literal() {
        Some(bound) => (right, op.swap()?, bound),
        None => (left, *op, right.as_literal()?),
    };
    // A rank is unsigned, and is cast to BIGINT wherever it is read.
    let Expr::ScalarFunction(cast) = &**value else { return None };
    let &ScalarValue::Int64(Some(bound @ 1..)) = bound else { return None };
    if cast.name() != "cast" || cast.args[0] != *rank {
        return None;
    }
    let bound = usize::try_from(bound).ok()?;
    match op {
        Operator::LtEq => Some((bound, true)),
        Operator::Lt => Some((bound - 1, true)),
        Operator::Eq => Some((bound, bound == 1)),
        _ => None,
    }
}
