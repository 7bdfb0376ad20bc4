//! Sealing: the records of old batches move from the ledger to the workers that hold their rows.
//!
//! 1. The leader's [`sealer`] *closes* a shard's oldest open batches as an [`Epoch`](crate::Epoch).
//! 2. Each holder of the partition hears of it in its feed, fetches the epoch's [`manifest`], checks
//!    it against the digest, and keeps it in its [`archive`]. From now on a replica that lacks the
//!    manifest is not whole, just as one that lacks a batch.
//! 3. Once the holders have shown that they have it, the sealer *seals* the epoch. Each replica of
//!    the ledger then sweeps its records away, and enters their identities in a filter.
//! 4. Whoever needs those records again [asks](lookup) the holders.
//! 5. If all of them lose the manifest, it is [made again](reseal) from their lists of batches.
//!
//! Two rules keep this safe, and `model` fails without either. An epoch is closed before any holder
//! vouches for it, so a holder that then loses its disk must fetch the manifest again, however long
//! the seal is delayed. And a commit says through which snapshot its sender has looked for the
//! identity, so the ledger can refuse it if a later batch has been sealed since.

mod archive;
mod floors;
mod given_up;
mod identity;
mod inventory;
mod listed;
mod lookup;
mod losses;
mod lost;
pub mod manifest;
mod messages;
#[cfg(test)]
mod model;
mod parts;
mod predecessors;
mod recovered;
mod remnant;
mod reseal;
mod sealer;

pub(crate) use archive::{Archive, Epochs};
pub(crate) use given_up::AfterLoss;
pub use given_up::FirstSaved;
pub(crate) use identity::Identity;
pub use inventory::{Inventory, Quarantined, TakeInventory};
pub use listed::AskListed;
pub use lost::Lost;
pub use recovered::{FindUnlisted, UnlistedCopy};
pub(crate) use sealer::start;
#[cfg(test)]
pub(crate) use {manifest::verify, sealer::closing};
