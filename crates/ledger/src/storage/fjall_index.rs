//! The index of a real node, in fjall.

use std::{io, ops::Range, panic::catch_unwind, path::Path};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tallyfold_model::{Code, Error, Result};

use super::{Index, Pair, Pairs};

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows. A restart replays the journal.
const JOURNAL_BYTES: u64 = 64 << 20;

pub(super) struct FjallIndex {
    database: Database,
    keyspace: Keyspace,
}

impl FjallIndex {
    pub fn open(folder: &Path) -> Result<Self> {
        let open = || {
            let database = Database::builder(folder)
                .cache_size(CACHE_BYTES)
                .max_journaling_size(JOURNAL_BYTES)
                .worker_threads(2)
                .open()?;
            let options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
            Ok(Self { keyspace: database.keyspace("batches", options)?, database })
        };
        // Some damage makes fjall's recovery panic, and no damage may keep a node from starting.
        let opened =
            catch_unwind(open).map_err(|_| Error::corrupt("the ledger's index is damaged"));
        opened?.map_err(blame)
    }
}

/// Tells a disk that fails for now from files that will never be right again.
fn blame(error: fjall::Error) -> Error {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    let first: &dyn std::error::Error = &error;
    let mut causes = std::iter::successors(Some(first), |cause| cause.source());
    let passing = match causes.find_map(|cause| cause.downcast_ref::<io::Error>()) {
        Some(io) => !matches!(io.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof),
        None => matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    };
    Error::new(if passing { Code::Disk } else { Code::Corrupt }, error.to_string())
        .at("the ledger's index")
}

impl Index for FjallIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.keyspace.get(key).map_err(blame)?.map(Bytes::from_owner))
    }

    fn range(&self, keys: Range<Bytes>) -> Pairs {
        Box::new(self.keyspace.range(keys).map(|pair| {
            let (key, value) = pair.into_inner().map_err(blame)?;
            Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
        }))
    }

    fn insert(&self, pairs: Vec<Pair>) -> Result<()> {
        let mut batch = self.database.batch();
        pairs.iter().for_each(|(key, value)| batch.insert(&self.keyspace, &key[..], &value[..]));
        batch.commit().map_err(blame)
    }

    fn remove(&self, keys: Vec<Bytes>) -> Result<()> {
        let mut batch = self.database.batch();
        keys.iter().for_each(|key| batch.remove(&self.keyspace, &key[..]));
        batch.commit().map_err(blame)
    }

    fn sync(&self) -> Result<()> {
        self.database.persist(PersistMode::SyncAll).map_err(blame)
    }
}
