//! Copies one object of a bucket to a file, for `tallyfold load`.

use std::{fs::File, io::Write, path::Path, time::Duration};

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use tallyfold_model::Result;

use crate::Location;

/// Somebody is waiting, and may have named a wrong address.
const LONGEST_OUTAGE: Duration = Duration::from_secs(30);

impl Location {
    /// Saves the object that it names below a folder, and gives the file's path, which ends with the object's key.
    pub async fn download_into(&self, folder: &Path) -> Result<std::path::PathBuf> {
        let source = self.open_within(LONGEST_OUTAGE)?;
        let failure = |why| crate::location::refused(format!("{self}: {why}"));
        let mut pieces = source.store.get(&source.prefix).await.map_err(failure)?.into_stream();
        let path = folder.join(source.prefix.as_ref());
        path.parent().map(std::fs::create_dir_all).transpose()?;
        let mut file = File::create(&path)?;
        while let Some(piece) = pieces.try_next().await.map_err(failure)? {
            file.write_all(&piece)?;
        }
        Ok(path)
    }
}
