//! Respells the tokens that the parser would misread or not take, where PostgreSQL does.

use datafusion::sql::sqlparser::{
    keywords::Keyword::{self, *},
    tokenizer::{Token, TokenWithSpan, Whitespace},
};

const SPACE: Token = Token::Whitespace(Whitespace::Space);

/// The parser takes these words for calls without brackets, also after a point, and DataFusion reads a column
/// for any call that it does not know. Whoever looks for a statement's columns must find those, so they become
/// plain names. What follows `pg_catalog.` is no column, and stays a call.
pub(super) fn with_plain_names(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut follows_point, mut is_in_catalog) = (false, false);
    for place in places_of_words(&tokens) {
        if let Token::Word(word) = &mut tokens[place].token {
            word.keyword = match word.keyword {
                call if follows_point && is_in_catalog => call,
                USER | CURRENT_USER | SESSION_USER | CURRENT_CATALOG | CURRENT_TIME | LOCALTIME => {
                    NoKeyword
                }
                CURRENT_DATE | CURRENT_TIMESTAMP | LOCALTIMESTAMP if follows_point => NoKeyword,
                other => other,
            };
            is_in_catalog = word.value.eq_ignore_ascii_case("pg_catalog");
        }
        follows_point = tokens[place].token == Token::Period;
    }
    tokens
}

/// Parts an operator from the signs that follow it, as in `n>-1`.
pub(super) fn with_signs_apart(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut written = Vec::with_capacity(tokens.len());
    for token in tokens {
        match &token.token {
            Token::CustomBinaryOperator(text) if let Some(parts) = operator_and_signs(text) => {
                written.extend(parts.map(|part| TokenWithSpan::new(part, token.span)));
            }
            _ => written.push(token),
        }
    }
    written
}

fn operator_and_signs(text: &str) -> Option<impl Iterator<Item = Token>> {
    let (operator, signs) =
        text.split_at_checked(text.trim_end_matches(['+', '-']).len().max(1))?;
    let operator = match operator {
        // These begin a comment.
        _ if text.contains("--") => return None,
        "<" => Token::Lt,
        ">" => Token::Gt,
        "<=" => Token::LtEq,
        ">=" => Token::GtEq,
        "<>" => Token::Neq,
        "<<" => Token::ShiftLeft,
        ">>" => Token::ShiftRight,
        "-" => Token::Minus,
        _ => return None,
    };
    let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
    Some([operator].into_iter().chain(signs))
}

/// Writes `trim(LEADING s, 'x')` as `ltrim(s, 'x')`, since the parser would forget the side, and
/// `trim(LEADING FROM s)` without its `FROM`.
pub(super) fn with_plain_trims(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let places = places_of_words(&tokens);
    // Where each open bracket is among the places.
    let mut open: Vec<usize> = Vec::new();
    for (at, &place) in places.iter().enumerate() {
        let keyword = |at: usize| places.get(at).map_or(NoKeyword, |&it| keyword_of(&tokens[it]));
        let trim =
            open.last().copied().filter(|&bracket| bracket > 0 && keyword(bracket - 1) == TRIM);
        let side = trim.map(|bracket| keyword(bracket + 1));
        let has_side = matches!(side, Some(BOTH | LEADING | TRAILING));
        match (&tokens[place].token, trim) {
            (Token::LParen | Token::LBracket, _) => open.push(at),
            (Token::RParen | Token::RBracket, _) => drop(open.pop()),
            (Token::Comma, Some(bracket)) if matches!(side, Some(LEADING | TRAILING)) => {
                let name = if side == Some(LEADING) { "ltrim" } else { "rtrim" };
                tokens[places[bracket - 1]].token = Token::make_word(name, None);
                tokens[places[bracket + 1]].token = SPACE;
            }
            (_, Some(bracket))
                if keyword(at) == FROM && at == bracket + 1 + usize::from(has_side) =>
            {
                tokens[place].token = SPACE;
            }
            _ => {}
        }
    }
    tokens
}

/// Writes `FETCH FIRST (n) ROWS ONLY` as `LIMIT (n)`. The parser takes only a plain number there, and
/// a parameter's value is a cast.
pub(super) fn with_computed_limits(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let places = places_of_words(&tokens);
    let mut depth = 0_isize;
    // The `FETCH` that has yet to end, and its depth in brackets.
    let mut fetch = None;
    for three in places.windows(3) {
        let [first, second, third] = [0, 1, 2].map(|at| &tokens[three[at]]);
        depth +=
            isize::from(first.token == Token::LParen) - isize::from(first.token == Token::RParen);
        match [first, second, third].map(keyword_of) {
            [FETCH, FIRST | NEXT, next] if next == CAST || third.token == Token::LParen => {
                fetch = Some((three, depth));
            }
            [_, ROW | ROWS, ONLY] if let Some((start, _)) = fetch.take_if(|it| it.1 == depth) => {
                tokens[start[0]].token = Token::make_keyword("LIMIT");
                for place in [start[1], three[1], three[2]] {
                    tokens[place].token = SPACE;
                }
            }
            _ => {}
        }
    }
    tokens
}

