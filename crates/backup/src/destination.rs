//! Where a backup is kept: a folder that all workers share, or a prefix in an S3 bucket.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result};

use crate::{Manifest, Part, PartName};

const S3_SCHEME: &str = "s3://";
const TABLES_FOLDER: &str = "tables";

/// The settings that the command passes on to workers. Those that name a file or a service of its own
/// machine would be wrong elsewhere.
const FORWARDED_VARIABLES: [&str; 12] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_DEFAULT_REGION",
    "AWS_REGION",
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AWS_ALLOW_HTTP",
    "AWS_VIRTUAL_HOSTED_STYLE_REQUEST",
    "AWS_SERVER_SIDE_ENCRYPTION",
    "AWS_SSE_KMS_KEY_ID",
];

/// How any node reaches a destination. It may hold a secret key, and so has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Location {
    /// An absolute path, or `s3://bucket/prefix`.
    url: String,
    /// By the names of their environment variables. They override the node's own.
    #[serde(default)]
    s3_settings: BTreeMap<String, String>,
}

impl Location {
    /// The location that a user means by a folder or a URL, in the environment of this process.
    pub fn of_argument(text: &str) -> Result<Self> {
        if text.starts_with(S3_SCHEME) {
            let setting = |name: &str| Some((name.to_owned(), std::env::var(name).ok()?));
            let s3_settings = FORWARDED_VARIABLES.into_iter().filter_map(setting).collect();
            return Ok(Self { url: text.trim_end_matches('/').into(), s3_settings });
        }
        if text.contains("://") {
            return Err(refused(format!("{text} is neither a folder nor s3://bucket/prefix")));
        }
        let folder =
            std::fs::canonicalize(text).map_err(|why| refused(format!("{text}: {why}")))?;
        let url = folder.to_str().ok_or_else(|| refused(format!("{text} is not UTF-8")))?.into();
        Ok(Self { url, s3_settings: BTreeMap::new() })
    }

    /// It reads the disk, for the folder or for certificates, and so may block.
    pub fn open(&self) -> Result<Destination> {
        let opened = match self.url.strip_prefix(S3_SCHEME) {
            Some(path) => self.open_bucket(path),
            None => LocalFileSystem::new_with_prefix(&self.url).map(|folder| {
                let folder = folder.with_fsync(true).with_automatic_cleanup(true);
                (Arc::new(folder) as _, Path::default())
            }),
        };
        let (store, prefix) = opened.map_err(|why| refused(format!("{self}: {why}")))?;
        Ok(Destination { url: self.url.clone(), store, prefix })
    }

    fn open_bucket(&self, path: &str) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
        // It fails only if a provider has been installed before.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        for (name, value) in &self.s3_settings {
            builder = builder.with_config(name.to_ascii_lowercase().parse()?, value);
        }
        // Whoever names a plain endpoint has chosen to do without TLS.
        let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
        let is_plain =
            |key| builder.get_config_value(key).is_some_and(|it| it.starts_with("http://"));
        if endpoints.iter().any(is_plain) {
            builder = builder.with_allow_http(true);
        }
        Ok((Arc::new(builder.build()?), Path::parse(prefix)?))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

fn refused(message: String) -> Error {
    Error::new(Code::BadRequest, message)
}

/// A part's file, as a listing shows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFile {
    /// Its name.
    pub name: PartName,
    /// Its size.
    pub bytes: u64,
}

/// An open [`Location`]. Each file appears whole or not at all. Every error names its file.
pub struct Destination {
    url: String,
    store: Arc<dyn ObjectStore>,
    prefix: Path,
}

impl Destination {
    /// The manifest, unless no backup has been completed here.
    pub async fn read_manifest(&self) -> Result<Option<Manifest>> {
        let path = self.prefix.clone().join(Manifest::FILE);
        let decode = |bytes: Bytes| Manifest::decode(&bytes).map_err(|it| it.at(self.shown(&path)));
        self.read(&path).await?.map(decode).transpose()
    }

