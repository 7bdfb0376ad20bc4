//! What a worker keeps of a shard for a gateway's cached partial, or between rounds.
//!
//! With it, a refresh reads only the new batches, even where no rollup fits, and sends only what
//! the gateway lacks. Without it, the worker folds the shard again and sends a little more.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_model::{Error, Generation, Result, Snapshot, Span, TimeSpan};

use super::{
    export::{Export, Sketches},
    folder::{Folder, rows_during},
    margin::Margin,
    piece::Folding,
    rollup::Gap,
    scan::Fold,
};
use crate::{
    effect::Effect,
    fold::Cells,
    region::Region,
    tuning::worker::{MEMO_BYTES, PLAN_EXPANSION},
};

pub struct Memo {
    folder: Folder,
    generation: Generation,
    through: Snapshot,
    /// The fold of every batch through that snapshot.
    pub cells: Cells,
    /// Made from `cells` when they are first needed. They may lag behind, but are never ahead.
    sketches: Option<Sketches>,
    margins: Vec<Margin>,
}

impl Memo {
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
    /// Takes out the memo, if it can be brought to the piece's end.
    pub(super) fn recall(&self, folder: &Folder) -> Option<Memo> {
        let (through, generation) = (self.piece.span.through, self.reader.generation());
        let memo = self.worker.memos.take(&(self.shard, self.plan.encoded.clone()));
        let mut memo = memo.filter(|it| it.through <= through && it.folder.numbers_like(folder))?;
        let mut changes = self.reader.removals_between(memo.through, through);
        changes.extend(memo.generation.changes_to(generation));
        let is_stale =
            |region: &Region| Effect::of(changes.iter().cloned(), region).has_stale_rows();
        memo.margins.retain(|margin| !is_stale(&self.plan.region.during(margin.times)));
        (!is_stale(&self.plan.region)).then_some(Memo { generation, ..memo })
    }

    pub(super) fn remember(&self, memo: Memo) {
        let key = (self.shard, self.plan.encoded.clone());
        let weight = memo.cells.heap_bytes()
            + memo.sketches.as_ref().map_or(0, Sketches::heap_bytes)
            + memo.margins.iter().map(Margin::heap_bytes).sum::<usize>()
            + MEMO_BYTES
            + PLAN_EXPANSION * key.1.len();
        self.worker.memos.put(key, memo, weight);
    }

    /// A memo of every batch up to the piece's end, from an earlier one if there is one.
    pub(super) async fn caught_up(
        &mut self,
        memo: Option<Memo>,
        export: &Arc<Export>,
    ) -> Result<Memo> {
        let through = self.piece.span.through;
        match memo {
            Some(memo) => self.advance(memo, export, through).await,
            None => Ok(Memo {
                cells: self.whole(export).await?,
                folder: export.folder.clone(),
                generation: self.reader.generation(),
                through,
                sketches: None,
                margins: Vec::new(),
            }),
        }
    }

    async fn advance(
        &mut self,
        memo: Memo,
        export: &Arc<Export>,
        through: Snapshot,
    ) -> Result<Memo> {
        let lacking = Gap::of(Span { after: memo.through, through });
        Ok(Memo { cells: self.scan(export, memo.cells, lacking).await?, through, ..memo })
    }

    /// What the piece's batches change, and the memo with those batches.
    pub(super) async fn delta(
        &mut self,
        export: &Arc<Export>,
        memo: Option<Memo>,
    ) -> Result<(Bytes, Memo)> {
        let span = self.piece.span;
        let mut memo = match memo {
            // The gateway passes over batches that have no row for it, so the memo may lag.
            Some(memo) if memo.through <= span.after => {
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
