//! Counts the columns of an index from 0, as PostgreSQL's `int2vector` does.
//!
//! Every array here begins at 1. So a subscript of such a list is raised, and `generate_subscripts` and `array_upper`
//! of it are lowered. The two must agree however the list is spelt, and so it is followed through its aliases.

use std::{collections::BTreeMap, ops::ControlFlow};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        AccessExpr, BinaryOperator, DataType, Expr, FunctionArguments, Ident, Query, SelectItem,
        SetExpr, Subscript, TableAlias, TableFactor, Visitor,
    },
};

use crate::{
    error::unsupported,
    syntax::{flow, name_of, number, parts_of, plain_arguments},
    walk::{Walk, walk_expressions_mut},
};

/// Where a list may begin, as a set of the next two bits. It is empty for a value that is not known to be a list.
type Starts = u8;
const AT_ZERO: Starts = 1;
const AT_ONE: Starts = 2;

/// Must run once, and after every output column has been given its name.
pub(super) fn rebase(query: &mut Query) -> Result<()> {
    let own = [("indkey", AT_ZERO), ("indoption", AT_ZERO), ("conkey", AT_ONE)];
    let mut lists = Lists(own.map(|(name, starts)| (name.into(), starts)).into());
    // The columns that a `WITH` lists are known only after the first walk has passed their readers.
    for _ in 0..2 {
        let _ = query.walk(&mut lists);
    }
    walk_expressions_mut(query, |expr| flow(lists.rebase(expr))).break_value().map_or(Ok(()), Err)
}

/// Where the lists begin that go by each name, anywhere in the query.
struct Lists(BTreeMap<String, Starts>);

impl Lists {
    fn starts(&self, list: &Expr) -> Starts {
        let any = |all: Vec<&Expr>| all.into_iter().fold(0, |so_far, it| so_far | self.starts(it));
        let named = |name: &Ident| self.0.get(&name_of(name)).copied().unwrap_or(0);
        match list {
            Expr::Identifier(name) => named(name),
            Expr::CompoundIdentifier(parts) => parts.last().map_or(0, named),
            Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: DataType::Array(_), .. } => {
                self.starts(inner)
            }
            Expr::Subquery(query) => {
                any(branches(&query.body).concat().into_iter().map(|it| it.1).collect())
            }
            Expr::Case { conditions, else_result, .. } => {
                any(conditions.iter().map(|it| &it.result).chain(else_result.as_deref()).collect())
            }
            Expr::Array(_) => AT_ONE,
            _ => match called(list) {
                Some((name, values)) if name == "coalesce" => any(values),
                Some((name, _)) if name == "array_agg" || name == "string_to_array" => AT_ONE,
                _ => 0,
            },
        }
    }

    fn begins_at_zero(&self, list: &Expr) -> Result<bool> {
        match self.starts(list) {
            AT_ZERO => Ok(true),
            0 | AT_ONE => Ok(false),
            _ => Err(unsupported(format!(
                "{list} may be the columns of an index, which are counted from 0, or another array; \
                 give them different names"
            ))),
        }
    }

    fn rebase(&self, expr: &mut Expr) -> Result<()> {
        if let Some((name, values)) = called(expr) {
            if let ("generate_subscripts" | "array_upper", [list, ..]) = (&*name, &values[..])
                && self.begins_at_zero(list)?
            {
                shift(expr, BinaryOperator::Minus);
            }
        } else if let Expr::CompoundFieldAccess { root, access_chain } = expr {
            let (list, subscript) = match &mut access_chain[..] {
                [AccessExpr::Subscript(subscript)] => (&**root, subscript),
                [.., AccessExpr::Dot(list), AccessExpr::Subscript(subscript)] => {
                    (&*list, subscript)
                }
                _ => return Ok(()),
            };
            if self.begins_at_zero(list)? {
                let raise = |position| shift(position, BinaryOperator::Plus);
                match subscript {
                    Subscript::Index { index } => raise(index),
                    Subscript::Slice { lower_bound, upper_bound, .. } => {
                        lower_bound.iter_mut().chain(upper_bound).for_each(raise)
                    }
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, names: Vec<&Ident>, query: &Query) {
        for columns in branches(&query.body) {
            for (name, (_, value)) in names.iter().zip(columns) {
                let starts = self.starts(value);
                *self.0.entry(name_of(name)).or_default() |= starts;
            }
        }
    }

    fn note_listed(&mut self, alias: &TableAlias, query: &Query) {
        self.note(alias.columns.iter().map(|it| &it.name).collect(), query);
    }
}

impl Visitor for Lists {
    type Break = ();

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for named in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.note_listed(&named.alias, &named.query);
        }
        let first = branches(&query.body).into_iter().next().unwrap_or_default();
        self.note(first.into_iter().map(|it| it.0).collect(), query);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, from: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { subquery, alias: Some(alias), .. } = from {
            self.note_listed(alias, subquery);
        }
        ControlFlow::Continue(())
    }
}

/// For each `SELECT` of a query, the name and the value of each column that is no `*`.
#[recursive::recursive]
fn branches(body: &SetExpr) -> Vec<Vec<(&Ident, &Expr)>> {
    match body {
        SetExpr::Select(select) => {
            let named = select.projection.iter().filter_map(|item| match item {
                SelectItem::ExprWithAlias { expr, alias } => Some((alias, expr)),
                _ => None,
            });
            vec![named.collect()]
        }
        SetExpr::Query(query) => branches(&query.body),
        SetExpr::SetOperation { left, right, .. } => {
            let mut all = branches(left);
            all.extend(branches(right));
            all
        }
        _ => Vec::new(),
    }
}

/// The name and the arguments of a call.
fn called(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(call) = expr else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    Some((parts_of(&call.name).pop()?, plain_arguments(&list.args)?))
}

fn shift(position: &mut Expr, op: BinaryOperator) {
    let left = Expr::Nested(position.clone().into()).into();
    *position = Expr::Nested(Expr::BinaryOp { left, op, right: number("1").into() }.into());
}
