//! What all the parts of a shard have in common: its folder, its [`ShardState`], and the signals by
//! which they wake each other. It knows none of those parts. Its methods that touch the disk block.

use std::{
    io::ErrorKind,
    sync::{Arc, OnceLock},
};

use tallyfold_codec::{BatchRows, Layout, Reader};
use tallyfold_host::{
    Host, Watchdog,
    lock::{Mutex, RwLock},
};
use tallyfold_model::{Code, Error, Result, Shard, Snapshot, Table, VersionRange};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    batch::Batch,
    batch_copy::{BatchCopy, are_right},
    cache::Cache,
    context::{StoreContext, unheard},
    key::KeyColumns,
    old_keys::OldKeys,
    resolver::Expected,
    series_table::{ProofStatus, SeriesTable},
    shard_state::ShardState,
    summaries::Summaries,
    superseded::{Progress, Superseded},
};

/// Batches that take more memory than this are decoded one at a time, since no scan has space for
/// them.
const SMALL_BYTES: usize = 8 << 20;

pub struct Folder {
    pub context: Arc<StoreContext>,
    pub shard: Shard,
    /// Where new files are made.
    pub path: String,
    /// Other folders of the shard that the start has found, whose files count like any others.
    pub former_paths: Vec<String>,
    /// Never held through I/O.
    pub shard_state: Mutex<ShardState>,
    /// Wakes the readers that wait for entries or copies.
    pub advanced: Notify,
    pub may_need_maintenance: Notify,
    pub removed: CancellationToken,
    pub summaries: Summaries,
    pub superseded: Superseded,
    /// Never held through I/O, nor together with the shard's state.
    pub series: Arc<RwLock<SeriesTable>>,
    pub proof: Mutex<ProofStatus>,
    pub expected: Expected,
    pub old_keys: Mutex<OldKeys>,
    key_columns: OnceLock<Option<Arc<KeyColumns>>>,
}

impl Folder {
    pub fn new(
        context: Arc<StoreContext>,
        shard: Shard,
        path: String,
        former_paths: Vec<String>,
    ) -> Self {
        let removed = CancellationToken::new();
        Self {
            summaries: Summaries::new(context.host.clone(), path.clone(), removed.clone()),
            superseded: Superseded::new(context.clone(), shard, &path, removed.clone()),
            series: Arc::new(SeriesTable::new(context.series_tables.clone()).into()),
            proof: Mutex::default(),
            expected: Expected::default(),
            old_keys: Mutex::default(),
            key_columns: OnceLock::new(),
            context,
            shard,
            path,
            former_paths,
            shard_state: Mutex::default(),
            advanced: Notify::new(),
            may_need_maintenance: Notify::new(),
            removed,
        }
    }

