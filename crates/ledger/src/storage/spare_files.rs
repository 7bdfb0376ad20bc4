//! A second copy of each file of an [index](super::lsm_index), from which damage is mended. Every call blocks.
//!
//! The log before a checkpoint is deleted, so a single node has no other source for its index, and neither
//! have replicas that are all damaged. The files never change, except for the small one that names the
//! present list. Each copy has its checksum in its name, so it needs no sync, and can be judged while the
//! index does not open.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind::NotFound, Write},
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_128;

/// The copies lie beside the index's folder, where an earlier release takes them for a former index and
/// deletes them. So they keep no erased value if a node goes back to that release.
pub(super) const SUFFIX: &str = "-spare";

/// A file of an index.
pub(super) struct Original {
    /// Its path within the index's folder.
    pub name: String,
    pub checksum: u128,
}

impl Original {
    fn name_of_copy(&self) -> String {
        format!("{:032x}-{}", self.checksum, self.name.replace('/', "-"))
    }

    fn of_copy(path: &Path) -> Option<Self> {
        let (checksum, name) = path.file_name()?.to_str()?.split_once('-')?;
        let checksum = u128::from_str_radix(checksum, 16).ok()?;
        Some(Self { name: name.replace('-', "/"), checksum })
    }

    /// Its contents, if they can be read at a path.
    fn read_from(&self, path: &Path) -> Option<Vec<u8>> {
        fs::read(path).ok().filter(|bytes| xxh3_128(bytes) == self.checksum)
    }
}

pub(super) struct SpareFiles {
    index: PathBuf,
    folder: PathBuf,
}

impl SpareFiles {
    pub fn of(index: &Path) -> Self {
        let mut folder = index.as_os_str().to_owned();
        folder.push(SUFFIX);
        Self { index: index.into(), folder: folder.into() }
    }

    fn copies(&self) -> io::Result<BTreeSet<PathBuf>> {
        match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == NotFound => Ok(BTreeSet::new()),
            entries => entries?.map(|entry| Ok(entry?.path())).collect(),
        }
    }

    /// Durably deletes the copies of all other files, which may have erased values, and copies these.
    pub fn keep_only(&self, originals: &[Original]) -> io::Result<()> {
        let (mut stale, mut lacking) = (self.copies()?, Vec::from_iter(originals));
        lacking.retain(|original| !stale.remove(&self.folder.join(original.name_of_copy())));
        if !stale.is_empty() {
            stale.iter().try_for_each(|path| remove(path))?;
            File::open(&self.folder)?.sync_all()?;
        }
        for original in lacking {
            self.copy(original);
        }
        Ok(())
    }

    /// A copy that fails stops nothing, or a full disk could never be freed. The next flush tries again.
    fn copy(&self, original: &Original) {
        let path = self.folder.join(original.name_of_copy());
        if let Some(bytes) = original.read_from(&self.index.join(&original.name))
            && fs::create_dir_all(&self.folder).and_then(|()| fs::write(&path, bytes)).is_err()
        {
            let _ = fs::remove_file(path);
        }
    }

    /// Deletes the copies that lack their checksums, and says whether there was none.
    pub fn remove_damaged(&self) -> io::Result<bool> {
        let mut damaged = self.copies()?;
        damaged.retain(|path| Original::of_copy(path).and_then(|it| it.read_from(path)).is_none());
        damaged.iter().try_for_each(|path| remove(path)).map(|()| damaged.is_empty())
    }

    /// Writes those of some files again that are damaged and have a sound copy. Says whether there was any.
    pub fn mend(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<bool> {
        let mut has_mended = false;
        for copy in self.copies()? {
            if let Some(original) = Original::of_copy(&copy).filter(|it| is_wanted(&it.name))
                && let path = self.index.join(&original.name)
                && original.read_from(&path).is_none()
                && let Some(bytes) = original.read_from(&copy)
            {
                tracing::warn!(?path, "a damaged file of the ledger's index is written again");
                overwrite(&path, &bytes)?;
                has_mended = true;
            }
        }
        Ok(has_mended)
    }
}

/// Writes in place, since the index may have the file open.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().expect("it lies in the index's folder");
    fs::create_dir_all(folder)?;
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    File::open(folder)?.sync_all()
}

/// The scrubber and a flush may both be at it.
fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == NotFound { Ok(()) } else { Err(error) })
}
