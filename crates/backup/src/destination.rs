//! Where a backup is kept: a folder that all workers share, or a prefix in an S3 bucket.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, TryLockError},
    io::{
        self,
        ErrorKind::{NotADirectory, NotFound},
    },
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion, path::Path};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result, TableSpec};
use tokio::time::sleep;

use crate::{
    Manifest, Part, PartFile, PartName,
    location::{S3_SCHEME, refused},
};

const TABLES_FOLDER: &str = "tables";
/// It lies within a table's, where a pattern for that table's files does not reach.
const SUPERSEDED_FOLDER: &str = "superseded";
/// A folder has no conditional write, so its manifest is replaced only while this file is locked.
const LOCK_FILE: &str = "manifest.lock";

/// A part's file, as a listing shows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFile {
    /// Its name.
    pub name: PartName,
    /// Its size.
    pub bytes: u64,
    /// Whether the manifest that the backup began from lists it.
    #[serde(default)]
    pub is_listed: bool,
    /// Whether it is known to be as that manifest lists it, and to have the table's present columns.
    #[serde(default)]
    pub is_unchanged: bool,
}

/// A manifest as it was read.
pub struct StoredManifest {
    /// What it says.
    pub manifest: Manifest,
    version: UpdateVersion,
}

/// An open [`Location`](crate::Location). Each file appears whole or not at all. Every error names its file.
pub struct Destination {
    pub(crate) url: String,
    pub(crate) store: Arc<dyn ObjectStore>,
    /// The same place, with more patience.
    pub(crate) uploads: Arc<dyn ObjectStore>,
    pub(crate) prefix: Path,
}

impl Destination {
    /// The manifest, unless no backup has been completed here.
    pub async fn read_manifest(&self) -> Result<Option<StoredManifest>> {
        let path = self.prefix.clone().join(Manifest::FILE);
        let decode = |(bytes, version): (Bytes, _)| {
            let manifest = Manifest::decode(&bytes).map_err(|it| it.at(self.shown(&path)))?;
            Ok(StoredManifest { manifest, version })
        };
        self.read(&path).await?.map(decode).transpose()
    }

