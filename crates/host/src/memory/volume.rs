//! Files in memory that keep the promises of [`crate::Disk`], and not one more.
//!
//! Contents and names each exist twice: as a program sees them, and as the platter has them. Between
//! the two lies a list of changes. A sync applies it; a power loss applies any part of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{ErrorKind, Result},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{RngExt, rngs::SmallRng};

pub type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
pub struct Contents {
    pub seen: Vec<u8>,
    pub durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// How many of those changes are covered by a sync that has begun.
    syncing: usize,
}

pub enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Resize(length) => file.resize(*length, 0),
        }
    }

    /// Some stretch of a write, which may begin in its middle.
    fn torn(self, chance: &mut SmallRng) -> Self {
        let Self::Write { offset, bytes } = self else { return self };
        let end = chance.random_range(0..=bytes.len());
        let start = if chance.random() { 0 } else { chance.random_range(0..=end) };
        Self::Write { offset: offset + start, bytes: bytes[start..end].to_vec() }
    }
}

impl Contents {
    pub fn change(&mut self, change: Change) {
        change.apply(&mut self.seen);
        self.unsynced.push(change);
    }

    pub fn begin_sync(&mut self) {
        self.syncing = self.unsynced.len();
    }

    /// Makes durable what was written before the last sync began.
    pub fn finish_sync(&mut self) {
        let covered = self.unsynced.drain(..std::mem::take(&mut self.syncing));
        covered.for_each(|change| change.apply(&mut self.durable));
    }

    /// Drops the writes that no earlier sync covers. They can still be read.
    pub fn fail_sync(&mut self) {
        self.finish_sync();
        self.unsynced.retain(|change| matches!(change, Change::Resize(_)));
    }

    fn after_power_loss(&mut self, chance: &mut SmallRng) -> Vec<u8> {
        self.syncing = 0;
        let loses_all = chance.random_ratio(1, 3);
        for change in self.unsynced.drain(..).filter(|_| !loses_all) {
            match chance.random_range(0..4) {
                0 => {}
                1 => change.torn(chance).apply(&mut self.durable),
                _ => change.apply(&mut self.durable),
            }
        }
        self.durable.clone()
    }
}

/// A change of names that happens whole or not at all.
struct Renaming {
    /// The folder whose sync makes it durable.
    folder: String,
    unlink: Option<String>,
    link: Option<(String, Inode)>,
}

impl Renaming {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(path) = &self.unlink {
            names.remove(path);
        }
        names.extend(self.link.clone());
    }
}

/// All that a disk holds, to be put back later as a backup would be. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskImage {
    /// Each file's contents, by path.
    pub files: BTreeMap<String, Vec<u8>>,
}

#[derive(Default)]
pub struct Volume {
    pub names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced: Vec<Renaming>,
    folders: BTreeSet<String>,
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

fn lies_in(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Volume {
    pub fn from_image(image: DiskImage) -> Self {
        let mut volume = Self::default();
        for (path, seen) in image.files {
            volume.make_folder(split(&path).0);
            let contents = Contents { durable: seen.clone(), seen, ..Contents::default() };
            volume.names.insert(path, Arc::new(Mutex::new(contents)));
        }
        volume.durable_names = volume.names.clone();
        volume
    }

    pub fn image(&self) -> DiskImage {
        let files = self.names.iter().map(|(path, file)| (path.clone(), file.lock().seen.clone()));
        DiskImage { files: files.collect() }
    }

    pub fn synced_image(&self) -> DiskImage {
        let files =
            self.durable_names.iter().map(|(path, it)| (path.clone(), it.lock().durable.clone()));
        DiskImage { files: files.collect() }
    }

    pub fn after_power_loss(mut self, chance: &mut SmallRng) -> Self {
        for renaming in self.unsynced.iter().filter(|_| chance.random()) {
            renaming.apply(&mut self.durable_names);
        }
        let files = self.durable_names.into_iter();
        let files = files.map(|(path, file)| (path, file.lock().after_power_loss(chance)));
        let mut volume = Self::from_image(DiskImage { files: files.collect() });
        volume.folders.extend(self.folders);
        volume
    }

    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|file| file.lock().seen.len() as u64).sum()
    }

    pub fn open(&self, path: &str) -> Result<Inode> {
        self.names.get(path).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    pub fn create(&mut self, path: &str) -> Inode {
        if let Ok(file) = self.open(path) {
            file.lock().change(Change::Resize(0));
            return file;
        }
        let (folder, file) = (split(path).0, Inode::default());
        self.make_folder(folder);
        self.relink(folder, None, Some((path.into(), file.clone())));
        file
    }

    pub fn list(&self, folder: &str) -> Vec<String> {
        let paths = self.names.keys().chain(&self.folders).map(|path| split(path));
        let names = paths.filter(|(parent, _)| *parent == folder).map(|(_, name)| name.to_owned());
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        if self.folders.contains(from) {
            return self.rename_folder(from, to);
        }
        let (file, folder) = (self.open(from)?, split(to).0);
        self.require_folder(folder)?;
        self.relink(folder, Some(from.into()), Some((to.into(), file)));
        Ok(())
    }

    /// Unlike a real disk, this makes the new name and all names within it durable at once.
    fn rename_folder(&mut self, from: &str, to: &str) -> Result<()> {
        self.require_folder(split(to).0)?;
        self.sync_folder(split(to).0)?;
        let moved = |path: &str| format!("{to}{}", &path[from.len()..]);
        for folder in Vec::from_iter(self.folders.iter().filter(|it| lies_in(it, from)).cloned()) {
            self.sync_folder(&folder)?;
            self.folders.remove(&folder);
            self.folders.insert(moved(&folder));
        }
        for names in [&mut self.names, &mut self.durable_names] {
            let within = Vec::from_iter(names.extract_if(.., |path, _| lies_in(path, from)));
            names.extend(within.into_iter().map(|(path, file)| (moved(&path), file)));
        }
        Ok(())
    }

    pub fn remove(&mut self, path: &str) -> Result<()> {
        if !self.names.contains_key(path) {
            self.require_folder(path)?;
        }
        let parent = split(path).0;
        for renaming in self.unsynced.iter_mut().filter(|r| lies_in(&r.folder, path)) {
            renaming.folder = parent.into();
        }
        self.folders.retain(|folder| !lies_in(folder, path));
        let files: Vec<_> = self.names.keys().filter(|file| lies_in(file, path)).cloned().collect();
        files.into_iter().for_each(|file| self.relink(parent, Some(file), None));
        Ok(())
    }

    pub fn sync_folder(&mut self, folder: &str) -> Result<()> {
        self.require_folder(folder)?;
        for renaming in self.unsynced.extract_if(.., |renaming| renaming.folder == folder) {
            renaming.apply(&mut self.durable_names);
        }
        Ok(())
    }

    fn require_folder(&self, folder: &str) -> Result<()> {
        let exists = folder.is_empty() || self.folders.contains(folder);
        exists.then_some(()).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn make_folder(&mut self, folder: &str) {
        if self.require_folder(folder).is_err() {
            let parent = split(folder).0;
            self.make_folder(parent);
            self.folders.insert(folder.into());
            self.sync_folder(parent).expect("the parent was just made");
        }
    }

    fn relink(&mut self, folder: &str, unlink: Option<String>, link: Option<(String, Inode)>) {
        let renaming = Renaming { folder: folder.into(), unlink, link };
        renaming.apply(&mut self.names);
        self.unsynced.push(renaming);
    }
}
