//! The `COPY` statement, in PostgreSQL's present syntax and in its older one, which drivers still send.
//!
//! The SQL parser takes what follows `FROM STDIN` for rows, and knows only some of the options. So
//! the statement is read here from its tokens, which takes time in proportion to its length.

use std::{collections::BTreeSet, ops::Range};

use datafusion::sql::sqlparser::tokenizer::Token;
use tallyfold_model::{Code, Error, Reason, Result};

use crate::{quoted_name, text::tokens};

/// A `COPY` statement.
#[derive(Debug, PartialEq)]
pub struct CopyStatement {
    /// Which rows, and which way.
    pub direction: CopyDirection,
    /// How they are written.
    pub options: CopyOptions,
}

/// Which rows a `COPY` moves, and which way.
#[derive(Debug, PartialEq)]
pub enum CopyDirection {
    /// From the client into these columns of a table, or into all if none is listed.
    In {
        /// The parts of the table's name.
        table: Vec<String>,
        /// The columns.
        columns: Vec<String>,
    },
    /// The rows of this query go to the client.
    Out(String),
}

/// One of `COPY`'s three formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    /// Lines with backslash escapes.
    Text,
    /// Comma-separated values.
    Csv,
    /// The values of the binary protocol.
    Binary,
}

/// What the first line is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyHeader {
    /// A row.
    Absent,
    /// The names of the columns, which are not checked.
    Present,
    /// The names of the columns, which must be those of the statement.
    Matched,
}

/// The columns that an option applies to.
#[derive(Clone, Debug, PartialEq)]
pub enum ColumnChoice {
    /// `*`.
    All,
    /// These.
    Named(Vec<String>),
}

/// The options of a `COPY`, with the defaults of its format.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyOptions {
    /// The format.
    pub format: CopyFormat,
    /// What lies between two values.
    pub delimiter: u8,
    /// How NULL is written.
    pub null: String,
    /// What the first line is.
    pub header: CopyHeader,
    /// What a CSV value may be enclosed in.
    pub quote: u8,
    /// What precedes a quote within quotes.
    pub escape: u8,
    /// The columns whose values are always written in quotes.
    pub force_quote: ColumnChoice,
    /// The columns in which no value is read as NULL.
    pub force_not_null: ColumnChoice,
    /// The columns in which a quoted value may be read as NULL too.
    pub force_null: ColumnChoice,
}

impl ColumnChoice {
    /// For each of the statement's columns, whether it is chosen.
    pub fn among(&self, columns: &[&str]) -> Result<Vec<bool>> {
        let Self::Named(names) = self else { return Ok(vec![true; columns.len()]) };
        match names.iter().find(|name| !columns.contains(&name.as_str())) {
            Some(name) => Err(bad(format!("there is no column \"{name}\" in this COPY"))
                .because(Reason::UnknownColumn)),
            None => Ok(columns.iter().map(|column| names.iter().any(|it| it == column)).collect()),
        }
    }
}

/// An option as it was written.
enum Argument {
    None,
    Text(String),
    Columns(ColumnChoice),
}

impl CopyStatement {
    /// Reads a statement whose first word is `COPY`.
    pub fn parse(sql: &str) -> Result<Self> {
        let tokens: Vec<_> = tokens(sql)?.collect();
        let mut rest = Tokens(&tokens);
        rest.expect("copy")?;
        let mut options = Vec::new();
        if rest.take("binary") {
            options.push(("format".into(), Argument::Text("binary".into())));
        }
        let direction = match rest.enclosed()? {
            Some(query) => rest.expect("to").map(|()| CopyDirection::Out(sql[query].into()))?,
            None => rest.table_and_direction()?,
        };
        // PostgreSQL takes either word for the client, in either direction.
        if !rest.take("stdin") && !rest.take("stdout") {
            let advice = "COPY reads STDIN and writes STDOUT; for a file, use \\copy in psql";
            return Err(Error::new(Code::Unsupported, advice));
        }
        rest.take("with");
        options.extend(if rest.take("(") { rest.options()? } else { rest.older_options()? });
        if rest.take("where") {
            return Err(Error::new(Code::Unsupported, "COPY FROM takes no WHERE"));
        }
        while rest.take(";") {}
        if !rest.0.is_empty() {
            return Err(rest.unexpected());
        }
        let options = CopyOptions::of(options, matches!(direction, CopyDirection::In { .. }))?;
        Ok(Self { direction, options })
    }
}

