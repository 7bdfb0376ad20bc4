//! Earlier backups that are kept beside the newest, since they may have the last copy of what the cluster has lost.
//!
//! Each is a whole backup in a folder of its own, which only an operator deletes.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_model::Result;

use crate::{Destination, Manifest, destination::COPIED_AT_ONCE};

const KEPT_FOLDER: &str = "kept";

impl Destination {
    /// Copies the backup that is about to be replaced. It is safe to repeat.
    pub async fn keep(&self, manifest: &Manifest) -> Result<()> {
        let folder = self.prefix.clone().join(KEPT_FOLDER).join(manifest.snapshot.to_string());
        let copies = stream::iter(self.paths_in(manifest))
            .map(async |(from, _)| self.copy(&from, &self.mirrored(&folder, &from)).await);
        copies.buffer_unordered(COPIED_AT_ONCE).try_collect::<()>().await?;
        self.write(&folder.join(Manifest::FILE), manifest.encode().into()).await.map(drop)
    }

    /// Where the kept backups are.
    pub(crate) async fn kept(&self) -> Result<BTreeSet<String>> {
        let root = self.prefix.clone().join(KEPT_FOLDER);
        let objects = self.objects_in(&root).await?;
        let names = objects.iter().filter_map(|it| it.location.prefix_match(&root)?.next());
        Ok(names.map(|name| self.shown(&root.clone().join(name))).collect())
    }
}
