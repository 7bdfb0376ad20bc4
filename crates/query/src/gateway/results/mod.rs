//! The result cache: for each text that was lately asked, its plan, its rows, and those rows as
//! each protocol writes them.
//!
//! Every statement still makes its own linearizable read, and nothing here expires by time.
//!
//! | what is kept | is used only if | module |
//! | --- | --- | --- |
//! | a plan | the catalog is the same, and `now()` would fold to the same constants | `entry` |
//! | its rows | the ledger shows no new batch within the plan's footprints | `result` |
//! | a row's bytes | that row has the same values | `encoding` |
//!
//! The key is the text and the tables that the token is limited to. Nothing else can change a complete
//! answer, since every session is in UTC and no function is volatile. A statement with `as_of`, with
//! `cache` off, without the right to read or in a transaction that has written does not come here,
//! and a partial answer is never kept.

mod encoding;
mod entry;
mod result;

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::{Equivalent, Weighter, unsync::Cache};
use tallyfold_model::{Right, SearchPath, TableScope, time::SessionZone};
use tallyfold_sql::LONG_TEXT_BYTES;

pub use self::encoding::{CachedRows, EncodedRows};
use self::entry::Entry;
use super::QueryRequest;
use crate::tuning::results::LARGEST_RESULT_BYTES;

/// About what a dashboard's entry takes. The cache sizes its tables by it.
const USUAL_ENTRY_BYTES: usize = 16 << 10;

/// One gateway's entries. Texts that are asked only once are the first to be evicted.
pub struct ResultCache {
    entries: Mutex<Cache<Key, Weighed, ByBytes>>,
    largest_result_bytes: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    sql: Arc<str>,
    scope: Scope,
    zone: SessionZone,
}

/// What decides which tables the names in a text stand for.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Scope {
    tables: Option<TableScope>,
    schemas: Option<TableScope>,
    search_path: Option<Arc<SearchPath>>,
}

/// Finds a [`Key`] without copying the text.
#[derive(Hash)]
struct KeyRef<'a> {
    sql: &'a str,
    scope: &'a Scope,
    zone: SessionZone,
}

impl Equivalent<Key> for KeyRef<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        *self.sql == *key.sql && *self.scope == key.scope && self.zone == key.zone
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

impl ResultCache {
    pub fn new(budget_bytes: usize) -> Arc<Self> {
        let count = (budget_bytes / USUAL_ENTRY_BYTES).max(1);
        Arc::new(Self {
            entries: Mutex::new(Cache::with_weighter(count, budget_bytes as u64, ByBytes)),
            largest_result_bytes: LARGEST_RESULT_BYTES.min(budget_bytes / 16),
        })
    }

    /// The entry for a query's text, which may be new. `None` if it must not use the cache.
    pub fn entry(self: &Arc<Self>, request: &QueryRequest) -> Option<Arc<Entry>> {
        let sql = request.sql.as_str();
        if !request.may_cache() || sql.len() > LONG_TEXT_BYTES || self.largest_result_bytes == 0 {
            return None;
        }
        request.rights.require(Right::Read).ok()?;
        let scope = Scope {
            tables: request.rights.scope().cloned(),
            schemas: request.rights.schemas().cloned(),
            search_path: request.search_path.clone(),
        };
        let mut entries = self.entries.lock();
        if let Some(known) = entries.get(&KeyRef { sql, scope: &scope, zone: request.zone }) {
            return Some(known.entry.clone());
        }
        let key = Key { sql: sql.into(), scope, zone: request.zone };
        let entry = Arc::new(Entry::new(key, Arc::downgrade(self)));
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
