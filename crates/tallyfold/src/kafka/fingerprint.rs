//! Tells whether a partition's log is still the one that was read.
//!
//! Kafka loses only the end of a log. So if the last record that was read is still at its offset, all before
//! it are too. Leader epochs alone cannot show that: brokers that are put back from a copy give out the
//! same ones again. The table therefore keeps a fingerprint of that record, as the offset of one more
//! producer, and it is compared whenever a broker has been connected to anew.

use anyhow::{Result, ensure};
use krafka::{ConsumerRecord, consumer::IsolationLevel::ReadUncommitted};

use super::{
    Partition,
    cluster::Cluster,
    mapping::lacks_its_time,
    scan::{Scan, may_have_records},
    topic::Topic,
};

const HASH_BITS: u32 = 20;
const HASH_MASK: u64 = (1 << HASH_BITS) - 1;

/// The offset after a record, with a hash of the record in the bits below. So it only rises, as a producer's
/// offset must. No record has the hash 0, by which an operator can say that a loss is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub u64);

/// What a log has at a fingerprint's offset.
enum Found {
    Same,
    Other,
    /// Retention or compaction may have taken the record, which proves nothing.
    Unknown,
}

impl Fingerprint {
    pub fn of(record: &ConsumerRecord) -> Self {
        let mut hasher = blake3::Hasher::new();
        // Compaction overwrites the producer's time with the broker's.
        hasher.update(&if lacks_its_time(record) { 0 } else { record.timestamp }.to_le_bytes());
        for part in [&record.key, &record.value] {
            hasher.update(blake3::hash(part.as_deref().unwrap_or_default()).as_bytes());
        }
        let mut hash = [0; 8];
        hasher.finalize_xof().fill(&mut hash);
        Self(
            (record.offset as u64 + 1) << HASH_BITS | (u64::from_le_bytes(hash) & HASH_MASK).max(1),
        )
    }

    fn is_of_record(self) -> bool {
        self.end() > 0 && self.0 & HASH_MASK > 0
    }

    fn end(self) -> u64 {
        self.0 >> HASH_BITS
    }

    async fn look_up(self, topic: &Topic, partition: Partition) -> Result<Found> {
        topic.check_reaches(partition, self.end(), topic.ends(&[partition]).await?[&partition])?;
        // A log that was filled anew may have an aborted record there.
        let scan = Scan::of(topic, partition, self.end() - 1..self.end(), ReadUncommitted).await?;
        while !scan.has_ended().await {
            let Some(records) = scan.poll().await? else { return Ok(Found::Unknown) };
            if let Some(record) = records.first() {
                return Ok(if Self::of(record) == self { Found::Same } else { Found::Other });
            }
        }
        let is_taken = topic.has_entry_at(partition, self.end() - 1).await;
        Ok(if is_taken { Found::Other } else { Found::Unknown })
    }
}

/// Fails if a log has lost the last record that the table knows of, or the last that this process has `read`.
pub async fn check(
    cluster: &Cluster,
    table: &str,
    topic: &Topic,
    partition: Partition,
    read: Fingerprint,
) -> Result<()> {
    let noted = cluster.offset(table, &topic.fingerprint_producer(partition)).await?;
    let last = read.max(Fingerprint(noted));
    let found = match last {
        Fingerprint(0) => Found::Unknown,
        _ if last.is_of_record() => last.look_up(topic, partition).await?,
        _ => return Ok(()),
    };
    let mut is_lost = match found {
        Found::Same => return Ok(()),
        Found::Other => true,
        Found::Unknown => false,
    };
    if let noted @ 1.. = cluster.offset(table, &topic.epoch_producer(partition)).await? {
        // The epoch may tell where the log was cut, or that it has nothing of that leader.
        let (epoch, end) = topic.last_epoch_through(partition, noted - 1).await?;
        let has_epoch = epoch == Some(noted - 1);
        ensure!(
            !(is_lost && has_epoch && end < last.end()),
            topic.truncated(partition, last.end(), end)
        );
        if !has_epoch {
            // A new replica also lacks an epoch whose records have all been compacted away. But then no
            // later epoch begins among the offsets that were saved, and no earlier one goes on after them.
            let saved = cluster.offset(table, &topic.producer(partition)).await?;
            let saved = if last.is_of_record() { saved.min(last.end()) } else { saved };
            is_lost |= end < saved || may_have_records(topic, partition, saved..end).await?;
        }
    }
    ensure!(
        !is_lost,
        "topic {:?}, partition {partition}: the last record that was read is no longer there. Kafka has \
         lost the end of the log, and may have filled it anew; to go on, see the documents on Kafka",
        topic.name
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_rises_with_the_offset_and_differs_between_records() {
        let of = |offset, key: &'static str, value: &'static str, timestamp| {
            let mut record =
                ConsumerRecord::new("t", 0, offset, Some(key.into()), Some(value.into()));
            record.timestamp = timestamp;
            Fingerprint::of(&record)
        };
        let first = of(0, "a", "b", 5);
        assert!(first.is_of_record() && first.end() == 1 && first == of(0, "a", "b", 5));
        for other in [of(0, "ab", "", 5), of(0, "a", "c", 5), of(0, "a", "b", 6)] {
            assert!(other != first && other < of(1, "a", "b", 5));
        }
        let waived = Fingerprint(first.0.next_multiple_of(1 << HASH_BITS));
        assert!(!waived.is_of_record() && waived < of(1, "a", "b", 5));
    }
}
