//! The keys of only the rows since some time, which a gateway's recent directory lists.
//!
//! They are numbered by the dictionary of all rows, so they take little more than a bitmap. They are
//! not stored, and are made again from the rows when they are next asked for.

use std::sync::Arc;

use tallyfold_model::{Code, Error, Result, Table};
use tallyfold_store::ShardReader;

use super::{
    Dictionaries,
    column::{ColumnKeys, State},
};
use crate::error::contained;

/// Each gateway has a time of its own, or two while it changes over.
const MOST_TIMES: usize = 64;

impl Dictionaries {
    /// The same as [`Self::keys`], but without the rows before a time if one is given.
    pub async fn keys_since(
        &self,
        table: &Table,
        column: usize,
        since: Option<i64>,
        reader: &ShardReader,
    ) -> Result<Option<Arc<ColumnKeys>>> {
        let all = self.keys(table, column, reader).await?;
        let (Some(all), Some(since)) = (&all, since) else { return Ok(all) };
        let recent = all.recent(since);
        match contained(recent.catch_up(table, reader, reader.changed())).await.flatten() {
            Err(Error { code: Code::TooLarge | Code::Internal, .. }) => {
                all.state.write().recent.clear();
                Ok(None)
            }
            outcome => outcome.map(|()| Some(recent)),
        }
    }
}

impl ColumnKeys {
    fn recent(&self, since: i64) -> Arc<Self> {
        let State { dictionary, recent, .. } = &mut *self.state.write();
        let known = recent.iter().position(|keys| keys.since == Some(since));
        let keys =
            known.map(|at| recent.remove(at)).unwrap_or_else(|| {
                Arc::new(self.of_rows_since(
                    since,
                    State { dictionary: dictionary.clone(), ..State::default() },
                ))
            });
        recent.insert(0, keys.clone());
        recent.truncate(MOST_TIMES);
        keys
    }
}
