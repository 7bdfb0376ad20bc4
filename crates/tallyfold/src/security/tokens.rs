//! `tallyfold token`.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyfold_model::{Right, Token};
use tallyfold_workload::credentials::Credentials;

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
        #[arg(value_parser = ["read", "write", "admin"])]
        rights: Vec<String>,
    },
    /// Show the tokens' names and rights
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
    pub tokens: Vec<Token>,
}

pub async fn run(args: Args) -> Result<()> {
    let gateway = args.credentials.client(&args.url);
    match args.action {
        Action::Create { name, rights } => {
            let reply =
                gateway.post("/v1/tokens", &json!({"name": name, "rights": rights})).await?;
            println!("{}", serde_json::from_slice::<Issued>(&reply)?.token);
        }
        Action::List => {
            let Listing { tokens } = serde_json::from_slice(&gateway.get("/v1/tokens").await?)?;
            for Token { name, rights } in tokens {
                let rights: Vec<_> = Vec::from(rights).iter().map(Right::to_string).collect();
                println!("{name}\t{}", rights.join(","));
            }
        }
        Action::Revoke { name } => {
            gateway.post(&format!("/v1/tokens/{name}/revoke"), &()).await?;
            println!("{name} is revoked");
        }
    }
    Ok(())
}
