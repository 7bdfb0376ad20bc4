//! Keeps the descriptors of the logs of all shards within a limit.
//!
//! Each shard has a log, and a node may have more shards than it may have open files. So the files that
//! were opened longest ago are closed, and are opened again by their paths when they are next used.
//! All that is here blocks.

use std::{
    collections::VecDeque,
    io::{Error, Result},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use tallyfold_host::{File, Host, lock::Mutex};

pub struct OpenFiles {
    host: Host,
    limit: usize,
    /// In the order of their opening. Some may have been dropped since.
    open: Mutex<VecDeque<Weak<PooledFile>>>,
}

impl OpenFiles {
    pub fn new(host: Host, limit: usize) -> Arc<Self> {
        Arc::new(Self { host, limit, open: Mutex::default() })
    }

    /// Takes over a file that has just been opened by this path.
    pub fn adopt(self: &Arc<Self>, path: &str, file: Arc<dyn File>) -> Arc<PooledFile> {
        let pooled = Arc::new_cyclic(|this| PooledFile {
            this: this.clone(),
            pool: self.clone(),
            path: path.into(),
            state: Mutex::new(State { file: Some(file), ..State::default() }),
        });
        self.note_opened(Arc::downgrade(&pooled));
        pooled
    }

    fn note_opened(&self, file: Weak<PooledFile>) {
        let mut open = self.open.lock();
        if open.len() >= open.capacity().min(self.limit) {
            open.retain(|file| file.strong_count() > 0);
        }
        let excess = (open.len() + 1).saturating_sub(self.limit.max(1));
        let mut oldest = Vec::from_iter(open.drain(..excess));
        open.push_back(file);
        drop(open);
        oldest.retain(|file| file.upgrade().is_some_and(|file| !file.close()));
        self.open.lock().extend(oldest);
    }
}

/// A file that may be closed between two uses.
pub struct PooledFile {
    this: Weak<Self>,
    pool: Arc<OpenFiles>,
    path: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    file: Option<Arc<dyn File>>,
    stays_open: bool,
    has_unsynced_writes: bool,
    /// Whether the sync before a closing has failed. A new descriptor would not report that.
    has_lost_writes: bool,
}

impl PooledFile {
    /// Lets those who hold it read it even after its name has been removed.
    pub fn keep_open(&self) {
        self.state.lock().stays_open = true;
        // A file that does not open now could not have been read before either.
        drop(self.opened());
    }

    /// Says whether it is closed now, which it is not while it is in use.
    fn close(&self) -> bool {
        let mut state = self.state.lock();
        let stays_open = state.stays_open;
        if let Some(file) = state.file.take_if(|it| !stays_open && Arc::strong_count(it) == 1)
            && std::mem::take(&mut state.has_unsynced_writes)
        {
            state.has_lost_writes |= file.sync().is_err();
        }
        state.file.is_none()
    }

    fn opened(&self) -> Result<Arc<dyn File>> {
        let mut state = self.state.lock();
        if let Some(file) = &state.file {
            return Ok(file.clone());
        }
        let file = state.file.insert(self.pool.host.open(&self.path)?).clone();
        drop(state);
        self.pool.note_opened(self.this.clone());
        Ok(file)
    }
}

impl File for PooledFile {
    fn size(&self) -> Result<u64> {
        self.opened()?.size()
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.opened()?.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = self.opened()?;
        self.state.lock().has_unsynced_writes = true;
        file.write_at(offset, bytes)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.opened()?.truncate(length)
    }

    fn sync(&self) -> Result<()> {
        let file = self.opened()?;
        let mut state = self.state.lock();
        if state.has_lost_writes {
            return Err(Error::other("an earlier sync has failed"));
        }
        state.has_unsynced_writes = false;
        drop(state);
        file.sync()
    }
}
