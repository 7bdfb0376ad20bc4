//! A folder names the newest version that has been active on it, so that a binary which does not understand
//! that version stops before it reads the ledger or a row.
//!
//! The version is in the name of an empty file, where no flipped bit of data can reach it.

use std::time::Duration;

use tallyfold_host::Host;
use tallyfold_model::{Error, Result, Version, VersionRange};
use tallyfold_net::{Net, Versions};
use tokio::time::sleep;

use crate::cluster::HIGH_WATER_MARK_FOLDER as FOLDER;

const SUFFIX: &str = ".version";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Fails if this binary does not understand the version of a node's folder. Blocks.
pub fn check_folder_version(host: &Host) -> Result<()> {
    newest_marked(host)?.map_or(Ok(()), |marked| VersionRange::SUPPORTED.require(marked))
}

/// Activates the folder's version, and fails if this binary does not understand it. Blocks.
pub(crate) fn load(host: &Host, net: &Net) -> Result<()> {
    let Some(marked) = newest_marked(host)? else { return Ok(()) };
    net.activate(marked);
    net.versions().supported.require(marked)
}

/// Marks each version that becomes active. Returns once that is one which this binary does not understand.
pub(crate) async fn keep(host: &Host, net: &Net) -> Error {
    let mut versions = net.watch_versions();
    loop {
        let Versions { supported, active } = *versions.borrow_and_update();
        if let Some(active) = active {
            if let Err(refusal) = supported.require(active) {
                return refusal;
            }
            let disk = host.clone();
            // A node with a full disk must go on. Its peers turn an older binary away even without a marker.
            if host.io(move || mark(&disk, active)).await.is_err() {
                sleep(RETRY_PAUSE).await;
                continue;
            }
        }
        versions.changed().await.expect("the sender lives as long as the net");
    }
}

fn newest_marked(host: &Host) -> Result<Option<Version>> {
    let names = host.list(FOLDER)?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()).map(Version).max())
}

fn mark(host: &Host, version: Version) -> Result<()> {
    if newest_marked(host)? < Some(version) {
        host.create(&format!("{FOLDER}/{}{SUFFIX}", version.0))?;
    }
    Ok(host.sync_folder(FOLDER)?)
}
