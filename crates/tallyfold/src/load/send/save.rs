//! Saves one batch of a file, and decides what each answer of the cluster means for the load.

use std::mem::replace;

use anyhow::{Context, Result, bail, ensure};
use tallyfold_client::Receipt;
use tallyfold_model::{Alteration, BatchId, Code, Reason, RetentionWatermark, Table, TimeSpan};

use super::{Load, changed_in};
use crate::{
    connect::{is_refusal, is_refusal_for},
    load::{
        cutter::MOST_ROWS,
        half_line::Half,
        identity::Span,
        piece::Batch,
        ready::{Ready, Standing},
        repeated_keys::Counting,
    },
};

impl Load<'_> {
    /// Halves a batch for as long as the cluster finds it too large, or a view refuses a row without
    /// saying which. Each half waits for the one before.
    pub(super) async fn save_in_parts(&self, whole: Ready) -> Result<Vec<Span>> {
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
        // A given-up batch is taken again, unless it had been removed.
        let stays_taken = tried.retries == 0
            && tried.outcome.as_ref().is_ok_and(|it| it.receipt.duplicate)
            && self.is_given_up(ready);
        let is_removed = stays_taken || known.is_some_and(|span| span.is_removed);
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
                self.mark_last_end(ready).await?;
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

    pub(super) fn is_given_up(&self, ready: &Ready) -> bool {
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

    /// Marks the end of a saved batch that cannot expire, unless the next one shows it, for the event of a give-up.
    /// It comes after the batch, so that it is an end which the table has really taken.
    async fn mark_last_end(&self, ready: &Ready) -> Result<()> {
        let Batch { rows, place, .. } = &ready.batch;
        let is_shown =
            self.known.cuts.contains(&rows.end) || self.known.spans.contains_key(&rows.end);
        if self.loader.table.has_times() || ready.has_regular_end || is_shown {
            return Ok(());
        }
        let marked = self.loader.mark(&self.source.cut(rows.end)).await;
        marked.with_context(|| format!("the end of {place} may not be marked"))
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
}
