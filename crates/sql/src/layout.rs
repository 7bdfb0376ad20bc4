//! A table as a query sees it, where that differs from how it is stored: without its dropped columns, in
//! its declared order, with a `TIME` for the text that holds one, and with wall-clock times told from instants.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{LogicalPlan, TableSource, ident},
    sql::sqlparser::{keywords::Keyword, tokenizer::Token},
};
use tallyfold_model::TableSpec;

use crate::{
    error::{bad_sql, carry},
    quoted_name,
    relations::unnamed_scan,
    scalar,
    text::tokens,
    types,
    typing::relabel,
};

/// In this schema, each table goes by its name in the catalog and has all its columns, in their stored order.
/// A write finds its rows there, since it must carry the values of dropped columns along.
pub(crate) const STORED: &str = "\u{2}stored";
/// The same, and each column has its stored type.
pub(crate) const RAW: &str = "\u{2}raw";

const DROPPED: &str = TableSpec::HIDDEN_PREFIX;

/// False for nearly every text that [`refuse_private_names`] lets pass.
pub(crate) fn may_have_private_names(sql: &str) -> bool {
    [STORED, RAW, DROPPED].iter().any(|name| sql.contains(name))
}

/// Fails if a client's text has a name that is for generated statements alone. Those reach dropped columns, and the
/// temporary tables of all sessions.
pub(crate) fn refuse_private_names(sql: &str) -> Result<()> {
    if !may_have_private_names(sql) {
        return Ok(());
    }
    let tokens = Vec::from_iter(tokens(sql).map_err(carry)?.map(|(token, _)| token));
    // A declaration reads no rows by such a name, and that of a restored table may list its dropped columns.
    let declares = matches!(tokens.first(), Some(Token::Word(it)) if matches!(it.keyword, Keyword::CREATE | Keyword::ALTER));
    for (at, token) in tokens.iter().enumerate() {
        let name = match token {
            Token::Word(word) => &word.value,
            // The parser takes a text beside a point for a name.
            Token::SingleQuotedString(text)
                if tokens
                    .iter()
                    .skip(at.saturating_sub(1))
                    .take(3)
                    .any(|it| *it == Token::Period) =>
            {
                text
            }
            _ => continue,
        };
        if [STORED, RAW].contains(&&**name) || name.starts_with(DROPPED) && !declares {
            return Err(bad_sql(format!("the name {name:?} is reserved")));
        }
    }
    Ok(())
}

/// What a `FROM` names to read a table's rows exactly as they are stored, in any session.
pub fn stored_rows(table: &str) -> String {
    format!("{}.{}", quoted_name(RAW), quoted_name(table))
}

/// The type that queries see in a column.
pub(crate) fn type_in_queries(table: &TableSpec, at: usize) -> DataType {
    match table.rules(at) {
        rules if rules.is_time => types::TIME,
        rules if rules.is_wall_clock => types::wall_clock(),
        _ => table.columns[at].column_type.arrow(),
    }
}

/// Whether a query sees exactly the stored columns.
pub(crate) fn is_as_stored(table: &TableSpec) -> bool {
    table
        .declared
        .columns
        .values()
        .all(|rules| !rules.is_dropped && !rules.is_time && !rules.is_wall_clock)
}

/// The stored rows as a query sees them. It sees the dropped columns too if it has asked for all.
pub(crate) fn projected(
    rows: Arc<dyn TableSource>,
    table: &TableSpec,
    shows_all: bool,
) -> Result<LogicalPlan> {
    let columns =
        if shows_all { table.columns.iter().enumerate().collect() } else { table.shown() };
    let values = columns.into_iter().map(|(at, column)| match type_in_queries(table, at) {
        seen if seen == column.column_type.arrow() => Ok(ident(&column.name)),
        seen if types::is_wall_clock(&seen) => {
            Ok(relabel(ident(&column.name), &seen)?.alias(&column.name))
        }
        seen => Ok(scalar::cast(ident(&column.name), &seen)?.alias(&column.name)),
    });
    unnamed_scan(STORED, &table.name, rows)?.project(values.collect::<Result<Vec<_>>>()?)?.build()
}
