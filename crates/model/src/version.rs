//! Versions of the protocol: of the messages between nodes, and of the ledger's commands.
//!
//! A binary understands a range of versions. A cluster has one *active* version, which an operator raises
//! once every member understands the next. Whatever a later version adds goes unused until then, so nodes
//! can be upgraded one at a time, and can go back.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, Error, Result};

/// One version of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// The first that had a number. Folders of earlier releases are migrated to it. It is only read, as is the next:
    /// the first entry that this binary adds to such a ledger activates the newest version.
    pub const FIRST: Self = Self(10);
    /// The first that changes what some commands do, and adds a section to the ledger's state.
    pub const V11: Self = Self(11);
    /// The first whose ledger stores its state with tagged fields.
    pub const V12: Self = Self(12);
    /// The first whose replicas are compared with the ledger's own record of their shards.
    pub const V13: Self = Self(13);
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "version {}", self.0)
    }
}

/// The versions that a binary understands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// It has dropped what only earlier versions used.
    pub oldest: Version,
    /// A cluster that it founds begins at this one.
    pub newest: Version,
}

impl VersionRange {
    /// Those of this binary.
    pub const SUPPORTED: Self = Self { oldest: Version::V12, newest: Version::V13 };

    /// Fails, with advice for the operator, unless such a binary can run where a version is active.
    pub fn require(self, active: Version) -> Result<()> {
        let Self { oldest, newest } = self;
        let advice = if active > newest {
            format!("knows none after {newest}: run a newer release")
        } else if active.max(Version::V12) < oldest {
            format!("knows none before {oldest}: run an earlier release, and finalize that first")
        } else {
            return Ok(());
        };
        let message = format!("the cluster is at {active}, and the node's binary {advice}");
        Err(Error::new(Code::Unsupported, message))
    }
}
