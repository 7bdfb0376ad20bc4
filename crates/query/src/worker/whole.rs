//! The fold of every batch up to a piece's end: from a rollup as far as one goes, and then from the rows.

use std::sync::Arc;

use tallyfold_host::Place;
use tallyfold_model::{Code, Result, Snapshot, Span};

use super::{
    aggregation::{Aggregation, Input, Runs, Subject},
    export::Export,
    piece::Folding,
    rollup::{Gap, Taken},
};
use crate::fold::Cells;

impl Folding<'_> {
    /// As one table. It fails with `TooLarge` if the groups need a shuffle.
    pub async fn whole(&mut self, export: &Arc<Export>) -> Result<Cells> {
        let worker = self.worker;
        if let Some(earlier) = worker.unclaimed.take(&self.subject(), &export.folder) {
            let _admitted = worker.admit_scan(false)?;
            return self.gathered(export, earlier).await;
        }
        let Taken { mut cells, gaps, lack } = self.taken(export, true).await?;
        let is_long = gaps.iter().any(|gap| gap.is_long);
        let _admitted = is_long.then(|| worker.admit_scan(self.may_decline)).transpose()?;
        // Groups that have gone into runs cannot be subtracted from.
        let Some(lack) = lack else {
            return self.gathered(export, self.aggregation_of(export, cells, gaps, None)).await;
        };
        for gap in gaps {
            cells = self.scan(export, cells, gap).await?;
        }
        let delta = self.signed_delta(export, lack).await?;
        let (cells, ..) = self.apply(export, cells, delta).await?;
        self.grant.resize(cells.heap_bytes()).map(|()| cells)
    }

    /// As runs on disk.
    pub async fn spilled(&mut self, export: &Arc<Export>) -> Result<Arc<Runs>> {
        let worker = self.worker;
        if let Some(earlier) = worker.unclaimed.take(&self.subject(), &export.folder) {
            match self.spill(earlier).await {
                // It has found both the pool empty and the permits taken.
                Err(error) if error.code == Code::TooLarge => {}
                runs => return runs,
            }
        }
        let permit = worker.tree.memory.spilling.enter().await;
        let Taken { cells, gaps, .. } = self.taken(export, false).await?;
        self.spill(self.aggregation_of(export, cells, gaps, Some(permit))).await
    }

    /// Gives back the table of [`Self::whole`], which the query is about to ask for in another way.
    pub fn leave_for_next_call(&mut self, cells: Cells) {
        if let Some(aggregation) = self.aggregation.take() {
            aggregation.put_back(cells);
            self.worker.unclaimed.leave(aggregation);
        }
    }

    async fn taken(&self, export: &Export, may_subtract: bool) -> Result<Taken> {
        let taken = self.summaries.take(&self.plan, &export.folder, &self.reader, may_subtract);
        if let Some(taken) = taken.await {
            return Ok(taken);
        }
        let all = Gap { is_long: true, ..Gap::of(Span::through(self.piece.span.through)) };
        Ok(Taken { cells: export.folder.empty()?, gaps: vec![all], lack: None })
    }

    fn subject(&self) -> Subject {
        Subject {
            query: self.query,
            fragment: self.plan.encoded.clone(),
            shard: self.shard,
            through: self.piece.span.through,
            generation: self.reader.generation(),
            erasing: self.reader.erasing(),
        }
    }

    fn aggregation_of(
        &self,
        export: &Arc<Export>,
        cells: Cells,
        gaps: Vec<Gap>,
        permit: Option<Place>,
    ) -> Aggregation {
        let plan = &export.folder.plan;
        let is_first = self.piece.span.after == Snapshot::EMPTY;
        let gaps = gaps.into_iter().filter(|gap| !gap.span.is_empty());
        let input = Input {
            subject: self.subject(),
            export: export.clone(),
            cells,
            scans: gaps.map(|gap| self.rows_in(gap)).collect(),
            sides: self.sides.clone(),
            sends_every_group: is_first && plan.pushdown.is_none() && plan.rounds.is_none(),
            permit,
        };
        Aggregation::new(self.worker, input)
    }

    async fn gathered(&mut self, export: &Arc<Export>, aggregation: Aggregation) -> Result<Cells> {
        let (export, memo_bytes) = (export.clone(), self.worker.tree.config.cache_budget_bytes);
        let is_first = self.piece.span.after == Snapshot::EMPTY;
        let check = move |part: &Cells, times: f64| {
            let plan = &export.folder.plan;
            let may_have_rounds =
                plan.rounds.is_some() && part.heap_bytes() as f64 * times <= memo_bytes as f64;
            let sent = match &plan.pushdown {
                _ if !is_first => 0,
                None => part.keys().len(),
                Some(pushdown) if pushdown.is_by_keys || may_have_rounds => 0,
                Some(_) => export.open_groups(part)?.len(),
            };
            export.check_groups((sent as f64 * times) as usize)
        };
        let claim = self.worker.unclaimed.claim(aggregation);
        let (cells, rows_read) = claim.gathered(check).await?;
        self.rows_scanned += rows_read;
        self.aggregation = Some(claim.into_inner());
        Ok(cells)
    }

    async fn spill(&mut self, aggregation: Aggregation) -> Result<Arc<Runs>> {
        let _admitted = self.worker.admit_scan(false)?;
        let (runs, rows_read) = aggregation.spilled().await?;
        self.rows_scanned += rows_read;
        Ok(runs)
    }
}
