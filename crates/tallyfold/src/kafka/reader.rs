//! Reads the topic from the table's offsets on, and cuts what it reads into rounds.
//!
//! A partition's chunks follow each other without a gap, though their records need not: compaction,
//! aborted transactions and the markers of transactions all use up offsets. Only committed records are
//! read. The one gap that loses data, where Kafka's retention has overtaken the table, is an error.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use krafka::{
    ConsumerRecord, KrafkaError,
    consumer::{AutoOffsetReset, Consumer, IsolationLevel},
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{
    Partition,
    cluster::Cluster,
    progress::{Fate, Progress},
    topic::Topic,
};

/// A round ends early once its records take so much memory. Three rounds may exist at once.
const ROUND_BYTES: usize = 64 << 20;
const FETCH_BYTES: i32 = 16 << 20;
const PARTITION_FETCH_BYTES: i32 = 4 << 20;
/// Bounds what a highly compressed fetch is unpacked to.
const MOST_RECORDS_IN_A_POLL: i32 = 131_072;
/// A fetch waits this long for records. Requests for offsets wait behind it on the same connection.
const POLL_WAIT: Duration = Duration::from_millis(100);
/// Brokers that are up are read on while the list of partitions is out of reach.
const METADATA_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// How long records are gathered into one batch
    #[arg(long, default_value = "1000", value_name = "MS")]
    linger_ms: u64,
    /// Read only these partitions, to share a topic among consumers [default: all, and new ones]
    #[arg(long, value_delimiter = ',')]
    partitions: Option<Vec<Partition>>,
    /// Go on if Kafka has deleted records that were never saved, instead of stopping
    #[arg(long)]
    skip_deleted: bool,
    /// Exit once all that the topic held at the start is saved
    #[arg(long)]
    stop_at_end: bool,
}

/// A range of one partition's log, with those of its records that have a value.
pub struct Chunk {
    pub partition: Partition,
    pub offsets: Range<u64>,
    pub records: Vec<ConsumerRecord>,
}

pub struct Reader {
    args: Args,
    topic: Arc<Topic>,
    consumer: Consumer,
    cluster: Arc<Cluster>,
    table: String,
    progress: Arc<Progress>,
    /// For each partition, what has been read of it in this round.
    chunks: BTreeMap<Partition, Chunk>,
}

impl Reader {
    pub async fn new(
        args: Args,
        topic: Arc<Topic>,
        cluster: Arc<Cluster>,
        table: String,
        progress: Arc<Progress>,
    ) -> Result<Self> {
        topic.check_is_topic_of(cluster.offsets(&table).await?.keys())?;
        let consumer = (topic.kafka.consumer_without_group())
            .isolation_level(IsolationLevel::ReadCommitted)
            .auto_offset_reset(AutoOffsetReset::None)
            .enable_auto_commit(false)
            .metrics_push(false)
            .fetch_max_bytes(FETCH_BYTES)
            .max_partition_fetch_bytes(PARTITION_FETCH_BYTES)
            .max_poll_records(MOST_RECORDS_IN_A_POLL)
            .max_buffered_records(MOST_RECORDS_IN_A_POLL)
            .build()
            .await?;
        Ok(Self { args, topic, consumer, cluster, table, progress, chunks: BTreeMap::new() })
    }

    pub async fn run(mut self, rounds: mpsc::Sender<Vec<Chunk>>) -> Result<()> {
        while self.chunks.is_empty() {
            self.take_new_partitions().await?;
        }
        let ends = match self.args.stop_at_end {
            true => Some(self.topic.stable_ends(&self.partitions()).await?),
            false => None,
        };
        loop {
            let out_of_range = self.read_round().await?;
            let round = self.end_round().await?;
            if !round.is_empty() && rounds.send(round).await.is_err() {
                return Ok(());
            }
            let is_read =
                |(partition, &end): (_, &u64)| self.chunks[partition].offsets.start >= end;
            if ends.as_ref().is_some_and(|ends| ends.iter().all(is_read)) {
                return Ok(());
            }
            self.locate(&out_of_range).await?;
            self.follow_rivals().await?;
            self.take_new_partitions().await?;
        }
    }

    fn partitions(&self) -> Vec<Partition> {
        self.chunks.keys().copied().collect()
    }

    /// Reads for the length of a round, or until some partitions, which it gives, lack their next offset.
    async fn read_round(&mut self) -> Result<Vec<Partition>> {
        let deadline = Instant::now() + Duration::from_millis(self.args.linger_ms);
        let mut bytes = 0;
        loop {
            match self.consumer.poll(POLL_WAIT).await {
                Ok(records) => {
                    for record in records {
                        bytes += size_of::<ConsumerRecord>() + payload_bytes(&record);
                        self.add(record)?;
                    }
                }
                Err(KrafkaError::NoOffset { partitions, .. }) => {
                    return Ok(partitions.into_iter().map(|(_, partition)| partition).collect());
                }
                Err(error) if error.is_retriable() => {
                    tracing::warn!("reading {:?}: {error}; trying again", self.topic.name);
                    sleep(POLL_WAIT).await;
                }
                Err(error) => return Err(error).context(format!("reading {:?}", self.topic.name)),
            }
            if bytes >= ROUND_BYTES || Instant::now() >= deadline {
                return Ok(Vec::new());
            }
        }
    }

    fn add(&mut self, record: ConsumerRecord) -> Result<()> {
        let chunk = self.chunks.get_mut(&record.partition).context("an unassigned partition")?;
        chunk.extend_to(record.offset as u64, &self.topic)?;
        chunk.offsets.end += 1;
        match record.value.as_ref().is_some_and(|value| !value.is_empty()) {
            true => chunk.records.push(record),
            false => self.progress.count(Fate::Empty, 1),
        }
        Ok(())
    }

