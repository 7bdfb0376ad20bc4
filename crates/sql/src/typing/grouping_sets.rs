//! Refuses the keys of grouping sets for which PostgreSQL 15 has no one answer.
//!
//! It simplifies a key such as `coalesce(1, k)` before it looks for that key above the groups. In the
//! total's row the key is then NULL where it is shown, but 1 in `HAVING`, `DISTINCT` or a computation.
//! Whether two keys that simplify alike count as one depends on how they were written.

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{BinaryExpr, Expr, GroupingSet, Operator, expr_rewriter::NamePreserver, lit},
};

use super::{Typer, erase::erased_node, fold};
use crate::error::unsupported;

impl Typer<'_> {
    /// Types each key of grouping sets under its old name, by which the plan above knows it.
    pub(super) fn grouping_sets(&self, expr: Expr) -> Result<Expr> {
        let Expr::GroupingSet(all @ GroupingSet::GroupingSets(sets)) = &expr else {
            return self.typed(expr);
        };
        let mut seen = Vec::new();
        for written in all.distinct_expr().into_iter().filter(|key| key.any_column_refs()) {
            let key = self.simplified(self.typed(written.clone())?)?;
            // Keys that differ only in being wall-clock times will become one.
            let key = key.transform_up(erased_node).data()?;
            let is_constant = key.as_literal().is_some_and(|it| !it.is_null());
            if is_constant && !sets.iter().all(|set| set.contains(written)) || seen.contains(&key) {
                return Err(unsupported(
                    "a key of grouping sets is the same as a constant, or as another key; write it so",
                ));
            }
            seen.push(key);
        }
        let names = NamePreserver::new_for_projection();
        let key =
            |key: &Expr| Ok(names.save(key).restore(self.groupable(self.typed(key.clone())?)?));
        let sets = sets.iter().map(|set| set.iter().map(key).collect());
        Ok(Expr::GroupingSet(GroupingSet::GroupingSets(sets.collect::<Result<_>>()?)))
    }

    /// A typed expression without the parts that its constants make needless.
    fn simplified(&self, expr: Expr) -> Result<Expr> {
        let is_null = |it: &Expr| it.as_literal().is_some_and(ScalarValue::is_null);
        let simplify = |node: Expr| {
            let null = lit(ScalarValue::try_from(self.type_of(&node)?)?);
            Ok(Transformed::yes(fold(match node {
                Expr::Case(mut case) => {
                    case.when_then_expr.retain(|(when, _)| **when != lit(false) && !is_null(when));
                    match case.when_then_expr.first() {
                        None => case.else_expr.map_or(null, |otherwise| *otherwise),
                        Some((when, then)) if **when == lit(true) => *then.clone(),
                        Some(_) => Expr::Case(case),
                    }
                }
                Expr::BinaryExpr(BinaryExpr { left, op, right })
                    if op.is_logic_operator()
                        && let neutral = lit(op == Operator::And)
                        && let decisive = lit(op == Operator::Or)
                        && [&*left, &*right]
                            .iter()
                            .any(|&it| *it == neutral || *it == decisive) =>
                {
                    if *left == neutral || *right == decisive { *right } else { *left }
                }
                Expr::BinaryExpr(BinaryExpr { left, op, right })
                    if op.returns_null_on_null() && (is_null(&left) || is_null(&right)) =>
                {
                    null
                }
                // A conversion has its type as a NULL. To take a few other calls for NULL only refuses more.
                Expr::ScalarFunction(call)
                    if call.args.iter().any(is_null)
                        && !matches!(call.name(), "cast" | "relabel" | "numeric unpack") =>
                {
                    null
                }
                other => other,
            })))
        };
        expr.transform_up(simplify).data()
    }
}
