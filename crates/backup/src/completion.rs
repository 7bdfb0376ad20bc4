//! The end of a backup: it checks its files, replaces the manifest, and deletes what nobody needs any more.

use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    io::{
        self,
        ErrorKind::{NotFound, PermissionDenied},
    },
    path::PathBuf,
    time::Duration,
};

use bytes::Bytes;
use object_store::{PutMode, UpdateVersion, path::Path};
use tallyfold_model::{Code, Error, Result};
use tokio::time::sleep;

use crate::{
    Destination, ETags, Hold, Manifest, Part, PartFile, PartName, StoredManifest,
    destination::{SUPERSEDED_FOLDER, TABLES_FOLDER, VERSIONS_FOLDER, entries, sync_deletions},
    location::refused,
};

/// A folder has no conditional write, so its manifest is replaced only while this file is locked.
const LOCK_FILE: &str = "manifest.lock";

/// A backup that has all its files, and the right to replace the manifest in a folder.
pub struct Completion<'a> {
    manifest: Manifest,
    previous: Option<&'a StoredManifest>,
    mode: PutMode,
    lock: Option<File>,
    /// The parts that the manifest does not list.
    unlisted: BTreeSet<Path>,
    /// The same [on the disk](Destination::parts_on_disk).
    leftovers: OnDisk,
}

/// What a completed backup has done with the files of earlier ones.
pub struct Completed {
    /// How many it has deleted.
    pub deleted: usize,
    /// The restores for whose sake it has kept some.
    pub holds: Vec<Hold>,
    /// Where earlier backups are [kept](Destination::keep) whole.
    pub kept: BTreeSet<String>,
    /// For how many days [earlier backups](crate::Earlier) stay.
    pub keep_days: u16,
    /// Whether the destination is a bucket that keeps what is deleted as a former version.
    pub is_versioned: bool,
}

