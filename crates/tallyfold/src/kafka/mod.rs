//! `tallyfold kafka`: saves each record of a topic in a table, exactly once.
//!
//! The consumer keeps no state, and commits nothing to Kafka. Each partition of the topic is a producer
//! whose *offset* is in Tallyfold's ledger. A batch names the range of offsets that it covers, and counts
//! only if that range begins at the producer's offset, which the same commit moves to the range's end.
//! So the saved batches of a partition always tile its log, whoever sent them and however they were cut.
//! A consumer that is refused asks where the offset is now, and carries on from there.
//!
//! ```text
//! brokers ──▶ reader ──rounds of chunks──▶ writer ──▶ decoder ──rows──▶ the table
//!               ▲                            │           └──rejects──▶ the dead-letter table, in the same commit
//!               └──────── progress ◀─────────┘
//! ```
//!
//! Left out: consumer groups, since two consumers of one partition are safe and `--partitions` shares
//! the work; and a record's headers as columns.

mod avro;
mod changes;
mod cluster;
mod compaction;
mod dead_letters;
mod decoder;
mod envelope;
mod fingerprint;
mod json;
mod logical;
mod mapping;
mod progress;
mod protobuf;
mod reader;
mod registry;
mod rewriter;
mod scan;
mod security;
mod staging;
mod topic;
mod unguarded;
mod writer;

use std::{net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use self::{
    cluster::Cluster, compaction::Compaction, decoder::Decoder, progress::Progress, reader::Reader,
    topic::Topic, writer::Writer,
};
use crate::{connect, log};

/// Kafka's number for a partition of a topic.
type Partition = i32;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Some of Kafka's brokers, as HOST:PORT with commas between them
    #[arg(long)]
    brokers: String,
    /// The topic to read
    #[arg(long)]
    topic: String,
    /// The table to save its records in
    #[arg(long)]
    table: String,
    /// How a record's value is written
    #[arg(long, default_value = "json")]
    format: decoder::RecordFormat,
    /// The columns of a CSV record, which has no header [default: all of the table's, in order]
    #[arg(long, value_delimiter = ',')]
    columns: Option<Vec<String>>,
    /// Put bad records in this table, which is made if need be, instead of stopping at them
    #[arg(long, value_name = "TABLE")]
    dead_letter_table: Option<String>,
    /// What the table calls its offsets; a new name reads the topic afresh [default: kafka:TOPIC]
    #[arg(long)]
    name: Option<String>,
    /// Serve Prometheus metrics at this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    mapping: mapping::Mapping,
    #[command(flatten)]
    registry: registry::Args,
    #[command(flatten)]
    reading: reader::Args,
    #[command(flatten)]
    security: security::Args,
}

/// Runs until Ctrl-C or an error. To stop needs no care, since the offsets are never ahead of the rows.
pub async fn run(args: Args) -> Result<()> {
    log::start("info,krafka=error", log::Format::Auto)?;
    let has_an_end = args.reading.stop_at_end;
    tokio::select! {
        () = crate::told_to_stop()? => {
            ensure!(!has_an_end, "interrupted before the end of the topic; run this again");
            Ok(())
        }
        outcome = consume(args) => outcome,
    }
}

async fn consume(args: Args) -> Result<()> {
    let (progress, began_ms) = (Arc::new(Progress::default()), compaction::now_ms());
    let _metrics = match args.metrics {
        Some(address) => Some(progress.serve(address).await?),
        None => None,
    };
    let cluster = Arc::new(Cluster::new(&args.connect));
    let spec = cluster.table(&args.table).await?;
    let spec = spec.with_context(|| format!("there is no table {:?}", args.table))?;
    let registry = registry::Registry::new(args.registry)?;
    let (has_deletions, whole_before) =
        (args.mapping.envelope.is_some(), args.mapping.whole_before);
    let decoder = Arc::new(Decoder::new(spec, args.format, args.columns, args.mapping, registry)?);
    if let Some(table) = &args.dead_letter_table {
        ensure!(*table != args.table, "the dead letters need a table of their own");
        dead_letters::create(&cluster, table).await?;
    }

    let name = args.name.unwrap_or_else(|| format!("kafka:{}", args.topic));
    let topic = Topic::connect(&args.brokers, args.security.config()?, args.topic, name).await?;
    let topic = Arc::new(topic);
    unguarded::check(&cluster, &topic, &decoder, &args.reading).await?;
    if !topic.is_only_log_of(cluster.offsets(&args.table).await?.keys()) {
        decoder.check_takes_several_logs()?;
    }
    let compaction = has_deletions.then(|| {
        Arc::new(Compaction {
            cluster: cluster.clone(),
            topic: topic.clone(),
            table: args.table.clone(),
            progress: progress.clone(),
            needs_every_record: whole_before,
            skip_deleted: args.reading.skip_deleted,
            first_gaps: Mutex::default(),
        })
    });
    if let Some(compaction) = &compaction {
        compaction.find_first_gaps(args.reading.partitions.as_deref()).await?;
    }
    let writer = Writer {
        cluster: cluster.clone(),
        topic: topic.clone(),
        table: args.table.clone(),
        decoder: decoder.into(),
        dead_letter_table: args.dead_letter_table,
        epochs: Mutex::default(),
        fingerprints: Mutex::default(),
        progress: progress.clone(),
        compaction: compaction.clone(),
    };
    let linger = Duration::from_millis(args.reading.linger_ms);
    let reader = Reader::new(args.reading, topic.clone(), cluster, args.table, progress.clone());

    // One round is read while the one before it is saved. What was read before an error is saved too.
    let (rounds, to_save) = mpsc::channel(1);
    let reading = tokio::spawn(async move { reader.await?.run(rounds).await });
    let watching = OptionFuture::from(compaction.as_ref().map(|it| it.watch()));
    tokio::select! {
        outcome = writer.run(to_save) => outcome?,
        Some(error) = watching => return Err(error),
        error = writer.watch_offsets() => return Err(error),
        never = progress.watch(&topic, linger) => match never {},
    }
    progress.report();
    reading.await??;
    match compaction {
        Some(compaction) => compaction.note_end(began_ms).await,
        None => Ok(()),
    }
}

/// Tries again for as long as the failure may pass, since a consumer is meant to outlast outages.
async fn persist<T, E: std::fmt::Display, Attempt: Future<Output = Result<T, E>>>(
    what: &str,
    attempt: impl Fn() -> Attempt,
    may_pass: impl Fn(&E) -> bool,
) -> Result<T, E> {
    const LONGEST_PAUSE: Duration = Duration::from_secs(3);
    const WARN_EVERY: Duration = Duration::from_secs(10);
    let mut pause = Duration::from_millis(100);
    loop {
        let mut trying = pin!(attempt());
        let outcome = loop {
            match timeout(WARN_EVERY, &mut trying).await {
                Ok(outcome) => break outcome,
                Err(_) => tracing::warn!("{what}: no answer yet"),
            }
        };
        match outcome {
            Err(error) if may_pass(&error) => tracing::warn!("{what}: {error}; trying again"),
            outcome => return outcome,
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}
