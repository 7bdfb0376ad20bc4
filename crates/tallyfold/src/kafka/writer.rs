//! Saves the chunks that the reader has cut, each partition's in order.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use krafka::ConsumerRecord;
use parking_lot::Mutex;
use tallyfold_client::{Failure, arrow_stream};
use tallyfold_model::{Code, Reason};
use tokio::{sync::mpsc, time::sleep};

use super::{
    Partition,
    cluster::{Appended, Cluster, gone_back},
    compaction::Compaction,
    dead_letters::{self, Form},
    decoder::{Decoded, Decoder, Reject},
    fingerprint::Fingerprint,
    progress::{Fate, Progress},
    reader::Chunk,
    scan::may_have_records,
    topic::Topic,
};
use crate::connect::{is_refusal, is_refusal_for};

const PARTITIONS_AT_ONCE: usize = 64;
/// A batch has fewer if the cluster finds it too large.
const MOST_RECORDS_IN_A_BATCH: usize = 65_536;
/// A dead letter is cut no shorter than this to fit a batch.
const SHORTEST_LETTER_BYTES: usize = 64;
const READ_OFFSETS_EVERY: Duration = Duration::from_secs(3);

pub struct Writer {
    pub cluster: Arc<Cluster>,
    pub topic: Arc<Topic>,
    pub table: String,
    /// It is replaced when the table turns out to have changed.
    pub decoder: Mutex<Arc<Decoder>>,
    pub dead_letter_table: Option<String>,
    /// The leader epochs that the table is known to have noted.
    pub epochs: Mutex<BTreeMap<Partition, u64>>,
    /// The same for the fingerprints.
    pub fingerprints: Mutex<BTreeMap<Partition, Fingerprint>>,
    pub progress: Arc<Progress>,
    pub compaction: Option<Arc<Compaction>>,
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
            let decoder = self.decoder.lock().clone();
            if !decoder.table.guards_defaults() {
                self.table_has_changed(&decoder).await?;
            }
            if let Some(compaction) = &self.compaction {
                compaction.check(&round).await?;
            }
            let saving = stream::iter(round).map(|chunk| self.save_chunk(chunk));
            // One partition's bad record does not cut the others' batches short.
            let outcomes: Vec<_> = saving.buffer_unordered(PARTITIONS_AT_ONCE).collect().await;
            outcomes.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Returns once the table lacks records that it had, which no batch shows while a partition is quiet.
    pub async fn watch_offsets(&self) -> anyhow::Error {
        loop {
            sleep(READ_OFFSETS_EVERY).await;
            let known = self.progress.all_saved();
            // A table that has been dropped may come back as it was.
            let Ok(offsets) = self.cluster.offsets(&self.table).await else { continue };
            for (partition, saved) in known {
                let offset = offsets.get(&self.topic.producer(partition)).copied().unwrap_or(0);
                if offset < saved {
                    return gone_back(saved, offset).context(self.topic.place(partition));
                }
            }
        }
    }

    async fn save_chunk(&self, chunk: Chunk) -> Result<()> {
        let Chunk { partition, offsets, records, epoch, fingerprint } = chunk;
        self.note_epoch(partition, epoch).await?;
        self.note_fingerprint(partition, fingerprint).await?;
        let all = Arc::new(records);
        let mut from = offsets.start.max(self.progress.saved(partition));
        let mut most = MOST_RECORDS_IN_A_BATCH;
        while from < offsets.end {
            let first = all.partition_point(|record| (record.offset as u64) < from);
            let end = all.len().min(first + most);
            let to = all.get(end).map_or(offsets.end, |record| record.offset as u64);
            let cut = Cut { partition, offsets: from..to, all: all.clone(), positions: first..end };
            match self.save_cut(&cut).await.with_context(|| self.topic.place(partition))? {
                Next::GoOnFrom(offset) => {
                    from = offset;
                    // One large record should not leave all after it in batches of their own.
                    most = MOST_RECORDS_IN_A_BATCH.min(2 * most);
                }
                Next::CutAtMost(records) => most = records,
                Next::TryAgain => {}
            }
            self.progress.note_saved(partition, from);
        }
        Ok(())
    }

    /// Comes before the records of that epoch are saved. See [`Topic::epoch_producer`].
    async fn note_epoch(&self, partition: Partition, epoch: Option<u64>) -> Result<()> {
        let noted = self.epochs.lock().get(&partition).copied();
        if let Some(epoch) = epoch.filter(|_| noted < epoch) {
            self.check_is_not_refilled(partition, epoch).await?;
            self.raise(partition, &self.topic.epoch_producer(partition), epoch + 1).await?;
            self.epochs.lock().insert(partition, epoch);
        }
        Ok(())
    }

