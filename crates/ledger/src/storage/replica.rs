//! The applied state, in memory and on disk. Every call here may block.
//!
//! Applying the log makes a new [`View`] and leaves the old one as it was, so readers take no lock
//! and never wait for the disk's writes.

mod loans;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use openraft::EntryPayload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{Code, PartitionId, Result, Snapshot, Version, encoding::positional_bytes};

pub(crate) use self::loans::{Chunk, Download, Loan};
use super::{
    Index, decode,
    directory::{Directories, RUNS_SUFFIX},
    frame::{self, Salt},
    index,
    outlines::Recalled,
    records::Additions,
    spare_files,
    sweep::Sweeper,
};
use crate::{
    Storage,
    consensus::{Answers, LogEntry, LogId, Membership},
    rules::{Command, State},
};

/// The commands of about 15,000 batches. Raft checkpoints by the number of entries, and under load an
/// entry holds so many batches that a restart would take seconds to apply them all again.
const MOST_REPLAY_BYTES: u64 = 1 << 20;
/// The log before a checkpoint is deleted, so nothing else could make up for a flipped bit in it.
const HEAD_COPY: &str = "spare-head";

/// The state, and the place in the log at which it stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub applied: Option<LogId>,
    pub membership: Arc<Membership>,
    pub state: State,
}

impl Head {
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.applied.map_or(0, |id| id.index))
    }
}

/// The whole ledger as of one snapshot.
#[derive(Clone)]
pub struct View {
    pub head: Head,
    pub index: Arc<dyn Index>,
    pub(super) directories: Arc<Directories>,
    pub(crate) recalled: Recalled,
    /// Names the index on disk.
    pub(super) generation: u64,
    /// The size of the commands that have been applied since it was loaded or made.
    applied_bytes: u64,
}

impl View {
    /// The view after some more of the log, each entry's answers, and the partitions that grew.
    pub fn apply(
        &self,
        entries: Vec<LogEntry>,
    ) -> Result<(Self, Vec<Answers>, BTreeSet<PartitionId>)> {
        let mut additions = Additions::to(self);
        let (view, answers) = self.after(entries, &mut additions)?;
        self.index.write(additions.writes()?)?;
        self.note_changes(std::mem::take(&mut additions.directory.recent));
        Ok((view, answers, additions.partitions()))
    }

    /// Where entries would lead that may never be committed. Nothing is written.
    pub fn foresee(&self, entries: Vec<LogEntry>) -> Result<Head> {
        Ok(self.after(entries, &mut Additions::to(self))?.0.head)
    }

    fn after(
        &self,
        entries: Vec<LogEntry>,
        additions: &mut Additions,
    ) -> Result<(Self, Vec<Answers>)> {
        let mut head = self.head.clone();
        let mut answers = Vec::new();
        let mut applied_bytes = self.applied_bytes;
        for LogEntry { log_id, payload } in entries {
            head.applied = Some(log_id);
            let commands: Vec<Command> = match payload {
                EntryPayload::Normal(commands) => {
                    applied_bytes += commands.0.len() as u64;
                    decode(&commands.0)?
                }
                EntryPayload::Blank => Vec::new(),
                EntryPayload::Membership(membership) => {
                    head.membership = Arc::new(Membership::new(head.applied, membership));
                    Vec::new()
                }
            };
            answers.push(head.state.apply_entry(Snapshot(log_id.index), commands, additions)?);
        }
        let view = Self {
            head,
            index: self.index.clone(),
            directories: self.directories.clone(),
            recalled: self.recalled.clone(),
            generation: self.generation,
            applied_bytes,
        };
        Ok((view, answers))
    }
}

/// Where views are kept between lives.
pub struct Replica {
    host: Host,
    storage: Storage,
    folder: String,
    /// The snapshot of the head on disk, which must not go back. Held through a checkpoint.
    saved: Mutex<(Snapshot, Sweeper)>,
    /// The snapshot through which all that was discarded has been deleted.
    swept: Mutex<Snapshot>,
    /// See [`Self::may_outline_through`].
    outlinable: AtomicU64,
    /// The `applied_bytes` of the view on disk.
    saved_bytes: AtomicU64,
    /// See [`crate::Config::directory_bytes`].
    directory_bytes: u64,
    lent: Mutex<BTreeMap<u64, Arc<loans::Lent>>>,
}

