//! The ways in which a request fails.

use std::io;

use serde::{Deserialize, Serialize};

/// Why a request has no result.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The node said no.
    #[error("{} {}: {}", .0.status, .0.code, .0.message)]
    Refused(Refusal),
    /// No whole reply came. What was asked may or may not have happened.
    #[error("no reply: {0}")]
    Unanswered(String),
    /// The reply is not what the interface promises.
    #[error("a malformed reply: {0}")]
    Malformed(String),
}

impl Failure {
    /// Whether the same request may succeed later, or at another gateway.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(refusal) => refusal.retryable || refusal.status >= 500,
            Self::Unanswered(_) => true,
            Self::Malformed(_) => false,
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Unanswered(error.to_string())
    }
}

/// An error, in the node's own words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// The HTTP status.
    #[serde(default)]
    pub status: u16,
    /// Such as `would_go_backwards`.
    pub code: String,
    /// Tells a few errors from the others with their code, such as `refused_by_view`.
    #[serde(default)]
    pub reason: Option<String>,
    /// For people.
    pub message: String,
    /// Whether to try again.
    pub retryable: bool,
}
