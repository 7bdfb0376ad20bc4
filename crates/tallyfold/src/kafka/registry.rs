//! A schema registry with Confluent's interface. An id always means the same schema, so each is fetched once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use krafka::ConsumerRecord;
use parking_lot::Mutex;
use reqwest::{Certificate, StatusCode};
use serde::Deserialize;
use serde_json::Value;

use super::{avro, persist, security::secret};

const TIMEOUT: Duration = Duration::from_secs(30);
/// The registry's own code for an id that it has never given. Any other 404 means a wrong address.
const NO_SUCH_SCHEMA: u64 = 40403;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Where the schemas of Avro records are
    #[arg(long, value_name = "URL", required_if_eq("format", "avro"))]
    schema_registry: Option<reqwest::Url>,
    /// USER:PASSWORD for the registry, or @FILE to read that from a file
    #[arg(long, value_name = "LOGIN", env = "TALLYFOLD_REGISTRY_LOGIN", hide_env_values = true)]
    registry_login: Option<String>,
    /// For the registry, trust only the authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = "schema_registry")]
    registry_ca: Option<String>,
}

/// Avro schemas by their ids, or why they cannot be read. That makes each of their records a bad one.
pub type Schemas = BTreeMap<u32, Arc<Result<avro::Schema, String>>>;

pub struct Registry {
    client: reqwest::Client,
    url: String,
    login: Option<String>,
    known: Mutex<Schemas>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Registered {
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<Value>>,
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
        Ok(Some(Self { client: client.build()?, url, login, known: Mutex::default() }))
    }

    /// Those that some records name, as far as they exist. No record is bad because the registry is away.
    pub async fn schemas_of(&self, records: &[ConsumerRecord]) -> Result<Schemas> {
        let mut schemas = Schemas::new();
        for id in BTreeSet::from_iter(records.iter().filter_map(avro::schema_id)) {
            if !self.known.lock().contains_key(&id) {
                let fetched =
                    self.fetch(id).await.with_context(|| format!("schema {id} of the registry"))?;
                self.known.lock().extend(fetched.map(|schema| (id, schema.into())));
            }
            schemas.extend(self.known.lock().get(&id).map(|schema| (id, schema.clone())));
        }
        Ok(schemas)
    }

    async fn fetch(&self, id: u32) -> Result<Option<Result<avro::Schema, String>>> {
        let ask = || async {
            let mut request = self.client.get(format!("{}/schemas/ids/{id}", self.url));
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
        let Registered { schema, schema_type, references } = serde_json::from_slice(&body)?;
        if schema_type.is_some_and(|it| it != "AVRO") {
            return Ok(None);
        }
        Ok(Some(match references.unwrap_or_default().is_empty() {
            true => avro::Schema::new(id, schema),
            false => Err("it refers to other schemas".into()),
        }))
    }
}
