//! Tells a voter's folder that has been copied back from one that has only lost its power.
//!
//! Their bytes may be the same. So a file in the folder holds its own [identity](tallyfold_host::Disk::identity), which
//! no copy shares. A snapshot of a whole volume keeps even that, so this can only make a voter more careful.

use std::time::Duration;

use tallyfold_host::Host;
use tallyfold_model::Result;
use tokio::time::sleep;

use crate::storage::frame;

/// A tool that copies only what has changed would leave a file in place that never does.
const RENEWED_EVERY: Duration = Duration::from_secs(60);

fn path(folder: &str) -> String {
    format!("{folder}/original")
}

/// Whether a folder is known to be a copy, in which no voter has taken part since it was made.
pub(super) async fn is_copy(host: &Host, folder: &str) -> bool {
    let (disk, path) = (host.clone(), path(folder));
    let differs =
        move || Some(frame::load::<u128>(&disk, &path).ok()?? != disk.identity(&path).ok()??);
    host.io(differs).await.unwrap_or(false)
}

/// Declares a folder the original, for as long as its voter takes part.
pub(super) async fn keep_declaring(host: &Host, folder: &str) {
    loop {
        let (disk, path) = (host.clone(), path(folder));
        // Without the file a voter only knows less, so a disk that fails stops nothing.
        if let Ok(false) = host.io(move || declare(&disk, &path)).await {
            return;
        }
        sleep(RENEWED_EVERY).await;
    }
}

/// Says whether the disk gives identities.
fn declare(disk: &Host, path: &str) -> Result<bool> {
    if disk.identity("")?.is_none() {
        return Ok(false);
    }
    let draft = format!("{path}.draft");
    let file = disk.create(&draft)?;
    file.write_at(0, &frame::seal(&disk.identity(&draft)?.unwrap_or_default()))?;
    file.sync()?;
    disk.rename(&draft, path)?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tallyfold_host::LocalMachine;

    use super::*;

    #[tokio::test]
    async fn a_folder_is_a_copy_once_its_files_are_put_back_and_not_when_it_is_moved() {
        let root = tempfile::tempdir().unwrap();
        let host = Host::new(LocalMachine::new(root.path(), 1, 2 << 20).unwrap());
        let at = |path| root.path().join(path);
        assert!(!is_copy(&host, "ledger").await);
        assert!(declare(&host, &path("ledger")).unwrap());
        fs::rename(at("ledger"), at("moved")).unwrap();
        assert!(!is_copy(&host, "moved").await);

        fs::create_dir(at("ledger")).unwrap();
        fs::copy(at("moved/original"), at("ledger/original")).unwrap();
        assert!(is_copy(&host, "ledger").await);
        assert!(declare(&host, &path("ledger")).unwrap());
        assert!(!is_copy(&host, "ledger").await);
    }
}
