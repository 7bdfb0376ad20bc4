//! A gateway puts into the ledger what a backup has besides its rows.

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{IdentitySet, Step};
use tallyfold_model::{
    Code, Error, Loss, Result, RetentionWatermark, StateSource, TableId, ViewChange,
};

use crate::{Backups, LostRows, RestoredDeclaration, ViewManifest, declarations};

/// A materialized view whose states a restore has put into a table.
#[derive(Serialize, Deserialize)]
pub struct RestoredStates {
    /// The view.
    pub view: ViewManifest,
    /// That table.
    pub states: TableId,
    /// The view's definition, with the id that its table has in the new cluster.
    pub source: StateSource,
}

impl Backups {
    /// Keeps the batches that had expired out of a table that is being restored. It is safe to repeat.
    pub async fn restore_watermark(&self, name: &str, watermark: RetentionWatermark) -> Result<()> {
        self.ledger.newest().await?;
        let table = self.ledger.catalog().table(name)?.clone();
        if watermark != RetentionWatermark::NONE {
            let step = Step::InheritWatermark { id: table.id, name: name.into(), watermark };
            self.ledger.transact(step.into()).await?;
        }
        Ok(())
    }

    /// Has the answers over a table that is being restored name its losses. It is safe to repeat.
    pub async fn restore_losses(&self, table: &str, losses: Vec<LostRows>) -> Result<()> {
        self.ledger.newest().await?;
        let table = self.ledger.catalog().table(table)?.clone();
        if losses.is_empty() || table.losses.iter().any(|it| matches!(it, Loss::Inherited { .. })) {
            return Ok(());
        }
        let snapshot = self.ledger.applied();
        let loss = |lost: LostRows| Loss::Inherited { snapshot, rows: lost.into_inherited() };
        self.ledger.give_up(&table, losses.into_iter().map(loss).collect()).await.map(drop)
    }

    /// Keeps given-up batches out of a table that is being restored. It is safe to repeat.
    pub async fn restore_kept_taken(&self, table: &str, identities: IdentitySet) -> Result<()> {
        if identities.is_empty() {
            return Ok(());
        }
        self.ledger.newest().await?;
        self.ledger.keep_taken(self.ledger.catalog().table(table)?.id, identities).await
    }

    /// Gives the cluster a schema, a table's rules, a comment or an index.
    pub async fn restore_declaration(&self, restored: RestoredDeclaration) -> Result<()> {
        declarations::restore(&self.ledger, restored).await
    }

    /// Makes a plain view without planning it, since what it reads need not exist.
    pub async fn restore_view(
        &self,
        ViewManifest { name, select, is_materialized, security, .. }: ViewManifest,
    ) -> Result<()> {
        self.ledger.newest().await?;
        if self.ledger.catalog().plain_views.get(&name).is_some_and(|it| it.select == select) {
            return Ok(());
        }
        let step =
            Step::CreatePlainView { name, select, or_replace: false, is_materialized, security };
        self.ledger.transact(step.into()).await.map(drop)
    }

    /// Makes a restored table the state table of a view. It is safe to repeat.
    pub async fn restore_states(
        &self,
        RestoredStates { view, states, source }: RestoredStates,
    ) -> Result<()> {
        self.ledger.newest().await?;
        let catalog = self.ledger.catalog();
        if catalog.states_named(&view.name).is_some_and(|it| it.id == states) {
            return Ok(());
        }
        let table =
            catalog.tables.get(&source.table).filter(|it| it.is_visible() && it.id != states);
        let table = table
            .ok_or_else(|| Error::new(Code::UnknownTable, "the view's table has been dropped"))?;
        let (ViewManifest { name, select, .. }, alterations) =
            (view, table.history.alterations.len());
        let step =
            Step::ChangeView(ViewChange::Attach { states, name, select, source, alterations });
        self.ledger.transact(step.into()).await.map(drop)
    }
}