impl Replica {
    pub fn new(host: Host, storage: Storage, folder: String) -> Self {
        Self {
            host,
            storage,
            folder,
            saved: Mutex::default(),
            swept: Mutex::default(),
            outlinable: AtomicU64::new(0),
            saved_bytes: AtomicU64::new(0),
            directory_bytes: u64::MAX,
            lent: Mutex::default(),
        }
    }

    /// The same with a limit on the memory of a key directory.
    pub fn with_directory_bytes(self, directory_bytes: u64) -> Self {
        Self { directory_bytes, ..self }
    }

    /// The last checkpoint, if there is one and either of its copies can be read.
    pub fn load(&self) -> Result<Option<View>> {
        let (mut heads, mut failure) = (Vec::<(u64, Head)>::new(), None);
        for path in self.head_paths() {
            match frame::load(&self.host, &path) {
                Err(error) if error.code == Code::Disk => failure = Some(error),
                head => heads.extend(head?),
            }
        }
        heads.sort_by_key(|(_, head)| Reverse(head.applied));
        for head in heads {
            let opened = self.open_view(head);
            match opened.and_then(|view| Ok((view.index.fits(view.head.snapshot())?, view))) {
                Ok((true, view)) => {
                    self.saved.lock().0 = view.head.snapshot();
                    return Ok(Some(view));
                }
                Err(error) if error.code != Code::Corrupt => return Err(error),
                _ => {}
            }
        }
        failure.map_or(Ok(None), Err)
    }

    /// Gives up the checkpoint that was loaded, so that an older view may take its place.
    pub fn forget_checkpoint(&self) {
        self.saved.lock().0 = Snapshot::EMPTY;
    }

    /// Mends the index from its second copy before it is loaded, and says whether that has changed it.
    pub fn mend_index(&self) -> Result<bool> {
        let mut has_mended = false;
        for name in self.host.list(&self.folder)? {
            if let Some(index) = name.strip_suffix(spare_files::SUFFIX) {
                has_mended |= index::mend(&self.storage, &format!("{}/{index}", self.folder))?;
            }
        }
        Ok(has_mended)
    }

    fn open_view(&self, (generation, head): (u64, Head)) -> Result<View> {
        Ok(View {
            head,
            index: self.open_index(generation)?,
            directories: Arc::new(Directories::new(
                self.host.clone(),
                &self.index_path(generation),
                self.directory_bytes,
            )),
            recalled: Recalled::default(),
            generation,
            applied_bytes: 0,
        })
    }

    /// A view of nothing, with an index of its own.
    pub fn empty_view(&self) -> Result<View> {
        self.open_view((self.host.random(), Head::default()))
    }

    /// Makes a view the one that the next incarnation starts from.
    pub fn checkpoint(&self, view: &View) -> Result<()> {
        let (saved, _) = &mut *self.saved.lock();
        if view.head.snapshot() < *saved { Ok(()) } else { self.save(view, saved) }
    }

    fn save(&self, view: &View, saved: &mut Snapshot) -> Result<()> {
        debug_assert!(
            view.head.state.membership.version.has(Version::V12)
                || positional_bytes(&view.head).is_some(),
            "a rule has filled a field of version 12 before that is active"
        );
        view.index.sync_through(view.head.snapshot())?;
        let head = frame::seal(&(view.generation, &view.head));
        self.head_paths_of(view).try_for_each(|path| self.host.replace(&path, &head))?;
        *saved = view.head.snapshot();
        self.saved_bytes.store(view.applied_bytes, Relaxed);
        Ok(())
    }

