//! The note that a batch of rewritten rows keeps of the batch in which they were first saved.
//!
//! Without a key, an `UPDATE` moves rows to a new batch, and the retraction of the old one must take that
//! too. The note is part of the new batch's identity, so every manifest and backup has it: the rows of
//! `collector-7/12` go to a batch such as `sql-n0-5f3a…~collector-7/12`.
//!
//! One commit names all its batches, so a statement that meets very many *shares* batches between their rows.
//! Each such row [records its origin](RowOrigin::in_row) in a hidden column, and a retraction deletes by that.
//!
//! An `ALTER TABLE` of version 11 that filled a column gave each batch a *successor*: a batch with the same rows in
//! the same order, which stands for it from then on. Its identity follows from the batch's and from the position of
//! that column, as in `sql-rewrite.5~collector-7/12`, so it can be looked up.

use std::{ops::RangeInclusive, sync::Arc};

use crate::{BatchId, Entry, NodeId};

const STATEMENT_PREFIX: &str = "sql-";
const SUCCESSOR_PREFIX: &str = "sql-rewrite.";
const SEPARATOR: char = '~';
const SHARED: &str = ".shared";

/// Where some rewritten rows were first saved.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowOrigin {
    /// All in this batch. Its last time, if known, tells it from one that takes its identity once it has expired.
    Batch(Arc<BatchId>, Option<i64>),
    /// In the batch that each row records.
    Shared,
    /// In any batches with their former times. A statement of version 11 was too large to keep them apart.
    Untraced,
}

impl RowOrigin {
    /// The origin that the rows of a saved batch have once they are moved on.
    pub fn of(saved: &Entry) -> Self {
        let last_time = saved.batch.noted_time().or(saved.zone_map.times.map(|it| it.last));
        match saved.batch.origin_of_its_rows() {
            Self::Batch(first, _) => Self::Batch(first, last_time.or(Some(i64::MAX))),
            other => other,
        }
    }

    /// That of a batch which has brought its rows itself, whatever its name says.
    pub fn itself(saved: &Entry) -> Self {
        let last_time = saved.zone_map.times.map_or(i64::MAX, |it| it.last);
        Self::Batch(saved.batch.clone().into(), Some(last_time))
    }

    /// What a row of a shared batch records of it, if it is one batch.
    pub fn in_row(&self) -> Option<String> {
        self.in_rows().map(|texts| texts.into_inner().0)
    }

    /// The range of what its rows may record. A row of an earlier batch with its identity has an earlier time.
    pub fn in_rows(&self) -> Option<RangeInclusive<String>> {
        let Self::Batch(first, Some(last_time)) = self else { return None };
        let (producer, seq) = (first.producer.escape_default(), first.seq);
        let text = |time: i64| format!("\"{producer}\"/{seq}/{:016x}", time ^ i64::MIN);
        Some(text(*last_time)..=text(i64::MAX))
    }

    /// Whether such rows may have been in some unknown batch before.
    pub fn may_hide_others(&self) -> bool {
        match self {
            Self::Batch(first, _) => first.may_hide_origins(),
            Self::Shared => false,
            Self::Untraced => true,
        }
    }

    /// The identity of a batch of such rows. `writer` is a gateway's or the loader's, and must not use a number
    /// twice for one origin.
    pub fn identity(&self, writer: &str, number: u64) -> BatchId {
        match self {
            Self::Batch(first, last_time) => {
                let time = last_time.map(|it| format!(".{it}")).unwrap_or_default();
                let producer = format!("{writer}.{number}{time}{SEPARATOR}{}", first.producer);
                BatchId { producer, seq: first.seq }
            }
            Self::Shared => {
                BatchId { producer: format!("{writer}{SHARED}{SEPARATOR}"), seq: number }
            }
            Self::Untraced => BatchId { producer: format!("{writer}{SEPARATOR}"), seq: number },
        }
    }
}

