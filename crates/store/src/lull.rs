//! When a shard has gone quiet, so that its last batches may as well flush, and when it need not look for chores.
//!
//! A hiccup, such as an election, stills all the shards of a cluster at once. If each then wrote a
//! segment, the disks would turn the hiccup into a stall. So the longer a shard has been busy, the
//! longer it must be still, and no two by quite the same time.

use tallyfold_model::Snapshot;

use crate::config::StoreConfig;

/// In steps, which are about a second apart.
const LONGEST: u64 = 12;
const MOST_SKIPPED: u32 = 4;
/// A flush may be late by one part in so many of its size.
const LATE_ONE_PART_IN: u64 = 16;

#[derive(Default)]
pub struct Lull {
    last_commit: Snapshot,
    busy_steps: u64,
    steps_to_go: u64,
}

/// Under a light and steady load, a look for chores nearly always finds none. It costs two changes of thread,
/// and a sync of entries that the next copy would have taken along.
#[derive(Default)]
pub struct Trickle {
    skipped: u32,
    bytes: u64,
}

impl Trickle {
    /// Whether a step may do without its look. `new_bytes` of copies have come since the last step.
    pub fn may_skip(&mut self, is_routine: bool, new_bytes: u64, config: &StoreConfig) -> bool {
        *self = Self { skipped: self.skipped + 1, bytes: self.bytes + new_bytes };
        let may_skip = is_routine
            && new_bytes > 0
            && self.skipped <= MOST_SKIPPED
            && self.bytes < config.segment_bytes / LATE_ONE_PART_IN;
        if !may_skip {
            *self = Self::default();
        }
        may_skip
    }
}

impl Lull {
    /// Whether the shard has long been busy, and was so at the last step.
    pub fn is_steady(&self) -> bool {
        self.busy_steps == LONGEST
    }

    /// Whether the shard is quiet now.
    pub fn step(&mut self, commit: Snapshot, random: impl FnOnce() -> u64) -> bool {
        if std::mem::replace(&mut self.last_commit, commit) != commit {
            self.busy_steps = LONGEST.min(self.busy_steps + 1);
            self.steps_to_go = self.busy_steps - random() % self.busy_steps.div_ceil(2);
            return false;
        }
        self.busy_steps = self.busy_steps.saturating_sub(1);
        self.steps_to_go = self.steps_to_go.saturating_sub(1);
        if self.steps_to_go == 0 {
            self.busy_steps = 0;
        }
        self.steps_to_go == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn still_steps_after(busy_steps: u64, chance: u64) -> usize {
        let mut lull = Lull::default();
        (1..=busy_steps).for_each(|at| assert!(!lull.step(Snapshot(at), || chance)));
        (1..).find(|_| lull.step(Snapshot(busy_steps), || chance)).unwrap()
    }

    #[test]
    fn looks_are_skipped_only_for_a_while_and_while_few_copies_keep_coming() {
        let (mut trickle, config) = (Trickle::default(), StoreConfig::default());
        let skips = [1, 1, 1, 1, 1, 1, 0, 600, 600, 1]
            .map(|kib| u8::from(trickle.may_skip(true, kib << 10, &config)));
        assert_eq!(skips, [1, 1, 1, 1, 0, 1, 0, 1, 0, 1]);
        assert!(!trickle.may_skip(false, 1, &config));
    }

    #[test]
    fn a_hiccup_is_no_lull_after_a_long_busy_time() {
        assert_eq!([0, 5].map(|chance| still_steps_after(1, chance)), [1, 1]);
        assert_eq!([0, 5].map(|chance| still_steps_after(100, chance)), [12, 7]);
    }
}
