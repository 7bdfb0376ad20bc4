//! Workers write a backup's files, and the command deletes them. In a folder those may be two users.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io::ErrorKind::PermissionDenied,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
};

use object_store::path::Path;
use tallyfold_model::Result;

use crate::{Destination, location::refused};

/// The bits that say who may use a folder, and which group its files get.
const SHARED_BITS: u32 = 0o2777;
/// In such a folder, as in `/tmp`, nobody is meant to delete another's files.
const STICKY_BIT: u32 = 0o1000;

impl Destination {
    /// Opens the folders above a file to all who may write the destination itself, as far as this user can.
    pub(crate) fn share_folders_of(&self, file: &Path) -> Option<()> {
        let root = self.folder()?;
        let model = root.metadata().ok().filter(|it| it.mode() & STICKY_BIT == 0)?;
        let file = root.join(file.as_ref());
        for folder in file.ancestors().skip(1).take_while(|&it| it != root) {
            // A link may lead out of the destination.
            let own = folder.symlink_metadata().ok().filter(|it| it.is_dir())?;
            let has_group =
                own.gid() == model.gid() || chown(folder, None, Some(model.gid())).is_ok();
            let shared = model.mode() & if has_group { SHARED_BITS } else { 0o7 };
            if shared & !own.mode() != 0 {
                fs::set_permissions(folder, Permissions::from_mode(own.mode() | shared)).ok();
            }
        }
        Some(())
    }

    /// Fails unless this user may delete some files. A backup that could not would keep erased rows.
    pub(crate) fn require_right_to_delete(&self, files: impl Iterator<Item = Path>) -> Result<()> {
        let Some(root) = self.folder() else { return Ok(()) };
        let folders = files.filter_map(|it| Some(root.join(it.as_ref()).parent()?.to_owned()));
        for folder in BTreeSet::from_iter(folders) {
            let probe = folder.join(".writable");
            match File::create(&probe).and_then(|_| fs::remove_file(&probe)) {
                Err(why) if why.kind() == PermissionDenied => {
                    return Err(refused(format!(
                        "{}: {why}. This user could not delete the workers' files, so no manifest was written. \
                         Run the backup as the nodes' user, or give the folder to a group that has both",
                        folder.display()
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Location;

    #[tokio::test]
    async fn a_new_folder_is_as_open_as_the_destination_unless_that_is_sticky() {
        for (mode, is_shared) in [(0o777, true), (0o1777, false), (0o700, false)] {
            let root = tempfile::tempdir().unwrap();
            fs::set_permissions(&root, Permissions::from_mode(mode)).unwrap();
            let destination = Location::of_argument(root.path().to_str().unwrap()).unwrap();
            destination.open().unwrap().write(&"tables/t/a".into(), "a".into()).await.unwrap();
            for folder in ["tables", "tables/t"] {
                let mode = root.path().join(folder).metadata().unwrap().mode();
                assert_eq!(mode & 0o002 != 0, is_shared, "{folder}");
            }
        }
    }
}
