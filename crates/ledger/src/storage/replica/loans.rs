//! Lends the files of a checkpoint to another replica, and takes in those that another lends. Every call may block.
//!
//! They are the head, the index and the runs of its directories, so the borrower has nothing to sort, compact or rebuild.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::File;
use tallyfold_model::{Error, Result, Version};

use super::{Head, RUNS_SUFFIX, Replica, View};
use crate::storage::{frame, index::IndexFiles};

const CHUNK_BYTES: u64 = 1 << 20;
/// The name of the head among a loan's files.
const HEAD: &str = "-head";

/// What a borrower is told.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loan {
    pub id: u64,
    /// From version 13 on this is empty and the head is one of the files, since nothing bounds its size.
    head: Head,
    /// What follows the index's path in that of each file, and its length.
    files: Vec<(String, u64)>,
}

/// A part of one of a loan's files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chunk {
    file: usize,
    offset: u64,
}

impl Chunk {
    fn length(self, file_length: u64) -> usize {
        file_length.saturating_sub(self.offset).min(CHUNK_BYTES) as usize
    }

    fn next(self, file_length: u64) -> Self {
        match self.offset + CHUNK_BYTES {
            offset if offset < file_length => Self { offset, ..self },
            _ => Self { file: self.file + 1, offset: 0 },
        }
    }
}

/// What a lender keeps.
pub(super) struct Lent {
    files: Vec<(Contents, u64)>,
    _index: IndexFiles,
    was_read: AtomicBool,
}

enum Contents {
    InMemory(Bytes),
    Open(Arc<dyn File>),
    /// An index may have more tables than a process may have open.
    At(String),
}

impl Replica {
    /// Makes the `current` view a checkpoint, and keeps its files until the loan ends.
    pub(crate) fn lend(&self, current: impl Fn() -> Result<Arc<View>>) -> Result<Loan> {
        let (saved, _) = &mut *self.saved.lock();
        let view = current()?;
        if view.head.snapshot() < *saved {
            return Err(Error::unavailable("this replica is switching to another state"));
        }
        self.save(&view, saved)?;
        let (path, index) = (self.index_path(view.generation), view.index.files()?);
        let mut files = Vec::new();
        for (name, bytes) in &index.changing {
            files.push((name.clone(), Contents::InMemory(bytes.clone()), bytes.len() as u64));
        }
        for name in &index.lasting {
            let path = format!("{path}{name}");
            let length = self.host.open(&path)?.size()?;
            files.push((name.clone(), Contents::At(path), length));
        }
        // The borrower passes over a run that is lacking or half written.
        for name in self.host.list(&format!("{path}{RUNS_SUFFIX}"))? {
            let name = format!("{RUNS_SUFFIX}/{name}");
            if let Ok(file) = self.host.open(&format!("{path}{name}")) {
                files.push((name, Contents::Open(file.clone()), file.size()?));
            }
        }
        let mut head = view.head.clone();
        if head.state.membership.version.has(Version::V13) {
            let file = self.host.open(&self.head_paths()[0])?;
            files.push((HEAD.into(), Contents::Open(file.clone()), file.size()?));
            head = Head::default();
        }
        let each = files.into_iter().map(|(name, it, length)| ((name, length), (it, length)));
        let (id, (listed, files)) = (self.host.random(), each.unzip());
        let lent = Lent { files, _index: index, was_read: false.into() };
        self.lent.lock().insert(id, Arc::new(lent));
        Ok(Loan { id, head, files: listed })
    }

    pub(crate) fn read_lent(&self, loan: u64, chunk: Chunk) -> Result<Bytes> {
        let ended = || Error::unavailable("that loan has ended");
        let lent = self.lent.lock().get(&loan).cloned().ok_or_else(ended)?;
        lent.was_read.store(true, Relaxed);
        let (contents, length) = lent.files.get(chunk.file).ok_or_else(ended)?;
        let (offset, length) = (chunk.offset.min(*length), chunk.length(*length));
        Ok(match contents {
            Contents::InMemory(bytes) => bytes.slice(offset as usize..offset as usize + length),
            Contents::Open(file) => file.read_at(offset, length)?,
            Contents::At(path) => self.host.open(path)?.read_at(offset, length)?,
        })
    }

