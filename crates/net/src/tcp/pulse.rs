//! When to doubt a connection.
//!
//! Silence means nothing on an idle link, and pings there would be most of an idle cluster's bytes.
//! So a ping is sent only when an answer is overdue, and a connection is *stalled* only when that
//! ping goes unanswered too. Even then it is not closed, since the other node may merely be slow:
//! see [`super::pool`] for what happens next.

use std::time::Duration;

use tokio::time::Instant;

/// The silence after which a ping is sent, and after which that ping counts as unanswered.
pub const PATIENCE: Duration = Duration::from_millis(400);
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);

pub struct Pulse {
    pub heard_at: Instant,
    /// When the first of the answers that are now owed was asked for.
    owed_since: Instant,
    last_asked_at: Instant,
    pinged_at: Option<Instant>,
}

impl Pulse {
    pub fn new(now: Instant) -> Self {
        Self { heard_at: now, owed_since: now, last_asked_at: now, pinged_at: None }
    }

    pub fn heard(&mut self, now: Instant) {
        (self.heard_at, self.pinged_at) = (now, None);
    }

    /// Notes a call whose answer should come soon.
    pub fn asked(&mut self, now: Instant, others_owed: bool) {
        self.last_asked_at = now;
        if !others_owed {
            self.owed_since = now;
        }
    }

    /// Whether an answer that is owed is overdue. Each pong doubles the time allowed, so that a
    /// slow call costs few pings.
    pub fn is_overdue(&self, now: Instant) -> bool {
        let allowed = PATIENCE.max(self.heard_at - self.last_asked_at);
        now - self.heard_at.max(self.owed_since) >= allowed
    }

    /// Notes a ping, unless one is unanswered already.
    pub fn ping(&mut self, now: Instant) -> bool {
        let first = self.pinged_at.is_none();
        self.pinged_at.get_or_insert(now);
        first
    }

    pub fn awaits_pong(&self) -> bool {
        self.pinged_at.is_some()
    }

    pub fn stalled_since(&self, now: Instant) -> Option<Instant> {
        self.pinged_at.map(|at| at + PATIENCE).filter(|&since| since <= now)
    }
}

/// Whether a working connection shows that a stalled one to the same node is at fault.
///
/// One that has opened since has made a round trip meanwhile. But a node that wakes from a pause answers
/// on both, so the old one is given a moment more. One that was open before may only have been idle.
pub fn supersedes(opened: Instant, stalled: Instant, now: Instant) -> bool {
    match opened >= stalled {
        true => now - opened >= PATIENCE,
        false => now - stalled >= LONGEST_ROUND_TRIP,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_connection_does_not_supersede_one_that_waits_for_a_distant_node() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        assert!(!supersedes(at(0), at(5000), at(5600)) && supersedes(at(0), at(5000), at(7000)));
        assert!(
            !supersedes(at(5100), at(5000), at(5200)) && supersedes(at(5100), at(5000), at(5500))
        );
    }
}
