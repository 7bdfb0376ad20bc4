//! A look back at a time, which is exact or refused.

use std::{sync::Arc, time::Duration};

use tallyfold_model::{Code, Error, Result, Span, Table, TimeSpan};
use tokio::time::sleep;

use super::Shared;

/// A client that means the present has a clock of its own.
const SKEW_MICROS: u64 = 5_000_000;

impl Shared {
    /// See [`tallyfold_ledger::Ledger::snapshots_at`].
    pub(super) async fn snapshots_at(&self, micros: i64) -> Result<Span> {
        let ahead_micros = self.ledger.micros_until(micros).await?;
        if ahead_micros > SKEW_MICROS {
            return Err(Error::new(Code::BadRequest, "as_of: that time has yet to come"));
        } else if ahead_micros > 0 {
            sleep(Duration::from_micros(ahead_micros)).await;
        }
        self.ledger.snapshots_at(micros).await
    }

    /// Fails unless an answer at the first of some snapshots is that of them all. Only a query that has read
    /// the first can be, since a change does not say which tables it will read.
    pub(super) async fn require_alike(
        &self,
        has_read_first: bool,
        tables: Vec<Arc<Table>>,
        span: Span,
    ) -> Result<()> {
        let mut is_alike = has_read_first;
        for table in tables {
            self.ledger.recall(table.id, span.through).await?;
            let shards = self.ledger.shared_shards(table.id, span.through)?;
            // Those leave out the batches that have gone since.
            is_alike &= shards.iter().all(|shard| shard.changed <= span.after)
                && self.ledger.lost_during(table.id, span, TimeSpan::ALL)?.is_empty();
        }
        let message = format!(
            "as_of: one of the snapshots {} to {} held at that time, and their answers may differ; \
             ask at the one that you mean",
            span.after, span.through
        );
        is_alike.then_some(()).ok_or_else(|| Error::new(Code::Expired, message))
    }
}
