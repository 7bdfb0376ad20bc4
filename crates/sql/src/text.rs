//! SQL as text: cut into statements and words, and with values in the places of its parameters.
//!
//! A parameter becomes a constant before the statement is planned. So it may stand wherever a
//! constant may, a rollup is found for it as for any other query, and no worker hears of it.

use std::{collections::BTreeSet, ops::Range};

use datafusion::sql::sqlparser::{
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    tokenizer::{Location, Token, Tokenizer},
};
use tallyfold_model::{ANY_SCHEMA, Code, Error, PUBLIC, Result};

use crate::{error_of, syntax};

/// Reading a longer statement takes over a millisecond, and so is no work for a socket's thread.
pub const LONG_TEXT_BYTES: usize = 16 << 10;
/// More than any statement has that a connection runs by itself, such as `SET`.
const MOST_WORDS: usize = 2048;
/// The one reading of the clock that moves within a transaction.
pub(crate) const STATEMENT_TIME: &str = "statement_timestamp";

/// The tokens other than spaces and comments, and the bytes that each is made of.
pub(crate) fn tokens(sql: &str) -> Result<impl Iterator<Item = (Token, Range<usize>)>> {
    let mut rest = sql.chars();
    let mut reached = Location::new(1, 1);
    let mut end = 0;
    let placed = syntax::tokenize(sql).map_err(error_of)?.into_iter().map(move |token| {
        let start = end;
        while reached < token.span.end
            && let Some(next) = rest.next()
        {
            end += next.len_utf8();
            reached = match next {
                '\n' => Location::new(reached.line + 1, 1),
                _ => Location::new(reached.line, reached.column + 1),
            };
        }
        (token.token, start..end)
    });
    Ok(placed.filter(|(token, _)| !matches!(token, Token::Whitespace(_))))
}

/// The bytes of each token, other than spaces and comments.
pub fn token_places(sql: &str) -> Result<Vec<Range<usize>>> {
    Ok(tokens(sql)?.map(|(_, bytes)| bytes).collect())
}

/// `select` or `with`, if the text plainly begins with one. This needs no tokens, and so is quick.
pub fn query_keyword(sql: &str) -> Option<&'static str> {
    let first = sql.split_ascii_whitespace().next()?;
    ["select", "with"].into_iter().find(|keyword| first.eq_ignore_ascii_case(keyword))
}

/// The verb of a statement that begins with `WITH`, if it writes.
pub fn writing_verb(sql: &str) -> Result<Option<&'static str>> {
    const VERBS: [&str; 4] = ["insert", "update", "delete", "merge"];
    if !VERBS.iter().any(|verb| mentions(sql, verb)) {
        return Ok(None);
    }
    // The verb follows the bracket that closes the last query of the `WITH`.
    let outermost = outermost_tokens(sql)?;
    let after_query = outermost.windows(2).find_map(|pair| match pair {
        [Token::RParen, Token::Word(word)] if word.keyword != Keyword::AS => Some(word),
        _ => None,
    });
    Ok(after_query
        .and_then(|word| VERBS.into_iter().find(|it| word.value.eq_ignore_ascii_case(it))))
}

/// Whether a statement that writes has a `RETURNING`.
pub fn has_returning(sql: &str) -> Result<bool> {
    let is_it =
        |token: &Token| matches!(token, Token::Word(it) if it.keyword == Keyword::RETURNING);
    Ok(mentions(sql, "returning") && outermost_tokens(sql)?.iter().any(is_it))
}

/// The tokens that stand in no brackets, with the bracket that closes each pair.
fn outermost_tokens(sql: &str) -> Result<Vec<Token>> {
    let mut depth = 0_isize;
    let outermost = tokens(sql)?.map(|(token, _)| token).filter(|token| {
        depth += isize::from(*token == Token::LParen) - isize::from(*token == Token::RParen);
        depth == 0
    });
    Ok(outermost.collect())
}

/// Where the statements are that semicolons separate. None is empty.
pub fn statements(sql: &str) -> Result<Vec<Range<usize>>> {
    let body = sql.trim_ascii_end().trim_end_matches(';');
    if query_keyword(body).is_some() && !body.contains(';') {
        return Ok(Vec::from_iter(std::iter::once(0..body.len())));
    }
    let mut statements = Vec::new();
    let mut open: Option<Range<usize>> = None;
    for (token, bytes) in tokens(sql)? {
        match token {
            Token::SemiColon => statements.extend(open.take()),
            _ => open.get_or_insert(bytes.clone()).end = bytes.end,
        }
    }
    statements.extend(open);
    Ok(statements)
}

/// The first words, signs and constants: without their quotes, or in lower case if they have none.
pub fn words(sql: &str) -> Result<Vec<String>> {
    Ok(marked_words(sql)?.into_iter().map(|(word, _)| word).collect())
}

