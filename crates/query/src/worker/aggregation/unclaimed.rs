//! Large aggregations between two calls of their query.
//!
//! One partition's refusal makes the gateway cancel the calls to all others, and ask them again for a shuffle.
//! Their aggregations go on meanwhile. One that nobody claims within a moment is dropped.

use std::{ops::Deref, sync::Arc};

use bytes::Bytes;
use futures::future::{join, pending};
use parking_lot::Mutex;
use tallyfold_model::{Generation, Shard, Snapshot};
use tokio::time::timeout;

use super::Aggregation;
use crate::{
    log::Serial, messages::Origin, tuning::shuffle::LONGEST_UNCLAIMED, worker::folder::Folder,
};

/// Whose groups an aggregation has, and of which rows.
#[derive(PartialEq)]
pub struct Subject {
    pub query: (Origin, Serial),
    pub fragment: Bytes,
    pub shard: Shard,
    pub through: Snapshot,
    pub generation: Generation,
    /// The last erasure that it knows of.
    pub erasing: Snapshot,
}

/// By this a timer tells its own entry from the same aggregation left here again later.
type Token = Arc<()>;

#[derive(Clone, Default)]
pub struct Unclaimed(Arc<Mutex<Vec<(Aggregation, Token)>>>);

/// An aggregation that a call is waiting for. It becomes unclaimed if the call fails or is cancelled.
pub struct Claim<'a> {
    aggregation: Option<Aggregation>,
    unclaimed: &'a Unclaimed,
}

impl Unclaimed {
    /// One that an earlier call has left, and whose cells are like those of this folder.
    pub fn take(&self, subject: &Subject, folder: &Folder) -> Option<Aggregation> {
        let mut all = self.0.lock();
        let at = all.iter().position(|(it, _)| {
            let theirs = &it.progress.export.folder;
            it.subject == *subject
                && theirs.numbers_like(folder)
                && theirs.aggregation_bypass == folder.aggregation_bypass
        })?;
        Some(all.swap_remove(at).0)
    }

    pub fn claim(&self, aggregation: Aggregation) -> Claim<'_> {
        Claim { aggregation: Some(aggregation), unclaimed: self }
    }

    /// Keeps an aggregation going for a moment, if it is large.
    pub fn leave(&self, aggregation: Aggregation) {
        if !aggregation.is_worth_keeping() {
            return;
        }
        let (host, scan) = (aggregation.progress.tree.host.clone(), aggregation.scan.clone());
        let (all, token) = (self.0.clone(), Arc::new(()));
        all.lock().push((aggregation, token.clone()));
        host.spawn(async move {
            timeout(LONGEST_UNCLAIMED, join(scan, pending::<()>())).await.ok();
            let expired =
                Vec::from_iter(all.lock().extract_if(.., |it| Arc::ptr_eq(&it.1, &token)));
            drop(expired);
        });
    }
}

impl Claim<'_> {
    pub fn into_inner(mut self) -> Aggregation {
        self.aggregation.take().expect("only its drop takes it")
    }
}

impl Deref for Claim<'_> {
    type Target = Aggregation;

    fn deref(&self) -> &Aggregation {
        self.aggregation.as_ref().expect("only its drop takes it")
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        // A scan that has panicked cannot be polled again.
        if let Some(aggregation) = self.aggregation.take().filter(|_| !std::thread::panicking()) {
            self.unclaimed.leave(aggregation);
        }
    }
}