impl Destination {
    /// Checks a backup's files, and that no other has been completed since `previous` was read. `Corrupt` if a
    /// file is missing, or has been damaged since it got the ETag that `manifest` has.
    pub async fn prepare<'a>(
        &self,
        previous: Option<&'a StoredManifest>,
        manifest: &Manifest,
    ) -> Result<Completion<'a>> {
        // These are listed first, since a file that appears after the manifest may be the next backup's.
        let (mut unlisted, listed_etags) =
            self.list(&self.prefix.clone().join(TABLES_FOLDER)).await?;
        let mut leftovers = self.parts_on_disk(TABLES_FOLDER, "")?;
        let names = BTreeSet::from_iter(self.paths_in(manifest).map(|(_, it)| it.name.to_string()));
        leftovers.retain(|(name, _)| !names.contains(name));
        let mut etags = ETags::new();
        let checked = async {
            for (path, part) in self.paths_in(manifest) {
                if unlisted.remove(&path).is_none_or(|file| file.bytes != part.bytes) {
                    let flaw = "it is missing or incomplete; do all workers share this place?";
                    return Err(Error::corrupt(flaw).at(self.shown(&path)));
                }
                let [sound, listed] =
                    [&manifest.etags, &listed_etags].map(|it| it.get(path.as_ref()));
                let Some((sound, listed)) = sound.zip(listed) else { continue };
                // A rival backup may have written the same bytes again.
                if sound != listed {
                    self.read_checked(&path, part).await?;
                }
                etags.insert(path.into(), listed.clone());
            }
            Ok(())
        };
        let checked = checked.await;
        let lock = self.lock().await?;
        // A file is also missing if the backup that has been faster has deleted it.
        let checksum = |stored: Option<&StoredManifest>| stored.map(|it| it.manifest.checksum());
        if checksum(self.read_manifest().await?.as_ref()) != checksum(previous) {
            return Err(self.overtaken());
        }
        checked?;
        let listed = self.paths_in(manifest).map(|(path, _)| path);
        self.require_right_to_delete(listed.chain(unlisted.keys().cloned()))?;
        let mode = match previous {
            _ if lock.is_some() => PutMode::Overwrite,
            Some(previous) => PutMode::Update(UpdateVersion {
                e_tag: previous.object.e_tag.clone(),
                version: None,
            }),
            None => PutMode::Create,
        };
        Ok(Completion {
            manifest: Manifest { etags, ..manifest.clone() },
            previous,
            mode,
            lock,
            unlisted: unlisted.into_keys().collect(),
            leftovers,
        })
    }

    /// Replaces the manifest, and deletes the parts that neither it, an earlier backup nor a restore needs.
    /// If `keep_days` are given, the destination keeps earlier backups for so long from now on.
    pub async fn complete(
        &self,
        completion: Completion<'_>,
        keep_days: Option<u16>,
    ) -> Result<Completed> {
        let Completion { manifest, previous, mode, lock, mut unlisted, mut leftovers } = completion;
        let keep_days = self.settle_keep_days(keep_days).await?;
        if keep_days > 0 {
            self.keep_as_earlier(previous, &manifest, &unlisted).await?;
        }
        self.write_manifest(&manifest, mode).await?;
        drop(lock);
        let written = self.manifest_object().await?;
        let now = written.last_modified.into();
        let mut completed = Completed {
            deleted: 0,
            holds: Vec::new(),
            kept: self.kept().await?,
            keep_days,
            is_versioned: written.version.is_some_and(|version| version != "null"),
        };

        // A hold that is taken after this look is for a backup that stays.
        let mut held_generations = BTreeSet::new();
        for (hold, held) in self.holds().await? {
            let Some(held) = held else {
                // A hold that cannot be read may be for any file.
                return Ok(Completed { holds: vec![hold], ..completed });
            };
            held_generations.insert(held.generation);
            let before = unlisted.len();
            let names = self.paths_in(&held).map(|(path, file)| {
                unlisted.remove(&path);
                file.name.to_string()
            });
            let names = BTreeSet::from_iter(names);
            leftovers.retain(|(name, _)| !names.contains(name));
            completed.holds.extend((unlisted.len() < before).then_some(hold));
        }
        let unneeded = Vec::from_iter(unlisted);
        self.delete(&unneeded).await?;
        delete_from_disk(leftovers)?;
        self.delete_earlier(&manifest, now, keep_days, &held_generations).await?;
        Ok(Completed { deleted: unneeded.len(), ..completed })
    }

    async fn write_manifest(&self, manifest: &Manifest, mode: PutMode) -> Result<()> {
        use object_store::Error::{AlreadyExists, Precondition};
        let path = self.prefix.clone().join(Manifest::FILE);
        let contents = Bytes::from(manifest.encode());
        let put = || self.uploads.put_opts(&path, contents.clone().into(), mode.clone().into());
        let Err(why) = self.last_outcome(put).await else { return Ok(()) };
        // If an answer was lost, the next try has met this very manifest.
        let is_stored = self
            .read_manifest()
            .await
            .ok()
            .flatten()
            .is_some_and(|it| it.manifest.checksum() == manifest.checksum());
        match why {
            _ if is_stored && self.folder().is_none() => Ok(()),
            AlreadyExists { .. } | Precondition { .. } => Err(self.overtaken()),
            _ => Err(self.failure(&path, &why)),
        }
    }

    /// Waits for a folder's lock, which lasts until it is dropped or the process ends.
    async fn lock(&self) -> Result<Option<File>> {
        let Some(path) = self.folder().map(|folder| folder.join(LOCK_FILE)) else {
            return Ok(None);
        };
        let failure = |why: io::Error| refused(format!("{}: {why}", path.display()));
        // Another user may have made it. NFS locks only a file that is open for writing, but a disk locks any.
        let file = match File::options().create(true).append(true).open(&path) {
            Err(why) if why.kind() == PermissionDenied => File::open(&path).or(Err(why)),
            opened => opened,
        };
        let file = file.map_err(failure)?;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Some(file)),
                Err(TryLockError::WouldBlock) => sleep(Duration::from_millis(100)).await,
                Err(TryLockError::Error(why)) => return Err(failure(why)),
            }
        }
    }

    fn overtaken(&self) -> Error {
        let url = &self.url;
        Error::new(
            Code::Conflict,
            format!("another backup to {url} has finished meanwhile; run this one again"),
        )
    }

    /// The parts under a folder of tables whose names have some suffix, unless the destination is a bucket. The library
    /// hides some of them: those that were being written or copied at a crash, which it names `NAME#1`, and any that
    /// it fails to examine.
    pub(crate) fn parts_on_disk(&self, tables: &str, suffix: &str) -> Result<OnDisk> {
        let Some(tables) = self.folder().map(|it| it.join(tables)) else { return Ok(Vec::new()) };
        let list = |folder: PathBuf| {
            entries(&folder).map_err(|why| refused(format!("{}: {why}", folder.display())))
        };
        let mut found = Vec::new();
        for table in list(tables)? {
            for folder in ["", SUPERSEDED_FOLDER, VERSIONS_FOLDER] {
                for file in list(table.path().join(folder))? {
                    let Ok(name) = file.file_name().into_string() else { continue };
                    let part = name.split('#').next().and_then(|it| it.strip_suffix(suffix));
                    if part.is_some_and(|it| it.parse::<PartName>().is_ok()) {
                        found.push((name, file.path()));
                    }
                }
            }
        }
        Ok(found)
    }

    pub(crate) fn paths_in(&self, manifest: &Manifest) -> impl Iterator<Item = (Path, PartFile)> {
        manifest.tables.iter().flat_map(move |table| {
            let files = table.parts.iter().flat_map(Part::files);
            files.map(move |file| (self.path_of(&table.spec.name, file), file))
        })
    }
}