impl CopyOptions {
    fn of(given: Vec<(String, Argument)>, is_in: bool) -> Result<Self> {
        let format = match given.iter().find(|(name, _)| name == "format") {
            None => CopyFormat::Text,
            Some((_, Argument::Text(name))) if name == "text" => CopyFormat::Text,
            Some((_, Argument::Text(name))) if name == "csv" => CopyFormat::Csv,
            Some((_, Argument::Text(name))) if name == "binary" => CopyFormat::Binary,
            Some(_) => return Err(bad("the format of COPY is text, csv or binary")),
        };
        let is_csv = format == CopyFormat::Csv;
        let has_lines = format != CopyFormat::Binary;
        let none = || ColumnChoice::Named(Vec::new());
        let mut options = Self {
            format,
            delimiter: if is_csv { b',' } else { b'\t' },
            null: if is_csv { "" } else { "\\N" }.into(),
            header: CopyHeader::Absent,
            quote: b'"',
            escape: b'"',
            force_quote: none(),
            force_not_null: none(),
            force_null: none(),
        };
        let mut seen = BTreeSet::new();
        for (name, argument) in given {
            let byte = |text: &str| match *text.as_bytes() {
                [byte] if !b"\r\n".contains(&byte) => Ok(byte),
                _ => Err(bad(format!("the {name} of COPY is one byte, and does not end a line"))),
            };
            match (name.as_str(), argument) {
                // Rows have no versions here, so they are all frozen.
                ("format" | "freeze", _) => {}
                ("encoding", Argument::Text(it))
                    if it.to_lowercase().replace('-', "") == "utf8" => {}
                ("delimiter", Argument::Text(it)) if has_lines => options.delimiter = byte(&it)?,
                ("null", Argument::Text(it)) if has_lines => options.null = it,
                ("header", Argument::None) if has_lines => options.header = CopyHeader::Present,
                ("header", Argument::Text(it)) => {
                    options.header = match it.to_lowercase().as_str() {
                        "false" | "off" | "0" => CopyHeader::Absent,
                        "true" | "on" | "1" if has_lines => CopyHeader::Present,
                        "match" if has_lines && is_in => CopyHeader::Matched,
                        _ => return Err(bad(format!("this COPY cannot have HEADER {it}"))),
                    }
                }
                ("quote", Argument::Text(it)) if is_csv => options.quote = byte(&it)?,
                ("escape", Argument::Text(it)) if is_csv => options.escape = byte(&it)?,
                ("force_quote", Argument::Columns(it)) if is_csv && !is_in => {
                    options.force_quote = it
                }
                ("force_not_null", Argument::Columns(it)) if is_csv && is_in => {
                    options.force_not_null = it;
                }
                ("force_null", Argument::Columns(it)) if is_csv && is_in => options.force_null = it,
                _ => {
                    let message =
                        format!("this COPY cannot have the option \"{name}\" as it is given");
                    return Err(Error::new(Code::Unsupported, message));
                }
            }
            if !seen.insert(name.clone()) {
                return Err(bad(format!("the option \"{name}\" is given twice")));
            }
        }
        if !seen.contains("escape") {
            options.escape = options.quote;
        }
        options.check_unambiguous().map(|()| options)
    }

    fn check_unambiguous(&self) -> Result<()> {
        let null = self.null.as_bytes();
        let clashes = match self.format {
            CopyFormat::Csv => self.delimiter == self.quote || null.contains(&self.quote),
            _ => matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
        };
        if clashes || null.iter().any(|byte| [self.delimiter, b'\r', b'\n'].contains(byte)) {
            return Err(bad("with this delimiter, quote and NULL, rows could not be read back"));
        }
        Ok(())
    }
}

/// The tokens that are left.
struct Tokens<'a>(&'a [(Token, Range<usize>)]);

