//! What tells the errors of one [`Code`] apart, where a SQLSTATE or a retry depends on it.
//!
//! A message is for people, and may quote any text of a user's, so no program goes by its words.

use serde::{Deserialize, Serialize};

use crate::{Code, Error, NodeId};

/// The cause of an error. Nodes send these by position, so a new one goes last and waits for its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A statement names a column that is not there.
    UnknownColumn,
    /// It calls a function that is not there.
    UnknownFunction,
    /// It names a schema that is not there.
    UnknownSchema,
    /// It names an index that is not there.
    UnknownIndex,
    /// The name of a new column is taken.
    DuplicateColumn,
    /// The name of a new schema is taken.
    DuplicateSchema,
    /// The name of a new constraint is taken.
    DuplicateConstraint,
    /// A column stands outside an aggregate where it may not, or an aggregate where none may.
    Grouping,
    /// A value's type cannot be assigned to its column.
    TypeMismatch,
    /// `ON CONFLICT` names other columns than the key.
    NotTheKey,
    /// A write has matched one row twice.
    RowMatchedTwice,
    /// A lookup has met a row with more than one match.
    SeveralMatches,
    /// A row breaks a `CHECK`, or would lower its version.
    BrokenCheck,
    /// A row has NULL in a column that is `NOT NULL`.
    NullRefused,
    /// A materialized view's query would fail on a new row.
    RefusedByView,
    /// A divisor is zero.
    DivisionByZero,
    /// A text or some bytes are no value of their type.
    InvalidValue,
    /// A text is not UTF-8.
    NotUtf8,
    /// A read-only transaction has tried to write.
    ReadOnly,
    /// The cluster holds as many advisory locks as it may.
    TooManyLocks,
    /// The catalog has changed under a statement, which is planned again.
    PlanAgain,
    /// One part of a statement has met other definitions than an earlier part.
    Redefined,
    /// The rows that a write was reading have expired or been erased.
    OvertakenWrite,
    /// Others have changed the rows of a write since it checked them.
    RivalWrites,
    /// The sides of a join must be read again.
    OutdatedSides,
    /// A query did not wait for a partition.
    NotAwaited,
    /// A column is larger than its reader allows.
    OverLimit,
    /// A node's machine is within reach, and nothing listens there.
    ConnectionRefused,
    /// This node has seen entries of the ledger whose loss has been accepted.
    SawLostEntries(NodeId),
    /// A worker has followed the ledger beyond its end.
    RowsAreAhead,
    /// This node has been retired.
    Retired(NodeId),
    /// A late row lies within the retention, and cannot be told from one that has expired under a shorter one.
    MayRepeatExpired,
}

impl Reason {
    /// The reason as clients of HTTP see it, if they can act on it.
    pub fn name(self) -> Option<&'static str> {
        match self {
            Self::RefusedByView => Some("refused_by_view"),
            Self::MayRepeatExpired => Some("may_repeat_expired"),
            _ => None,
        }
    }

    /// Version 11's layout of an error has no reason. Its nodes know a few errors by sentences of the engine's
    /// own, which quote nothing, so those must stay for as long as that layout is read.
    fn in_version_11(code: Code, message: &str) -> Option<Self> {
        let node_before = |sentence| message.strip_suffix(sentence)?.parse().ok();
        match (code, message) {
            (
                Code::BadValue,
                "a subquery that stands for a value has several rows for some row",
            ) => Some(Self::SeveralMatches),
            (Code::SerializationFailure, "others keep writing to the same rows") => {
                Some(Self::RivalWrites)
            }
            (Code::Unavailable, "the worker has followed the ledger beyond its end") => {
                Some(Self::RowsAreAhead)
            }
            (Code::Expired, _) => node_before(
                ": it has seen entries of the ledger whose loss has been accepted; \
                 start it again, and it sets its data aside and takes back what still counts",
            )
            .map(Self::SawLostEntries),
            (Code::AlreadyExists, _) => {
                node_before(" has been retired, and can join only under a new id")
                    .map(Self::Retired)
            }
            _ => None,
        }
    }
}

/// An error as version 11 lays it out.
#[derive(Deserialize)]
#[serde(rename = "Error")]
pub(crate) struct BareError {
    code: Code,
    message: String,
}

impl From<BareError> for Error {
    fn from(BareError { code, message }: BareError) -> Self {
        Self { reason: Reason::in_version_11(code, &message), code, message }
    }
}

/// An error in a layout that keeps its reason, which version 11 cannot read.
#[derive(Serialize, Deserialize)]
pub struct WholeError(Code, String, Option<Reason>);

impl From<Error> for WholeError {
    fn from(Error { code, message, reason }: Error) -> Self {
        Self(code, message, reason)
    }
}

impl From<WholeError> for Error {
    fn from(WholeError(code, message, reason): WholeError) -> Self {
        Self { code, message, reason }
    }
}