/// What follows the random number, if a producer begins as a [`BatchId::statement_writer`] does.
fn ending_of_writer(producer: &str) -> Option<&str> {
    let (node, rest) = producer.strip_prefix(STATEMENT_PREFIX)?.split_once('-')?;
    let (random, ending) = rest.split_at_checked(16)?;
    node.strip_prefix('n')?.parse::<u32>().ok()?;
    u64::from_str_radix(random, 16).ok().map(|_| ending)
}

impl BatchId {
    /// The writer under which `load` sends rows again.
    pub const LOADER: &str = "sql-load";

    /// How the producers begin of batches whose rows were found without their identities.
    pub const RECOVERED_PREFIX: &str = "recovered~";

    /// The same for those that a migration has found so.
    pub const MIGRATED_PREFIX: &str = "migrated~";

    /// Whether the engine reads a meaning into its producer, so that no client may save it. The one exception
    /// is that `load` replaces a batch of a file by what a statement had made of that file's row.
    pub fn is_reserved(&self, replaced: Option<&Self>) -> bool {
        let is_loaded = |batch: &Self| batch.loaded_file().is_some();
        let is_of_loader = self.writer() == Self::LOADER
            && replaced.is_some_and(is_loaded)
            && matches!(self.origin(), Some(RowOrigin::Batch(origin, _)) if is_loaded(&origin));
        let prefixes = [Self::RECOVERED_PREFIX, Self::MIGRATED_PREFIX];
        self.is_of_statement() && !is_of_loader
            || prefixes.iter().any(|prefix| self.producer.starts_with(prefix))
    }

    /// A name for the batches of a gateway's statements. Its ending tells it from the names of releases that
    /// kept no notes, which ended with the random number.
    pub fn statement_writer(node: NodeId, random: u64) -> String {
        format!("{STATEMENT_PREFIX}{node}-{random:016x}-2")
    }

    /// Whether it may have updated rows of other batches, and does not say of which.
    pub fn may_hide_origins(&self) -> bool {
        match self.origin() {
            // The batch that it stands for is still listed, at the snapshot that mixed the rows.
            _ if self.succeeded().is_some() => false,
            Some(origin) => origin == RowOrigin::Untraced,
            None => ending_of_writer(&self.producer) == Some(""),
        }
    }

    /// The identity of its successor in the rewrite whose last filled column has this position.
    pub fn successor(&self, filled: usize) -> Self {
        let Self { producer, seq } = self.first_identity();
        Self { producer: format!("{SUCCESSOR_PREFIX}{filled}{SEPARATOR}{producer}"), seq }
    }

    /// If it is a successor, the position that names its rewrite, and the batch that it stands for.
    pub fn succeeded(&self) -> Option<(usize, Self)> {
        let (filled, producer) =
            self.producer.strip_prefix(SUCCESSOR_PREFIX)?.split_once(SEPARATOR)?;
        Some((filled.parse().ok()?, Self { producer: producer.into(), seq: self.seq }))
    }

    /// The identity by which clients know it.
    pub fn first_identity(&self) -> Self {
        self.succeeded().map_or_else(|| self.clone(), |(_, first)| first)
    }

    /// Where its rows are from, if a statement has moved them here.
    pub fn origin(&self) -> Option<RowOrigin> {
        if let Some((_, first)) = self.succeeded() {
            return Some(first.origin_of_its_rows());
        }
        Some(match self.writer_and_note()? {
            (writer, "") if writer.ends_with(SHARED) => RowOrigin::Shared,
            (_, "") => RowOrigin::Untraced,
            (_, first) => {
                RowOrigin::Batch(Self { producer: first.into(), seq: self.seq }.into(), None)
            }
        })
    }

    /// Whether it has a name such as a gateway gives to the updated rows of one batch.
    pub fn is_named_by_update(&self) -> bool {
        ending_of_writer(&self.producer).is_some()
            && matches!(self.origin(), Some(RowOrigin::Batch(..)))
    }

