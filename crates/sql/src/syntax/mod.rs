//! From text to a syntax tree, and from an error back to a place in the text.

mod aliases;
mod ambiguity;
mod asof;
mod brackets;
mod calls;
mod casts;
mod clauses;
mod columns;
mod definitions;
mod dialect;
mod expressions;
mod functions;
mod grammar;
mod grouping_sets;
mod hiding;
mod intervals;
mod joins;
mod keys;
mod labels;
mod laterals;
mod limits;
mod lookalikes;
mod numerals;
mod only;
mod outer_using;
mod precedence;
mod print;
mod quantifiers;
mod recursion;
mod rows;
mod schemas;
mod scope;
mod shorthands;
mod sorting;
mod sources;
mod tokens;
mod windows;

use std::{collections::BTreeMap, ops::ControlFlow};

pub(crate) use asof::MATCH_CONDITION;
pub(crate) use calls::OF_MANY_ROWS;
pub(crate) use calls::arguments_of;
pub(crate) use calls::plain_arguments;
pub(crate) use casts::is_any_numeric;
pub(crate) use clauses::analyzes;
pub(crate) use columns::{name_columns, shown_name};
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::{
        ast,
        dialect::PostgreSqlDialect,
        keywords::Keyword,
        parser::{Parser, ParserError},
        tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
    },
};
pub(crate) use definitions::{
    require_read_alike, require_readable, respell_version_12, retyped_form_in,
};
pub(crate) use dialect::spell_out;
pub(crate) use expressions::{call, number};
pub use grammar::Grammar;
pub(crate) use intervals::check_units;
pub(crate) use joins::constraint;
pub(crate) use labels::{LABEL, PLUS_SIGN};
pub(crate) use limits::{check_text, check_tree};
pub(crate) use numerals::TINY;
pub(crate) use outer_using::joined_columns;
pub use print::sql_of;
pub(crate) use quantifiers::{WITH_EACH, WITH_LISTED};
pub(crate) use rows::{LISTED_ROWS, fields};
pub(crate) use schemas::{object_name, qualify, tell_namesakes_apart};
pub(crate) use scope::{Tables, output_name, starred_names};
pub(crate) use shorthands::INCLUDING_ALL;
pub(crate) use sources::visit_sources;
use tallyfold_model::Error;
pub(crate) use tokens::NOTHING;

use crate::{
    error::{bad_sql, unsupported},
    walk::{Walk, WalkMut},
};

pub(crate) fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    check_text(sql)?;
    limits::check_tokens(sql)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location();
    tokens.map_err(|error| syntax_error(error.into()))
}

/// What `read` makes of the tokens, unless [`sql_of`] could not write that out again.
fn parsed<T: Walk + WalkMut>(sql: &str, read: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
    let tokens = tokenize(sql)?;
    check_constants(&tokens)?;
    let tokens = tokens::with_signs_apart(with_null_tests(tokens::with_plain_names(tokens)));
    let tokens = tokens::with_computed_limits(tokens::with_plain_trims(tokens));
    let tokens = tokens::with_idle_merge_actions(tokens::without_idle_words(tokens));
    let tokens = tokens::with_valued_option(tokens::with_ended_columns(tokens));
    let tokens = grouping_sets::write_out(shorthands::write_out(tokens))?;
    let mut parser = Parser::new(&Grammar).with_tokens_with_locations(tokens);
    let mut tree = read(&mut parser)?;
    check_tree(&tree)?;
    precedence::mend(&mut tree);
    let tokens = parser.into_tokens();
    only::mend(&tokens, &mut tree);
    print::check(&tokens, &tree).map(|()| tree)
}

/// Refuses the constants that the parser would misread: PostgreSQL joins two texts that only a
/// newline parts, and the parser takes the second for a name. `X'1F'` is bits, and not bytes.
/// `0b11` is not a 0 with the name `b11`.
fn check_constants(tokens: &[TokenWithSpan]) -> Result<()> {
    for [first, next] in tokens.array_windows() {
        if let (Token::Number(digits, _), Token::Word(word)) = (&first.token, &next.token)
            && word.quote_style.is_none()
        {
            return Err(bad_sql(format!("a number cannot go on with letters: {digits}{word}")));
        }
    }
    let mut follows_text = false;
    for token in tokens {
        follows_text = match token.token {
            Token::Whitespace(_) => follows_text,
            Token::SingleQuotedString(_) if follows_text => {
                return Err(bad_sql("two texts stand side by side; join them with ||"));
            }
            Token::SingleQuotedString(_)
            | Token::EscapedStringLiteral(_)
            | Token::UnicodeStringLiteral(_) => true,
            Token::HexStringLiteral(_) | Token::SingleQuotedByteStringLiteral(_) => {
                return Err(unsupported(
                    r"there are no bit strings; bytes are written '\x1f'::bytea",
                ));
            }
            _ => false,
        };
    }
    Ok(())
}

