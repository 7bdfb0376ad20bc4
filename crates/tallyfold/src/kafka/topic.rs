//! What the brokers say about a topic: its identity, its partitions, and where their logs begin and end.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use krafka::{
    Kafka, KrafkaError,
    admin::{
        ConfigResource, DescribeConfigsOptions, DescribeTopicsOptions, ListOffsetsOptions,
        OffsetForLeaderEpochOptions, OffsetSpec,
    },
    auth::AuthConfig,
    consumer::TopicPartition,
    error::ErrorCode,
};
use tokio::time::Instant;

use super::{Partition, persist};

/// A partition's new leader, and a new partition, are found within this time.
const METADATA_AGE: Duration = Duration::from_secs(2);
/// A broker that has just started may say for a moment that it does not know a topic.
const UNKNOWN_TOPIC_PATIENCE: Duration = Duration::from_secs(10);
/// All partitions wait while a fetch from a frozen broker does.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Topic {
    pub kafka: Kafka,
    pub name: String,
    /// How many brokers led its partitions at the start.
    pub leaders: i32,
    /// How many partitions it had then.
    pub partitions: Partition,
    /// A topic that is deleted and made again has another id, and its offsets mean other records.
    id: [u8; 16],
    /// How the names of its producers begin.
    consumer_name: String,
}

impl Topic {
    pub async fn connect(
        brokers: &str,
        security: AuthConfig,
        name: String,
        consumer_name: String,
    ) -> Result<Self> {
        let connect = || {
            Kafka::builder(brokers)
                .client_id("tallyfold")
                .security(security.clone())
                .metadata_max_age(METADATA_AGE)
                .request_timeout(REQUEST_TIMEOUT)
                .connect()
        };
        let what = format!("connecting to {brokers}");
        let kafka = persist(&what, connect, KrafkaError::is_retriable).await.context(what)?;

        let began = Instant::now();
        let describe = || async {
            let options = DescribeTopicsOptions::default();
            let mut described = kafka.admin().describe_topics([&name], options).await?;
            described.remove(&name).unwrap_or_else(|| Err(KrafkaError::unknown_topic(&name)))
        };
        let may_pass = |error: &KrafkaError| match is_unknown_topic(error) {
            true => began.elapsed() < UNKNOWN_TOPIC_PATIENCE,
            false => error.is_retriable(),
        };
        let what = format!("topic {name:?}");
        let described = persist(&what, describe, may_pass).await.context(what)?;
        let leaders = BTreeSet::from_iter(described.partitions.iter().map(|it| it.leader))
            .len()
            .max(1) as i32;
        let partitions = described.partitions.len() as Partition;
        Ok(Self { kafka, name, leaders, partitions, id: described.topic_id, consumer_name })
    }

    /// The producer under which a table keeps the batches and the offset of one partition.
    pub fn producer(&self, partition: Partition) -> String {
        format!("{}{partition}", self.producer_prefix())
    }

    /// What an error about a partition begins with.
    pub fn place(&self, partition: Partition) -> String {
        format!("topic {:?}, partition {partition}", self.name)
    }

    /// The producer whose offset is one more than the leader epoch of a partition's newest saved record.
    /// A record of a later epoch below the partition's offset has taken the place of one that Kafka lost.
    pub fn epoch_producer(&self, partition: Partition) -> String {
        format!("{}:epoch", self.producer(partition))
    }

    /// The producer whose offset is the [fingerprint](super::fingerprint) of a partition's last record.
    pub fn fingerprint_producer(&self, partition: Partition) -> String {
        format!("{}:last", self.producer(partition))
    }

    /// The producer whose offset is the number of partitions that the topic had when it was first read.
    pub fn partitions_producer(&self) -> String {
        format!("{}partitions", self.producer_prefix())
    }

    /// The topic's settings, by their names.
    pub async fn settings(&self) -> Result<BTreeMap<String, String>> {
        let key = ConfigResource::topic(&self.name);
        let ask = || async {
            let options = DescribeConfigsOptions::default();
            let mut all = self.kafka.admin().describe_configs([key.clone()], options).await?;
            all.remove(&key).unwrap_or_else(|| Err(KrafkaError::unknown_topic(&self.name)))
        };
        let entries = persist("reading the topic's settings", ask, may_pass).await?;
        Ok(entries.into_iter().filter_map(|it| Some((it.name, it.value?))).collect())
    }

    /// The offset at which the records of later leader epochs than this one begin.
    pub async fn end_of_epoch(&self, partition: Partition, epoch: u64) -> Result<u64> {
        Ok(self.last_epoch_through(partition, epoch).await?.1)
    }

    /// The last leader epoch up to this one that a log has, and the offset at which that ends.
    pub async fn last_epoch_through(
        &self,
        partition: Partition,
        epoch: u64,
    ) -> Result<(Option<u64>, u64)> {
        let key = TopicPartition::new(&self.name, partition);
        let ask = || async {
            let wanted = [(key.clone(), epoch as i32)];
            let options = OffsetForLeaderEpochOptions::default();
            let mut ends = self.kafka.admin().offset_for_leader_epoch(wanted, options).await?;
            ends.remove(&key).unwrap_or_else(|| Err(KrafkaError::unknown_topic(&self.name)))
        };
        let what = format!("topic {:?}, partition {partition}, leader epoch {epoch}", self.name);
        let found = persist(&what, ask, may_pass).await.context(what.clone())?;
        let end = found.end_offset.try_into().ok();
        let end = end.with_context(|| format!("{what}: Kafka has lost that epoch's records"))?;
        Ok((found.leader_epoch.try_into().ok(), end))
    }

