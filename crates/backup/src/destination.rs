//! Where a backup is kept: a folder that all workers share, or a prefix in an S3 bucket.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{DirEntry, File},
    io::{
        self,
        ErrorKind::{NotADirectory, NotFound},
    },
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt,
    client::{HttpError, HttpErrorKind},
    path::{Path, PathPart},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result, TableSpec};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ETags, Manifest, PartFile, PartName,
    location::{S3_SCHEME, refused},
};

pub(crate) const TABLES_FOLDER: &str = "tables";
/// It lies within a table's, where a pattern for that table's files does not reach.
pub(crate) const SUPERSEDED_FOLDER: &str = "superseded";
/// The same for the files that have [all versions](PartName::has_all_versions) of their keys.
pub(crate) const VERSIONS_FOLDER: &str = "versions";
/// What file systems allow for one name.
const LONGEST_NAME_BYTES: usize = 255;
pub(crate) const COPIED_AT_ONCE: usize = 8;
/// As many as S3 takes in one request.
const DELETED_AT_ONCE: usize = 1000;
/// The faults that pass, and that S3 may name only in the body of a reply.
const PASSING_FAULTS: [&str; 6] = [
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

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
    /// Whether that manifest lists it for just these batches, and nothing has [touched](crate::Touches) them since.
    #[serde(
        default,
        with = "tallyfold_model::since_v12",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub is_untouched: bool,
}

/// A manifest as it was read.
pub struct StoredManifest {
    /// What it says.
    pub manifest: Manifest,
    pub(crate) object: ObjectMeta,
}

/// An open [`Location`](crate::Location). Each file appears whole or not at all. Every error names its file.
pub struct Destination {
    pub(crate) url: String,
    pub(crate) store: Arc<dyn ObjectStore>,
    /// The same place, with more patience.
    pub(crate) uploads: Arc<dyn ObjectStore>,
    pub(crate) prefix: Path,
    /// How long a request is repeated.
    pub(crate) longest_outage: Duration,
}

impl StoredManifest {
    /// When it was written, by the destination's clock.
    pub fn written(&self) -> SystemTime {
        self.object.last_modified.into()
    }
}

impl Destination {
    /// The manifest, unless no backup has been completed here.
    pub async fn read_manifest(&self) -> Result<Option<StoredManifest>> {
        self.read_manifest_at(&self.prefix.clone().join(Manifest::FILE)).await
    }

    pub(crate) async fn read_manifest_at(&self, path: &Path) -> Result<Option<StoredManifest>> {
        let decode = |(bytes, object): (Bytes, _)| {
            let manifest = Manifest::decode(&bytes).map_err(|it| it.at(self.shown(path)))?;
            Ok(StoredManifest { manifest, object })
        };
        self.read(path).await?.map(decode).transpose()
    }

