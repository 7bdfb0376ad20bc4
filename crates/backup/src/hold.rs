//! A restore's hold on the backup that it reads.
//!
//! A table that was purged by mistake is missing from the next backup, which would delete its files while
//! they are being restored. So a restore leaves a copy of its manifest in the destination, and no backup
//! deletes what such a copy lists. An interrupted restore is finished from that copy too.
//!
//! A restore writes its hold and then reads the manifest again. A backup writes the manifest and then
//! reads the holds. So one of the two always sees the other.

use std::time::{Duration, SystemTime};

use object_store::{ObjectStoreExt, path::Path};
use tallyfold_model::Result;

use crate::{Destination, Manifest};

const HOLDS_FOLDER: &str = "restores";

/// The file by which a restore holds a backup.
pub struct Hold {
    /// Where it is, for an operator who wants to end it.
    pub file: String,
}

impl Hold {
    /// One that is not renewed ends after so long, since it may keep erased rows.
    pub const LIFE: Duration = Duration::from_secs(24 * 3600);
}

impl Destination {
    /// Takes or renews the hold of a restore into some cluster.
    pub async fn hold(&self, cluster: u32, manifest: &Manifest) -> Result<()> {
        let path = self.hold_path(cluster);
        let written = self.uploads.put(&path, manifest.encode().into()).await;
        written.map(drop).map_err(|why| self.failure(&path, &why))
    }

    /// The manifest that a restore into some cluster holds. A hold that cannot be read counts as none.
    pub async fn held_for(&self, cluster: u32) -> Option<Manifest> {
        Some(self.read_manifest_at(&self.hold_path(cluster)).await.ok()??.manifest)
    }

    /// Ends that hold.
    pub async fn release(&self, cluster: u32) -> Result<()> {
        self.delete(&[self.hold_path(cluster)]).await
    }

    /// The holds with their manifests, if those can be read. Those that have outlived [`Hold::LIFE`] are deleted.
    pub(crate) async fn holds(&self) -> Result<Vec<(Hold, Option<Manifest>)>> {
        let mut holds = Vec::new();
        for object in self.objects_in(&self.prefix.clone().join(HOLDS_FOLDER)).await? {
            let cluster = object.location.filename().and_then(|it| it.strip_suffix(".json"));
            if cluster.is_none_or(|id| id.parse::<u32>().is_err()) {
                continue;
            }
            let age = SystemTime::from(object.last_modified).elapsed().unwrap_or_default();
            if age < Hold::LIFE {
                let hold = Hold { file: self.shown(&object.location) };
                let read = self.read_manifest_at(&object.location).await.transpose();
                holds.extend(read.map(|read| (hold, read.ok().map(|it| it.manifest))));
            } else {
                // It may belong to another user, and does no harm if it stays.
                self.delete(&[object.location]).await.ok();
            }
        }
        Ok(holds)
    }

    fn hold_path(&self, cluster: u32) -> Path {
        self.prefix.clone().join(HOLDS_FOLDER).join(format!("{cluster}.json"))
    }
}
