//! Raft's log and ballot.
//!
//! All of the log that is not purged is in memory, so the files are read only at a start, and to
//! check them. One task writes them: whatever arrives during one sync goes into the next.
//!
//! Raft counts its writes as one sequence: once a vote is saved, it takes every earlier append for
//! synced, and acknowledges it. The ballot has a file of its own, so a vote first waits for that task.

use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    sync::Arc,
    time::Duration,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::Result;
use tokio::{
    sync::{Mutex as AsyncMutex, mpsc, oneshot, watch},
    time::Instant,
};

use super::{
    Salvage, Watchdog, frame,
    salvage::{Entries, Run},
    segments::{Segment, Segments},
};
use crate::consensus::{Ballot, LogEntry, LogId, Types, Vote};

const QUEUED_WRITES: usize = 256;
/// Each election in a row that fails gives the next this much longer.
const BACKOFF: Duration = Duration::from_millis(500);
const MOST_BACKOFFS: u32 = 6;
/// The most commands that one message to a follower carries, unless a single entry is larger.
pub(super) const MESSAGE_BYTES: usize = 256 << 10;

/// A handle on the log. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Log {
    host: Host,
    /// Held while the file is written or checked.
    vote_path: Arc<AsyncMutex<String>>,
    pub watchdog: Watchdog,
    memory: Arc<Mutex<Memory>>,
    election: Arc<Mutex<Election>>,
    writes: mpsc::Sender<Write>,
    /// The last entry that was synced.
    synced: watch::Receiver<Option<LogId>>,
}

struct Memory {
    /// Synced or not.
    entries: Entries,
    /// Its ballot is on disk.
    vote: Option<Vote>,
    /// No file has an entry before this index.
    first_on_disk: u64,
}

/// The election that this replica last voted in.
#[derive(Default)]
struct Election {
    /// Until when it is left to run its course.
    until: Option<Instant>,
    /// How many terms in a row have begun without giving a leader.
    terms: u32,
}

enum Write {
    Append(Run, IOFlushed<Types>),
    Purge(u64),
    /// Leaves no purged entry on the disk.
    Rewrite,
    /// Is answered once all earlier appends are synced.
    Barrier(oneshot::Sender<()>),
    /// Asks what the files should have.
    List(oneshot::Sender<Vec<Segment>>),
}

impl Log {
    /// Writes what was salvaged anew, in place of the old files: after a failed sync they may hold
    /// bytes that can be read and yet will never reach the disk. Blocks.
    pub fn rewrite(host: &Host, folder: &str, salvage: &Salvage) -> Result<Segments> {
        if let Some(ballot) = salvage.ballot {
            host.replace(&format!("{folder}/vote"), &frame::seal(&ballot))?;
        }
        Ok(Segments::rewrite(host, &format!("{folder}/log"), salvage.entries.as_run())?)
    }

    /// The log, and the task that writes it. That ends when the disk fails.
    pub fn open(
        host: Host,
        folder: &str,
        Salvage { entries, ballot, .. }: Salvage,
        segments: Segments,
    ) -> (Self, impl Future<Output = Result<()>> + use<>) {
        let (writes, queue) = mpsc::channel(QUEUED_WRITES);
        let (announce, synced) = watch::channel(entries.last());
        // Whoever won the ballot must verify again that it leads.
        let vote = ballot.map(|leader_id| Vote { leader_id, committed: false });
        let memory = Arc::new(Mutex::new(Memory {
            first_on_disk: entries.purged.next_index(),
            entries,
            vote,
        }));
        let vote_path = Arc::new(AsyncMutex::new(format!("{folder}/vote")));
        let watchdog = Watchdog::default();
        let writer = Writer {
            host: host.clone(),
            watchdog: watchdog.clone(),
            synced: announce,
            memory: memory.clone(),
        };
        let log =
            Self { host, vote_path, watchdog, memory, election: Arc::default(), writes, synced };
        (log, writer.run(segments, queue))
    }

    /// The highest ballot on disk.
    pub fn ballot(&self) -> Option<Ballot> {
        self.memory.lock().vote.map(|vote| vote.leader_id)
    }