impl Tokens<'_> {
    /// Takes the next token if it is this keyword or sign.
    fn take(&mut self, wanted: &str) -> bool {
        let is_next =
            self.0.first().is_some_and(|it| it.0.to_string().eq_ignore_ascii_case(wanted));
        self.0 = &self.0[usize::from(is_next)..];
        is_next
    }

    fn expect(&mut self, wanted: &str) -> Result<()> {
        if self.take(wanted) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn unexpected(&self) -> Error {
        match self.0.first() {
            Some((token, _)) => bad(format!("syntax error at or near \"{token}\"")),
            None => bad("syntax error at the end of COPY"),
        }
    }

    /// A name, or a constant as text.
    fn text(&mut self) -> Result<String> {
        let text = match self.0.first().map(|(token, _)| token) {
            Some(Token::Word(word)) if word.quote_style.is_none() => {
                word.value.to_ascii_lowercase()
            }
            Some(Token::Word(word)) => word.value.clone(),
            Some(
                Token::SingleQuotedString(text)
                | Token::EscapedStringLiteral(text)
                | Token::Number(text, _),
            ) => text.clone(),
            _ => return Err(self.unexpected()),
        };
        self.0 = &self.0[1..];
        Ok(text)
    }

    fn list(&mut self, separator: &str) -> Result<Vec<String>> {
        let mut names = vec![self.text()?];
        while self.take(separator) {
            names.push(self.text()?);
        }
        Ok(names)
    }

    fn enclosed_list(&mut self) -> Result<Option<Vec<String>>> {
        if !self.take("(") {
            return Ok(None);
        }
        let names = self.list(",")?;
        self.expect(")").map(|()| Some(names))
    }

    /// If a parenthesis opens here, takes all up to its end and gives the bytes within.
    fn enclosed(&mut self) -> Result<Option<Range<usize>>> {
        let [(Token::LParen, opening), ..] = self.0 else { return Ok(None) };
        let mut depth = 0;
        let closing = self.0.iter().position(|(token, _)| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            depth == 0
        });
        let closing = closing.ok_or_else(|| bad("the query of COPY has no closing parenthesis"))?;
        let within = opening.end..self.0[closing].1.start;
        self.0 = &self.0[closing + 1..];
        Ok(Some(within))
    }

    fn table_and_direction(&mut self) -> Result<CopyDirection> {
        let name = self.list(".")?;
        let columns = self.enclosed_list()?.unwrap_or_default();
        let joined =
            |names: &[String], by| Vec::from_iter(names.iter().map(|it| quoted_name(it))).join(by);
        if self.take("to") {
            let columns = if columns.is_empty() { "*".into() } else { joined(&columns, ", ") };
            return Ok(CopyDirection::Out(format!("SELECT {columns} FROM {}", joined(&name, "."))));
        }
        self.expect("from")?;
        Ok(CopyDirection::In { table: name, columns })
    }

    /// What follows the opening parenthesis of `(FORMAT csv, HEADER)`.
    fn options(&mut self) -> Result<Vec<(String, Argument)>> {
        let mut options = Vec::new();
        loop {
            let name = self.text()?;
            let argument = match self.enclosed_list()? {
                Some(names) => Argument::Columns(ColumnChoice::Named(names)),
                None if self.take("*") => Argument::Columns(ColumnChoice::All),
                None => self.text().map_or(Argument::None, Argument::Text),
            };
            options.push((name, argument));
            if !self.take(",") {
                return self.expect(")").map(|()| options);
            }
        }
    }

    /// Options such as `CSV HEADER DELIMITER AS ';'`.
    fn older_options(&mut self) -> Result<Vec<(String, Argument)>> {
        let mut options = Vec::new();
        while let [(Token::Word(word), _), ..] = self.0
            && !word.value.eq_ignore_ascii_case("where")
        {
            let word = self.text()?;
            options.push(match word.as_str() {
                "csv" | "binary" => ("format".into(), Argument::Text(word)),
                "header" | "freeze" => (word, Argument::None),
                "force" => {
                    let not = if self.take("not") { "not_" } else { "" };
                    let name = format!("force_{not}{}", self.text()?);
                    let all = self.take("*").then_some(Ok(ColumnChoice::All));
                    let chosen = all.unwrap_or_else(|| self.list(",").map(ColumnChoice::Named));
                    (name, Argument::Columns(chosen?))
                }
                _ => {
                    self.take("as");
                    (word, Argument::Text(self.text()?))
                }
            });
        }
        Ok(options)
    }
}

fn bad(message: impl Into<String>) -> Error {
    Error::new(Code::BadSql, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_syntaxes_say_the_same() {
        let parse = |sql| CopyStatement::parse(sql).unwrap();
        assert_eq!(
            parse(
                r#"COPY public."T" (A, b) FROM stdin WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a"#
            ),
            parse(
                r#"copy PUBLIC."T"(a,b) from STDIN (format 'csv', header on, delimiter ';', force_not_null (a));"#
            ),
        );
        assert_eq!(
            parse("COPY BINARY t TO STDOUT"),
            parse(r#"COPY (SELECT * FROM "t") TO STDOUT (FORMAT binary)"#)
        );
        let nested = parse("COPY (SELECT (1), ')') TO STDOUT").direction;
        assert_eq!(nested, CopyDirection::Out("SELECT (1), ')'".into()));
    }

    #[test]
    fn no_option_is_passed_over() {
        for rest in [
            "FROM '/etc/passwd'",
            "FROM PROGRAM 'ls'",
            "FROM STDIN WHERE a > 1",
            "FROM STDIN (ON_ERROR ignore)",
            "FROM STDIN (ENCODING 'latin1')",
            "FROM STDIN (QUOTE '!')",
            "FROM STDIN (FORMAT binary, HEADER)",
            "FROM STDIN (FORMAT csv, FORMAT text)",
            "FROM STDIN (DELIMITER '::')",
            "FROM STDIN (DELIMITER 'n')",
            "TO STDOUT (FORMAT csv, FORCE_NULL (a))",
            "TO STDOUT CSV NULL ','",
        ] {
            assert!(CopyStatement::parse(&format!("COPY t {rest}")).is_err(), "{rest}");
        }
    }
}
