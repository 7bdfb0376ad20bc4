//! The little that the ledger asks of an ordered store of keys and values. Every call may block.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{lsm_index::LsmIndex, plain_index::PlainIndex};
use crate::Storage;

pub type Pair = (Bytes, Bytes);
pub type Pairs = Box<dyn DoubleEndedIterator<Item = Result<Pair>> + Send>;
/// The new value of each key, or `None` to delete it.
pub type Writes = BTreeMap<Bytes, Option<Bytes>>;

pub trait Index: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;
    /// The pairs in a range, as they are now, whatever is written later.
    fn range(&self, keys: Range<Bytes>) -> Pairs;
    /// Readers, and the next incarnation, see all of the writes or none.
    fn write(&self, writes: Writes) -> Result<()>;
    /// About how much it held at the last sync.
    fn size_bytes(&self) -> u64;
    /// Makes all earlier writes durable.
    fn sync(&self) -> Result<()>;
    /// Syncs, and leaves no file with a value that has been deleted or written over.
    fn purge(&self) -> Result<()>;
    /// Reads all its files, and fails unless they are as they were written.
    fn check(&self) -> Result<()>;
    /// The files from which another index would open as this one was at its last sync.
    fn files(&self) -> Result<IndexFiles>;
}

/// Files of an index, each named by what follows the index's path in its own.
pub struct IndexFiles {
    /// Those that a sync replaces, with their contents.
    pub changing: Vec<(String, Bytes)>,
    pub lasting: Vec<String>,
    /// It keeps the lasting ones from being deleted.
    pub _hold: Box<dyn Send + Sync>,
}

/// Opens the index at `path`, or makes an empty one.
pub fn open(storage: &Storage, host: &Host, path: String) -> Result<Arc<dyn Index>> {
    Ok(match storage {
        Storage::Lsm(root) => Arc::new(LsmIndex::open(&root.join(path))?),
        Storage::Plain => Arc::new(PlainIndex::open(host.clone(), path)?),
    })
}

/// Mends the files of an index that is not open, and says whether there was any that it could mend.
pub fn mend(storage: &Storage, path: &str) -> Result<bool> {
    match storage {
        Storage::Lsm(root) => LsmIndex::mend(&root.join(path)),
        Storage::Plain => Ok(false),
    }
}
