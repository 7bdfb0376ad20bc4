//! Which partitions may have the keys that a filter names.
//!
//! The ledger knows the owners of a keyed table's keys. Any other column needs a
//! [directory](crate::gateway::directory), which vouches only for the partitions that have not changed
//! since they last registered. So lookups share a refresh of those that have.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use datafusion::scalar::ScalarValue;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Error, Owners, PartitionId, Result, Table, TimeSpan};
use tallyfold_sql::Fragment;
use tokio::time::timeout;

use super::{NamedKeys, traffic::Verdict};
use crate::{
    error::{OrModelError, contained},
    gateway::{
        Shared,
        directory::{Directory, maintenance},
        run::Run,
    },
    region::{Region, keys_of},
    tuning::lookups::{LONGEST_REFRESH, MOST_ROUTED_KEYS},
};

/// The partitions that may have the keys which a filter names. It holds for any window of time.
#[derive(Clone, Default)]
pub enum Holders {
    /// Nothing is known of the keys, or none is named.
    #[default]
    Any,
    /// By the directories.
    Among(BTreeSet<PartitionId>),
    /// By the ledger, for each key that has been claimed.
    Owners(Vec<Owners>),
}

impl Holders {
    /// Those among a table's shards, as they are at a snapshot that this gateway has applied.
    pub fn of(
        gateway: &Shared,
        table: &Table,
        fragment: &Fragment,
        shards: &[ShardStatus],
    ) -> Result<Self> {
        let named = NamedKeys::of(fragment, table);
        if let Some(keys) = series_keys(table, &named).filter(|_| shards.len() > 1) {
            return owners(gateway, table, keys).map(Self::Owners);
        }
        let holders =
            directories(gateway, table, &named, shards).filter_map(|(keys, directory)| {
                directory.holders(keys_of(&keys.values)?.iter(), shards)
            });
        Ok(holders.reduce(|some, others| &some & &others).map_or(Self::Any, Self::Among))
    }

    /// The shards that may have a row of the keys within a region.
    pub fn shards_in<'a>(
        &'a self,
        region: &'a Region,
        shards: &'a [ShardStatus],
    ) -> impl Iterator<Item = &'a ShardStatus> {
        let times = region.times.unwrap_or(TimeSpan::ALL);
        let partitions: Option<Cow<BTreeSet<PartitionId>>> = match self {
            Self::Any => None,
            Self::Among(partitions) => Some(Cow::Borrowed(partitions)),
            Self::Owners(owners) => {
                Some(Cow::Owned(owners.iter().flat_map(|it| it.during(times)).collect()))
            }
        };
        shards.iter().filter(move |shard| {
            region.meets(&shard.zone_map)
                && partitions.as_ref().is_none_or(|it| it.contains(&shard.partition))
        })
    }
}

/// Every combination of the named values, column by column, if those give a table's whole series key.
fn series_keys(table: &Table, named: &[NamedKeys]) -> Option<Vec<Vec<ScalarValue>>> {
    let values_of = |column| Some(&named.iter().find(|it| it.column == column)?.values);
    let lists = table.spec.series_key()?.into_iter().map(values_of).collect::<Option<Vec<_>>>()?;
    let count = lists.iter().try_fold(1_usize, |count, list| count.checked_mul(list.len()))?;
    let has_null = lists.iter().copied().flatten().any(ScalarValue::is_null);
    if lists.is_empty() || has_null || !(1..=MOST_ROUTED_KEYS).contains(&count) {
        return None;
    }
    let mut stride = 1;
    let columns = lists.into_iter().map(|list| {
        let column = Vec::from_iter((0..count).map(|row| list[row / stride % list.len()].clone()));
        stride *= list.len();
        column
    });
    Some(columns.collect())
}

fn owners(gateway: &Shared, table: &Table, keys: Vec<Vec<ScalarValue>>) -> Result<Vec<Owners>> {
    let rows = keys[0].len();
    let columns = keys.into_iter().map(|values| ScalarValue::iter_to_array(values).or_model());
    let fingerprints = table.fingerprints(&columns.collect::<Result<Vec<_>>>()?, rows)?;
    Ok(gateway.ledger.owners(table.id, &fingerprints)?.into_iter().flatten().collect())
}

/// The directories that there are of the named columns.
fn directories<'a>(
    gateway: &'a Shared,
    table: &'a Table,
    named: &'a [NamedKeys],
    shards: &'a [ShardStatus],
) -> impl Iterator<Item = (&'a NamedKeys, Arc<Directory>)> {
    let routable = named.iter().filter(|keys| is_routable(table, keys, shards));
    routable.filter_map(|keys| {
        let directory = gateway.directories.get(table, keys.column, shards, false)?;
        (!directory.is_by_claims()).then_some((keys, directory))
    })
}

/// Zone maps do the same for `cluster_by`, while they can list its values.
fn is_routable(table: &Table, keys: &NamedKeys, shards: &[ShardStatus]) -> bool {
    let are_listed = || shards.iter().all(|shard| shard.zone_map.keys.values().is_some());
    shards.len() > 1
        && keys.values.len() <= MOST_ROUTED_KEYS
        && !keys.values.iter().any(ScalarValue::is_null)
        && !(table.spec.cluster_by == Some(keys.column) && are_listed())
}

impl Run<'_> {
    /// Takes note of the keys that a fragment names, and says whether it is a lookup. If it will use no
    /// cache, the directories that route it are brought up to its snapshot.
    pub async fn note_keys(&self, fragment: &Fragment) -> Result<bool> {
        let (gateway, table) = (self.gateway, self.table_of(fragment)?);
        if self.pins.has(&table) {
            return Ok(false);
        }
        let named = NamedKeys::of(fragment, &table);
        let Verdict { is_lookup, worth_a_directory } = gateway.lookups.traffic.note(&table, &named);
        let is_uncached = is_lookup || !self.may_cache && !named.is_empty();
        if !is_uncached && worth_a_directory.is_empty() || series_keys(&table, &named).is_some() {
            return Ok(is_lookup);
        }
        let shards = gateway.shards(&table, self.snapshot)?;
        let routable = named.iter().filter(|keys| is_routable(&table, keys, &shards));
        for column in routable.map(|keys| keys.column).filter(|it| worth_a_directory.contains(it)) {
            let making = maintenance::make(gateway.clone(), table.clone(), column);
            gateway.tree.host.spawn(async move { drop(contained(making).await) });
        }
        let reached = shards.iter().filter(|it| !self.left_out.contains(&it.partition));
        let reached = Vec::from_iter(reached);
        let due = directories(gateway, &table, &named, &shards).filter(|_| is_uncached);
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
