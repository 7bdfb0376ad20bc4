//! Erasure: takes removed rows off the disk.
//!
//! A batch stays in its segment's list when it loses some or all of its rows, so replicas go on
//! counting the same batches however far each has come. A *pass* goes like this:
//!
//! 1. For each older segment, and for the older batches in the log, the replica makes a [`plan`]:
//!    the digest of what remains of each batch.
//! 2. A second replica makes the same plan from its own disk, and the two must [agree](agreement).
//! 3. If any row is to go, the span is compacted. The new segment is verified against the agreed
//!    digests, and keeps them in the place of the ledger's, which its batches no longer match.
//! 4. Replaced files are deleted, and the log is rewritten without its dead copies.
//! 5. The name of a file, the [mark](crate::mark), records how far the folder is clean.
//!
//! The ledger forgets a removal once every worker has its mark. So from then on nothing may enter a
//! folder that is less clean than the mark says, which [`Erasure`] sees to.
//!
//! A pass cannot end while an older batch is lacking, since that may yet arrive with removed rows.
//! Meanwhile it erases what is there: it trims the copies in the log that it cannot flush.

mod agreement;
mod eraser;
mod plan;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Digest, Error, KeySet, Result, Snapshot, Span};
use tokio::sync::oneshot;

pub use self::{
    agreement::{Peers, PlansForPeers, TrimCheck, TrimVerdict},
    eraser::{Eraser, Trimming},
    plan::TrimPlan,
};
use crate::{Wanted, folder::Folder};

/// How far a copy of a shard has been erased. Whoever asks another for rows sends its own along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// It has no row that was removed through this snapshot.
    pub clean: Snapshot,
    /// It has every row that was not removed through this one.
    pub erasing: Snapshot,
}

impl Erasure {
    /// Whether a batch of this snapshot may have lost rows, and then no longer hashes to its digest.
    pub fn may_have_trimmed(self, batch: Snapshot) -> bool {
        batch < self.erasing
    }

    /// What a holder must [suit](crate::Store::suits) to give one batch. A removal takes rows only
    /// from earlier batches, so a later one may come from a holder whose own pass is held up.
    pub fn for_batch(self, batch: Snapshot) -> Self {
        Self { clean: if batch < self.clean { self.clean } else { Snapshot::EMPTY }, ..self }
    }

    /// The digest under which a batch's copy is [put](crate::Store::put), if it comes from a holder
    /// that [suits](crate::Store::suits) this erasure. A batch that has been through a pass goes by
    /// another than the ledger's, so that a late or leftover copy with all its rows never counts.
    pub fn digest_of(self, batch: &Wanted) -> Digest {
        let salt = if batch.snapshot < self.clean { self.clean.0 } else { 0 };
        Digest((u128::from_le_bytes(batch.digest.0) ^ u128::from(salt)).to_le_bytes())
    }
}

/// See [`crate::Store::remaining_keys`]. It blocks.
pub fn remaining_keys(folder: &Folder, erased: Snapshot) -> Result<KeySet> {
    let (state, older) = (folder.shard_state.lock(), Span::through(erased.previous()));
    if state.erasure().clean < erased || !state.holds(older) {
        return Err(Error::unavailable(format!("{} is not erased or not whole", folder.shard)));
    }
    let mut keys = KeySet::default();
    state.segments(older).for_each(|segment| keys.include(&segment.metadata.zone_map.keys));
    let logged = state.logged(older);
    drop(state);
    for (batch, place) in logged {
        keys.include(&folder.zone_map_in_log(&batch, &place)?.keys);
    }
    Ok(keys)
}

/// Runs some work on a task of its own, for as long as the receiver of its result is kept.
fn in_background<T: Send + 'static>(
    folder: &Folder,
    work: impl Future<Output = T> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    folder.around.host.spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            result = work => drop(sender.send(result)),
        }
    });
    receiver
}
