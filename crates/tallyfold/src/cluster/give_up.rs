//! `tallyfold cluster give-up`: lists the batches whose every copy is destroyed, and gives them up.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_client::{Client, table_path};

use crate::connect::{self, Connection};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// The table whose batches are lost
    #[arg(long)]
    table: String,
    /// Do not ask, provided that exactly this many batches are listed
    #[arg(long, value_name = "BATCHES")]
    confirm: Option<u64>,
    /// Also delete the last copies of this many batches from before an ALTER TABLE, whose rewritten forms are lost
    #[arg(long, value_name = "BATCHES")]
    predecessors: Option<u64>,
}

#[derive(Deserialize)]
struct Listing {
    lost: Vec<Lost>,
}

#[derive(Deserialize)]
struct Lost {
    partition: u64,
    batches: u64,
    rows: u64,
    listed: Vec<Batch>,
    unlisted: Vec<Epoch>,
    #[serde(rename = "files_set_aside")]
    files_quarantined: u64,
    may_be_more: bool,
    predecessors: Option<Predecessors>,
}

#[derive(Deserialize)]
struct Predecessors {
    later: Vec<Predecessor>,
}

#[derive(Deserialize)]
struct Predecessor {
    producer: String,
    seq: u64,
    snapshot: u64,
}

#[derive(Deserialize)]
struct Batch {
    producer: String,
    seq: u64,
    rows: u64,
    snapshot: u64,
}

#[derive(Deserialize)]
struct Epoch {
    after: u64,
    through: u64,
    batches: u64,
}

pub async fn run(Args { connect, table, confirm, predecessors }: Args) -> Result<()> {
    let connection = Connection::new(&connect);
    let path = table_path(&table, "lost");
    let listing = connection
        .request(async |it| it.with_patience(Client::LISTING_PATIENCE).get(&path).await)
        .await?;
    let Listing { lost } = serde_json::from_slice(&listing)?;
    if lost.is_empty() {
        println!("no batch of {table} is lost");
        return Ok(());
    }
    lost.iter().for_each(print);
    let batches: u64 = lost.iter().map(|lost| lost.batches).sum();
    let confirmed = match confirm {
        None if stdin().is_terminal() => {
            println!("To give them up for good, type their number, {batches}:");
            stdin().lines().next().transpose()?.and_then(|line| line.trim().parse().ok())
        }
        confirm => confirm,
    };
    if confirmed != Some(batches) {
        bail!("nothing was given up; to give up these batches, add --confirm {batches}");
    }
    let path = table_path(&table, "lost/give-up");
    let mut consent = json!({"batches": batches});
    if let Some(predecessors) = predecessors {
        consent["predecessors"] = predecessors.into();
    }
    let post =
        async |it: &Client| it.with_patience(Client::LISTING_PATIENCE).post(&path, &consent).await;
    let reply: Value = serde_json::from_slice(&connection.request(post).await?)?;
    println!("{batches} batches are given up from snapshot {} on", reply["snapshot"]);
    Ok(())
}

fn print(lost: &Lost) {
    let Lost { partition, batches, rows, listed, unlisted, files_quarantined, may_be_more, .. } =
        lost;
    println!("partition {partition} has lost {batches} batches with {rows} rows:");
    for Batch { producer, seq, rows, snapshot } in listed {
        println!("  {}/{seq}: {rows} rows, snapshot {snapshot}", producer.escape_debug());
    }
    for Epoch { after, through, batches } in unlisted {
        println!("  {batches} batches of snapshots ({after}, {through}], whose names are lost too");
    }
    for Predecessor { producer, seq, snapshot } in lost.predecessors.iter().flat_map(|it| &it.later)
    {
        let producer = producer.escape_debug();
        println!(
            "  The predecessor {producer}/{seq} can only be fetched, with ?snapshot={snapshot}."
        );
    }
    if *may_be_more {
        println!("  It may have lost more, which are listed once these are given up.");
    }
    if *files_quarantined > 0 {
        println!(
            "  Its workers keep {files_quarantined} files that are unreadable, damaged or older than an \
             erasure. Those may have these rows, and giving up deletes them."
        );
    }
}
