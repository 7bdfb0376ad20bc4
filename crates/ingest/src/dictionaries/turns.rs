//! How far each of a shard's streams has got, for the deltas that wait for their turn.
//!
//! A sender does not wait for the reply to one delta before it sends the next. So the delta before
//! may still be being decoded, or have been overtaken on the way, and is worth a short wait. In a
//! backfill hundreds wait at once, and only the next is woken.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tallyfold_codec::Labels;
use tokio::{sync::oneshot, time::timeout};

use super::StreamId;

/// How long a delta waits for any sign of its stream, which a restart has mostly made this node forget.
const ARRIVAL_WAIT: Duration = Duration::from_millis(10);
/// How long it then waits while its stream does not move.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// So many streams are remembered to have ended.
const MOST_ENDED_STREAMS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// Its first delta has arrived, and is yet to be decoded.
    Opening,
    Next {
        labels: Labels,
        seq: u64,
    },
    Ended,
}

#[derive(Default)]
pub struct Turns(Mutex<State>);

#[derive(Default)]
struct State {
    turns: BTreeMap<StreamId, Turn>,
    /// By the stream and the number of deltas that they wait for. Dropping one wakes it.
    waiting: BTreeMap<(StreamId, u64), Vec<oneshot::Sender<()>>>,
}

impl Turns {
    pub fn of(&self, id: StreamId) -> Option<Turn> {
        self.0.lock().turns.get(&id).copied()
    }

    /// Says that a stream's first delta has arrived.
    pub fn announce(&self, id: StreamId) {
        self.0.lock().turns.entry(id).or_insert(Turn::Opening);
    }

    pub(super) fn end(&self, id: StreamId) {
        self.0.lock().turns.insert(id, Turn::Ended);
    }

    /// Takes in the turns of all streams that are live, and wakes those who have waited for them.
    pub(super) fn update(&self, live: impl Iterator<Item = (StreamId, Turn)>) {
        let State { turns, waiting } = &mut *self.0.lock();
        let begun = turns.values_mut().filter(|turn| **turn != Turn::Opening);
        if begun.map(|turn| *turn = Turn::Ended).count() > MOST_ENDED_STREAMS {
            turns.retain(|_, turn| *turn == Turn::Opening);
        }
        turns.extend(live);
        for (&id, turn) in turns.iter() {
            let reached = match *turn {
                Turn::Opening => continue,
                Turn::Next { seq, .. } => seq,
                Turn::Ended => u64::MAX,
            };
            waiting.extract_if((id, 0)..=(id, reached), |_, _| true).for_each(drop);
        }
    }

    /// Waits until a stream has had so many deltas, for as long as it moves, and says whether it has.
    pub async fn reach(&self, id: StreamId, wanted: u64) -> bool {
        let mut stuck_at = None;
        loop {
            let (wake, woken) = oneshot::channel();
            let turn = {
                let State { turns, waiting } = &mut *self.0.lock();
                match turns.get(&id).copied() {
                    Some(Turn::Next { seq, .. }) if seq >= wanted => return true,
                    turn if turn == Some(Turn::Ended) || stuck_at == Some(turn) => {
                        waiting.remove(&(id, wanted));
                        return false;
                    }
                    turn => {
                        waiting.entry((id, wanted)).or_default().push(wake);
                        turn
                    }
                }
            };
            let patience = if turn.is_some() { LONGEST_WAIT } else { ARRIVAL_WAIT };
            stuck_at = timeout(patience, woken).await.is_err().then_some(turn);
        }
    }
}
