//! The note that a batch of rewritten rows keeps of the batch in which they were first saved.
//!
//! Without a key, an `UPDATE` moves rows to a new batch, and the retraction of the old one must take that
//! too. The note is part of the new batch's identity, so every manifest and backup has it: the rows of
//! `collector-7/12` go to a batch such as `sql-n0-5f3a….0~collector-7/12`.

use std::sync::Arc;

use crate::BatchId;

const STATEMENT_PREFIX: &str = "sql-";
const SEPARATOR: char = '~';

/// Where some rewritten rows were first saved.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowOrigin {
    /// All in this batch.
    Batch(Arc<BatchId>),
    /// In any batches with their former times. Their statement was too large to keep them apart.
    Untraced,
}

impl RowOrigin {
    /// The identity of a batch of such rows. `writer` begins with `sql-`, and must not use a number twice for
    /// one origin.
    pub fn identity(&self, writer: &str, number: u64) -> BatchId {
        match self {
            Self::Batch(first) => BatchId {
                producer: format!("{writer}.{number}{SEPARATOR}{}", first.producer),
                seq: first.seq,
            },
            Self::Untraced => BatchId { producer: format!("{writer}{SEPARATOR}"), seq: number },
        }
    }
}

impl BatchId {
    /// Where its rows are from, if a statement has moved them here.
    pub fn origin(&self) -> Option<RowOrigin> {
        Some(match self.writer_and_note()? {
            (_, "") => RowOrigin::Untraced,
            (_, first) => RowOrigin::Batch(Self { producer: first.into(), seq: self.seq }.into()),
        })
    }

    /// The origin that its rows have once they are moved on.
    pub fn origin_of_its_rows(&self) -> RowOrigin {
        self.origin().unwrap_or_else(|| RowOrigin::Batch(self.clone().into()))
    }

    /// Whether a statement has made it.
    pub fn is_of_statement(&self) -> bool {
        self.producer.starts_with(STATEMENT_PREFIX)
    }

    /// Its producer without any note of an origin.
    pub fn writer(&self) -> &str {
        let numbered = self.writer_and_note().map(|(writer, _)| writer);
        numbered.and_then(|it| it.split('.').next()).unwrap_or(&self.producer)
    }

    fn writer_and_note(&self) -> Option<(&str, &str)> {
        self.is_of_statement().then(|| self.producer.split_once(SEPARATOR))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_first_origin_whatever_its_name() {
        for producer in ["p", "load~a.csv~1f~0", "~", "sql-n1-00ff"] {
            let origin = BatchId { producer: producer.into(), seq: 7 }.origin_of_its_rows();
            let moved = origin.identity("sql-n0-5f3a", 3);
            assert_ne!(origin, RowOrigin::Untraced);
            assert_eq!((moved.origin_of_its_rows(), moved.writer()), (origin, "sql-n0-5f3a"));
        }
    }
}
