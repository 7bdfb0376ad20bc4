//! The identities that a table has used, by which a restored one tells a late batch from one that has expired.

use base64::{Engine, engine::general_purpose::STANDARD};
use serde::{Deserialize, Serialize};
use tallyfold_ledger::UsedIdentities;
use tallyfold_model::{Result, encoding};

use crate::location::refused;

/// They are restored by one entry of the ledger's log. Without them, a table doubts every batch as old as those
/// that had expired.
const MOST_BYTES: usize = 2 << 20;

/// They are in the ledger's own encoding, since an indented manifest would take ten times the space.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedIdentities(String);

impl PackedIdentities {
    /// `None` if they are too many.
    pub(crate) fn of(used: &UsedIdentities) -> Option<Self> {
        let bytes = encoding::encode(used).ok().filter(|it| it.len() <= MOST_BYTES)?;
        Some(Self(STANDARD.encode(bytes)))
    }

    pub(crate) fn unpack(&self) -> Result<UsedIdentities> {
        let bytes = STANDARD.decode(&self.0).ok().filter(|it| it.len() <= MOST_BYTES);
        let used = bytes.and_then(|bytes| Some(encoding::take(&bytes).ok()?.0));
        used.ok_or_else(|| refused("the list of a table's used identities cannot be read".into()))
    }
}
