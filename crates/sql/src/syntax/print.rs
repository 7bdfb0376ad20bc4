//! From a syntax tree back to text that means the same. A view is kept as such text.
//!
//! The parser's own printing does not always give that. It leaves a quote single if it stands after a
//! backslash or beside another, and it prints `- -x` as `--x`, which begins a comment. Either way a
//! constant, which may be a stranger's parameter, could go on as SQL. Constants and signs are mended
//! here. Names cannot be reached in the tree, so one that would be misprinted is refused.

use std::{fmt::Display, mem, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::{
        ast::{Expr, UnaryOperator, Value, ValueWithSpan, Visitor, VisitorMut},
        tokenizer::{Token, TokenWithSpan},
    },
};

use crate::{
    error::unsupported,
    quoted,
    walk::{Walk, WalkMut},
};

/// The text that parses to this part of a syntax tree, or to one that means the same.
pub fn sql_of(tree: &(impl WalkMut + Clone + Display)) -> String {
    let mut tree = tree.clone();
    let _ = tree.walk_mut(&mut Mender);
    tree.to_string()
}

struct Mender;

impl VisitorMut for Mender {
    type Break = ();

    fn pre_visit_value(&mut self, constant: &mut ValueWithSpan) -> ControlFlow<()> {
        use Value::{NationalStringLiteral, Placeholder, SingleQuotedString};
        if let SingleQuotedString(text) | NationalStringLiteral(text) = &constant.value {
            // A placeholder is printed as it is.
            constant.value = Placeholder(quoted(text));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::UnaryOp { op, expr: operand } = expr
            && *op != UnaryOperator::Not
            && operand.to_string().starts_with(['+', '-', '~'])
        {
            let signed = mem::replace(&mut **operand, Expr::value(Value::Null));
            **operand = Expr::Nested(signed.into());
        }
        ControlFlow::Continue(())
    }
}

/// Refuses a tree that [`sql_of`] would misprint. It was parsed from `tokens`.
pub(super) fn check(tokens: &[TokenWithSpan], tree: &impl Walk) -> Result<()> {
    let mut tricky_texts = 0;
    for token in tokens {
        match &token.token {
            Token::Word(name) if misprints(&name.value, '"') => return Err(tricky_name()),
            Token::SingleQuotedString(text) if misprints(text, '\'') => tricky_texts += 1,
            _ => {}
        }
    }
    // After `AS` and in `EXTRACT`, the parser takes a text for a name.
    let mut tricky_constants = TrickyConstants(0);
    if tricky_texts > 0 {
        let _ = tree.walk(&mut tricky_constants);
    }
    if tricky_constants.0 < tricky_texts { Err(tricky_name()) } else { Ok(()) }
}

fn tricky_name() -> DataFusionError {
    unsupported("a quote in a name cannot follow a backslash or another quote")
}

fn misprints(text: &str, quote: char) -> bool {
    text.match_indices(quote).any(|(at, _)| text[..at].ends_with(['\\', quote]))
}

/// Counts the constants that only [`Mender`] prints rightly.
struct TrickyConstants(usize);

impl Visitor for TrickyConstants {
    type Break = ();

    fn pre_visit_value(&mut self, constant: &ValueWithSpan) -> ControlFlow<()> {
        if let Value::SingleQuotedString(text) = &constant.value {
            self.0 += usize::from(misprints(text, '\''));
        }
        ControlFlow::Continue(())
    }
}
