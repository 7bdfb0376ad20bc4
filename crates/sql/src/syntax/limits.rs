//! How large a statement may be.
//!
//! Trees are walked, copied and dropped by recursion, and a short text can stand for a huge plan
//! by naming one `WITH` query twice in the next. Each check makes the following step safe.

use std::{collections::BTreeMap, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    logical_expr::Expr as Planned,
    sql::sqlparser::{
        ast::{
            Expr, GroupByExpr, ObjectName, OrderBy, OrderByKind, Query, Select, Visit, Visitor,
            visit_expressions,
        },
        keywords::Keyword,
        tokenizer::{Token, TokenWithSpan},
    },
};
use tallyfold_model::{Code, Error};

use super::{flow, name_of, parts_of};
use crate::error::{carry, unsupported};

const MOST_BYTES: usize = 1 << 20;
/// Constants and commas are not counted: a long `IN` list is flat.
const MOST_WORDS: usize = 8000;
/// The parser reads an argument twice, first in case it is a name, so each call inside a call
/// doubles its work.
const MOST_TOKENS_READ: u64 = 400_000;
const DEEPEST_EXPRESSION: usize = 200;
/// DataFusion finds the type of a `CASE` by walking it twice, so each level doubles the work.
const DEEPEST_CASE: usize = 8;
/// `SELECT`s and tables, counting a `WITH` query each time that it is named.
const MOST_PARTS: usize = 200;
/// PostgreSQL's own limit.
pub(super) const MOST_COLUMNS: usize = 1664;
/// A record of records of records has a type that takes for ever to compare.
const MOST_NESTED_FIELDS: usize = 1 << 16;
/// Each grouping set reads the table once.
const MOST_SETS: usize = 32;
/// What expressions may weigh in memory, counting each as often as it is named.
const MOST_COPIED_BYTES: usize = 64 << 20;

/// Words that often stand before a bracket and are no function's name.
const NOT_CALLS: [Keyword; 10] = {
    use Keyword::*;
    [AND, OR, NOT, IN, AS, FROM, JOIN, WHERE, SELECT, OVER]
};

fn too_large(message: String) -> DataFusionError {
    carry(Error::new(Code::TooLarge, message))
}

pub(super) fn too_deep() -> DataFusionError {
    too_large("the statement is nested too deeply".into())
}

pub(crate) fn check_text(sql: &str) -> Result<()> {
    if sql.len() > MOST_BYTES {
        return Err(too_large(format!("a statement may have {MOST_BYTES} bytes at most")));
    }
    Ok(())
}

pub(super) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    use Token::{Comma, Number, SingleQuotedString, Whitespace};
    let is_flat =
        |token: &Token| matches!(token, Whitespace(_) | Comma | Number(..) | SingleQuotedString(_));
    if tokens.iter().filter(|token| !is_flat(&token.token)).count() > MOST_WORDS {
        return Err(too_large(format!(
            "a statement may have {MOST_WORDS} words and signs at most"
        )));
    }
    let (mut times_read, mut tokens_read) = (vec![1u64], 0u64);
    let mut follows_name = false;
    for token in tokens.iter().map(|token| &token.token).filter(|t| !matches!(t, Whitespace(_))) {
        let times = times_read.last().copied().unwrap_or(1);
        match token {
            Token::LParen => times_read.push(times << u8::from(follows_name)),
            Token::RParen => drop(times_read.pop()),
            _ => {}
        }
        follows_name = matches!(token, Token::Word(word) if !NOT_CALLS.contains(&word.keyword));
        tokens_read += times;
        if tokens_read > MOST_TOKENS_READ {
            return Err(too_large("the statement is too long, or nests calls too deeply".into()));
        }
    }
    Ok(())
}

/// Refuses to make so many copies of an expression.
pub(crate) fn check_copies(each_bytes: usize, copies: usize) -> Result<()> {
    if each_bytes.saturating_mul(copies) > MOST_COPIED_BYTES {
        return Err(too_large("the statement names its long expressions too often".into()));
    }
    Ok(())
}

