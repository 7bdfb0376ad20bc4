//! Writes `ROLLUP`, `CUBE` and nested `GROUPING SETS` out as one plain list of sets.
//!
//! This is done on tokens, because the parser cannot read nested sets, nor a key that begins with a
//! bracket, such as `(a + 1) * 2`. DataFusion cannot plan `ROLLUP ((a, b), c)` either.

use datafusion::{
    error::Result,
    sql::sqlparser::{
        keywords::Keyword,
        tokenizer::{Token, TokenWithSpan},
    },
};

use super::limits::{check_set_count, check_token_count};

type Tokens<'a> = &'a [TokenWithSpan];
/// The keys of one set.
type Set<'a> = Vec<Tokens<'a>>;

#[derive(Clone, Copy)]
enum Construct {
    Rollup,
    Cube,
    Sets,
}

/// The same statement, in which every key of a `GROUP BY` is an expression or a flat `GROUPING SETS`.
pub(super) fn write_out(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let opens_sets = |token: &TokenWithSpan| {
        matches!(keyword(token), Keyword::ROLLUP | Keyword::CUBE | Keyword::SETS)
    };
    if !tokens.iter().any(opens_sets) {
        return Ok(tokens);
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let group_by = tokens.iter().position(|token| keyword(token) == Keyword::GROUP);
    let mut at = group_by.unwrap_or(tokens.len()) + 1;
    while at < tokens.len() {
        let previous = &tokens[at - 1];
        if (previous.token == Token::Comma || keyword(previous) == Keyword::BY)
            && let Some((construct, inside, length)) = construct_at(&tokens[at..])
        {
            let written = written(&sets_of(construct, inside)?, &tokens[at]);
            tokens.splice(at..at + length, written);
            check_token_count(tokens.len())?;
        }
        at += 1;
    }
    Ok(tokens)
}

fn keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}

/// The construct that the tokens begin with, what its brackets hold, and its whole length.
fn construct_at(tokens: Tokens<'_>) -> Option<(Construct, Tokens<'_>, usize)> {
    let (construct, words) = match [keyword(tokens.first()?), keyword(tokens.get(1)?)] {
        [Keyword::ROLLUP, _] => (Construct::Rollup, 1),
        [Keyword::CUBE, _] => (Construct::Cube, 1),
        [Keyword::GROUPING, Keyword::SETS] => (Construct::Sets, 2),
        _ => return None,
    };
    let inside = bracketed(&tokens[words..]).filter(|inside| !inside.is_empty())?;
    Some((construct, inside, words + inside.len() + 2))
}

/// For each token, how many brackets are open after it.
fn depths(tokens: Tokens<'_>) -> impl Iterator<Item = isize> {
    tokens.iter().scan(0, |depth, token| {
        match token.token {
            Token::LParen | Token::LBracket => *depth += 1,
            Token::RParen | Token::RBracket => *depth -= 1,
            _ => {}
        }
        Some(*depth)
    })
}

/// What lies between the bracket that the tokens begin with and the one that closes it.
fn bracketed(tokens: Tokens<'_>) -> Option<Tokens<'_>> {
    (tokens.first()?.token == Token::LParen).then_some(())?;
    Some(&tokens[1..depths(tokens).position(|depth| depth == 0)?])
}

fn split_at_commas(tokens: Tokens<'_>) -> Vec<Tokens<'_>> {
    let mut depths = depths(tokens);
    tokens.split(|token| depths.next() == Some(0) && token.token == Token::Comma).collect()
}

/// The keys of one item, which is an expression or a list of them in brackets.
fn keys_of(item: Tokens<'_>) -> Set<'_> {
    use Keyword::{SELECT, VALUES, WITH};
    match bracketed(item).filter(|inside| inside.len() + 2 == item.len()) {
        Some([]) => Vec::new(),
        Some(list) if !matches!(keyword(&list[0]), SELECT | VALUES | WITH) => split_at_commas(list),
        _ => vec![item],
    }
}

#[recursive::recursive]
fn sets_of(construct: Construct, inside: Tokens<'_>) -> Result<Vec<Set<'_>>> {
    let items = split_at_commas(inside);
    let chosen = |is_kept: &dyn Fn(usize) -> bool| {
        let kept = items.iter().enumerate().filter(|&(at, _)| is_kept(at));
        Set::from_iter(kept.flat_map(|(_, item)| keys_of(item)))
    };
    match construct {
        Construct::Rollup => {
            check_set_count(items.len() + 1)?;
            Ok((0..=items.len()).rev().map(|kept| chosen(&|at| at < kept)).collect())
        }
        Construct::Cube => {
            let count = 2usize.saturating_pow(items.len() as u32);
            check_set_count(count)?;
            Ok((0..count).map(|left_out| chosen(&|at| left_out >> at & 1 == 0)).collect())
        }
        Construct::Sets => {
            let mut sets = Vec::new();
            for &item in &items {
                match construct_at(item).filter(|&(.., length)| length == item.len()) {
                    Some((nested, inside, _)) => sets.extend(sets_of(nested, inside)?),
                    None => sets.push(keys_of(item)),
                }
                check_set_count(sets.len())?;
            }
            Ok(sets)
        }
    }
}

/// `GROUPING SETS ((…), …)`. The new tokens take the place of `first` in messages.
fn written(sets: &[Set], first: &TokenWithSpan) -> Vec<TokenWithSpan> {
    let new = |token| vec![TokenWithSpan::new(token, first.span)];
    let listed = |items: Vec<Vec<TokenWithSpan>>| {
        [new(Token::LParen), items.join(&new(Token::Comma)[..]), new(Token::RParen)].concat()
    };
    let sets = sets.iter().map(|set| listed(set.iter().map(|key| key.to_vec()).collect()));
    let words = ["GROUPING", "SETS"].map(|word| new(Token::make_keyword(word)));
    [words.concat(), listed(sets.collect())].concat()
}