    pub(crate) async fn require_connection(&self) -> Result<()> {
        let path = self.prefix.clone().join(Manifest::FILE);
        match self.store.get(&path).await {
            Err(why) if transport_error(&why) == Some(HttpErrorKind::Connect) => {
                Err(self.failure(&path, &why))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn folder(&self) -> Option<PathBuf> {
        (!self.url.starts_with(S3_SCHEME)).then(|| PathBuf::from(&self.url))
    }

    /// The contents of a part of any backup here, if they are what was written. `Corrupt` if they are not.
    pub async fn read_part(&self, table: &str, file: PartFile) -> Result<Bytes> {
        let path = self.path_of(table, file);
        // A file is copied to the earlier ones before it is deleted, so this order cannot miss it.
        let read = match self.read_checked(&path, file).await {
            Err(flaw) if flaw.code == Code::Corrupt => {
                let earlier = self.earlier_path(&path);
                let Some(read) = self.read(&earlier).await? else { return Err(flaw) };
                self.checked(&earlier, file, read)
            }
            read => read,
        };
        Ok(read?.0)
    }

    /// The same of the newest backup, with their ETag.
    pub(crate) async fn read_tagged(&self, table: &str, file: PartFile) -> Result<(Bytes, ETags)> {
        let path = self.path_of(table, file);
        let (bytes, object) = self.read_checked(&path, file).await?;
        Ok((bytes, etag_of(&path, object.e_tag)))
    }

    pub(crate) async fn read_checked(
        &self,
        path: &Path,
        file: PartFile,
    ) -> Result<(Bytes, ObjectMeta)> {
        let missing = || Error::corrupt("it is missing").at(self.shown(path));
        self.checked(path, file, self.read(path).await?.ok_or_else(missing)?)
    }

    fn checked(
        &self,
        path: &Path,
        PartFile { name, bytes: size, .. }: PartFile,
        (bytes, object): (Bytes, ObjectMeta),
    ) -> Result<(Bytes, ObjectMeta)> {
        let flaw = if bytes.len() as u64 != size {
            format!("it is damaged: it has {} bytes, and should have {size}", bytes.len())
        } else if PartName::checksum_of(&bytes) != name.checksum {
            "it is damaged: its checksum does not match".into()
        } else {
            return Ok((bytes, object));
        };
        Err(Error::corrupt(flaw).at(self.shown(path)))
    }

    pub(crate) async fn write_part(
        &self,
        table: &str,
        file: PartFile,
        bytes: Bytes,
    ) -> Result<ETags> {
        self.write(&self.path_of(table, file), bytes).await
    }

    pub(crate) async fn write(&self, path: &Path, bytes: Bytes) -> Result<ETags> {
        let written = self.repeating(path, || self.uploads.put(path, bytes.clone().into())).await?;
        self.share_folders_of(path);
        Ok(etag_of(path, written.e_tag))
    }

    /// A file that is missing must not keep others from being copied.
    pub(crate) async fn copy(&self, from: &Path, to: &Path) -> Result<()> {
        // In a folder the library makes a hard link, which not every file system can.
        if self.uploads.copy(from, to).await.is_err()
            && let Some((bytes, _)) = self.read(from).await?
        {
            self.write(to, bytes).await?;
        }
        self.share_folders_of(to);
        Ok(())
    }

    /// The first file of each part of one table, in the order of their names. `previous` is the manifest that is there.
    pub async fn list_parts(
        &self,
        spec: &TableSpec,
        previous: Option<&Manifest>,
    ) -> Result<Vec<StoredFile>> {
        let table = spec.name.as_str();
        let (mut listed, etags) = self.list(&self.folder_of(table)).await?;
        for (previous, before) in
            previous.iter().flat_map(|all| all.tables.iter().map(move |it| (all, it)))
        {
            let has_same_etag = |file| {
                let path = self.path_of(table, file);
                // A manifest without a series took its ETags from a listing, and may vouch for damage.
                let sound = previous.etags.get(path.as_ref()).filter(|_| previous.series.is_some());
                sound.is_some() && sound == etags.get(path.as_ref())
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

    /// A name that is too long for a file system once it is percent-encoded is cut, and ends with its hash.
    fn folder_of(&self, table: &str) -> Path {
        let tables = self.prefix.clone().join(TABLES_FOLDER);
        if self.folder().is_none() || PathPart::from(table).as_ref().len() <= LONGEST_NAME_BYTES {
            return tables.join(table);
        }
        let beginning = &table[..table.floor_char_boundary(LONGEST_NAME_BYTES / 4)];
        tables.join(format!("{beginning}-{:016x}", xxh3_64(table.as_bytes())))
    }

    pub(crate) fn path_of(&self, table: &str, file: PartFile) -> Path {
        let folder = self.folder_of(table);
        let folder = match file {
            _ if file.is_superseded => folder.join(SUPERSEDED_FOLDER),
            _ if file.name.has_all_versions => folder.join(VERSIONS_FOLDER),
            _ => folder,
        };
        folder.join(file.name.to_string())
    }

    /// The parts in a folder, and their ETags. Files that are named otherwise are someone else's, and are never touched.
    pub(crate) async fn list(&self, folder: &Path) -> Result<(BTreeMap<Path, StoredFile>, ETags)> {
        let (mut files, mut etags) = (BTreeMap::new(), ETags::new());
        for object in self.objects_in(folder).await? {
            let Some(name) = object.location.filename().and_then(|name| name.parse().ok()) else {
                continue;
            };
            etags.extend(etag_of(&object.location, object.e_tag));
            files.insert(
                object.location,
                StoredFile {
                    name,
                    bytes: object.size,
                    is_listed: false,
                    is_unchanged: false,
                    is_untouched: false,
                },
            );
        }
        Ok((files, etags))
    }

    /// A bucket lists in order, so a listing that has broken off goes on after its last object.
    pub(crate) async fn objects_in(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        let (mut objects, mut began) = (Vec::<ObjectMeta>::new(), Instant::now());
        loop {
            let mut listing = match objects.last() {
                Some(last) => self.store.list_with_offset(Some(folder), &last.location),
                None => self.store.list(Some(folder)),
            };
            let why = loop {
                match listing.try_next().await {
                    Ok(Some(object)) => objects.push(object),
                    Ok(None) => return Ok(objects),
                    Err(why) => break why,
                }
                began = Instant::now();
            };
            if !self.waits_to_repeat(&why, began).await {
                return Err(self.failure(folder, &why));
            }
        }
    }

    /// The name of each file in a folder that has no others within it, and when it was written if that can be
    /// told. The library's listing passes over a file that it fails to examine.
    pub(crate) async fn dated_files(
        &self,
        name: &str,
    ) -> Result<Vec<(String, Option<SystemTime>)>> {
        let Some(folder) = self.folder().map(|it| it.join(name)) else {
            let objects = self.objects_in(&self.path(name)).await?;
            let dated = objects.iter().filter_map(|object| {
                Some((object.location.filename()?.into(), Some(object.last_modified.into())))
            });
            return Ok(dated.collect());
        };
        let dated = |file: DirEntry| {
            let written = file.path().metadata().and_then(|it| it.modified());
            (file.file_name().to_string_lossy().into_owned(), written.ok())
        };
        let files = entries(&folder).map_err(|why| refused(format!("{}: {why}", folder.display())));
        Ok(files?.into_iter().map(dated).collect())
    }

    /// The manifest's file. Its time is by the clock that dates all files here, which this machine's may not be.
    pub(crate) async fn manifest_object(&self) -> Result<ObjectMeta> {
        let path = self.path(Manifest::FILE);
        Ok(self.repeating(&path, || self.store.get(&path)).await?.meta)
    }

    /// That of a file or a folder within the destination.
    pub(crate) fn path(&self, relative: &str) -> Path {
        relative.split('/').fold(self.prefix.clone(), Path::join)
    }

    /// Where a file lies in a folder that mirrors the destination.
    pub(crate) fn mirrored(&self, folder: &Path, file: &Path) -> Path {
        folder.parts().chain(file.prefix_match(&self.prefix).into_iter().flatten()).collect()
    }

    /// It is no error if some are gone already.
    pub(crate) async fn delete(&self, paths: &[Path]) -> Result<()> {
        for paths in paths.chunks(DELETED_AT_ONCE) {
            let deletion = || async {
                let paths = stream::iter(paths.to_vec()).map(Ok).boxed();
                let mut deletions = self.store.delete_stream(paths);
                while let Some(outcome) = deletions.next().await {
                    unless_missing(outcome)?;
                }
                Ok(())
            };
            self.repeating(&self.prefix, deletion).await?;
        }
        let Some(folder) = self.folder() else { return Ok(()) };
        sync_deletions(paths.iter().map(|path| folder.join(path.as_ref())))
    }

    pub(crate) async fn read(&self, path: &Path) -> Result<Option<(Bytes, ObjectMeta)>> {
        let reading = || async {
            let Some(object) = unless_missing(self.store.get(path).await)? else { return Ok(None) };
            let meta = object.meta.clone();
            unless_missing(object.bytes().await.map(|bytes| (bytes, meta)))
        };
        self.repeating(path, reading).await
    }

    pub(crate) async fn repeating<T, Request: Future<Output = object_store::Result<T>>>(
        &self,
        path: &Path,
        request: impl Fn() -> Request,
    ) -> Result<T> {
        self.last_outcome(request).await.map_err(|why| self.failure(path, &why))
    }

    /// Repeats a request for as long as its faults may pass.
    pub(crate) async fn last_outcome<T, Request: Future<Output = object_store::Result<T>>>(
        &self,
        request: impl Fn() -> Request,
    ) -> object_store::Result<T> {
        let began = Instant::now();
        loop {
            let outcome = request().await;
            let Err(why) = &outcome else { return outcome };
            if !self.waits_to_repeat(why, began).await {
                return outcome;
            }
        }
    }

    /// Whether a request is worth repeating. The library does that only until a reply has begun, and by its status.
    pub(crate) async fn waits_to_repeat(&self, why: &object_store::Error, began: Instant) -> bool {
        let repeats = may_pass(why) && began.elapsed() < self.longest_outage;
        if repeats {
            sleep(began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
        repeats
    }

    pub(crate) fn shown(&self, path: &Path) -> String {
        let relative = Path::from_iter(path.prefix_match(&self.prefix).into_iter().flatten());
        format!("{}/{relative}", self.url)
    }

    /// Whatever could pass has been repeated, so this is for the operator to mend.
    pub(crate) fn failure(&self, path: &Path, why: &object_store::Error) -> Error {
        refused(format!("{}: {why}", self.shown(path)))
    }
}

/// Keeps a power loss from bringing deleted files back, which the library does not.
pub(crate) fn sync_deletions(files: impl IntoIterator<Item = PathBuf>) -> Result<()> {
    changed_folders(files).into_iter().try_for_each(|folder| {
        match File::open(&folder).and_then(|it| it.sync_all()) {
            Err(why) if why.kind() != NotFound => {
                Err(refused(format!("{}: {why}", folder.display())))
            }
            _ => Ok(()),
        }
    })
}

/// The folders that have lost a name. The library deletes a folder together with its last file.
fn changed_folders(deleted: impl IntoIterator<Item = PathBuf>) -> BTreeSet<PathBuf> {
    let nearest = |file: PathBuf| Some(file.ancestors().find(|it| it.is_dir())?.to_owned());
    deleted.into_iter().filter_map(nearest).collect()
}

/// What a folder has, if there is such a folder.
pub(crate) fn entries(folder: &std::path::Path) -> io::Result<Vec<DirEntry>> {
    match std::fs::read_dir(folder) {
        Err(why) if matches!(why.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        entries => entries?.collect(),
    }
}

fn unless_missing<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// That of a folder's file stands for its size and the time of its last change.
fn etag_of(path: &Path, etag: Option<String>) -> ETags {
    ETags::from_iter(etag.map(|etag| (path.to_string(), etag)))
}

/// The library has S3's code only in the text of an error: that of the reply, or of one key of a deletion.
fn may_pass(why: &object_store::Error) -> bool {
    let text = why.to_string();
    let is_named = |code| {
        [format!("<Code>{code}<"), format!("(code: {code})")].iter().any(|it| text.contains(it))
    };
    transport_error(why).is_some() || PASSING_FAULTS.into_iter().any(is_named)
}

/// What has gone wrong with the connection, if that is why a request has failed.
fn transport_error(why: &object_store::Error) -> Option<HttpErrorKind> {
    let mut causes = std::iter::successors(std::error::Error::source(why), |it| it.source());
    causes.find_map(|cause| Some(cause.downcast_ref::<HttpError>()?.kind()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_is_synced_in_the_nearest_folder_that_is_left() {
        let tables = tempfile::tempdir().unwrap();
        let kept = tables.path().join("kept");
        std::fs::create_dir(&kept).unwrap();
        let deleted = ["kept/a", "kept/b", "purged/superseded/c"].map(|it| tables.path().join(it));
        assert_eq!(changed_folders(deleted), [tables.path().into(), kept].into());
    }
}
