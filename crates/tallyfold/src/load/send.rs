//! One file on its way into the table.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::VecDeque,
    mem::replace,
    pin::pin,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::ready, stream};
use indicatif::ProgressBar;
use tallyfold_client::Receipt;
use tallyfold_model::{Alteration, BatchId, Code, Reason, RetentionWatermark, Table, TimeSpan};
use tokio::{sync::oneshot, task::spawn_blocking};

use super::{
    Loader, MOST_JOBS,
    cutter::{Cutter, MOST_ROWS},
    half_line::{Half, Moved},
    identity::{Record, Source, Span, changed, in_doubt},
    key_order::{InFlight, Keys, key_columns},
    piece::{Batch, Rows},
    ready::{Ready, Standing},
    repeated_keys::{Counting, RepeatedKeys},
    totals::Totals,
};
use crate::{
    connect::{is_refusal, is_refusal_for},
    shell::show::count,
};

pub struct Load<'a> {
    loader: &'a Loader,
    source: Source,
    /// What the table had of the file at the start.
    known: Record,
    /// The positions of the stored columns that the file has, unless each row has its own.
    given: Option<Vec<usize>>,
    progress: ProgressBar,
    new_rows: Cell<u64>,
    old_rows: Cell<u64>,
    /// Until the end, when it says how many of the new rows have only replaced others of the file.
    keys: RefCell<Option<RepeatedKeys>>,
    replacing_rows: Cell<u64>,
    /// Those that have been deleted, retracted or truncated since they were loaded.
    removed_rows: Cell<u64>,
    /// Those that lie beyond the table's retention.
    expired_rows: Cell<u64>,
    /// The new rows that have taken the place of half a line.
    grown_rows: Cell<u64>,
    /// The place of a line that has grown, and whose half a statement has taken out of its batch.
    left_half: OnceCell<String>,
    /// The places of the given-up batches that the table does not take again, each with its reason.
    refused: RefCell<Vec<String>>,
    snapshot: Cell<u64>,
}

impl<'a> Load<'a> {
    pub(super) fn new(
        loader: &'a Loader,
        source: Source,
        known: Record,
        given: Option<Vec<usize>>,
        progress: ProgressBar,
    ) -> Self {
        Self {
            loader,
            source,
            known,
            given,
            progress,
            new_rows: Cell::new(0),
            old_rows: Cell::new(0),
            keys: RefCell::new(RepeatedKeys::of(&loader.table)),
            replacing_rows: Cell::new(0),
            removed_rows: Cell::new(0),
            expired_rows: Cell::new(0),
            grown_rows: Cell::new(0),
            left_half: OnceCell::new(),
            refused: RefCell::default(),
            snapshot: Cell::new(0),
        }
    }

    /// Notes in `saved` what it has saved, also if it then fails.
    pub async fn send_all(
        &self,
        rows: Box<dyn Rows>,
        totals: Option<Totals>,
        saved: &mut Record,
    ) -> Result<()> {
        let outcome = self.send_known_first(rows, totals, saved).await;
        if let Some(keys) = self.keys.take() {
            let repeats = keys.count().context("its repeated keys cannot be counted")?;
            self.new_rows.update(|rows| rows.saturating_sub(repeats));
            self.replacing_rows.set(repeats);
        }
        outcome
    }

