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

/// What a folder's disk says of where it comes from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Origin {
    /// The disk gives no identities.
    Untold,
    /// Nothing shows that it is a copy.
    Original,
    /// It is a copy, in which no voter has taken part since it was made.
    Copy,
}

impl Origin {
    /// It blocks.
    pub(super) fn of(disk: &Host, folder: &str) -> Self {
        let path = path(folder);
        let differs =
            || Some(frame::load::<u128>(disk, &path).ok()?? != disk.identity(&path).ok()??);
        match disk.identity("") {
            Ok(None) => Self::Untold,
            _ if differs() == Some(true) => Self::Copy,
            _ => Self::Original,
        }
    }

    /// Declares a folder the original, for as long as its voter takes part.
    pub(super) async fn keep_declaring(self, host: &Host, folder: &str) {
        if self == Self::Untold {
            return;
        }
        loop {
            let (disk, path) = (host.clone(), path(folder));
            // Without the file a voter only knows less, so a disk that fails stops nothing.
            let _ = host.io(move || declare(&disk, &path)).await;
            sleep(RENEWED_EVERY).await;
        }
    }
}

fn declare(disk: &Host, path: &str) -> Result<()> {
    let draft = format!("{path}.draft");
    let file = disk.create(&draft)?;
    file.write_at(0, &frame::seal(&disk.identity(&draft)?.unwrap_or_default()))?;
    file.sync()?;
    Ok(disk.rename(&draft, path)?)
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
        assert_eq!(Origin::of(&host, "ledger"), Origin::Original);
        declare(&host, &path("ledger")).unwrap();
        fs::rename(at("ledger"), at("moved")).unwrap();
        assert_eq!(Origin::of(&host, "moved"), Origin::Original);

        fs::create_dir(at("ledger")).unwrap();
        fs::copy(at("moved/original"), at("ledger/original")).unwrap();
        assert_eq!(Origin::of(&host, "ledger"), Origin::Copy);
        declare(&host, &path("ledger")).unwrap();
        assert_eq!(Origin::of(&host, "ledger"), Origin::Original);
    }
}
