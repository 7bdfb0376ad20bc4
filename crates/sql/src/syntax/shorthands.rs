//! Writes out, in the tokens, PostgreSQL's short forms of statements that the parser does not know.

use datafusion::sql::sqlparser::{
    keywords::Keyword::{self, *},
    tokenizer::{Token, TokenWithSpan},
};

use super::tokens::{keyword_of, places_of_words};

/// What follows a table's name in `LIKE … INCLUDING ALL`. Without quotes, no client can write this.
pub(crate) const INCLUDING_ALL: &str = "including all";

/// A statement's tokens other than spaces and semicolons, and what is to stand for some of them.
struct Words<'a> {
    tokens: Vec<&'a Token>,
    keywords: Vec<Keyword>,
    edits: Vec<(usize, Vec<Token>)>,
}

pub(super) fn write_out(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    if !tokens.iter().any(|token| matches!(keyword_of(token), TABLE | VACUUM)) {
        return tokens;
    }
    let mut places = places_of_words(&tokens);
    places.retain(|&at| tokens[at].token != Token::SemiColon);
    let mut words = Words {
        tokens: places.iter().map(|&at| &tokens[at].token).collect(),
        keywords: places.iter().map(|&at| keyword_of(&tokens[at])).collect(),
        edits: Vec::new(),
    };
    let query = words.query_of_new_table();
    words.table_as_query(query);
    words.like_including_all();
    words.set_schema();
    words.vacuum();
    let mut edits = std::collections::BTreeMap::from_iter(
        words.edits.into_iter().map(|(at, new)| (places[at], new)),
    );
    for (place, old) in std::mem::take(&mut tokens).into_iter().enumerate() {
        match edits.remove(&place) {
            Some(new) => tokens.extend(new.into_iter().map(|it| TokenWithSpan::new(it, old.span))),
            None => tokens.push(old),
        }
    }
    tokens
}

fn written(text: &str) -> Vec<Token> {
    let token = |word| match word {
        "(" => Token::LParen,
        ")" => Token::RParen,
        "*" => Token::Mul,
        _ => Token::make_keyword(word),
    };
    text.split(' ').map(token).collect()
}

impl Words<'_> {
    fn remove(&mut self, places: std::ops::Range<usize>) -> Vec<Token> {
        self.edits.extend(places.clone().map(|at| (at, Vec::new())));
        self.tokens[places].iter().map(|&token| token.clone()).collect()
    }

    /// Moves the names in `CREATE TABLE t (a, b) AS`, and a last `WITH NO DATA`, into the query. Gives
    /// the place where that begins.
    fn query_of_new_table(&mut self) -> Option<usize> {
        let kind = self.keywords.strip_prefix(&[CREATE])?.iter();
        let mut kind = kind.skip_while(|it| matches!(it, GLOBAL | LOCAL | TEMP | TEMPORARY));
        kind.next().filter(|it| **it == TABLE)?;
        let mut depth = 0;
        let word_as = self.tokens.iter().zip(&self.keywords).position(|(&token, &keyword)| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            depth == 0 && keyword == AS
        })?;
        let is_empty = self.keywords[word_as..].ends_with(&[WITH, NO, DATA]);
        let end = self.tokens.len() - if is_empty { 3 } else { 0 };
        let names = self.list_of_names(word_as).map(|list| self.remove(list));
        if (is_empty || names.is_some()) && end > word_as + 2 {
            self.remove(end..self.tokens.len());
            let limit = [Token::make_keyword("LIMIT"), Token::Number("0".into(), false)];
            let ending = [self.tokens[end - 1].clone()].into_iter().chain(written(") AS query"));
            let ending = ending
                .chain(names.unwrap_or_default())
                .chain(limit.into_iter().filter(|_| is_empty));
            self.edits
                .extend([(word_as, written("AS SELECT * FROM (")), (end - 1, ending.collect())]);
        }
        Some(word_as + 1)
    }

    /// The first brackets before a place, if they hold only names with commas between them.
    fn list_of_names(&self, before: usize) -> Option<std::ops::Range<usize>> {
        let find = |sign| self.tokens[..before].iter().position(|token| **token == sign);
        let (open, close) = (find(Token::LParen)?, find(Token::RParen)?);
        let mut items = self.tokens.get(open + 1..close)?.split(|token| **token == Token::Comma);
        items.all(|item| matches!(item, [Token::Word(_)])).then_some(open..close + 1)
    }

    /// `TABLE t` is `SELECT * FROM t`, wherever a query begins.
    fn table_as_query(&mut self, query: Option<usize>) {
        for at in (0..self.tokens.len()).filter(|&at| self.keywords[at] == TABLE) {
            let begins_query = at == 0
                || Some(at) == query
                || at > 2 && self.keywords[0] == INSERT && !self.keywords[..at].contains(&SELECT)
                || *self.tokens[at - 1] == Token::LParen
                || matches!(
                    self.keywords[..at],
                    [.., UNION | INTERSECT | EXCEPT] | [.., UNION, ALL]
                );
            if begins_query && matches!(self.tokens.get(at + 1), Some(Token::Word(_))) {
                self.edits.push((at, written("SELECT * FROM")));
            }
        }
    }

    /// The parser knows only `INCLUDING DEFAULTS`, so the rest goes into the table's name.
    fn like_including_all(&mut self) {
        let found = self.keywords.windows(2).position(|pair| pair == [INCLUDING, ALL]);
        if let Some(at) = found.filter(|_| self.keywords[0] == CREATE) {
            let marked = [Token::Period, Token::make_word(INCLUDING_ALL, None)];
            self.edits.extend([(at, marked.into()), (at + 1, written("INCLUDING DEFAULTS"))]);
        }
    }

    /// `ALTER TABLE t SET SCHEMA s` is `RENAME TO s.t`.
    fn set_schema(&mut self) {
        if let ([ALTER, TABLE, .., _, SET, SCHEMA, _], &[.., name, _, _, schema]) =
            (&self.keywords[..], &self.tokens[..])
        {
            let last = self.tokens.len() - 1;
            let new_name = vec![schema.clone(), Token::Period, name.clone()];
            self.edits.extend([
                (last - 2, written("RENAME")),
                (last - 1, written("TO")),
                (last, new_name),
            ]);
        }
    }

    /// Compaction needs no asking, so `VACUUM` becomes `ANALYZE`, which only checks a name.
    fn vacuum(&mut self) {
        let Some(rest) = self.keywords.strip_prefix(&[VACUUM]) else { return };
        let options = match self.tokens.get(1) {
            Some(Token::LParen) => self.tokens.iter().position(|it| **it == Token::RParen),
            _ => rest.iter().position(|it| !matches!(it, FULL | FREEZE | VERBOSE | ANALYZE)),
        };
        self.remove(1..1 + options.unwrap_or(rest.len()));
        self.edits.push((0, written("ANALYZE")));
    }
}
