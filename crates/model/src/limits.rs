//! How much of the cluster a token may use, and until when.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

/// The default limits nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// From then on it is refused, by a gateway's clock. In microseconds since 1970.
    pub expires_micros: Option<i64>,
    /// Its share of the scans while they wait.
    pub priority: Priority,
    /// How many of its statements run at once at one gateway.
    pub max_concurrent: Option<NonZeroU32>,
    /// The longest timeout that a statement has, whatever its client asks for.
    pub max_time_ms: Option<NonZeroU64>,
    /// How many bytes one query may move between nodes.
    pub max_bytes_moved: Option<NonZeroU64>,
}

/// Each gets four times the scans' time of the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// For exports and experiments.
    Low,
    /// That of the root token, and of every client of an open cluster.
    #[default]
    Normal,
    /// For what people are waiting for.
    High,
}

impl Priority {
    /// Its share, beside that of another.
    pub fn weight(self) -> u64 {
        4_u64.pow(self as u32)
    }
}
