//! `tallyfold cluster set-time`: tells the ledger the time that retention is to go by.

use anyhow::Result;
use chrono::{DateTime, Utc};
use tallyfold_client::Client;

use crate::connect::{self, Connection};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Such as 2027-01-31T12:00:00Z; by default what this machine's clock shows
    #[arg(long, value_name = "TIME")]
    to: Option<DateTime<Utc>>,
}

pub async fn run(Args { connect, to }: Args) -> Result<()> {
    let time = || to.unwrap_or_else(Utc::now);
    Connection::new(&connect).request(async |it: &Client| it.set_time(time()).await).await?;
    println!("retention goes on from {}", time().to_rfc3339());
    Ok(())
}
