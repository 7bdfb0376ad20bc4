//! Directories of only the rows since some time.
//!
//! When producers move, as they do when workers are added, their old rows stay where they are. Their
//! meters are then strays for as long as those rows are kept, although each lies in one partition
//! within any window that begins later. A *recent* directory proves that. It is made for a query with a
//! window once the column's whole directory has many strays, and it is given up if it has many too.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tallyfold_ledger::ShardStatus;
use tallyfold_model::Table;
use tokio::time::Instant;

use super::{
    Directories, Directory, Subject,
    all::{Kept, Retry, Slot},
};
use crate::tuning::directory::{
    FEW_STRAYS, MANY_STRAYS_ONE_IN, RECENT_PAUSE, RECENT_TRIES_IN_A_PAUSE,
};

/// The recent directories that have lately been made for one column.
pub struct Tries {
    first: Instant,
    count: u32,
}

impl Directory {
    /// Whether a recent directory might spare much. If this is one, whether it has failed to.
    pub fn has_many_strays(&self) -> bool {
        let (Subject { basis, tolerated_strays, .. }, register) =
            (self.subject, self.register.lock());
        basis.are_many_astray(&register) && register.counts().1 > tolerated_strays
    }
}

impl Directories {
    /// A directory of a column that has all rows from the time `earliest` on, if it is likely to prove
    /// much more than that of all rows.
    pub(super) fn recent(
        &self,
        table: &Table,
        column: usize,
        shards: &[ShardStatus],
        earliest: i64,
    ) -> Option<Arc<Directory>> {
        let Kept { by_column, made, tries, .. } = &mut *self.kept.lock();
        let key = |since| (table.id, column, since);
        let (whole, strays) = match by_column.get(&key(None))? {
            Slot::InUse(it) if it.has_many_strays() => (it.subject, it.register.lock().counts().1),
            Slot::GivenUp(subject, Retry::AtRows(_)) => (*subject, 0),
            _ => return None,
        };
        let (all, last_correction) =
            (key(Some(i64::MIN))..=key(Some(i64::MAX)), table.last_correction());
        let is_void = |slot: &Slot| slot.subject().last_correction < last_correction;
        by_column.extract_if(all.clone(), |_, slot| is_void(slot)).for_each(drop);

        // One that is filled makes all later ones needless, and one that has failed all earlier ones.
        let slots = || by_column.range(all.clone()).map(|(_, slot)| slot);
        let filled = slots().filter_map(Slot::directory).find(|it| it.is_filled.load(Relaxed));
        let filled = filled.and_then(|it| it.subject.since);
        let failed = slots().rfind(|it| it.directory().is_none()).and_then(|it| it.subject().since);
        let is_needless = |since, slot: &Slot| match slot {
            Slot::InUse(_) => filled.is_some() && filled < since,
            Slot::GivenUp(..) => since < failed,
        };
        by_column.extract_if(all.clone(), |key, slot| is_needless(key.2, slot)).for_each(drop);

        let in_use = || by_column.range(all.clone()).filter_map(|(_, slot)| slot.directory());
        if let Some(directory) = in_use().rfind(|it| it.subject.since <= Some(earliest)) {
            directory.pass_over_unchanged(&self.ledger, shards);
            return Some(directory.clone());
        }

        let times = || shards.iter().filter_map(|shard| shard.zone_map.times);
        let newest = times().map(|times| times.last).filter(|&last| earliest <= last).min()?;
        let too_early = failed.max(times().map(|times| times.first).min());
        let age = |since: i64| newest.saturating_sub(since);
        let later = in_use().next().and_then(|it| it.subject.since);
        if Some(earliest) <= too_early || later.is_some_and(|it| age(it) > age(earliest) / 2) {
            return None;
        }
        // A sliding window comes ever closer to the move, and is tried again only after a pause.
        let is_far_later = failed.is_none_or(|failed| age(earliest) <= age(failed) / 2);
        tries.retain(|_, it| it.first.elapsed() < RECENT_PAUSE);
        let tries =
            tries.entry((table.id, column)).or_insert(Tries { first: Instant::now(), count: 0 });
        if tries.count >= if is_far_later { RECENT_TRIES_IN_A_PAUSE } else { 1 } {
            return None;
        }
        tries.count += 1;

        let tolerated_strays = FEW_STRAYS.max(strays / MANY_STRAYS_ONE_IN);
        let since = Some(earliest);
        // Zone maps do not say at which times a shard has a value, so the workers must be asked.
        let subject =
            Subject { since, tolerated_strays, last_correction, is_cluster_by: false, ..whole };
        *made += 1;
        let directory = Directory::new(*made, subject, self.run_store(subject));
        by_column.insert(key(since), Slot::InUse(directory.clone()));
        Some(directory)
    }
}
