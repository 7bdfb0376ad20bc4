//! The index of a simulated node: a map that reaches the disk only when it is synced.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, Result};

use super::{
    Index, IndexFiles, Pairs, Writes,
    frame::{self, Salt},
};

pub(super) struct PlainIndex {
    host: Host,
    path: String,
    pairs: Mutex<BTreeMap<Bytes, Bytes>>,
}

impl PlainIndex {
    pub fn open(host: Host, path: String) -> Result<Self> {
        let pairs = Mutex::new(frame::load(&host, &path)?.unwrap_or_default());
        Ok(Self { host, path, pairs })
    }
}

impl Index for PlainIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.pairs.lock().get(key).cloned())
    }

    fn range(&self, keys: Range<Bytes>) -> Pairs {
        let copy = |(key, value): (&Bytes, &Bytes)| Ok((key.clone(), value.clone()));
        Box::new(self.pairs.lock().range(keys).map(copy).collect::<Vec<_>>().into_iter())
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let mut pairs = self.pairs.lock();
        for (key, value) in writes {
            match value {
                Some(value) => pairs.insert(key, value),
                None => pairs.remove(&key),
            };
        }
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        self.host.open(&self.path).and_then(|file| file.size()).unwrap_or(0)
    }

    fn check(&self) -> Result<()> {
        let file = frame::read(&self.host, &self.path)?;
        let body = frame::first_body(&file, Salt::default())?;
        body.map(drop).ok_or_else(|| Error::corrupt("the ledger's index is damaged"))
    }

    fn files(&self) -> Result<IndexFiles> {
        let changing = vec![(String::new(), self.host.read(&self.path)?)];
        Ok(IndexFiles { changing, lasting: Vec::new(), _hold: Box::new(()) })
    }

    fn purge(&self) -> Result<()> {
        self.sync()
    }

    fn sync(&self) -> Result<()> {
        Ok(self.host.replace(&self.path, &frame::seal(&*self.pairs.lock()))?)
    }
}
