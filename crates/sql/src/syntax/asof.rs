//! Writes an `ASOF JOIN`, which DataFusion does not know, as a `LEFT JOIN` with a marked condition.
//!
//! So its names are resolved and typed as any join's are. The typed plan then [finds the mark](crate::joins).

use std::{convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinConstraint, JoinOperator, Query, Select, TableFactor, TableWithJoins,
    VisitorMut,
};

use super::call;
use crate::walk::WalkMut;

/// The name of the call that marks it. A query that writes it has been refused before.
pub(crate) const MATCH_CONDITION: &str = "match condition";

/// Any `USING` must have been [written out](super::outer_using).
pub(super) fn mark(query: &mut Query) {
    let ControlFlow::Continue(()) = query.walk_mut(&mut Marker);
}

struct Marker;

impl VisitorMut for Marker {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        select.from.iter_mut().for_each(mark_joins);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = from {
            mark_joins(table_with_joins);
        }
        ControlFlow::Continue(())
    }
}

fn mark_joins(from: &mut TableWithJoins) {
    for join in &mut from.joins {
        let JoinOperator::AsOf { match_condition, constraint } = &join.join_operator else {
            continue;
        };
        let marked = call(MATCH_CONDITION, vec![match_condition.clone()]);
        let all = match constraint {
            JoinConstraint::On(keys) => Expr::BinaryOp {
                left: marked.into(),
                op: BinaryOperator::And,
                right: Expr::Nested(keys.clone().into()).into(),
            },
            JoinConstraint::None => marked,
            // DataFusion refuses what is left as it is.
            JoinConstraint::Using(_) | JoinConstraint::Natural => continue,
        };
        join.join_operator = JoinOperator::Left(JoinConstraint::On(all));
    }
}