/// The planner writes out an output column wherever a later clause gives its name or its position.
fn check_select(select: &Select, order: Option<&OrderBy>) -> Result<()> {
    let keys =
        if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
    let sets = keys.iter().map(|key| match key {
        Expr::GroupingSets(sets) => sets.len(),
        Expr::Rollup(keys) => keys.len() + 1,
        Expr::Cube(keys) => 2usize.saturating_pow(keys.len() as u32),
        _ => 1,
    });
    if sets.fold(1, usize::saturating_mul) > MOST_SETS {
        return Err(unsupported(format!("there may be {MOST_SETS} grouping sets at most")));
    }
    let sort_keys = order.map_or(0, |order| match &order.kind {
        OrderByKind::Expressions(keys) => keys.len(),
        OrderByKind::All(_) => 0,
    });
    if select.projection.len().max(keys.len()).max(sort_keys) > MOST_COLUMNS {
        return Err(too_large(format!("a SELECT may have {MOST_COLUMNS} columns or keys at most")));
    }
    let is_name = |node: &Expr| usize::from(matches!(node, Expr::Identifier(_)));
    let mentions = sum(&select.group_by, |_| 1)
        + sum(&select.distinct, |_| 1)
        + sum(&select.having, is_name)
        + sum(&select.qualify, is_name)
        + order.map_or(0, |order| sort_keys + sum(order, is_name));
    let bytes = |node: &Expr| match node {
        Expr::Value(constant) => size_of::<Planned>() + constant.to_string().len(),
        _ => size_of::<Planned>(),
    };
    let heaviest = select.projection.iter().map(|item| sum(item, bytes)).max();
    check_copies(heaviest.unwrap_or(0), mentions)?;
    check_copies(
        sum(&select.named_window, bytes),
        select.named_window.len()
            + sum(select, |node| {
                usize::from(matches!(node, Expr::Function(call) if call.over.is_some()))
            }),
    )
}

fn sum(tree: &impl Visit, each: impl Fn(&Expr) -> usize) -> usize {
    let mut sum = 0;
    let _ = visit_expressions(tree, |node| {
        sum += each(node);
        ControlFlow::<()>::Continue(())
    });
    sum
}

pub(crate) fn check_tree(statement: &impl Visit) -> Result<()> {
    statement.visit(&mut Size::default()).break_value().map_or(Ok(()), Err)
}

fn is_case(expr: &Expr) -> bool {
    let becomes_one = |name: &str| ["coalesce", "ifnull", "nullif"].contains(&name);
    match expr {
        Expr::Function(call) => parts_of(&call.name).last().is_some_and(|name| becomes_one(name)),
        other => matches!(other, Expr::Case { .. }),
    }
}

#[derive(Default)]
struct Size {
    depth: usize,
    case_depth: usize,
    parts: usize,
    /// How many fields a record could have in all, if each `SELECT` wrapped those of the last.
    nested_fields: usize,
    /// The name of each `WITH` query, by its address.
    names: BTreeMap<*const Query, String>,
    /// The parts counted before each query that is being visited.
    starts: Vec<usize>,
    named_parts: BTreeMap<String, usize>,
}

impl Size {
    fn add(&mut self, parts: usize) -> ControlFlow<DataFusionError> {
        self.parts += parts;
        if self.parts > MOST_PARTS {
            let message = format!("a statement may have {MOST_PARTS} SELECTs and tables at most");
            return ControlFlow::Break(too_large(message));
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for Size {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        self.depth += 1;
        self.case_depth += usize::from(is_case(expr));
        if self.depth > DEEPEST_EXPRESSION || self.case_depth > DEEPEST_CASE {
            return ControlFlow::Break(too_deep());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        self.case_depth -= usize::from(is_case(expr));
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        for named in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(&raw const *named.query, name_of(&named.alias.name));
        }
        self.starts.push(self.parts);
        self.add(1)
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        if let (Some(select), Some(order)) = (query.body.as_select(), &query.order_by) {
            flow(check_select(select, Some(order)))?;
        }
        let start = self.starts.pop().unwrap_or_default();
        if let Some(name) = self.names.remove(&&raw const *query) {
            let parts = self.named_parts.entry(name).or_default();
            *parts = (*parts).max(self.parts - start);
            self.parts = start + 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<Self::Break> {
        self.add(1)
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        let fields = |node: &Expr| match node {
            Expr::Tuple(fields) => fields.len(),
            other => super::rows::fields(other).map_or(0, |fields| fields.len()),
        };
        let widest = select.projection.iter().map(|item| sum(item, fields)).max().unwrap_or(0);
        self.nested_fields = self.nested_fields.max(1) * widest.max(1);
        if self.nested_fields > MOST_NESTED_FIELDS {
            return ControlFlow::Break(too_large("the statement nests too many records".into()));
        }
        flow(check_select(select, None))
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Self::Break> {
        self.add(self.named_parts.get(&parts_of(name).join(".")).copied().unwrap_or(1))
    }
}
