//! What a cached partial is a partial of.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    sync::Arc,
};

use tallyfold_model::{ColumnType, PartitionId, Table, TimeSpan};
use tallyfold_sql::{Fragment, GroupPushdown, Shape};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    cell_shape::{Bucket, CellShape},
    fold::identifying_column,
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

impl Family {
    fn of(fragment: Fragment) -> Arc<Self> {
        let mut hasher = Xxh3Default::new();
        fragment.hash(&mut hasher);
        Arc::new(Self { hash: hasher.finish(), fragment })
    }
}

impl Key {
    pub fn new(table: &Arc<Table>, fragment: &Fragment, left_out: &BTreeSet<PartitionId>) -> Self {
        let mut fragment = fragment.clone();
        let mut times = None;
        if let Some(column) = timestamp_column(table) {
            (times, fragment.filter) = window(&fragment.filter, column);
        }
        let family = Family::of(fragment);
        Self { family, window: times, table: table.clone(), left_out: left_out.clone() }
    }

    /// The same key with another fragment, which must have no window.
    pub fn with_family(&self, fragment: Fragment) -> Self {
        Self { family: Family::of(fragment), ..self.clone() }
    }

    /// The same groups keyed first by the start of their bucket of time, over whole buckets only.
    /// Every way of writing the bucket then gives the same family.
    pub fn by_bucket(&self) -> Option<Self> {
        let spec = &self.table.spec;
        let column = self.timestamp_column()?;
        let mut fragment = self.family.fragment.clone();
        fragment.grouping_sets.is_empty().then_some(())?;
        let Shape::Groups { keys, .. } = &mut fragment.shape else { return None };
        let (at, grain) =
            (0..).zip(&*keys).find_map(|(at, key)| Some((at, Grain::naming(key, column)?)))?;
        keys.remove(at);
        // `HAVING` and `LIMIT` would keep the partial from sliding. They are left to the gateway
        // if the groups are few, as they are by bucket and `cluster_by`.
        let is_cluster_by =
            |key| identifying_column(key, spec).is_some_and(|it| Some(it) == spec.cluster_by);
        let has_few_groups = grain.width > 1 && keys.iter().all(is_cluster_by);
        if !fragment.pushdown.is_open() && !has_few_groups {
            return None;
        }
        fragment.pushdown = GroupPushdown::default();
        keys.insert(0, grain.start_of(column));
        let key = self.with_family(fragment);
        match self.window {
            Some(times) => Some(key.during(grain.cut(times)?.0)),
            None => Some(key),
        }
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
