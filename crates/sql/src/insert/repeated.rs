//! An `INSERT` of one row of constants that is sent again and again, with other constants.
//!
//! That is how drivers run a prepared statement for many rows. The first goes to a sandbox as any other.
//! Those that differ from it only in their literals need no planning: these go through the same casts.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::{
    ast::{self, Expr, Value},
    tokenizer::Token,
};
use tallyfold_model::time::SessionZone;

use super::{Values, constants, named, plain_values};
use crate::{
    Verb, Write,
    parameterized::{Place, constants_at},
    planner::guarded,
    syntax,
    walk::walk_expressions_mut,
};

/// A longer text, or one with deeper brackets, is not parsed outside a sandbox.
const LONGEST_BYTES: usize = 4 << 10;
const DEEPEST: isize = 4;

/// A planned statement, and what else has the same plan.
pub struct RepeatedInsert {
    sql: String,
    cells: Vec<Expr>,
    /// For each literal of the cells, in the order of a walk, its place if it may be exchanged.
    places: Vec<Option<Place>>,
    write: Write,
}

impl RepeatedInsert {
    /// `None` unless a sandbox has found the statement to have one row, and only constants in it.
    pub fn of(sql: &str, write: &Write) -> Option<Self> {
        let is_plain = write.verb == Verb::Insert
            && sql.len() <= LONGEST_BYTES
            && write.parts[0].values.select.is_none()
            && write.on_conflict.part().is_none()
            && write.returning.as_ref().is_none_or(|it| it.picks.is_some());
        let tokens = is_plain.then(|| syntax::tokenize(sql).ok())??;
        let mut depths = tokens.iter().scan(0, |depth, it| {
            *depth +=
                isize::from(it.token == Token::LParen) - isize::from(it.token == Token::RParen);
            Some(*depth)
        });
        depths.all(|depth| depth <= DEEPEST).then_some(())?;
        let ast::Statement::Insert(insert) = guarded(sql, || syntax::parse(sql)).ok()? else {
            return None;
        };
        let mut query = insert.source?;
        let [cells] = &mut plain_values(&mut query)?[..] else { return None };
        let mut places = Vec::new();
        visit_literals(cells, |literal| places.push(Place::of(literal, sql)));
        Some(Self { sql: sql.into(), cells: std::mem::take(cells), places, write: write.clone() })
    }

    /// The plan of another statement, if only its literals differ. One that has a bad value has none,
    /// so that its error comes from the planner.
    pub fn bound_to(&self, sql: &str, zone: SessionZone) -> Option<Write> {
        let mut constants = constants_at(&self.sql, self.places.iter().flatten(), sql)?.into_iter();
        let (mut cells, mut places) = (self.cells.clone(), self.places.iter());
        visit_literals(&mut cells, |literal| {
            if let Some(Some(_)) = places.next()
                && let Value::Number(text, _) | Value::SingleQuotedString(text) = &mut literal.value
            {
                *text = constants.next().unwrap_or_default().into();
            }
        });
        let mut write = self.write.clone();
        let Values { columns, rows, .. } = &mut write.parts[0].values;
        let arrays = constants::evaluate(&[&mut cells], columns, zone).ok()??;
        *rows = Some(named(columns, arrays).ok()?);
        Some(write)
    }
}

fn visit_literals(cells: &mut Vec<Expr>, mut visit: impl FnMut(&mut ast::ValueWithSpan)) {
    let _ = walk_expressions_mut(cells, |expr| {
        if let Expr::Value(literal) = expr {
            visit(literal);
        }
        ControlFlow::<()>::Continue(())
    });
}
