//! The steps of a transaction.

use std::{collections::BTreeSet, time::Duration};

use serde::Deserialize;
use tallyfold_ledger::rules::{self, Advance, Dependencies};
use tallyfold_model::{RetentionWatermark, Snapshot, TableId, ViewId};

use super::removals::Predicate;

use super::TableSpec;

#[derive(Deserialize)]
pub enum Step {
    CreateTable(TableSpec),
    DropTable {
        id: TableId,
        name: String,
    },
    CreateView {
        name: String,
        table: TableId,
        alterations: usize,
        select: String,
    },
    DropView {
        id: ViewId,
        name: String,
    },
    CreatePlainView {
        name: String,
        select: String,
        or_replace: bool,
    },
    DropPlainView(String),
    SoftDropTable {
        id: TableId,
        name: String,
        grace: Duration,
    },
    UndropTable {
        id: TableId,
        name: String,
    },
    AlterTable {
        id: TableId,
        alterations: usize,
        spec: TableSpec,
        views: Vec<(String, String, String)>,
    },
    Insert {
        id: TableId,
        name: String,
    },
    Unchanged {
        id: TableId,
        name: String,
        since: Snapshot,
    },
    Delete {
        id: TableId,
        name: String,
        predicate: Option<Predicate>,
    },
    Advance {
        advance: Advance,
        name: String,
        alterations: usize,
    },
    DeleteCounted {
        id: TableId,
        name: String,
        predicate: Predicate,
        are_all: bool,
        through: Snapshot,
    },
    Truncate {
        id: TableId,
        name: String,
        since: Option<Snapshot>,
    },
    SameNames {
        names: BTreeSet<String>,
        since: Snapshot,
    },
    InheritWatermark {
        id: TableId,
        name: String,
        watermark: RetentionWatermark,
    },
    SameDependencies(Dependencies),
    NoLoss {
        id: TableId,
        name: String,
        since: Snapshot,
    },
    CatalogWithin(u64),
}

impl From<Step> for rules::Step {
    fn from(old: Step) -> Self {
        match old {
            Step::CreateTable(spec) => Self::CreateTable(spec.into()),
            Step::DropTable { id, name } => Self::DropTable { id, name },
            Step::CreateView { name, table, alterations, select } => {
                Self::CreateView { name, table, alterations, select }
            }
            Step::DropView { id, name } => Self::DropView { id, name },
            Step::CreatePlainView { name, select, or_replace } => Self::CreatePlainView {
                name,
                select,
                or_replace,
                is_materialized: false,
                security: Default::default(),
            },
            Step::DropPlainView(name) => Self::DropPlainView(name),
            Step::SoftDropTable { id, name, grace } => Self::SoftDropTable { id, name, grace },
            Step::UndropTable { id, name } => Self::UndropTable { id, name },
            Step::AlterTable { id, alterations, spec, views } => {
                Self::AlterTable(rules::AlterTable {
                    id,
                    alterations,
                    spec: spec.into(),
                    views,
                    only_renames: false,
                })
            }
            Step::Insert { id, name } => Self::Insert { id, name, tightenings: 0 },
            Step::Unchanged { id, name, since } => Self::Unchanged { id, name, since },
            Step::Delete { id, name, predicate } => {
                Self::Delete { id, name, predicate: predicate.map(Into::into) }
            }
            Step::Advance { advance, name, alterations } => {
                Self::Advance { advance, name, alterations }
            }
            Step::DeleteCounted { id, name, predicate, are_all, through } => {
                let predicate = predicate.into();
                Self::DeleteCounted(rules::CountedRows {
                    id,
                    name,
                    predicate,
                    are_all,
                    through,
                    tested_by: None,
                })
            }
            Step::Truncate { id, name, since } => Self::Truncate { id, name, since },
            Step::SameNames { names, since } => Self::SameNames { names, since },
            Step::InheritWatermark { id, name, watermark } => {
                Self::InheritWatermark { id, name, watermark }
            }
            Step::SameDependencies(dependencies) => Self::SameDependencies(dependencies),
            Step::NoLoss { id, name, since } => Self::NoLoss { id, name, since },
            Step::CatalogWithin(bytes) => Self::CatalogWithin(bytes),
        }
    }
}
