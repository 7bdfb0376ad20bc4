//! The little that the ledger asks of an ordered store of keys and values. Every call may block.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{fjall_index::FjallIndex, plain_index::PlainIndex};
use crate::Storage;

pub(crate) type Pair = (Bytes, Bytes);
pub(crate) type Pairs = Box<dyn DoubleEndedIterator<Item = Result<Pair>> + Send>;

pub(crate) trait Index: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;
    /// The pairs in a range, as they are now, whatever is written later.
    fn range(&self, keys: Range<Bytes>) -> Pairs;
    fn insert(&self, pairs: Vec<Pair>) -> Result<()>;
    fn remove(&self, keys: Vec<Bytes>) -> Result<()>;
    /// Makes all earlier writes durable.
    fn sync(&self) -> Result<()>;
}

/// Opens the index at `path`, or makes an empty one.
pub(super) fn open(storage: &Storage, host: &Host, path: String) -> Result<Arc<dyn Index>> {
    Ok(match storage {
        Storage::Fjall(root) => Arc::new(FjallIndex::open(&root.join(path))?),
        Storage::Plain => Arc::new(PlainIndex::open(host.clone(), path)?),
    })
}
