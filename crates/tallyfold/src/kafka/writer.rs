//! Saves the chunks that the reader has cut, each partition's in order.

use std::{ops::Range, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use krafka::ConsumerRecord;
use parking_lot::Mutex;
use tallyfold_workload::client::{Failure, arrow_stream};
use tokio::{sync::mpsc, task::spawn_blocking};

use super::{
    Partition,
    cluster::{Appended, Cluster, is_refusal},
    dead_letters::DeadLetters,
    decoder::{Decoded, Decoder, Reject},
    progress::{Fate, Progress},
    reader::Chunk,
    topic::Topic,
};

const PARTITIONS_AT_ONCE: usize = 64;
/// A batch has fewer if the cluster finds it too large.
const MOST_RECORDS_IN_A_BATCH: usize = 65_536;

pub struct Writer {
    pub cluster: Arc<Cluster>,
    pub topic: Arc<Topic>,
    pub table: String,
    /// It is replaced when the table turns out to have changed.
    pub decoder: Mutex<Arc<Decoder>>,
    pub dead_letters: Option<DeadLetters>,
    pub progress: Arc<Progress>,
}

/// Some consecutive records of a chunk, which are to be one batch.
struct Cut {
    partition: Partition,
    offsets: Range<u64>,
    all: Arc<Vec<ConsumerRecord>>,
    /// Where they are in `all`.
    positions: Range<usize>,
}

/// What to do after a try at saving a cut.
enum Next {
    /// The producer's offset is now at least this.
    GoOnFrom(u64),
    /// The cut was too large, or must stop before a bad record.
    CutAtMost(usize),
    /// The table had changed.
    TryAgain,
}

impl Writer {
    /// Returns once the reader has stopped and all that it read is saved.
    pub async fn run(&self, mut rounds: mpsc::Receiver<Vec<Chunk>>) -> Result<()> {
        while let Some(round) = rounds.recv().await {
            let saving = stream::iter(round).map(|chunk| self.save_chunk(chunk));
            // One partition's bad record does not cut the others' batches short.
            let outcomes: Vec<_> = saving.buffer_unordered(PARTITIONS_AT_ONCE).collect().await;
            outcomes.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    async fn save_chunk(&self, chunk: Chunk) -> Result<()> {
        let Chunk { partition, offsets, records } = chunk;
        let all = Arc::new(records);
        let mut from = offsets.start.max(self.progress.saved(partition));
        let mut most = MOST_RECORDS_IN_A_BATCH;
        while from < offsets.end {
            let first = all.partition_point(|record| (record.offset as u64) < from);
            let end = all.len().min(first + most);
            let to = all.get(end).map_or(offsets.end, |record| record.offset as u64);
            let cut = Cut { partition, offsets: from..to, all: all.clone(), positions: first..end };
            let place = || format!("topic {:?}, partition {partition}", self.topic.name);
            match self.save_cut(&cut).await.with_context(place)? {
                Next::GoOnFrom(offset) => from = offset,
                Next::CutAtMost(records) => most = records,
                Next::TryAgain => {}
            }
            self.progress.note_saved(partition, from);
        }
        Ok(())
    }

    async fn save_cut(&self, cut: &Cut) -> Result<Next> {
        let decoder = self.decoder.lock().clone();
        let Decoded { rows, rejects } = cut.decode(decoder.clone()).await?;
        let producer = self.topic.producer(cut.partition);
        if let Some(Reject { record, why }) = rejects.first() {
            // The record may be bad only because it has a column that was added a moment ago.
            if self.table_has_changed(&decoder).await? {
                return Ok(Next::TryAgain);
            }
            let Some(dead_letters) = &self.dead_letters else {
                return self.stop_at(cut, record, why).await;
            };
            dead_letters.save(&format!("{producer}:{}", decoder.fingerprint()), &rejects).await?;
        }

        let advance = || self.cluster.advance(&self.table, &producer, &cut.offsets);
        let mut fate = Fate::Saved;
        let mut outcome = match rows.num_rows() {
            0 => advance().await,
            _ => {
                self.cluster
                    .append(&self.table, &producer, &cut.offsets, &arrow_stream(&rows)?)
                    .await
            }
        };
        // Had the batch been saved, retention would have removed it at once.
        if outcome.as_ref().is_err_and(|failure| is_refusal(failure, "expired")) {
            fate = Fate::Expired;
            outcome = advance().await;
        }
        match outcome {
            Ok(Appended::Saved) => {
                self.progress.count(fate, cut.positions.len() - rejects.len());
                self.progress.count(Fate::DeadLetter, rejects.len());
                Ok(Next::GoOnFrom(cut.offsets.end))
            }
            Ok(Appended::Overtaken) => self.catch_up(cut).await,
            Err(failure) => self.recover(cut, &decoder, failure).await,
        }
    }

    /// Has the records before a bad one saved, and then fails, unless a rival has got past it.
    async fn stop_at(&self, cut: &Cut, bad: &ConsumerRecord, why: &str) -> Result<Next> {
        let good = cut.records().partition_point(|record| record.offset < bad.offset);
        if good > 0 {
            return Ok(Next::CutAtMost(good));
        }
        let offset = self.cluster.offset(&self.table, &self.topic.producer(cut.partition)).await?;
        ensure!(
            offset > bad.offset as u64,
            "offset {}: {why}\nThe partition is saved up to this record. To go on, change the table, \
             or put bad records aside with --dead-letter-table",
            bad.offset,
        );
        Ok(Next::GoOnFrom(offset))
    }

    async fn catch_up(&self, cut: &Cut) -> Result<Next> {
        let producer = self.topic.producer(cut.partition);
        let offset = self.cluster.offset(&self.table, &producer).await?;
        let Range { start, end } = cut.offsets;
        if offset < start {
            bail!(
                "the table's offset has gone back from {start} to {offset}, so it is another table"
            );
        }
        ensure!(
            offset > start,
            "the table has a batch {producer}/{end} that did not set an offset"
        );
        self.progress.count_conflict();
        Ok(Next::GoOnFrom(offset))
    }

    async fn recover(&self, cut: &Cut, decoder: &Decoder, failure: Failure) -> Result<Next> {
        if is_refusal(&failure, "too_large") && cut.positions.len() > 1 {
            return Ok(Next::CutAtMost(cut.positions.len() / 2));
        }
        if is_refusal(&failure, "bad_row") && self.table_has_changed(decoder).await? {
            return Ok(Next::TryAgain);
        }
        Err(failure).context(format!("offset {}", cut.offsets.start))
    }

    /// Whether the table differs from the one that `used` reads. The decoder is then replaced.
    async fn table_has_changed(&self, used: &Decoder) -> Result<bool> {
        let spec = self.cluster.table(&self.table).await?;
        let current = used.for_table(spec.context("the table has been dropped or renamed")?)?;
        let has_changed = current != *used;
        if has_changed {
            *self.decoder.lock() = Arc::new(current);
        }
        Ok(has_changed)
    }
}

impl Cut {
    fn records(&self) -> &[ConsumerRecord] {
        &self.all[self.positions.clone()]
    }

    async fn decode(&self, decoder: Arc<Decoder>) -> Result<Decoded> {
        let all = self.all.clone();
        let positions = self.positions.clone();
        spawn_blocking(move || decoder.decode(&all[positions])).await?
    }
}