/// Writes `ISNULL` as `IS NULL` where it follows a value. The parser would take it for that value's name.
fn with_null_tests(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut written = Vec::with_capacity(tokens.len());
    let mut expects_name = true;
    for token in tokens {
        let is_test = !expects_name
            && matches!(&token.token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case("isnull"));
        expects_name = match &token.token {
            Token::Whitespace(_) => expects_name,
            Token::Word(word) => word.keyword == Keyword::AS,
            other => matches!(other, Token::Period | Token::Comma | Token::LParen),
        };
        if is_test {
            written.extend(
                ["IS", "NULL"].map(|it| TokenWithSpan::new(Token::make_keyword(it), token.span)),
            );
        } else {
            written.push(token);
        }
    }
    written
}

pub(crate) fn parse_expr(sql: &str) -> Result<ast::Expr> {
    parsed(sql, |parser| parser.parse_expr().map_err(syntax_error))
}

/// The same for a client's text, which must end with the expression.
pub(crate) fn parse_whole_expr(sql: &str) -> Result<ast::Expr> {
    parsed(sql, |parser| {
        let expr = parser.parse_expr().map_err(syntax_error)?;
        parser.expect_token(&Token::EOF).map(|_| expr).map_err(syntax_error)
    })
}

/// The one statement in `sql`.
pub(crate) fn parse(sql: &str) -> Result<ast::Statement> {
    let statement = parsed(sql, |parser| {
        let mut statements = parser.parse_statements().map_err(syntax_error)?;
        // The parser also stops at an `END`, and would leave out all that follows it.
        if parser.peek_token_ref().token != Token::EOF {
            return parser.expected("end of statement", parser.peek_token()).map_err(syntax_error);
        }
        let statement = statements.pop().ok_or_else(|| bad_sql("there is no statement"))?;
        if !statements.is_empty() {
            return Err(unsupported("send one statement at a time"));
        }
        Ok(statement)
    })?;
    match &statement {
        // These are refused with better words.
        ast::Statement::CreateTable(it) if it.query.is_some() || it.like.is_some() => {}
        ast::Statement::CreateTable(_) | ast::Statement::AlterTable(_) => {
            check_keywords_kept(sql, &sql_of(&statement))?;
        }
        _ => {}
    }
    Ok(statement)
}

/// In the declaration of a table, the parser skips some words of other dialects, such as `AUTO_INCREMENT`.
fn check_keywords_kept(sql: &str, understood: &str) -> Result<()> {
    let keywords = |text| {
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize();
        let tokens = tokens.map_err(|error| syntax_error(error.into()))?;
        Ok::<_, DataFusionError>(tokens.into_iter().filter_map(|token| match token {
            Token::Word(word) if word.keyword != Keyword::NoKeyword => Some(word),
            _ => None,
        }))
    };
    let mut kept = BTreeMap::<Keyword, usize>::new();
    keywords(understood)?.for_each(|word| *kept.entry(word.keyword).or_default() += 1);
    // `ALTER MATERIALIZED VIEW` is understood as `ALTER TABLE`.
    let is_opening =
        |it: &Keyword| matches!(it, Keyword::ALTER | Keyword::MATERIALIZED | Keyword::VIEW);
    let is_rename = kept.contains_key(&Keyword::RENAME);
    for word in keywords(sql)?.skip_while(|word| is_opening(&word.keyword)) {
        match kept.get_mut(&word.keyword) {
            Some(left @ 1..) => *left -= 1,
            // These are respelt, and not skipped.
            _ if matches!(
                word.keyword,
                Keyword::TEMP | Keyword::UNLOGGED | Keyword::MATERIALIZED | Keyword::VIEW
            ) => {}
            _ if matches!(word.keyword, Keyword::SET | Keyword::SCHEMA) && is_rename => {}
            _ => return Err(unsupported(format!("a table cannot be declared with \"{word}\""))),
        }
    }
    Ok(())
}

/// The table that `sql` names, if it begins with `UNDROP`, a word that the parser does not know.
pub(crate) fn parse_undrop(sql: &str) -> Option<Result<(ast::ObjectType, ast::ObjectName)>> {
    let mut parser = Parser::new(&Grammar).with_tokens_with_locations(tokenize(sql).ok()?);
    parser.next_token().to_string().eq_ignore_ascii_case("undrop").then_some(())?;
    let mut read = || {
        let kind = match parser.parse_keywords(&[Keyword::MATERIALIZED, Keyword::VIEW]) {
            true => ast::ObjectType::MaterializedView,
            false => parser.expect_keyword_is(Keyword::TABLE).map(|()| ast::ObjectType::Table)?,
        };
        let name = parser.parse_object_name(false)?;
        while parser.consume_token(&Token::SemiColon) {}
        parser.expect_token(&Token::EOF).map(|_| (kind, name))
    };
    Some(read().map_err(syntax_error))
}

pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    match parse(sql)? {
        ast::Statement::Query(query) => Ok(query),
        _ => Err(bad_sql("a SELECT is needed")),
    }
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

pub(crate) fn flow(result: Result<()>) -> ControlFlow<DataFusionError> {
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