    async fn send_known_first(
        &self,
        rows: Box<dyn Rows>,
        mut totals: Option<Totals>,
        saved: &mut Record,
    ) -> Result<()> {
        let known = &self.known.spans;
        let last_known = known.last_key_value().map_or(0, |(&start, _)| start);
        let batches = self.batches(rows).map(|ready| {
            let ready = ready?;
            if let Some(totals) = &mut totals {
                totals.check(&ready.batch, matches!(ready.standing, Standing::Replay(_)))?;
            }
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
        let mut gaps = VecDeque::new();
        let is_last = |it: &Ready| it.batch.rows.start >= last_known;
        let earlier = stream::try_unfold((&mut batches, known.is_empty()), async |(all, ended)| {
            let next = if ended { None } else { all.try_next().await? };
            Ok(next.map(|batch| (is_last(&batch), batch)).map(|(last, it)| (it, (all, last))))
        });
        let earlier = earlier.try_filter_map(|it| {
            if known.contains_key(&it.batch.rows.start) {
                return ready(Ok(Some(it)));
            }
            // A give-up may leave more. They keep their order, since they may share keys.
            gaps.push_back(it);
            ready(Ok(if gaps.len() > MOST_JOBS { gaps.pop_front() } else { None }))
        });
        self.send(earlier, saved).await?;
        self.send(stream::iter(gaps).map(Ok).chain(batches), saved).await
    }

    /// The file's batches, read and checked on other threads, in their order.
    fn batches(&self, rows: Box<dyn Rows>) -> impl Stream<Item = Result<Ready>> + use<> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(self.loader.jobs);
        let table = self.loader.table.clone();
        let known = self.known.clone();
        let mut cutter = Cutter::new(rows, table.spec.columns.len(), self.known.clone())
            .minding_former_widths(&table);
        let given_up = self.loader.given_up.clone().map(|it| (it, self.source.clone()));
        cutter.given_up = given_up.clone();
        // What the cluster fills in for a column that the file lacks is not known here.
        let is_given = |at: &usize| self.given.as_ref().is_none_or(|given| given.contains(at));
        let key = key_columns(&table).filter(|key| key.iter().all(is_given));
        let runtime = tokio::runtime::Handle::current();
        // Not one of the runtime's threads, which would be awaited even if standard input never ends.
        std::thread::spawn(move || {
            let _entered = runtime.enter();
            while let Some(cut) = cutter.next() {
                let (table, is_at_former_place) = (table.clone(), cutter.is_at_former_place);
                let start = cut.as_ref().map_or(0, |(piece, _)| piece.rows.start);
                let span = known.spans.get(&start).cloned();
                let (mut halves, given_up) = (known.halves(start).to_vec(), given_up.clone());
                let key = key.clone();
                let check = move || -> Result<_> {
                    let (piece, has_regular_end) = cut?;
                    if let Some((lost, file)) = given_up.filter(|_| piece.rows.end == start + 1) {
                        halves.extend(lost.halves(&file, start, piece.body.len()));
                    }
                    let mut all =
                        Ready::all_of(&piece, has_regular_end, span.as_ref(), &halves, &table)?;
                    all[0].ends_at_former_place = is_at_former_place && !piece.ends_in_open_line();
                    for (ready, key) in all.iter_mut().zip(key.iter().cycle()) {
                        ready.keys = Keys::of(&ready.batch.values, key)?;
                    }
                    Ok(all)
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
        // Until an irregular end is saved, another run may save a batch that reaches over it. The first
        // new batch is the one that meets whatever such a run has saved since the listing.
        // A lasting view may refuse a row, and the ledger a given-up batch, after which nothing must be saved.
        // So all that follows any of these waits for it.
        let (mut awaited, mut has_sent_new) = (None, false);
        let mut in_flight = self.loader.table.key.as_ref().map(|_| InFlight::new(self.loader.jobs));
        let sending = sound.map(|batch| {
            let new = batch.as_ref().ok().filter(|it| self.span_of(it).is_none());
            let must_be_awaited = self.loader.table.has_lasting_view && new.is_some()
                || new.is_some_and(|it| !replace(&mut has_sent_new, true) || !it.has_regular_end)
                || new.is_some_and(|it| self.is_given_up(it));
            let (is_saved, saving) = oneshot::channel();
            let saving = saving.shared();
            let keys = batch.as_ref().map_or_else(|_| Keys::default(), |it| it.keys.clone());
            let mut previous =
                in_flight.as_mut().map_or_else(Vec::new, |it| it.push(keys, saving.clone()));
            previous.extend(if must_be_awaited {
                awaited.replace(saving)
            } else {
                awaited.clone()
            });
            async move {
                for previous in previous {
                    previous.await?;
                }
                self.save_in_parts(batch?).await.inspect(|_| _ = is_saved.send(()))
            }
        });
        let mut spans = pin!(sending.buffered(self.loader.jobs));
        while let Some(spans) = spans.try_next().await? {
            saved.spans.extend(spans.into_iter().map(|span| (span.batch.seq, span)));
        }
        Ok(())
    }

    fn span_of(&self, ready: &Ready) -> Option<&Span> {
        self.known.spans.get(&ready.batch.rows.start)
    }

    /// Halves a batch for as long as the cluster finds it too large, or a view refuses a row without
    /// saying which. Each half waits for the one before.
    async fn save_in_parts(&self, whole: Ready) -> Result<Vec<Span>> {
        let (mut unsaved, mut spans) = (vec![whole], Vec::new());
        while let Some(ready) = unsaved.pop() {
            let error = match self.save_unless_passed_over(&ready).await {
                Ok(span) => {
                    spans.extend(span);
                    continue;
                }
                Err(error) => error,
            };
            let has_code = |code| error.downcast_ref().is_some_and(|it| is_refusal(it, code));
            let has_bad_row = self.loader.table.has_lasting_view && has_code(Code::BadRow);
            if has_bad_row && ready.batch.values.num_rows() == 1 {
                bail!("{}: {}", ready.batch.place_of(1), error.root_cause());
            }
            let may_fit = has_bad_row || has_code(Code::TooLarge);
            let halves = ready.halved().filter(|_| may_fit && self.span_of(&ready).is_none());
            unsaved.extend(halves.ok_or(error)?.into_iter().rev());
        }
        Ok(spans)
    }

    async fn save_unless_passed_over(&self, ready: &Ready) -> Result<Option<Span>> {
        let rows = &ready.batch.rows;
        if self.known.passed_over.contains(&rows.start) {
            self.tally(&self.expired_rows, rows.end - rows.start);
            return Ok(None);
        }
        self.save(ready).await.map(Some)
    }

    async fn save(&self, ready: &Ready) -> Result<Span> {
        let Ready { batch: Batch { rows, place, values, .. }, standing, .. } = ready;
        let known = self.span_of(ready);
        let mut batch = known.map_or_else(|| self.identity_of(&ready.batch), |it| it.batch.clone());
        let (mut replaced, mut supersedes) = (None, false);
        if let (&Standing::Grown(bytes), Some(half)) = (standing, known) {
            match self.find_half(&ready.batch, half).await? {
                Half::Taken => return Ok(self.leave(&ready.batch, half.clone())),
                found => supersedes = found == Half::WithWholeKey,
            }
            replaced = Some(replace(&mut batch, self.source.grown_line(rows.start, bytes)));
        }
        let in_doubt = || format!("{place} may not be saved");
        self.mark_end(ready).await.with_context(in_doubt)?;
        // A replay has the values of its own day. Otherwise the cluster fills in the defaults.
        let (given, digest) = match *standing {
            Standing::Replay(digest) => (None, digest),
            _ => (self.given.as_deref(), tallyfold_codec::digest(values)),
        };
        let sent = self.loader.without_dropped(values, given)?;
        let has_defaults = self.given.is_none();
        let mut tried = self.loader.put(&batch, replaced.as_ref(), &sent, has_defaults).await?;
        if let Some(half) = known.filter(|_| replaced.is_some())
            && tried.outcome.as_ref().is_err_and(|it| is_refusal(it, Code::Conflict))
            && !self.has_rival_replaced(half).await?
        {
            // The cluster replaces no batch from before some alterations, nor one that an untraced update has emptied.
            let is_altered = self.is_altered_since(half);
            if self.loader.is_empty(&half.batch, None).await? || is_altered && !supersedes {
                return Ok(self.leave(&ready.batch, half.clone()));
            } else if is_altered {
                tried = self.loader.put(&batch, None, &sent, has_defaults).await?;
            }
        }
        let is_removed = known.is_some_and(|span| span.is_removed);
        let count = rows.end - rows.start;
        match tried.outcome {
            Ok(tallyfold_client::Saved { receipt, expired_rows, .. }) => {
                let Receipt { snapshot, duplicate, .. } = receipt;
                self.snapshot.update(|newest| newest.max(snapshot));
                // The ledger sees no rows, so it cannot refuse a replacement whose half has just been taken.
                if let Some(half) = &replaced
                    && self.loader.is_empty(half, Some(snapshot - 1)).await?
                    && self.undo_replacement(&batch, half, snapshot).await?
                {
                    let span = Span { batch, end: rows.end, digest, snapshot, is_removed };
                    return Ok(Span { is_removed: true, ..self.leave(&ready.batch, span) });
                }
                self.grown_rows.update(|rows| rows + u64::from(replaced.is_some()));
                self.expired_rows.update(|rows| rows + expired_rows);
                let tally = match duplicate {
                    true if is_removed => &self.removed_rows,
                    // After a retry, a duplicate may be this run's own first attempt.
                    true if tried.retries == 0 || known.is_some() && replaced.is_none() => {
                        &self.old_rows
                    }
                    _ => &self.new_rows,
                };
                let unexpired = count.saturating_sub(expired_rows);
                let mut present = unexpired;
                if known.is_some()
                    && std::ptr::eq(tally, &self.old_rows)
                    && let Some(left) = self.loader.count_left(&batch, values, &self.known).await?
                {
                    present = present.min(left);
                }
                self.tally(&self.removed_rows, unexpired - present);
                self.tally(tally, present);
                if let Some(keys) =
                    self.keys.borrow().as_ref().filter(|_| !(duplicate && is_removed))
                {
                    let are_new = std::ptr::eq(tally, &self.new_rows);
                    keys.note(Counting { values: values.clone(), are_new, expired_rows });
                }
            }
            // Its rows lie within the retention. They are too old only if they came before that grew.
            Err(failure)
                if is_refusal_for(&failure, Reason::MayRepeatExpired)
                    && !is_refusal(&failure, Code::Expired) =>
            {
                bail!("{place} cannot be saved: {failure}");
            }
            Err(failure)
                if is_refusal_for(&failure, Reason::MayRepeatExpired)
                    && !self.loader.skips_expired
                    && !self.is_of_earlier_load(&ready.batch) =>
            {
                bail!(
                    "{place} cannot be saved: {failure}\nIf they were loaded before, add --skip-expired."
                );
            }
            Err(failure) if is_refusal(&failure, Code::Expired) => {
                // A run of an earlier release reaches over a former place, and must collide with this one.
                if ready.ends_at_former_place {
                    self.loader.mark(&batch).await.with_context(in_doubt)?;
                }
                // Half a line may lack its time, and must not outlive the whole one.
                if let Some(half) = &replaced {
                    self.loader.retract(half).await?;
                }
                self.tally(&self.expired_rows, count);
            }
            // It may be refused for good, which must not keep the file's other rows out.
            Err(failure) if is_refusal(&failure, Code::Conflict) && self.is_given_up(ready) => {
                let refusal = format!("{place} cannot be saved again: {failure}");
                ensure!(self.has_its_first_end(ready), refusal);
                self.refused.borrow_mut().push(refusal);
            }
            Err(failure) if is_refusal(&failure, Code::Conflict) => {
                ensure!(
                    known.is_some(),
                    "another load has just saved rows in place of {place}, or the table refuses them: {failure}"
                );
                return Err(changed_in(place));
            }
            Err(failure) => return Err(failure).with_context(in_doubt),
        }
        Ok(Span { batch, end: rows.end, digest, snapshot: self.snapshot(), is_removed })
    }

    /// Whether a load had come past a batch before its times had expired. A later one was refused, and
    /// has left its marks all the same.
    fn is_of_earlier_load(&self, Batch { rows, values, .. }: &Batch) -> bool {
        let Table { spec, history, .. } = &self.loader.table.stored;
        let times = spec.time_column.and_then(|at| TimeSpan::of(values.column(at)));
        let is_lowered = |it: &Alteration| {
            it.former_retention.is_some() && it.watermark == RetentionWatermark::default()
        };
        // A restored table begins with the watermark of a retention that it no longer has, and with the
        // marks of refused loads too. So the retention of that time must itself have been too short.
        let now = jiff::Timestamp::now().as_microsecond();
        let was_too_short = |kept| RetentionWatermark::at(now, kept).is_above(times);
        let mut alterations = history.alterations.iter();
        alterations.find(|it| it.watermark.is_above(times) || is_lowered(it)).is_some_and(|it| {
            it.former_retention.is_some_and(was_too_short)
                && rows.end <= self.known.rows_reached_by(it.snapshot.0)
        })
    }

    fn is_given_up(&self, ready: &Ready) -> bool {
        self.span_of(ready).is_none()
            && self
                .loader
                .given_up
                .as_ref()
                .is_some_and(|it| it.has(&self.identity_of(&ready.batch)))
    }

    /// Whether a given-up batch surely reached no further when it was first saved. Otherwise the rest of it would
    /// follow under a free identity, and could bring removed rows back.
    fn has_its_first_end(&self, ready: &Ready) -> bool {
        let (Some(lost), rows) = (&self.loader.given_up, &ready.batch.rows) else { return false };
        let begins_batch =
            |at| self.known.spans.contains_key(&at) || lost.has(&self.source.batch(at));
        let is_edge = |at| {
            begins_batch(at) || self.known.cuts.contains(&at) || lost.has(&self.source.cut(at))
        };
        // A regular end moves when the table gains columns, and a refused run leaves its marks too.
        begins_batch(rows.end)
            || !ready.has_regular_end
                && is_edge(rows.end)
                && !(rows.end + 1..=rows.start + MOST_ROWS as u64).any(is_edge)
    }

    /// That of a batch which the table does not list.
    fn identity_of(&self, batch: &Batch) -> BatchId {
        let grown = self.loader.given_up.as_ref().and_then(|it| it.grown_line(&self.source, batch));
        grown.unwrap_or_else(|| self.source.batch(batch.rows.start))
    }

    /// What has become of the half of a line that has grown.
    async fn find_half(&self, line: &Batch, half: &Span) -> Result<Half> {
        // With no earlier row in common, only its name says that it is the same file.
        if line.rows.start == 0 && self.loader.alias.is_none() {
            let why = "its first row may have grown from the only row of";
            return Err(in_doubt(why, &self.source));
        } else if half.is_removed {
            return Ok(Half::Taken);
        }
        let found = self.loader.find_half(half, &line.values, self.known.last_statement).await?;
        if !self.known.has_passed(line.rows.start) {
            return Ok(found);
        }
        // An earlier run has seen the line's end. Unless that had to leave the half, the line was whole.
        ensure!(found == Half::Taken || self.is_altered_since(half), changed_in(&line.place));
        Ok(Half::Taken)
    }

    /// Restores what a statement had made of a half just before its replacement. Says whether it had to.
    async fn undo_replacement(
        &self,
        line: &BatchId,
        half: &BatchId,
        snapshot: u64,
    ) -> Result<bool> {
        match self.loader.follow_half(half, Some(snapshot - 1)).await? {
            Moved::OutOfReach => return Ok(false),
            Moved::Deleted => self.loader.retract(line).await?,
            Moved::Updated(row) => {
                let again = half.origin_of_its_rows().identity(BatchId::LOADER, snapshot);
                self.loader.put(&again, Some(line), &row, true).await?.outcome?;
            }
        }
        Ok(true)
    }

    async fn has_rival_replaced(&self, half: &Span) -> Result<bool> {
        let now = self.loader.list().await?.record(&self.source);
        Ok(now.spans.get(&half.batch.seq).is_none_or(|it| it.batch != half.batch || it.is_removed))
    }

    fn is_altered_since(&self, span: &Span) -> bool {
        span.snapshot <= self.loader.table.stored.history.last_altered().0
    }

    /// Passes over a line whose half cannot be replaced. The first run that does so has to say it.
    fn leave(&self, line: &Batch, half: Span) -> Span {
        if !half.is_removed && !self.known.has_passed(line.rows.start) {
            self.left_half.get_or_init(|| line.place_of(1));
        }
        self.tally(&self.removed_rows, 1);
        half
    }

    /// Saves the marks that a batch needs: of a line without its end, and of its cut if it may expire.
    /// Even a regular cut needs one, since those move when the table gains columns.
    async fn mark_end(&self, ready: &Ready) -> Result<()> {
        let Batch { rows, open_bytes, .. } = &ready.batch;
        if self.loader.table.has_times() && !self.known.cuts.contains(&rows.end) {
            self.loader.mark(&self.source.cut(rows.end)).await?;
        }
        let is_new = self.span_of(ready).is_none() || matches!(ready.standing, Standing::Grown(_));
        if let Some(bytes) = open_bytes.filter(|_| is_new && rows.end - rows.start == 1) {
            self.loader.mark(&self.source.open_line(rows.start, bytes)).await?;
        }
        Ok(())
    }

    fn tally(&self, tally: &Cell<u64>, rows: u64) {
        tally.update(|before| before + rows);
        self.progress.set_message(self.summary());
    }

    /// A line that the table may have only the beginning of, and that this run is the first to pass.
    pub fn left_half(&self) -> Option<&String> {
        self.left_half.get()
    }

    /// A line for each given-up batch that the table has not taken again, if there are any.
    pub fn refusals(&self) -> Option<String> {
        Some(self.refused.borrow().join("\n")).filter(|it| !it.is_empty())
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
            (&self.replacing_rows, "put in place of the file's earlier rows with the same key"),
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

fn changed_in(place: &str) -> anyhow::Error {
    changed(&format!("something in {place} has changed"))
}