    /// Takes the chunks that cover anything, and begins the next ones where they end.
    async fn end_round(&mut self) -> Result<Vec<Chunk>> {
        // The library fetches by the id in its cache, so a new topic's records cannot come before this.
        let cached = self.consumer.fetch_metadata(None).await?.topics;
        let mut ours = cached.iter().filter(|it| it.name == self.topic.name);
        ours.try_for_each(|it| self.topic.check_id(it.topic_id))?;

        let mut round = Vec::new();
        for (&partition, chunk) in &mut self.chunks {
            if let Some(position) = self.consumer.position(&self.topic.name, partition).await {
                chunk.extend_to(position as u64, &self.topic)?;
            }
            if !chunk.offsets.is_empty() {
                let next = Chunk::at(partition, chunk.offsets.end);
                round.push(std::mem::replace(chunk, next));
            }
        }
        Ok(round)
    }

    /// Passes over what another consumer has saved meanwhile.
    async fn follow_rivals(&mut self) -> Result<()> {
        for (&partition, chunk) in &mut self.chunks {
            let saved = self.progress.saved(partition);
            if saved > chunk.offsets.end {
                *chunk = Chunk::at(partition, saved);
                self.consumer.seek(&self.topic.name, partition, saved as i64).await?;
            }
        }
        Ok(())
    }

    async fn take_new_partitions(&mut self) -> Result<()> {
        let name = &self.topic.name;
        let fetched = timeout(METADATA_PATIENCE, self.consumer.fetch_metadata(Some(name))).await;
        let topics = fetched.ok().and_then(Result::ok).map(|metadata| metadata.topics);
        let Some(described) = topics.into_iter().flatten().next() else {
            sleep(POLL_WAIT).await;
            return Ok(());
        };
        self.topic.check_id(described.topic_id)?;
        let all = Vec::from_iter(described.partitions.into_keys());
        let wanted = self.args.partitions.clone().unwrap_or_else(|| all.clone());
        let new = Vec::from_iter(wanted.into_iter().filter(|it| !self.chunks.contains_key(it)));
        if let Some(unknown) = new.iter().find(|partition| !all.contains(partition)) {
            anyhow::bail!("the topic {name:?} has no partition {unknown}");
        }
        if new.is_empty() {
            return Ok(());
        }
        match self.consumer.assign(name, [self.partitions(), new.clone()].concat()).await {
            Err(error) if error.is_retriable() => Ok(()),
            assigned => {
                assigned?;
                tracing::info!("reading {} more partitions of {name:?}", new.len());
                self.locate(&new).await
            }
        }
    }

    /// Has partitions read from where the table has come to, if their logs reach there.
    async fn locate(&mut self, partitions: &[Partition]) -> Result<()> {
        if partitions.is_empty() {
            return Ok(());
        }
        // All three only rise. Read in this order, they can be out of order only if they truly are.
        let starts = self.topic.starts(partitions).await?;
        let saved = self.saved_offsets(&starts).await?;
        let ends = self.topic.ends(partitions).await?;
        for (partition, saved) in saved {
            self.progress.note_saved(partition, saved);
            let next = self.chunks.get(&partition).map_or(saved, |it| it.offsets.end.max(saved));
            let start = starts[&partition];
            let place = format!("topic {:?}, partition {partition}", self.topic.name);
            ensure!(
                next <= ends[&partition],
                "{place}: it was read up to offset {next}, but now ends at {}. Kafka has lost records",
                ends[&partition],
            );
            if next < start {
                let loss =
                    format!("{place}: Kafka has deleted offsets {next} to {} unread", start - 1);
                ensure!(
                    self.args.skip_deleted,
                    "{loss}. To go on without them, add --skip-deleted"
                );
                tracing::warn!("{loss}");
                self.progress.count(Fate::Deleted, (start - next) as usize);
            }
            self.chunks.insert(partition, Chunk::at(partition, next));
            self.consumer.seek(&self.topic.name, partition, next.max(start) as i64).await?;
        }
        Ok(())
    }

    /// The table's offset for each partition. One that has none is given the start of its log, so that
    /// whatever Kafka deletes from now on is known to be a loss.
    async fn saved_offsets(
        &self,
        starts: &BTreeMap<Partition, u64>,
    ) -> Result<Vec<(Partition, u64)>> {
        let Self { cluster, table, topic, .. } = self;
        let known = &cluster.offsets(table).await?;
        let saved = |(&partition, &start): (&Partition, &u64)| async move {
            let producer = topic.producer(partition);
            if let Some(&offset) = known.get(&producer) {
                return Ok((partition, offset));
            }
            cluster.advance(table, &producer, &(0..start)).await?;
            anyhow::Ok((partition, cluster.offset(table, &producer).await?))
        };
        try_join_all(Vec::from_iter(starts.iter().map(saved))).await
    }
}

impl Chunk {
    fn at(partition: Partition, offset: u64) -> Self {
        Self { partition, offsets: offset..offset, records: Vec::new() }
    }

    /// The library goes back by itself if a new leader lacks records that the old one has served.
    fn extend_to(&mut self, offset: u64, topic: &Topic) -> Result<()> {
        ensure!(
            offset >= self.offsets.end,
            "topic {:?}, partition {}: it was read up to offset {}, but Kafka has truncated it to {offset}",
            topic.name,
            self.partition,
            self.offsets.end,
        );
        self.offsets.end = offset;
        Ok(())
    }
}

fn payload_bytes(record: &ConsumerRecord) -> usize {
    record.serialized_key_size().unwrap_or(0) + record.serialized_value_size().unwrap_or(0)
}
