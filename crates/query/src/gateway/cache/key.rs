//! What a cached partial is a partial of.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    sync::Arc,
};

use tallyfold_model::{ColumnType, PartitionId, Table, TimeSpan};
use tallyfold_sql::Fragment;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    cell_shape::{Bucket, CellShape},
    grain::Grain,
    plan::{GroupPlan, Plan},
    region::{window, within},
};

/// The cache's one key. Two fragments with equal keys have the same groups at every snapshot.
#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    pub family: Arc<Family>,
    /// The times that the filter lets pass, however it spells them.
    pub window: Option<TimeSpan>,
    /// With its retention watermark, so that no partial outlives an expiry.
    pub table: Arc<Table>,
    /// The partitions that a partial answer does without.
    pub left_out: BTreeSet<PartitionId>,
}

/// A fragment without its window.
#[derive(PartialEq, Eq)]
pub struct Family {
    /// It is compared first, so that most comparisons end there.
    hash: u64,
    pub fragment: Fragment,
}

impl Key {
    pub fn new(table: &Arc<Table>, fragment: &Fragment, left_out: &BTreeSet<PartitionId>) -> Self {
        let mut fragment = fragment.clone();
        let mut times = None;
        if let Some(column) = timestamp_column(table) {
            (times, fragment.filter) = window(&fragment.filter, column);
        }
        let mut hasher = Xxh3Default::new();
        fragment.hash(&mut hasher);
        let family = Arc::new(Family { hash: hasher.finish(), fragment });
        Self { family, window: times, table: table.clone(), left_out: left_out.clone() }
    }

    /// The table's time column, if it is one that windows are cut from.
    pub fn timestamp_column(&self) -> Option<&str> {
        timestamp_column(&self.table)
    }

    /// The same key with another window. The table must have a [`Self::timestamp_column`].
    pub fn during(&self, times: TimeSpan) -> Self {
        Self { window: Some(times), ..self.clone() }
    }

    /// A fragment that has this key.
    pub fn fragment(&self) -> Fragment {
        let mut fragment = self.family.fragment.clone();
        if let Some((column, times)) = self.timestamp_column().zip(self.window) {
            fragment.filter.extend(within(column, times));
        }
        fragment
    }
}

fn timestamp_column(table: &Table) -> Option<&str> {
    let column = &table.spec.columns[table.spec.time_column?];
    (column.column_type == ColumnType::Timestamp).then_some(&column.name)
}

/// A key, compiled.
pub struct Definition {
    pub key: Key,
    pub plan: Arc<Plan>,
    pub groups: Arc<GroupPlan>,
    pub shape: CellShape,
}

impl Definition {
    /// `plan` is that of a fragment with groups, whose key is `key`.
    pub fn new(key: Key, plan: Arc<Plan>) -> Arc<Self> {
        let groups = plan.groups().expect("only groups are cached").clone();
        let keys = &groups.grouping.keys;
        let bucket = key.timestamp_column().and_then(|column| {
            Some(Bucket { column: column.to_owned(), grain: Grain::rounding(&keys[0], column)? })
        });
        let bucket = bucket.filter(|it| keys[0] == it.grain.start_of(&it.column));
        let shape = CellShape::new(&plan.fragment.filter, keys, &groups.types.keys, bucket);
        Arc::new(Self { key, plan, groups, shape })
    }
}
