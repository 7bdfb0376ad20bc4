//! Clients that run SQL transactions beside the load, and alter its tables under it.
//!
//! A *transfer* adds rows to `debits` and to `credits` in one transaction, and at times changes the
//! catalog as well. Readers look at both tables in one `REPEATABLE READ` transaction, so they see
//! half a transfer if there ever is one. The load's own tables are given columns, renamed, dropped
//! and brought back, in ways that must not change any answer or the fate of any replay.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{join, join_all};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyfold_client::{Answer, Failure};

use super::{
    data::Table,
    history::Call,
    load::{Errand, Gateways, Recorder, Reply},
};

pub(super) const SCHEMA: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS debits (transfer BIGINT NOT NULL, amount BIGINT, padding TEXT)",
    "CREATE TABLE IF NOT EXISTS credits (transfer BIGINT NOT NULL, amount BIGINT, padding TEXT) \
     WITH (placement = 'scattered')",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS credit_totals AS \
     SELECT transfer, count(*), sum(amount) FROM credits GROUP BY 1",
];
const WRITERS: u64 = 2;
/// A reader asks about so many of the latest transfers, which keeps the history small.
const RECENT_TRANSFERS: u64 = 24;
/// More than a gateway holds back between two statements, so such rows are staged before the commit.
const PADDING_BYTES: usize = 1_100_000;

/// A cluster whose gateways take connections, each of which can hold a transaction open.
pub trait Connections: Gateways {
    /// Dropping one rolls its transaction back.
    type Connection: Send;
    /// Connects to a gateway.
    fn connect(&self, gateway: usize) -> impl Reply<Self::Connection>;
    /// Runs one statement.
    fn run(connection: &mut Self::Connection, sql: &str) -> impl Reply<Answer>;
}

/// What these clients sent and got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transactions {
    /// Each transfer up to its last statement before `COMMIT`.
    pub bodies: Vec<Call<Transfer, ()>>,
    /// The commits of those that were not rolled back.
    pub commits: Vec<Call<Transfer, ()>>,
    /// The reads of both tables, each of the transfers from some number on.
    pub reads: Vec<Call<u64, [Totals; 2]>>,
    /// For transfers that changed the catalog, whether the change was there at the end.
    pub probes: Vec<Call<Transfer, bool>>,
    /// The changes to the load's own tables.
    pub alterations: Vec<Call<Vec<String>, ()>>,
}

/// One transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// No other has this number.
    pub number: u64,
    /// How many rows it adds to each table, each by a statement of its own.
    pub parts: u64,
    /// What else it does.
    pub extra: Option<Extra>,
}

/// Something that a transfer does between its debits and its credits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extra {
    /// Its first debit is so large that it is staged at once, and it reads that back.
    Padding,
    /// It adds rows and takes them back.
    Savepoint,
    /// It creates a table and fills it.
    Table,
    /// It adds a column to `credits` and fills that.
    Column,
}

/// What a reader saw of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Totals {
    /// The snapshot of the answer.
    pub snapshot: u64,
    /// The number of each transfer, with its rows and the sum of their amounts.
    pub rows: Vec<[u64; 3]>,
}

impl Transfer {
    /// Its rows and their sum in either table. Each part's amount is a power of two.
    pub fn totals(self) -> [u64; 3] {
        [self.number, self.parts, (1 << self.parts) - 1]
    }

    /// Whether it changes the catalog, and so may lose to a rival.
    pub fn changes_catalog(self) -> bool {
        matches!(self.extra, Some(Extra::Table | Extra::Column))
    }

