//! When to doubt a connection.
//!
//! Silence means nothing on an idle link, and pings there would be most of an idle cluster's bytes.
//! So a ping is sent only when an answer is overdue, and a connection is *stalled* only when that
//! ping goes unanswered too. Even then it is not closed, since the other node may merely be slow:
//! see [`super::pool`] for what happens next.

use std::time::Duration;

use tallyfold_host::on_the_grid;
use tokio::time::Instant;

/// The silence after which a ping is sent, and after which that ping counts as unanswered.
pub const PATIENCE: Duration = Duration::from_millis(400);
/// How often a connection is looked at while it is in doubt, and how long it is silent before the first look.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);

pub struct Pulse {
    pub heard_at: Instant,
    /// When the first of the answers that are now owed was asked for.
    owed_since: Instant,
    last_asked_at: Instant,
    pinged_at: Option<Instant>,
    pub wrote_at: Instant,
    /// The first write that nothing has followed from the other side, not even its kernel's acknowledgement.
    unconfirmed_since: Option<Instant>,
    /// Whether a packet waits for space in the socket. Nothing confirms that one.
    pub is_writing: bool,
    looked_at: Instant,
}

impl Pulse {
    pub fn new(now: Instant) -> Self {
        Self {
            heard_at: now,
            owed_since: now,
            last_asked_at: now,
            pinged_at: None,
            wrote_at: now,
            unconfirmed_since: None,
            is_writing: false,
            looked_at: now,
        }
    }

    pub fn heard(&mut self, now: Instant) {
        (self.heard_at, self.pinged_at) = (now, None);
        self.unconfirmed_since.take_if(|_| !self.is_writing);
    }

    pub fn wrote(&mut self, now: Instant) {
        self.wrote_at = now;
        self.unconfirmed_since.get_or_insert(now);
    }

    /// Notes a look at the socket, and whether the other kernel had acknowledged all that was written.
    pub fn looked(&mut self, now: Instant, is_acknowledged: bool) {
        self.looked_at = now;
        self.unconfirmed_since.take_if(|_| is_acknowledged && !self.is_writing);
    }

    /// When to look at the connection next, if there is any doubt. One that is heard from regularly
    /// is never looked at, since each look wakes the node. One for which nobody waits is looked at when the
    /// node wakes anyhow.
    pub fn next_look(&self, is_owed_an_answer: bool) -> Option<Instant> {
        let owed_since = is_owed_an_answer.then_some(self.owed_since);
        let since =
            [owed_since, self.pinged_at, self.unconfirmed_since].into_iter().flatten().min()?;
        let look = since.max(self.heard_at).max(self.looked_at) + LOOK_EVERY;
        Some(if is_owed_an_answer || self.pinged_at.is_some() { look } else { on_the_grid(look) })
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
    fn a_connection_is_looked_at_only_while_something_is_unconfirmed() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let mut pulse = Pulse::new(start);
        pulse.wrote(at(1000));
        pulse.wrote(at(1100));
        assert_eq!(pulse.next_look(false), Some(at(1200)));
        pulse.looked(at(1200), false);
        assert_eq!(pulse.next_look(false), Some(at(1400)));
        pulse.looked(at(1400), true);
        assert_eq!(pulse.next_look(false), None);

        pulse.asked(at(2000), false);
        pulse.wrote(at(2000));
        pulse.heard(at(2050));
        assert_eq!((pulse.next_look(true), pulse.next_look(false)), (Some(at(2250)), None));
    }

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
