//! Which nodes are passed over, because they have been slow.
//!
//! No probe can tell whether a node without work would be quick with it, or whether it will stall again in a
//! second. So a respite ends by itself, and doubles if the node is soon slow again.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tallyfold_model::NodeId;
use tokio::time::Instant;

use crate::tuning::hedge::{FORGIVEN_AT_ONE_IN, LONGEST_RESPITE, SHORTEST_RESPITE};

#[derive(Default)]
pub struct Respites(Mutex<BTreeMap<NodeId, Respite>>);

struct Respite {
    /// It lasts between once and twice as long.
    least: Duration,
    end: Instant,
}

impl Respite {
    /// The least of the next, which shrinks again while the node keeps up.
    fn next(&self) -> Duration {
        (2 * self.least).saturating_sub(self.end.elapsed() / FORGIVEN_AT_ONE_IN)
    }
}

impl Respites {
    pub fn has(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|respite| Instant::now() < respite.end)
    }

    /// Begins one, unless the node has one. `random` lengthens it by its share of the largest number.
    pub fn give(&self, node: NodeId, random: u64) {
        let (mut respites, now) = (self.0.lock(), Instant::now());
        respites.retain(|_, respite| !respite.next().is_zero());
        let last = respites.get(&node);
        if last.is_none_or(|last| last.end <= now) {
            let least = last.map_or(Duration::ZERO, Respite::next);
            let least = least.clamp(SHORTEST_RESPITE, LONGEST_RESPITE);
            let end = now + least.mul_f64(1.0 + random as f64 / u64::MAX as f64);
            respites.insert(node, Respite { least, end });
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_respite_doubles_while_its_node_stays_slow_and_is_short_again_later() {
        let (respites, node, second) = (Respites::default(), NodeId(1), Duration::from_secs(1));
        let seconds_of_next = async || {
            let began = Instant::now();
            respites.give(node, 0);
            while respites.has(node) {
                respites.give(node, 0);
                sleep(second).await;
            }
            began.elapsed().as_secs()
        };
        for seconds in [2, 4, 8, 16, 32, 64, 64] {
            assert_eq!(seconds_of_next().await, seconds);
        }
        sleep(2 * FORGIVEN_AT_ONE_IN * LONGEST_RESPITE).await;
        assert_eq!(seconds_of_next().await, 2);
    }
}
