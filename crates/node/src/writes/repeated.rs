//! A transaction's [repeated `INSERT`s](RepeatedInsert), which are planned once.
//!
//! Nor do they ask the ledger for its newest snapshot, if they only append to the first table that their
//! name could mean. The transaction has rows for that table already, and its commit fails if that has lost
//! its name.

use std::sync::Arc;

use tallyfold_model::{Result, Table};
use tallyfold_query::{Answer, QueryRequest, Stats};
use tallyfold_sql::{InsertTokens, RepeatedInsert};

use super::Writes;
use crate::{Front, ask::before};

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
    pub(super) async fn answer_by_kept_plan(
        &self,
        writes: &Writes,
        request: &QueryRequest,
    ) -> Result<Option<Answer>> {
        let tokens = writes.inserts.first().and_then(|_| InsertTokens::of(&request.sql));
        let plan = |kept: &Kept| Some((kept.0.plan(tokens.as_ref()?, request.zone)?, kept.clone()));
        let Some((write, kept)) = writes.inserts.iter().find_map(plan) else { return Ok(None) };
        let (insert, planned) = &*kept;
        let may_be_hidden = request.search_path.as_ref().is_some_and(|it| it.schemas.len() > 1);
        if planned.is_keyed() || may_be_hidden {
            before(request.deadline(), self.ledger.newest_at_once()).await?;
        }
        let (snapshot, catalog) = (self.ledger.applied(), request.catalog(self.ledger.catalog())?);
        let table = catalog.resolve(insert.written_name()).and_then(|it| catalog.table(&it));
        let Some(table) = table.ok().filter(|it| it.id == planned.id && it.spec == planned.spec)
        else {
            return Ok(None);
        };
        request.require_writable()?;
        for right in write.rights(&table.spec) {
            request.rights.require_on(right, &table.spec.name)?;
        }
        let session = request.session.clone().unwrap_or_default();
        let answer = Answer::without_rows(snapshot, session, Stats::default());
        Ok(Some(Answer { write: Some(Box::new(write)), tables: vec![table.clone()], ..answer }))
    }
}