    /// This replica's vote, if it is for a higher ballot than that one.
    pub fn outvotes(&self, vote: Vote) -> Option<Vote> {
        let leader_id = self.ballot().filter(|&ours| ours > vote.leader_id)?;
        Some(Vote { leader_id, committed: false })
    }

    /// Whether an election that this replica voted in may still be waiting for other disks, if they
    /// are as slow as its own, or for whatever made the last ones fail. To begin another would then
    /// mean that none ever ends.
    pub fn has_just_voted(&self) -> bool {
        self.election.lock().until.is_some_and(|until| Instant::now() < until)
    }

    /// The last entry, synced or not.
    pub fn last(&self) -> Option<LogId> {
        self.memory.lock().entries.last()
    }

    /// The last entry that is gone.
    pub fn purged(&self) -> Option<LogId> {
        self.memory.lock().entries.purged
    }

    /// The last entry that may have been acknowledged.
    pub fn last_synced(&self) -> Option<LogId> {
        self.memory.lock().entries.purged.max(*self.synced.borrow())
    }

    /// The index of the newest entry whose commands, with those of all later ones, take more than this.
    pub fn last_beyond(&self, bytes: u64) -> Option<u64> {
        let mut total = 0;
        let memory = self.memory.lock();
        let beyond = memory.entries.kept.iter().rfind(|entry| {
            total += command_bytes(entry) as u64;
            total > bytes
        });
        beyond.map(|entry| entry.log_id.index)
    }

    /// An index before which no entry is on the disk any more.
    pub fn first_on_disk(&self) -> u64 {
        self.memory.lock().first_on_disk
    }

    /// Has the files rewritten without the entries that have been purged. A purge alone leaves those
    /// that share a file with later ones.
    pub async fn erase_purged(&self) {
        let first_kept = self.memory.lock().entries.purged.next_index();
        if self.first_on_disk() < first_kept {
            // If the writer has stopped, so does this incarnation.
            let _ = self.enqueue(Write::Rewrite).await;
        }
    }

    /// Waits until the log on disk is at least as good as one that ends in `id`.
    pub async fn synced(&self, id: Option<LogId>) {
        let purged = self.memory.lock().entries.purged;
        if id > purged && self.synced.clone().wait_for(|synced| *synced >= id).await.is_err() {
            std::future::pending().await
        }
    }

    /// The entries that lead up to this one, if it is here.
    pub fn recall(&self, last: LogId) -> Option<Run> {
        let entries = &self.memory.lock().entries;
        Run::ending_in(last, |id| entries.with_previous(id))
    }

    /// Reads the files, and has any that has rotted written again from memory.
    pub async fn scrub(&self) -> io::Result<()> {
        for segment in self.segments().await? {
            let (host, path) = (self.host.clone(), segment.path.clone());
            // It may have been purged meanwhile.
            if !self.host.io(move || segment.is_intact(&host)).await
                && self.segments().await?.iter().any(|segment| segment.path == path)
            {
                tracing::warn!(path, "a file of the ledger is damaged, and is written again");
                self.enqueue(Write::Rewrite).await?;
                break;
            }
        }
        let path = self.vote_path.lock().await;
        let Some(ballot) = self.ballot() else { return Ok(()) };
        let (host, path_now) = (self.host.clone(), path.clone());
        let mend = move || match frame::load(&host, &path_now) == Ok(Some(ballot)) {
            true => Ok(()),
            false => host.replace(&path_now, &frame::seal(&ballot)),
        };
        self.watchdog.watch(self.host.io(mend)).await
    }

    async fn segments(&self) -> io::Result<Vec<Segment>> {
        let (reply, listed) = oneshot::channel();
        self.enqueue(Write::List(reply)).await?;
        listed.await.map_err(io::Error::other)
    }

    /// Returns once all that has been appended is synced, and fails if it never will be.
    async fn drain(&self) -> io::Result<()> {
        let (barrier, passed) = oneshot::channel();
        self.enqueue(Write::Barrier(barrier)).await?;
        passed.await.map_err(|_| cannot_write())
    }

    async fn enqueue(&self, write: Write) -> io::Result<()> {
        self.writes.send(write).await.map_err(|_| cannot_write())
    }
}

