//! A schema registry with Confluent's interface. An id always means the same schema, so each is fetched once.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Certificate, StatusCode};
use serde::Deserialize;
use serde_json::Value;

use super::{avro, persist, protobuf, security::secret};

const NOT_IN_PATHS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
const TIMEOUT: Duration = Duration::from_secs(30);
/// The registry's own code for an id that it has never given. Any other 404 means a wrong address.
const NO_SUCH_SCHEMA: u64 = 40403;
/// A schema may import so many others, also by way of those.
const MOST_IMPORTS: usize = 256;
/// There may be so many ways to choose among the versions of those.
const MOST_BUILDS: usize = 64;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Where the schemas of Avro or Protobuf records are
    #[arg(long, value_name = "URL", required_if_eq_any([("format", "avro"), ("format", "protobuf")]))]
    schema_registry: Option<reqwest::Url>,
    /// USER:PASSWORD for the registry, or @FILE to read that from a file
    #[arg(long, value_name = "LOGIN", env = "TALLYFOLD_REGISTRY_LOGIN", hide_env_values = true)]
    registry_login: Option<String>,
    /// For the registry, trust only the authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = "schema_registry")]
    registry_ca: Option<String>,
    /// Whether the producers count a map's entry when they number nested Protobuf messages, as Python's does and Java's does not
    #[arg(long, value_name = "BOOL", requires = "schema_registry")]
    count_map_entries: Option<bool>,
}

pub enum Schema {
    Avro(Arc<avro::Shape>),
    /// It has a build for each choice among the versions of its imports.
    Protobuf(Vec<protobuf::Schema>),
}

impl Schema {
    pub fn of_avro(text: &str) -> Result<Self, String> {
        avro::Shape::of(text)
            .map(Self::Avro)
            .ok_or_else(|| "it refers to itself, or is malformed".into())
    }

    /// A choice of versions that does not compile is not the producer's. The errors are as [`protobuf::Schema::new`] has them.
    pub fn of_protobuf(
        text: &str,
        imports: &Imports,
        count_map_entries: Option<bool>,
    ) -> Result<Result<Self, String>> {
        let count = imports.values().fold(1, |count, it| it.len().saturating_mul(count));
        if count > MOST_BUILDS {
            return Ok(Err("its imports name too many versions of the same files".into()));
        }
        let (mut builds, mut failure) = (Vec::new(), String::new());
        for mut choice in 0..count {
            let mut chosen = BTreeMap::new();
            for (name, versions) in imports {
                chosen.insert(name.clone(), versions[choice % versions.len()].clone());
                choice /= versions.len();
            }
            match protobuf::Schema::new(text.into(), chosen, count_map_entries)? {
                Ok(build) => builds.push(build),
                Err(why) => failure = why,
            }
        }
        Ok(if builds.is_empty() { Err(failure) } else { Ok(Self::Protobuf(builds)) })
    }
}

/// The texts that each imported file may have, by its name.
pub type Imports = BTreeMap<String, Vec<String>>;

/// Schemas by their ids, or why they cannot be read. That makes each of their records a bad one.
pub type Schemas = BTreeMap<u32, Arc<Result<Schema, String>>>;

pub struct Registry {
    client: reqwest::Client,
    url: String,
    login: Option<String>,
    count_map_entries: Option<bool>,
    known: Mutex<Schemas>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Registered {
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Deserialize)]
struct Reference {
    /// What the import calls it.
    name: String,
    subject: String,
    version: i64,
}

/// The id of a value's schema, and the rest of that value.
pub fn framed(value: &[u8]) -> Option<(u32, &[u8])> {
    let (id, rest) = value.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), rest))
}

impl Registry {
    pub fn new(args: Args) -> Result<Option<Self>> {
        let Some(url) = args.schema_registry else { return Ok(None) };
        ensure!(
            ["http", "https"].contains(&url.scheme()),
            "--schema-registry must begin with http:// or https://"
        );
        let mut client = tallyfold_client::builder().timeout(TIMEOUT);
        if let Some(path) = args.registry_ca {
            client = client.tls_certs_only(Certificate::from_pem_bundle(
                &std::fs::read(&path).context(path)?,
            )?);
        } else if url.scheme() == "http" {
            // The machine may have no authorities at all.
            client = client.tls_certs_only([]);
        }
        let (url, login) = (
            url.as_str().trim_end_matches('/').into(),
            args.registry_login.map(secret).transpose()?,
        );
        Ok(Some(Self {
            client: client.build()?,
            url,
            login,
            count_map_entries: args.count_map_entries,
            known: Mutex::default(),
        }))
    }

