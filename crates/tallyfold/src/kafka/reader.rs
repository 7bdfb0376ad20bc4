//! Reads the topic from the table's offsets on, and cuts what it reads into rounds.
//!
//! A partition's chunks follow each other without a gap, though their records need not: compaction,
//! aborted transactions and the markers of transactions all use up offsets. Only committed records are
//! read. The one gap that loses data, where Kafka's retention has overtaken the table, is an error.
//!
//! So is a record below the table's offset that the table has never seen, since Kafka has lost the end
//! of the log and filled it anew. To find one, reading begins where the last saved leader epoch ends, and
//! the last record's [fingerprint] is compared before any that has come over a new connection is taken.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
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
    fingerprint::{self, Fingerprint},
    progress::{Fate, Progress},
    topic::Topic,
};

/// A round ends early once its records take so much memory. Three rounds may exist at once.
const ROUND_BYTES: usize = 64 << 20;
/// What one poll fetches from all brokers together. The library throws away what it has no space to unpack, and fetches
/// that again. So this must not hold more than [`MOST_UNPACKED_RECORDS`], even at the 8 bytes of a compressed reading.
const FETCH_BYTES: i32 = 4 << 20;
const PARTITION_FETCH_BYTES: i32 = 1 << 20;
const MOST_UNPACKED_RECORDS: i32 = FETCH_BYTES / 8;
const MOST_RECORDS_IN_A_POLL: i32 = 131_072;
/// A fetch waits this long for records. Requests for offsets wait behind it on the same connection.
pub const POLL_WAIT: Duration = Duration::from_millis(100);
/// Brokers that are up are read on while the list of partitions is out of reach.
const METADATA_PATIENCE: Duration = Duration::from_secs(1);
const CHECKS_AT_ONCE: usize = 16;
pub const UNREADABLE: &str = "undecodable record batch";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// How long records are gathered into one batch
    #[arg(long, default_value = "1000", value_name = "MS")]
    pub linger_ms: u64,
    /// Read only these partitions, to share a topic among consumers [default: all, and new ones]
    #[arg(long, value_delimiter = ',')]
    pub partitions: Option<Vec<Partition>>,
    /// Go on if Kafka has deleted records that were never saved, instead of stopping
    #[arg(long)]
    pub skip_deleted: bool,
    /// Go on from offsets without a leader epoch, where nothing shows that Kafka has not lost them
    #[arg(long)]
    pub trust_offsets: bool,
    /// Exit once all that the topic held at the start is saved
    #[arg(long)]
    pub stop_at_end: bool,
}

/// A range of one partition's log, with its records.
#[derive(Default)]
pub struct Chunk {
    pub partition: Partition,
    pub offsets: Range<u64>,
    pub records: Vec<ConsumerRecord>,
    /// The leader epoch of its last record.
    pub epoch: Option<u64>,
    /// That of the last record that has been read, here or in an earlier chunk.
    pub fingerprint: Fingerprint,
}

/// What ends a round early. All that was read before it is sound.
enum Interruption {
    /// These partitions lack their next offset.
    OutOfRange(Vec<Partition>),
    /// A batch of records is damaged, or unpacks to too much.
    Unreadable(KrafkaError),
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
    /// The partitions that are being read below their chunks, where they should have no record.
    checking: BTreeSet<Partition>,
    /// For each partition, how many connections had been made when its fingerprint was last compared.
    compared_at: BTreeMap<Partition, u64>,
    /// How many partitions the topic had when the table first read it.
    first_partitions: Option<u64>,
    /// How many it had at the last look.
    all_partitions: usize,
}

