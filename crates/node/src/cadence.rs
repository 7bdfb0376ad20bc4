//! Recognises a client that asks in a loop.
//!
//! On a busy cluster a query's linearizable read waits for the ledger's next tick, which saves bytes.
//! A client that sends each query as soon as it has the last answer would get one answer a tick, so
//! its reads skip that wait. It is known by the pauses on its connection. A pool of connections that
//! carries unrelated queries has a short pause now and then, but seldom several in a row.

use std::time::Duration;

use tokio::time::Instant;

/// A query is prompt if it follows the connection's last answer within this time.
const PROMPT: Duration = Duration::from_millis(4);
/// A prompt query earns a point, and any other loses two. A client that has earned the most can
/// pause over one large answer, and still count as looping.
const LOOPING_POINTS: u8 = 4;
const MOST_POINTS: u8 = 8;

/// The recent history of one connection.
#[derive(Debug, Default)]
pub struct Cadence {
    answered: Option<Instant>,
    points: u8,
}

impl Cadence {
    /// Takes note of a query, and says whether its client asks in a loop.
    pub fn note_query(&mut self) -> bool {
        let is_prompt = self.answered.take().is_some_and(|at| at.elapsed() <= PROMPT);
        self.points = match is_prompt {
            true => MOST_POINTS.min(self.points + 1),
            false => self.points.saturating_sub(2),
        };
        self.points >= LOOPING_POINTS
    }

    /// Takes note that the query has been answered.
    pub fn note_answer(&mut self) {
        self.answered = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many queries count as looping, if they follow their last answers after these pauses.
    async fn looping(pauses_ms: &[u64]) -> usize {
        let mut cadence = Cadence::default();
        let mut count = 0;
        for &pause_ms in pauses_ms.iter().cycle().take(100) {
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
            count += usize::from(cadence.note_query());
            cadence.note_answer();
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn a_loop_may_pause_now_and_then_but_a_pool_is_no_loop() {
        assert_eq!(looping(&[0]).await, 96);
        assert_eq!(looping(&[1, 1, 1, 1, 1, 1, 1, 20]).await, 96);
        assert_eq!(looping(&[1, 1, 10]).await, 0);
    }
}
