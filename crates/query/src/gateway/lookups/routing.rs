//! Keeps the [directories](crate::gateway::directory) by which lookups are routed up to date.
//!
//! A census vouches only for the partitions that have not changed since they last registered, so lookups
//! share a refresh of those that have.

use tallyfold_model::{Code, Error, Result};
use tallyfold_sql::Fragment;
use tokio::time::timeout;

use super::{NamedKeys, traffic::Verdict};
use crate::{
    error::contained,
    gateway::{
        Shared,
        directory::{Directories, is_routed_by_census, maintenance},
        run::Run,
    },
    tuning::lookups::LONGEST_REFRESH,
};

impl Run<'_> {
    /// Takes note of the keys that a fragment names, and says whether it is a lookup. If it will use no
    /// cache, the directories that route it are brought up to its snapshot.
    pub async fn note_keys(&self, fragment: &Fragment) -> Result<bool> {
        let (gateway, table) = (self.gateway, self.table_of(fragment)?);
        if self.pins.has(&table) {
            return Ok(false);
        }
        let named = NamedKeys::of(fragment, &table);
        let Verdict { is_lookup, worth_a_directory } = gateway.lookups.note(&table, &named);
        let is_uncached = is_lookup || !self.may_cache && !named.is_empty();
        if !is_uncached && worth_a_directory.is_empty() || Directories::always_knows(&table, &named)
        {
            return Ok(is_lookup);
        }
        let shards = gateway.shards(&table, self.snapshot)?;
        let routable = named.iter().filter(|keys| is_routed_by_census(&table, keys, &shards));
        for column in routable.map(|keys| keys.column).filter(|it| worth_a_directory.contains(it)) {
            let making = maintenance::make(gateway.clone(), table.clone(), column);
            gateway.tree.host.spawn(async move { drop(contained(making).await) });
        }
        let reached = shards.iter().filter(|it| !self.left_out.contains(&it.partition));
        let reached = Vec::from_iter(reached);
        let due = gateway.directories.censuses(&table, &named, &shards).filter(|_| is_uncached);
        for directory in Vec::from_iter(due.map(|(_, directory)| directory)) {
            let Shared { tree, ledger, directories, .. } = &**gateway;
            let refresh = directory.refresh_directory(tree, ledger, &reached, &self.stats);
            // A partition that has not registered in time is asked like one that has the key.
            if let Ok(Err(Error { code: Code::Conflict, .. })) =
                timeout(LONGEST_REFRESH, refresh).await
            {
                directories.give_up(&directory, &shards);
            }
        }
        Ok(is_lookup)
    }
}
