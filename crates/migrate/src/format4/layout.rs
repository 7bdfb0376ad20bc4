//! The nodes and partitions, from before there were regions.

use std::{collections::BTreeMap, sync::Arc};

use serde::Deserialize;
use tallyfold_model::{self as model, Member, NodeId, Partition, PartitionId, Snapshot};

#[derive(Default, Deserialize)]
pub struct Layout {
    version: Snapshot,
    members: BTreeMap<NodeId, Member>,
    partitions: BTreeMap<PartitionId, Partition>,
}

impl From<Layout> for Arc<model::Layout> {
    fn from(Layout { version, members, partitions }: Layout) -> Self {
        Self::new(model::Layout { version, members, partitions, regions: Default::default() })
    }
}