/// Files in a folder, each with its name.
pub(crate) type OnDisk = Vec<(String, PathBuf)>;

/// It is no error if some are gone already.
pub(crate) fn delete_from_disk(files: OnDisk) -> Result<()> {
    for (_, file) in &files {
        if let Err(why) = std::fs::remove_file(file)
            && why.kind() != NotFound
        {
            return Err(refused(format!("{}: {why}", file.display())));
        }
    }
    sync_deletions(files.into_iter().map(|(_, file)| file))
}

#[cfg(test)]
mod tests {
    use tallyfold_model::Snapshot;

    use super::*;
    use crate::Location;

    #[tokio::test]
    async fn a_former_part_is_deleted_though_it_could_not_be_examined() {
        let folder = tempfile::tempdir().unwrap();
        let table = folder.path().join("tables/t");
        std::fs::create_dir_all(&table).unwrap();
        let name = "p0-2.2.7-40-77c53b9681f90730-bc0a966672f0a32e.parquet";
        // The library passes over a broken link just as over a file on a failing disk.
        std::os::unix::fs::symlink("nowhere", table.join(name)).unwrap();
        for other in [table.join("notes"), table.with_file_name("notes")] {
            std::fs::write(other, "someone else's").unwrap();
        }
        let url = folder.path().display().to_string();
        let destination = Location::of_argument(&url).unwrap().open().unwrap();
        let manifest = Manifest {
            schemas: Vec::new(),
            series: None,
            has_blanked_keyed_rows: false,
            has_all_bars: false,
            predates_updates: false,
            timeline: None,
            etags: ETags::new(),
            notes: Default::default(),
            regions: Default::default(),
            cluster: 1,
            snapshot: Snapshot(3),
            generation: 1,
            tables: Vec::new(),
            materialized_views: Vec::new(),
            plain_views: Vec::new(),
        };
        let completion = destination.prepare(None, &manifest).await.unwrap();
        destination.complete(completion, None).await.unwrap();
        let left = Vec::from_iter(table.read_dir().unwrap().map(|it| it.unwrap().file_name()));
        assert_eq!(left, ["notes"]);
    }
}
