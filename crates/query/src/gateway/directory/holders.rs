//! Which partitions may have the keys that a filter names, within a window of time.

use std::collections::BTreeSet;

use tallyfold_ledger::ShardStatus;
use tallyfold_model::{Owners, PartitionId, Result, Table, TimeSpan};

use super::{Directories, basis::BASES, claims::Claims};
use crate::{gateway::lookups::NamedKeys, region::Region};

/// The partitions that may have the keys which a filter names. It holds for any window of time.
#[derive(Clone, Default)]
pub enum Holders {
    /// Nothing is known of the keys, or none is named.
    #[default]
    Any,
    /// At any time.
    Among(BTreeSet<PartitionId>),
    /// For each key that has rows, from time to time.
    Owners(Vec<Owners>),
}

impl Holders {
    /// The shards that may have a row of the keys within a region.
    pub fn shards_in<'a>(
        &'a self,
        region: &'a Region,
        shards: &'a [ShardStatus],
    ) -> impl Iterator<Item = &'a ShardStatus> {
        let times = region.times.unwrap_or(TimeSpan::ALL);
        let (all, partitions) = match self {
            Self::Any => (shards, BTreeSet::new()),
            Self::Among(partitions) => (&[][..], partitions.clone()),
            Self::Owners(owners) => {
                (&[][..], owners.iter().flat_map(|it| it.during(times)).collect())
            }
        };
        let held = all.iter().chain(shards_of(partitions, shards));
        held.filter(|shard| region.meets(&shard.zone_map))
    }
}

/// The shards of some partitions, without a look at the others. `shards` are in the order of their partitions.
pub fn shards_of(
    partitions: BTreeSet<PartitionId>,
    shards: &[ShardStatus],
) -> impl Iterator<Item = &ShardStatus> {
    let find = |partition| shards.binary_search_by_key(&partition, |it| it.partition).ok();
    partitions.into_iter().filter_map(find).map(|at| &shards[at])
}

impl Directories {
    /// The holders among a table's shards, as they are at a snapshot that this gateway has applied.
    pub fn holders(
        &self,
        table: &Table,
        named: &[NamedKeys],
        shards: &[ShardStatus],
    ) -> Result<Holders> {
        let bases = BASES.iter().filter(|_| shards.len() > 1);
        let mut known = bases.filter_map(|it| it.holders(self, table, named, shards).transpose());
        known.next().unwrap_or(Ok(Holders::Any))
    }

    /// Whether the holders of some keys are known at any snapshot, with no directory to refresh.
    pub fn always_knows(table: &Table, named: &[NamedKeys]) -> bool {
        Claims::series_keys(table, named).is_some()
    }
}
