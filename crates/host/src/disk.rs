//! The few things that Tallyfold asks of a file system. Every call may block.

use std::{
    io::{Error, Result},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use nix::errno::Errno;

use crate::Reserve;

/// A node's data folder. Paths are relative to it, with `/` between their parts.
///
/// After a power loss, a file has the bytes that it had at its last [`File::sync`] and perhaps any
/// part of those written since. A name is created, changed or removed for sure only after
/// [`Disk::sync_folder`].
pub trait Disk: Send + Sync + 'static {
    /// Makes an empty file, in place of any that has the path. Missing folders are made.
    fn create(&self, path: &str) -> Result<Arc<dyn File>>;
    /// Opens a file that exists.
    fn open(&self, path: &str) -> Result<Arc<dyn File>>;
    /// The names in a folder, sorted; none if there is no such folder.
    fn list(&self, folder: &str) -> Result<Vec<String>>;
    /// Gives a file another name at one stroke, in place of any that has it. A folder may be given a
    /// name that is free.
    fn rename(&self, from: &str, to: &str) -> Result<()>;
    /// Removes a file, or a folder with all in it. Files that are open stay readable.
    fn remove(&self, path: &str) -> Result<()>;
    /// Makes a folder durable, with the names in it.
    fn sync_folder(&self, folder: &str) -> Result<()>;
    /// About how much more can be written, apart from the reserve.
    fn free_bytes(&self) -> Result<u64>;
    /// Keeps space for some files: to all others the disk is full when only that is left. Other
    /// programs do not heed this, so it should be called from time to time, and after a write has
    /// failed. It says whether some of that space is safe from them, or could be made so.
    fn reserve(&self, reserve: Reserve) -> bool;

    /// How many files and connections the process may have open at once.
    fn most_open_files(&self) -> usize;

    /// What tells a file from any copy of it, if this disk has such a thing. It outlasts renames and restarts.
    fn identity(&self, _path: &str) -> Result<Option<u128>> {
        Ok(None)
    }

    /// Where a path lies in the machine's file system, unless that is simulated.
    fn location(&self, _path: &str) -> Option<PathBuf> {
        None
    }

    /// Makes a hard link to a file of another data folder, under a free name. Missing folders are made. It fails if
    /// that lies in another file system. A simulated disk makes a copy.
    fn link(&self, source: &dyn Disk, from: &str, to: &str) -> Result<()> {
        self.replace(to, &source.read(from)?)
    }

    /// All of a file.
    fn read(&self, path: &str) -> Result<Bytes> {
        let file = self.open(path)?;
        file.read_at(0, file.size()? as usize)
    }

    /// Gives a file new contents, durably. A crash leaves either the old or the new.
    fn replace(&self, path: &str, contents: &[u8]) -> Result<()> {
        let draft = format!("{path}.draft");
        let file = self.create(&draft)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_folder(path.rsplit_once('/').map_or("", |(folder, _)| folder))
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> Result<u64>;
    /// Exactly `length` bytes from `offset`.
    fn read_at(&self, offset: u64, length: usize) -> Result<Bytes>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    /// Cuts the file to `length` bytes.
    fn truncate(&self, length: u64) -> Result<()>;
    /// Makes its contents durable. After a failure, what was written since the last success may be
    /// lost even if a later call succeeds.
    fn sync(&self) -> Result<()>;
}

/// Whether an error, however it has been wrapped, only says that too many files are open. Such an error
/// says nothing of the file's health.
pub fn is_out_of_descriptors(error: &impl ToString) -> bool {
    let message = error.to_string();
    [Errno::EMFILE, Errno::ENFILE]
        .into_iter()
        .any(|it| message.contains(&Error::from(it).to_string()))
}
