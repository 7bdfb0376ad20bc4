//! When a shard has gone quiet, so that its last batches may as well flush.
//!
//! A hiccup, such as an election, stills all the shards of a cluster at once. If each then wrote a
//! segment, the disks would turn the hiccup into a stall. So the longer a shard has been busy, the
//! longer it must be still, and no two by quite the same time.

use tallyfold_model::Snapshot;

/// In steps, which are about a second apart.
const LONGEST: u64 = 12;

#[derive(Default)]
pub struct Lull {
    last_commit: Snapshot,
    busy_steps: u64,
    steps_to_go: u64,
}

impl Lull {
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
    fn a_hiccup_is_no_lull_after_a_long_busy_time() {
        assert_eq!([0, 5].map(|chance| still_steps_after(1, chance)), [1, 1]);
        assert_eq!([0, 5].map(|chance| still_steps_after(100, chance)), [12, 7]);
    }
}
