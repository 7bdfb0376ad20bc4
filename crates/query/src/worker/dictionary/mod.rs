//! Key dictionaries: every value that one shard holds in one column.
//!
//! They serve two ends. A gateway's key directory is told of each value once, from here. And a set
//! of distinct values can be kept as a bitmap of their numbers. A dictionary that outgrows the budget
//! gives way to fingerprints alone, which take a fraction of the memory and serve only the first end.
//!
//! `numbering` maps values to numbers, `search` finds them by fingerprint,
//! `presence` knows which are held and since when, `column` keeps
//! both up with the shard, and `stored` puts them in a checkpoint.

mod column;
mod key_scan;
mod numbering;
mod presence;
mod recent;
mod search;
mod stored;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use tallyfold_host::lock::Mutex;
use tallyfold_model::{Code, Error, Result, Shard, Snapshot, Table};
use tallyfold_store::ShardReader;

use self::{
    column::{ColumnKeys, State},
    stored::StoredValues,
};
pub use self::{
    numbering::{KeyDictionary, Lineage},
    search::Sought,
    stored::StoredKeys,
};
use super::summaries::Context;
use crate::error::contained;

/// A dictionary that only queries use is dropped after this long without one. A daily report keeps its own.
const UNUSED: Duration = Duration::from_secs(48 * 3600);

/// How a column's keys are recorded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Form {
    Numbers,
    Fingerprints,
}

/// By column and form. `None` for one that outgrew the budget or met a bug, which is not tried again until a restart.
type ByColumn = BTreeMap<(usize, Form), Option<Arc<ColumnKeys>>>;

/// The key dictionaries of one shard. Each is made when it is first asked for.
pub struct Dictionaries {
    context: Arc<Context>,
    shard: Shard,
    columns: Mutex<ByColumn>,
    /// The blobs of the last checkpoint, by column.
    stored: Mutex<BTreeMap<usize, StoredValues>>,
    /// Whether the last checkpoint has a column that has been dropped since.
    has_dropped: AtomicBool,
}

impl Dictionaries {
    pub fn new(context: Arc<Context>, shard: Shard) -> Self {
        Self {
            context,
            shard,
            columns: Mutex::default(),
            stored: Mutex::default(),
            has_dropped: false.into(),
        }
    }

    /// Whether a column has a dictionary that can be brought up to date without reading its history.
    pub fn is_built(&self, column: usize) -> bool {
        self.find(column, Form::Numbers).is_some_and(|keys| keys.is_built.load(Relaxed))
    }

    /// The lineage of a column's dictionary, if it has one now.
    pub fn lineage(&self, column: usize) -> Option<Lineage> {
        Some(self.find(column, Form::Numbers)?.dictionary()?.lineage)
    }

    /// A column's dictionary with every value through a snapshot, or `None` if it is too large.
    pub async fn dictionary(
        &self,
        table: &Table,
        column: usize,
        reader: &ShardReader,
        through: Snapshot,
    ) -> Result<Option<Arc<KeyDictionary>>> {
        let keys = self.caught_up(table, (column, Form::Numbers), reader, through).await?;
        Ok(keys.and_then(|keys| keys.dictionary()))
    }

    /// All of a column's keys that the reader can see, in either form, or `None` if both are too large.
    pub async fn keys(
        &self,
        table: &Table,
        column: usize,
        reader: &ShardReader,
    ) -> Result<Option<Arc<ColumnKeys>>> {
        let through = reader.changed();
        match self.caught_up(table, (column, Form::Numbers), reader, through).await? {
            None => self.caught_up(table, (column, Form::Fingerprints), reader, through).await,
            keys => Ok(keys),
        }
    }

    /// Forgets the values that only erased rows had.
    pub async fn erase(&self, table: &Table, reader: &ShardReader) -> Result<()> {
        let keys = Vec::from_iter(self.columns.lock().keys().copied());
        for key in keys {
            self.caught_up(table, key, reader, Snapshot::EMPTY).await?;
        }
        Ok(())
    }

    /// Drops all, and does not make them again.
    pub fn give_up(&self) {
        self.columns.lock().values_mut().for_each(|keys| *keys = None);
        self.has_dropped.store(true, Relaxed);
    }

    /// Drops the dictionaries that have long been unused, except those that rollups are numbered by.
    pub fn drop_unused(&self, needed: &[Lineage]) {
        let is_unused = |keys: &Arc<ColumnKeys>| {
            keys.last_used.lock().elapsed() > UNUSED
                && keys.dictionary().is_none_or(|it| !needed.contains(&it.lineage))
        };
        let mut columns = self.columns.lock();
        let dropped = columns.extract_if(.., |_, keys| keys.as_ref().is_some_and(is_unused));
        self.has_dropped.fetch_or(dropped.count() > 0, Relaxed);
    }

    fn find(&self, column: usize, form: Form) -> Option<Arc<ColumnKeys>> {
        self.columns.lock().get(&(column, form)).cloned().flatten()
    }

    async fn caught_up(
        &self,
        table: &Table,
        key: (usize, Form),
        reader: &ShardReader,
        through: Snapshot,
    ) -> Result<Option<Arc<ColumnKeys>>> {
        if reader.is_pinned() {
            return Ok(None);
        }
        let Some(keys) = self.find_or_make(table, key)? else { return Ok(None) };
        match contained(keys.catch_up(table, reader, through)).await.flatten() {
            Err(Error { code: Code::TooLarge | Code::Internal, .. }) => {
                self.columns.lock().insert(key, None);
                Ok(None)
            }
            outcome => outcome.map(|()| Some(keys)),
        }
    }

    fn find_or_make(&self, table: &Table, key: (usize, Form)) -> Result<Option<Arc<ColumnKeys>>> {
        let mut columns = self.columns.lock();
        if let Some(known) = columns.get(&key) {
            return Ok(known.clone());
        }
        let (column, form) = key;
        let data_type = data_type(table, column)?;
        let dictionary = match form {
            Form::Numbers => Some(Arc::new(KeyDictionary::new(self.new_lineage(), &data_type)?)),
            Form::Fingerprints => None,
        };
        let state = State { dictionary, ..State::default() };
        let keys = Arc::new(ColumnKeys::new(self.context.clone(), self.shard, column, state));
        columns.insert(key, Some(keys.clone()));
        Ok(Some(keys))
    }

    fn new_lineage(&self) -> Lineage {
        Lineage(self.context.host.random())
    }
}

fn data_type(table: &Table, column: usize) -> Result<DataType> {
    let unknown = || Error::corrupt(format!("there is no column {column}"));
    Ok(table.spec.columns.get(column).ok_or_else(unknown)?.column_type.arrow())
}
