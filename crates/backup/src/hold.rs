//! A restore's hold on the backup that it reads.
//!
//! A table that was purged by mistake is missing from the next backup, which would delete its files while
//! they are being restored. So a restore leaves a copy of its manifest in the destination, and no backup
//! deletes what such a copy lists. An interrupted restore is finished from that copy too.
//!
//! A restore writes its hold and then reads the manifest again. A backup writes the manifest and then
//! reads the holds. So one of the two always sees the other.

use std::time::{Duration, SystemTime};

use object_store::path::Path;
use tallyfold_model::Result;

use crate::{Destination, Manifest};

const HOLDS_FOLDER: &str = "restores";

/// The file by which a restore holds a backup.
pub struct Hold {
    /// Where it is, for an operator who wants to end it.
    pub file: String,
}

/// What an empty file beside a hold says of it.
#[derive(Clone, Copy)]
pub enum HoldNote {
    /// The holder has yet to leave its marker in the cluster. Any other hold without a marker is that of a restore
    /// which has ended or been abandoned.
    Pending,
    /// Its snapshot was asked for by its number, and not as the newest.
    Named,
}

impl Hold {
    /// One that is not renewed ends after so long, since it may keep erased rows.
    pub const LIFE: Duration = Duration::from_secs(24 * 3600);
}

impl Destination {
    /// Takes or renews the hold of a restore into some cluster.
    pub async fn hold(&self, cluster: u32, manifest: &Manifest) -> Result<()> {
        self.write(&self.hold_path(cluster), manifest.encode().into()).await.map(drop)
    }

    /// The manifest that a restore into some cluster holds.
    pub async fn held_for(&self, cluster: u32) -> Result<Option<Manifest>> {
        Ok(self.read_manifest_at(&self.hold_path(cluster)).await?.map(|held| held.manifest))
    }

    /// Notes something of a hold, or that it is no longer so.
    pub async fn set_note(&self, cluster: u32, note: HoldNote, is_so: bool) -> Result<()> {
        let path = self.note_path(cluster, note);
        match is_so {
            true => self.write(&path, Default::default()).await.map(drop),
            false => self.delete(&[path]).await,
        }
    }

    /// See [`Self::set_note`].
    pub async fn has_note(&self, cluster: u32, note: HoldNote) -> Result<bool> {
        Ok(self.read(&self.note_path(cluster, note)).await?.is_some())
    }

    /// Ends that hold.
    pub async fn release(&self, cluster: u32) -> Result<()> {
        let [pending, named] =
            [HoldNote::Pending, HoldNote::Named].map(|it| self.note_path(cluster, it));
        self.delete(&[self.hold_path(cluster), pending, named]).await
    }

    /// The holds with their manifests, if those can be read. Those that have outlived [`Hold::LIFE`] are deleted.
    pub async fn holds(&self) -> Result<Vec<(Hold, Option<Manifest>)>> {
        let mut holds = Vec::new();
        for (name, renewed) in self.dated_files(HOLDS_FOLDER).await? {
            let Some(Ok(cluster)) = name.strip_suffix(".json").map(str::parse) else { continue };
            let path = self.hold_path(cluster);
            if renewed.is_none() {
                holds.push((Hold { file: self.shown(&path) }, None));
            } else if renewed
                > SystemTime::from(self.manifest_object().await?.last_modified)
                    .checked_sub(Hold::LIFE)
            {
                let hold = Hold { file: self.shown(&path) };
                let read = self.read_manifest_at(&path).await.transpose();
                holds.extend(read.map(|read| (hold, read.ok().map(|it| it.manifest))));
            } else {
                // It may belong to another user, and does no harm if it stays.
                self.release(cluster).await.ok();
            }
        }
        Ok(holds)
    }

    fn note_path(&self, cluster: u32, note: HoldNote) -> Path {
        let suffix = match note {
            HoldNote::Pending => "pending",
            HoldNote::Named => "named",
        };
        self.prefix.clone().join(HOLDS_FOLDER).join(format!("{cluster}.{suffix}"))
    }

    fn hold_path(&self, cluster: u32) -> Path {
        self.prefix.clone().join(HOLDS_FOLDER).join(format!("{cluster}.json"))
    }
}
