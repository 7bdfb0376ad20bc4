//! What a backup has of the catalog beside its tables and views: schemas, comments and indexes. Also how a restore
//! gives a table its defaults and constraints, which it does last, since stored rows may be older than those.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{AlterTable, Ledger, Step, Transaction};
use tallyfold_model::{
    Catalog, Declaration, Declared, Note, Notes, Result, TableSpec, TemporarySchema, name_in,
};

/// One thing that a restore has the cluster declare. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoredDeclaration {
    /// A schema.
    Schema(String),
    /// A table's rules. It has all its columns by now.
    Rules(String, Arc<Declared>),
    /// A comment or an index, and the [name](Catalog::noted_id) of what it is on.
    Note(String, Note),
}

/// The catalog without what belongs to sessions.
pub(crate) fn without_temporaries(catalog: &Catalog) -> Catalog {
    let mut lasting = catalog.clone();
    lasting.tables.retain(|_, table| TemporarySchema::of(&table.spec.name).is_none());
    lasting.plain_views.retain(|name, _| TemporarySchema::of(name).is_none());
    lasting
}

/// All notes, by [name](Catalog::noted_id).
pub(crate) fn notes_by_name(catalog: &Catalog) -> BTreeMap<String, Arc<Notes>> {
    let relations = catalog.relation_ids().into_iter().map(|(name, id)| (name.into(), id));
    let schemas = catalog.schemas.iter().map(|(name, &id)| (name_in(name, ""), id));
    relations
        .chain(schemas)
        .filter_map(|(name, id)| Some((name, catalog.notes.get(&id)?.clone())))
        .collect()
}

pub(crate) async fn restore(ledger: &Ledger, restored: RestoredDeclaration) -> Result<()> {
    ledger.newest().await?;
    let catalog = ledger.catalog();
    let step = match restored {
        RestoredDeclaration::Schema(name) => {
            (!catalog.has_schema(&name)).then_some(Step::Declare(Declaration::CreateSchema(name)))
        }
        RestoredDeclaration::Rules(name, declared) => {
            let table = catalog.table(&name)?;
            let (id, alterations) = (table.id, table.history.alterations.len());
            let spec = Some(TableSpec { declared, ..table.spec.clone() })
                .filter(|spec| *spec != table.spec);
            spec.map(|spec| {
                Step::AlterTable(AlterTable {
                    id,
                    alterations,
                    spec,
                    views: Vec::new(),
                    only_renames: false,
                })
            })
        }
        RestoredDeclaration::Note(name, note) => {
            let id = catalog
                .noted_id(&name)
                .map_or_else(|| catalog.table(&name).map(|it| it.id.0), Ok)?;
            let before = catalog.notes.get(&id).cloned().unwrap_or_default();
            let mut after = Notes::clone(&before);
            after.apply(note.clone());
            (after != *before).then_some(Step::Declare(Declaration::Note { id, name, note }))
        }
    };
    match step {
        Some(step) => ledger.transact(Transaction::from(step)).await.map(drop),
        None => Ok(()),
    }
}
