//! How far a resolver is behind its shard's batches, in time.

use std::time::Duration;

use tallyfold_model::{Snapshot, Span};
use tokio::time::Instant;

/// It remembers one moment's backlog at a time, so it may overstate the lag by the time that one takes.
#[derive(Default)]
pub struct Lag {
    backlog: Option<Backlog>,
    /// Whether the list has ever covered all that the ledger was known to have.
    pub has_caught_up: bool,
}

struct Backlog {
    /// All that was held before this moment has been resolved.
    since: Instant,
    /// A later moment, and the snapshot through which batches were held then.
    next: (Instant, Snapshot),
}

impl Lag {
    /// Takes in what is held and not yet resolved.
    pub fn note(&mut self, unresolved: Span) {
        let now = Instant::now();
        let since = match &self.backlog {
            _ if unresolved.is_empty() => None,
            Some(backlog) if unresolved.after < backlog.next.1 => return,
            Some(backlog) => Some(backlog.next.0),
            None => Some(now),
        };
        self.backlog = since.map(|since| Backlog { since, next: (now, unresolved.through) });
    }

    pub fn get(&self) -> Duration {
        self.backlog.as_ref().map_or(Duration::ZERO, |backlog| backlog.since.elapsed())
    }
}
