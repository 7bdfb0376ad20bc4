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
//! folder that is less clean than the mark says, which [`crate::Erasure`] sees to.
//!
//! A pass cannot end while an older batch is lacking, since that may yet arrive with removed rows.
//! Meanwhile it erases what is there: it trims the copies in the log that it cannot flush.

mod agreement;
mod eraser;
mod plan;

pub use self::{
    agreement::{PlansForPeers, TrimCheck, TrimVerdict},
    eraser::{Eraser, Trimming},
    plan::TrimPlan,
};
