//! Tells lookups from dashboards, by how many of the keys that queries name are new.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tallyfold_model::{Catalog, Table, TableId};
use tallyfold_sql::PlannedQuery;

use super::NamedKeys;
use crate::tuning::lookups::{
    KEYS_REMEMBERED, LEAST_NOVELTY, MOST_COLUMNS, NEW_KEYS_BEFORE_DIRECTORY, QUERIES_AVERAGED,
};

/// The traffic on the columns that queries have lately named keys of.
pub struct Traffic(Mutex<Cache<(TableId, usize), ColumnTraffic>>);

struct ColumnTraffic {
    /// Thirty-two bits of the hash of each recent key.
    recent: Cache<u32, ()>,
    /// A moving average of the share of queries with new keys.
    novelty: f32,
    new_keys: u64,
}

/// What the traffic says of one query.
#[derive(Default)]
pub struct Verdict {
    /// Whether it is one of many with ever new keys.
    pub is_lookup: bool,
    /// The columns that are now worth a directory. Each is named again whenever its new keys have doubled.
    pub worth_a_directory: Vec<usize>,
}

impl Default for Traffic {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MOST_COLUMNS)))
    }
}

impl Traffic {
    /// Takes note of the keys that a query names.
    pub fn note(&self, table: &Table, named: &[NamedKeys]) -> Verdict {
        let (mut columns, mut verdict) = (self.0.lock(), Verdict::default());
        for NamedKeys { column, values } in named {
            let key = (table.id, *column);
            if !columns.contains_key(&key) {
                let recent = Cache::new(KEYS_REMEMBERED);
                columns.insert(key, ColumnTraffic { recent, novelty: 0.0, new_keys: 0 });
            }
            let Some(mut traffic) = columns.get_mut(&key) else { continue };
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(values) as u32;
            let is_new = traffic.recent.get(&hash).is_none();
            if is_new {
                traffic.recent.insert(hash, ());
            }
            traffic.novelty += (f32::from(is_new) - traffic.novelty) / QUERIES_AVERAGED;
            traffic.new_keys += u64::from(is_new);
            verdict.is_lookup |= traffic.novelty >= LEAST_NOVELTY;
            let ColumnTraffic { new_keys, .. } = *traffic;
            if is_new && new_keys >= NEW_KEYS_BEFORE_DIRECTORY && new_keys.is_power_of_two() {
                verdict.worth_a_directory.push(*column);
            }
        }
        verdict
    }

    /// Whether a query would be taken for a lookup.
    pub fn is_lookup(&self, query: &PlannedQuery, catalog: &Catalog) -> bool {
        query.fragments.iter().any(|fragment| {
            let (named, columns) =
                (NamedKeys::of(fragment, &catalog.tables[&fragment.table]), self.0.lock());
            let mut traffic =
                named.iter().filter_map(|it| columns.peek(&(fragment.table, it.column)));
            traffic.any(|it| it.novelty >= LEAST_NOVELTY)
        })
    }
}
