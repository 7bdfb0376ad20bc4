//! How the shell and the loader find a cluster, and what it tells them about its tables.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tallyfold_client::{Client, Credentials, Failure, Gateways, Table, TableColumn};
use tallyfold_model::{Code, Column, ColumnType, Reason, Snapshot, TableId, TableSpec};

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
    /// The one that served the last request, and is asked first.
    preferred: AtomicUsize,
}

impl Connection {
    pub fn new(args: &Args) -> Self {
        let clients = args.url.iter().map(|url| args.credentials.client(url)).collect();
        Self { clients, preferred: 0.into() }
    }

    /// The same gateways, for requests that take turns at them and are repeated.
    pub fn gateways(&self) -> Gateways {
        let watched = self.clients.iter().map(Client::watched);
        Gateways::new(watched).passing_over(self.preferred.load(Relaxed))
    }

    /// Makes a request that is safe to repeat, of one gateway after another until one can serve it.
    /// A refusal is the error's [`Failure`].
    pub async fn request<T>(&self, send: impl AsyncFn(&Client) -> Result<T, Failure>) -> Result<T> {
        let (mut silences, mut refusal) = (Vec::new(), None);
        let preferred = self.preferred.load(Relaxed);
        for at in (preferred..self.clients.len()).chain(0..preferred) {
            let client = &self.clients[at];
            match send(client).await {
                Err(Failure::Unanswered(why)) => {
                    let cause = why.rsplit(": ").next().unwrap_or_default();
                    silences.push(format!("{} does not answer: {cause}", client.url()));
                }
                Err(failure) if may_be_own_fault(client, &failure).await => refusal = Some(failure),
                outcome => {
                    self.preferred.store(at, Relaxed);
                    return Ok(outcome?);
                }
            }
        }
        if let Some(refusal) = refusal {
            return Err(refusal.into());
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
        let is_up = async |to: &Client| match probe(to, "/healthz").await {
            Err(silence @ Failure::Unanswered(_)) => Err(silence),
            _ => Ok(to.clone()),
        };
        // Of several it takes one that is ready. If none is, any that is up may still wait for that.
        let ready = match self.clients.len() {
            1 => None,
            _ => self.request(async |to| probe(to, "/readyz").await).await.ok(),
        };
        let client = match ready {
            Some(client) => client,
            None => self.request(is_up).await?,
        };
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

/// Gives the gateway if it answers well at a path, and soon.
async fn probe(gateway: &Client, path: &str) -> Result<Client, Failure> {
    gateway.with_timeout(PROBE_TIMEOUT).get(path).await.map(|_| gateway.clone())
}

/// Whether a gateway may have refused a request because it is cut off from its peers, or about to stop. A
/// query that has run out of time at a sound one would only do so again.
async fn may_be_own_fault(gateway: &Client, failure: &Failure) -> bool {
    matches!(failure, Failure::Refused(it) if it.status == 503)
        && (!is_refusal(failure, Code::Timeout) || probe(gateway, "/readyz").await.is_err())
}

/// Whether the cluster has refused a request for this reason.
pub fn is_refusal(failure: &Failure, code: Code) -> bool {
    matches!(failure, Failure::Refused(refusal) if refusal.code == code.name())
}

/// Whether a node has refused a request for one of the reasons that it names.
pub fn is_refusal_for(failure: &Failure, reason: Reason) -> bool {
    let name = reason.name().expect("clients are told of this reason");
    matches!(failure, Failure::Refused(refusal) if refusal.reason.as_deref() == Some(name))
}

/// What a tool knows of a table whose rows it reads by itself.
#[derive(Clone, PartialEq)]
pub struct KnownTable {
    /// As much of its declaration as checking rows needs, with the columns that clients see.
    pub spec: TableSpec,
    /// The same with its dropped columns and its history. A batch's digest is of these columns.
    pub stored: tallyfold_model::Table,
    version: String,
    defaults_version: Option<String>,
    /// Its primary key. With one a later row replaces an earlier, so the order of its batches matters.
    pub key: Option<Vec<String>>,
    /// The column whose greatest value wins among the rows of one key.
    pub version_column: Option<String>,
    /// Whether a view outlives its rows. The cluster then refuses a row on which that view fails.
    pub has_lasting_view: bool,
}

impl KnownTable {
    pub fn of(table: &Table) -> Result<Self> {
        let mut stored = tallyfold_model::Table::new(TableId(0), Snapshot::EMPTY, spec_of(table)?);
        let is_time = |it: &Column| table.time_column.as_ref() == Some(&it.name);
        stored.spec.time_column = stored.spec.columns.iter().position(is_time);
        if let Some(alterations) = &table.alterations {
            stored.history.alterations = serde_json::from_value(alterations.clone())?;
        }
        Ok(Self {
            spec: stored.spec.as_shown(),
            stored,
            version: table.version.clone(),
            defaults_version: table.defaults_version.clone(),
            key: table.primary_key.clone(),
            version_column: table.version_column.clone(),
            has_lasting_view: table.views.iter().any(|view| view.outlives_rows),
        })
    }

    #[cfg(test)]
    pub fn plain(spec: TableSpec) -> Self {
        Self {
            stored: tallyfold_model::Table::new(TableId(0), Snapshot::EMPTY, spec.clone()),
            spec,
            version: String::new(),
            defaults_version: None,
            key: None,
            version_column: None,
            has_lasting_view: false,
        }
    }

    /// Whether its batches could ever expire.
    pub fn has_times(&self) -> bool {
        self.stored.spec.time_column.is_some()
    }

    /// What a batch names, so that it is not saved under columns for which it was not read. The table
    /// may grow to `widest` columns, and may get other defaults unless the rows have them filled in.
    pub fn condition(&self, widest: usize, has_defaults: bool) -> String {
        let dropped = self.stored.spec.columns.len() - self.spec.columns.len();
        let defaults = self.defaults_version.as_ref().filter(|_| has_defaults);
        let defaults = defaults.map(|it| format!(":{it}")).unwrap_or_default();
        format!("{}:{}{defaults}", self.version, widest + dropped)
    }

    /// Whether a [condition](Self::condition) can name its defaults.
    pub fn guards_defaults(&self) -> bool {
        self.defaults_version.is_some()
    }

    /// Each declaration under which a saved batch may have been read, from the present one back.
    /// They are those by which the cluster recognises a replay.
    pub fn declarations(&self) -> impl Iterator<Item = TableSpec> {
        let former = std::iter::once_with(|| self.stored.former_declarations(Snapshot::EMPTY));
        std::iter::once(self.stored.spec.clone()).chain(former.flatten())
    }
}

fn spec_of(table: &Table) -> Result<TableSpec> {
    if let Some(declaration) = &table.declaration {
        return Ok(serde_json::from_value(declaration.clone())?);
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
