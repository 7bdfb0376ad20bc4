//! Which partitions may have the keys that a filter names.
//!
//! The ledger knows the owners of a keyed table's keys. Any other column needs a
//! [directory](crate::gateway::directory), which vouches only for the partitions that have not changed
//! since they last registered. So lookups share a refresh of those that have.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::RecordBatch;
use datafusion::scalar::ScalarValue;
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot, Table, TimeSpan};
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
    plan::Plan,
    region::{Region, keys_of},
    tuning::lookups::{LONGEST_REFRESH, MOST_ROUTED_KEYS},
};

/// The partitions that may have rows which pass a filter.
pub struct Holders(Option<BTreeSet<PartitionId>>);

impl Holders {
    /// Those among some shards, as they are at a snapshot that this gateway has applied.
    pub fn of(gateway: &Shared, plan: &Plan, shards: &[ShardStatus]) -> Result<Self> {
        let named = NamedKeys::of(&plan.fragment, &plan.table);
        Ok(match series_keys(&plan.table, &named).filter(|_| shards.len() > 1) {
            Some(keys) => Self(Some(owners(gateway, &plan.table, &plan.region, keys)?)),
            None => Self::by_directories(gateway, &plan.table, &named, shards),
        })
    }

    fn by_directories(
        gateway: &Shared,
        table: &Table,
        named: &[NamedKeys],
        shards: &[ShardStatus],
    ) -> Self {
        let holders = directories(gateway, table, named, shards).filter_map(|(keys, directory)| {
            directory.holders(keys_of(&keys.values)?.iter(), shards)
        });
        Self(holders.reduce(|some, others| &some & &others))
    }

    pub fn may_include(&self, partition: PartitionId) -> bool {
        self.0.as_ref().is_none_or(|holders| holders.contains(&partition))
    }
}

/// The shards that may have some keys. A keyed table's are found without a look at the others.
pub fn holding_shards(
    gateway: &Shared,
    table: &Table,
    named: &[NamedKeys],
    region: &Region,
    at: Snapshot,
    all: Option<Vec<ShardStatus>>,
) -> Result<Vec<ShardStatus>> {
    if let Some(keys) = series_keys(table, named) {
        return gateway.ledger.shards_in(table.id, &owners(gateway, table, region, keys)?, at);
    }
    let mut shards = all.map_or_else(|| gateway.shards(table, at), Ok)?;
    let holders = Holders::by_directories(gateway, table, named, &shards);
    shards.retain(|shard| holders.may_include(shard.partition));
    Ok(shards)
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

fn owners(
    gateway: &Shared,
    table: &Table,
    region: &Region,
    keys: Vec<Vec<ScalarValue>>,
) -> Result<BTreeSet<PartitionId>> {
    let rows = keys[0].len();
    let columns = keys.into_iter().map(|values| ScalarValue::iter_to_array(values).or_model());
    let fingerprints = table.fingerprints(&columns.collect::<Result<Vec<_>>>()?, rows)?;
    let times = region.times.unwrap_or(TimeSpan::ALL);
    let owners = gateway.ledger.owners(table.id, &fingerprints)?;
    Ok(owners.iter().flatten().flat_map(|owners| owners.during(times)).collect())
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

/// What has come of a look at the keys that a fragment names.
pub enum Routed {
    /// It was a point query, and this is its result.
    Answered(RecordBatch),
    /// It is one of many with ever new keys.
    Lookup,
    Other,
}

impl Run<'_> {
    /// Takes note of the keys that a fragment names, and answers it if it is a point query.
    pub async fn route(&mut self, fragment: &Fragment) -> Result<Routed> {
        let table = self.table_of(fragment)?;
        let named = NamedKeys::of(fragment, &table);
        let Verdict { is_lookup, has_new_key, worth_a_directory } =
            self.gateway.lookups.traffic.note(&table, &named);
        let is_uncached = is_lookup || !self.may_cache && !named.is_empty();
        let (is_of_series, mut shards) = (series_keys(&table, &named).is_some(), None);
        if !is_of_series && (is_uncached || !worth_a_directory.is_empty()) {
            let tending = self.tend_directories(&table, &named, &worth_a_directory, is_uncached);
            shards = Some(Box::pin(tending).await?);
        }
        // A series is likely to have few rows, so it gets a cached partial only when it is asked for again.
        if (is_lookup || is_of_series && (is_uncached || has_new_key))
            && self.stats.costs().profile.is_none()
            && let Some(rows) = Box::pin(self.point_query(fragment, &table, &named, shards)).await?
        {
            return Ok(Routed::Answered(rows));
        }
        Ok(if is_lookup { Routed::Lookup } else { Routed::Other })
    }

    /// Begins the directories of some columns, and gives the table's shards. For a fragment that will use no
    /// cache, the directories that route it are brought up to its snapshot.
    async fn tend_directories(
        &self,
        table: &Arc<Table>,
        named: &[NamedKeys],
        worth_a_directory: &[usize],
        is_uncached: bool,
    ) -> Result<Vec<ShardStatus>> {
        let gateway = self.gateway;
        let shards = gateway.shards(table, self.snapshot)?;
        let routable = named.iter().filter(|keys| is_routable(table, keys, &shards));
        for column in routable.map(|keys| keys.column).filter(|it| worth_a_directory.contains(it)) {
            let making = maintenance::make(gateway.clone(), table.clone(), column);
            gateway.tree.host.spawn(async move { drop(contained(making).await) });
        }
        let reached = shards.iter().filter(|it| !self.left_out.contains(&it.partition));
        let reached = Vec::from_iter(reached);
        let due = directories(gateway, table, named, &shards).filter(|_| is_uncached);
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
        Ok(shards)
    }
}
