//! Reads `ONLY t` as `t`, since no table inherits from another. The parser takes it for a table `only` with an alias.

use std::{convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::{
    ast::{Insert, ObjectName, Statement, TableFactor, TableObject, VisitorMut},
    keywords::Keyword,
    tokenizer::TokenWithSpan,
};

use super::tokens::keyword_of;
use crate::walk::WalkMut;

/// `tree` was parsed from `tokens`.
pub(super) fn mend(tokens: &[TokenWithSpan], tree: &mut impl WalkMut) {
    if tokens.iter().any(|token| keyword_of(token) == Keyword::ONLY) {
        let ControlFlow::Continue(()) = tree.walk_mut(&mut Only);
    }
}

struct Only;

impl VisitorMut for Only {
    type Break = Infallible;

    fn pre_visit_statement(&mut self, statement: &mut Statement) -> ControlFlow<Infallible> {
        if let Statement::Insert(Insert {
            table: TableObject::TableName(name), table_alias, ..
        }) = statement
            && is_only(name)
            && let Some(table) = table_alias.take_if(|it| !it.explicit)
        {
            *name = vec![table.alias].into();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = from
            && is_only(name)
            && let Some(table) = alias.take_if(|it| !it.explicit && it.columns.is_empty())
        {
            *name = vec![table.name].into();
        }
        ControlFlow::Continue(())
    }
}

/// Whether it is that word alone, without quotes.
fn is_only(name: &ObjectName) -> bool {
    name.to_string().eq_ignore_ascii_case("only")
}
