//! The tokens that clients may use, each known only by its hash.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result, Snapshot, Token, TokenHash};

/// They are part of every checkpoint.
const MOST_TOKENS: usize = 10_000;
const LONGEST_NAME_BYTES: usize = 64;
const LONGEST_SCOPE_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tokens {
    pub by_hash: Arc<BTreeMap<TokenHash, Token>>,
    /// When a token was last revoked.
    pub last_revocation: Snapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TokenChange {
    Add(TokenHash, Token),
    Revoke(String),
}

impl Tokens {
    pub(super) fn apply(&mut self, at: Snapshot, change: TokenChange) -> Result<()> {
        match change {
            TokenChange::Add(hash, token) => self.add(hash, token),
            TokenChange::Revoke(name) => self.revoke(at, &name),
        }
    }

    /// Before version 12 a name such as `raw.*` stood for no schema, so those tokens must not gain one.
    pub(super) fn forget_whole_schemas(&mut self) {
        let tokens = Arc::make_mut(&mut self.by_hash).values_mut();
        tokens.for_each(|token| token.rights.forget_whole_schemas());
    }

    fn add(&mut self, hash: TokenHash, token: Token) -> Result<()> {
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
        if self.by_hash.values().any(|other| other.name == *name) {
            return Err(Error::new(Code::AlreadyExists, format!("there is a token {name:?}")));
        }
        if self.by_hash.len() >= MOST_TOKENS {
            return Err(Error::new(Code::TooLarge, format!("there are {MOST_TOKENS} tokens")));
        }
        Arc::make_mut(&mut self.by_hash).insert(hash, token);
        Ok(())
    }

    fn revoke(&mut self, at: Snapshot, name: &str) -> Result<()> {
        let found = self.by_hash.iter().find(|(_, token)| token.name == name);
        let unknown = || Error::new(Code::BadRequest, format!("there is no token {name:?}"));
        let hash = *found.ok_or_else(unknown)?.0;
        Arc::make_mut(&mut self.by_hash).remove(&hash);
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
