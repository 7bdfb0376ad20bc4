//! From text to a syntax tree, and from an error back to a place in the text.

mod columns;
mod dialect;
mod joins;
mod keys;
mod limits;
mod precedence;
mod rows;
mod windows;

use std::{fmt::Display, ops::ControlFlow};

pub(crate) use columns::{name_columns, shown_name};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::{
        ast,
        dialect::PostgreSqlDialect,
        parser::{Parser, ParserError},
        tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
    },
};
pub(crate) use dialect::{call, number, spell_out};
pub(crate) use limits::{check_copies, check_text, check_tree};
use tallyfold_model::Error;

use crate::error::{bad_sql, unsupported};

pub(crate) fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    check_text(sql)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location();
    tokens.map_err(|error| syntax_error(error.into()))
}

fn parser(sql: &str) -> Result<Parser<'static>> {
    let tokens = tokenize(sql)?;
    limits::check_tokens(&tokens)?;
    // Like a constant in `sql_of`, it would be printed as other text, and a view is kept as text.
    let misprints = |name: &str| name.contains("\\\"") || name.contains("\"\"");
    if tokens.iter().any(|it| matches!(&it.token, Token::Word(name) if misprints(&name.value))) {
        return Err(unsupported("a quote in a name cannot follow a backslash or another quote"));
    }
    Ok(Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens))
}

pub(crate) fn parse_expr(sql: &str) -> Result<ast::Expr> {
    parser(sql)?.parse_expr().map_err(syntax_error)
}

/// The one statement in `sql`.
pub(crate) fn parse(sql: &str) -> Result<ast::Statement> {
    let mut statements = parser(sql)?.parse_statements().map_err(syntax_error)?;
    let statement = statements.pop().ok_or_else(|| bad_sql("there is no statement"))?;
    if !statements.is_empty() {
        return Err(unsupported("send one statement at a time"));
    }
    check_tree(&statement)?;
    Ok(statement)
}

pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    match parse(sql)? {
        ast::Statement::Query(query) => Ok(query),
        _ => Err(bad_sql("a SELECT is needed")),
    }
}

/// The text that parses to this part of a syntax tree.
///
/// The parser's own printing leaves a quote single if it stands after a backslash or beside another.
/// A constant, which may be a stranger's parameter, could then end early and go on as SQL.
pub fn sql_of(tree: &(impl ast::VisitMut + Clone + Display)) -> String {
    struct Quoter;
    impl ast::VisitorMut for Quoter {
        type Break = ();
        fn pre_visit_value(&mut self, constant: &mut ast::ValueWithSpan) -> ControlFlow<()> {
            use ast::Value::{NationalStringLiteral, Placeholder, SingleQuotedString};
            if let SingleQuotedString(text) | NationalStringLiteral(text) = &constant.value {
                // A placeholder is printed as it is.
                constant.value = Placeholder(crate::quoted(text));
            }
            ControlFlow::Continue(())
        }
    }
    let mut tree = tree.clone();
    let _ = tree.visit(&mut Quoter);
    tree.to_string()
}

/// A name as SQL resolves it: in lower case unless it is quoted.
pub(crate) fn name_of(identifier: &ast::Ident) -> String {
    match identifier.quote_style {
        Some(_) => identifier.value.clone(),
        None => identifier.value.to_ascii_lowercase(),
    }
}

/// The parts of a name such as `public.readings`.
pub(crate) fn parts_of(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(ast::ObjectNamePart::as_ident).map(name_of).collect()
}

/// What a table is called in the rest of its query.
pub(crate) fn called(table: &ast::TableFactor) -> Option<&ast::Ident> {
    use ast::TableFactor::{Derived, Table};
    match table {
        Table { alias: Some(alias), .. } | Derived { alias: Some(alias), .. } => Some(&alias.name),
        Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

fn flow(result: Result<()>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

fn syntax_error(error: ParserError) -> DataFusionError {
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
        return limits::too_deep();
    };
    let plain = |text: &str| text.replace("Expected:", "expected").replace("found:", "found");
    bad_sql(match message.rsplit_once(" at Line: ") {
        Some((what, place)) => {
            format!("line {}: {}", place.replace("Column:", "column"), plain(what))
        }
        None => plain(&message).replace("found EOF", "found the end"),
    })
}

/// Says where in `sql` the first word stands that the message puts in double quotes.
pub(crate) fn place(error: Error, sql: &str) -> Error {
    let find = |word: &str| {
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
        let found = tokens.into_iter().find(|token| match &token.token {
            Token::Word(other) => other.value.eq_ignore_ascii_case(word),
            Token::SingleQuotedString(text) => text.eq_ignore_ascii_case(word),
            other => other.to_string() == word,
        });
        Some(found?.span.start)
    };
    match error
        .message
        .split('"')
        .nth(1)
        .filter(|_| !error.message.starts_with("line "))
        .and_then(find)
    {
        Some(Location { line, column }) => error.at(format_args!("line {line}, column {column}")),
        None => error,
    }
}