    /// Completes a backup, unless another has been completed since `previous` was read. It then deletes
    /// the parts that are no longer listed, and says how many there were.
    pub async fn complete(
        &self,
        previous: Option<&StoredManifest>,
        manifest: &Manifest,
    ) -> Result<usize> {
        // These are listed first, since a file that appears after the manifest may be the next backup's.
        let (mut unlisted, mut etags) = self.list(&self.prefix.clone().join(TABLES_FOLDER)).await?;
        let leftovers = self.folder().map(|it| leftovers(&it.join(TABLES_FOLDER), manifest));
        let leftovers =
            leftovers.transpose().map_err(|why| refused(format!("{}: {why}", self.url)))?;
        let is_whole = |(path, part): (Path, PartFile)| match unlisted.remove(&path) {
            Some(file) if file.bytes == part.bytes => Ok(()),
            _ => {
                Err(Error::corrupt("it is missing or incomplete; do all workers share this place?")
                    .at(self.shown(&path)))
            }
        };
        let checked = self.paths_in(manifest).try_for_each(is_whole);
        let lock = self.lock().await?;
        // A file is also missing if the backup that has been faster has deleted it.
        let checksum = |stored: Option<&StoredManifest>| stored.map(|it| it.manifest.checksum());
        if checksum(self.read_manifest().await?.as_ref()) != checksum(previous) {
            return Err(self.overtaken());
        }
        checked?;
        let mode = match previous {
            _ if lock.is_some() => PutMode::Overwrite,
            Some(previous) => PutMode::Update(previous.version.clone()),
            None => PutMode::Create,
        };
        etags.retain(|path, _| !unlisted.contains_key(path));
        let etags = etags.into_iter().map(|(path, etag)| (path.into(), etag)).collect();
        self.write_manifest(&Manifest { etags, ..manifest.clone() }, mode).await?;
        drop(lock);

        let paths = Vec::from_iter(unlisted.keys().cloned().map(Ok));
        let mut deletions = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = deletions.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(why) => return Err(self.failure(&self.prefix, &why)),
            }
        }
        for file in leftovers.into_iter().flatten() {
            if let Err(why) = std::fs::remove_file(&file)
                && why.kind() != NotFound
            {
                return Err(refused(format!("{}: {why}", file.display())));
            }
        }
        Ok(unlisted.len())
    }

    async fn write_manifest(&self, manifest: &Manifest, mode: PutMode) -> Result<()> {
        use object_store::Error::{AlreadyExists, Precondition};
        let path = self.prefix.clone().join(Manifest::FILE);
        let Err(why) = self.uploads.put_opts(&path, manifest.encode().into(), mode.into()).await
        else {
            return Ok(());
        };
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

    pub(crate) async fn require_connection(&self) -> Result<()> {
        use object_store::client::{HttpError, HttpErrorKind};
        let path = self.prefix.clone().join(Manifest::FILE);
        let Err(why) = self.store.get(&path).await else { return Ok(()) };
        let mut causes =
            std::iter::successors(std::error::Error::source(&why), |cause| cause.source());
        match causes.any(|it| {
            it.downcast_ref::<HttpError>().is_some_and(|it| it.kind() == HttpErrorKind::Connect)
        }) {
            true => Err(self.failure(&path, &why)),
            false => Ok(()),
        }
    }

    /// Waits for a folder's lock, which lasts until it is dropped or the process ends.
    async fn lock(&self) -> Result<Option<File>> {
        let Some(path) = self.folder().map(|folder| folder.join(LOCK_FILE)) else {
            return Ok(None);
        };
        let failure = |why: io::Error| refused(format!("{}: {why}", path.display()));
        let file = File::options().create(true).append(true).open(&path).map_err(failure)?;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Some(file)),
                Err(TryLockError::WouldBlock) => sleep(Duration::from_millis(100)).await,
                Err(TryLockError::Error(why)) => return Err(failure(why)),
            }
        }
    }

    fn folder(&self) -> Option<PathBuf> {
        (!self.url.starts_with(S3_SCHEME)).then(|| PathBuf::from(&self.url))
    }

    fn overtaken(&self) -> Error {
        let url = &self.url;
        Error::new(
            Code::Conflict,
            format!("another backup to {url} has finished meanwhile; run this one again"),
        )
    }

    /// The contents of a part, if they are what was written. `Corrupt` if they are not.
    pub async fn read_part(&self, table: &str, file: PartFile) -> Result<Bytes> {
        let (path, PartFile { name, bytes: size, .. }) = (self.path_of(table, file), file);
        let flaw = match self.read(&path).await? {
            None => "it is missing".into(),
            Some((bytes, _)) if bytes.len() as u64 != size => {
                format!("it is damaged: it has {} bytes, and should have {size}", bytes.len())
            }
            Some((bytes, _)) if PartName::checksum_of(&bytes) != name.checksum => {
                "it is damaged: its checksum does not match".into()
            }
            Some((bytes, _)) => return Ok(bytes),
        };
        Err(Error::corrupt(flaw).at(self.shown(&path)))
    }

    pub(crate) async fn write_part(&self, table: &str, file: PartFile, bytes: Bytes) -> Result<()> {
        let path = self.path_of(table, file);
        self.uploads
            .put(&path, bytes.into())
            .await
            .map(drop)
            .map_err(|why| self.failure(&path, &why))
    }

    /// The first file of each part of one table, in the order of their names. `previous` is the manifest that is there.
    pub async fn list_parts(
        &self,
        spec: &TableSpec,
        previous: Option<&Manifest>,
    ) -> Result<Vec<StoredFile>> {
        let table = spec.name.as_str();
        let (mut listed, etags) =
            self.list(&self.prefix.clone().join(TABLES_FOLDER).join(table)).await?;
        for (previous, before) in
            previous.iter().flat_map(|all| all.tables.iter().map(move |it| (all, it)))
        {
            let has_same_etag = |file| {
                let path = self.path_of(table, file);
                etags.get(&path).is_some_and(|etag| previous.etags.get(path.as_ref()) == Some(etag))
            };
            for part in before.parts.iter().filter(|_| before.spec.name == table) {
                if let Some(file) = part
                    .files()
                    .next()
                    .and_then(|first| listed.get_mut(&self.path_of(table, first)))
                {
                    file.is_listed = true;
                    file.is_unchanged =
                        before.spec.columns == spec.columns && part.files().all(has_same_etag);
                }
            }
        }
        let is_first = |(path, StoredFile { name, bytes, .. }): &(Path, StoredFile)| {
            *path
                == self
                    .path_of(table, PartFile { name: *name, bytes: *bytes, is_superseded: false })
        };
        let mut files = Vec::from_iter(listed.into_iter().filter(is_first).map(|(_, file)| file));
        files.sort_unstable_by_key(|file| file.name);
        Ok(files)
    }

    fn paths_in(&self, manifest: &Manifest) -> impl Iterator<Item = (Path, PartFile)> {
        manifest.tables.iter().flat_map(move |table| {
            let files = table.parts.iter().flat_map(Part::files);
            files.map(move |file| (self.path_of(&table.spec.name, file), file))
        })
    }

    fn path_of(&self, table: &str, file: PartFile) -> Path {
        let folder = self.prefix.clone().join(TABLES_FOLDER).join(table);
        let folder = if file.is_superseded { folder.join(SUPERSEDED_FOLDER) } else { folder };
        folder.join(file.name.to_string())
    }

    /// Files that are not named as parts are someone else's, and are never touched.
    /// Also gives a bucket's ETags. Those of a folder say nothing of a file's contents.
    async fn list(
        &self,
        folder: &Path,
    ) -> Result<(BTreeMap<Path, StoredFile>, BTreeMap<Path, String>)> {
        let (mut files, mut etags) = (BTreeMap::new(), BTreeMap::new());
        let mut objects = self.store.list(Some(folder));
        while let Some(object) =
            objects.try_next().await.map_err(|why| self.failure(folder, &why))?
        {
            let Some(name) = object.location.filename().and_then(|name| name.parse().ok()) else {
                continue;
            };
            etags.extend(
                object
                    .e_tag
                    .filter(|_| self.folder().is_none())
                    .map(|etag| (object.location.clone(), etag)),
            );
            files.insert(
                object.location,
                StoredFile { name, bytes: object.size, is_listed: false, is_unchanged: false },
            );
        }
        Ok((files, etags))
    }

    async fn read(&self, path: &Path) -> Result<Option<(Bytes, UpdateVersion)>> {
        let reading = async {
            let object = self.store.get(path).await?;
            let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
            Ok((object.bytes().await?, version))
        };
        match reading.await {
            Ok(read) => Ok(Some(read)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(why) => Err(self.failure(path, &why)),
        }
    }

    fn shown(&self, path: &Path) -> String {
        let relative = Path::from_iter(path.prefix_match(&self.prefix).into_iter().flatten());
        format!("{}/{relative}", self.url)
    }

    /// The library has already retried whatever could pass, so this is for the operator to mend.
    fn failure(&self, path: &Path, why: &object_store::Error) -> Error {
        refused(format!("{}: {why}", self.shown(path)))
    }
}

