//! How large a statement may be.
//!
//! These limits do not protect a node, which plans and runs a statement in a sandbox. They keep the
//! code that follows correct: it walks trees by recursion, and numbers grouping sets by bits.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::{
        ast::{Expr, GroupByExpr, Select, Visitor},
        dialect::PostgreSqlDialect,
        tokenizer::{Location, Tokenizer},
    },
};
use tallyfold_model::{Code, Error};

use super::flow;
use crate::{
    error::{carry, unsupported},
    walk::Walk,
};

/// Space for a list of 100,000 keys.
const MOST_BYTES: usize = 8 << 20;
/// A gateway cuts statements into tokens outside any sandbox, and each takes about 100 bytes. Spaces count.
const MOST_TOKENS: usize = 3 << 19;
/// The tokens of a text that may have too many are counted in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;
/// Where a piece ends, so many tokens may have been misread.
const DOUBTFUL_TOKENS: usize = 4;
const DEEPEST_EXPRESSION: usize = 200;
/// PostgreSQL's own limit.
pub(super) const MOST_COLUMNS: usize = 1664;
/// Each grouping set is planned as an aggregate of its own.
const MOST_SETS: usize = 32;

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

/// Refuses a text with too many tokens, without ever holding them all.
pub(super) fn check_tokens(sql: &str) -> Result<()> {
    let (mut rest, mut counted, mut piece_bytes) = (sql, 0, PIECE_BYTES);
    while counted + rest.len() > MOST_TOKENS {
        let piece = &rest[..rest.floor_char_boundary(piece_bytes)];
        let mut tokens = Vec::new();
        // A piece may end within a quoted text. A real fault shows when the whole is read.
        let _ = Tokenizer::new(&PostgreSqlDialect {}, piece)
            .tokenize_with_location_into_buf(&mut tokens);
        if counted + tokens.len() > MOST_TOKENS {
            return Err(too_many_tokens());
        }
        if piece.len() == rest.len() {
            break;
        }
        let sure = tokens.len().saturating_sub(DOUBTFUL_TOKENS);
        if sure == 0 {
            piece_bytes += PIECE_BYTES;
            continue;
        }
        let Location { line, column } = tokens[sure].span.start;
        let line_start: usize =
            piece.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
        let before = piece[line_start..].chars().take(column as usize - 1).map(char::len_utf8);
        rest = &rest[line_start + before.sum::<usize>()..];
        (counted, piece_bytes) = (counted + sure, PIECE_BYTES);
    }
    Ok(())
}

fn too_many_tokens() -> DataFusionError {
    too_large(format!("a statement may have {MOST_TOKENS} words, signs and spaces at most"))
}

/// Holds a statement to its limit once its grouping sets are written out.
pub(super) fn check_token_count(count: usize) -> Result<()> {
    if count > MOST_TOKENS {
        return Err(too_large("the statement's grouping sets are too long".into()));
    }
    Ok(())
}

pub(super) fn check_set_count(count: usize) -> Result<()> {
    if count > MOST_SETS {
        return Err(unsupported(format!("there may be {MOST_SETS} grouping sets at most")));
    }
    Ok(())
}

pub(crate) fn check_tree(statement: &impl Walk) -> Result<()> {
    statement.walk(&mut Size::default()).break_value().map_or(Ok(()), Err)
}

fn check_select(select: &Select) -> Result<()> {
    let keys =
        if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
    let sets = keys.iter().map(|key| match key {
        Expr::GroupingSets(sets) => sets.len(),
        _ => 1,
    });
    check_set_count(sets.fold(1, usize::saturating_mul))?;
    if select.projection.len().max(keys.len()) > MOST_COLUMNS {
        return Err(too_large(format!("a SELECT may have {MOST_COLUMNS} columns or keys at most")));
    }
    Ok(())
}

#[derive(Default)]
struct Size {
    depth: usize,
}

impl Visitor for Size {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Self::Break> {
        self.depth += 1;
        if self.depth > DEEPEST_EXPRESSION {
            return ControlFlow::Break(too_deep());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        flow(check_select(select))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_within_a_text_are_no_tokens() {
        let text = format!("'{}',\n", "é,".repeat(100_000));
        assert!(check_tokens(&text.repeat(10)).is_ok());
        assert!(check_tokens(&(text + &"1,".repeat(MOST_TOKENS / 2))).is_err());
    }
}
