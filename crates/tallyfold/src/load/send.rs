//! One file on its way into the table.

use std::{cell::Cell, mem::replace, pin::pin, time::Duration};

use anyhow::{Result, bail};
use arrow::array::RecordBatch;
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};
use indicatif::ProgressBar;
use tallyfold_client::{Client, Failure, Format, Receipt, Tried, arrow_stream};
use tallyfold_model::{BatchId, Code, Digest, TableSpec};
use tokio::{sync::oneshot, task::spawn_blocking};

use super::{
    Loader, MOST_JOBS,
    cutter::{Cutter, widest_alike},
    identity::{LISTING_TIMEOUT, Record, Saved, Source, Span, changed, in_doubt, was_saved_with},
    piece::{Batch, Rows},
};
use crate::shell::show::count;

const BATCH_TIMEOUT: Duration = Duration::from_secs(40);

pub struct Load<'a> {
    loader: &'a Loader,
    source: Source,
    /// What the table had of the file at the start.
    known: Record,
    progress: ProgressBar,
    new_rows: Cell<u64>,
    old_rows: Cell<u64>,
    /// Those of batches that have been retracted or truncated since they were loaded.
    removed_rows: Cell<u64>,
    /// Those of batches that lie wholly beyond the table's retention.
    expired_rows: Cell<u64>,
    /// The new rows that have taken the place of half a line.
    grown_rows: Cell<u64>,
    snapshot: Cell<u64>,
}

/// A batch that is ready to be sent.
struct Ready {
    batch: Batch,
    digest: Digest,
    has_regular_end: bool,
    /// Whether it is a line of which only the beginning was saved.
    has_grown: bool,
}

impl<'a> Load<'a> {
    pub(super) fn new(
        loader: &'a Loader,
        source: Source,
        known: Record,
        progress: ProgressBar,
    ) -> Self {
        Self {
            loader,
            source,
            known,
            progress,
            new_rows: Cell::new(0),
            old_rows: Cell::new(0),
            removed_rows: Cell::new(0),
            expired_rows: Cell::new(0),
            grown_rows: Cell::new(0),
            snapshot: Cell::new(0),
        }
    }

    /// Notes in `saved` what it has saved, also if it then fails.
    pub async fn send_all(&self, rows: Box<dyn Rows>, saved: &mut Record) -> Result<()> {
        let known = &self.known.spans;
        let last_known = known.last_key_value().map_or(0, |(&start, _)| start);
        let batches = self.batches(rows).map(|ready| {
            let ready = ready?;
            if let Some(forgotten) = &self.loader.forgotten
                && !known.contains_key(&ready.batch.rows.start)
            {
                forgotten.check(&ready.batch)?;
            }
            Ok(ready)
        });
        let mut batches = pin!(batches.fuse());

        // An interrupted run leaves gaps, fewer than its jobs. They are filled only once the rows
        // after them have proved to be where they were.
        let mut gaps = Vec::new();
        let is_last = |it: &Ready| it.batch.rows.start >= last_known;
        let earlier = stream::try_unfold((&mut batches, known.is_empty()), async |(all, ended)| {
            let next = if ended { None } else { all.try_next().await? };
            Ok(next.map(|batch| (is_last(&batch), batch)).map(|(last, it)| (it, (all, last))))
        });
        let earlier = earlier.try_filter_map(|it| {
            if known.contains_key(&it.batch.rows.start) || gaps.len() == MOST_JOBS {
                return ready(Ok(Some(it)));
            }
            gaps.push(it);
            ready(Ok(None))
        });
        self.send(earlier, saved).await?;
        self.send(stream::iter(gaps).map(Ok).chain(batches), saved).await
    }

