//! Which history a worker's tables were created in, kept among its rows.
//!
//! The ledger keeps nothing of a table that it has purged, so by its batches alone a table that the
//! ledger has forgotten looks just like a purged one, and the worker would delete it. The
//! [high-water mark](crate::high_water_mark) tells the two apart, but it may be lost, or behind
//! after a power loss. So before a worker hears of a new table, it durably notes a log position
//! from after that table's creation in the folder of its rows. At a start that log position counts
//! as seen, and a ledger that lacks it is not obeyed.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Result};
use tokio::{sync::Mutex as AsyncMutex, time::Instant};

use crate::{
    cluster::{Cluster, ClusterId},
    rules::LogPosition,
    storage::frame,
};

/// It lies in the store's folder, so that it is copied, put back and quarantined with the rows.
const PATH: &str = "shards/lineage";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Record {
    cluster: ClusterId,
    log_position: LogPosition,
}

/// A worker's handle on the file.
pub(crate) struct Lineage {
    /// What the file has. The job that writes the file holds this lock, and may outlive its caller.
    saved: Arc<AsyncMutex<LogPosition>>,
    failed_at: Mutex<Option<Instant>>,
}

/// The log position in the file, or the default if there is none of this cluster.
pub(crate) async fn read(cluster: &Cluster) -> Result<LogPosition> {
    let Some(&id) = cluster.id.get() else { return Ok(LogPosition::default()) };
    let disk = cluster.host.clone();
    let record = cluster.host.io(move || frame::load::<Record>(&disk, PATH)).await;
    let ours = record.map_err(|error| error.at(PATH))?.filter(|it| it.cluster == id);
    Ok(ours.map(|record| record.log_position).unwrap_or_default())
}

impl Lineage {
    /// Reads the file, and moves the worker's high-water mark on to it. A file that the disk
    /// refuses to give keeps the worker from starting only if there is no high-water mark to go by.
    pub async fn open(cluster: &Cluster) -> Result<Self> {
        let saved = match read(cluster).await {
            Err(error) if cluster.high_water_mark.seen() == LogPosition::default() => {
                return Err(error);
            }
            saved => saved.unwrap_or_default(),
        };
        cluster.high_water_mark.assume(saved);
        Ok(Self { saved: Arc::new(saved.into()), failed_at: Mutex::default() })
    }

    /// Saves the log position that came with a catalog, unless the file covers all its tables
    /// already. A write that fails stops nothing, or a full disk could never be freed, and a later
    /// call tries again.
    pub async fn cover(&self, cluster: &Cluster, catalog: &Catalog, log_position: LogPosition) {
        let (Some(&id), false) = (cluster.id.get(), self.has_just_failed()) else { return };
        let mut saved = self.saved.clone().lock_owned().await;
        let is_covered = |created| (log_position.losses, created) <= (saved.losses, saved.snapshot);
        if is_covered(catalog.version) || catalog.tables.values().all(|it| is_covered(it.created)) {
            return;
        }
        let (disk, bytes) =
            (cluster.host.clone(), frame::seal(&Record { cluster: id, log_position }));
        let write = move || disk.replace(PATH, &bytes).map(|()| *saved = log_position);
        if let Err(error) = cluster.host.io(write).await {
            tracing::debug!(%error, "the history of this worker's tables cannot be saved");
            *self.failed_at.lock() = Some(Instant::now());
        }
    }

    fn has_just_failed(&self) -> bool {
        self.failed_at.lock().is_some_and(|at| at.elapsed() < RETRY_PAUSE)
    }
}