    /// Comes before the records are saved, so that it vouches for all that ever are.
    async fn note_fingerprint(&self, partition: Partition, last: Fingerprint) -> Result<()> {
        let noted = self.fingerprints.lock().get(&partition).copied().unwrap_or_default();
        if last <= noted {
            return Ok(());
        }
        // A table that has the previous fingerprint has been fed that far, so the usual move needs no look.
        let (producer, by) = (self.topic.fingerprint_producer(partition), noted.0..last.0);
        if by.start == 0
            || self.cluster.advance(&self.table, &producer, &by).await? == Appended::Overtaken
        {
            self.raise(partition, &producer, last.0).await?;
        }
        self.fingerprints.lock().insert(partition, last);
        Ok(())
    }

    async fn raise(&self, partition: Partition, note: &str, to: u64) -> Result<()> {
        let saved = (&*self.topic.producer(partition), self.progress.saved(partition));
        let raised = self.cluster.raise(&self.table, note, to, saved).await;
        raised.with_context(|| self.topic.place(partition))
    }

    /// Fails if a leader after the noted one has written a record below the table's offset. The library
    /// notices such a loss only if it has read a record before it, which an idle consumer has not.
    async fn check_is_not_refilled(&self, partition: Partition, epoch: u64) -> Result<()> {
        let Self { cluster, topic, table, .. } = self;
        // Read in this order, the epoch is no older than the offset, whatever a rival saves meanwhile.
        let saved = cluster.offset(table, &topic.producer(partition)).await?;
        let noted = cluster.offset(table, &topic.epoch_producer(partition)).await?;
        let Some(noted) = noted.checked_sub(1).filter(|&it| it < epoch) else { return Ok(()) };
        let end = topic.end_of_epoch(partition, noted).await?;
        if end < saved {
            let from = end.max(topic.starts(&[partition]).await?[&partition]);
            if may_have_records(topic, partition, from..saved).await? {
                return Err(topic.truncated(partition, saved, from));
            }
        }
        Ok(())
    }

    async fn save_cut(&self, cut: &Cut) -> Result<Next> {
        let decoder = self.decoder.lock().clone();
        let records = cut.positions.len();
        let Some(Decoded { mut rows, mut rejects, empty }) =
            decoder.clone().decode(cut.all.clone(), cut.positions.clone()).await?
        else {
            return Ok(Next::CutAtMost(records / 2));
        };
        let mut form = Form::USUAL;
        let mut has_expired = false;
        loop {
            if !rejects.is_empty() {
                // The record may be bad only because it has a column that was added a moment ago.
                if self.table_has_changed(&decoder).await? {
                    return Ok(Next::TryAgain);
                }
                let stops = |it: &&Reject| it.refusal.stops || self.dead_letter_table.is_none();
                if let Some(reject) = rejects.iter().find(stops) {
                    return self.stop_at(cut, reject).await;
                }
            }
            let failure = match self.commit(cut, &decoder, &rows, &rejects, form).await? {
                Ok(Appended::Saved(expired_rows)) => {
                    let good = records - empty - rejects.len();
                    // The cluster counts rows, of which a record nearly always has one.
                    let expired = if has_expired { good } else { good.min(expired_rows as usize) };
                    self.progress.count(Fate::Saved, good - expired);
                    self.progress.count(Fate::Expired, expired);
                    self.progress.count(Fate::DeadLetter, rejects.len());
                    self.progress.count(Fate::Empty, empty);
                    return Ok(Next::GoOnFrom(cut.offsets.end));
                }
                Ok(Appended::Overtaken) => return self.catch_up(cut).await,
                Err(failure) => failure,
            };
            let has_rows = rows.num_rows() > 0;
            let may_repeat = is_refusal_for(&failure, Reason::MayRepeatExpired);
            let is_expired = is_refusal(&failure, Code::Expired) && !may_repeat;
            let is_too_large = is_refusal(&failure, Code::TooLarge);
            let has_bad_row = may_repeat || is_refusal_for(&failure, Reason::RefusedByView);
            if is_expired && !rejects.is_empty() && self.restamp(&mut form).await? {
                continue;
            } else if is_expired && has_rows && rejects.is_empty() {
                // Only a plain batch is refused because all of its rows are too old.
                rows = rows.slice(0, 0);
                has_expired = true;
            } else if (is_expired || is_too_large || has_bad_row) && records > 1 {
                return Ok(Next::CutAtMost(records / 2));
            } else if (has_bad_row || is_too_large) && has_rows {
                let lead = if is_too_large { "its rows are too large for a batch: " } else { "" };
                let refusal = decoder.refusal_of(&rows, format!("{lead}{failure}"));
                rejects.push(Reject { record: cut.records()[0].clone(), refusal });
                rows = rows.slice(0, 0);
            } else if is_too_large
                && !rejects.is_empty()
                && form.longest_bytes > SHORTEST_LETTER_BYTES
            {
                form.longest_bytes /= 4;
            } else if is_refusal(&failure, Code::BadRow) && self.table_has_changed(&decoder).await?
            {
                return Ok(Next::TryAgain);
            } else {
                return Err(failure).context(format!("offset {}", cut.offsets.start));
            }
        }
    }

