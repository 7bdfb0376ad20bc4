//! Cutting a script into statements.
//!
//! SQL ends at a semicolon outside quotes and comments, and a backslash command at the end of its
//! line. All else about the text is the gateway's business.

/// One statement, without the comments before it or the semicolon after it.
#[derive(Debug)]
pub struct Statement<'a> {
    pub text: &'a str,
    /// The script's line on which it begins, from 1.
    pub line: usize,
    /// False if the script stops before the statement's end.
    pub is_ended: bool,
}

pub fn split(script: &str) -> Vec<Statement<'_>> {
    let (mut statements, mut rest, mut line) = (Vec::new(), script, 1);
    while !rest.is_empty() {
        let mut length = token(rest).len();
        if !is_blank(token(rest)) && !rest.starts_with(';') {
            let end = match rest.starts_with('\\') {
                true => rest.find('\n').or(Some(rest.len())),
                false => semicolon(rest),
            };
            length = end.unwrap_or(rest.len());
            let text = rest[..length].trim_end();
            statements.push(Statement { text, line, is_ended: end.is_some() });
        }
        line += rest[..length].matches('\n').count();
        rest = &rest[length..];
    }
    statements
}

/// Whether a statement is certain to change nothing, and so may be sent twice.
pub fn only_reads(statement: &str) -> bool {
    const VERBS: [&str; 7] = ["select", "with", "values", "table", "show", "(", "\\"];
    const WRITING: [&str; 5] = ["into", "insert", "update", "delete", "merge"];
    let is_among =
        |words: &[&str], token: &str| words.iter().any(|it| it.eq_ignore_ascii_case(token));
    let rests = std::iter::successors(Some(statement), |rest| Some(&rest[token(rest).len()..]));
    let mut tokens = rests.take_while(|rest| !rest.is_empty()).map(token);
    is_among(&VERBS, token(statement)) && !tokens.any(|token| is_among(&WRITING, token))
}

fn is_blank(token: &str) -> bool {
    let is_closed_comment = token.starts_with("/*") && comment_end(token.as_bytes()).is_some();
    token.trim().is_empty() || token.starts_with("--") || is_closed_comment
}

fn semicolon(text: &str) -> Option<usize> {
    let mut at = 0;
    while !text[at..].starts_with(';') {
        at += Some(token(&text[at..]).len()).filter(|&length| length > 0)?;
    }
    Some(at)
}

/// The word, quoted text, comment or sign with which `text` begins.
pub fn token(text: &str) -> &str {
    let through =
        |from: usize, closer: &str| Some(from + text[from..].find(closer)? + closer.len());
    let word_end = |from: usize| {
        let is_in_word = |c: char| c.is_alphanumeric() || c == '_';
        text.len() - text[from..].trim_start_matches(is_in_word).len()
    };
    let length = match text.as_bytes() {
        [b'-', b'-', ..] => text.find(['\n', '\r']).map(|at| at + 1),
        [b'/', b'*', ..] => comment_end(text.as_bytes()),
        [b'\'' | b'"', ..] => through(1, &text[..1]),
        [b'e' | b'E', b'\'', ..] => escaped_end(text.as_bytes()),
        [b'$', ..] if text[word_end(1)..].starts_with('$') => {
            let tag = &text[..=word_end(1)];
            through(tag.len(), tag)
        }
        _ => text.chars().next().map(|first| word_end(0).max(first.len_utf8())),
    };
    &text[..length.unwrap_or(text.len())]
}

/// Comments nest, as in PostgreSQL.
fn comment_end(text: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 {
        (at, depth) = match text.get(at..at + 2)? {
            b"/*" => (at + 2, depth + 1),
            b"*/" => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    Some(at)
}

fn escaped_end(text: &[u8]) -> Option<usize> {
    let mut at = 2;
    loop {
        at += match text.get(at..)? {
            [b'\\', ..] | [b'\'', b'\'', ..] => 2,
            [b'\'', ..] => return Some(at + 1),
            _ => 1,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        for sql in [
            "SELECT 'a;''b', \"c;\"",
            "SELECT 1 -- é;\n, 2",
            "SELECT /* a /* ; */ ; */ 1",
            r"SELECT E'\';''\';', date'\'",
            "SELECT $$;$$, $x$ $$; $x$, $1",
        ] {
            let script = format!("-- first\n{sql} ;;\n\\d t\n/* last */");
            let found: Vec<_> = split(&script).iter().map(|it| (it.text, it.line)).collect();
            assert_eq!(found, [(sql, 2), ("\\d t", 2 + sql.lines().count())]);
        }
    }

    #[test]
    fn a_comment_ends_at_a_carriage_return_too() {
        let found = split("-- first\rSELECT 1 -- one\r; SELECT 2;\r");
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.text)), ["SELECT 1 -- one", "SELECT 2"]);
    }

    #[test]
    fn only_a_query_is_known_to_change_nothing() {
        assert!(
            ["SELECT 'into'", "(select 1)", "WITH a AS (SELECT 1) TABLE a"]
                .into_iter()
                .all(only_reads)
        );
        let writes = [
            "INSERT INTO t VALUES (1)",
            "WITH a AS (SELECT 1) INSERT INTO t TABLE a",
            "TRUNCATE t",
            "WITH a AS (SELECT 1) UPDATE t SET n = n + 1",
            "WITH a AS (UPDATE t SET n = n + 1 RETURNING n) TABLE a",
            "WITH a AS (SELECT 1) MERGE t USING a ON true WHEN NOT MATCHED THEN INSERT VALUES (1)",
        ];
        assert!(!writes.into_iter().any(only_reads));
    }

    #[test]
    fn what_is_left_open_has_not_ended() {
        for sql in [
            "SELECT 1",
            "SELECT ';",
            "/* ;",
            "/* a/*.csv */ ; /* */",
            "/*/",
            "SELECT $a$;",
            r"SELECT E'\",
        ] {
            assert!(matches!(split(sql)[..], [Statement { is_ended: false, .. }]), "{sql}");
        }
    }
}
