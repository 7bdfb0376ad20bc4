//! Rewrites a regular expression from PostgreSQL's syntax into that of the `regex` library.
//!
//! The two look alike, but `\b`, `\d`, `[[:alpha:]]` and `[a&&b]` mean other things in each. So
//! nothing is passed on unread, and a construct that is not known here is an error.

use std::{iter::Peekable, ops::RangeInclusive, str::Chars};

use arrow::error::ArrowError;

use crate::{
    error::bad_value,
    scalar::{
        Evaluated,
        string::{lower, upper},
    },
};

/// The greatest count in a bound such as `{2,5}`.
const MOST_REPEATS: u32 = 255;

const DIGIT: &str = "0-9";
const SPACE: &str = r"[\s--[\x85\xa0\u2007\u202f]]";
const WORD: &str = r"\p{Alphabetic}\p{Nd}_";

/// The members of each named class, as in a UTF-8 locale of the GNU C library.
const CLASSES: [(&str, &str); 9] = [
    ("alnum", r"\p{Alphabetic}\p{Nd}"),
    ("alpha", r"\p{Alphabetic}[\p{Nd}--0-9]"),
    ("digit", DIGIT),
    ("lower", r"\p{Lowercase}"),
    ("punct", r"[^\p{Alphabetic}\p{Nd}\s\p{Cc}\p{Cn}]"),
    ("space", SPACE),
    ("upper", r"\p{Uppercase}"),
    ("word", WORD),
    ("xdigit", "0-9A-Fa-f"),
];

pub(super) fn translate(pattern: &str, ignores_case: bool) -> Evaluated<String> {
    let without_option = pattern.strip_prefix("(?i)");
    let mut translator = Translator {
        rest: without_option.unwrap_or(pattern).chars().peekable(),
        ignores_case: ignores_case || without_option.is_some(),
        out: String::new(),
    };
    translator.all()?;
    Ok(translator.out)
}

fn unsupported(what: impl std::fmt::Display) -> ArrowError {
    bad_value(format!("a regular expression cannot have {what}"))
}

struct Translator<'a> {
    rest: Peekable<Chars<'a>>,
    ignores_case: bool,
    out: String,
}

/// What matches one character.
enum Member {
    Range(RangeInclusive<char>),
    /// A class in the library's syntax, with its brackets.
    Class(String),
}

impl From<char> for Member {
    fn from(only: char) -> Self {
        Self::Range(only..=only)
    }
}