fn cannot_write() -> io::Error {
    io::Error::other("the log cannot be written")
}

pub(super) fn command_bytes(entry: &LogEntry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(commands) => commands.0.len(),
        _ => 0,
    }
}

/// The task that writes the files.
struct Writer {
    host: Host,
    watchdog: Watchdog,
    synced: watch::Sender<Option<LogId>>,
    memory: Arc<Mutex<Memory>>,
}

impl Writer {
    async fn run(self, mut segments: Segments, mut queue: mpsc::Receiver<Write>) -> Result<()> {
        let Self { host, watchdog, synced, memory } = self;
        let mut writes = Vec::new();
        while queue.recv_many(&mut writes, QUEUED_WRITES).await > 0 {
            let (mut runs, mut callbacks, mut purge_below) = (Vec::new(), Vec::new(), 0);
            let (mut barriers, mut must_rewrite) = (Vec::new(), false);
            for write in writes.drain(..) {
                match write {
                    Write::Append(run, callback) => {
                        runs.push(run);
                        callbacks.push(callback);
                    }
                    Write::Purge(below) => purge_below = below,
                    Write::Rewrite => must_rewrite = true,
                    Write::Barrier(barrier) => barriers.push(barrier),
                    Write::List(reply) => drop(reply.send(segments.all())),
                }
            }
            let last = runs.iter().flat_map(|run| &run.entries).next_back().map(|e| e.log_id);
            // A barrier alone must not cost an election a turn at a slow disk.
            if !runs.is_empty() || purge_below > 0 {
                let work = move || {
                    segments.append(&runs)?;
                    segments.purge(purge_below).map(|()| segments)
                };
                segments = watchdog.watch(host.io(work)).await?;
            }
            synced.send_modify(|synced| *synced = last.or(*synced));
            callbacks.into_iter().for_each(|callback| callback.io_completed(Ok(())));
            barriers.into_iter().for_each(|barrier| _ = barrier.send(()));
            if must_rewrite {
                // Entries whose appends are still in the queue are written once more later, which
                // changes nothing.
                let run = memory.lock().entries.as_run();
                let first = run.previous.next_index();
                segments = watchdog.watch(host.io(move || segments.rewritten(run))).await?;
                memory.lock().first_on_disk = first;
            }
        }
        Ok(())
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        let entries = &self.memory.lock().entries;
        let first = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let from_first = entries.kept.range(entries.position(first)..);
        Ok(from_first.take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let fits = bytes < MESSAGE_BYTES;
            bytes += command_bytes(entry);
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.memory.lock().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let entries = &self.memory.lock().entries;
        Ok(LogState { last_purged_log_id: entries.purged, last_log_id: entries.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // Even a vote that changes no file tells Raft that all before it is on the disk.
        self.drain().await?;
        // It is held until the memory has the ballot too, or a check would write the last one again.
        let mut _file = None;
        if self.ballot() != Some(vote.leader_id) {
            let path = _file.insert(self.vote_path.lock().await).clone();
            let host = self.host.clone();
            let (bytes, start) = (frame::seal(&vote.leader_id), Instant::now());
            self.watchdog.watch(self.host.io(move || host.replace(&path, &bytes))).await?;
            let is_new_term = self.ballot().is_none_or(|old| old.term < vote.leader_id.term);
            let mut election = self.election.lock();
            election.terms = election.terms.saturating_add(is_new_term.into());
            let backoff = BACKOFF * election.terms.saturating_sub(1).min(MOST_BACKOFFS);
            election.until = Some(Instant::now() + backoff + 3 * start.elapsed());
        }
        if vote.committed {
            *self.election.lock() = Election::default();
        }
        self.memory.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry, IntoIter: Send> + Send,
    {
        let run = Run { previous: self.last(), entries: entries.into_iter().collect() };
        self.memory.lock().entries.kept.extend(run.entries.iter().cloned());
        self.enqueue(Write::Append(run, callback)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.memory.lock().entries.truncate_after(last);
        Ok(())
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        {
            let entries = &mut self.memory.lock().entries;
            entries.kept.drain(..entries.position(through.index + 1));
            entries.purged = Some(through);
        }
        self.enqueue(Write::Purge(through.index + 1)).await
    }
}
