//! A transaction's [repeated `INSERT`s](RepeatedInsert), which are planned once.
//!
//! Nor do they ask the ledger for its newest catalog. The transaction has rows for their table already,
//! and its commit fails if that has lost its name.

use std::sync::Arc;

use tallyfold_model::{Result, Table};
use tallyfold_query::{Answer, QueryRequest, Stats};
use tallyfold_sql::{InsertTokens, RepeatedInsert};

use super::Writes;
use crate::Front;

/// Each way to place NULLs and signs in a row makes another text.
const MOST_KEPT: usize = 16;

/// With the table as it was when the statement was planned.
pub(super) type Kept = Arc<(RepeatedInsert, Arc<Table>)>;

impl Writes {
    /// Keeps the plan of a statement that may come again.
    pub(super) fn keep_plan(&mut self, answer: &Answer, request: &QueryRequest) {
        if let (Some(write), [table]) = (&answer.write, &answer.tables[..])
            && let Some(insert) = RepeatedInsert::of(&request.sql, write)
        {
            self.inserts.truncate(MOST_KEPT - 1);
            self.inserts.insert(0, Arc::new((insert, table.clone())));
        }
    }
}

impl Front {
    /// What the gateway would answer, if a kept plan serves for this statement.
    pub(super) fn answer_by_kept_plan(
        &self,
        writes: &Writes,
        request: &QueryRequest,
    ) -> Result<Option<Answer>> {
        let tokens = writes.inserts.first().and_then(|_| InsertTokens::of(&request.sql));
        let plan =
            |kept: &Kept| Some((kept.0.plan(tokens.as_ref()?, request.zone)?, kept.1.clone()));
        let Some((write, planned)) = writes.inserts.iter().find_map(plan) else { return Ok(None) };
        let catalog = request.catalog(self.ledger.catalog())?;
        let table = catalog.table(&planned.spec.name).ok();
        let Some(table) = table.filter(|it| it.id == planned.id && it.spec == planned.spec) else {
            return Ok(None);
        };
        request.require_writable()?;
        write
            .rights(&table.spec)
            .into_iter()
            .try_for_each(|right| request.rights.require(right))?;
        let session = request.session.clone().unwrap_or_default();
        let answer = Answer::without_rows(self.ledger.applied(), session, Stats::default());
        Ok(Some(Answer { write: Some(Box::new(write)), tables: vec![table.clone()], ..answer }))
    }
}