impl Translator<'_> {
    fn all(&mut self) -> Evaluated<()> {
        let mut can_repeat = false;
        while let Some(next) = self.rest.next() {
            let opens_bound = next == '{' && self.rest.peek().is_some_and(char::is_ascii_digit);
            can_repeat = match next {
                _ if opens_bound || matches!(next, '*' | '+' | '?') => {
                    if !can_repeat {
                        return Err(unsupported(format!("'{next}' with nothing to repeat")));
                    }
                    self.quantifier(next)?;
                    false
                }
                '(' => {
                    self.group()?;
                    false
                }
                '|' | '^' | '$' | '.' | ')' => {
                    self.out.push(next);
                    matches!(next, '.' | ')')
                }
                '[' => {
                    self.brackets()?;
                    true
                }
                '\\' => match self.rest.peek().copied().and_then(constraint) {
                    Some(constraint) => {
                        self.rest.next();
                        self.out.push_str(constraint);
                        false
                    }
                    None => {
                        let member = self.escape()?;
                        self.write_alone(member);
                        true
                    }
                },
                _ => {
                    self.write_alone(next.into());
                    true
                }
            };
        }
        Ok(())
    }

    fn takes(&mut self, expected: char) -> bool {
        self.rest.next_if_eq(&expected).is_some()
    }

    /// The text before the next `end`, which is consumed too.
    fn until(&mut self, end: char) -> Evaluated<String> {
        let text = std::iter::from_fn(|| self.rest.next_if(|&next| next != end)).collect();
        self.rest.next().map(|_| text).ok_or_else(|| unsupported(format!("a missing '{end}'")))
    }

    fn write_alone(&mut self, member: Member) {
        self.out.push('[');
        self.write(member);
        self.out.push(']');
    }

    /// The library's own way to ignore case matches more letters than PostgreSQL's: `ς` for `Σ`.
    fn write(&mut self, member: Member) {
        let range = match member {
            Member::Class(class) => return self.out.push_str(&class),
            Member::Range(range) => range,
        };
        let code = |letter: char| format!(r"\x{{{:x}}}", u32::from(letter));
        self.out.extend([code(*range.start()), "-".into(), code(*range.end())]);
        if self.ignores_case {
            let cases = range.clone().flat_map(|letter| [lower(letter), upper(letter)]);
            self.out.extend(cases.filter(|letter| !range.contains(letter)).map(code));
        }
    }

    fn quantifier(&mut self, first: char) -> Evaluated<()> {
        self.out.push(first);
        if first == '{' {
            let bound = self.until('}')?;
            let is_count = |count: &str| count.parse().is_ok_and(|it: u32| it <= MOST_REPEATS);
            if !bound.split_terminator(',').all(is_count) {
                return Err(unsupported(format!("the bound {{{bound}}}")));
            }
            self.out.extend([&bound, "}"]);
        }
        self.out.extend(self.rest.next_if_eq(&'?'));
        Ok(())
    }

    fn group(&mut self) -> Evaluated<()> {
        let opening = match self.takes('?') {
            false => "(",
            true if self.takes(':') => "(?:",
            true => return Err(unsupported("look-around, or options other than a leading (?i)")),
        };
        self.out.push_str(opening);
        Ok(())
    }

    /// Reads an escape that stands for a character or a class, inside brackets or outside.
    fn escape(&mut self) -> Evaluated<Member> {
        let escaped = self.rest.next().ok_or_else(|| unsupported("a backslash at its end"))?;
        let negation = if escaped.is_ascii_uppercase() { "^" } else { "" };
        let class = |members| Member::Class(format!("[{negation}{members}]"));
        Ok(match escaped {
            'd' | 'D' => class(DIGIT),
            's' | 'S' => class(SPACE),
            'w' | 'W' => class(WORD),
            'n' => '\n'.into(),
            'r' => '\r'.into(),
            't' => '\t'.into(),
            'u' => {
                let digits: String =
                    (0..4).map_while(|_| self.rest.next_if(char::is_ascii_hexdigit)).collect();
                let code = u32::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 4);
                code.and_then(char::from_u32)
                    .ok_or_else(|| unsupported(format!("\\u{digits}")))?
                    .into()
            }
            'b' => return Err(unsupported(r"\b, which is a backspace; the edge of a word is \y")),
            _ if escaped.is_alphanumeric() => return Err(unsupported(format!("\\{escaped}"))),
            _ => escaped.into(),
        })
    }

    fn brackets(&mut self) -> Evaluated<()> {
        self.out.push('[');
        self.out.extend(self.rest.next_if_eq(&'^'));
        let mut is_first = true;
        // A `]` that comes first is a member.
        while is_first || !self.takes(']') {
            is_first = false;
            let mut member = self.member()?;
            if self.takes_dash_of_range() {
                member = match (member, self.member()?, self.takes_dash_of_range()) {
                    (Member::Range(from), Member::Range(to), false) => {
                        Member::Range(*from.start()..=*to.end())
                    }
                    _ => return Err(unsupported("a range that is not between two characters")),
                };
            }
            self.write(member);
        }
        self.out.push(']');
        Ok(())
    }

    /// A `-` that comes last in brackets is a member.
    fn takes_dash_of_range(&mut self) -> bool {
        self.rest.clone().nth(1) != Some(']') && self.takes('-')
    }

    fn member(&mut self) -> Evaluated<Member> {
        match self.rest.next().ok_or_else(|| unsupported("a missing ']'"))? {
            '\\' => self.escape(),
            '[' if self.takes(':') => {
                let written = self.until(']')?;
                let name = match written.strip_suffix(':') {
                    Some("lower" | "upper") if self.ignores_case => Some("alpha"),
                    name => name,
                };
                let class = CLASSES.iter().find(|class| name == Some(class.0));
                let (_, members) = class.ok_or_else(|| unsupported(format!("[:{written}]")))?;
                Ok(Member::Class(format!("[{members}]")))
            }
            '[' if self.takes('.') || self.takes('=') => {
                Err(unsupported("a collating element or an equivalence class"))
            }
            literal => Ok(literal.into()),
        }
    }
}

/// The translation of an escape that matches a position, and no character.
fn constraint(escaped: char) -> Option<&'static str> {
    Some(match escaped {
        'A' => r"\A",
        'Z' => r"\z",
        'm' => r"\b{start}",
        'M' => r"\b{end}",
        'y' => r"\b",
        'Y' => r"\B",
        _ => return None,
    })
}