/// One that reads from where it is told to.
pub async fn consumer_of(topic: &Topic, isolation: IsolationLevel) -> Result<Consumer> {
    let of_each_broker = FETCH_BYTES / topic.leaders;
    let consumer = (topic.kafka.consumer_without_group())
        .isolation_level(isolation)
        .auto_offset_reset(AutoOffsetReset::None)
        .enable_auto_commit(false)
        .metrics_push(false)
        .fetch_max_bytes(of_each_broker)
        .max_partition_fetch_bytes(PARTITION_FETCH_BYTES.min(of_each_broker))
        .max_poll_records(MOST_RECORDS_IN_A_POLL)
        .max_buffered_records(MOST_UNPACKED_RECORDS - MOST_RECORDS_IN_A_POLL)
        .build()
        .await?;
    Ok(consumer)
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
        let consumer = consumer_of(&topic, IsolationLevel::ReadCommitted).await?;
        Ok(Self {
            args,
            topic,
            consumer,
            cluster,
            table,
            progress,
            chunks: BTreeMap::new(),
            checking: BTreeSet::new(),
            compared_at: BTreeMap::new(),
            first_partitions: None,
            all_partitions: 0,
        })
    }

    pub async fn run(mut self, rounds: mpsc::Sender<Vec<Chunk>>) -> Result<()> {
        while self.chunks.is_empty() {
            self.take_new_partitions().await?;
        }
        let ends = if self.args.stop_at_end { Some(self.goal().await?) } else { None };
        loop {
            let interruption = self.read_round().await?;
            let round = self.end_round().await?;
            if !round.is_empty() && rounds.send(round).await.is_err() {
                return Ok(());
            }
            let out_of_range = match interruption {
                None => Vec::new(),
                Some(Interruption::OutOfRange(partitions)) => partitions,
                Some(Interruption::Unreadable(error)) => bail!(
                    "{error}\nAll before these records is saved. To go on without them, move the \
                     partition's offset past them, as the documents on Kafka say"
                ),
            };
            let is_read =
                |(partition, &end): (_, &u64)| self.chunks[partition].offsets.start >= end;
            if self.checking.is_empty()
                && ends.as_ref().is_some_and(|ends| ends.iter().all(is_read))
            {
                return Ok(());
            }
            self.locate(&out_of_range).await?;
            self.follow_rivals().await?;
            self.take_new_partitions().await?;
        }
    }

    /// The ends of the logs. Committed records may stand behind a transaction that is still open.
    async fn goal(&self) -> Result<BTreeMap<Partition, u64>> {
        let ends = self.topic.ends(&self.partitions()).await?;
        for (partition, stable) in self.topic.stable_ends(&self.partitions()).await? {
            if stable < ends[&partition] {
                tracing::warn!(
                    "partition {partition}: waiting for the transaction at offset {stable}"
                );
            }
        }
        Ok(ends)
    }

    /// Compares the fingerprints of those partitions whose brokers may have been replaced since the last time.
    async fn check_logs(&mut self, partitions: impl Iterator<Item = Partition>) -> Result<()> {
        let Self { cluster, table, topic, chunks, compared_at, .. } = self;
        let connections = topic.kafka.metrics().connections.connections_created;
        let due = partitions.filter(|&it| compared_at.insert(it, connections) != Some(connections));
        let checks = Vec::from_iter(due.map(|partition| {
            let read = chunks.get(&partition).map(|chunk| chunk.fingerprint).unwrap_or_default();
            fingerprint::check(cluster, table, topic, partition, read)
        }));
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }

    fn partitions(&self) -> Vec<Partition> {
        self.chunks.keys().copied().collect()
    }

    /// Reads for the length of a round, unless something interrupts it.
    async fn read_round(&mut self) -> Result<Option<Interruption>> {
        let deadline = Instant::now() + Duration::from_millis(self.args.linger_ms);
        let mut bytes = 0;
        loop {
            match self.consumer.poll(POLL_WAIT).await {
                Ok(records) => {
                    bytes += records.iter().map(memory_of).sum::<usize>();
                    self.add_all(records).await?;
                }
                Err(KrafkaError::NoOffset { partitions, .. }) => {
                    let partitions = partitions.into_iter().map(|(_, partition)| partition);
                    return Ok(Some(Interruption::OutOfRange(partitions.collect())));
                }
                // The library calls it retriable, though every fetch brings the same bytes.
                Err(error) if error.to_string().contains(UNREADABLE) => {
                    return Ok(Some(Interruption::Unreadable(error)));
                }
                Err(error) if error.is_retriable() => {
                    tracing::warn!("reading {:?}: {error}; trying again", self.topic.name);
                    sleep(POLL_WAIT).await;
                }
                Err(error) => return Err(error).context(format!("reading {:?}", self.topic.name)),
            }
            if bytes >= ROUND_BYTES || Instant::now() >= deadline {
                return Ok(None);
            }
        }
    }

    async fn add_all(&mut self, records: Vec<ConsumerRecord>) -> Result<()> {
        let runs = records.chunk_by(|one, next| one.partition == next.partition);
        let lasts = runs.filter_map(<[_]>::last).map(|it| (it.partition, Fingerprint::of(it)));
        let lasts = BTreeMap::from_iter(lasts);
        self.check_logs(lasts.keys().copied()).await?;
        records.into_iter().try_for_each(|record| self.add(record))?;
        for (partition, last) in lasts {
            self.chunks.entry(partition).and_modify(|chunk| chunk.fingerprint = last);
        }
        Ok(())
    }

    fn add(&mut self, record: ConsumerRecord) -> Result<()> {
        let chunk = self.chunks.get_mut(&record.partition).context("an unassigned partition")?;
        chunk.extend_to(record.offset as u64, &self.topic)?;
        chunk.offsets.end += 1;
        chunk.epoch = record.leader_epoch.and_then(|epoch| epoch.try_into().ok());
        chunk.records.push(record);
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
                if self.checking.contains(&partition) && (position as u64) < chunk.offsets.end {
                    continue;
                }
                self.checking.remove(&partition);
                chunk.extend_to(position as u64, &self.topic)?;
            }
            if !chunk.offsets.is_empty() {
                round.push(chunk.begin_next(chunk.offsets.end));
            }
        }
        Ok(round)
    }

    /// Passes over what another consumer has saved meanwhile.
    async fn follow_rivals(&mut self) -> Result<()> {
        for (&partition, chunk) in &mut self.chunks {
            let saved = self.progress.saved(partition);
            if saved > chunk.offsets.end {
                chunk.begin_next(saved);
                self.checking.remove(&partition);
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
        let known = std::mem::replace(&mut self.all_partitions, all.len());
        if self.args.partitions.is_some() && (1..all.len()).contains(&known) {
            tracing::warn!(
                "{name:?} has grown to {} partitions; see that some consumer's --partitions has each",
                all.len()
            );
        }
        let wanted = self.args.partitions.clone().unwrap_or_else(|| all.clone());
        let new = Vec::from_iter(wanted.into_iter().filter(|it| !self.chunks.contains_key(it)));
        if let Some(unknown) = new.iter().find(|partition| !all.contains(partition)) {
            bail!("the topic {name:?} has no partition {unknown}");
        }
        if new.is_empty() {
            return Ok(());
        }
        if self.first_partitions.is_none() {
            self.first_partitions = Some(self.note_first_partitions(all.len() as u64).await?);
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

    /// Has the table keep the number of partitions unless it does, and gives the number that it keeps.
    async fn note_first_partitions(&self, present: u64) -> Result<u64> {
        let Self { cluster, table, topic, .. } = self;
        let known = cluster.offsets(table).await?;
        if let Some(&count) = known.get(&topic.partitions_producer()) {
            return Ok(count);
        }
        // A table that has offsets but no such number has read the partitions up to the last of those.
        let read = (0..present).rfind(|&it| known.contains_key(&topic.producer(it as Partition)));
        let count = read.map_or(present, |last| last + 1);
        cluster.advance(table, &topic.partitions_producer(), &(0..count)).await?;
        cluster.offset(table, &topic.partitions_producer()).await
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
        // An epoch is noted before its records are saved, so these are no older than the offsets.
        let epochs = self.cluster.offsets(&self.table).await?;
        for (partition, saved) in saved {
            self.progress.note_saved(partition, saved);
            let next = self.chunks.get(&partition).map_or(saved, |it| it.offsets.end.max(saved));
            let start = starts[&partition];
            let place = self.topic.place(partition);
            self.topic.check_reaches(partition, next, ends[&partition])?;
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
            self.chunks
                .entry(partition)
                .or_insert(Chunk { partition, ..Chunk::default() })
                .begin_next(next);
            let mut from = next;
            if let Some(&noted @ 1..) = epochs.get(&self.topic.epoch_producer(partition))
                && let end = self.topic.end_of_epoch(partition, noted - 1).await?
                && end < saved
            {
                from = end;
                self.checking.insert(partition);
            }
            self.consumer.seek(&self.topic.name, partition, from.max(start) as i64).await?;
        }
        self.check_logs(partitions.iter().copied()).await
    }

    /// The table's offset for each partition. One that has none is given the start of its log, so that
    /// whatever Kafka deletes from now on is known to be a loss. One that was added later begins at 0.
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
            let was_added = self.first_partitions.is_some_and(|first| partition as u64 >= first);
            cluster.advance(table, &producer, &(0..if was_added { 0 } else { start })).await?;
            anyhow::Ok((partition, cluster.offset(table, &producer).await?))
        };
        try_join_all(Vec::from_iter(starts.iter().map(saved))).await
    }
}

impl Chunk {
    /// Takes what has been read, and leaves an empty chunk at an offset.
    fn begin_next(&mut self, offset: u64) -> Self {
        let Self { partition, fingerprint, .. } = *self;
        std::mem::replace(
            self,
            Self { partition, offsets: offset..offset, fingerprint, ..Self::default() },
        )
    }

    /// The library goes back by itself if a new leader lacks records that the old one has served.
    fn extend_to(&mut self, offset: u64, topic: &Topic) -> Result<()> {
        ensure!(
            offset >= self.offsets.end,
            topic.truncated(self.partition, self.offsets.end, offset)
        );
        self.offsets.end = offset;
        Ok(())
    }
}

pub fn has_value(record: &ConsumerRecord) -> bool {
    record.value.as_ref().is_some_and(|value| !value.is_empty())
}

fn memory_of(record: &ConsumerRecord) -> usize {
    let payload = [record.serialized_key_size(), record.serialized_value_size()];
    size_of::<ConsumerRecord>() + payload.into_iter().flatten().sum::<usize>()
}
