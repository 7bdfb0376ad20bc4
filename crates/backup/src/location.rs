//! How a destination is named and reached.
//!
//! A worker gets its location from a client. So a location can name no file of the node, and cannot
//! have the node's own credentials sent anywhere but to the node's own store.

use std::{collections::BTreeMap, ffi::OsString, fmt, sync::Arc, time::Duration};

use object_store::{
    ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result};

use crate::Destination;

pub(crate) const S3_SCHEME: &str = "s3://";
const ENDPOINTS: [AmazonS3ConfigKey; 2] =
    [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];

/// A request is signed once, and S3 takes a signature for 15 minutes.
const LONGEST_OUTAGE: Duration = Duration::from_secs(600);
const LONGEST_SILENCE: &str = "60s";
/// All but uploads are timed by their silence alone. The library has a setting only for some total time.
const NO_LIMIT: &str = "10years";
/// The library cannot tell a slow upload from a silent server. This lets the largest part go at 30 KB/s.
const LONGEST_UPLOAD: &str = "20min";
/// The longest that any worker is given for one part.
pub const LONGEST_PART: Duration = Duration::from_secs(3600);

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
        self.open_within(LONGEST_OUTAGE)
    }

    /// Fails within seconds if nothing listens there. A wrong address should not be waited for as an outage is.
    pub async fn require_reachable(&self) -> Result<()> {
        self.open_within(Duration::from_secs(2))?.require_connection().await
    }

    /// How long a worker may take over one part, with its wait in a queue.
    pub(crate) fn part_timeout(&self) -> Duration {
        if self.url.starts_with(S3_SCHEME) { LONGEST_PART } else { Duration::from_secs(300) }
    }

    /// A bucket's requests are repeated for as long as `outage`.
    pub(crate) fn open_within(&self, outage: Duration) -> Result<Destination> {
        let opened = match self.url.strip_prefix(S3_SCHEME) {
            Some(path) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                open_bucket(self.builder(own_settings(), bucket)?, prefix, outage)
            }
            None => LocalFileSystem::new_with_prefix(&self.url).map(|folder| {
                let folder = Arc::new(folder.with_fsync(true).with_automatic_cleanup(true));
                ([folder.clone() as _, folder as _], Path::default())
            }),
        };
        let ([store, uploads], prefix) = opened.map_err(|why| refused(format!("{self}: {why}")))?;
        Ok(Destination { url: self.url.clone(), store, uploads, prefix, longest_outage: outage })
    }

    /// `own` has the settings of this process, which fill in for those that the location lacks.
    fn builder(&self, mut own: Settings, bucket: &str) -> Result<AmazonS3Builder> {
        check_label("the bucket", bucket, "-._")?;
        let mut given = Vec::new();
        for (name, value) in &self.s3_settings {
            let known =
                FORWARDED_VARIABLES.contains(&name.as_str()).then(|| name.to_ascii_lowercase());
            let key = known.and_then(|name| name.parse::<AmazonS3ConfigKey>().ok());
            let key = key.ok_or_else(|| refused(format!("a backup takes no setting {name:?}")))?;
            if name.ends_with("_REGION") {
                check_label(name, value, "-_")?;
            }
            // The library would let the node's `AWS_REGION` beat a default that is given.
            given.push(match key {
                AmazonS3ConfigKey::DefaultRegion => (AmazonS3ConfigKey::Region, value.clone()),
                key => (key, value.clone()),
            });
        }
        let has = |wanted| given.iter().any(|(key, _)| *key == wanted);
        let is_elsewhere = given.iter().any(|it| ENDPOINTS.contains(&it.0) && !own.contains(it));
        let has_keys =
            has(AmazonS3ConfigKey::AccessKeyId) && has(AmazonS3ConfigKey::SecretAccessKey);
        if is_elsewhere && !has_keys {
            return Err(refused(format!(
                "{self}: a node uses its own credentials only with its own endpoint; \
                 set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for this one"
            )));
        }
        // A session token belongs to its keys, so credentials are taken whole or not at all.
        own.retain(|(key, _)| !(is_elsewhere || has_keys && *key == AmazonS3ConfigKey::Token));
        let all = own.into_iter().chain(given);
        let builder =
            all.fold(AmazonS3Builder::new(), |all, (key, value)| all.with_config(key, value));
        Ok(builder.with_bucket_name(bucket))
    }
}

