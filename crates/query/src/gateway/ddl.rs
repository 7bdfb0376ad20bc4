//! `CREATE` and `DROP`. Each becomes a step of the client's transaction, or commits by itself.

use tallyfold_ledger::Step;
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot};
use tallyfold_sql::Statement;
use tokio::time::timeout_at;

use super::{Gateway, Question, Shared, access::authorize_step};

impl Gateway {
    /// Commits the transaction of a question, with that question's rights and timeout. After a
    /// retryable error other than `SerializationFailure`, the transaction may yet take effect.
    pub async fn commit(&self, question: &Question) -> Result<Snapshot> {
        let transaction = question.transaction.clone().unwrap_or_default();
        transaction.steps().iter().try_for_each(|step| authorize_step(&question.rights, step))?;
        let outcome = timeout_at(question.deadline(), self.0.ledger.transact(transaction)).await;
        outcome.map_err(|_| question.too_late())?
    }
}

impl Shared {
    /// Gives the snapshot after the statement, and its step if that is left to the client's transaction.
    pub(super) async fn run_ddl(
        &self,
        statement: &Statement,
        question: &Question,
    ) -> Result<(Snapshot, Option<Step>)> {
        loop {
            let catalog = question.catalog(self.ledger.catalog())?;
            match step_of(statement, &catalog)? {
                Some(step) if question.transaction.is_none() => {
                    match self.ledger.transact(step.into()).await {
                        // The catalog now shows the rival transaction, so the statement starts over.
                        Err(error) if error.code == Code::SerializationFailure => {}
                        outcome => return Ok((outcome?, None)),
                    }
                }
                step => return Ok((self.ledger.applied().max(catalog.version), step)),
            }
        }
    }
}

/// What a statement does to this catalog. `IF EXISTS` and `IF NOT EXISTS` may make that nothing.
fn step_of(statement: &Statement, catalog: &Catalog) -> Result<Option<Step>> {
    let is_free = |name: &str, if_not_exists: bool| match catalog.has_name(name) {
        true if !if_not_exists => {
            Err(Error::new(Code::AlreadyExists, format!("{name:?} already exists")))
        }
        is_taken => Ok(!is_taken),
    };
    match statement {
        Statement::CreateTable { spec, if_not_exists } => {
            Ok(is_free(&spec.name, *if_not_exists)?.then(|| Step::CreateTable(spec.clone())))
        }
        Statement::CreateView { name, table, select, if_not_exists } => {
            if !catalog.tables.contains_key(table) {
                let message = format!("the table that {name:?} reads has been dropped");
                return Err(Error::new(Code::UnknownTable, message));
            }
            let step =
                Step::CreateView { name: name.clone(), table: *table, select: select.clone() };
            Ok(is_free(name, *if_not_exists)?.then_some(step))
        }
        Statement::CreatePlainView { name, select, or_replace, if_not_exists } => {
            let or_replace = *or_replace;
            let replaces = or_replace && catalog.plain_views.contains_key(name);
            let step =
                Step::CreatePlainView { name: name.clone(), select: select.clone(), or_replace };
            Ok((replaces || is_free(name, *if_not_exists)?).then_some(step))
        }
        Statement::DropView { name, .. } if catalog.plain_views.contains_key(name) => {
            Ok(Some(Step::DropPlainView(name.clone())))
        }
        Statement::DropTable { name, if_exists } => match catalog.table(name) {
            Ok(table) => Ok(Some(Step::DropTable { id: table.id, name: name.clone() })),
            Err(_) if *if_exists => Ok(None),
            Err(error) => Err(error),
        },
        Statement::DropView { name, if_exists } => match catalog.view(name) {
            Some(view) => Ok(Some(Step::DropView { id: view.id, name: name.clone() })),
            None if *if_exists => Ok(None),
            None => Err(Error::new(Code::UnknownTable, format!("there is no view {name:?}"))),
        },
        Statement::Query(_) | Statement::Explain { .. } => Ok(None),
    }
}
