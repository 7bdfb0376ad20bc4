//! Who may do what.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, Error, Result};

/// One thing that a client may be allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// To ask questions, and to fetch batches.
    Read,
    /// To save batches. It does not include reading: a meter's token is the easiest to steal.
    Write,
    /// Both of those, and to change tables, views, nodes and tokens.
    Admin,
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

/// All that a client is allowed. It is written as a list of rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Right>", into = "Vec<Right>")]
pub struct Rights(u8);

impl Rights {
    /// Everything.
    pub const ALL: Self = Self(1 << Right::Admin as u8);

    /// Fails unless `right` is among these, or follows from them.
    pub fn require(self, right: Right) -> Result<()> {
        if self.lists(right) || self.lists(Right::Admin) {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, format!("this needs a token with the right to {right}")))
    }

    fn lists(self, right: Right) -> bool {
        self.0 & (1 << right as u8) != 0
    }
}

impl From<Vec<Right>> for Rights {
    fn from(rights: Vec<Right>) -> Self {
        Self(rights.into_iter().fold(0, |bits, right| bits | 1 << right as u8))
    }
}

impl From<Rights> for Vec<Right> {
    fn from(rights: Rights) -> Self {
        let all = [Right::Read, Right::Write, Right::Admin];
        all.into_iter().filter(|&right| rights.lists(right)).collect()
    }
}

/// What the cluster keeps of a token, which is not enough to use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// What operators call it. No other token has this name.
    pub name: String,
    /// What its bearer may do.
    pub rights: Rights,
}

/// The hash of a token's secret.
pub type TokenHash = [u8; 32];
