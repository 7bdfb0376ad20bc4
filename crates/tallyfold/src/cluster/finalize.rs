//! `tallyfold cluster finalize`: the last step of a rolling upgrade.

use anyhow::Result;
use serde_json::Value;
use tallyfold_client::Client;

use crate::connect::{Args, Connection};

pub async fn run(connect: Args) -> Result<()> {
    let finalize = async |gateway: &Client| gateway.post("/v1/cluster/finalize", &()).await;
    let reply: Value = serde_json::from_slice(&Connection::new(&connect).request(finalize).await?)?;
    println!("the cluster is at version {}", reply["version"]);
    Ok(())
}
