//! A retraction in a keyed table brings superseded rows back, which must not break a later constraint.

use std::{future::ready, sync::Arc, time::Duration};

use futures::TryStreamExt;
use tallyfold_ledger::Step;
use tallyfold_model::{Code, Error, Result, Table, TemporarySchema, Version};
use tallyfold_query::{Overlay, QueryRequest};
use tallyfold_sql::{FIRST_FLAW, flaw_probes};

use super::{RowsSoFar, Writes};
use crate::Front;

impl Front {
    /// Bars the retractions that could break a constraint from before version 11, as its `ALTER TABLE` would
    /// today. It reads each keyed table that has gained one, and is safe to repeat.
    pub async fn bar_revivals_of_flaws(&self) -> Result<()> {
        let catalog = self.catalog().await?;
        for table in catalog.visible_tables() {
            if table.is_keyed()
                && table.spec.declared.tightenings > 0
                && TemporarySchema::of(&table.spec.name).is_none()
                && self.ledger.head().retractions_barred(table.id).is_none()
                && self.hides_a_flaw(table).await?
            {
                let (id, name) = (table.id, table.spec.name.clone());
                self.ledger.transact(Step::BarRetractions { id, name }.into()).await?;
            }
        }
        Ok(())
    }

    /// Whether only superseded rows break some constraint. One that others break too is `NOT VALID`.
    async fn hides_a_flaw(&self, table: &Table) -> Result<bool> {
        for probe in flaw_probes(&table.spec, |at| table.spec.rules(at).is_required, |_| true) {
            let probe = QueryRequest { timeout: Duration::MAX, ..QueryRequest::new(probe) };
            if self.finds_superseded_flaw(&Writes::default(), &probe).await?
                && !self.finds_flaw(probe).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a query for a row that breaks a new constraint finds one among the superseded rows.
    pub(super) async fn finds_superseded_flaw(
        &self,
        writes: &Writes,
        part: &QueryRequest,
    ) -> Result<bool> {
        // Without its limit it is a stream, and only those can have such rows.
        let select = part.sql.strip_suffix(FIRST_FLAW);
        let Some(select) = select.filter(|_| self.net.versions().has(Version::V11)) else {
            return Ok(false);
        };
        let overlay = Overlay::default().with_superseded();
        let every_version = |_| Arc::new(RowsSoFar::new(writes, self).with_superseded()) as _;
        let own_rows = part.own_rows.as_ref().map(every_version);
        self.finds_flaw(QueryRequest { overlay, own_rows, cache: false, ..part.part(select) }).await
    }

    async fn finds_flaw(&self, request: QueryRequest) -> Result<bool> {
        let search = async {
            self.gateway.ask(request).await?.rows.try_any(|rows| ready(rows.num_rows() > 0)).await
        };
        match search.await {
            // A row on which a check cannot be computed does not keep it.
            Err(Error { code: Code::BadValue | Code::Overflow, .. }) => Ok(true),
            found => found,
        }
    }
}
