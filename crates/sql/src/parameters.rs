//! The types that a statement's parameters should have, for drivers that ask before they send.

use std::{collections::BTreeSet, ops::ControlFlow};

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, VisitMut, VisitorMut},
};

use crate::{names::Names, text::parameter_at, types};

/// A parameter has the type that it is cast to, or that of what it is compared with. One that
/// stands anywhere else has none, and is read as a quoted constant would be.
pub(crate) fn infer(
    mut query: Box<ast::Query>,
    names: Names,
    types: &mut [Option<DataType>],
) -> Result<()> {
    let mut found = Found { types, lists: BTreeSet::new() };
    let _ = query.visit(&mut found);
    for (name, compared) in names.plan(query)?.get_parameter_types()? {
        found.learn(parameter_at(&name), compared.as_ref().map(types::canonical));
    }
    Ok(())
}

struct Found<'a> {
    types: &'a mut [Option<DataType>],
    /// Those that stand in `ANY` or `ALL`.
    lists: BTreeSet<usize>,
}

fn parameter(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
            parameter_at(name)
        }
        _ => None,
    }
}

fn named(name: &ast::DataType) -> Option<DataType> {
    match name {
        ast::DataType::Numeric(_) | ast::DataType::Decimal(_) => Some(types::decimal(22, 16)),
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => {
            Some(DataType::new_list(named(item)?, true))
        }
        other => types::named(other).ok(),
    }
}

impl Found<'_> {
    fn learn(&mut self, at: Option<usize>, learnt: Option<DataType>) {
        if let (Some(at), Some(learnt)) = (at, learnt.filter(|learnt| !learnt.is_null())) {
            let is_list = self.lists.contains(&at);
            self.types[at].get_or_insert(if is_list {
                DataType::new_list(learnt, true)
            } else {
                learnt
            });
        }
    }
}

impl VisitorMut for Found<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let Some(ast::LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            for count in limit.iter().chain(offset.iter().map(|offset| &offset.value)) {
                self.learn(parameter(count), Some(DataType::Int64));
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Cast { expr, data_type, .. } => self.learn(parameter(expr), named(data_type)),
            // As a list of one, DataFusion gives it the type of the left side.
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
                self.lists.extend(parameter(right));
                let list = vec![(**right).clone()];
                *expr = Expr::InList { expr: left.clone(), list, negated: false };
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