    /// Has those dead letters get the present time that are too old for their table. Says whether
    /// that may be more of them than before.
    async fn restamp(&self, form: &mut Form) -> Result<bool> {
        let Some(table) = &self.dead_letter_table else { return Ok(false) };
        let limit = self.cluster.retention_limit(table).await?;
        let oldest = limit.filter(|&it| it > form.oldest_micros).unwrap_or(i64::MAX);
        Ok(std::mem::replace(&mut form.oldest_micros, oldest) < oldest)
    }

    /// Saves the rows, the dead letters and the offset after them, or none of these.
    async fn commit(
        &self,
        cut: &Cut,
        Decoder { table, .. }: &Decoder,
        rows: &RecordBatch,
        rejects: &[Reject],
        form: Form,
    ) -> Result<Result<Appended, Failure>> {
        let Self { cluster, .. } = self;
        let producer = &self.topic.producer(cut.partition);
        let rows = (rows.num_rows() > 0).then(|| arrow_stream(rows)).transpose()?;
        Ok(match (rows, self.dead_letter_table.as_deref().filter(|_| !rejects.is_empty())) {
            (None, None) => cluster.advance(&self.table, producer, &cut.offsets).await,
            (Some(rows), None) => cluster.append(table, producer, &cut.offsets, &rows).await,
            (rows, Some(name)) => {
                let letters = arrow_stream(&dead_letters::rows(rejects, form)?)?;
                let rows = rows.unwrap_or_default();
                cluster
                    .append_with_rejects(table, producer, &cut.offsets, &rows, (name, &letters))
                    .await
            }
        })
    }

    /// Has the records before a bad one saved, and then fails, unless a rival has got past it.
    async fn stop_at(&self, cut: &Cut, Reject { record: bad, refusal }: &Reject) -> Result<Next> {
        let good = cut.records().partition_point(|record| record.offset < bad.offset);
        if good > 0 {
            return Ok(Next::CutAtMost(good));
        }
        let offset = self.cluster.offset(&self.table, &self.topic.producer(cut.partition)).await?;
        let way_on = match refusal.stops {
            true => {
                "To go on, change the table or the flags, or move the partition's offset past it, as the documents on Kafka say"
            }
            false => {
                "To go on, change the table, say how to read it with --field, --epoch or \
                      --ignore-extra-fields, or put bad records aside with --dead-letter-table"
            }
        };
        ensure!(
            offset > bad.offset as u64,
            "offset {}: {}\nThe partition is saved up to this record. {way_on}",
            bad.offset,
            refusal.why,
        );
        Ok(Next::GoOnFrom(offset))
    }

    async fn catch_up(&self, cut: &Cut) -> Result<Next> {
        let producer = self.topic.producer(cut.partition);
        let offset = self.cluster.offset(&self.table, &producer).await?;
        let Range { start, end } = cut.offsets;
        ensure!(offset >= start, gone_back(start, offset));
        ensure!(
            offset > start,
            "the table has a batch {producer}/{end} that did not set an offset"
        );
        self.progress.count_conflict();
        Ok(Next::GoOnFrom(offset))
    }

    /// Whether the table differs from the one that `used` reads. The decoder is then replaced.
    async fn table_has_changed(&self, used: &Decoder) -> Result<bool> {
        let spec = self.cluster.table(&self.table).await?;
        let current = used.for_table(spec.context("the table has been dropped or renamed")?)?;
        let has_changed = current.table != used.table;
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
}