type Settings = Vec<(AmazonS3ConfigKey, String)>;

/// Those in the environment of this process.
fn own_settings() -> Settings {
    let setting = |(name, value): (OsString, OsString)| {
        let name = name.to_str().filter(|it| it.starts_with("AWS_"))?.to_ascii_lowercase();
        Some((name.parse().ok()?, value.into_string().ok()?))
    };
    std::env::vars_os().filter_map(setting).collect()
}

/// A bucket's name and a region become parts of a host's name, and must not lead to another host.
fn check_label(what: &str, text: &str, signs: &str) -> Result<()> {
    match text.chars().all(|it| it.is_ascii_alphanumeric() || signs.contains(it)) {
        true => Ok(()),
        false => Err(refused(format!("{what} cannot be {text:?}"))),
    }
}

/// Gives a client for all but uploads, and one for those.
fn open_bucket(
    mut builder: AmazonS3Builder,
    prefix: &str,
    outage: Duration,
) -> object_store::Result<([Arc<dyn ObjectStore>; 2], Path)> {
    // It fails only if a provider has been installed before.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
    // Whoever names a plain endpoint has chosen to do without TLS.
    let is_plain = |key| builder.get_config_value(key).is_some_and(|it| it.starts_with("http://"));
    if ENDPOINTS.iter().any(is_plain) {
        builder = builder.with_allow_http(true);
    }
    let retry = RetryConfig {
        max_retries: u32::MAX as usize,
        retry_timeout: outage,
        ..RetryConfig::default()
    };
    let uploads = builder
        .with_retry(retry)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), LONGEST_UPLOAD);
    let others = uploads
        .clone()
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), NO_LIMIT)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), LONGEST_SILENCE);
    Ok(([Arc::new(others.build()?), Arc::new(uploads.build()?)], Path::parse(prefix)?))
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

pub(crate) fn refused(message: String) -> Error {
    Error::new(Code::BadRequest, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The session token that would be sent, by a node that has one for its own store.
    fn token_sent(bucket: &str, settings: &[(&str, &str)]) -> Result<Option<String>> {
        let own = [(ENDPOINTS[0], "https://own"), (AmazonS3ConfigKey::Token, "the node's")];
        let own = own.map(|(key, value)| (key, value.into())).into();
        let s3_settings = settings.iter().map(|&(name, it)| (name.into(), it.into())).collect();
        let builder = Location { url: "s3://b".into(), s3_settings }.builder(own, bucket)?;
        Ok(builder.get_config_value(&AmazonS3ConfigKey::Token))
    }

    #[test]
    fn a_client_can_have_neither_a_file_nor_the_credentials_of_a_node_sent_elsewhere() {
        assert!(token_sent("b", &[("AWS_ENDPOINT", "https://own")]).unwrap().is_some());
        let keys = [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];
        assert_eq!(token_sent("b", &keys), Ok(None), "it belongs to other keys");
        for endpoint in ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"] {
            let elsewhere = (endpoint, "https://other");
            assert!(token_sent("b", &[elsewhere]).is_err());
            assert_eq!(token_sent("b", &[elsewhere, keys[0], keys[1]]), Ok(None));
        }
        assert!(token_sent("b", &[("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "/secret")]).is_err());
        assert!(token_sent("b", &[("AWS_REGION", "other.service")]).is_err());
        assert!(token_sent("example.com#", &[]).is_err());
        for name in FORWARDED_VARIABLES {
            assert!(token_sent("b", &[(name, "x"), keys[0], keys[1]]).is_ok(), "{name}");
        }
    }
}
