//! Which partitions may have the keys that a filter names, within a window of time.

use std::{borrow::Cow, collections::BTreeSet};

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
