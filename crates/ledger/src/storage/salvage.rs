//! Reading back whatever is left of a log.
//!
//! The log's files are a series of [`Run`]s, each shaped like one of Raft's own appends: some
//! entries, and the id of the entry before them. Reading them is then what a follower does. A run
//! that fits replaces all after its predecessor, so truncation needs no record; a run that does not
//! fit shows that something before it was lost.

use std::collections::VecDeque;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::frame;
use crate::consensus::{Ballot, LogEntry, LogId};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Run {
    pub previous: Option<LogId>,
    pub entries: Vec<LogEntry>,
}

/// Entries without a gap, after the last that was purged.
#[derive(Debug, Default)]
pub(super) struct Entries {
    pub purged: Option<LogId>,
    pub kept: VecDeque<LogEntry>,
}

impl Entries {
    pub fn last(&self) -> Option<LogId> {
        self.kept.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// How many kept entries lie before an index.
    pub fn position(&self, index: u64) -> usize {
        (index.saturating_sub(self.purged.next_index()) as usize).min(self.kept.len())
    }

    pub fn truncate_after(&mut self, last: Option<LogId>) {
        self.kept.truncate(self.position(last.next_index()));
    }

    fn holds(&self, id: Option<LogId>) -> bool {
        let kept =
            |id: LogId| self.kept.get(self.position(id.index)).is_some_and(|e| e.log_id == id);
        id == self.purged || id.is_some_and(kept)
    }
}

/// What could be read of a log and its ballot.
#[derive(Debug, Default)]
pub(crate) struct Salvage {
    pub(super) entries: Entries,
    pub(super) ballot: Option<Ballot>,
    /// Whether entries that had been synced are certainly gone. A torn tail does not count.
    pub has_lost_entries: bool,
}

impl Salvage {
    /// Reads the log that continues a state which has applied `applied`.
    pub fn read(host: &Host, folder: &str, applied: Option<LogId>) -> Result<Self> {
        let mut runs = Vec::new();
        for name in host.list(&format!("{folder}/log"))? {
            if !name.ends_with(".draft") {
                let frames =
                    frame::unseal::<Vec<Run>>(&host.read(&format!("{folder}/log/{name}"))?)?;
                runs.extend(frames.into_iter().flatten());
            }
        }
        Ok(Self::of(runs, frame::load(host, &format!("{folder}/vote"))?, applied))
    }

    /// The log that a cluster begins with.
    pub fn founding(entries: Vec<LogEntry>) -> Self {
        Self::of(vec![Run { previous: None, entries }], None, None)
    }

    fn of(runs: Vec<Run>, ballot: Option<Ballot>, applied: Option<LogId>) -> Self {
        let (mut entries, mut has_lost_entries) = (Entries::default(), false);
        for Run { previous, entries: more } in runs {
            let fits = entries.holds(previous);
            // A gap that the state already covers does no harm.
            has_lost_entries = !fits && previous.next_index() > applied.next_index();
            if fits {
                entries.truncate_after(previous);
                entries.kept.extend(more);
            } else if !has_lost_entries {
                entries = Entries { purged: previous, kept: more.into() };
            }
        }
        if !entries.holds(applied) {
            entries = Entries { purged: applied, kept: VecDeque::new() };
        }
        let ballot = ballot.max(entries.last().map(|id| id.leader_id));
        Self { entries, ballot, has_lost_entries }
    }
}
