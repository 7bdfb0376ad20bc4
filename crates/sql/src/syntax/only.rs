//! Reads `ONLY t` as `t`, since no table inherits from another. The parser takes it for a table `only` with an alias.

use std::{convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::{
    ast::{ObjectNamePart, TableFactor, VisitorMut},
    keywords::Keyword,
    tokenizer::TokenWithSpan,
};

use super::{name_of, tokens::keyword_of};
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

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = from
            && let [ObjectNamePart::Identifier(word)] = &mut name.0[..]
            && word.quote_style.is_none()
            && name_of(word) == "only"
            && let Some(table) = alias.take_if(|it| !it.explicit && it.columns.is_empty())
        {
            *word = table.name;
        }
        ControlFlow::Continue(())
    }
}
