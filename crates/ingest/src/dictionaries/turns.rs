//! How far each of a shard's streams has got, for the deltas that wait for their turn.
//!
//! A sender does not wait for the reply to one delta before it sends the next. So the delta before
//! may still be being decoded, or have been overtaken on the way, and is worth a short wait. In a
//! backfill hundreds wait at once, and only the next is woken.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_codec::Labels;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::StreamId;

/// How long a delta waits for any sign of its stream, which a restart has mostly made this node forget.
const ARRIVAL_WAIT: Duration = Duration::from_millis(10);
/// How long it then waits while its stream does not move.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// The same if the delta that is due has arrived, and only waits for a core.
const LONGEST_DECODING: Duration = Duration::from_secs(5);
/// So many streams are remembered to have ended.
const MOST_ENDED_STREAMS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// Its first delta is yet to be decoded.
    Opening,
    Next {
        labels: Labels,
        seq: u64,
    },
    Ended,
}

#[derive(Default)]
pub struct Turns(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    turns: BTreeMap<StreamId, Turn>,
    /// The last streams that have ended, oldest first.
    ended: VecDeque<StreamId>,
    /// By the stream and the number of deltas that they wait for. Dropping one wakes it.
    waiting: BTreeMap<(StreamId, u64), Vec<oneshot::Sender<()>>>,
    /// The deltas that this node has in hand.
    arrived: BTreeSet<(StreamId, u64)>,
}

/// Shows that a delta is in hand, until it is dropped.
pub struct Arrived {
    turns: Arc<Mutex<State>>,
    delta: (StreamId, u64),
}

impl Drop for Arrived {
    fn drop(&mut self) {
        self.turns.lock().arrived.remove(&self.delta);
    }
}

impl Turns {
    pub fn of(&self, id: StreamId) -> Option<Turn> {
        self.0.lock().turns.get(&id).copied()
    }

    pub fn arrive(&self, id: StreamId, seq: u64) -> Arrived {
        self.0.lock().arrived.insert((id, seq));
        Arrived { turns: self.0.clone(), delta: (id, seq) }
    }

    /// Says that a stream's first delta has arrived, or is on its way.
    pub fn announce(&self, id: StreamId) {
        self.0.lock().turns.entry(id).or_insert(Turn::Opening);
    }

    /// Takes in how far a stream has got, and wakes those who have waited for that.
    pub(super) fn set(&self, id: StreamId, turn: Turn) {
        let State { turns, ended, waiting, .. } = &mut *self.0.lock();
        if turns.insert(id, turn) != Some(Turn::Ended) && turn == Turn::Ended {
            ended.push_back(id);
        }
        if ended.len() > MOST_ENDED_STREAMS
            && let Some(oldest) = ended.pop_front()
            && turns.get(&oldest) == Some(&Turn::Ended)
        {
            turns.remove(&oldest);
        }
        let reached = if let Turn::Next { seq, .. } = turn { seq } else { u64::MAX };
        waiting.extract_if((id, 0)..=(id, reached), |_, _| true).for_each(drop);
    }

    /// Waits until a stream has had so many deltas, for as long as it moves, and says whether it has.
    pub async fn reach(&self, id: StreamId, wanted: u64) -> bool {
        let (mut last, mut moved) = (None, Instant::now());
        loop {
            let (wake, woken) = oneshot::channel();
            let deadline = {
                let State { turns, waiting, arrived, .. } = &mut *self.0.lock();
                let turn = turns.get(&id).copied();
                if std::mem::replace(&mut last, turn) != turn {
                    moved = Instant::now();
                }
                let due = if let Some(Turn::Next { seq, .. }) = turn { seq } else { 0 };
                let deadline = moved
                    + match turn {
                        Some(Turn::Next { .. }) if due >= wanted => return true,
                        Some(Turn::Ended) => Duration::ZERO,
                        None => ARRIVAL_WAIT,
                        Some(_) if arrived.contains(&(id, due)) => LONGEST_DECODING,
                        Some(_) => LONGEST_WAIT,
                    };
                if deadline <= Instant::now() {
                    waiting.remove(&(id, wanted));
                    return false;
                }
                waiting.entry((id, wanted)).or_default().push(wake);
                deadline
            };
            let _ = timeout(LONGEST_WAIT.min(deadline - Instant::now()), woken).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_delta_waits_long_only_for_one_that_has_arrived() {
        for has_arrived in [false, true] {
            let (turns, id) = (Turns::default(), StreamId(1));
            let move_to = |seq| turns.set(id, Turn::Next { labels: Labels(1), seq });
            move_to(3);
            let _in_hand = has_arrived.then(|| turns.arrive(id, 3));
            let decode_slowly = async {
                sleep(4 * LONGEST_WAIT).await;
                move_to(4);
            };
            assert_eq!(tokio::join!(turns.reach(id, 4), decode_slowly).0, has_arrived);
        }
    }
}
