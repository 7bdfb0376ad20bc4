//! Numbers that name things. Each has a type of its own, so that one cannot pass for another.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Code, Error};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty), $prefix:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}{}", $prefix, self.0)
            }
        }
    };
}

id! {
    /// A position in the ledger, and so a set of batches: those committed at or before it.
    Snapshot(u64), ""
}
id! {
    /// A process of the cluster, written `n7`.
    NodeId(u32), "n"
}
id! {
    /// A share of every table's batches, kept on up to three workers.
    PartitionId(u32), ""
}
id! {
    /// A table. Never reused, so a table dropped and made again under its name is another table.
    TableId(u32), ""
}
id! {
    /// A materialized view. Never reused.
    ViewId(u32), ""
}
id! {
    /// One incarnation of one gateway, as the ledger knows it. Never reused.
    WriterId(u64), ""
}

impl NodeId {
    /// The first few of some nodes, for a message. `None` if there are none.
    pub fn list(nodes: impl Iterator<Item = Self>) -> Option<String> {
        const MOST_NAMED: usize = 8;
        let nodes = BTreeSet::from_iter(nodes);
        let mut names = Vec::from_iter(nodes.iter().take(MOST_NAMED).map(Self::to_string));
        names.extend(
            (nodes.len() > MOST_NAMED).then(|| format!("and {} more", nodes.len() - MOST_NAMED)),
        );
        (!nodes.is_empty()).then(|| names.join(", "))
    }
}

impl Snapshot {
    /// The snapshot that holds nothing.
    pub const EMPTY: Self = Self(0);

    /// The one just before it.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

impl FromStr for NodeId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let number = text.strip_prefix('n').and_then(|digits| digits.parse().ok());
        number.map(Self).ok_or_else(|| {
            Error::new(Code::BadRequest, format!("a node is named like n7, not {text:?}"))
        })
    }
}

/// One table's batches in one partition: the unit that is stored, repaired and folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// The table.
    pub table: TableId,
    /// The partition.
    pub partition: PartitionId,
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "table {} in partition {}", self.table, self.partition)
    }
}