    fn statements(self) -> Vec<String> {
        let Self { number, parts, extra } = self;
        let mut statements = vec!["BEGIN".to_owned()];
        for part in 0..parts {
            let bytes = if extra == Some(Extra::Padding) && part == 0 { PADDING_BYTES } else { 1 };
            let row = format!("{number}, {}, repeat('x', {bytes})", 1 << part);
            statements.push(format!("INSERT INTO debits SELECT {row}"));
        }
        statements.extend(match extra {
            None => Vec::new(),
            // This fails unless the transaction sees its own rows.
            Some(Extra::Padding) => vec![format!(
                "SELECT 1 / (count(*) = {parts})::INT FROM debits WHERE transfer = {number}"
            )],
            Some(Extra::Savepoint) => vec![
                "SAVEPOINT s".into(),
                format!("INSERT INTO credits VALUES ({number}, 1000)"),
                format!("INSERT INTO debits VALUES ({number}, 1000)"),
                "ROLLBACK TO s".into(),
            ],
            Some(Extra::Table) => vec![
                format!("CREATE TABLE made_{number} (mark BIGINT)"),
                format!("INSERT INTO made_{number} VALUES ({number})"),
            ],
            Some(Extra::Column) => vec![format!("ALTER TABLE credits ADD mark_{number} BIGINT")],
        });
        for part in 0..parts {
            let (column, value) = match extra {
                Some(Extra::Column) if part == 0 => (format!("mark_{number}"), number.to_string()),
                _ => ("padding".into(), "NULL".into()),
            };
            let row = format!("{number}, {}, {value}", 1 << part);
            statements
                .push(format!("INSERT INTO credits (transfer, amount, {column}) VALUES ({row})"));
        }
        statements
    }

    /// A query that gives its number if it has committed, and otherwise names what is not there.
    fn probe(self) -> String {
        match self.extra {
            Some(Extra::Column) => format!("SELECT sum(mark_{})::BIGINT FROM credits", self.number),
            _ => format!("SELECT sum(mark)::BIGINT FROM made_{}", self.number),
        }
    }
}

struct Client<G> {
    recorder: Arc<Recorder<G>>,
    rng: Xoshiro256PlusPlus,
    /// How many transfers have begun.
    transfers: Arc<AtomicU64>,
}

/// Runs all these clients until the load stops, and then reads all that they have left.
pub(super) async fn work<G: Connections>(recorder: Arc<Recorder<G>>, seed: u64) {
    let transfers = Arc::new(AtomicU64::new(0));
    let mut seeds = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
    let mut client = || Client {
        recorder: recorder.clone(),
        rng: Xoshiro256PlusPlus::seed_from_u64(seeds.random()),
        transfers: transfers.clone(),
    };
    let writers = join_all((0..WRITERS).map(|_| client().keep_transferring()));
    join(writers, join(client().keep_reading(), client().keep_altering())).await;
    // The checker will report an audit that did not get through.
    client().audit().await.ok();
}

impl<G: Connections> Client<G> {
    /// Returns whether there is more work after so many of the load's rests.
    async fn rest(&mut self, rests: f64) -> bool {
        let time = self.recorder.pace.rest.mul_f64(self.rng.random_range(0.0..2.0 * rests));
        self.recorder.stop.run_until_cancelled(tokio::time::sleep(time)).await.is_some()
    }

    fn errand(&mut self) -> Errand {
        Errand { gateway: self.rng.random_range(0..self.recorder.gateways.count()), haste: None }
    }

    async fn keep_transferring(mut self) {
        while self.rest(1.0).await {
            let extra = match self.rng.random_range(0..100) {
                0..4 => Some(Extra::Padding),
                4..14 => Some(Extra::Savepoint),
                14..17 => Some(Extra::Table),
                17..20 => Some(Extra::Column),
                _ => None,
            };
            let number = self.transfers.fetch_add(1, Relaxed);
            let transfer = Transfer { number, parts: self.rng.random_range(1..4), extra };
            self.transfer(transfer).await;
        }
    }

    async fn transfer(&mut self, transfer: Transfer) {
        let mut errand = self.errand();
        let recorder = &*self.recorder;
        let mut open = None;
        let body = async {
            let connection = open.insert(recorder.gateways.connect(errand.gateway).await?);
            run_all::<G>(connection, &transfer.statements()).await
        };
        let begun = recorder.record(errand, transfer, body, |it| &mut it.transactions.bodies).await;
        let Some(mut connection) = open.filter(|_| begun.is_ok()) else { return };
        match self.rng.random_range(0..100) {
            0..5 => return,
            // The client walks away during the commit.
            5..20 => errand.haste = Some(Duration::from_millis(self.rng.random_range(1..60))),
            _ => {}
        }
        let commit = async { G::run(&mut connection, "COMMIT").await.map(drop) };
        recorder.record(errand, transfer, commit, |it| &mut it.transactions.commits).await.ok();
    }