/// The files of a folder that the manifest does not list, and that the library may hide: those that workers
/// died while writing, which it names `NAME#1`, and any part that it fails to examine.
fn leftovers(tables: &std::path::Path, manifest: &Manifest) -> io::Result<Vec<PathBuf>> {
    let entries = |folder: &std::path::Path| match std::fs::read_dir(folder) {
        Err(why) if matches!(why.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        entries => entries?.collect(),
    };
    let parts = manifest.tables.iter().flat_map(|table| &table.parts);
    let listed = BTreeSet::from_iter(parts.flat_map(Part::files).map(|file| file.name.to_string()));
    let mut found = Vec::new();
    for table in entries(tables)? {
        let superseded = entries(&table.path().join(SUPERSEDED_FOLDER))?;
        for file in entries(&table.path())?.into_iter().chain(superseded) {
            let Ok(name) = file.file_name().into_string() else { continue };
            let part = name.split_once('#').map_or(&*name, |(part, _)| part);
            if part.parse::<PartName>().is_ok() && !listed.contains(&name) {
                found.push(file.path());
            }
        }
    }
    Ok(found)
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
            etags: BTreeMap::new(),
            notes: Default::default(),
            cluster: 1,
            snapshot: Snapshot(3),
            generation: 1,
            tables: Vec::new(),
            materialized_views: Vec::new(),
            plain_views: Vec::new(),
        };
        destination.complete(None, &manifest).await.unwrap();
        let left = Vec::from_iter(table.read_dir().unwrap().map(|it| it.unwrap().file_name()));
        assert_eq!(left, ["notes"]);
    }
}
