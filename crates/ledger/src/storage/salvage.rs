//! Reading back whatever is left of a log.
//!
//! The log's files are a series of [`Run`]s, each shaped like one of Raft's own appends: some
//! entries, and the id of the entry before them. Reading them is then what a follower does. A run
//! that fits replaces all after its predecessor, so truncation needs no record; a run that does not
//! fit shows that something before it was lost. Such a *hole* can be filled from any replica that has
//! the entry which that run follows, since logs that share an entry share all before it.

use std::collections::{BTreeMap, VecDeque};

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{
    frame,
    log::{MESSAGE_BYTES, command_bytes},
    segments::parse_name,
};
use crate::{
    consensus::{Ballot, LogEntry, LogId},
    rules::{Command, LogPosition, TimelineHistory},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub previous: Option<LogId>,
    pub entries: Vec<LogEntry>,
}

impl Run {
    /// Where a log ends after it.
    pub fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).or(self.previous)
    }

    /// As many entries as fit a message, going back from one. `find` gives an entry and the id before it.
    pub(super) fn ending_in<'a>(
        last: LogId,
        find: impl Fn(LogId) -> Option<(Option<LogId>, &'a LogEntry)>,
    ) -> Option<Self> {
        let mut run = Self { previous: Some(last), entries: Vec::new() };
        let mut bytes = 0;
        while let Some((previous, entry)) =
            run.previous.and_then(&find).filter(|_| bytes < MESSAGE_BYTES)
        {
            bytes += command_bytes(entry);
            run.previous = previous;
            run.entries.push(entry.clone());
        }
        run.entries.reverse();
        Some(run).filter(|run| !run.entries.is_empty())
    }
}

/// Entries without a gap, after the last that was purged.
#[derive(Clone, Debug, Default)]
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

    pub fn as_run(&self) -> Run {
        Run { previous: self.purged, entries: self.kept.clone().into() }
    }

    /// A kept entry, and the id of the one before it.
    pub fn with_previous(&self, id: LogId) -> Option<(Option<LogId>, &LogEntry)> {
        let at = self.position(id.index);
        let entry = self.kept.get(at).filter(|entry| entry.log_id == id)?;
        Some((at.checked_sub(1).map(|before| self.kept[before].log_id).or(self.purged), entry))
    }

    fn holds(&self, id: Option<LogId>) -> bool {
        id == self.purged || id.is_some_and(|id| self.with_previous(id).is_some())
    }
}

/// What could be read of a log and its ballot.
#[derive(Clone, Debug, Default)]
pub struct Salvage {
    pub(super) entries: Entries,
    pub(super) ballot: Option<Ballot>,
    /// All that was read, also beyond a hole.
    runs: Vec<Run>,
    applied: Option<LogId>,
    /// The position of the first run that could not be joined to the entries.
    hole: Option<usize>,
}

impl Salvage {
    /// Reads the log that continues a state which has applied `applied`.
    pub fn read(host: &Host, folder: &str, applied: Option<LogId>) -> Result<Self> {
        let mut runs = Vec::new();
        for name in host.list(&format!("{folder}/log"))? {
            if let Some((_, salt)) = parse_name(&name) {
                let bytes = host.read(&format!("{folder}/log/{name}"))?;
                runs.extend(frame::unseal::<Vec<Run>>(&bytes, salt)?.into_iter().flatten());
            }
        }
        Ok(Self::of(runs, frame::load(host, &format!("{folder}/vote"))?, applied))
    }

    /// The log that a cluster begins with.
    pub fn founding(entries: Vec<LogEntry>) -> Self {
        Self::of(vec![Run { previous: None, entries }], None, None)
    }

    /// Adds an entry and takes its ballot, and says so, if the log still ends in `last`.
    pub(crate) fn append_after(&mut self, last: Option<LogId>, entry: LogEntry) -> bool {
        let fits = self.entries.last() == last;
        if fits {
            self.ballot = self.ballot.max(Some(entry.log_id.leader_id));
            self.entries.kept.push_back(entry);
        }
        fits
    }

    /// The last entry of the first hole, if entries that had been synced are certainly gone. A torn
    /// tail does not count.
    pub fn missing(&self) -> Option<LogId> {
        self.runs[self.hole?].previous
    }

    /// The id of the entry at a log position, if the log has it and a state with these timelines
    /// has yet to apply it.
    pub fn unapplied(&self, seen: LogPosition, timeline_ids: &TimelineHistory) -> Option<LogId> {
        let position = |index| self.entries.position(index);
        let first = position(self.applied.next_index());
        let ahead =
            self.entries.kept.range(first..position(seen.snapshot.0.saturating_add(1)).max(first));
        let id = ahead.clone().next_back()?.log_id;
        let timeline_id_begun = |entry: &LogEntry| {
            let EntryPayload::Normal(commands) = &entry.payload else { return None };
            match frame::decode::<Vec<Command>>(&commands.0).ok()?.first()? {
                Command::TimelineId(timeline_id) => Some(*timeline_id),
                _ => None,
            }
        };
        let timeline_id =
            ahead.rev().find_map(timeline_id_begun).unwrap_or(timeline_ids.newest().timeline_id);
        (id.index == seen.snapshot.0 && timeline_id == seen.timeline_id).then_some(id)
    }

    /// Whether anything lies before the first hole.
    pub fn has_a_beginning(&self) -> bool {
        self.entries.last().is_some()
    }

    /// Where the log would end without its holes.
    pub fn true_end(&self) -> Option<LogId> {
        self.runs.last()?.last()
    }

    /// The same with entries that end in the [missing](Self::missing) one.
    pub fn filled(&self, run: Run) -> Self {
        let mut runs = self.runs.clone();
        runs.insert(self.hole.unwrap_or(runs.len()), run);
        Self::of(runs, self.ballot, self.applied)
    }

    /// The entries that lead up to this one, on whichever side of a hole it lies.
    pub fn recall(&self, last: LogId) -> Option<Run> {
        let mut all = BTreeMap::new();
        for run in &self.runs {
            let mut previous = run.previous;
            all.extend(run.entries.iter().map(|it| (it.log_id, (previous.replace(it.log_id), it))));
        }
        Run::ending_in(last, |id| all.get(&id).copied())
    }

    /// The entries before the first hole.
    pub fn kept(&self) -> Vec<LogEntry> {
        self.entries.as_run().entries
    }

    /// The log that some runs make, in the order in which they were written.
    pub fn of(runs: Vec<Run>, ballot: Option<Ballot>, applied: Option<LogId>) -> Self {
        let (mut entries, mut hole) = (Entries::default(), None);
        for (position, Run { previous, entries: more }) in runs.iter().cloned().enumerate() {
            if entries.holds(previous) {
                entries.truncate_after(previous);
                entries.kept.extend(more);
            } else if previous.next_index() <= applied.next_index() {
                // A gap that the state already covers does no harm.
                entries = Entries { purged: previous, kept: more.into() };
            } else {
                hole.get_or_insert(position);
                continue;
            }
            hole = None;
        }
        if !entries.holds(applied) {
            entries = Entries { purged: applied, kept: VecDeque::new() };
        }
        let ballot = ballot.max(entries.last().map(|id| id.leader_id));
        Self { entries, ballot, runs, applied, hole }
    }
}
