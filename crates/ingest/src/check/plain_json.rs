//! Splits the usual line of NDJSON, which is a flat object without escapes, several times faster than a
//! general parser does. Any other line is left to that parser, and so is every error.

/// Fills `members` with each name and the JSON of its value, unless the line is not such an object.
pub fn split_plain<'a>(line: &'a str, members: &mut Vec<(&'a str, &'a str)>) -> Option<()> {
    /// No table has so many columns.
    const MOST_MEMBERS: usize = 4096;
    let mut cursor = Cursor { line, at: 0 };
    members.clear();
    cursor.expect(b'{')?;
    while members.len() < MOST_MEMBERS {
        let name = cursor.string()?;
        cursor.expect(b':')?;
        members.push((&name[1..name.len() - 1], cursor.value()?));
        if cursor.expect(b',').is_none() {
            cursor.expect(b'}')?;
            return cursor.peek().is_none().then_some(());
        }
    }
    None
}

struct Cursor<'a> {
    line: &'a str,
    at: usize,
}

impl<'a> Cursor<'a> {
    /// Passes the bytes that pass a test, and says how many they were.
    #[inline(always)]
    fn skip(&mut self, test: impl Fn(u8) -> bool) -> usize {
        let count = self.line.as_bytes()[self.at..].iter().take_while(|&&it| test(it)).count();
        self.at += count;
        count
    }

    /// The next byte that is no white space.
    #[inline(always)]
    fn peek(&mut self) -> Option<u8> {
        self.skip(|byte| matches!(byte, b' ' | b'\t' | b'\r'));
        self.line.as_bytes().get(self.at).copied()
    }

    #[inline(always)]
    fn take(&mut self, byte: u8) -> bool {
        let is_next = self.line.as_bytes().get(self.at) == Some(&byte);
        self.at += usize::from(is_next);
        is_next
    }

    #[inline(always)]
    fn expect(&mut self, byte: u8) -> Option<()> {
        (self.take(byte) || self.peek().is_some() && self.take(byte)).then_some(())
    }

    /// A string with its quotes.
    #[inline(always)]
    fn string(&mut self) -> Option<&'a str> {
        self.expect(b'"')?;
        let start = self.at - 1;
        self.skip(|byte| !matches!(byte, b'"' | b'\\' | ..b' '));
        self.take(b'"').then(|| &self.line[start..self.at])
    }

    #[inline(always)]
    fn value(&mut self) -> Option<&'a str> {
        let (first, start) = (self.peek()?, self.at);
        match first {
            b'"' => return self.string(),
            b'a'..=b'z' => {
                self.skip(|byte| byte.is_ascii_lowercase());
                matches!(&self.line[start..self.at], "null" | "true" | "false").then_some(())?;
            }
            _ => self.number()?,
        }
        Some(&self.line[start..self.at])
    }

    /// Passes a number up to its exponent, at which the line then fails.
    #[inline(always)]
    fn number(&mut self) -> Option<()> {
        let is_digit = |byte: u8| byte.is_ascii_digit();
        self.take(b'-');
        let has_whole_part = self.take(b'0') || self.skip(is_digit) > 0;
        (has_whole_part && (!self.take(b'.') || self.skip(is_digit) > 0)).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::value::RawValue;

    use super::*;

    #[test]
    fn a_line_that_it_takes_means_the_same_to_the_general_parser() {
        let line = "{\"a\": -10.5,\"é\":\"ü x\" , \"c\":null,\"d\":true,\"e\":0}\r";
        assert!(split_plain(line, &mut Vec::new()).is_some());
        let others =
            (0..128u8).map(|byte| char::from(byte).to_string()).chain(["", "ß"].map(String::from));
        for other in others {
            for (at, old) in line.char_indices() {
                for end in [at, at + old.len_utf8()] {
                    let (changed, mut members) =
                        ([&line[..at], &other, &line[end..]].concat(), Vec::new());
                    if split_plain(&changed, &mut members).is_some() {
                        let general: BTreeMap<&str, &RawValue> =
                            serde_json::from_str(&changed).unwrap();
                        let general = general.into_iter().map(|(name, json)| (name, json.get()));
                        assert!(general.eq(BTreeMap::from_iter(members)), "{changed}");
                    }
                }
            }
        }
    }
}
