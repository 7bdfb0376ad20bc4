//! The identities that a restored table keeps taken, beyond what its own batches show.

use std::collections::BTreeMap;

use tallyfold_backup::{BatchRecord, TableManifest};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::BatchId;

pub struct KeptTaken {
    pub identities: IdentitySet,
    /// How many rows have been accounted for so far, of each batch that the backup marks as lost.
    accounted: BTreeMap<BatchId, usize>,
}

impl KeptTaken {
    pub fn of(table: &TableManifest) -> Self {
        Self { identities: table.kept_taken.clone(), accounted: BTreeMap::new() }
    }

    /// Takes in what one snapshot has saved of a keyed batch.
    ///
    /// No retry may bring back the rows that a trimmed batch lacks. That retry is a duplicate unless a part is
    /// lost too. The backup's mark for that is coarse, and stays on a batch that has been sent again.
    pub fn note(&mut self, record: &BatchRecord) {
        if record.original.is_some_and(|original| !original.is_removed()) {
            self.identities.insert(&record.batch);
        }
        if self.identities.has_as_lost(&record.batch) {
            let rows = self.accounted.remove(&record.batch).unwrap_or(0)
                + record.rows
                + record.removed_rows.map_or(0, usize::from);
            match &record.within {
                Some((_, part)) if rows < part.batch_rows as usize => {
                    self.accounted.insert(record.batch.clone(), rows);
                }
                _ => self.identities.remove_as_lost(&record.batch),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyfold_backup::Position;
    use tallyfold_model::{Digest, Part};

    use super::*;

    #[test]
    fn a_batch_is_lost_no_longer_once_its_kept_and_removed_rows_add_up() {
        let batch = BatchId { producer: "p".into(), seq: 1 };
        let (mut lost, mut identities) = (IdentitySet::default(), IdentitySet::default());
        lost.insert(&batch);
        identities.include_as_lost(&lost);
        let mut kept = KeptTaken { identities, accounted: BTreeMap::new() };
        let half = json!({"producer": "p", "seq": 1, "rows": 2, "removed_rows": 3});
        let part =
            Part { batch_digest: Digest([0; 16]), batch_rows: 10, positions: Default::default() };
        let within = Some((Position::default(), part));
        let half = BatchRecord { within, ..serde_json::from_value(half).unwrap() };
        for is_lost in [true, false] {
            kept.note(&half);
            assert_eq!(kept.identities.has_as_lost(&batch), is_lost);
        }
    }
}
