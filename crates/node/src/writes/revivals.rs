//! A retraction in a keyed table brings superseded rows back, which must not break a later constraint.

use std::{future::ready, sync::Arc, time::Duration};

use futures::TryStreamExt;
use tallyfold_ledger::{Step, Transaction};
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot, Table, TableId, TemporarySchema};
use tallyfold_query::{Binding, Overlay, QueryRequest, ReadAt};
use tallyfold_sql::{FIRST_FLAW, flaw_probes};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::Front;

const RETRY_PAUSE: Duration = Duration::from_secs(30);

impl Front {
    /// Bars the retractions that could break a constraint from before version 11, as its `ALTER TABLE` would
    /// today. It reads each keyed table that has gained one, and is safe to repeat.
    ///
    /// A table that was in a backup at `finalize` is named when it is restored, and `only` it is read.
    /// On large tables the work goes on after `patience` has run out.
    pub async fn bar_revivals_of_flaws(&self, only: Option<TableId>, patience: Duration) {
        let (front, (done, ended)) = (self.clone(), oneshot::channel::<()>());
        self.host.spawn(async move {
            while let Err(error) = front.bar_revivals_in(only).await {
                tracing::warn!(error = error.for_log(), "older constraints have yet to be checked");
                sleep(RETRY_PAUSE).await;
            }
            drop(done);
        });
        let _ = timeout(patience, ended).await;
    }

    async fn bar_revivals_in(&self, only: Option<TableId>) -> Result<()> {
        let catalog = self.catalog().await?;
        for table in
            catalog.tables.values().filter(|it| it.is_visible() || it.dropped_views().is_some())
        {
            if table.is_keyed()
                && only.is_none_or(|id| id == table.id)
                && table.spec.declared.tightenings > 0
                && TemporarySchema::of(&table.spec.name).is_none()
                && self.ledger.head().retractions_barred(table.id).is_none()
                && self.hides_a_flaw(table, &catalog).await?
            {
                let (id, name) = (table.id, table.spec.name.clone());
                self.ledger.transact(Step::BarRetractions { id, name }.into()).await?;
            }
        }
        Ok(())
    }

    /// Whether only superseded rows break some constraint. One that others break too is `NOT VALID`.
    async fn hides_a_flaw(&self, table: &Table, catalog: &Arc<Catalog>) -> Result<bool> {
        let undrop = Step::UndropTable { id: table.id, name: table.spec.name.clone() };
        let transaction = (!table.is_visible()).then(|| Transaction::from(undrop));
        // A dropped table cannot be read while another has its name.
        if transaction.as_ref().is_some_and(|it| it.applied_to(catalog.clone()).is_err()) {
            return Ok(true);
        }
        for probe in flaw_probes(&table.spec, |at| table.spec.rules(at).is_required, |_| true) {
            let probe = QueryRequest {
                timeout: Duration::MAX,
                transaction: transaction.clone(),
                ..QueryRequest::new(probe)
            };
            let binding = &self.gateway.binding(ReadAt::Newest);
            if self.finds_superseded_flaw(table.id, binding, &probe).await?
                && !finds_flaw(binding, &probe, Overlay::default()).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a query for a row that breaks a new constraint finds one among the superseded rows.
    pub(super) async fn finds_superseded_flaw(
        &self,
        table: TableId,
        binding: &Binding,
        part: &QueryRequest,
    ) -> Result<bool> {
        // Without its limit it is a stream, and only those can have such rows.
        let Some(select) = part.sql.strip_suffix(FIRST_FLAW) else {
            return Ok(false);
        };
        let overlay =
            Overlay::default().with_superseded().saved_after(self.replaced_through(table));
        finds_flaw(binding, &part.part(select), overlay).await
    }

    /// The snapshot through which a fill of version 11 has replaced all of a table's rows. Those lack the filled
    /// columns, and no retraction brings them back.
    fn replaced_through(&self, id: TableId) -> Snapshot {
        let last_rewrite = self.ledger.catalog().tables.get(&id).and_then(|it| it.last_rewrite());
        last_rewrite.map_or(Snapshot::EMPTY, Snapshot::previous)
    }
}

async fn finds_flaw(binding: &Binding, probe: &QueryRequest, overlay: Overlay) -> Result<bool> {
    let search = async {
        binding.run(probe, overlay).await?.0.rows.try_any(|rows| ready(rows.num_rows() > 0)).await
    };
    match search.await {
        // A row on which a check cannot be computed does not keep it.
        Err(Error { code: Code::BadValue | Code::Overflow, .. }) => Ok(true),
        found => found,
    }
}
