//! What a load asks of the cluster. Each request is repeated until some gateway decides it.

use anyhow::Result;
use arrow::array::RecordBatch;
use tallyfold_client::{Client, Format, Tried, compressed_arrow_stream};
use tallyfold_model::{BatchId, Code};
use tokio::task::spawn_blocking;

use super::{Loader, cutter::widest_alike, identity::Saved};
use crate::connect::is_refusal;

impl Loader {
    pub(super) async fn list(&self) -> Result<Saved> {
        let Self { table, gateways, .. } = self;
        let attempt = |client: &Client| {
            let client = client.clone();
            async move { client.identities(&table.spec.name).await }
        };
        Saved::of(gateways.request(attempt).await.outcome?)
    }

    /// Saves a batch without rows. One that was given up, and whose identity a removal has kept taken, marks the
    /// place just as well, but the table does not list it.
    pub(super) async fn mark(&self, batch: &BatchId) -> Result<()> {
        let no_rows = RecordBatch::new_empty(self.table.spec.arrow_schema());
        let is_lost = self.given_up.as_ref().is_some_and(|it| it.has(batch));
        match self.put(batch, None, &no_rows, false).await?.outcome {
            Err(failure) if is_lost && is_refusal(&failure, Code::Conflict) => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// The `given` columns of some rows, or else all that had not been dropped when they were read.
    pub(super) fn without_dropped(
        &self,
        rows: &RecordBatch,
        given: Option<&[usize]>,
    ) -> Result<RecordBatch> {
        let stored = &self.table.stored.spec;
        let is_shown = |&at: &usize| {
            !stored.rules(at).is_dropped
                || *rows.schema_ref().field(at).name() != stored.columns[at].name
        };
        let shown = Vec::from_iter((0..rows.num_columns()).filter(is_shown));
        Ok(rows.project(given.unwrap_or(&shown))?)
    }

    /// Rows that have the table's defaults filled in are saved only while it has those.
    pub(super) async fn put(
        &self,
        batch: &BatchId,
        replaced: Option<&BatchId>,
        rows: &RecordBatch,
        has_defaults: bool,
    ) -> Result<Tried<tallyfold_client::Saved>> {
        let Self { table, gateways, .. } = self;
        let name = &table.spec.name;
        let BatchId { producer, seq } = batch;
        let rows = rows.clone();
        let body = &spawn_blocking(move || compressed_arrow_stream(&rows)).await??;
        let version = &table.condition(widest_alike(table.spec.columns.len()), has_defaults);
        let attempt = |client: &Client| {
            let client = client.for_version(version);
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

    /// A batch that has expired is as good as retracted.
    pub(super) async fn retract(&self, BatchId { producer, seq }: &BatchId) -> Result<()> {
        let Self { table, gateways, .. } = self;
        let attempt = |client: &Client| {
            let client = client.clone();
            async move { client.retract(&table.spec.name, producer, *seq).await }
        };
        match gateways.request(attempt).await.outcome {
            Err(failure) if is_refusal(&failure, Code::Expired) => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }
}
