//! The one error type. It crosses the wire between nodes and reaches the client unchanged.

use serde::{Deserialize, Serialize};

use crate::reason::{BareError, Reason};

/// The result of anything that a client may come to hear about.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong: a code for programs and a message for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
#[serde(from = "BareError")]
pub struct Error {
    /// The kind of failure.
    pub code: Code,
    /// Names the place: the row and column, the word, the node.
    pub message: String,
    /// Given where a SQLSTATE or a retry needs more than the code. It travels in a [`crate::WholeError`].
    #[serde(skip)]
    pub reason: Option<Reason>,
}

impl Error {
    /// What a client is told when its gateway cannot learn the newest snapshot.
    pub const NO_LEDGER: &str = "no majority of the ledger answered this gateway in time";

    /// An error of the given kind.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), reason: None }
    }

    /// The same error, with its reason.
    pub fn because(self, reason: Reason) -> Self {
        Self { reason: Some(reason), ..self }
    }

    /// Whether it has this reason.
    pub fn is(&self, reason: Reason) -> bool {
        self.reason == Some(reason)
    }

    /// Bytes from a disk or a socket are not what was written.
    pub fn corrupt(message: impl Into<String>) -> Self {
        Self::new(Code::Corrupt, message)
    }

    /// Something that the request needs is out of reach for now.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(Code::Unavailable, message)
    }

    /// A commit was sent to the ledger, and no answer came.
    pub fn in_doubt(cause: impl std::fmt::Display) -> Self {
        Self::new(Code::InDoubt, format!("the transaction may yet commit, as a whole: {cause}"))
    }

    /// The error of a commit whose sender may have stopped waiting. The ledger's own errors say
    /// already whether the outcome is known.
    pub fn at_commit(self) -> Self {
        if self.code == Code::Timeout { Self::in_doubt(self.message) } else { self }
    }

    /// What a refusal means if the answer to an earlier try was lost: that try may have taken effect.
    pub fn after_lost_answer(self) -> Self {
        if self.code.is_retryable() {
            return self;
        }
        Self::unavailable(format!("an earlier try may have taken effect, so send it again: {self}"))
    }

    /// A query has panicked. It runs a client's expressions, and must not stop the node.
    pub fn met_a_bug() -> Self {
        Self::new(Code::Internal, "the query met a bug")
    }

    /// Makes an error of a panic in work that can be done without. Every replica meets the same rows, so a
    /// bug there would otherwise stop them all. The work must leave nothing half changed.
    pub fn instead_of_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
        let met_a_bug = |_| Self::new(Code::Internal, "this work met a bug; see the log");
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).map_err(met_a_bug)?
    }

    /// Puts the place before the message.
    pub fn at(self, place: impl std::fmt::Display) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }

    /// What a log may say of it. A log outlives the erasure of rows, so it gets the message only if
    /// that is about the cluster. Any other may quote a value of a row or of a statement.
    pub fn for_log(&self) -> &str {
        let is_about_cluster = self.code.is_retryable() || self.code == Code::InDoubt;
        if is_about_cluster { &self.message } else { self.code.name() }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::new(Code::Disk, error.to_string())
    }
}

/// The kinds of failure. The ledger stores these by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Code {
    /// The request is malformed.
    BadRequest,
    /// A row of a batch does not fit its table.
    BadRow,
    /// The SQL does not parse, or names something that is not there.
    BadSql,
    /// Valid SQL that Tallyfold refuses to run.
    Unsupported,
    /// An expression failed on the data: a division by zero, a cast.
    BadValue,
    /// A value is too large for its type.
    Overflow,
    /// No such table or view.
    UnknownTable,
    /// No batch has been saved under that identity.
    UnknownBatch,
    /// The name is taken.
    AlreadyExists,
    /// That batch identity is saved with other rows.
    Conflict,
    /// Retention has removed what the request needs.
    Expired,
    /// The request is over a size limit.
    TooLarge,
    /// The only possible answer lacks a batch that the session has already seen.
    WouldGoBackwards,
    /// A queue or a memory budget is full.
    Overloaded,
    /// A node, a quorum or a partition is out of reach, or not yet caught up.
    Unavailable,
    /// The time allowed has passed. What was asked may still happen.
    Timeout,
    /// A disk is full or failing.
    Disk,
    /// Bytes from a disk or a socket fail their checks.
    Corrupt,
    /// The request has no valid token.
    Unauthenticated,
    /// Its sender may not do that.
    Forbidden,
    /// A bug.
    Internal,
    /// Another transaction has changed what this one relies on, so this one changed nothing.
    SerializationFailure,
    /// A transaction may or may not have committed, so to run it again might add its rows twice.
    InDoubt,
    /// An operator has stopped the statement.
    Cancelled,
}

impl Code {
    /// The code as clients see it.
    pub fn name(self) -> &'static str {
        match self {
            Self::BadRequest => "bad_request",
            Self::BadRow => "bad_row",
            Self::BadSql => "bad_sql",
            Self::Unsupported => "unsupported",
            Self::BadValue => "bad_value",
            Self::Overflow => "overflow",
            Self::UnknownTable => "unknown_table",
            Self::UnknownBatch => "unknown_batch",
            Self::AlreadyExists => "already_exists",
            Self::Conflict => "conflict",
            Self::Expired => "expired",
            Self::TooLarge => "too_large",
            Self::WouldGoBackwards => "would_go_backwards",
            Self::Overloaded => "overloaded",
            Self::Unavailable => "unavailable",
            Self::Timeout => "timeout",
            Self::Disk => "disk",
            Self::Corrupt => "corrupt",
            Self::Unauthenticated => "unauthenticated",
            Self::Forbidden => "forbidden",
            Self::Internal => "internal",
            Self::SerializationFailure => "serialization_failure",
            Self::InDoubt => "in_doubt",
            Self::Cancelled => "cancelled",
        }
    }

    /// Whether the same request may succeed later, or on another node.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::WouldGoBackwards
                | Self::SerializationFailure
                | Self::Overloaded
                | Self::Unavailable
                | Self::Timeout
                | Self::Disk
                | Self::Corrupt
        )
    }
}
