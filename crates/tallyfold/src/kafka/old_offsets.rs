//! Checks the offsets that an earlier version has kept without a leader epoch.
//!
//! Kafka loses only the end of a log. So if it has filled saved offsets anew, it has other records
//! where the partition's last batch was read, and they do not hash to that batch's digest.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use arrow::{array::RecordBatch, compute::concat_batches};
use krafka::KrafkaError;
use tallyfold_model::Digest;
use tallyfold_workload::client::Identity;
use tokio::time::sleep;

use super::{
    Partition,
    cluster::Cluster,
    decoder::{Decoded, Decoder},
    reader::{POLL_WAIT, UNREADABLE, consumer_of},
    topic::Topic,
};
use crate::load::was_saved_with;

/// A batch has at most a quarter as many records, which leaves room for the markers of transactions.
const MOST_OFFSETS: u64 = 1 << 18;

/// Fails if one of the `wanted` partitions has been filled anew. One that has not gets its epoch.
pub async fn check(
    cluster: &Cluster,
    topic: &Topic,
    decoder: &Decoder,
    wanted: Option<&[Partition]>,
) -> Result<()> {
    let table = &decoder.table.spec.name;
    let offsets = cluster.offsets(table).await?;
    let unguarded = offsets.iter().filter_map(|(producer, &offset)| {
        let partition = producer.rsplit_once(':')?.1.parse().ok()?;
        (offset > 0
            && *producer == topic.producer(partition)
            && wanted.is_none_or(|it| it.contains(&partition))
            && offsets.get(&topic.epoch_producer(partition)).is_none_or(|&it| it == 0))
        .then_some((partition, offset))
    });
    let mut unguarded = BTreeMap::from_iter(unguarded);
    if unguarded.is_empty() {
        return Ok(());
    }
    let partitions = Vec::from_iter(unguarded.keys().copied());
    let (starts, ends) = (topic.starts(&partitions).await?, topic.ends(&partitions).await?);
    // The reader reports a log that ends too early.
    unguarded.retain(|it, offset| starts[it] < *offset && *offset <= ends[it]);
    if unguarded.is_empty() {
        return Ok(());
    }
    let mut all = cluster.identities(table).await?;
    all.sort_by_key(|it| it.listed.seq);
    for (partition, offset) in unguarded {
        let producer = topic.producer(partition);
        let own = |it: &&Identity| it.listed.producer == producer && it.listed.seq <= offset;
        let mut batches = all.iter().rev().filter(own);
        let Some(Identity { listed, digest, .. }) = batches.next() else { continue };
        let (end, digest) = (listed.seq, Digest(hex::FromHex::from_hex(digest)?));
        let previous = batches.next().map_or(0, |it| it.listed.seq);
        let from = previous.max(starts[&partition]).max(end.saturating_sub(MOST_OFFSETS));
        let place = format!("topic {:?}, partition {partition}", topic.name);
        // A restored batch may be listed with fewer rows than its digest is of.
        let found = match from < end && !digest.is_of_remains() {
            true => last_rows(topic, decoder, partition, from..end, listed.rows as usize).await,
            false => Ok(None),
        };
        let Some((rows, epoch)) = found.context(place.clone())? else {
            tracing::warn!("{place}: its last batch cannot be read again, to compare it");
            continue;
        };
        // The first leader has filled nothing anew.
        ensure!(
            epoch == 0 || was_saved_with(digest, &rows),
            "{place}: the records just before offset {end} are not those that were saved. Either Kafka \
             has lost the end of the log and filled it anew, or they are now read in another way; \
             to go on, see the documents on Kafka"
        );
        // A later leader may have written what was passed over after that batch.
        if end == offset && topic.end_of_epoch(partition, epoch).await? >= offset {
            cluster.raise(table, &topic.epoch_producer(partition), epoch + 1).await?;
        }
    }
    Ok(())
}

/// The last so many rows of a range of offsets, if it still has that many, and the leader epoch of
/// its last record.
async fn last_rows(
    topic: &Topic,
    decoder: &Decoder,
    partition: Partition,
    offsets: std::ops::Range<u64>,
    count: usize,
) -> Result<Option<(RecordBatch, u64)>> {
    let consumer = consumer_of(topic).await?;
    let assign = || consumer.assign(&topic.name, vec![partition]);
    super::persist("finding a partition's leader", assign, KrafkaError::is_retriable).await?;
    consumer.seek(&topic.name, partition, offsets.start as i64).await?;
    let schema = decoder.table.spec.arrow_schema();
    let (mut last, mut epoch) = (RecordBatch::new_empty(schema.clone()), None);
    let end = offsets.end as i64;
    while consumer.position(&topic.name, partition).await.is_none_or(|it| it < end) {
        let mut records = match consumer.poll(POLL_WAIT).await {
            Ok(records) => records,
            Err(KrafkaError::NoOffset { .. }) => return Ok(None),
            Err(error) if error.to_string().contains(UNREADABLE) => return Ok(None),
            Err(error) if error.is_retriable() => {
                tracing::warn!("reading {:?}: {error}; trying again", topic.name);
                sleep(POLL_WAIT).await;
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        records.retain(|it| it.offset < end);
        epoch = records.last().map_or(epoch, |it| it.leader_epoch);
        records.retain(|it| it.value.as_ref().is_some_and(|value| !value.is_empty()));
        if records.is_empty() {
            continue;
        }
        let Some(Decoded { rows, .. }) = decoder.decode(&records)? else { return Ok(None) };
        let both = concat_batches(&schema, [&last, &rows])?;
        let kept = count.min(both.num_rows());
        last = both.slice(both.num_rows() - kept, kept);
    }
    let epoch = epoch.and_then(|it| it.try_into().ok());
    Ok(epoch.filter(|_| last.num_rows() == count).map(|epoch| (last, epoch)))
}