    /// Whether a log is known to have anything at an offset, be it only the marker that ends a transaction.
    /// No consumer is given those, but a search by time finds one that is later than all before it.
    pub async fn has_entry_at(&self, partition: Partition, offset: u64) -> bool {
        let key = TopicPartition::new(&self.name, partition);
        let find = async |spec| {
            let (admin, options) = (self.kafka.admin(), ListOffsetsOptions::default());
            admin.list_offsets([(key.clone(), spec)], options).await.ok()?.remove(&key)?.ok()
        };
        let latest = find(OffsetSpec::MaxTimestamp).await.and_then(|it| it.timestamp);
        let mut times = 0..latest.map_or(0, |it| it.saturating_add(1));
        while !times.is_empty() {
            let middle = times.start.midpoint(times.end);
            let Some(found) = find(OffsetSpec::Timestamp(middle)).await else { break };
            match (found.offset as u64).cmp(&offset) {
                Ordering::Less => times.start = middle + 1,
                Ordering::Equal => return true,
                Ordering::Greater => times.end = middle,
            }
        }
        false
    }

    /// The leader epoch that has written the offset just before this one.
    pub async fn epoch_before(&self, partition: Partition, offset: u64) -> Result<u64> {
        let mut epoch = 0;
        while self.end_of_epoch(partition, epoch).await? < offset {
            epoch += 1;
        }
        Ok(epoch)
    }

    /// Fails if a log ends before the offset up to which it has been read.
    pub fn check_reaches(&self, partition: Partition, read: u64, end: u64) -> Result<()> {
        ensure!(
            read <= end,
            "topic {:?}, partition {partition}: it was read up to offset {read}, but now ends at {end}. \
             Kafka has lost records",
            self.name,
        );
        Ok(())
    }

    /// The error for a log that has other records from an offset on than those that were read.
    pub fn truncated(&self, partition: Partition, read: u64, offset: u64) -> anyhow::Error {
        anyhow!(
            "topic {:?}, partition {partition}: it was read up to offset {read}, but Kafka has truncated \
             it to {offset}. Any record from there on is a new one; to go on, see the documents on Kafka",
            self.name,
        )
    }

    /// Fails if these producers have read only an earlier topic of this name, or one of another cluster.
    pub fn check_is_topic_of<'a>(&self, producers: impl Iterator<Item = &'a String>) -> Result<()> {
        let consumer_of = |producer: &'a str| producer.rsplitn(3, ':').nth(2);
        let namesakes = producers.filter(|it| consumer_of(it) == Some(&self.consumer_name));
        let namesakes = Vec::from_iter(namesakes);
        let prefix = self.producer_prefix();
        ensure!(
            namesakes.is_empty() || namesakes.iter().any(|it| it.starts_with(&prefix)),
            "the table's offsets under the name {:?} are those of another topic. Either {:?} has been \
             deleted and made again, or this is another Kafka cluster. To add all of its records, \
             give a new --name",
            self.consumer_name,
            self.name,
        );
        Ok(())
    }

    /// Whether it has one partition, and a table with these producers has read no other topic.
    pub fn is_only_log_of<'a>(&self, producers: impl Iterator<Item = &'a String>) -> bool {
        let own = &self.partitions_producer()[self.consumer_name.len()..];
        self.partitions == 1
            && producers.filter(|it| it.ends_with(":partitions")).all(|it| it.ends_with(own))
    }

    /// Fails if the brokers now have another topic under this name.
    pub fn check_id(&self, id: [u8; 16]) -> Result<()> {
        let is_same = id == self.id || id == [0; 16];
        ensure!(is_same, "the topic {:?} has been deleted and made again", self.name);
        Ok(())
    }

    /// The first offset of each partition that Kafka has not deleted.
    pub async fn starts(&self, partitions: &[Partition]) -> Result<BTreeMap<Partition, u64>> {
        self.all_offsets(partitions, OffsetSpec::Earliest, false).await
    }

    /// The offset after the last record of each partition, whether or not its transaction has ended.
    pub async fn ends(&self, partitions: &[Partition]) -> Result<BTreeMap<Partition, u64>> {
        self.all_offsets(partitions, OffsetSpec::Latest, false).await
    }

    /// How far each partition can be read, which is up to its oldest open transaction.
    pub async fn stable_ends(&self, partitions: &[Partition]) -> Result<BTreeMap<Partition, u64>> {
        self.all_offsets(partitions, OffsetSpec::Latest, true).await
    }

    async fn all_offsets(
        &self,
        partitions: &[Partition],
        spec: OffsetSpec,
        read_committed: bool,
    ) -> Result<BTreeMap<Partition, u64>> {
        let list = || async {
            let wanted = partitions.iter().map(|&it| (TopicPartition::new(&self.name, it), spec));
            let options = ListOffsetsOptions::default().read_committed(read_committed);
            let listed = self.kafka.admin().list_offsets(Vec::from_iter(wanted), options).await?;
            listed.into_iter().map(|(key, at)| Ok((key.partition, at?.offset as u64))).collect()
        };
        let what = format!("listing the offsets of {:?}", self.name);
        persist(&what, list, may_pass).await.context(what)
    }

    /// The name is in the ledger's record of every batch, so it has only part of the random id.
    fn producer_prefix(&self) -> String {
        format!("{}:{}:", self.consumer_name, hex::encode(&self.id[..4]))
    }
}

fn may_pass(error: &KrafkaError) -> bool {
    error.is_retriable() || is_unknown_topic(error)
}

fn is_unknown_topic(error: &KrafkaError) -> bool {
    matches!(
        error,
        KrafkaError::UnknownTopic { .. }
            | KrafkaError::Broker { code: ErrorCode::UnknownTopicOrPartition, .. }
    )
}