/// The same, each with the quote that it stood in, if any.
pub fn marked_words(sql: &str) -> Result<Vec<(String, Option<char>)>> {
    let word = |(token, _)| match token {
        Token::Word(word) if word.quote_style.is_some() => (word.value, word.quote_style),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => (text, Some('\'')),
        other => (other.to_string().to_lowercase(), None),
    };
    // A prefix may end in the middle of a few tokens, so it serves only if it has many to spare.
    let prefix = &sql[..sql.floor_char_boundary(LONG_TEXT_BYTES)];
    let suffices =
        prefix.len() < sql.len() && tokens(prefix).is_ok_and(|it| it.count() > 2 * MOST_WORDS);
    // `collect` would keep the memory of all the tokens, for as long as the statement runs.
    let mut words = Vec::new();
    words.extend(tokens(if suffices { prefix } else { sql })?.take(MOST_WORDS).map(word));
    Ok(words)
}

/// The shape of a statement, for a log: its words and signs, with `?` for each constant, and without
/// comments. The text may be cut off or malformed, and all from the first bad token on is one more `?`.
///
/// In a statement that `has_failed`, what stands in double quotes may be a value and no name, so it is left out too.
pub fn without_constants(sql: &str, has_failed: bool) -> String {
    // These are no quotes in SQL, so a value within them would pass for words.
    let may_quote = |it: char| matches!(it, '`' | '[') || !(it.is_ascii() || it.is_alphanumeric());
    let before_quotes = sql.split_once(may_quote).filter(|_| has_failed);
    let sql = before_quotes.map_or(sql, |(before, _)| before);
    let mut tokens = Vec::new();
    let read =
        Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location_into_buf(&mut tokens);
    let is_sign = |sign: char| sign.is_ascii_punctuation() && !matches!(sign, '\'' | '"' | '$');
    let mut shown = Vec::from_iter(tokens.into_iter().map(|token| match token.token {
        Token::Whitespace(_) => " ".into(),
        Token::Word(word) if has_failed && word.quote_style.is_some() => "\"?\"".into(),
        Token::Word(word) if !matches!(word.keyword, Keyword::TRUE | Keyword::FALSE) => {
            word.to_string()
        }
        sign if sign.to_string().chars().all(is_sign) => sign.to_string(),
        _ => "?".into(),
    }));
    shown.dedup_by(|next, last| next == " " && last == " ");
    shown.concat() + if read.is_ok() && before_quotes.is_none() { "" } else { "?" }
}

/// A text as a constant. It has no type until it meets one.
pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// A name that is read exactly as it is spelled.
pub fn quoted_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// What stands for the table or view with this name in the catalog as the target of a change, whatever the search path is.
pub fn full_name(relation: &str) -> String {
    let schema = if relation.contains('.') { ANY_SCHEMA } else { PUBLIC };
    format!("{schema}.{}", quoted_name(relation))
}

/// The same in a query, whatever its `WITH` queries are.
pub(crate) fn source_name(relation: &str) -> String {
    format!("{PUBLIC}.{}", quoted_name(relation))
}

/// Which parameter `$n` is, counted from 0.
pub(crate) fn parameter_at(name: &str) -> Option<usize> {
    Some(usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?.checked_sub(1)?))
}

/// The highest n of any `$n`.
pub fn parameter_count(sql: &str) -> Result<usize> {
    if !sql.contains('$') {
        return Ok(0);
    }
    let numbers = tokens(sql)?.filter_map(|(token, _)| match token {
        Token::Placeholder(name) => parameter_at(&name),
        _ => None,
    });
    Ok(numbers.max().map_or(0, |last| last + 1))
}

/// The parameters, counted from 0, that stand in the text more than once.
pub fn repeated_parameters(sql: &str) -> Result<BTreeSet<usize>> {
    let mut met = BTreeSet::new();
    let again = tokens(sql)?.filter_map(|(token, _)| match token {
        Token::Placeholder(name) => parameter_at(&name).filter(|&at| !met.insert(at)),
        _ => None,
    });
    Ok(again.collect())
}

/// The parameters that stand anywhere else than as a whole item of an outermost list, such as a row of `VALUES`.
pub fn operand_parameters(sql: &str) -> Result<BTreeSet<usize>> {
    use Token::{Comma, LParen, Placeholder, RParen};
    let (mut operands, mut depth, mut begins_item) = (BTreeSet::new(), 0, false);
    let mut tokens = tokens(sql)?.map(|(token, _)| token).peekable();
    while let Some(token) = tokens.next() {
        match &token {
            LParen => depth += 1,
            RParen => depth -= 1,
            Placeholder(_) if begins_item && matches!(tokens.peek(), Some(Comma | RParen)) => {}
            Placeholder(name) => operands.extend(parameter_at(name)),
            _ => {}
        }
        begins_item = depth == 1 && matches!(token, LParen | Comma);
    }
    Ok(operands)
}

