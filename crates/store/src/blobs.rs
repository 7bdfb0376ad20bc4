//! Named, checksummed files for data that can be recomputed, such as a shard's summaries.
//!
//! ```text
//! contents | crc32c of the name and the contents: u32
//! ```
//!
//! The checksum leaves the folder out, so a blob that is copied to another node is still valid
//! there. Every call blocks.

use std::{io::ErrorKind, sync::Arc};

use bytes::Bytes;
use crc32c::{crc32c, crc32c_append};
use parking_lot::RwLock;
use tallyfold_host::{Host, is_out_of_descriptors};
use tallyfold_model::{Error, Result};
use tokio_util::sync::CancellationToken;

/// The folder of blobs within a shard's.
pub const SUMMARIES: &str = "summaries";

/// A folder of blobs. Cheap to clone.
#[derive(Clone)]
pub struct Blobs {
    host: Host,
    folder: String,
    /// Cancelled when the shard that holds the folder is removed, or discards these blobs.
    removed: CancellationToken,
    /// Shared through each write. Whoever has cancelled `removed` waits for it before deleting.
    writing: Arc<RwLock<()>>,
}

impl Blobs {
    /// The name of the blob that lists the others of a checkpoint. It is written and shipped last.
    pub const MANIFEST: &str = "manifest";

    /// The blobs in a folder that belongs to no shard.
    pub fn new(host: Host, folder: String) -> Self {
        Self { host, folder, removed: CancellationToken::new(), writing: Arc::default() }
    }

    pub(crate) fn of_shard(
        host: Host,
        shard_folder: &str,
        removed: CancellationToken,
        writing: Arc<RwLock<()>>,
    ) -> Self {
        Self { host, folder: format!("{shard_folder}/{SUMMARIES}"), removed, writing }
    }

    /// Whether the shard has been removed, or has discarded these blobs. It may have others since.
    pub fn is_removed(&self) -> bool {
        self.removed.is_cancelled()
    }

    /// Writes a blob durably. A crash leaves either the old contents or the new.
    pub fn put(&self, name: &str, contents: &[u8]) -> Result<()> {
        let file = [contents, &checksum(name, contents)].concat();
        let _writing = self.writing.read();
        if self.is_removed() {
            return Err(Error::unavailable(format!("{} has been removed", self.folder)));
        }
        Ok(self.host.replace(&self.path(name), &file)?)
    }

    /// Waits for the writes that began before the blobs were [removed](Self::is_removed).
    pub(crate) fn await_writes(&self) {
        drop(self.writing.write());
    }

    /// Reads a blob, or gives `None` if it is missing, unreadable or damaged.
    pub fn get(&self, name: &str) -> Option<Bytes> {
        self.try_get(name).ok()?
    }

    /// The same, but it fails if no descriptor is free.
    pub(crate) fn try_get(&self, name: &str) -> Result<Option<Bytes>> {
        let file = match self.host.read(&self.path(name)) {
            Err(error) if is_out_of_descriptors(&error) => return Err(error.into()),
            file => file.unwrap_or_default(),
        };
        let sound = file.split_last_chunk().filter(|(it, stored)| **stored == checksum(name, it));
        Ok(sound.map(|(contents, _)| file.slice_ref(contents)))
    }

    /// The names of all files in the folder, including what interrupted writes have left.
    pub fn list(&self) -> Result<Vec<String>> {
        Ok(self.host.list(&self.folder)?)
    }

    /// Removes a blob if it exists. After a crash it may be back.
    pub fn remove(&self, name: &str) -> Result<()> {
        match self.host.remove(&self.path(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Removes for good the files whose names fail a test.
    pub fn retain(&self, is_kept: impl Fn(&str) -> bool) -> Result<()> {
        let unused = Vec::from_iter(self.list()?.into_iter().filter(|name| !is_kept(name)));
        unused.iter().try_for_each(|name| self.remove(name))?;
        if unused.is_empty() { Ok(()) } else { Ok(self.host.sync_folder(&self.folder)?) }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }
}

fn checksum(name: &str, contents: &[u8]) -> [u8; 4] {
    crc32c_append(crc32c(name.as_bytes()), contents).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test]
    async fn a_blob_is_valid_in_any_folder_but_only_intact_and_under_its_name() {
        let machine = MemoryMachine::new(0);
        let host = Host::new(machine.clone());
        let here = Blobs::new(host.clone(), "here".into());
        let there = Blobs::new(host.clone(), "there".into());
        here.put("a", b"states").unwrap();
        let file = host.read("here/a").unwrap();
        host.replace("there/a", &file).unwrap();
        host.replace("there/b", &file).unwrap();
        assert_eq!(there.get("a").unwrap(), &b"states"[..]);
        assert_eq!(there.get("b"), None);

        machine.flip_bit("here/");
        assert_eq!(here.get("a"), None);
        here.remove("a").unwrap();
        here.remove("a").unwrap();
        assert!(here.list().unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_write_leaves_nothing_in_a_shard_that_has_been_removed() {
        let machine = MemoryMachine::new(0);
        let removed = CancellationToken::new();
        let blobs =
            Blobs::of_shard(Host::new(machine.clone()), "shard", removed.clone(), Arc::default());
        removed.cancel();
        assert!(blobs.put("a", b"states").is_err());
        assert_eq!(machine.used_bytes(), 0);
    }
}
