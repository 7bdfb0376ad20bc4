//! Disks on which version 11 has filled a column, by writing a successor of each batch.
//!
//! No code here can write those, so `rewritten.zst` has them by name. Whoever opens one says how it was made.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyfold_host::DiskImage;
use tallyfold_model::{Snapshot, VersionRange, encoding};

use crate::cluster::{Cluster, Setup};

const RECORDINGS: &[u8] = include_bytes!("rewritten.zst");
/// The clocks had come less far when the last disks were recorded.
const RECORDED_WITHIN: Duration = Duration::from_secs(45);

/// The files of each node, by their paths.
type Disks = Vec<BTreeMap<String, Vec<u8>>>;

/// A cluster that has been upgraded from some recorded disks. Its table is called `t`.
pub struct Rewritten {
    pub cluster: Cluster,
    /// One from before the first rewrite. With several nodes, that of each transaction follows.
    pub snapshots: Vec<Snapshot>,
    /// A single node's disk before the first rewrite.
    pub old_disk: DiskImage,
}

impl Rewritten {
    pub async fn open(setup: &'static Setup, name: &str) -> Result<Self> {
        let bytes = zstd::decode_all(RECORDINGS)?;
        let mut all: BTreeMap<String, (Vec<Snapshot>, Disks, Disks)> = encoding::take(&bytes)?.0;
        let (snapshots, mut before, after) = all.remove(name).context("it was not recorded")?;
        let disks = after.into_iter().map(|files| DiskImage { files }).collect();
        let cluster = Cluster::reopen(setup, disks, RECORDED_WITHIN).await;
        ensure!(cluster.ledger.finalize().await? == VersionRange::SUPPORTED.newest);
        ensure!(cluster.ledger.catalog().table("t")?.last_rewrite().is_some());
        let old_disk = DiskImage { files: before.pop().unwrap_or_default() };
        Ok(Self { cluster, snapshots, old_disk })
    }
}
