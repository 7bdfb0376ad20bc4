//! How the shell and the loader find a cluster, and what it tells them about its tables.

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;
use tallyfold_model::{Column, ColumnType, Placement, TableSpec};
use tallyfold_workload::{
    client::{Client, Failure},
    credentials::Credentials,
};

pub const USUAL_URL: &str = "http://127.0.0.1:7001";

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

/// A table, as `GET /v1/tables` describes it.
#[derive(Deserialize)]
pub struct Table {
    pub name: String,
    pub columns: Vec<TableColumn>,
    pub time_column: Option<String>,
    pub cluster_by: Option<String>,
    pub views: Vec<View>,
}

#[derive(Deserialize)]
pub struct TableColumn {
    pub name: String,
    #[serde(rename = "type")]
    pub sql_type: String,
    pub nullable: bool,
}

#[derive(Deserialize)]
pub struct View {
    pub name: String,
    pub select: String,
}

impl Connection {
    pub fn new(args: &Args) -> Self {
        Self { clients: args.url.iter().map(|url| args.credentials.client(url)).collect() }
    }

    /// Makes a request of the first gateway that answers. A refusal is the error's [`Failure`].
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

    pub async fn tables(&self) -> Result<Vec<Table>> {
        #[derive(Deserialize)]
        struct Catalog {
            tables: Vec<Table>,
        }
        let json = self.request(async |client| client.get("/v1/tables").await).await?;
        Ok(serde_json::from_slice::<Catalog>(&json).context("reading the list of tables")?.tables)
    }
}

impl Table {
    /// As much of the table's declaration as checking rows needs.
    pub fn spec(&self) -> Result<TableSpec> {
        let column = |TableColumn { name, sql_type, nullable }: &TableColumn| {
            let column_type = type_named(sql_type);
            let column_type = column_type.with_context(|| format!("unknown type {sql_type}"))?;
            Ok(Column { name: name.clone(), column_type, nullable: *nullable })
        };
        Ok(plain_table(&self.name, self.columns.iter().map(column).collect::<Result<_>>()?))
    }
}

/// A table with no options.
pub fn plain_table(name: &str, columns: Vec<Column>) -> TableSpec {
    let (name, placement) = (name.into(), Placement::default());
    TableSpec { name, columns, time_column: None, cluster_by: None, retention: None, placement }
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
