//! Shipping a [superseded list](crate::superseded): a replica whose own is far behind takes another's.
//!
//! The list depends only on the rows and on the ledger's order, and its marks name batches and keys. So a
//! holder's checkpoint is one that the receiver might have written itself, provided that the receiver has heard
//! all that the holder had: the batches, the erasure, the watermark and the losses. It then goes on as after a
//! restart. The checkpoint is a manifest with a checksum, and pages that are named by their hashes.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use tallyfold_model::{Error, Result, Snapshot, Span};
use tokio::{sync::OwnedMutexGuard, time::sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    folder::Folder,
    shard_state::ShardState,
    superseded::{Checkpoint, Progress, Turn},
};

/// A list is shipped whole, so that pays only if it spares the resolver one in so many of the shard's rows.
const ROWS_ONE_IN: u64 = 32;
/// It must also spare this part of a block's rows.
const BLOCK_ONE_IN: u64 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// See [`crate::Store::would_spare_much`].
pub fn would_spare_much(folder: &Folder, through: Snapshot) -> bool {
    let state = folder.shard_state.lock();
    let Some(own) = folder.resolved(&state).filter(|own| own.through < through) else {
        return false;
    };
    let spared = state.weight_in(Span { after: own.through, through });
    let all = state.weight_in(Span::through(Snapshot(u64::MAX)));
    spared > (folder.context.config.block_rows as u64 / BLOCK_ONE_IN).max(all / ROWS_ONE_IN)
}

/// See [`crate::Store::has_fallen_behind`].
pub fn has_fallen_behind(folder: &Folder) -> bool {
    let has_caught_up = || folder.superseded.lag.lock().has_caught_up;
    let lacks_much =
        || folder.shard_state.lock().lacking_weight() >= folder.context.config.block_rows as u64;
    matches!(folder.key_columns(), Ok(Some(_)))
        && (!has_caught_up() || lacks_much())
        && would_spare_much(folder, Snapshot(u64::MAX))
}

/// See [`crate::Store::offer_marks`].
pub async fn offer(folder: Arc<Folder>) -> Result<Bytes> {
    // This replica may be waiting for the asker's list in turn.
    let is_taking_one = async {
        while !folder.superseded.is_incoming.load(Relaxed) {
            sleep(LOOK_EVERY).await;
        }
    };
    let turn = tokio::select! {
        biased;
        turn = folder.superseded.turn.clone().lock_owned() => turn,
        () = is_taking_one => return Err(Error::unavailable("it is taking a list itself")),
    };
    let progress = {
        let state = folder.shard_state.lock();
        let progress = folder.resolved(&state).filter(|_| state.is_fed && !turn.is_amid_step);
        let mut progress = progress.ok_or_else(|| folder.overtaken())?;
        // A step passes over the rows that have expired by then.
        progress.generation.watermark = state.watermark().max(progress.generation.watermark);
        progress
    };
    let host = folder.context.host.clone();
    let write = move || {
        let _turn = turn;
        folder.superseded.manifest(progress).into()
    };
    Ok(host.io(write).await)
}

/// Keeps a shard's resolver from working. A job that writes a page has a share in it, so that no checkpoint can
/// pass that page by.
struct Pause {
    folder: Arc<Folder>,
    turn: parking_lot::Mutex<OwnedMutexGuard<Turn>>,
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.folder.superseded.is_incoming.store(false, Relaxed);
        self.folder.superseded.wanted.notify_one();
    }
}

/// Another replica's list on its way here. The shard's own counts until it is [installed](Self::install), and
/// its resolver is paused for as long as this exists.
pub struct IncomingMarks {
    pause: Arc<Pause>,
    offered: Option<Checkpoint>,
    /// The pages that are known to be on the disk.
    stored: parking_lot::Mutex<BTreeSet<u64>>,
}

impl IncomingMarks {
    pub(crate) async fn open(folder: Arc<Folder>) -> Self {
        let turn = folder.superseded.turn.clone().lock_owned().await.into();
        folder.superseded.is_incoming.store(true, Relaxed);
        Self { pause: Arc::new(Pause { folder, turn }), offered: None, stored: Default::default() }
    }

    async fn io<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Folder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (pause, folder) = (self.pause.clone(), &self.pause.folder);
        if folder.removed.is_cancelled() {
            return Err(folder.overtaken());
        }
        folder.context.host.io(move || job(&pause.folder)).await
    }

    /// Takes in a holder's [offer](crate::Store::offer_marks), in place of any earlier one, and says how far that
    /// list has come.
    pub async fn consider(&mut self, offer: Bytes) -> Result<Snapshot> {
        let read = move |folder: &Folder| {
            let checkpoint = folder.superseded.read_manifest(&offer);
            checkpoint.ok_or_else(|| {
                Error::corrupt("a shipped list of marks is damaged, or of another release")
            })
        };
        self.offered = None;
        let offered = self.io(read).await?;
        Ok(self.offered.insert(offered).progress.through)
    }

    /// The offered list, if it suits the shard now.
    fn suitable(&self) -> Result<&Checkpoint> {
        let folder = &self.pause.folder;
        let offered = self.offered.as_ref().ok_or_else(|| folder.overtaken())?;
        // This comes first, so that no erasure is reported between the test and the pages.
        folder.superseded.expect_pages(offered.progress.erased);
        match suits(&folder.shard_state.lock(), offered.progress) {
            true => Ok(offered),
            false => Err(Error::unavailable("one of the two has yet to hear or do something")),
        }
    }

    /// The pages of the offered list that must be [put](Self::put). It fails unless that list suits the shard now.
    pub async fn missing_pages(&self) -> Result<Vec<u64>> {
        let mut unknown = BTreeSet::from_iter(self.suitable()?.pages());
        unknown = &unknown - &self.stored.lock();
        let find = move |folder: &Folder| {
            let is_here = |&hash: &u64| matches!(folder.superseded.read_page(hash), Ok(Some(_)));
            Ok(unknown.into_iter().partition::<Vec<_>, _>(is_here))
        };
        let (found, missing) = self.io(find).await?;
        self.stored.lock().extend(found);
        Ok(missing)
    }

    /// Makes one of those durable.
    pub async fn put(&self, hash: u64, page: Bytes) -> Result<()> {
        let write = move |folder: &Folder| match xxh3_64(&page) == hash {
            true => folder.superseded.store_page(&page),
            false => Err(Error::corrupt("a shipped page of marks is damaged")),
        };
        let stored = self.io(write).await?;
        self.stored.lock().insert(stored);
        Ok(())
    }

    /// Puts the offered list in the place of the shard's own. It fails unless that suits, and has all its pages.
    pub fn install(&mut self) -> Result<()> {
        let is_whole = self.suitable()?.pages().all(|hash| self.stored.lock().contains(&hash));
        let offered = self.offered.take_if(|_| is_whole);
        let Pause { folder, turn } = &*self.pause;
        folder.superseded.adopt(offered.ok_or_else(|| Error::unavailable("a page is gone"))?);
        **turn.lock() = Turn { is_amid_step: false, is_replaced: true };
        folder.advanced.notify_waiters();
        Ok(())
    }
}

/// Whether a shard might have written a checkpoint itself, and has reported no erasure that it would undo.
fn suits(
    state: &ShardState,
    Progress { through, exact_from, erased, generation }: Progress,
) -> bool {
    let (erasure, own) = (state.erasure(), state.generation());
    state.knows(Span::through(through))
        && exact_from.max(erased) <= erasure.erasing
        && erasure.clean <= erased
        && generation.watermark <= own.watermark
        && generation.last_loss == own.last_loss
}
