//! A session's prepared statements, whether `Parse` or `PREPARE` made them.

use std::collections::BTreeMap;

use crate::report::{Report, Result};

const MOST_STATEMENTS: usize = 4096;
const MOST_STATEMENT_BYTES: usize = 4 << 20;

/// By name. The extended protocol also has one without a name.
#[derive(Default)]
pub struct Statements(BTreeMap<Option<String>, Statement>);

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    pub parameter_types: Vec<u32>,
    /// The types of its parameters as the client is told them.
    pub told_types: Vec<u32>,
    /// The types of its columns, if the client has been told them.
    pub described: Option<Vec<u32>>,
}

impl Statement {
    pub fn new(sql: String, parameter_types: Vec<u32>) -> Self {
        Self { sql, told_types: parameter_types.clone(), parameter_types, described: None }
    }
}

impl Statements {
    pub fn get(&self, name: &Option<String>) -> Result<&Statement> {
        let message = || format!("prepared statement \"{}\" does not exist", shown(name));
        self.0.get(name).ok_or_else(|| Report::error("26000", message()))
    }

    /// Fails if the name is taken, or the session has too many.
    pub fn add(&mut self, name: Option<String>, statement: Statement) -> Result<()> {
        if self.0.contains_key(&name) {
            let message = format!("\"{}\" is prepared already", shown(&name));
            return Err(Report::error("42P05", message));
        }
        let bytes = |(name, it): (_, &Statement)| {
            shown(name).len() + it.sql.len() + 2 * size_of_val(&it.parameter_types[..])
        };
        let all_bytes: usize = self.0.iter().chain([(&name, &statement)]).map(bytes).sum();
        if self.0.len() >= MOST_STATEMENTS || all_bytes > MOST_STATEMENT_BYTES {
            return Err(Report::error("54000", "this session has too many prepared statements"));
        }
        self.0.insert(name, statement);
        Ok(())
    }

    /// Puts in a statement's place the same one with more known of it.
    pub fn replace(&mut self, name: Option<String>, statement: Statement) {
        self.0.insert(name, statement);
    }

    pub fn remove(&mut self, name: &Option<String>) {
        self.0.remove(name);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// The name of a statement or a portal.
pub fn shown(name: &Option<String>) -> &str {
    name.as_deref().unwrap_or_default()
}