    /// Replaces the manifest, which completes a backup.
    pub async fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.write(&self.prefix.clone().join(Manifest::FILE), manifest.encode().into()).await
    }

    /// The contents of a part, if they are what was written.
    pub async fn read_part(&self, table: &str, part: &Part) -> Result<Bytes> {
        let path = self.path_of(table, part.file);
        let flaw = match self.read(&path).await? {
            None => "it is missing".into(),
            Some(bytes) if bytes.len() as u64 != part.bytes => {
                format!(
                    "it is damaged: it has {} bytes, and should have {}",
                    bytes.len(),
                    part.bytes
                )
            }
            Some(bytes) if PartName::checksum_of(&bytes) != part.file.checksum => {
                "it is damaged: its checksum does not match".into()
            }
            Some(bytes) => return Ok(bytes),
        };
        Err(Error::corrupt(flaw).at(self.shown(&path)))
    }

    pub(crate) async fn write_part(&self, table: &str, name: PartName, bytes: Bytes) -> Result<()> {
        self.write(&self.path_of(table, name), bytes).await
    }

    /// The files of one table, in the order of their names.
    pub async fn list_parts(&self, table: &str) -> Result<Vec<StoredFile>> {
        let listed = self.list(&self.prefix.clone().join(TABLES_FOLDER).join(table)).await?;
        let mut files = Vec::from_iter(listed.into_values());
        files.sort_unstable_by_key(|file| file.name);
        Ok(files)
    }

    /// Fails unless every part that a manifest lists is here, with its size.
    pub async fn check_sizes(&self, manifest: &Manifest) -> Result<()> {
        let stored = self.list(&self.prefix.clone().join(TABLES_FOLDER)).await?;
        for (path, part) in self.paths_in(manifest) {
            if stored.get(&path).is_none_or(|file| file.bytes != part.bytes) {
                return Err(Error::corrupt("it is missing or incomplete").at(self.shown(&path)));
            }
        }
        Ok(())
    }

    /// Deletes the parts that a manifest does not list, and says how many there were.
    pub async fn delete_unlisted(&self, manifest: &Manifest) -> Result<usize> {
        let mut unlisted = self.list(&self.prefix.clone().join(TABLES_FOLDER)).await?;
        self.paths_in(manifest).for_each(|(path, _)| _ = unlisted.remove(&path));
        for path in unlisted.keys() {
            self.store.delete(path).await.map_err(|why| self.failure(path, &why))?;
        }
        if !self.url.starts_with(S3_SCHEME) {
            delete_unfinished(&std::path::Path::new(&self.url).join(TABLES_FOLDER))?;
        }
        Ok(unlisted.len())
    }

    fn paths_in<'a>(&self, manifest: &'a Manifest) -> impl Iterator<Item = (Path, &'a Part)> {
        manifest.tables.iter().flat_map(move |table| {
            table.parts.iter().map(move |part| (self.path_of(&table.spec.name, part.file), part))
        })
    }

    fn path_of(&self, table: &str, name: PartName) -> Path {
        self.prefix.clone().join(TABLES_FOLDER).join(table).join(name.to_string())
    }

    /// Files that are not named as parts are someone else's, and are never touched.
    async fn list(&self, folder: &Path) -> Result<BTreeMap<Path, StoredFile>> {
        let parts = self.store.list(Some(folder)).try_filter_map(async |object| {
            let name = object.location.filename().and_then(|name| name.parse().ok());
            Ok(name.map(|name| (object.location, StoredFile { name, bytes: object.size })))
        });
        parts.try_collect().await.map_err(|why| self.failure(folder, &why))
    }

    async fn read(&self, path: &Path) -> Result<Option<Bytes>> {
        match async { self.store.get(path).await?.bytes().await }.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(why) => Err(self.failure(path, &why)),
        }
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> Result<()> {
        self.store.put(path, bytes.into()).await.map(drop).map_err(|why| self.failure(path, &why))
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

/// Deletes the files that workers died while writing. The library names those `NAME#1`, and hides them.
fn delete_unfinished(tables: &std::path::Path) -> std::io::Result<()> {
    for table in std::fs::read_dir(tables).into_iter().flatten() {
        for file in std::fs::read_dir(table?.path()).into_iter().flatten() {
            let file = file?;
            let name = file.file_name();
            let staged = name.to_str().and_then(|name| name.split_once('#'));
            if staged.is_some_and(|(part, _)| part.parse::<PartName>().is_ok()) {
                std::fs::remove_file(file.path())?;
            }
        }
    }
    Ok(())
}