/// The text with the nth of these expressions in the place of each `$n`.
pub fn bind(sql: &str, expressions: &[String]) -> Result<String> {
    if expressions.is_empty() {
        return Ok(sql.into());
    }
    let (mut bound, mut copied) = (String::new(), 0);
    for (token, bytes) in tokens(sql)? {
        if let Token::Placeholder(name) = token
            && let Some(expression) = parameter_at(&name).and_then(|at| expressions.get(at))
        {
            // The spaces keep a value from joining its neighbours into one token.
            bound.extend([&sql[copied..bytes.start], " ", expression, " "]);
            copied = bytes.end;
            syntax::check_text(&bound).map_err(error_of)?;
        }
    }
    Ok(bound + &sql[copied..])
}

/// Whether a text has this word, if only in a constant or a comment. This needs no tokens.
pub fn mentions(sql: &str, word: &str) -> bool {
    let mut words = sql.as_bytes().split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_');
    words.any(|found| found.eq_ignore_ascii_case(word.as_bytes()))
}

/// An error's message without its place, and how many characters of `original` lie before that
/// place. `planned` is the text that failed, which [`bind`] may have made from `original`.
pub fn locate(error: Error, planned: &str, original: &str) -> (Error, Option<usize>) {
    let split = |error: &Error| {
        let (line, rest) = error.message.strip_prefix("line ")?.split_once(", column ")?;
        let (column, message) = rest.split_once(": ")?;
        let earlier = original.split_inclusive('\n').take(line.parse::<usize>().ok()? - 1);
        let before = earlier.flat_map(str::chars).count() + column.parse::<usize>().ok()? - 1;
        Some((Error { message: message.into(), ..*error }, Some(before)))
    };
    match split(&error) {
        Some((bare, _)) if planned != original => {
            split(&syntax::place(bare.clone(), original)).unwrap_or((bare, None))
        }
        found => found.unwrap_or((error, None)),
    }
}

/// The elements of an array that is written as PostgreSQL writes it: `{a,"b c",NULL}`.
pub fn elements(array: &str) -> Result<Vec<Option<String>>> {
    let malformed =
        || Error::new(Code::BadValue, format!("\"{array}\" is not a list like {{a,b}}"));
    let is_space = |it: char| matches!(it, ' ' | '\t'..='\r');
    let inner =
        array.trim_matches(is_space).strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let mut rest = inner.ok_or_else(malformed)?.trim_start_matches(is_space).chars();
    let mut elements = Vec::new();
    let mut has_more = !rest.as_str().is_empty();
    while has_more {
        rest = rest.as_str().trim_start_matches(is_space).chars();
        let is_quoted = rest.as_str().starts_with('"');
        if is_quoted {
            rest.next();
        }
        // `kept` is the length without the bare spaces at the end.
        let (mut text, mut kept, mut in_quotes, mut is_bare) =
            (String::new(), 0, is_quoted, !is_quoted);
        has_more = loop {
            let Some(next) = rest.next() else { break false };
            match next {
                '"' if in_quotes => in_quotes = false,
                ',' if !in_quotes => break true,
                _ if !in_quotes && is_space(next) => {
                    text.push(next);
                    continue;
                }
                _ if !in_quotes && (is_quoted || "\"{}".contains(next)) => return Err(malformed()),
                '\\' => {
                    text.push(rest.next().ok_or_else(malformed)?);
                    is_bare = false;
                }
                _ => text.push(next),
            }
            kept = text.len();
        };
        text.truncate(kept);
        if in_quotes || is_bare && text.is_empty() {
            return Err(malformed());
        }
        elements.push(Some(text).filter(|text| !is_bare || !text.eq_ignore_ascii_case("null")));
    }
    Ok(elements)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_comments_hide_semicolons_and_parameters() {
        let sql = "SELECT 'é;$1', $2 -- ;$3\n;; /* ; */ SELECT $$;$4$$,\r\n\"$5;\", $1;";
        let found: Vec<_> = statements(sql).unwrap().into_iter().map(|at| &sql[at]).collect();
        assert_eq!(found, ["SELECT 'é;$1', $2", "SELECT $$;$4$$,\r\n\"$5;\", $1"]);
        assert_eq!(parameter_count(sql).unwrap(), 2);
        let bound = bind(found[0], &["1".into(), quoted("it's $1")]).unwrap();
        assert_eq!(bound, "SELECT 'é;$1',  'it''s $1' ");
    }

    #[test]
    fn the_words_of_a_long_statement_are_few_wherever_they_begin() {
        for comment in [String::new(), format!("/*{}*/", "é".repeat(LONG_TEXT_BYTES))] {
            let words = words(&format!("{comment}SELECT 1{}", ",1".repeat(100_000))).unwrap();
            assert_eq!(words[..3], ["select", "1", ","]);
            assert!(words.len() == MOST_WORDS && words.capacity() <= 2 * MOST_WORDS);
        }
    }

    #[test]
    fn a_value_cannot_grow_a_statement_without_bound() {
        let error = bind(&"$1,".repeat(10_000), &["x".repeat(500_000)]).unwrap_err();
        assert_eq!(error.code, Code::TooLarge);
    }
}
