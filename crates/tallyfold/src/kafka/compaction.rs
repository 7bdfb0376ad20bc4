//! Notices when compaction may have taken a deletion before it was read.
//!
//! Kafka purges a tombstone `delete.retention.ms` after it was written, at the earliest. The gap that this leaves looks
//! like that of any superseded record. So the table keeps a time for each partition, as the offset of one more producer:
//! whatever was written before that time is saved. A gap is harmless while that time is recent enough.
//!
//! With `--whole-before` any superseded record may be a deletion, and Kafka may take that at once. But it takes a key's
//! earlier records first, so a gap is harmless too if it was there before the table read anything.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use chrono::Utc;
use krafka::consumer::IsolationLevel::ReadCommitted;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    Partition, cluster::Cluster, mapping::lacks_its_time, progress::Progress, reader::Chunk,
    scan::Scan, topic::Topic,
};

const NOTE_EVERY: Duration = Duration::from_secs(60);
/// So many of the gaps that a topic has at the start are remembered, which takes 256 MiB.
const MOST_GAPS: usize = 16 << 20;
/// The last saved record is sought among so many offsets.
const LAST_OFFSETS: u64 = 1000;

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
    /// For each partition, the gaps that it had before any of it was read, in order.
    pub first_gaps: Mutex<BTreeMap<Partition, Vec<Range<u64>>>>,
}

impl Compaction {
    /// Looks through those of these partitions, or of all, that the table has not read. It must come before they are read.
    pub async fn find_first_gaps(&self, wanted: Option<&[Partition]>) -> Result<()> {
        let Self { cluster, topic, table, .. } = self;
        if !self.needs_every_record || self.kept_ms().await?.is_none() {
            return Ok(());
        }
        let mut room = MOST_GAPS;
        for partition in (0..topic.partitions).filter(|it| wanted.is_none_or(|of| of.contains(it)))
        {
            let last = topic.fingerprint_producer(partition);
            if cluster.offset(table, &last).await? > 0 {
                continue;
            }
            tracing::info!("partition {partition}: looking for the gaps that compaction has left");
            let mut next = topic.starts(&[partition]).await?[&partition];
            let end = topic.stable_ends(&[partition]).await?[&partition];
            let scan = Scan::of(topic, partition, next..end, ReadCommitted).await?;
            let mut gaps = Vec::new();
            while gaps.len() < room {
                if scan.has_ended().await {
                    gaps.push(next..end);
                    break;
                }
                let Some(records) = scan.poll().await? else { break };
                for offset in records.iter().map(|it| it.offset as u64) {
                    gaps.extend((next < offset).then_some(next..offset));
                    next = offset + 1;
                }
            }
            // A rival may have begun meanwhile.
            if cluster.offset(table, &last).await? == 0 {
                room = room.saturating_sub(gaps.len());
                self.first_gaps.lock().insert(partition, gaps);
            }
        }
        Ok(())
    }

    /// Fails if a gap in these chunks may have held the deletion of a saved row.
    pub async fn check(&self, round: &[Chunk]) -> Result<()> {
        let Self { cluster, topic, table, .. } = self;
        let (offsets, kept_ms) = (cluster.offsets(table).await?, self.kept_ms().await?);
        let offset = |producer: &str| offsets.get(producer).copied().unwrap_or(0);
        for Chunk { partition, offsets: read, records, .. } in round {
            let producer = self.producer(*partition);
            let from = read.start.max(offset(&topic.producer(*partition)));
            let unsaved = records.len() - records.partition_point(|it| (it.offset as u64) < from);
            let last = topic.fingerprint_producer(*partition);
            if offset(&last) == 0
                && cluster.raise_if(table, &producer, now_ms(), (&last, &(0..=0))).await?.is_ok()
            {
                // No row is saved yet, so no deletion can have been missed.
            } else if let Some((setting, kept_ms)) = kept_ms
                && from + unsaved as u64 + self.first_missing(*partition, from..read.end) < read.end
            {
                if offset(&producer) == 0 {
                    let time = self.time_before(*partition, from).await?;
                    self.raise(*partition, time, from).await?;
                }
                let way_in = match self.needs_every_record {
                    true => "Set that above the length of an outage, and read",
                    false => "Read",
                };
                ensure!(
                    now_ms() < cluster.offset(table, &producer).await?.saturating_add(kept_ms),
                    "topic {:?}, partition {partition}: there are gaps after offset {from}, and the table is not \
                     known to have been up to date within the topic's {setting}. Kafka may have purged deletions \
                     unread. {way_in} the topic into an empty table, or go on without them by one run with \
                     --skip-deleted --stop-at-end",
                    topic.name,
                );
            }
        }
        Ok(())
    }

    /// How many of these offsets had no record before any was read.
    fn first_missing(&self, partition: Partition, offsets: Range<u64>) -> u64 {
        let all = self.first_gaps.lock();
        let gaps = all.get(&partition).map_or(&[][..], Vec::as_slice);
        let gaps = gaps[gaps.partition_point(|it| it.end <= offsets.start)..].iter();
        let within =
            |it: &Range<u64>| it.end.min(offsets.end).saturating_sub(it.start.max(offsets.start));
        gaps.take_while(|it| it.start < offsets.end).map(within).sum()
    }

    /// The time of the last record below an offset, or 0 if that is not known. It serves a table that has kept no time.
    async fn time_before(&self, partition: Partition, offset: u64) -> Result<u64> {
        let start = self.topic.starts(&[partition]).await?[&partition];
        let offsets = offset.saturating_sub(LAST_OFFSETS).max(start)..offset;
        let scan = Scan::of(&self.topic, partition, offsets, ReadCommitted).await?;
        let mut last = None;
        while !scan.has_ended().await {
            let Some(mut records) = scan.poll().await? else { break };
            last = records.pop().or(last);
        }
        let time =
            last.filter(|it| !lacks_its_time(it)).and_then(|it| it.timestamp.try_into().ok());
        Ok(time.filter(|&it| it <= now_ms()).unwrap_or(0))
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
        for (partition, saved) in self.progress.all_saved() {
            self.raise(partition, time_ms, saved).await?;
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
                self.raise(partition, time, saved[&partition]).await?;
                ends.insert(partition, (now, end));
            }
        }
        Ok(())
    }

    /// Notes a time, given that all which was written before it lies below the offset `saved`.
    async fn raise(&self, partition: Partition, time_ms: u64, saved: u64) -> Result<()> {
        let saved = (&*self.topic.producer(partition), saved);
        let raised =
            self.cluster.raise(&self.table, &self.producer(partition), time_ms, saved).await;
        raised.with_context(|| self.topic.place(partition))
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