/// Takes out what asks for nothing here, and the parser does not know. A last `WITH DATA` is the default.
/// A view is never stale, so `REFRESH` becomes `ANALYZE`, which likewise only checks a name.
pub(super) fn without_idle_words(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut places = places_of_words(&tokens);
    places.retain(|&at| tokens[at].token != Token::SemiColon);
    let keywords = Vec::from_iter(places.iter().map(|&at| keyword_of(&tokens[at])));
    let mut idle = Vec::new();
    if let [CREATE | REFRESH, .., WITH, DATA] = keywords[..] {
        idle.extend(&places[places.len() - 2..]);
    }
    if let [Keyword::ALTER, MATERIALIZED, VIEW, ..] = keywords[..] {
        tokens[places[1]].token = Token::make_keyword("TABLE");
        idle.push(places[2]);
    }
    if let [REFRESH, MATERIALIZED, VIEW, next, ..] = keywords[..] {
        tokens[places[0]].token = Token::make_keyword("ANALYZE");
        idle.extend(&places[1..3 + usize::from(next == CONCURRENTLY)]);
    }
    match keywords[..] {
        // Every table is logged.
        [CREATE, UNLOGGED, ..] => idle.push(places[1]),
        [DROP, INDEX, CONCURRENTLY, _, ..] => idle.push(places[2]),
        // `ALTER TABLE` renames a view too.
        [ALTER, VIEW, .., RENAME, TO, _]
        | [ALTER, VIEW, .., SET, SCHEMA, _]
        | [ALTER, MATERIALIZED, VIEW, .., RENAME, TO, _] => {
            tokens[places[1]].token = Token::make_keyword("TABLE");
            idle.extend((keywords[1] == MATERIALIZED).then_some(places[2]));
        }
        [COMMENT, ON, .., IS, _] => {
            let text = &mut tokens[places[places.len() - 1]].token;
            if let Token::DollarQuotedString(quoted) = text {
                *text = Token::SingleQuotedString(std::mem::take(&mut quoted.value));
            }
            // The check of texts that would be misprinted knows only those within expressions.
            if let Token::SingleQuotedString(value) = text {
                *text = Token::EscapedStringLiteral(std::mem::take(value));
            }
        }
        _ => {}
    }
    idle.into_iter().for_each(|at: usize| tokens[at].token = SPACE);
    tokens
}

/// Gives a view's `WITH (security_barrier)` the value that it stands for.
pub(super) fn with_valued_option(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let places = places_of_words(&tokens);
    let is_bare = |[with, open, name, close]: &&[usize; 4]| {
        keyword_of(&tokens[*with]) == WITH
            && (&tokens[*open].token, &tokens[*close].token) == (&Token::LParen, &Token::RParen)
            && tokens[*name].to_string().eq_ignore_ascii_case(crate::barrier::OPTION)
    };
    if let Some(&[.., close]) = places.array_windows().find(is_bare) {
        let span = tokens[close].span;
        let value = [Token::Eq, Token::make_keyword("true")].map(|it| TokenWithSpan::new(it, span));
        tokens.splice(close..close, value);
    }
    tokens
}

/// Ends the columns of a `SELECT` without `FROM` before `ON CONFLICT`. The parser would take `ON` for a name.
pub(super) fn with_ended_columns(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut depth, mut is_among_columns) = (0_isize, false);
    for two in places_of_words(&tokens).windows(2) {
        let (token, span) = (&tokens[two[0]].token, tokens[two[0]].span);
        depth += isize::from(*token == Token::LParen) - isize::from(*token == Token::RParen);
        match [0, 1].map(|at| keyword_of(&tokens[two[at]])) {
            _ if depth != 0 => {}
            [SELECT, _] => is_among_columns = true,
            [
                FROM | WHERE | GROUP | HAVING | ORDER | LIMIT | OFFSET | UNION | EXCEPT | INTERSECT,
                _,
            ] => is_among_columns = false,
            [ON, CONFLICT] if is_among_columns => {
                let clause =
                    ["WHERE", "TRUE"].map(|it| TokenWithSpan::new(Token::make_keyword(it), span));
                tokens.splice(two[0]..two[0], clause);
                break;
            }
            _ => {}
        }
    }
    tokens
}

/// The column that a `MERGE` sets where it says `DO NOTHING`. Without quotes, no client can write this.
pub(crate) const NOTHING: &str = "do nothing";

/// Writes the `THEN DO NOTHING` of a `MERGE` as an action that the parser knows.
pub(super) fn with_idle_merge_actions(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut is_matched = None;
    let mut idle = Vec::new();
    for three in places_of_words(&tokens).windows(3) {
        match [0, 1, 2].map(|at| keyword_of(&tokens[three[at]])) {
            [WHEN, MATCHED, _] => is_matched = Some(true),
            [WHEN, NOT, MATCHED] => is_matched = Some(false),
            [THEN, DO, Keyword::NOTHING] => {
                idle.extend(is_matched.map(|it| (three[1]..=three[2], it)))
            }
            _ => {}
        }
    }
    for (words, is_matched) in idle.into_iter().rev() {
        use Token::{Eq, LParen, RParen};
        let (word, column) = (Token::make_keyword, Token::make_word(NOTHING, None));
        let action = match is_matched {
            true => vec![word("UPDATE"), word("SET"), column, Eq, word("NULL")],
            false => vec![
                word("INSERT"),
                LParen,
                column,
                RParen,
                word("VALUES"),
                LParen,
                word("NULL"),
                RParen,
            ],
        };
        let span = tokens[*words.start()].span;
        tokens.splice(words, action.into_iter().map(|it| TokenWithSpan::new(it, span)));
    }
    tokens
}

/// Where the tokens are that are not spaces or comments.
pub(super) fn places_of_words(tokens: &[TokenWithSpan]) -> Vec<usize> {
    (0..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_))).collect()
}

pub(super) fn keyword_of(token: &TokenWithSpan) -> Keyword {
    match &token.token {
        Token::Word(word) => word.keyword,
        _ => NoKeyword,
    }
}
