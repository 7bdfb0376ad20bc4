//! Checks the offsets that have no leader epoch, such as those that an operator has set.
//!
//! Kafka loses only the end of a log, and only a later leader than the first fills it anew. If that has
//! reached saved offsets, it has other records where the partition's last batch was read, and they do
//! not hash to that batch's digest. A record for which neither vouches may never have been saved.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::{array::RecordBatch, compute::concat_batches};
use krafka::consumer::IsolationLevel;
use tallyfold_client::Identity;
use tallyfold_model::Digest;

use super::{
    Partition,
    cluster::Cluster,
    decoder::{Decoded, Decoder},
    reader,
    scan::{Scan, may_have_records},
    topic::Topic,
};
use crate::load::was_saved_with;

/// A batch has at most a quarter as many records, which leaves space for the markers of
/// transactions.
const MOST_OFFSETS: u64 = 1 << 18;

/// Fails if a partition has been filled anew, or may have been. Each of the others gets its epoch.
pub async fn check(
    cluster: &Cluster,
    topic: &Topic,
    decoder: &Arc<Decoder>,
    args: &reader::Args,
) -> Result<()> {
    let table = &decoder.table.spec.name;
    let offsets = cluster.offsets(table).await?;
    let unguarded = offsets.iter().filter_map(|(producer, &offset)| {
        let partition = producer.rsplit_once(':')?.1.parse().ok()?;
        (offset > 0
            && *producer == topic.producer(partition)
            && args.partitions.as_ref().is_none_or(|it| it.contains(&partition))
            && offsets.get(&topic.epoch_producer(partition)).is_none_or(|&it| it == 0))
        .then_some((partition, offset))
    });
    let mut unguarded = BTreeMap::from_iter(unguarded);
    if unguarded.is_empty() {
        return Ok(());
    }
    let partitions = Vec::from_iter(unguarded.keys().copied());
    let (starts, ends) = (topic.starts(&partitions).await?, topic.ends(&partitions).await?);
    unguarded.retain(|it, offset| starts[it] < *offset);
    if unguarded.is_empty() {
        return Ok(());
    }
    let mut all = cluster.identities(table).await?;
    all.sort_by_key(|it| it.listed.seq);
    let mut doubts = Vec::new();
    for (partition, offset) in unguarded {
        // By the time that the reader looks, the log may have been filled past this offset.
        topic.check_reaches(partition, offset, ends[&partition])?;
        // It is found first, so that the reader notices a loss that comes after the checks below.
        let epoch = topic.epoch_before(partition, offset).await?;
        let start = starts[&partition];
        let mut sound_until = start.max(topic.end_of_epoch(partition, 0).await?);
        let place = || topic.place(partition);
        if sound_until < offset {
            let compared = compare_last_batch(topic, decoder, partition, start..offset, &all);
            sound_until = sound_until.max(compared.await.with_context(place)?.unwrap_or(0));
        }
        let rest = sound_until..offset;
        if !args.trust_offsets
            && may_have_records(topic, partition, rest).await.with_context(place)?
        {
            doubts.push(format!("{}: offsets {sound_until} to {}", place(), offset - 1));
            continue;
        }
        let saved = (&*topic.producer(partition), offset);
        let raised = cluster.raise(table, &topic.epoch_producer(partition), epoch + 1, saved).await;
        raised.with_context(place)?;
    }
    ensure!(
        doubts.is_empty(),
        "nothing shows that these records are the ones that were read, since the table has no leader \
         epoch for them and no batch to compare them with:\n{}\n\
         Unless Kafka may have lost the end of such a log, as by an unclean election, run this once \
         with --trust-offsets. If it may have, see the documents on Kafka",
        doubts.join("\n"),
    );
    Ok(())
}

/// The end of a partition's last batch, if the offsets that Kafka has `kept` of those that were read
/// still give its rows. It fails if they give others.
async fn compare_last_batch(
    topic: &Topic,
    decoder: &Arc<Decoder>,
    partition: Partition,
    kept: Range<u64>,
    by_seq: &[Identity],
) -> Result<Option<u64>> {
    let producer = topic.producer(partition);
    let own = |it: &&Identity| it.listed.producer == producer && it.listed.seq <= kept.end;
    let mut batches = by_seq.iter().rev().filter(own);
    let Some(last) = batches.next() else { return Ok(None) };
    let (end, count) = (last.listed.seq, last.rows() as usize);
    let digest = Digest(hex::FromHex::from_hex(&last.digest)?);
    let previous = batches.next().map_or(0, |it| it.listed.seq);
    let from = previous.max(kept.start).max(end.saturating_sub(MOST_OFFSETS));
    // A restored batch may be listed with fewer rows than its digest is of.
    if from >= end || count == 0 || digest.is_of_remains() {
        return Ok(None);
    }
    let mut has_rows = false;
    for spec in decoder.table.declarations() {
        // The flags need not fit a declaration from before they were given.
        let Ok(decoder) = decoder.under(spec).map(Arc::new) else { continue };
        match last_rows(topic, &decoder, partition, from..end, count).await? {
            Some(rows) if was_saved_with(digest, &rows) => return Ok(Some(end)),
            rows => has_rows |= rows.is_some(),
        }
    }
    ensure!(
        !has_rows,
        "the records just before offset {end} are not those that were saved. Either Kafka has lost \
         the end of the log and filled it anew, or they are now read in another way; to go on, see \
         the documents on Kafka"
    );
    Ok(None)
}

/// The last so many rows of a range of offsets, if it still has that many.
async fn last_rows(
    topic: &Topic,
    decoder: &Arc<Decoder>,
    partition: Partition,
    offsets: Range<u64>,
    count: usize,
) -> Result<Option<RecordBatch>> {
    let scan = Scan::of(topic, partition, offsets, IsolationLevel::ReadCommitted).await?;
    let schema = decoder.table.spec.arrow_schema();
    let mut last = RecordBatch::new_empty(schema.clone());
    while !scan.has_ended().await {
        let Some(records) = scan.poll().await? else { return Ok(None) };
        if records.is_empty() {
            continue;
        }
        let all = 0..records.len();
        let Some(Decoded { rows, .. }) = decoder.clone().decode(records.into(), all).await? else {
            return Ok(None);
        };
        let both = concat_batches(&schema, [&last, &rows])?;
        let kept = count.min(both.num_rows());
        last = both.slice(both.num_rows() - kept, kept);
    }
    Ok((last.num_rows() == count).then_some(last))
}