    /// A watchdog for one of the shard's tasks.
    pub fn watchdog(&self, effect: &'static str) -> Watchdog {
        self.context.host.watchdog(effect, Some(self.shard.table.0))
    }

    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.former_paths.iter().chain([&self.path])
    }

    fn listable_paths(&self) -> impl Iterator<Item = &String> {
        self.paths().filter(|&path| !self.shard_state.lock().quarantine.folders.contains(path))
    }

    /// The paths of all the shard's files, apart from those in quarantined folders.
    pub fn files(&self) -> Result<Vec<String>> {
        let mut files = Vec::new();
        for folder in self.listable_paths() {
            files.extend(files_in(&self.context.host, folder)?);
        }
        Ok(files)
    }

    pub fn delete(&self, path: &str) -> Result<()> {
        unless_gone(self.context.host.remove(path))
    }

    pub fn sync_names(&self) -> Result<()> {
        self.listable_paths().try_for_each(|path| unless_gone(self.context.host.sync_folder(path)))
    }

    pub fn table(&self) -> Result<Arc<Table>> {
        self.context.tables.get().and_then(|tables| tables(self.shard.table)).ok_or_else(unheard)
    }

    /// How the shard's new blocks are laid out.
    pub fn layout(&self) -> Result<Layout> {
        let version = self.context.version.get().map_or(VersionRange::SUPPORTED.newest, |it| it());
        Ok(Layout::of(&self.table()?.spec, self.context.config.tile_rows, version))
    }

    /// The columns of the table's primary key, which never changes. It fails if there is no telling yet.
    pub fn key_columns(&self) -> Result<Option<&Arc<KeyColumns>>> {
        if self.key_columns.get().is_none() {
            let table = self.table()?;
            self.key_columns.get_or_init(|| KeyColumns::of(&table.spec).map(Arc::new));
        }
        Ok(self.key_columns.get().and_then(Option::as_ref))
    }

    /// How far the superseded list has come, unless it must begin again. Snapshots in which nothing has
    /// happened to the shard are passed here and now.
    pub fn resolved(&self, state: &ShardState) -> Option<Progress> {
        let followed = state.followed();
        let last_event = state.changed(followed).max(state.removals.last_through(followed));
        self.superseded.advance(|progress| {
            if state.is_fed && last_event <= progress.through {
                progress.through = progress.through.max(followed);
            }
        });
        self.superseded
            .progress()
            .filter(|it| it.generation.last_loss == state.generation().last_loss)
    }

    /// Whether a copy of a batch matches its digest. It fails if there is no telling yet.
    pub fn is_right(&self, batch: &Batch, copy: &BatchCopy) -> Result<bool> {
        let table = self.table()?;
        let verify = |reader| {
            are_right(&table, batch.id.digest, copy.trimmed.as_ref(), &BatchRows::Copy(reader))
        };
        let small = Reader::with_limit(&copy.bytes, SMALL_BYTES / table.spec.columns.len().max(1));
        let verified = verify(small).or_else(|_| {
            let _permit = self.context.verifying.lock();
            verify(Reader::new(&copy.bytes))
        });
        match verified {
            Err(error) if error.code == Code::Corrupt => Ok(false),
            // The table may have columns of which this incarnation has yet to hear.
            Ok(false) if !self.shard_state.lock().is_fed => Err(unheard()),
            verified => verified,
        }
    }

    /// Has all that was worked out from the shard's rows begin again from nothing, here and, once
    /// the ledger has [heard](crate::Store::uncorrected), on every other node.
    pub fn discard_summaries(&self) -> Result<()> {
        let StoreContext { cache, losers, patches, runs, pages, guides, .. } = &*self.context;
        [cache, losers, patches, runs, pages, guides].into_iter().for_each(Cache::clear);
        let discarded = self.summaries.discard();
        self.context.damage_found.notify_one();
        discarded
    }

    /// Notes some damage in the shard's state, and sets off its repair.
    pub fn report(&self, path: &str, note: impl FnOnce(&mut ShardState)) {
        if !self.removed.is_cancelled() {
            tracing::warn!(path, "a file is damaged, unreadable or gone");
            note(&mut self.shard_state.lock());
            self.context.damage_found.notify_one();
            self.may_need_maintenance.notify_one();
        }
    }

    pub fn overtaken(&self) -> Error {
        Error::unavailable(format!("{} has changed under this read", self.shard))
    }

    pub fn damaged(&self) -> Error {
        Error::corrupt(format!("this node's copy of {} is damaged and awaits repair", self.shard))
    }
}

/// The paths of the files in one folder.
pub fn files_in(host: &Host, folder: &str) -> Result<Vec<String>> {
    let names = host.list(folder).map_err(|it| Error::from(it).at(folder))?;
    Ok(names.iter().map(|name| format!("{folder}/{name}")).collect())
}

pub fn unless_gone(outcome: std::io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// The snapshot that follows a prefix at the end of a file's name.
pub fn snapshot_in_name(path: &str, prefix: &str) -> Option<Snapshot> {
    path.rsplit_once(prefix)?.1.parse().ok().map(Snapshot)
}
