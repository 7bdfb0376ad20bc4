//! How the shell and the loader find a cluster, and what it tells them about its tables.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tallyfold_client::{Client, Credentials, Failure, Table, TableColumn};
use tallyfold_model::{Column, ColumnType, TableSpec};

pub const USUAL_URL: &str = "http://127.0.0.1:7001";
pub const IN_DOUBT: &str = "The statement may or may not take effect. Look before you repeat it.";
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A gateway, or several with commas between them
    #[arg(long, env = "TALLYFOLD_URL", default_value = USUAL_URL, value_delimiter = ',')]
    url: Vec<String>,
    #[command(flatten)]
    credentials: Credentials,
}

/// The gateways that the user named.
pub struct Connection {
    pub clients: Vec<Client>,
}

impl Connection {
    pub fn new(args: &Args) -> Self {
        Self { clients: args.url.iter().map(|url| args.credentials.client(url)).collect() }
    }

    /// Makes a request that is safe to repeat, of the first gateway that answers.
    /// A refusal is the error's [`Failure`].
    pub async fn request<T>(&self, send: impl AsyncFn(&Client) -> Result<T, Failure>) -> Result<T> {
        let mut silences = Vec::new();
        for client in &self.clients {
            match send(client).await {
                Err(Failure::Unanswered(why)) => {
                    let cause = why.rsplit(": ").next().unwrap_or_default();
                    silences.push(format!("{} does not answer: {cause}", client.url()));
                }
                outcome => return Ok(outcome?),
            }
        }
        let advice = "Name a gateway with --url, or start one with `tallyfold node`.";
        Err(anyhow!("{}\n{advice}", silences.join("\n")))
    }

    /// The same for a request that must not take effect twice. Only a gateway that has just answered
    /// gets it, and no other does if that one falls silent.
    pub async fn request_once<T>(
        &self,
        send: impl AsyncFnOnce(&Client) -> Result<T, Failure>,
    ) -> Result<T> {
        let probe = async |to: &Client| match to.with_timeout(PROBE_TIMEOUT).get("/healthz").await {
            Err(silence @ Failure::Unanswered(_)) => Err(silence),
            _ => Ok(to.clone()),
        };
        let client = self.request(probe).await?;
        match send(&client).await {
            Err(Failure::Unanswered(why)) => {
                let cause = why.rsplit(": ").next().unwrap_or_default();
                Err(anyhow!("{} does not answer: {cause}\n{IN_DOUBT}", client.url()))
            }
            outcome => Ok(outcome?),
        }
    }

    pub async fn tables(&self) -> Result<Vec<Table>> {
        self.request(async |client| client.tables().await).await
    }
}

/// What a tool knows of a table whose rows it reads by itself.
#[derive(Clone, PartialEq)]
pub struct KnownTable {
    /// As much of its declaration as checking rows needs.
    pub spec: TableSpec,
    /// Each batch names it, so that none is saved under columns for which it was not read.
    pub version: String,
    /// Whether its batches could ever expire.
    pub has_times: bool,
    /// Whether a later row replaces an earlier one, so that the order of its batches matters.
    pub is_keyed: bool,
}

impl KnownTable {
    pub fn of(table: &Table) -> Result<Self> {
        let version = table.version.clone();
        Ok(Self {
            spec: spec_of(table)?,
            version,
            has_times: table.time_column.is_some(),
            is_keyed: table.primary_key.is_some(),
        })
    }
}

fn spec_of(table: &Table) -> Result<TableSpec> {
    if let Some(declaration) = &table.declaration {
        return Ok(serde_json::from_value::<TableSpec>(declaration.clone())?.as_shown());
    }
    let column = |TableColumn { name, sql_type, nullable }: &TableColumn| {
        let column_type = type_named(sql_type);
        let column_type = column_type.with_context(|| format!("unknown type {sql_type}"))?;
        Ok(Column { name: name.clone(), column_type, nullable: *nullable })
    };
    Ok(TableSpec::plain(&table.name, table.columns.iter().map(column).collect::<Result<_>>()?))
}

fn type_named(name: &str) -> Option<ColumnType> {
    use ColumnType::{BigInt, Boolean, Date, Decimal, Double, Int, Text, Timestamp};
    if let Some(digits) = name.strip_prefix("DECIMAL(") {
        let (precision, scale) = digits.strip_suffix(')')?.split_once(',')?;
        return Some(Decimal { precision: precision.parse().ok()?, scale: scale.parse().ok()? });
    }
    let plain = [Boolean, Int, BigInt, Double, Text, Date, Timestamp];
    plain.into_iter().find(|known| known.to_string() == name)
}
