//! What a transaction has done to each key that it has written, in sixteen bytes a key.

use std::sync::Arc;

use tallyfold_model::Result;
use tallyfold_sandbox::Reservation;
use tallyfold_sql::Sandboxed;

/// A run of so many keys needs no reservation.
const FREE_KEYS: usize = 4096;

/// Says of the hash of a key whether it has a row. A clone shares all but the list of runs.
#[derive(Clone, Default)]
pub(super) struct KeyStates {
    /// Each is less than half as long as the one before it, and overrides it.
    runs: Vec<Arc<Run>>,
}

struct Run {
    /// Sorted hashes, in which the lowest bit says whether the key has a row.
    entries: Vec<u128>,
    _reservation: Option<Reservation>,
}

impl KeyStates {
    /// Whether a key has a row, unless it has not been written.
    pub fn get(&self, hash: u128) -> Option<bool> {
        self.runs.iter().rev().find_map(|run| {
            let at = run.entries.binary_search_by_key(&(hash >> 1), |it| it >> 1).ok()?;
            Some(run.entries[at] & 1 == 1)
        })
    }

    pub async fn set(&mut self, hashes: &[u128], has_row: bool, memory: &Sandboxed) -> Result<()> {
        if hashes.is_empty() {
            return Ok(());
        }
        let (mut kept, mut count) = (self.runs.len(), hashes.len());
        while kept > 0 && self.runs[kept - 1].entries.len() <= 2 * count {
            kept -= 1;
            count += self.runs[kept].entries.len();
        }
        let reservation = match count > FREE_KEYS {
            true => memory
                .reserve_bytes(count * size_of::<u128>())
                .await
                .map_err(|it| it.at("the transaction writes too many keys"))?,
            false => None,
        };
        let mut entries = Vec::with_capacity(count);
        entries.extend(hashes.iter().map(|hash| hash & !1 | u128::from(has_row)));
        self.runs.drain(kept..).rev().for_each(|older| entries.extend(&older.entries));
        // The sort is stable, so the newest entry of a key comes first.
        entries.sort_by_key(|it| it >> 1);
        entries.dedup_by_key(|it| *it >> 1);
        self.runs.push(Arc::new(Run { entries, _reservation: reservation }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tallyfold_sql::Planner;

    use super::*;

    #[tokio::test]
    async fn the_last_word_on_a_key_holds_in_few_runs() {
        let planner = Planner::default();
        let (mut states, mut model) = (KeyStates::default(), BTreeMap::new());
        for step in 0..500_u128 {
            let hashes =
                Vec::from_iter((0..step % 7).map(|nth| ((step * 31 + nth * 17) % 400) << 1));
            states.set(&hashes, step % 3 > 0, planner.sandboxed()).await.unwrap();
            model.extend(hashes.into_iter().map(|it| (it, step % 3 > 0)));
        }
        assert!((0..500).all(|key| states.get(key << 1) == model.get(&(key << 1)).copied()));
        assert!(states.runs.len() < 10);
    }
}