    /// The file's batches, read and checked on other threads, in their order.
    fn batches(&self, rows: Box<dyn Rows>) -> impl Stream<Item = Result<Ready>> + use<> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(self.loader.jobs);
        let table = self.loader.table.clone();
        let known = self.known.clone();
        let cutter = Cutter::new(rows, table.spec.columns.len(), self.known.clone());
        let runtime = tokio::runtime::Handle::current();
        // Not one of the runtime's threads, which would be awaited even if standard input never ends.
        std::thread::spawn(move || {
            let _entered = runtime.enter();
            for cut in cutter {
                let table = table.clone();
                let start = cut.as_ref().map_or(0, |(piece, _)| piece.rows.start);
                let span = known.spans.get(&start).cloned();
                let halves = known.halves(start).to_vec();
                let check = move || -> Result<_> {
                    let (piece, has_regular_end) = cut?;
                    if span.is_none() {
                        piece.require_only_rows()?;
                    }
                    let batch = piece.check(&table.spec)?;
                    Ok(Ready::all_of(batch, has_regular_end, span.as_ref(), &halves, &table.spec))
                };
                if sender.blocking_send(spawn_blocking(check)).is_err() {
                    break;
                }
            }
        });
        let checked = stream::poll_fn(move |cx| receiver.poll_recv(cx)).then(async |it| it.await?);
        checked.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten()
    }

    /// Stops at the first failure, once the batches before it are saved.
    async fn send(
        &self,
        batches: impl Stream<Item = Result<Ready>>,
        saved: &mut Record,
    ) -> Result<()> {
        let mut failed = false;
        let sound = batches.take_while(|batch| ready(!replace(&mut failed, batch.is_err())));
        // Until an irregular end is saved, another run may save a batch that reaches over it. And in a
        // keyed table a file's last row must win, so each batch waits for the one before.
        let mut unsaved_end = None;
        let sending = sound.map(|batch| {
            let must_be_awaited = self.loader.table.is_keyed
                || batch.as_ref().is_ok_and(|it| {
                    !it.has_regular_end && !self.known.spans.contains_key(&it.batch.rows.start)
                });
            let (is_saved, saving) = oneshot::channel();
            let previous = replace(&mut unsaved_end, must_be_awaited.then_some(saving));
            async move {
                if let Some(previous) = previous {
                    previous.await?;
                }
                self.save(batch?).await.inspect(|_| _ = is_saved.send(()))
            }
        });
        let mut spans = pin!(sending.buffered(self.loader.jobs));
        while let Some(span) = spans.try_next().await? {
            saved.spans.insert(span.batch.seq, span);
        }
        Ok(())
    }

    async fn save(&self, ready: Ready) -> Result<Span> {
        let Ready {
            batch: Batch { rows, place, values, line, open_bytes },
            digest,
            has_regular_end,
            has_grown,
        } = ready;
        // With no earlier row in common, only its name says that it is the same file.
        if has_grown && rows.start == 0 && self.loader.alias.is_none() {
            return Err(in_doubt(
                "its first row may have grown from the only row of",
                &self.source,
            ));
        }
        let known = self.known.spans.get(&rows.start);
        let is_cut =
            self.loader.table.has_times && !has_regular_end && !self.known.cuts.contains(&rows.end);
        let open_bytes = open_bytes.filter(|_| known.is_none() || has_grown);
        let open_line = open_bytes.map(|bytes| self.source.open_line(rows.start, bytes));
        for mark in is_cut.then(|| self.source.cut(rows.end)).into_iter().chain(open_line) {
            if let Err(failure) = self.loader.put(&mark, None, &values.slice(0, 0)).await?.outcome {
                bail!("{place} may not be saved: {failure}");
            }
        }
        let is_removed = known.is_some_and(|span| span.is_removed);
        let mut batch = known.map_or_else(|| self.source.batch(rows.start), |it| it.batch.clone());
        let replaced = match line.filter(|_| has_grown) {
            Some(_) if is_removed => {
                self.tally(&self.removed_rows, 1);
                return Ok(self.known.spans[&rows.start].clone());
            }
            Some(line) => {
                Some(replace(&mut batch, self.source.grown_line(rows.start, line.body.len())))
            }
            None => None,
        };
        let mut tried = self.loader.put(&batch, replaced.as_ref(), &values).await?;
        // It is known by the names that it was saved under only without the columns that came later.
        if matches!(&tried.outcome, Err(Failure::Refused(it)) if it.code == Code::Conflict.name())
            && let Some(narrower) = without_unused_columns(&values)
        {
            tried = self.loader.put(&batch, replaced.as_ref(), &narrower).await?;
        }
        let tally = match tried.outcome {
            Ok(Receipt { snapshot, duplicate, .. }) => {
                self.snapshot.update(|newest| newest.max(snapshot));
                self.grown_rows.update(|rows| rows + u64::from(replaced.is_some()));
                match duplicate {
                    true if is_removed => &self.removed_rows,
                    // After a retry, a duplicate may be this run's own first attempt.
                    true if tried.retries == 0 => &self.old_rows,
                    _ => &self.new_rows,
                }
            }
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => {
                // Half a line may lack its time, and must not outlive the whole one.
                if let Some(half) = &replaced {
                    self.retract(half).await?;
                }
                &self.expired_rows
            }
            Err(Failure::Refused(refusal)) if refusal.code == Code::Conflict.name() => {
                return Err(changed(&format!("something in {place} has changed")));
            }
            Err(failure) => bail!("{place} may not be saved: {failure}"),
        };
        self.tally(tally, rows.end - rows.start);
        Ok(Span { batch, end: rows.end, digest, is_removed })
    }

    async fn retract(&self, BatchId { producer, seq }: &BatchId) -> Result<()> {
        let Loader { table, gateways, .. } = self.loader;
        let attempt = |client: &Client| {
            let client = client.with_timeout(BATCH_TIMEOUT);
            async move { client.retract(&table.spec.name, producer, *seq).await }
        };
        match gateways.request(attempt).await.outcome {
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    fn tally(&self, tally: &Cell<u64>, rows: u64) {
        tally.update(|before| before + rows);
        self.progress.set_message(self.summary());
    }

    /// One that holds all that has been saved so far.
    pub fn snapshot(&self) -> u64 {
        self.snapshot.get()
    }

    pub fn summary(&self) -> String {
        let added = count(self.new_rows.get(), "row", "rows");
        let mut summary = format!("{added} added to {}", self.loader.table.spec.name);
        for (rows, fate) in [
            (&self.grown_rows, "saved before as half a line, and replaced"),
            (&self.old_rows, "there already"),
            (&self.expired_rows, "too old"),
            (&self.removed_rows, "loaded before and removed (--as NAME adds them again)"),
        ] {
            if rows.get() > 0 {
                summary += &format!(", {} {fate}", count(rows.get(), "was", "were"));
            }
        }
        summary
    }
}

/// The rows without the columns that are all NULL, if only some are.
fn without_unused_columns(rows: &RecordBatch) -> Option<RecordBatch> {
    let is_used = |&at: &usize| rows.column(at).null_count() < rows.num_rows();
    let used = Vec::from_iter((0..rows.num_columns()).filter(is_used));
    (1..rows.num_columns()).contains(&used.len()).then(|| rows.project(&used).ok())?
}

impl Loader {
    pub(super) async fn list(&self) -> Result<Saved> {
        let Self { table, gateways, .. } = self;
        let attempt = |client: &Client| {
            let client = client.with_timeout(LISTING_TIMEOUT);
            async move { client.identities(&table.spec.name).await }
        };
        Saved::of(gateways.request(attempt).await.outcome?)
    }

    pub(super) async fn put(
        &self,
        batch: &BatchId,
        replaced: Option<&BatchId>,
        rows: &RecordBatch,
    ) -> Result<Tried<Receipt>> {
        let Self { table, gateways, .. } = self;
        let name = &table.spec.name;
        let BatchId { producer, seq } = batch;
        let body = &arrow_stream(rows)?;
        let version = &format!("{}:{}", table.version, widest_alike(table.spec.columns.len()));
        let attempt = |client: &Client| {
            let client = client.with_timeout(BATCH_TIMEOUT).for_version(version);
            async move {
                match replaced {
                    Some(old) => {
                        let old = (old.producer.as_str(), old.seq);
                        client
                            .replace_other(name, (producer, *seq), old, Format::Arrow, body.clone())
                            .await
                    }
                    None => {
                        client.put_for_hint(name, producer, *seq, Format::Arrow, body.clone()).await
                    }
                }
            }
        };
        Ok(gateways.save(name, producer, attempt).await)
    }
}

impl Ready {
    /// A batch that begins where `span` does. It is cut if it goes on beyond that, and again before an open line.
    fn all_of(
        batch: Batch,
        has_regular_end: bool,
        span: Option<&Span>,
        halves: &[usize],
        table: &TableSpec,
    ) -> Vec<Self> {
        let length =
            span.filter(|it| it.may_be_longer()).and_then(|it| it.length_in(&batch.values));
        let rows = length.unwrap_or(batch.values.num_rows());
        let (first, rest) = batch.split(rows);
        let has_grown = span.is_some_and(|span| {
            let mut halves = halves.iter().filter_map(|&bytes| first.half_line(bytes, table));
            halves.any(|half| was_saved_with(span.digest, &half))
                && !was_saved_with(span.digest, &first.values)
        });
        let ready = |batch: Batch, has_regular_end, has_grown| Self {
            digest: tallyfold_codec::digest(&batch.values),
            batch,
            has_regular_end,
            has_grown,
        };
        let mut all = vec![ready(first, has_regular_end && rest.is_none(), has_grown)];
        if let Some(rest) = rest {
            let whole_rows = rest.values.num_rows() - usize::from(rest.open_bytes.is_some());
            let (rest, line) = rest.split(whole_rows.max(1));
            all.push(ready(rest, has_regular_end && line.is_none(), false));
            all.extend(line.map(|line| ready(line, has_regular_end, false)));
        }
        all
    }
}
