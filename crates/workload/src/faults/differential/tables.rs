//! Tables and views, which are dropped and created again under the same names, each time differently.
//!
//! While a name is being dropped or created, the [`Catalog`] has nothing under it. A client looks the
//! name up before a request and again after it. Only if it finds the same thing both times does it
//! know which table or view the request met.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngExt, seq::SliceRandom};
use tallyfold_client::{self as client, Failure, Receipt};

use super::{
    Chance, PATIENCE, World, family::Family, now, parts::PartKeys, pick, removals::Removals,
};
use crate::faults::{
    Promise,
    check::Batch,
    data::{Column, MINUTE, Row, SECOND, Table},
    primary_key::PrimaryKey,
    query::Query,
};

const VIEWS: usize = 4;
/// A table with fewer rows is filled with long batches, and one with more is soon dropped.
const ROWS: std::ops::Range<u64> = 4_000..40_000;

/// A batch's producer and number.
pub type Identity = (String, u64);
/// The batches that a table holds at one snapshot, in the ledger's order.
pub type Listing = Arc<[(client::Listed, Batch)]>;

#[derive(Default)]
pub struct Catalog {
    tables: BTreeMap<Table, Arc<Incarnation>>,
    pub views: [Option<Arc<View>>; VIEWS],
    /// The rows of every batch that was ever sent, whatever became of it.
    pub sent: HashMap<Identity, Arc<[Row]>>,
}

/// A table, from one `CREATE` to the next `DROP`.
pub struct Incarnation {
    pub table: Table,
    pub definition: String,
    pub key: Option<PrimaryKey>,
    /// In microseconds.
    pub retention: Option<i64>,
    /// Nearly all its times are multiples of so many microseconds.
    pub tick: i64,
    pub saved: Mutex<Vec<Saved>>,
    /// The listings of some snapshots, which outlive the expiry of their batches here.
    pub listings: Mutex<BTreeMap<u64, Listing>>,
    /// The keys of the parts that have been fetched, by batch and partition, each with that snapshot.
    pub parts: Mutex<HashMap<(Identity, u64), (u64, PartKeys)>>,
    /// `None` if nothing is ever removed from it.
    pub removals: Option<Mutex<Removals>>,
}

/// A batch that was acknowledged.
#[derive(Clone)]
pub struct Saved {
    pub identity: Identity,
    pub snapshot: u64,
    pub rows: Arc<[Row]>,
}

pub struct View {
    pub name: String,
    pub query: Query,
}

impl Catalog {
    /// Has a table dropped soon, since what it holds is no longer known.
    pub fn disown(&mut self, table: Table) {
        self.tables.remove(&table);
    }

    pub fn table(&self, table: Table) -> Option<Arc<Incarnation>> {
        self.tables.get(&table).cloned()
    }
}

impl Incarnation {
    fn draw(table: Table, expires: bool, chance: &mut Chance) -> Self {
        // A plan that was made for the last table of this name reads the wrong columns of this one.
        let mut columns = Column::ALL.map(|it| format!("{} {}", it.name(), it.kind().sql()));
        columns.shuffle(chance);
        let has_key = table == Table::Packed && chance.random_ratio(2, 3);
        let key = has_key.then(|| PrimaryKey::draw(expires, chance));
        let (constraint, version) = key.map(PrimaryKey::declaration).unwrap_or_default();
        let mut options = vec![match table {
            Table::Packed | Table::Corrected | Table::Keyed => {
                format!("cluster_by = '{}'", pick(chance, &["district", "district", "source"]))
            }
            Table::Scattered => "placement = 'scattered'".into(),
        }];
        let seconds = expires.then(|| chance.random_range(4..12));
        options.extend(seconds.map(|seconds| format!("retention = '{seconds} seconds'")));
        if seconds.is_some() || chance.random_ratio(9, 10) {
            options.push("time_column = 'ts'".into());
        }
        Self {
            table,
            definition: format!(
                "({}{constraint}) WITH ({}{version})",
                columns.join(", "),
                options.join(", ")
            ),
            key,
            retention: seconds.map(|seconds| seconds * SECOND),
            tick: pick(chance, &[1, 1, SECOND, 20 * SECOND, 15 * MINUTE]),
            saved: Mutex::default(),
            listings: Mutex::default(),
            parts: Mutex::default(),
            removals: chance.random_ratio(3, 4).then(Mutex::default),
        }
    }

    pub fn note_saved(&self, identity: Identity, receipt: Receipt, rows: &Arc<[Row]>) {
        self.saved.lock().push(Saved { identity, snapshot: receipt.snapshot, rows: rows.clone() });
    }

    fn rows(&self) -> u64 {
        self.saved.lock().iter().map(|batch| batch.rows.len() as u64).sum()
    }

    pub fn is_new(&self) -> bool {
        self.rows() < ROWS.start
    }

