//! What each client sent and got, and when, with the faults that struck meanwhile.

use std::{fs::File, io, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_client::{self as client, Answer, Failure, Format, Listed, OnUnreachable, Receipt};

use super::{
    data::{Content, Identity, Row, Table},
    encode::encode,
    query::{Filter, Query},
    sql,
    transactions::Transactions,
};

/// Changes with the fields below, and with the rows that a seed gives.
const VERSION: u32 = 2;

/// The record of one run. The checker needs nothing else.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    version: u32,
    /// Gives the rows of every [`Content`].
    pub seed: u64,
    /// What [`Ask::query`] counts in.
    #[serde(rename = "questions")]
    pub queries: Vec<Query>,
    /// The batches sent, in the order of their ends, as are the next two.
    pub saves: Vec<Call<Save, Receipt>>,
    /// The queries asked.
    pub asks: Vec<Call<Ask, Answer>>,
    /// The listings asked for.
    pub lists: Vec<Call<List, Vec<Listed>>>,
    /// All that was done to [`Table::Corrected`], and the snapshot of each reply.
    pub corrections: Vec<Call<Correction, u64>>,
    /// The queries about it. Each is one of [`Self::queries`], with that table in its `FROM`.
    pub corrected_asks: Vec<Call<Ask, Answer>>,
    /// The SQL transactions that ran beside all this.
    pub transactions: Transactions,
    /// What was done to the cluster.
    pub faults: Vec<Fault>,
}

impl History {
    /// A history in which nothing has happened yet.
    pub fn new(seed: u64, queries: Vec<Query>) -> Self {
        let (saves, asks, lists, faults) = Default::default();
        Self {
            version: VERSION,
            seed,
            queries,
            saves,
            asks,
            lists,
            transactions: Transactions::default(),
            corrections: Vec::new(),
            corrected_asks: Vec::new(),
            faults,
        }
    }

    /// The query of one of [`Self::corrected_asks`].
    pub fn corrected_query(&self, ask: &Ask) -> Query {
        Query { table: Table::Corrected, ..self.queries[ask.query].clone() }
    }

    /// Writes it as JSON.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = io::BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, self)?;
        Ok(io::Write::flush(&mut file)?)
    }

    /// Reads what [`History::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        let json = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        let Header { version } = serde_json::from_slice(&json).context("this is not a history")?;
        ensure!(
            version == VERSION,
            "the history has version {version}; this build reads {VERSION}"
        );
        Ok(serde_json::from_slice(&json)?)
    }
}

/// A point in a run. No two are equal, even where the clock stands still.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// Its place among all moments.
    pub order: u64,
    /// Time since the run began.
    pub micros: u64,
}

impl Moment {
    /// Later than any that comes to pass.
    pub const NEVER: Self = Self { order: u64::MAX, micros: u64::MAX };

    /// The time that has passed since an earlier moment.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// Where and when a request was made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Visit {
    /// The gateway, or the worker that a batch was sent to.
    pub gateway: usize,
    /// Just before it was sent.
    pub start: Moment,
    /// Just after the reply came, or the client gave up.
    pub end: Moment,
    /// Whether the client allowed so little time that a healthy cluster might miss it.
    pub hasty: bool,
}

impl std::fmt::Display for Visit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [start, end] = [self.start, self.end].map(|moment| moment.micros as f64 / 1e6);
        write!(f, "at n{} from {start:.3} to {end:.3} s", self.gateway)
    }
}

/// One request and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call<Sent, Got> {
    /// Where and when.
    pub visit: Visit,
    /// The request.
    pub sent: Sent,
    /// The reply.
    pub got: Result<Got, Failure>,
}

/// The calls that succeeded, each with its reply.
pub fn replies<Sent, Got>(
    calls: &[Call<Sent, Got>],
) -> impl DoubleEndedIterator<Item = (&Call<Sent, Got>, &Got)> {
    calls.iter().filter_map(|call| Some((call, call.got.as_ref().ok()?)))
}

/// A request to save a batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Save {
    /// Its name.
    pub identity: Identity,
    /// Its rows.
    pub content: Content,
    /// How they were written.
    pub format: Format,
}

impl Save {
    /// The producer's name.
    pub fn producer(&self) -> String {
        self.identity.producer_name()
    }

    /// The body of the request, in the run with this seed.
    pub fn body(&self, seed: u64) -> Bytes {
        encode(&self.content.rows(seed, self.identity.producer), self.format)
    }
}

/// A request that changes the table whose rows are removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Correction {
    /// Saves a batch.
    Save(Save),
    /// Saves a batch in the place of the one with this number, of the same producer.
    Replace(Save, u64),
    /// Retracts a batch.
    Retract(Identity),
    /// Deletes rows.
    Delete(Deletion),
}

/// The rows that pass all these filters, which no later batch's do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion(pub Vec<Filter>);

impl Deletion {
    /// The request.
    pub fn query(&self) -> client::QueryRequest {
        client::QueryRequest::new(sql::delete(Table::Corrected, &self.0))
    }

    /// Whether it removes a row.
    pub fn takes(&self, row: &Row) -> bool {
        self.0.iter().all(|filter| filter.holds(row))
    }
}

/// A query with its options.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// Which of [`History::queries`].
    #[serde(rename = "question")]
    pub query: usize,
    /// The session that it begins or continues. Each has a number of its own.
    pub session: Option<u64>,
    /// The snapshot looked back to.
    pub as_of: Option<u64>,
    /// What to do about a partition out of reach, if the request says so.
    pub on_unreachable: Option<OnUnreachable>,
    /// How long the gateway was given.
    pub timeout_ms: u64,
}

impl Ask {
    /// What it is to do about a partition out of reach, whether or not it says so.
    pub fn mode(&self) -> OnUnreachable {
        self.on_unreachable.unwrap_or(OnUnreachable::Wait)
    }

    /// The request, without a session.
    pub fn with_sql(&self, sql: String) -> client::QueryRequest {
        client::QueryRequest {
            as_of: self.as_of,
            on_unreachable: self.on_unreachable,
            timeout_ms: Some(self.timeout_ms),
            ..client::QueryRequest::new(sql)
        }
    }
}

/// A request for a table's batches in `(after, snapshot]`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct List {
    /// The table.
    pub table: Table,
    /// The last snapshot left out.
    pub after: u64,
    /// The last snapshot taken in.
    pub snapshot: u64,
    /// Whether this is the whole listing taken at the end, which all else is checked against.
    pub closing: bool,
}

/// Something done to the cluster, and undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// What, and to whom.
    pub name: String,
    /// The nodes struck, by number. Gateway `i` is node `i`.
    pub victims: Vec<usize>,
    /// The nodes that it kept from most voters.
    #[serde(default)]
    pub cut_off: Vec<usize>,
    /// What clients may count on meanwhile, beyond right answers.
    pub expect: Expect,
    /// Just before it struck.
    pub began: Moment,
    /// Just before it was undone.
    pub ended: Moment,
    /// When the cluster called itself healthy again.
    pub healed: Moment,
    /// How many elections the ledger held until then, if they were counted.
    pub elections: Option<u64>,
}

/// How much service a fault must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    /// No request fails, unless it is a batch that is sent to the victim.
    NoFailure,
    /// Some may fail, but writes and complete answers go on.
    Service,
    /// A partition is out of reach: writes go on, and each query does as it asked.
    PartitionDark,
    /// Nothing, until it is over.
    Outage,
}
