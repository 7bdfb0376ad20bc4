//! What a write's own queries see in place of the plain tables.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use datafusion::logical_expr::{Expr, lit, utils::conjunction};
use tallyfold_model::{
    Catalog, Predicate, Result, Snapshot, Table, TableId, TimeSpan, Uncommitted,
};
use tallyfold_sql::{
    Fragment, Given, Planner, RowSet, among, encode_rows, lists_exclude_each_other,
};

use super::Gateway;
use crate::{messages::Wording, predicate::mismatch, region::column_within};

/// Conditions on the committed rows of some tables, and rows that stand for further tables.
#[derive(Clone, Debug, Default)]
pub struct Overlay {
    filters: BTreeMap<TableId, Vec<Expr>>,
    given: BTreeMap<TableId, Arc<Uncommitted>>,
    pub(super) has_superseded: bool,
    pub(super) saved_after: Snapshot,
}

impl Overlay {
    /// Keeps only those of a table's rows that have a row of the set in these columns.
    pub fn among(mut self, table: &Table, columns: &[usize], rows: Arc<RowSet>) -> Result<Self> {
        self.filter(table).extend(among(&table.spec, columns, rows)?);
        Ok(self)
    }

    /// Keeps only those whose keys have one of some times.
    pub fn during(mut self, table: &Table, times: TimeSpan) -> Self {
        if let Some(at) = table.spec.key_time_column().filter(|_| times != TimeSpan::ALL) {
            self.filter(table).extend(column_within(&table.spec.columns[at], times));
        }
        self
    }

    /// Keeps only those that match a predicate.
    pub fn matching(
        mut self,
        gateway: &Gateway,
        table: &Table,
        predicate: &Predicate,
    ) -> Result<Self> {
        self.filter(table).extend(crate::predicate::conjuncts_of(
            &gateway.0.planner,
            table,
            predicate,
        )?);
        Ok(self)
    }

    /// Has a stream give superseded rows too. It needs version 11.
    pub fn with_superseded(self) -> Self {
        Self { has_superseded: true, ..self }
    }

    /// Has a stream leave out the batches through a snapshot.
    pub fn saved_after(self, saved_after: Snapshot) -> Self {
        Self { saved_after, ..self }
    }

    /// Whether it asks for other rows than those that count, which only a cursor can give.
    pub(super) fn needs_cursors(&self) -> bool {
        self.has_superseded || self.saved_after > Snapshot::EMPTY
    }

    /// How workers are told to stream an encoded fragment.
    pub(super) fn wording(&self, fragment: Bytes) -> Wording {
        match self.has_superseded {
            true => Wording::WithSuperseded(fragment),
            false => Wording::Spelled(fragment),
        }
    }

    /// Whether it is plain without a query that none of a table's rows is left.
    pub fn leaves_nothing_of(&self, table: &Table) -> bool {
        self.filters.get(&table.id).is_some_and(|filter| lists_exclude_each_other(filter))
    }

    /// Leaves out those that match a predicate.
    pub fn without(
        mut self,
        gateway: &Gateway,
        table: &Table,
        predicate: &Predicate,
    ) -> Result<Self> {
        self.hide(&gateway.0.planner, table, predicate).map(|()| self)
    }

    /// Has a query read some columns, the first of which are like a table's, as the given rows.
    pub fn giving(mut self, given: Given, table: &Table, columns: Vec<ArrayRef>) -> Result<Self> {
        self.given.extend([given.entry(&table.spec, columns)?]);
        Ok(self)
    }

    /// Has a query read these rows in place of all of a table's.
    pub fn replacing(mut self, table: &Table, rows: &RecordBatch) -> Result<Self> {
        let rows = Uncommitted { committed_width: None, rows: Some(encode_rows(rows)?) };
        self.given.insert(table.id, rows.into());
        Ok(self)
    }

    pub(super) fn hide(
        &mut self,
        planner: &Planner,
        table: &Table,
        predicate: &Predicate,
    ) -> Result<()> {
        let survives = mismatch(planner, table, predicate)?;
        self.filter(table).push(survives);
        Ok(())
    }

    pub(super) fn hide_keys(
        &mut self,
        table: &Table,
        columns: &[usize],
        keys: RowSet,
    ) -> Result<()> {
        // A row that the transaction supersedes is wanted like any other that is.
        if self.has_superseded {
            return Ok(());
        }
        let is_listed = conjunction(among(&table.spec, columns, keys.into())?);
        self.filter(table).push(!is_listed.unwrap_or(lit(false)));
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.filters.is_empty() && self.given.is_empty() && !self.needs_cursors()
    }

    pub(super) fn catalog(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        match self.given.is_empty() {
            true => catalog,
            false => {
                Arc::new(Catalog { uncommitted: self.given.clone(), ..Catalog::clone(&catalog) })
            }
        }
    }

    /// The conditions come first, since a query's own must not fail on rows that it is not to see.
    pub(super) fn fragments<'a>(&self, fragments: &'a [Fragment]) -> Cow<'a, [Fragment]> {
        let mut fragments = Cow::Borrowed(fragments);
        for at in 0..fragments.len() {
            if let Some(conditions) = self.filters.get(&fragments[at].table) {
                fragments.to_mut()[at].filter.splice(..0, conditions.iter().cloned());
            }
        }
        fragments
    }

    fn filter(&mut self, table: &Table) -> &mut Vec<Expr> {
        self.filters.entry(table.id).or_default()
    }
}
