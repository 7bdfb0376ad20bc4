//! An `INSERT` of one row of constants that is sent again and again, with other constants.
//!
//! That is how drivers run a prepared statement for many rows. The first goes to a sandbox as any other.
//! Those that differ from it only in their literals need no planning: these go through the same casts.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::{
    ast::{self, Expr, Value},
    tokenizer::{Token, TokenWithSpan},
};
use tallyfold_model::time::SessionZone;

use super::{Source, Values, constants, named, plain_values};
use crate::{Verb, Write, planner::guarded, syntax, walk::walk_expressions_mut};

/// A longer text, or one with deeper brackets, is not parsed outside a sandbox.
const LONGEST_BYTES: usize = 4 << 10;
const DEEPEST: isize = 4;

/// A planned statement, and what else has the same plan.
pub struct RepeatedInsert {
    tokens: Vec<Token>,
    cells: Vec<Expr>,
    /// Which token each literal of the cells is, in the order of a walk.
    literals: Vec<usize>,
    /// The parts of the table's name, as they were written.
    name: Vec<String>,
    write: Write,
}

/// A short statement as [`RepeatedInsert::plan`] takes it.
pub struct InsertTokens(Vec<TokenWithSpan>);

impl InsertTokens {
    /// `None` for a text that is no short `INSERT`.
    pub fn of(sql: &str) -> Option<Self> {
        let verb = sql.trim_ascii_start().get(.."insert".len())?;
        if sql.len() > LONGEST_BYTES || !verb.eq_ignore_ascii_case("insert") {
            return None;
        }
        let mut tokens = syntax::tokenize(sql).ok()?;
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        Some(Self(tokens))
    }
}

impl RepeatedInsert {
    /// `None` unless a sandbox has found the statement to have one row, and only constants in it.
    pub fn of(sql: &str, write: &Write) -> Option<Self> {
        let is_plain = write.verb == Verb::Insert
            && matches!(write.parts[0].values.source, Source::Constants(_))
            && write.on_conflict.part().is_none()
            && write.returning.as_ref().is_none_or(|it| it.picks.is_some());
        let InsertTokens(tokens) = InsertTokens::of(sql).filter(|_| is_plain)?;
        let mut depths = tokens.iter().scan(0, |depth, it| {
            *depth +=
                isize::from(it.token == Token::LParen) - isize::from(it.token == Token::RParen);
            Some(*depth)
        });
        depths.all(|depth| depth <= DEEPEST).then_some(())?;
        let ast::Statement::Insert(insert) = guarded(sql, || syntax::parse(sql)).ok()? else {
            return None;
        };
        let ast::TableObject::TableName(name) = &insert.table else { return None };
        let name = syntax::parts_of(name);
        let mut query = insert.source?;
        let [cells] = &mut plain_values(&mut query)?[..] else { return None };
        let mut literals = Vec::new();
        visit_literals(cells, |literal| {
            literals.push(tokens.iter().position(|it| it.span == literal.span))
        });
        Some(Self {
            cells: std::mem::take(cells),
            literals: literals.into_iter().collect::<Option<_>>()?,
            tokens: tokens.into_iter().map(|it| it.token).collect(),
            name,
            write: write.clone(),
        })
    }

    /// What it calls its table. Under another path or catalog, that may be another table.
    pub fn written_name(&self) -> &[String] {
        &self.name
    }

    /// The plan of another statement, if only its literals differ. One that has a bad value has none,
    /// so that its error comes from the planner.
    pub fn plan(&self, InsertTokens(tokens): &InsertTokens, zone: SessionZone) -> Option<Write> {
        let fits =
            |(at, (ours, theirs)): (usize, (&Token, &TokenWithSpan))| match (ours, &theirs.token) {
                (Token::Number(_, false), Token::Number(_, false))
                | (Token::SingleQuotedString(_), Token::SingleQuotedString(_))
                    if self.literals.contains(&at) =>
                {
                    true
                }
                (ours, theirs) => ours == theirs,
            };
        if tokens.len() != self.tokens.len()
            || !self.tokens.iter().zip(tokens).enumerate().all(fits)
        {
            return None;
        }
        let (mut cells, mut places) = (self.cells.clone(), self.literals.iter());
        visit_literals(&mut cells, |literal| match places.next().map(|&at| &tokens[at].token) {
            Some(Token::Number(digits, _)) => literal.value = Value::Number(digits.clone(), false),
            Some(Token::SingleQuotedString(text)) => {
                literal.value = Value::SingleQuotedString(text.clone())
            }
            _ => {}
        });
        let mut write = self.write.clone();
        let Values { columns, source } = &mut write.parts[0].values;
        let arrays = constants::evaluate(&[&mut cells], columns, zone).ok()??;
        *source = Source::Rows(named(columns, arrays).ok()?);
        Some(write)
    }
}

fn visit_literals(cells: &mut Vec<Expr>, mut visit: impl FnMut(&mut ast::ValueWithSpan)) {
    let _ = walk_expressions_mut(cells, |expr| {
        if let Expr::Value(literal) = expr
            && matches!(literal.value, Value::Number(..) | Value::SingleQuotedString(_))
        {
            visit(literal);
        }
        ControlFlow::<()>::Continue(())
    });
}
