//! Reads a range of one partition's offsets again, to see what Kafka has there now.

use std::ops::Range;

use anyhow::Result;
use krafka::{
    ConsumerRecord, KrafkaError,
    consumer::{Consumer, IsolationLevel},
};
use tokio::time::sleep;

use super::{
    Partition,
    reader::{POLL_WAIT, UNREADABLE, consumer_of, has_value},
    topic::Topic,
};

/// Whether a range of offsets has a record with a value, or cannot be read.
pub async fn may_have_records(
    topic: &Topic,
    partition: Partition,
    offsets: Range<u64>,
) -> Result<bool> {
    if offsets.is_empty() {
        return Ok(false);
    }
    let scan = Scan::of(topic, partition, offsets, IsolationLevel::ReadCommitted).await?;
    while !scan.has_ended().await {
        if scan.poll().await?.is_none_or(|records| records.iter().any(has_value)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A range that is being read.
pub struct Scan<'a> {
    topic: &'a Topic,
    consumer: Consumer,
    partition: Partition,
    end: i64,
}

impl<'a> Scan<'a> {
    pub async fn of(
        topic: &'a Topic,
        partition: Partition,
        offsets: Range<u64>,
        isolation: IsolationLevel,
    ) -> Result<Self> {
        let consumer = consumer_of(topic, isolation).await?;
        let assign = || consumer.assign(&topic.name, vec![partition]);
        super::persist("finding a partition's leader", assign, KrafkaError::is_retriable).await?;
        consumer.seek(&topic.name, partition, offsets.start as i64).await?;
        Ok(Self { topic, consumer, partition, end: offsets.end as i64 })
    }

    pub async fn has_ended(&self) -> bool {
        let position = self.consumer.position(&self.topic.name, self.partition).await;
        position.is_some_and(|it| it >= self.end)
    }

    /// The next records, or `None` if the range cannot be read on.
    pub async fn poll(&self) -> Result<Option<Vec<ConsumerRecord>>> {
        let mut records = match self.consumer.poll(POLL_WAIT).await {
            Ok(records) => records,
            Err(KrafkaError::NoOffset { .. }) => return Ok(None),
            Err(error) if error.to_string().contains(UNREADABLE) => return Ok(None),
            Err(error) if error.is_retriable() => {
                tracing::warn!("reading {:?}: {error}; trying again", self.topic.name);
                sleep(POLL_WAIT).await;
                Vec::new()
            }
            Err(error) => return Err(error.into()),
        };
        records.retain(|it| it.offset < self.end);
        Ok(Some(records))
    }
}
