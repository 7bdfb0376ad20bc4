//! The cache of bound statements: each one's plan, its rows, and those rows as each protocol writes them.
//!
//! A plan is kept under the [`outline`] of its text, and serves every text that differs only in its parameters.
//! That spares lookups and `INSERT`s the sandbox. Rows are kept under the whole text, with the plan that gave them.
//!
//! Every statement still makes its own linearizable read, and nothing here expires by time.
//!
//! | what is kept | is used only if | module |
//! | --- | --- | --- |
//! | a plan | the catalog is the same, and `now()` would fold to the same constants | `entry` |
//! | its rows | the ledger shows no new batch within the plan's footprints | `result` |
//! | a row's bytes | that row has the same values | `encoding` |
//!
//! A statement with `as_of`, without the right to read or in a transaction that has written shares no rows, and a
//! partial answer is never kept.

mod encoding;
mod entry;
mod result;

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use parking_lot::Mutex;
use quick_cache::{Equivalent, Weighter, unsync::Cache};
use tallyfold_model::time::SessionZone;
use tallyfold_sql::{LONG_TEXT_BYTES, Planned};

pub use self::encoding::{CachedRows, EncodedRows};
use self::entry::{Entry, Slot};
use super::{QueryRequest, statement::Statement};
use crate::tuning::results::LARGEST_RESULT_BYTES;

/// About what a dashboard's entry takes. The cache sizes its tables by it.
const USUAL_ENTRY_BYTES: usize = 16 << 10;

/// One gateway's entries. Texts that are asked only once are the first to be evicted.
pub struct BoundStatements {
    entries: Mutex<Cache<Key, Weighed, ByBytes>>,
    largest_result_bytes: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key(Arc<str>, Context);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Context {
    is_outline: bool,
    zone: SessionZone,
    /// A hash of what decides the meaning of names. It only keeps plans apart, whose catalogs are compared anyway.
    scope: u64,
}

/// What an entry is kept under.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Under<'a> {
    /// With the user, if the catalog has one.
    TextOf(Option<&'a str>),
    Outline,
}

/// Finds a [`Key`] without copying the text.
#[derive(Hash)]
struct KeyRef<'a>(&'a str, Context);

impl Equivalent<Key> for KeyRef<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        *self.0 == *key.0 && self.1 == key.1
    }
}

struct Weighed {
    entry: Arc<Entry>,
    bytes: usize,
}

impl Weighed {
    fn now(entry: &Arc<Entry>) -> Self {
        Self { entry: entry.clone(), bytes: entry.bytes() }
    }
}

struct ByBytes;

impl Weighter<Key, Weighed> for ByBytes {
    fn weight(&self, _: &Key, weighed: &Weighed) -> u64 {
        weighed.bytes as u64
    }
}

impl BoundStatements {
    pub fn new(budget_bytes: usize) -> Arc<Self> {
        let count = (budget_bytes / USUAL_ENTRY_BYTES).max(1);
        Arc::new(Self {
            entries: Mutex::new(Cache::with_weighter(count, budget_bytes as u64, ByBytes)),
            largest_result_bytes: LARGEST_RESULT_BYTES.min(budget_bytes / 16),
        })
    }

    /// A statement's plan, if that of an earlier one serves.
    pub fn bind(self: &Arc<Self>, statement: &Statement) -> Option<Planned> {
        statement
            .request
            .cache
            .then(|| self.entry(statement.request, Under::Outline, false))??
            .bind(statement)
    }

    /// Keeps a statement's plan, if it may serve others.
    pub fn keep(self: &Arc<Self>, statement: &Statement, planned: &Planned) {
        if statement.request.cache
            && let Some(slot) = Slot::shared(statement, planned)
            && let Some(entry) = self.entry(statement.request, Under::Outline, true)
        {
            entry.keep(slot, statement);
        }
    }

    /// The entry for a text or for its outline. One that is missing is made if it `may_add`.
    pub fn entry(
        self: &Arc<Self>,
        request: &QueryRequest,
        under: Under,
        may_add: bool,
    ) -> Option<Arc<Entry>> {
        if request.sql.len() > LONG_TEXT_BYTES || self.largest_result_bytes == 0 {
            return None;
        }
        let outlined = (under == Under::Outline).then(|| outline(&request.sql));
        let sql = outlined.as_ref().unwrap_or(&request.sql).as_str();
        let user = if let Under::TextOf(user) = under { user } else { None };
        let scope = (request.rights.scope(), request.rights.schemas(), &request.search_path, user);
        let scope = BuildHasherDefault::<DefaultHasher>::new().hash_one(scope);
        let (context, mut entries) = (
            Context { is_outline: outlined.is_some(), zone: request.zone, scope },
            self.entries.lock(),
        );
        let known = entries.get(&KeyRef(sql, context));
        if known.is_some() || !may_add {
            return known.map(|it| it.entry.clone());
        }
        let entry = Arc::new(Entry::new(Key(sql.into(), context), Arc::downgrade(self)));
        entries.insert(entry.key.clone(), Weighed::now(&entry));
        Some(entry)
    }

    /// Takes note that an entry has grown or shrunk, unless it has been evicted.
    fn reweigh(&self, entry: &Arc<Entry>) {
        let mut entries = self.entries.lock();
        if entries.peek(&entry.key).is_some_and(|known| Arc::ptr_eq(&known.entry, entry)) {
            entries.insert(entry.key.clone(), Weighed::now(entry));
        }
    }
}

/// A text without its numbers and what it has in quotes. It only narrows the search.
fn outline(sql: &str) -> String {
    sql.split('\'')
        .step_by(2)
        .flat_map(|it| it.split(|it: char| it.is_ascii_digit() || it == '.'))
        .collect()
}
