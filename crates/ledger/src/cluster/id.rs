//! A cluster's id. A node keeps it as the name of a file, where no flipped bit of data can reach it. There are
//! two such files, so that a node which cannot find its ledger still knows whose rows it holds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Result};

const FOLDER: &str = "ledger";
/// What a node remembers of its cluster apart from the ledger itself.
pub(crate) const HIGH_WATER_MARK_FOLDER: &str = "witness";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ClusterId(#[serde(with = "postcard::fixint::le")] pub u32);

impl ClusterId {
    /// Where a replica keeps its files.
    pub fn folder(self) -> String {
        format!("{FOLDER}/{:08x}", self.0)
    }

    /// The cluster that a node's folder belongs to. Blocks.
    pub(super) fn load(host: &Host) -> Result<Option<Self>> {
        let names = [host.list(FOLDER)?, host.list(HIGH_WATER_MARK_FOLDER)?].concat();
        let id_in = |name: &String| u32::from_str_radix(name.strip_suffix(".member")?, 16).ok();
        let ids = Vec::from_iter(names.iter().filter_map(id_in));
        if let [one, .., other] = Vec::from_iter(BTreeSet::from_iter(&ids))[..] {
            let message = format!("this node's data is of two clusters, {one:08x} and {other:08x}");
            return Err(Error::new(Code::AlreadyExists, message));
        }
        if let [id] = ids[..] {
            // A node with a full disk must still start, and the next start tries again.
            let _ = Self(id).save(host);
        }
        Ok(ids.first().copied().map(Self))
    }

    pub(super) fn save(self, host: &Host) -> Result<()> {
        for folder in [HIGH_WATER_MARK_FOLDER, FOLDER] {
            host.create(&format!("{folder}/{:08x}.member", self.0))?;
            host.sync_folder(folder)?;
        }
        Ok(())
    }
}
