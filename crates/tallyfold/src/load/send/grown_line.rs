//! A line that was saved as half of one, and has grown since.

use anyhow::{Result, ensure};
use tallyfold_model::BatchId;

use super::{Load, changed_in};
use crate::load::{
    half_line::{Half, Moved},
    identity::{Span, in_doubt},
    piece::Batch,
};

impl Load<'_> {
    /// What has become of the half of a line that has grown.
    pub(super) async fn find_half(&self, line: &Batch, half: &Span) -> Result<Half> {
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
    pub(super) async fn undo_replacement(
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

    pub(super) async fn has_rival_replaced(&self, half: &Span) -> Result<bool> {
        let now = self.loader.list().await?.record(&self.source);
        Ok(now.spans.get(&half.batch.seq).is_none_or(|it| it.batch != half.batch || it.is_removed))
    }

    pub(super) fn is_altered_since(&self, span: &Span) -> bool {
        span.snapshot <= self.loader.table.stored.history.last_altered().0
    }

    /// Passes over a line whose half cannot be replaced. The first run that does so has to say it.
    pub(super) fn leave(&self, line: &Batch, half: Span) -> Span {
        if !half.is_removed && !self.known.has_passed(line.rows.start) {
            self.left_half.get_or_init(|| line.place_of(1));
        }
        self.tally(&self.removed_rows, 1);
        half
    }
}
