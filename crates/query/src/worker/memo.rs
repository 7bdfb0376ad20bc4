//! What a worker keeps of a shard for a gateway's cached partial, or between rounds.
//!
//! With it, a refresh reads only the rows that have come and gone, even where no rollup fits, and sends only what
//! the gateway lacks. Without it, the worker folds the shard again and sends a little more.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_model::{Error, Generation, Result, Snapshot, Span, TimeSpan};

use super::{
    export::{Export, Sketches},
    folder::{Folder, rows_during},
    margin::Margin,
    memos::Turn,
    piece::Folding,
    revision::{Delta, Lack, effect_since},
    rollup::Gap,
    scan::Fold,
};
use crate::{effect::Effect, fold::Cells, region::Region, tuning::worker::MEMO_BYTES};

pub struct Memo {
    folder: Folder,
    generation: Generation,
    /// The last erasure that it knows of.
    erasing: Snapshot,
    pub through: Snapshot,
    /// The fold of the rows that count at that snapshot.
    pub cells: Cells,
    /// Made from `cells` when they are first needed. They may lag behind, but are never ahead.
    sketches: Option<Sketches>,
    margins: Vec<Margin>,
}

impl Memo {
    pub fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
            + self.sketches.as_ref().map_or(0, Sketches::heap_bytes)
            + self.margins.iter().map(Margin::heap_bytes).sum::<usize>()
            + MEMO_BYTES
    }

    /// A memo that a first fold has left may still have rows, which a delta never sends.
    fn prepare(&mut self, export: &Export) -> Result<(&mut Cells, &mut Sketches)> {
        self.cells.limit_tail(0)?;
        let sketches = self.sketches.take().map_or_else(|| export.sketches(&self.cells), Ok)?;
        Ok((&mut self.cells, self.sketches.insert(sketches)))
    }

    fn margin(&self, times: TimeSpan) -> Option<&Margin> {
        self.margins.iter().find(|margin| margin.spans(times) && !margin.has_overflowed())
    }
}