    /// Makes a view a checkpoint, and then deletes some of what it has no more use for.
    pub fn sweep(&self, view: &View, detailed_batches: u64) -> Result<()> {
        self.checkpoint(view)?;
        let (saved, sweeper) = &mut *self.saved.lock();
        // A later checkpoint may be of another index, and this one deleted.
        if view.head.snapshot() < *saved {
            return Ok(());
        }
        let may_hold_garbage = self.may_hold_garbage(view);
        // No replay may begin before the changes that the pages of a key directory take in.
        if may_hold_garbage || !view.head.state.ownership.0.is_empty() {
            view.index.begin_sweep(view.head.snapshot())?;
        }
        view.tend_directories()?;
        if view.needs_purge()? {
            // A loan would keep files with the erased keys.
            self.lent.lock().clear();
            view.purge_directory()?;
        }
        if !may_hold_garbage {
            return Ok(());
        }
        let outlinable = Snapshot(self.outlinable.load(Relaxed));
        let is_done = sweeper.sweep(view, detailed_batches, outlinable)?;
        view.index.sync()?;
        if is_done && outlinable.0 == self.outlinable.load(Relaxed) {
            *self.swept.lock() = view.head.snapshot();
        }
        Ok(())
    }

    /// Reads the checkpoint and the index, and mends what a new checkpoint can. `Corrupt` if that is not all.
    pub fn scrub(&self, view: &View) -> Result<()> {
        let is_sound = |path: String| {
            let head = self.host.read(&path).unwrap_or_default();
            matches!(frame::first_body(&head, Salt::default()), Ok(Some(_)))
        };
        if self.head_paths_of(view).all(is_sound) && view.index.check().is_ok() {
            return Ok(());
        }
        // The last checkpoint may be from before version 11, and so never have had a copy.
        let [head, _] = self.head_paths();
        if !is_sound(head)
            || self
                .host
                .list(&self.folder)
                .is_ok_and(|names| names.iter().any(|it| it == HEAD_COPY))
        {
            tracing::warn!("the ledger's checkpoint is damaged, and is written again");
        }
        self.checkpoint(view)?;
        view.index.check()
    }

    /// Says that no worker needs the fingerprints of the epochs that end by a snapshot.
    pub fn may_outline_through(&self, through: Snapshot) {
        if self.outlinable.swap(through.0, Relaxed) < through.0 {
            *self.swept.lock() = Snapshot::EMPTY;
        }
    }

    /// Whether a sweep of this view would delete records, or spare a restart a long replay.
    pub fn needs_sweep(&self, view: &View) -> bool {
        let replay_bytes = view.applied_bytes.saturating_sub(self.saved_bytes.load(Relaxed));
        replay_bytes > MOST_REPLAY_BYTES
            || self.may_hold_garbage(view)
            || view.directories_need_tending()
            || view.needs_purge() != Ok(false)
    }

    /// Whether a sweep of this view would delete records.
    fn may_hold_garbage(&self, view: &View) -> bool {
        *self.swept.lock() < view.head.state.last_discard
    }

    /// Deletes every index but this view's, and a copy of the checkpoint that it has not replaced.
    pub fn keep_only(&self, view: &View) -> Result<()> {
        let _no_checkpoint_meanwhile = self.saved.lock();
        for name in self.host.list(&self.folder)? {
            let path = format!("{}/{name}", self.folder);
            let is_stale_copy = name == HEAD_COPY && !view.head.state.is_extended();
            if is_stale_copy
                || name.starts_with("index-")
                    && path.trim_end_matches(spare_files::SUFFIX).trim_end_matches(RUNS_SUFFIX)
                        != self.index_path(view.generation)
            {
                self.host.remove(&path)?;
            }
        }
        Ok(())
    }

    fn open_index(&self, generation: u64) -> Result<Arc<dyn Index>> {
        index::open(&self.storage, &self.host, self.index_path(generation))
    }

    fn index_path(&self, generation: u64) -> String {
        format!("{}/index-{generation:016x}", self.folder)
    }

    fn head_paths(&self) -> [String; 2] {
        ["head", HEAD_COPY].map(|name| format!("{}/{name}", self.folder))
    }

    /// Until version 11 a node may go back to a release that would leave erased values in the copy.
    fn head_paths_of(&self, view: &View) -> impl Iterator<Item = String> {
        self.head_paths().into_iter().take(1 + usize::from(view.head.state.is_extended()))
    }
}
