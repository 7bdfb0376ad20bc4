//! Which right each kind of statement needs.
//!
//! Every plan passes through [`authorize`] before it is carried out, and every commit through
//! [`authorize_step`]. Neither match has a default arm, so a new statement does not compile until it
//! has a right. Which *tables* a token may use needs no check here, since a statement is planned
//! against [a catalog](super::QueryRequest::catalog) that has no others.

use tallyfold_ledger::{Ledger, Step};
use tallyfold_model::{Catalog, Result, Right, Rights};
use tallyfold_sql::{Planned, PlannedQuery, Statement};

pub fn authorize(rights: &Rights, planned: &Planned, catalog: &Catalog) -> Result<()> {
    match planned {
        Planned::Query(query) | Planned::Explain(query, _) => authorize_query(rights, query),
        Planned::Change(statement) => {
            rights_for(statement, catalog).into_iter().try_for_each(|it| rights.require(it))
        }
    }
}

/// Any token may run a query that reads no table, as a connection pool's `SELECT 1` does.
pub fn authorize_query(rights: &Rights, query: &PlannedQuery) -> Result<()> {
    if query.fragments.is_empty() && query.later_tables().is_empty() {
        return Ok(());
    }
    rights.require(Right::Read)
}

/// Fails unless a client with these rights may commit the step.
pub fn authorize_step(rights: &Rights, step: &Step) -> Result<()> {
    rights.require(match step {
        Step::Unchanged { .. }
        | Step::SameNames { .. }
        | Step::SameDependencies(_)
        | Step::Checked(_)
        | Step::NoLoss { .. } => Right::Read,
        Step::Insert { .. } | Step::Advance { .. } => Right::Write,
        Step::CreateTable(_)
        | Step::SoftDropTable { .. }
        | Step::UndropTable { .. }
        | Step::AlterTable(_)
        | Step::DropTable { .. }
        | Step::CreateView { .. }
        | Step::DropView { .. }
        | Step::CreatePlainView { .. }
        | Step::InheritWatermark { .. }
        | Step::CatalogWithin(_)
        | Step::DropPlainView(_) => Right::Admin,
        Step::Delete { .. } | Step::DeleteCounted(_) | Step::Truncate { .. } => Right::Remove,
    })
}

/// Fails if a step gives a committed table a name by which a limited token would newly reach it.
pub fn check_renames(ledger: &Ledger, steps: &[Step]) -> Result<()> {
    let (catalog, tokens) = (ledger.catalog(), ledger.tokens());
    for step in steps {
        if let Step::AlterTable(alter) = step
            && let Some(table) = catalog.tables.get(&alter.id)
        {
            tokens
                .values()
                .try_for_each(|it| it.check_rename(&table.spec.name, &alter.spec.name))?;
        }
    }
    Ok(())
}

fn rights_for(statement: &Statement, catalog: &Catalog) -> Vec<Right> {
    vec![match statement {
        Statement::Query(_) | Statement::Explain { .. } => Right::Read,
        Statement::Several(right, _) => *right,
        Statement::Write(write) => return write.rights(&catalog.tables[&write.table].spec),
        Statement::Truncate(_) => Right::Remove,
        Statement::CreateTable { .. }
        | Statement::UndropTable(_)
        | Statement::AlterTable { .. }
        | Statement::Nothing
        | Statement::DropTable { .. }
        | Statement::CreateView { .. }
        | Statement::DropView { .. }
        | Statement::CreatePlainView { .. } => Right::Admin,
    }]
}
