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
    pub is_proven: bool,
}

impl Evidence {
    /// Whether the copy may be used, given those of the other holders that are within reach.
    ///
    /// Holders do not erase in step, so only copies with as many rows can be compared.
    pub fn stands_beside(self, others: &[Self]) -> bool {
        let mut rivals = others.iter().filter(|it| it.rows == self.rows && it.hash != self.hash);
        match others.contains(&self) {
            _ if self.is_proven => true,
            true => rivals.all(|rival| !rival.is_proven),
            false => rivals.next().is_none(),
        }
    }

    /// Whether it is shown to be right or wrong. One holder's word against another's shows neither.
    pub fn is_right_beside(self, others: &[Self]) -> Option<bool> {
        if self.is_proven || others.contains(&self) {
            return Some(self.stands_beside(others));
        }
        let is_seconded = |rival: &Self| others.iter().filter(|it| *it == rival).count() > 1;
        let mut rivals = others.iter().filter(|it| it.rows == self.rows);
        rivals.any(|rival| rival.is_proven || is_seconded(rival)).then_some(false)
    }
}

/// Whether a copy has rows that an erasure has taken, as one of a file that was put back may. Between
/// two passes, all holders that suit one erasure have the same rows. It takes two to say which.
pub fn has_erased_rows(own: &Evidence, others: &[Evidence], erasure: Erasure) -> bool {
    let is_seconded = |it: &Evidence| others.iter().filter(|&other| other == it).count() > 1;
    erasure.erasing <= erasure.clean
        && others.iter().any(|it| it.rows < own.rows && is_seconded(it))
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
    let is_whole = batch.digest.is_proven_by(hash);
    let may_be_trimmed = erasure.may_have_trimmed(batch.snapshot)
        && saved_rows.is_none_or(|saved| rows < saved as usize);
    if !is_whole && !may_be_trimmed {
        return Err(Error::corrupt("a copy does not hold the rows that its digest names"));
    }
    Ok((decoded, Evidence { rows, hash, is_proven: is_whole || rows == 0 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trimmed_copy_stands_unless_it_is_contradicted_and_unsupported() {
        let copy = |rows, hash| Evidence { rows, hash: Digest([hash; 16]), is_proven: false };
        let proven = Evidence { is_proven: true, ..copy(5, 3) };
        assert!(copy(5, 1).stands_beside(&[]));
        assert!(copy(5, 1).stands_beside(&[copy(4, 2)]));
        assert!(!copy(5, 1).stands_beside(&[copy(5, 2)]));
        assert!(copy(5, 1).stands_beside(&[copy(5, 2), copy(5, 1)]));
        assert!(!copy(5, 1).stands_beside(&[proven, copy(5, 1)]));
        assert!(proven.stands_beside(&[copy(5, 1), copy(5, 1)]));
    }
}
