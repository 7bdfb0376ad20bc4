//! What a backup has of the catalog, and how a restore declares it again. Tables go to the ledger as
//! they were stored, since SQL refuses some of what the cluster itself has made. They get their defaults
//! and constraints last, since stored rows may be older than those.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{AlterTable, Ledger, Step, Transaction};
use tallyfold_model::{
    Catalog, Code, Column, ColumnType, Declaration, Declared, Error, Note, Notes, Result,
    RetentionWatermark, Table, TableSpec, TemporarySchema, Version, name_in,
};

use crate::{PackedIdentities, location::refused, manifest::column_changes};

/// One thing that a restore has the cluster declare. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoredDeclaration {
    /// A schema.
    Schema(String),
    /// A table, with its first columns.
    Table(TableSpec),
    /// A table's columns after so many changes to them. It has had all the earlier ones.
    Columns(String, usize, Vec<Column>),
    /// That the batches which a table has been given so far cannot be retracted.
    NoRetractions(String),
    /// A table's [former floor](crate::TableManifest::former_floor). It has all its batches by now.
    Floor(String, RetentionWatermark),
    /// The identities that a table's source had used. It has all its batches and its watermark by now.
    Identities(String, PackedIdentities),
    /// A table's rules. It has all its columns by now, and is searched for superseded rows that break them. The
    /// command of the release before sends only this.
    Rules(String, Arc<Declared>),
    /// The same from a backup that has [all its bars](crate::Manifest::has_all_bars), so nothing is searched.
    CheckedRules(String, Arc<Declared>),
    /// A comment or an index, and the [name](Catalog::noted_id) of what it is on.
    Note(String, Note),
    /// A materialized view with its text as it was stored, which is not checked.
    MaterializedView {
        /// Its name.
        name: String,
        /// The table that it summarises.
        table: String,
        /// Its query.
        select: String,
    },
    /// A table's retention. The texts of its views stay as they are, and are not checked.
    Retention(String, Duration),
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
        RestoredDeclaration::Table(spec) => {
            require_columns(&spec)?;
            catalog.table(&spec.name).is_err().then_some(Step::CreateTable(spec))
        }
        RestoredDeclaration::Columns(name, changes, columns) => {
            let table = catalog.table(&name)?;
            let had = column_changes(table).count();
            if had >= changes {
                return Ok(());
            }
            let shapes = |of: &[Column]| Vec::from_iter(of.iter().map(|it| it.column_type));
            if had + 1 != changes || !shapes(&columns).starts_with(&shapes(&table.spec.columns)) {
                return Err(refused(format!("the table {name:?} has other columns")));
            }
            alteration(&catalog, table, TableSpec { columns, ..table.spec.clone() })
        }
        RestoredDeclaration::NoRetractions(name) => {
            let id = catalog.table(&name)?.id;
            let is_new = ledger.head().retractions_barred(id).is_none();
            is_new.then_some(Step::BarRetractions { id, name })
        }
        RestoredDeclaration::Floor(name, floor) => {
            Some(Step::InheritFloor(catalog.table(&name)?.id, floor))
        }
        RestoredDeclaration::Identities(name, used) => {
            let step = Step::InheritIdentities(catalog.table(&name)?.id, used.unpack()?.into());
            (Some(Version::V13) <= ledger.version().active).then_some(step)
        }
        RestoredDeclaration::Rules(name, declared)
        | RestoredDeclaration::CheckedRules(name, declared) => {
            let table = catalog.table(&name)?;
            alteration(&catalog, table, TableSpec { declared, ..table.spec.clone() })
        }
        RestoredDeclaration::MaterializedView { name, table, select } => {
            let table = catalog.table(&table)?;
            let (table, alterations) = (table.id, table.history.alterations.len());
            let is_there = catalog.view(&name).is_some_and(|it| it.select == select);
            (!is_there).then_some(Step::CreateView { name, table, alterations, select })
        }
        RestoredDeclaration::Retention(name, retention) => {
            let table = catalog.table(&name)?;
            if table.spec.time_column.is_none() {
                return Err(refused(format!("the table {name:?} has no time column")));
            }
            alteration(
                &catalog,
                table,
                TableSpec { retention: Some(retention), ..table.spec.clone() },
            )
        }
        RestoredDeclaration::Note(name, note) => {
            let id = catalog
                .noted_id(&name)
                .map_or_else(|| catalog.table(&name).map(|it| it.id.0), Ok)?;
            if let Note::Index(index, _) = &note
                && let index = name_in(catalog.split(&name).0, index)
                && catalog.indexes().get(&index).is_some_and(|&(_, holder)| holder != id)
            {
                return Err(Error::new(Code::AlreadyExists, format!("{index:?} already exists")));
            }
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

/// It must be one that no view has to follow.
fn alteration(catalog: &Catalog, table: &Table, spec: TableSpec) -> Option<Step> {
    let (id, alterations) = (table.id, table.history.alterations.len());
    let views =
        catalog.views_of(id).map(|it| (it.name.clone(), it.select.clone(), it.select.clone()));
    // The ledger leaves the plain views alone in a change that passes for a rename.
    let only_renames = spec.retention != table.spec.retention;
    let alter = AlterTable { id, alterations, spec, views: views.collect(), only_renames };
    (alter.spec != table.spec).then_some(Step::AlterTable(alter))
}

/// Every node relies on a table having the columns that its options name, with types that suit them.
fn require_columns(spec: &TableSpec) -> Result<()> {
    use ColumnType::{Date, Double, Timestamp};
    let type_at = |at: usize| spec.columns.get(at).map(|column| column.column_type);
    let mut of_key =
        spec.primary_key.iter().flat_map(|it| it.columns.iter().chain(&it.version_column));
    let is_sound = !spec.columns.is_empty()
        && of_key.all(|&at| type_at(at).is_some())
        && spec.time_column.is_none_or(|at| matches!(type_at(at), Some(Date | Timestamp)))
        && spec.cluster_by.is_none_or(|at| type_at(at).is_some_and(|it| it != Double));
    let refusal = || refused(format!("the table {:?} lacks a column that it names", spec.name));
    is_sound.then_some(()).ok_or_else(refusal)
}
