//! A directory of any column, which lists every value with the partitions that hold it.
//!
//! Workers tell their values, but the ledger's zone maps tell those of `cluster_by` while they are few. A
//! census vouches only for the partitions that have not changed since they last registered.

use std::{collections::BTreeSet, future::ready, sync::Arc};

use datafusion::scalar::ScalarValue;
use futures::future::BoxFuture;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{ClusterKey, KeySet, PartitionId, Placement, Result, Snapshot, Table};

use super::{
    Directories, Directory, Holders, Subject,
    basis::{Basis, Told, Unchanged},
    claims::Claims,
    register::Register,
};
use crate::{
    fingerprint::Fingerprinting,
    gateway::lookups::NamedKeys,
    region::keys_of,
    tuning::{directory::MANY_STRAYS_ONE_IN, lookups::MOST_ROUTED_KEYS},
};

pub struct Census;

impl Basis for Census {
    fn holders(
        &self,
        directories: &Directories,
        table: &Table,
        named: &[NamedKeys],
        shards: &[ShardStatus],
    ) -> Result<Option<Holders>> {
        let holders = directories.censuses(table, named, shards).filter_map(|(keys, directory)| {
            holders_in(&directory, &keys_of(&keys.values)?, shards)
        });
        Ok(holders.reduce(|some, others| &some & &others).map(Holders::Among))
    }

    fn fingerprinting(&self, table: &Table) -> Option<Fingerprinting> {
        (table.spec.placement != Placement::Scattered).then_some(Fingerprinting::Wide)
    }

    fn is_free(&self, table: &Table, column: usize) -> bool {
        table.spec.cluster_by == Some(column)
    }

    fn is_told_by_ledger(&self, subject: &Subject, shard: &ShardStatus) -> bool {
        subject.is_cluster_by && shard.zone_map.keys != KeySet::Any
    }

    fn unchanged(&self, _: &Subject, _: &Ledger) -> Unchanged {
        Box::new(|register, shard| register.has_listed(shard.partition, &shard.zone_map.keys))
    }

    fn read_ledger<'a>(
        &self,
        subject: &'a Subject,
        _: &'a Ledger,
        after: Snapshot,
        shards: &'a [ShardStatus],
    ) -> BoxFuture<'a, Result<Told>> {
        let keys = shards.iter().flat_map(|shard| {
            let values = shard.zone_map.keys.values().into_iter().flatten();
            values.map(|value| (subject.fingerprinting.of_key(value), shard.partition))
        });
        let listed = shards.iter().map(|shard| shard.zone_map.keys.clone()).collect();
        let keys = Box::pin(futures::stream::iter([Ok(keys.collect())]));
        Box::pin(ready(Ok(Told { keys, listed, through: after })))
    }

    fn are_many_astray(&self, register: &Register) -> bool {
        let (values, strays) = register.counts();
        strays * MANY_STRAYS_ONE_IN > values
    }

    fn is_worthwhile(&self, subject: &Subject, register: &Register) -> bool {
        register.is_worthwhile(subject.is_trial)
    }

    fn is_worth_storing(&self) -> bool {
        true
    }

    fn exceptions(&self, register: &Register) -> String {
        match register.counts() {
            (0, _) => "after a census".into(),
            (values, strays) => {
                format!("but for {strays} of {values} values that are in several partitions")
            }
        }
    }
}

impl Directories {
    /// The censuses that there are of the named columns.
    pub fn censuses<'a>(
        &'a self,
        table: &'a Table,
        named: &'a [NamedKeys],
        shards: &'a [ShardStatus],
    ) -> impl Iterator<Item = (&'a NamedKeys, Arc<Directory>)> {
        let routable = named.iter().filter(|keys| is_routed_by_census(table, keys, shards));
        routable.filter_map(|keys| Some((keys, self.get(table, keys.column, shards, false)?)))
    }
}

/// Whether a census would spare a lookup some partitions. Zone maps do that for `cluster_by`, while they
/// can list its values.
pub fn is_routed_by_census(table: &Table, keys: &NamedKeys, shards: &[ShardStatus]) -> bool {
    let are_listed = || shards.iter().all(|shard| shard.zone_map.keys.values().is_some());
    shards.len() > 1
        && keys.values.len() <= MOST_ROUTED_KEYS
        && !keys.values.iter().any(ScalarValue::is_null)
        && !(table.spec.cluster_by == Some(keys.column) && are_listed())
        && !Claims::cover(table, keys.column)
}

/// Those of some shards that may have one of some values, unless the directory cannot be read.
fn holders_in<'a>(
    directory: &Directory,
    values: impl IntoIterator<Item = &'a ClusterKey>,
    shards: &[ShardStatus],
) -> Option<BTreeSet<PartitionId>> {
    let (runs, mut holders) = {
        let register = directory.register.lock();
        let behind = shards.iter().filter(|it| register.registered(it.partition) < it.changed);
        (register.runs(), BTreeSet::from_iter(behind.map(|shard| shard.partition)))
    };
    let fingerprinting = directory.subject.fingerprinting;
    let sought = BTreeSet::from_iter(values.into_iter().map(|it| fingerprinting.of_key(it)));
    let mut found = Vec::new();
    for mut cursor in runs.iter().map(|run| run.cursor()) {
        let search = sought.iter().try_for_each(|&it| cursor.take(it, &mut found));
        search.map_err(|error| directory.fail(&error)).ok()?;
    }
    holders.extend(found.into_iter().map(|(_, partition)| partition));
    Some(holders)
}