impl Folding<'_> {
    /// Takes out a memo, of some snapshot or later, that can be brought to the piece's end.
    pub(super) fn recall(&self, turn: &Turn, oldest: Snapshot, folder: &Folder) -> Option<Memo> {
        let (generation, erasing) = (self.reader.generation(), self.reader.erasing());
        let has_no_deltas = self.reader.is_before_erasure() || self.reader.is_pinned();
        let oldest = if has_no_deltas { self.piece.span.through } else { oldest };
        let memo =
            turn.take(oldest, self.piece.span.through).filter(|it| it.folder.numbers_like(folder));
        let mut memo = memo.filter(|it| it.erasing == erasing || !self.plan.has_samples())?;
        let effect = |region: &Region| {
            let mut effect = effect_since(&self.reader, memo.through, &self.plan, region);
            effect.include(Effect::of(memo.generation.changes_to(generation), region));
            effect
        };
        memo.margins.retain(|it| !effect(&self.plan.region.during(it.times)).has_stale_rows());
        effect(&self.plan.region).stale.is_empty().then_some(Memo { generation, erasing, ..memo })
    }

    /// What the removals between a snapshot and the piece's end mean for the plan.
    pub(super) fn effect_since(&self, since: Snapshot) -> Effect {
        effect_since(&self.reader, since, &self.plan, &self.plan.region)
    }

    /// A memo of the piece's end, from an earlier one if there is one.
    pub(super) async fn caught_up(
        &mut self,
        memo: Option<Memo>,
        export: &Arc<Export>,
    ) -> Result<Memo> {
        let through = self.piece.span.through;
        match memo {
            Some(memo) if self.effect_since(memo.through).has_stale_rows() => {
                let delta =
                    self.signed_delta(export, Lack::of(Span { after: memo.through, through }));
                let delta = delta.await?;
                Ok(self.revise(memo, export, delta).await?.0)
            }
            Some(memo) => self.advance(memo, export, through).await,
            None => Ok(Memo {
                cells: self.whole(export).await?,
                folder: export.folder.clone(),
                generation: self.reader.generation(),
                erasing: self.reader.erasing(),
                through,
                sketches: None,
                margins: Vec::new(),
            }),
        }
    }

    /// Nothing may have been removed since the memo's snapshot.
    async fn advance(
        &mut self,
        memo: Memo,
        export: &Arc<Export>,
        through: Snapshot,
    ) -> Result<Memo> {
        let lacking = Gap::of(Span { after: memo.through, through });
        Ok(Memo { cells: self.scan(export, memo.cells, lacking).await?, through, ..memo })
    }

    /// Applies the delta that leads from a memo to the piece's end.
    async fn revise(
        &mut self,
        mut memo: Memo,
        export: &Export,
        delta: Delta,
    ) -> Result<(Memo, Delta)> {
        memo.cells.limit_tail(0)?;
        let (cells, delta, doubts) = self.apply(export, memo.cells, delta).await?;
        let sketches = memo.sketches.filter(|_| !doubts.may_have_shrunk());
        Ok((Memo { cells, sketches, through: self.piece.span.through, ..memo }, delta))
    }

    /// What the piece's batches change, and the memo with those batches. Nothing may have been removed
    /// in the piece's span.
    pub(super) async fn delta(
        &mut self,
        export: &Arc<Export>,
        memo: Option<Memo>,
    ) -> Result<(Bytes, Memo)> {
        let span = self.piece.span;
        let mut memo = match memo {
            // The gateway passes over batches that have no row for it, so the memo may lag.
            Some(memo)
                if memo.through <= span.after
                    && !self.effect_since(memo.through).has_stale_rows() =>
            {
                self.advance(memo, export, span.after).await?
            }
            memo => self.caught_up(memo, export).await?,
        };
        let exporting = export.clone();
        let update = move |mut news: Cells| {
            let is_what_caller_has = memo.through == span.after;
            memo.through = span.through;
            let (whole, sketches) = memo.prepare(&exporting)?;
            if is_what_caller_has {
                news.discard_known(whole)?;
                whole.merge(&news)?;
            }
            let known = is_what_caller_has.then_some(sketches);
            Ok((exporting.changes(news, whole, known)?, memo))
        };
        self.scan_then(export, export.folder.empty()?, Gap::of(span), update).await
    }

    /// The same for a span with removals, given its delta.
    pub(super) async fn delta_with_removals(
        &mut self,
        export: &Arc<Export>,
        memo: Option<Memo>,
        mut delta: Delta,
    ) -> Result<(Bytes, Memo)> {
        let is_what_caller_has =
            memo.as_ref().is_some_and(|it| it.through == self.piece.span.after);
        let (host, export) = (&self.worker.tree.host, export.clone());
        let mut memo = match memo {
            Some(mut memo) if is_what_caller_has => {
                if memo.sketches.is_none() {
                    let export = export.clone();
                    memo = host
                        .compute(move || memo.prepare(&export).map(drop).map(|()| memo))
                        .await?;
                }
                (memo, delta) = self.revise(memo, &export, delta).await?;
                memo
            }
            memo => self.caught_up(memo, &export).await?,
        };
        let write = move || {
            memo.cells.limit_tail(0)?;
            let known = memo.sketches.as_mut().filter(|_| is_what_caller_has);
            Ok((export.signed_changes(delta, Some(&memo.cells), known)?, memo))
        };
        host.compute(write).await
    }

    /// Adds a note for each extension of the window. `memo` must have reached the piece's end.
    pub(super) async fn extend(
        &mut self,
        export: &Arc<Export>,
        mut memo: Memo,
        extensions: &[Vec<TimeSpan>],
    ) -> Result<Memo> {
        if extensions.is_empty() {
            return Ok(memo);
        }
        self.load_margins(&mut memo, export, extensions).await?;
        let all_batches = Span::through(memo.through);
        let mut begun = Vec::new();
        for extension in extensions {
            let mut cells = export.folder.empty()?;
            for &times in extension.iter().filter(|&&times| memo.margin(times).is_none()) {
                let rows = rows_during(&self.plan, &self.reader, all_batches, Some(times));
                cells = self.fold_rows(export, cells, (all_batches, rows), Ok).await?;
            }
            begun.push((cells, extension.clone()));
        }
        let export = export.clone();
        let finish = move || -> Result<_> {
            let mut notes = Vec::new();
            for (mut cells, extension) in begun {
                for times in extension {
                    memo.margin(times).map_or(Ok(()), |it| it.fold_into(&mut cells, times))?;
                }
                let (whole, sketches) = memo.prepare(&export)?;
                notes.push(export.extension(cells, whole, sketches)?);
            }
            Ok((notes, memo))
        };
        (self.notes, memo) = self.worker.tree.host.compute(finish).await?;
        Ok(memo)
    }

    /// Gives the memo margins that span all the extensions, and have all its batches.
    async fn load_margins(
        &mut self,
        memo: &mut Memo,
        export: &Export,
        extensions: &[Vec<TimeSpan>],
    ) -> Result<()> {
        let Some((window, column)) = self.plan.region.times.zip(self.plan.table.spec.time_column)
        else {
            return Err(Error::corrupt("a fragment has no window to extend"));
        };
        for &times in extensions.iter().flatten() {
            if !memo.margins.iter().any(|margin| margin.spans(times)) {
                let wider = Margin::around(times, window, export.folder.clone(), column);
                memo.margins.retain(|margin| !wider.spans(margin.times));
                memo.margins.push(wider);
            }
        }
        for mut margin in std::mem::take(&mut memo.margins) {
            let span = Span { after: margin.through, through: memo.through };
            if !span.is_empty() && !margin.has_overflowed() {
                let rows = rows_during(&self.plan, &self.reader, span, Some(margin.times));
                let scanned;
                (margin, scanned) = self.worker.scanner.fold(span, margin, rows, Ok).await?;
                self.rows_scanned += scanned;
                margin.through = span.through;
            }
            memo.margins.push(margin);
        }
        Ok(())
    }
}
