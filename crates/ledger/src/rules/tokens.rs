//! The tokens that clients may use, each known only by its hash.

use std::sync::Arc;

use tallyfold_model::{Code, Error, Result, Snapshot, Token, TokenHash};

use super::State;

/// They are part of every checkpoint.
const MOST_TOKENS: usize = 10_000;
const LONGEST_NAME_BYTES: usize = 64;
const LONGEST_SCOPE_BYTES: usize = 8 << 10;

impl State {
    pub(super) fn add_token(&mut self, hash: TokenHash, token: Token) -> Result<()> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
        let name = &token.name;
        if !name.starts_with(char::is_alphanumeric)
            || name.len() > LONGEST_NAME_BYTES
            || !name.chars().all(is_plain)
        {
            let rule =
                format!("a token's name is up to {LONGEST_NAME_BYTES} letters, digits and -_.@");
            return Err(Error::new(Code::BadRequest, rule));
        }
        let tables = token.rights.scope().into_iter().flat_map(|scope| scope.iter());
        if tables.map(String::len).sum::<usize>() > LONGEST_SCOPE_BYTES {
            let rule =
                format!("the names of a token's tables have up to {LONGEST_SCOPE_BYTES} bytes");
            return Err(Error::new(Code::TooLarge, rule));
        }
        if self.tokens.values().any(|other| other.name == *name) {
            return Err(Error::new(Code::AlreadyExists, format!("there is a token {name:?}")));
        }
        if self.tokens.len() >= MOST_TOKENS {
            return Err(Error::new(Code::TooLarge, format!("there are {MOST_TOKENS} tokens")));
        }
        Arc::make_mut(&mut self.tokens).insert(hash, token);
        Ok(())
    }

    pub(super) fn revoke_token(&mut self, at: Snapshot, name: &str) -> Result<()> {
        let found = self.tokens.iter().find(|(_, token)| token.name == name);
        let unknown = || Error::new(Code::BadRequest, format!("there is no token {name:?}"));
        let hash = *found.ok_or_else(unknown)?.0;
        Arc::make_mut(&mut self.tokens).remove(&hash);
        self.last_revocation = at;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{Right, Rights};

    use super::*;

    #[test]
    fn a_token_of_version_0_1_has_its_rights_on_every_table() {
        let stored = b"\x03ann\x02\x00\x01";
        let rights = Rights::new(&[Right::Read, Right::Write], None).unwrap();
        assert_eq!(postcard::from_bytes(stored), Ok(Token { name: "ann".into(), rights }));
        assert_eq!(postcard::from_bytes(b"\x01\x02"), Ok(Rights::ALL));
    }
}