    /// Those with these ids, as far as they exist. No record is bad because the registry is away.
    pub async fn schemas_of(&self, ids: BTreeSet<u32>) -> Result<Schemas> {
        let mut schemas = Schemas::new();
        for id in ids {
            if !self.known.lock().contains_key(&id) {
                let fetched =
                    self.fetch(id).await.with_context(|| format!("schema {id} of the registry"))?;
                self.known.lock().extend(fetched.map(|schema| (id, schema.into())));
            }
            schemas.extend(self.known.lock().get(&id).map(|schema| (id, schema.clone())));
        }
        Ok(schemas)
    }

    async fn fetch(&self, id: u32) -> Result<Option<Result<Schema, String>>> {
        let Some(Registered { schema, schema_type, references }) =
            self.get(&format!("schemas/ids/{id}")).await?
        else {
            return Ok(None);
        };
        let references = references.unwrap_or_default();
        Ok(Some(match schema_type.as_deref().unwrap_or("AVRO") {
            "AVRO" if references.is_empty() => Schema::of_avro(&schema),
            "AVRO" => Err("it refers to other schemas".into()),
            "PROTOBUF" => {
                let imports = self.imports(references).await?;
                Schema::of_protobuf(&schema, &imports, self.count_map_entries)?
            }
            other => Err(format!("its type is {other}")),
        }))
    }

    /// The schemas that a schema's references lead to. A producer is built with one version of each, so the one that
    /// the schema names itself wins.
    async fn imports(&self, own: Vec<Reference>) -> Result<Imports> {
        let own_names = BTreeSet::from_iter(own.iter().map(|it| it.name.clone()));
        let (mut waiting, mut seen, mut imports) =
            (VecDeque::from(own), BTreeSet::new(), Imports::new());
        while let Some(Reference { name, subject, version }) =
            waiting.pop_front().filter(|_| seen.len() < MOST_IMPORTS)
        {
            let subject = utf8_percent_encode(&subject, NOT_IN_PATHS);
            let path = format!("subjects/{subject}/versions/{version}");
            let is_settled = own_names.contains(&name) && imports.contains_key(&name);
            if is_settled || !seen.insert((name.clone(), path.clone())) {
                continue;
            }
            let found = self.get(&path).await.and_then(|it| it.context("it is missing"));
            let Registered { schema, references, .. } =
                found.with_context(|| format!("its import {name:?}"))?;
            let versions = imports.entry(name).or_default();
            if !versions.contains(&schema) {
                versions.push(schema);
            }
            waiting.extend(references.unwrap_or_default());
        }
        Ok(imports)
    }

    async fn get(&self, path: &str) -> Result<Option<Registered>> {
        let ask = || async {
            let mut request = self.client.get(format!("{}/{path}", self.url));
            if let Some(login) = &self.login {
                let (user, password) = login.split_once(':').unwrap_or((login, ""));
                request = request.basic_auth(user, Some(password));
            }
            let reply = request.send().await?;
            let status = reply.status();
            if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
                reply.error_for_status_ref()?;
            }
            Ok::<_, anyhow::Error>((status, reply.bytes().await?))
        };
        let in_full = || async { ask().await.map_err(|error| format!("{error:#}")) };
        let (status, body) = persist("asking the schema registry", in_full, |_| true)
            .await
            .map_err(anyhow::Error::msg)?;
        if serde_json::from_slice::<Value>(&body).is_ok_and(|it| it["error_code"] == NO_SUCH_SCHEMA)
        {
            return Ok(None);
        } else if !status.is_success() {
            bail!("it answers {status}");
        }
        Ok(Some(serde_json::from_slice(&body)?))
    }
}
