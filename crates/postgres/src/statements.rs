//! A session's prepared statements, whether `Parse` or `PREPARE` made them.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use parking_lot::Mutex;
use tallyfold_model::time::SessionZone;
use tallyfold_sql::{OutputColumn, PostgresType, postgres_type};

use crate::report::{Report, Result};

/// What one takes besides its name, its text and its types.
const ENTRY_BYTES: usize = 256;
const MOST_STATEMENTS: usize = 4096;
const MOST_STATEMENT_BYTES: usize = 4 << 20;

/// By name. The extended protocol also has one without a name.
#[derive(Default)]
pub struct Statements {
    by_name: BTreeMap<Option<String>, Statement>,
    bytes: usize,
}

/// Its portals have clones of it, which share its text and what its client has been told.
#[derive(Clone)]
pub struct Statement {
    pub sql: Arc<str>,
    pub parameter_types: Arc<[u32]>,
    /// The zone in which it was read, until that has been written into its constants.
    pub zone: Option<SessionZone>,
    /// Its text from before that.
    pub first_sql: Option<Arc<str>>,
    /// A digest of the search path by which it was read.
    pub path: u64,
    told: Arc<Mutex<Option<Told>>>,
}

/// The columns by which a client reads a statement's rows.
#[derive(Clone, Copy)]
struct Told {
    digest: u64,
    /// Whether it has had the statement described, rather than only one run of it.
    is_for_good: bool,
}

impl Statement {
    pub fn new(sql: String, parameter_types: Vec<u32>, zone: SessionZone, path: u64) -> Self {
        Self {
            sql: sql.into(),
            parameter_types: parameter_types.into(),
            zone: Some(zone),
            first_sql: None,
            path,
            told: Arc::default(),
        }
    }

    /// The client is told that the statement has these columns.
    pub fn note_described(&self, columns: &[OutputColumn]) {
        *self.told.lock() = Some(Told { digest: self.digest(columns), is_for_good: true });
    }

    pub fn is_described(&self) -> bool {
        self.told.lock().is_some_and(|told| told.is_for_good)
    }

    /// Refuses a run that the client would read by other columns. If it `is_described`, a client that
    /// knows the columns only from an earlier run learns them anew.
    pub fn check_run(&self, columns: &[OutputColumn], is_described: bool) -> Result<()> {
        let digest = self.digest(columns);
        let mut told = self.told.lock();
        told.take_if(|told| is_described && !told.is_for_good);
        if told.get_or_insert(Told { digest, is_for_good: false }).digest == digest {
            return Ok(());
        }
        Err(stale("cached plan must not change result type"))
    }

    pub fn bytes(&self, name: &Option<String>) -> usize {
        let first_bytes = self.first_sql.as_ref().map_or(0, |it| it.len());
        shown(name).len() + self.sql.len() + first_bytes + size_of_val(&*self.parameter_types)
    }

    fn digest(&self, columns: &[OutputColumn]) -> u64 {
        let mut hasher = DefaultHasher::new();
        for column in columns {
            let PostgresType { oid, modifier, .. } = postgres_type(&column.sql_type);
            // The digits of a decimal may depend on those of a parameter's value.
            let modifier = self.parameter_types.is_empty().then_some(modifier);
            (&column.name, oid, modifier).hash(&mut hasher);
        }
        hasher.finish()
    }
}

impl Statements {
    pub fn get(&self, name: &Option<String>) -> Result<&Statement> {
        let message = || format!("prepared statement \"{}\" does not exist", shown(name));
        self.by_name.get(name).ok_or_else(|| Report::error("26000", message()))
    }

    /// Fails if the name is taken, or the session has too many.
    pub fn add(&mut self, name: Option<String>, statement: Statement) -> Result<()> {
        if self.by_name.contains_key(&name) {
            let message = format!("\"{}\" is prepared already", shown(&name));
            return Err(Report::error("42P05", message));
        }
        let all_bytes = self.bytes + statement.bytes(&name);
        if self.by_name.len() >= MOST_STATEMENTS || all_bytes > MOST_STATEMENT_BYTES {
            return Err(Report::error("54000", "this session has too many prepared statements"));
        }
        self.bytes = all_bytes;
        self.by_name.insert(name, statement);
        Ok(())
    }

    /// Puts in a statement's place the same one with more known of it.
    pub fn replace(&mut self, name: Option<String>, statement: Statement) {
        self.remove(&name);
        self.bytes += statement.bytes(&name);
        self.by_name.insert(name, statement);
    }

    pub fn remove(&mut self, name: &Option<String>) {
        self.bytes -= self.by_name.remove(name).map_or(0, |it| it.bytes(name));
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.bytes + self.by_name.len() * ENTRY_BYTES
    }
}

/// The refusal of a statement that must be prepared again.
pub fn stale(message: &str) -> Report {
    // Drivers do so by themselves if the error names this function of PostgreSQL.
    Report { routine: Some("RevalidateCachedQuery"), ..Report::error("0A000", message) }
}

/// The name of a statement or a portal.
pub fn shown(name: &Option<String>) -> &str {
    name.as_deref().unwrap_or_default()
}
