//! `tallyfold token`.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyfold_client::{Credentials, escaped};
use tallyfold_model::{Error, Right, Rights, Token};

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
        /// The only tables that it may use, with their views [default: all]
        #[arg(long, value_delimiter = ',')]
        tables: Option<Vec<String>>,
    },
    /// Show the tokens' names, rights and tables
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
}

impl From<&Token> for DescribedToken {
    fn from(Token { name, rights }: &Token) -> Self {
        let tables = rights.scope().map(|scope| BTreeSet::clone(scope));
        Self { name: name.clone(), rights: rights.listed(), tables }
    }
}

impl TryFrom<DescribedToken> for Token {
    type Error = Error;

    fn try_from(DescribedToken { name, rights, tables }: DescribedToken) -> Result<Self, Error> {
        Ok(Self { name, rights: Rights::new(&rights, tables)? })
    }
}

pub async fn run(args: Args) -> Result<()> {
    let gateway = args.credentials.client(&args.url);
    match args.action {
        Action::Create { name, rights, tables } => {
            let token = json!({"name": name, "rights": rights, "tables": tables});
            let reply = gateway.post("/v1/tokens", &token).await?;
            println!("{}", serde_json::from_slice::<Issued>(&reply)?.token);
        }
        Action::List => {
            let Listing { tokens } = serde_json::from_slice(&gateway.get("/v1/tokens").await?)?;
            for DescribedToken { name, rights, tables } in tokens {
                let rights: Vec<_> = rights.iter().map(Right::to_string).collect();
                let tables = tables.map(|tables| format!("\t{}", Vec::from_iter(tables).join(",")));
                println!("{name}\t{}{}", rights.join(","), tables.unwrap_or_default());
            }
        }
        Action::Revoke { name } => {
            gateway.post(&format!("/v1/tokens/{}/revoke", escaped(&name)), &()).await?;
            println!("{name} is revoked");
        }
    }
    Ok(())
}