    async fn keep_reading(mut self) {
        while self.rest(1.0).await {
            let first = self.transfers.load(Relaxed).saturating_sub(RECENT_TRANSFERS);
            let errand = self.errand();
            self.read(errand, first).await.ok();
        }
    }

    async fn read(&self, errand: Errand, first: u64) -> Result<[Totals; 2], Failure> {
        let reading = async {
            let connection = &mut self.recorder.gateways.connect(errand.gateway).await?;
            G::run(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
            let select = |table| {
                format!(
                    "SELECT transfer, count(*), sum(amount)::BIGINT FROM {table} \
                     WHERE transfer >= {first} GROUP BY 1"
                )
            };
            let debits = Totals::of(G::run(connection, &select("debits")).await?)?;
            Ok([debits, Totals::of(G::run(connection, &select("credits")).await?)?])
        };
        self.recorder.record(errand, first, reading, |it| &mut it.transactions.reads).await
    }

    async fn keep_altering(mut self) {
        let mut columns = 0;
        while self.rest(8.0).await {
            let table = Table::ALL[self.rng.random_range(0..Table::ALL.len())].name();
            let alter = |change: &str| format!("ALTER TABLE {table} {change}");
            let changes = match self.rng.random_range(0..10) {
                0..4 => {
                    columns += 1;
                    vec![alter(&format!("ADD added_{columns} {}", ["TEXT", "INT"][columns % 2]))]
                }
                4..6 => vec![alter(&format!(
                    "SET (retention = '{} years')",
                    self.rng.random_range(200..300)
                ))],
                6 => vec![alter("RENAME kwh TO other"), alter("RENAME other TO kwh")],
                7 => vec![alter("RENAME TO other"), format!("ALTER TABLE other RENAME TO {table}")],
                _ => vec![format!("DROP TABLE {table}"), format!("UNDROP TABLE {table}")],
            };
            let statements = [vec!["BEGIN".into()], changes, vec!["COMMIT".into()]].concat();
            let errand = self.errand();
            let altering = async {
                let connection = &mut self.recorder.gateways.connect(errand.gateway).await?;
                run_all::<G>(connection, &statements).await
            };
            let sent = statements.clone();
            self.recorder
                .record(errand, sent, altering, |it| &mut it.transactions.alterations)
                .await
                .ok();
        }
    }

    /// A commit that is in doubt may land at any time, so each probe lies between two whole reads.
    async fn audit(&self) -> Result<(), Failure> {
        let recorder = &*self.recorder;
        recorder.insist(0, |errand| self.read(errand, 0)).await?;
        let bodies =
            Vec::from_iter(recorder.history().transactions.bodies.iter().map(|it| it.sent));
        for transfer in bodies.into_iter().filter(|it| it.changes_catalog()) {
            recorder.insist(0, |errand| self.probe(errand, transfer)).await?;
        }
        recorder.insist(1, |errand| self.read(errand, 0)).await.map(drop)
    }

    async fn probe(&self, errand: Errand, transfer: Transfer) -> Result<bool, Failure> {
        let probing = async {
            let connection = &mut self.recorder.gateways.connect(errand.gateway).await?;
            match G::run(connection, &transfer.probe()).await {
                Ok(answer) if answer.rows == [[Value::from(transfer.number)]] => Ok(true),
                Ok(answer) => Err(Failure::Malformed(format!("it has the rows {:?}", answer.rows))),
                Err(Failure::Refused(refusal)) if refusal.message.contains("there is no") => {
                    Ok(false)
                }
                Err(failure) => Err(failure),
            }
        };
        self.recorder.record(errand, transfer, probing, |it| &mut it.transactions.probes).await
    }
}

async fn run_all<G: Connections>(
    connection: &mut G::Connection,
    statements: &[String],
) -> Result<(), Failure> {
    for sql in statements {
        G::run(connection, sql).await?;
    }
    Ok(())
}

impl Totals {
    fn of(answer: Answer) -> Result<Self, Failure> {
        let rows = serde_json::from_value(answer.rows.into());
        let rows = rows.map_err(|error| Failure::Malformed(error.to_string()))?;
        Ok(Self { snapshot: answer.snapshot, rows })
    }
}