    /// Whether its rows are from this origin, and not from an earlier batch with the same identity.
    pub fn has_rows_of(&self, origin: &RowOrigin) -> bool {
        match (self.origin(), origin) {
            (Some(RowOrigin::Batch(noted, _)), RowOrigin::Batch(batch, ends)) => {
                noted == *batch && self.noted_time().is_none_or(|it| *ends <= Some(it))
            }
            (noted, _) => noted.as_ref() == Some(origin),
        }
    }

    /// The last time of its origin. A batch that ends with that one need not note it.
    fn noted_time(&self) -> Option<i64> {
        self.first_identity().writer_and_note()?.0.split('.').nth(2)?.parse().ok()
    }

    /// As [`RowOrigin::of`], so far as its identity tells.
    pub fn origin_of_its_rows(&self) -> RowOrigin {
        self.origin().unwrap_or_else(|| RowOrigin::Batch(self.clone().into(), None))
    }

    /// Whether a statement has made it. A client's producer may begin with `sql-` too.
    pub fn is_of_statement(&self) -> bool {
        let numbered = self.producer.split_once(SEPARATOR).and_then(|(it, _)| it.split_once('.'));
        ending_of_writer(&self.producer).is_some()
            || self.succeeded().is_some()
            || numbered
                .is_some_and(|(it, number)| it == Self::LOADER && number.parse::<u64>().is_ok())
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
    fn a_note_names_no_later_batch_with_the_same_identity() {
        let ending =
            |time| RowOrigin::Batch(BatchId { producer: "p.1".into(), seq: 7 }.into(), Some(time));
        let moved = ending(-5).identity(&BatchId::statement_writer(NodeId(0), 255), 3);
        let note = moved.successor(4);
        assert!(note.has_rows_of(&ending(-5)) && !note.has_rows_of(&ending(9)));
    }

    #[test]
    fn a_row_is_taken_for_one_of_no_other_batch() {
        let origins = [("p", 1, -5), ("p", 1, 9), ("p", 10, 0), ("p\"/1/", 1, 0), ("p1", 1, 0)]
            .map(|(producer, seq, time)| {
                RowOrigin::Batch(BatchId { producer: producer.into(), seq }.into(), Some(time))
            });
        for (one, sought) in origins.iter().enumerate() {
            for (other, row) in origins.iter().enumerate() {
                let is_taken = sought.in_rows().unwrap().contains(&row.in_row().unwrap());
                assert_eq!(is_taken, one == other || (one, other) == (0, 1));
            }
        }
    }

    #[test]
    fn a_batch_of_a_release_without_notes_may_hide_origins() {
        let hides = |producer: String| BatchId { producer, seq: 1 }.may_hide_origins();
        assert!(hides("sql-n0-00000000000000ff".into()));
        assert!(!hides("sql-rewrite.3~sql-n0-00000000000000ff".into()));
        assert!(!hides(BatchId::statement_writer(NodeId(0), 255)) && !hides("sql-export".into()));
    }

    #[test]
    fn rows_keep_their_first_origin_whatever_its_name() {
        for producer in ["p", "load~a.csv~1f~0", "~", "sql-n1-00ff", "sql-export~p", "sql-load~"] {
            let origin = BatchId { producer: producer.into(), seq: 7 }.origin_of_its_rows();
            let writer = &*BatchId::statement_writer(NodeId(0), 0x5f3a);
            let moved = origin.identity(writer, 3);
            assert!(matches!(&origin, RowOrigin::Batch(it, _) if it.producer == producer));
            assert_eq!((moved.origin_of_its_rows(), moved.writer()), (origin.clone(), writer));
            let successor = moved.successor(4).successor(5);
            assert_eq!(
                (successor.origin(), successor.succeeded()),
                (Some(origin), Some((5, moved)))
            );
        }
    }
}