    /// Whether retention is entitled to have removed a batch of these rows by now.
    pub fn has_expired(&self, rows: &[Row]) -> bool {
        let Some(retention) = self.retention else { return false };
        let newest = rows.iter().filter_map(|row| row[Column::Ts as usize]).max();
        newest.is_some_and(|newest| newest + retention <= now())
    }
}

impl World {
    /// Whether a snapshot of the table may be refused, since rows of it have expired or been erased.
    /// Erasure begins a third of `erase_within` after a removal, so a long one turns it off for the run.
    pub(super) fn may_forget(&self, table: &Incarnation) -> bool {
        let may_have_erased = self.began.elapsed() >= self.erase_within / 3;
        table.retention.is_some() || (table.removals.is_some() && may_have_erased)
    }

    pub(super) fn is_current(&self, table: &Arc<Incarnation>) -> bool {
        self.catalog.lock().table(table.table).is_some_and(|it| Arc::ptr_eq(&it, table))
    }

    pub(super) fn has_view(&self, view: &Arc<View>) -> bool {
        self.catalog.lock().views.iter().flatten().any(|it| Arc::ptr_eq(it, view))
    }

    /// Runs DDL to its end. A paused gateway is waited for, lest it drop a later table when it wakes.
    async fn define(&self, sql: String, chance: &mut Chance) -> Result<(), Failure> {
        let query = &client::QueryRequest::new(sql);
        let ask = async |client: client::Client| client.with_timeout(PATIENCE).ask(query).await;
        self.insist(chance.random_range(0..3), ask).await.map(drop)
    }

    async fn replace_table(&self, table: Table, chance: &mut Chance) -> Result<(), Failure> {
        for slot in 0..VIEWS {
            let view = self.catalog.lock().views[slot].clone();
            if view.is_some_and(|view| view.query.table == table) {
                self.drop_view(slot, chance).await?;
            }
        }
        self.catalog.lock().tables.remove(&table);
        let name = table.name();
        // At most one of the two tables has a retention, and at first one does.
        let others = self.catalog.lock().tables.clone();
        let expires = match others.values().next() {
            Some(other) => other.retention.is_none() && chance.random_ratio(3, 4),
            None => true,
        };
        let new = Incarnation::draw(table, expires, chance);
        self.define(format!("DROP TABLE IF EXISTS {name}"), chance).await?;
        self.define(format!("CREATE TABLE IF NOT EXISTS {name} {}", new.definition), chance)
            .await?;
        self.count(if new.retention.is_some() {
            "tables with retention"
        } else {
            "tables without"
        });
        self.catalog.lock().tables.insert(table, Arc::new(new));
        Ok(())
    }

    async fn drop_view(&self, slot: usize, chance: &mut Chance) -> Result<(), Failure> {
        self.catalog.lock().views[slot] = None;
        self.define(format!("DROP MATERIALIZED VIEW IF EXISTS v{slot}"), chance).await
    }

    async fn replace_view(&self, slot: usize, chance: &mut Chance) -> Result<(), Failure> {
        self.drop_view(slot, chance).await?;
        let family = pick(chance, &self.families.lock());
        let view = View { name: format!("v{slot}"), query: family.view(chance) };
        let sql = format!("CREATE MATERIALIZED VIEW IF NOT EXISTS v{slot} AS {}", view.query.sql());
        self.define(sql, chance).await?;
        self.count("views");
        self.catalog.lock().views[slot] = Some(Arc::new(view));
        Ok(())
    }

    async fn change_something(&self, chance: &mut Chance) -> Result<(), Failure> {
        for table in Table::ALL {
            let rows = self.catalog.lock().table(table).map(|it| it.rows());
            if rows.is_none_or(|rows| rows > ROWS.end) || chance.random_ratio(1, 25) {
                self.replace_table(table, chance).await?;
            }
        }
        if chance.random_ratio(1, 2) {
            let mut families = self.families.lock();
            let at = chance.random_range(0..families.len());
            families[at] = Family::draw(chance);
        }
        if chance.random_ratio(1, 2) {
            self.delete_rows(chance).await;
        }
        match chance.random_range(0..6) {
            0 => self.drop_view(chance.random_range(0..VIEWS), chance).await,
            1..4 => self.replace_view(chance.random_range(0..VIEWS), chance).await,
            _ => Ok(()),
        }
    }
}

/// Creates the tables, and then keeps replacing tables, views and families until the run ends.
pub async fn churn(world: Arc<World>, mut chance: Chance) {
    let churning = async {
        world.change_something(&mut chance).await?;
        while world.rest(Duration::from_millis(chance.random_range(0..2000))).await {
            world.change_something(&mut chance).await?;
        }
        // The closing queries need both tables, and the last `DELETE` may have had one disowned.
        for table in Table::ALL {
            if world.catalog.lock().table(table).is_none() {
                world.replace_table(table, &mut chance).await?;
            }
        }
        Ok::<_, Failure>(())
    };
    if let Err(failure) = churning.await {
        world.broken((Promise::Available, format!("changing the catalog: {failure}")));
    }
}