    pub(crate) fn end_loan(&self, loan: u64) {
        let _ended = self.lent.lock().remove(&loan);
    }

    /// Ends a loan unless it has been read since the last call, and says whether it is over.
    pub(crate) fn end_loan_if_idle(&self, loan: u64) -> bool {
        let is_idle =
            self.lent.lock().get(&loan).is_none_or(|it| !it.was_read.swap(false, Relaxed));
        is_idle.then(|| self.end_loan(loan)).is_some()
    }
}

/// A loan's files, on their way into a new index.
pub(crate) struct Download {
    replica: Arc<Replica>,
    loan: Loan,
    generation: u64,
    next: Chunk,
    file: Option<Arc<dyn File>>,
}

impl Download {
    pub fn new(replica: Arc<Replica>, loan: Loan) -> Result<Self> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "/-".contains(it);
        if !loan.files.iter().all(|(name, _)| name.chars().all(is_plain)) {
            return Err(Error::unavailable("a lent file lies outside its index"));
        }
        let (generation, next) = (replica.host.random(), Chunk { file: 0, offset: 0 });
        Ok(Self { replica, loan, generation, next, file: None })
    }

    pub fn loan(&self) -> u64 {
        self.loan.id
    }

    pub fn bytes(&self) -> u64 {
        self.loan.files.iter().map(|(_, length)| *length).fold(0, u64::saturating_add)
    }

    /// The chunks that are yet to be written, in order.
    pub fn lacking(&self) -> impl Iterator<Item = Chunk> + Send + use<> {
        let lengths = Vec::from_iter(self.loan.files.iter().map(|(_, length)| *length));
        let mut next = self.next;
        std::iter::from_fn(move || {
            let later = next.next(*lengths.get(next.file)?);
            Some(std::mem::replace(&mut next, later))
        })
    }

    /// Writes the first of those.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let (chunk, (name, length)) = (self.next, &self.loan.files[self.next.file]);
        if bytes.len() != chunk.length(*length) {
            return Err(Error::unavailable("a lent file has come cut short"));
        }
        let create = || self.replica.host.create(&self.path_of(name));
        let file = self.file.clone().filter(|_| chunk.offset > 0).map_or_else(create, Ok)?;
        file.write_at(chunk.offset, bytes)?;
        self.next = chunk.next(*length);
        if self.next.offset == 0 {
            file.sync()?;
        }
        self.file = Some(file);
        Ok(())
    }

    /// The view that the files make, once all have been written. It reads them all, and fails if any is damaged.
    pub fn open(mut self) -> Result<View> {
        if self.loan.files.iter().any(|(name, _)| name == HEAD) {
            let (host, path) = (&self.replica.host, self.path_of(HEAD));
            let saved: Option<(u64, Head)> = frame::load(host, &path)?;
            (_, self.loan.head) = saved.ok_or_else(|| Error::corrupt("a lent head is damaged"))?;
            host.remove(&path)?;
        }
        let paths = Vec::from_iter(self.loan.files.iter().map(|(name, _)| self.path_of(name)));
        let folders = paths.iter().filter_map(|path| Some(path.rsplit_once('/')?.0));
        BTreeSet::from_iter(folders)
            .into_iter()
            .try_for_each(|it| self.replica.host.sync_folder(it))?;
        let view = self.replica.open_view((self.generation, self.loan.head))?;
        view.index.check()?;
        let fits = view.index.fits(view.head.snapshot())?;
        fits.then_some(view).ok_or_else(|| Error::corrupt("a lent index is not that of its head"))
    }

    fn path_of(&self, name: &str) -> String {
        format!("{}{name}", self.replica.index_path(self.generation))
    }
}
