//! Whether a copy that a holder has given has the rows that were saved.
//!
//! A checksum cannot show that a value was right when it was stored, but the ledger's digest can. Only a
//! batch that an erasure has trimmed no longer hashes to it. Its holders must agree instead.

use arrow::array::RecordBatch;
use tallyfold_codec::Reader;
use tallyfold_model::{Digest, Error, Result, Table};
use tallyfold_store::{Erasure, Wanted};

use crate::copies;

/// What speaks for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Evidence {
    rows: usize,
    hash: Digest,
    /// Whether it hashes to the ledger's digest, or has no value that could be wrong.
    pub is_verified: bool,
    /// Whether it is a witness of its own: its holder has not just repeated another, nor spoken already.
    pub has_vote: bool,
}

/// What the copies of a batch say of one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Right,
    /// None contradicts it, but fewer than two witnesses speak for it.
    Unconfirmed,
    /// Some contradict it, and neither side is outvoted.
    Disputed,
    Wrong,
}

impl Evidence {
    pub fn agrees_with(self, other: &Self) -> bool {
        self.rows == other.rows && self.hash == other.hash
    }

    /// Holders do not erase in step, so only copies with as many rows can be compared. It takes two
    /// witnesses to outvote one.
    pub fn standing(self, others: &[Self]) -> Standing {
        let votes = |of: &Self| match of.is_verified {
            true => usize::MAX,
            false => {
                others.iter().chain([&self]).filter(|it| it.has_vote && it.agrees_with(of)).count()
            }
        };
        let rivals = others.iter().filter(|it| it.rows == self.rows && it.hash != self.hash);
        match (votes(&self), rivals.map(votes).max()) {
            (own @ 2.., rival) if Some(own) > rival => Standing::Right,
            (_, None) => Standing::Unconfirmed,
            (own, Some(rival @ 2..)) if rival > own => Standing::Wrong,
            _ => Standing::Disputed,
        }
    }

    /// What speaks against a copy that may have rows which an erasure has taken, as one of a file that
    /// was put back does. Between two passes, all holders that suit one erasure have the same rows.
    pub fn against_more_rows(self, others: &[Self], erasure: Erasure) -> Option<Standing> {
        (erasure.erasing <= erasure.clean).then_some(())?;
        let sides = others.iter().filter(|it| it.rows < self.rows);
        let sides = sides.map(|it| Vec::from_iter(others.iter().filter(|of| it.agrees_with(of))));
        // An emptied copy is taken on one holder's word, and leaves no mark of that.
        let attestations = sides
            .filter(|side| side.len() > 1)
            .map(|side| side.iter().filter(|it| it.has_vote && it.rows > 0).count());
        Some(if attestations.max()? > 1 { Standing::Wrong } else { Standing::Disputed })
    }

    /// Whether the holders speak against a copy, and have not just failed to confirm it.
    pub fn is_contradicted(self, others: &[Self], erasure: Erasure) -> bool {
        self.against_more_rows(others, erasure) == Some(Standing::Wrong)
            || matches!(self.standing(others), Standing::Disputed | Standing::Wrong)
    }

    /// Whether there are other copies, and all have fewer rows.
    pub fn has_most_rows(self, others: &[Self]) -> bool {
        others.iter().map(|it| it.rows).max().is_some_and(|rows| rows < self.rows)
    }

    /// Whether a copy that has been fetched may be used. One that no digest verifies must have been
    /// read twice, from one holder or from two, since it may have gone wrong on its way from the
    /// disk.
    pub fn stands_beside(self, others: &[Self]) -> bool {
        match self.standing(others) {
            Standing::Right => true,
            Standing::Unconfirmed => others.iter().any(|it| self.agrees_with(it)),
            Standing::Disputed | Standing::Wrong => false,
        }
    }
}

/// The rows of a committed batch's copy, from a holder that suits an erasure, unless they are seen to be
/// wrong. `saved_rows` is the ledger's count, which a store no longer has once it may have trimmed them.
pub fn examine(
    table: &Table,
    copy: &[u8],
    batch: &Wanted,
    saved_rows: Option<u32>,
    erasure: Erasure,
) -> Result<(RecordBatch, Evidence)> {
    let decoded = copies::read(&table.spec, Reader::new(copy))?;
    let rows = decoded.num_rows();
    let hash = tallyfold_codec::digest(&table.stored_form(decoded.clone()));
    let is_whole = batch.digest.is_verified_by(hash);
    let may_be_trimmed = erasure.may_have_trimmed(batch.snapshot)
        && saved_rows.is_none_or(|saved| rows < saved as usize);
    if !is_whole && !may_be_trimmed {
        return Err(Error::corrupt("a copy does not hold the rows that its digest names"));
    }
    Ok((decoded, Evidence { rows, hash, is_verified: is_whole || rows == 0, has_vote: true }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copy(rows: usize, hash: u8) -> Evidence {
        Evidence { rows, hash: Digest([hash; 16]), is_verified: false, has_vote: true }
    }

    fn echo(rows: usize, hash: u8) -> Evidence {
        Evidence { has_vote: false, ..copy(rows, hash) }
    }

    #[test]
    fn a_trimmed_copy_stands_unless_it_is_contradicted_and_unsupported() {
        let verified = Evidence { is_verified: true, ..copy(5, 3) };
        assert!(copy(5, 1).stands_beside(&[echo(5, 1)]));
        assert!(copy(5, 1).stands_beside(&[echo(5, 1), copy(4, 2)]));
        assert!(!copy(5, 1).stands_beside(&[copy(5, 2)]));
        assert!(copy(5, 1).stands_beside(&[copy(5, 2), copy(5, 1)]));
        assert!(!copy(5, 1).stands_beside(&[verified, copy(5, 1)]));
        assert!(verified.stands_beside(&[copy(5, 1), copy(5, 1)]));
    }

    #[test]
    fn a_trimmed_copy_that_was_read_only_once_does_not_stand() {
        assert!(!copy(5, 1).stands_beside(&[]));
        assert!(!copy(5, 1).stands_beside(&[echo(5, 2)]));
    }

    #[test]
    fn a_copy_that_nobody_confirms_is_not_thereby_contradicted() {
        let is_contradicted = |others| echo(5, 1).is_contradicted(others, Erasure::default());
        let cases = [vec![], vec![copy(4, 2)], vec![copy(5, 2)], vec![copy(4, 2), copy(4, 2)]];
        assert_eq!(cases.each_ref().map(|it| is_contradicted(it)), [false, false, true, true]);
    }

    #[test]
    fn it_takes_two_witnesses_to_outvote_one() {
        assert_eq!(copy(5, 1).standing(&[copy(5, 2), copy(5, 2)]), Standing::Wrong);
        assert_eq!(copy(5, 1).standing(&[copy(5, 2), echo(5, 2)]), Standing::Disputed);
        assert_eq!(copy(5, 2).standing(&[copy(5, 1), echo(5, 2)]), Standing::Disputed);
    }
}
