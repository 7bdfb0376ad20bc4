//! `tallyfold token`.

use std::{
    collections::BTreeSet,
    num::{NonZeroU32, NonZeroU64},
};

use anyhow::Result;
use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyfold_client::{Credentials, escaped};
use tallyfold_model::{Code, Error, Limits, Priority, Right, Rights, Token};

/// The name that stands for every table.
const ALL_TABLES: &str = "*";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// A gateway
    #[arg(long, global = true, env = "TALLYFOLD_URL", default_value = "https://127.0.0.1:7001")]
    url: String,
    #[command(flatten)]
    credentials: Credentials,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a new token. It cannot be shown again
    Create {
        /// Whose it is, or what it is for
        name: String,
        /// What it allows; admin allows everything
        #[arg(long, required = true, value_delimiter = ',')]
        #[arg(value_parser = ["read", "write", "remove", "admin"])]
        rights: Vec<String>,
        /// The only tables that it may use, with their views; 'raw.*' is all of a schema, and '*' all
        /// [default: all, or none with --schemas]
        #[arg(long, value_delimiter = ',')]
        tables: Option<Vec<String>>,
        /// The schemas in which it may do everything, as a tool such as dbt must; elsewhere it has only --tables
        #[arg(long, value_delimiter = ',')]
        schemas: Option<Vec<String>>,
        /// When it stops working, such as 2027-06-30T00:00:00Z [default: never]
        #[arg(long)]
        expires: Option<String>,
        /// Its share of the scans while they wait [default: normal]
        #[arg(long, value_parser = ["low", "normal", "high"])]
        priority: Option<String>,
        /// How many of its statements run at once at a gateway
        #[arg(long)]
        max_concurrent: Option<NonZeroU32>,
        /// The longest that a statement runs
        #[arg(long)]
        max_time_ms: Option<NonZeroU64>,
        /// How many bytes a query may move between nodes
        #[arg(long)]
        max_bytes_moved: Option<NonZeroU64>,
    },
    /// Show the tokens' names, rights, tables and limits
    List,
    /// Make a token useless; when this returns, no gateway accepts it
    Revoke {
        /// As `list` shows it
        name: String,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Issued {
    pub token: String,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub tokens: Vec<DescribedToken>,
}

/// A token in JSON. An unknown field is refused, since a misspelt `tables` would grant them all.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescribedToken {
    pub name: String,
    rights: Vec<Right>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tables: Option<BTreeSet<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    schemas: Option<BTreeSet<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    priority: Option<Priority>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_concurrent: Option<NonZeroU32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_time_ms: Option<NonZeroU64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_bytes_moved: Option<NonZeroU64>,
}

impl From<&Token> for DescribedToken {
    fn from(Token { name, rights }: &Token) -> Self {
        // Version 11 stored that name as any other, and it reaches nothing.
        let tables =
            rights.scope().map(|it| it.iter().filter(|it| *it != ALL_TABLES).cloned().collect());
        let tables = tables.or_else(|| rights.schemas().map(|_| [ALL_TABLES.into()].into()));
        let Limits { expires_micros, priority, max_concurrent, max_time_ms, max_bytes_moved } =
            rights.limits();
        let expires = expires_micros.and_then(DateTime::from_timestamp_micros);
        Self {
            name: name.clone(),
            rights: rights.listed(),
            tables,
            schemas: rights.schemas().map(|owned| BTreeSet::clone(owned)),
            expires: expires.map(|time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true)),
            priority: Some(priority).filter(|&it| it != Priority::default()),
            max_concurrent,
            max_time_ms,
            max_bytes_moved,
        }
    }
}

impl TryFrom<DescribedToken> for Token {
    type Error = Error;

    fn try_from(described: DescribedToken) -> Result<Self, Error> {
        let DescribedToken { max_concurrent, max_time_ms, max_bytes_moved, .. } = described;
        let limits = Limits {
            expires_micros: described.expires.as_deref().map(expiry).transpose()?,
            priority: described.priority.unwrap_or_default(),
            max_concurrent,
            max_time_ms,
            max_bytes_moved,
        };
        let has_schemas = described.schemas.as_ref().is_some_and(|it| !it.is_empty());
        let tables = described.tables.or(described.schemas.as_ref().map(|_| BTreeSet::new()));
        if !has_schemas && tables.as_ref().is_some_and(BTreeSet::is_empty) {
            return Err(Error::new(
                Code::BadRequest,
                "name at least one table or schema, or no list",
            ));
        }
        let tables = tables.filter(|it| !it.contains(ALL_TABLES));
        let rights = Rights::new(&described.rights, tables)?.within(limits);
        let rights = rights.owning(described.schemas.into_iter().flatten())?;
        Ok(Self { name: described.name, rights })
    }
}

fn expiry(text: &str) -> Result<i64, Error> {
    let bad = |why| Error::new(Code::BadRequest, format!("expires: {text:?} {why}"));
    let time =
        DateTime::parse_from_rfc3339(text).map_err(|_| bad("is not like 2027-06-30T00:00:00Z"))?;
    (time > chrono::Utc::now()).then(|| time.timestamp_micros()).ok_or_else(|| bad("has passed"))
}

impl DescribedToken {
    /// Its fields, with tabs between them. Each limit is `name=value`.
    fn line(&self) -> String {
        let rights = Vec::from_iter(self.rights.iter().map(Right::to_string)).join(",");
        let tables = self.tables.clone().filter(|it| !it.is_empty() || self.schemas.is_none());
        let tables = tables.map(|tables| match tables.is_empty() {
            true => "(no tables)".into(),
            false => Vec::from_iter(tables).join(","),
        });
        let schemas =
            self.schemas.clone().map(|it| format!("schemas={}", Vec::from_iter(it).join(",")));
        let all = json!(self);
        let limits = ["expires", "priority", "max_concurrent", "max_time_ms", "max_bytes_moved"];
        let limits = limits.into_iter().filter_map(|name| {
            all.get(name).map(|value| format!("{name}={}", value.to_string().trim_matches('"')))
        });
        Vec::from_iter(
            [self.name.clone(), rights].into_iter().chain(tables).chain(schemas).chain(limits),
        )
        .join("\t")
    }
}

pub async fn run(args: Args) -> Result<()> {
    let gateway = args.credentials.client(&args.url);
    match args.action {
        Action::Create {
            name,
            rights,
            tables,
            schemas,
            expires,
            priority,
            max_concurrent,
            max_time_ms,
            max_bytes_moved,
        } => {
            // A gateway of version 11 would take a missing list for all tables, and refuses an empty one.
            let tables = tables.or(schemas.as_ref().map(|_| Vec::new()));
            let token = json!({
                "name": name, "rights": rights, "tables": tables, "schemas": schemas,
                "expires": expires, "priority": priority, "max_concurrent": max_concurrent,
                "max_time_ms": max_time_ms, "max_bytes_moved": max_bytes_moved,
            });
            let reply = gateway.post("/v1/tokens", &token).await?;
            println!("{}", serde_json::from_slice::<Issued>(&reply)?.token);
        }
        Action::List => {
            let Listing { tokens } = serde_json::from_slice(&gateway.get("/v1/tokens").await?)?;
            tokens.iter().for_each(|token| println!("{}", token.line()));
        }
        Action::Revoke { name } => {
            gateway.post(&format!("/v1/tokens/{}/revoke", escaped(&name)), &()).await?;
            println!("{name} is revoked");
        }
    }
    Ok(())
}
