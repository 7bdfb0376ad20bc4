//! Notices when compaction may have taken a deletion before it was read.
//!
//! Kafka purges a tombstone `delete.retention.ms` after it was written, at the earliest. The gap that this leaves looks
//! like that of any superseded record. So the table keeps a time for each partition, as the offset of one more producer:
//! whatever was written before that time is saved. A gap is harmless while that time is recent enough.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use chrono::Utc;
use tokio::time::sleep;

use super::{Partition, cluster::Cluster, progress::Progress, reader::Chunk, topic::Topic};

const NOTE_EVERY: Duration = Duration::from_secs(60);

/// For each partition, a time and the end that its log had then.
type Ends = BTreeMap<Partition, (u64, u64)>;

pub struct Compaction {
    pub cluster: Arc<Cluster>,
    pub topic: Arc<Topic>,
    pub table: String,
    pub progress: Arc<Progress>,
    /// Whether a record that a later one supersedes may be a deletion too.
    pub needs_every_record: bool,
    pub skip_deleted: bool,
}

impl Compaction {
    /// Fails if a gap in these chunks may have held the deletion of a saved row.
    pub async fn check(&self, round: &[Chunk]) -> Result<()> {
        let Self { cluster, topic, table, .. } = self;
        let (offsets, kept_ms) = (cluster.offsets(table).await?, self.kept_ms().await?);
        let offset = |producer: &str| offsets.get(producer).copied().unwrap_or(0);
        for Chunk { partition, offsets: read, records, .. } in round {
            let producer = self.producer(*partition);
            let from = read.start.max(offset(&topic.producer(*partition)));
            let unsaved = records.len() - records.partition_point(|it| (it.offset as u64) < from);
            if offset(&topic.fingerprint_producer(*partition)) == 0 {
                // No row is saved yet, so no deletion can have been missed.
                cluster.raise(table, &producer, now_ms()).await?;
            } else if let Some((setting, kept_ms)) = kept_ms {
                ensure!(
                    from + unsaved as u64 >= read.end
                        || now_ms() < offset(&producer).saturating_add(kept_ms),
                    "topic {:?}, partition {partition}: there are gaps after offset {from}, and the table has not \
                     been up to date within the topic's {setting}. Kafka may have purged deletions unread. \
                     Read the topic into an empty table, or add --skip-deleted to go on without them",
                    topic.name,
                );
            }
        }
        Ok(())
    }

    /// Keeps the partitions' times current, and returns only if that fails.
    pub async fn watch(&self) -> anyhow::Error {
        let mut ends = Ends::new();
        loop {
            sleep(NOTE_EVERY).await;
            if let Err(error) = self.note(&mut ends).await {
                return error;
            }
        }
    }

    /// Notes that all is saved which the topic held at a time.
    pub async fn note_end(&self, time_ms: u64) -> Result<()> {
        for (partition, _) in self.progress.all_saved() {
            self.cluster.raise(&self.table, &self.producer(partition), time_ms).await?;
        }
        Ok(())
    }

    /// Takes the present end of each partition that awaits none, and notes the time of each end that has been saved.
    async fn note(&self, ends: &mut Ends) -> Result<()> {
        let (saved, now) = (BTreeMap::from_iter(self.progress.all_saved()), now_ms());
        for (partition, end) in
            self.topic.stable_ends(&Vec::from_iter(saved.keys().copied())).await?
        {
            let awaited = *ends.entry(partition).or_insert((now, end));
            if let Some((time, _)) =
                [(now, end), awaited].into_iter().find(|it| it.1 <= saved[&partition])
            {
                self.cluster.raise(&self.table, &self.producer(partition), time).await?;
                ends.insert(partition, (now, end));
            }
        }
        Ok(())
    }

    /// How long the topic keeps a deletion, and the setting that says so, if that matters.
    async fn kept_ms(&self) -> Result<Option<(&'static str, u64)>> {
        if self.skip_deleted {
            return Ok(None);
        }
        let settings = self.topic.settings().await.context(
            "--envelope must know whether the topic is compacted; \
             let Kafka's user DescribeConfigs, or add --skip-deleted",
        )?;
        let name =
            if self.needs_every_record { "min.compaction.lag.ms" } else { "delete.retention.ms" };
        let is_compacted = settings.get("cleanup.policy").is_some_and(|it| it.contains("compact"));
        Ok(is_compacted
            .then(|| (name, settings.get(name).and_then(|it| it.parse().ok()).unwrap_or(0))))
    }

    fn producer(&self, partition: Partition) -> String {
        format!("{}:time", self.topic.producer(partition))
    }
}

pub fn now_ms() -> u64 {
    Utc::now().timestamp_millis() as u64
}
