//! When a shard takes rows so fast that they should be packed only once.
//!
//! Live rows are packed twice: by a flush within minutes, since scans are slow in the log, and hours later
//! by a merge. In a bulk load that merge would follow within a minute or two. So the log then grows to
//! what the merge would have had, and one flush writes the final segment.

use std::time::Duration;

/// Copies must come faster than this. It is forty times the pace of 200,000 meters that report every 20 s.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// A burst begins once they are so far ahead of that pace, and ends when they stop or have fallen back as far.
const LEAD_BYTES: f64 = (8 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Outside,
    Within,
    /// What it has left in the log should be flushed now, and in one piece.
    Ending,
}

#[derive(Default)]
pub struct Burst {
    lead_bytes: f64,
    is_on: bool,
    /// Whether the last step found the shard busy. The time for which it has slept does not count.
    was_busy: bool,
}

impl Burst {
    /// Whether so many bytes since the last step may have begun one.
    pub fn may_begin(&self, bytes: u64) -> bool {
        !self.is_on && self.lead_bytes + bytes as f64 >= LEAD_BYTES
    }

    /// Hears how much has been saved since the last step, and whether the shard has gone quiet.
    pub fn step(&mut self, bytes: u64, elapsed: Duration, is_quiet: bool) -> Phase {
        let seconds = if std::mem::replace(&mut self.was_busy, !is_quiet) {
            elapsed.as_secs_f64()
        } else {
            1.0
        };
        let lead_bytes = self.lead_bytes + bytes as f64 - BYTES_PER_SECOND * seconds;
        self.lead_bytes =
            if is_quiet || bytes == 0 { 0.0 } else { lead_bytes.clamp(0.0, LEAD_BYTES) };
        let was_on = self.is_on;
        self.is_on = self.lead_bytes >= LEAD_BYTES || was_on && self.lead_bytes > 0.0;
        match (was_on, self.is_on) {
            (_, true) => Phase::Within,
            (true, false) => Phase::Ending,
            (false, false) => Phase::Outside,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Phase::*, *};

    #[test]
    fn a_burst_outlasts_a_dip_and_ends_under_a_trickle_or_in_a_pause() {
        let mut burst = Burst::default();
        let phases = [1, 6, 6, 1, 20, 1, 1, 1, 1, 1, 1, 1, 1, 20, 0, 1]
            .map(|mib| burst.step(mib << 20, Duration::from_secs(1), false));
        assert_eq!(phases[..2], [Outside; 2]);
        assert_eq!(phases[2..12], [Within; 10]);
        assert_eq!(phases[12..], [Ending, Within, Ending, Outside]);
    }
}
