//! The *notice*: a file that says how far a shard's rows may have been erased.
//!
//! Rows go long before the [mark](crate::mark) says that all have. So before a shard stores any rows
//! under a new order to erase, it writes a file whose name has that order's snapshot. A ledger that
//! goes back gives snapshots out again, so the file lists where each of the ledger's timelines had
//! ended by then. The list is there twice. If it is lost all the same, the shard only vouches for less.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyfold_model::{Result, Snapshot, Span};

use crate::{
    folder::{Folder, snapshot_in_name},
    frame::Framing,
};

const PREFIX: &str = "erasing-";
const FORMAT: u8 = 1;

/// How far each of the ledger's timelines had come at some removal.
pub type TimelineIds = BTreeMap<u32, Snapshot>;

pub struct Notice {
    folder: Arc<Folder>,
    /// The timelines that lead to the last removal which the shard is to erase.
    ordered: Mutex<TimelineIds>,
    on_disk: Mutex<Order>,
    /// Held while the file is written.
    writing: Mutex<()>,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Order {
    erasing: Snapshot,
    timeline_ids: TimelineIds,
    /// See [`Notice::last_undated_deletion`].
    last_undated_deletion: Snapshot,
}

impl Order {
    fn include(&mut self, erasing: Snapshot, timeline_ids: &TimelineIds) {
        self.erasing = self.erasing.max(erasing);
        for (&id, &reached) in timeline_ids.iter().filter(|it| *it.1 > Snapshot::EMPTY) {
            let known = self.timeline_ids.entry(id).or_default();
            *known = reached.max(*known);
        }
    }
}

impl Notice {
    pub fn new(folder: Arc<Folder>) -> Self {
        let (ordered, on_disk, writing) = Default::default();
        Self { folder, ordered, on_disk, writing }
    }

    /// Takes in the notices among the files that a start has found. It blocks.
    pub fn recover(&self, paths: &[String]) {
        for path in paths {
            if let Some(erasing) = snapshot_in_name(path, PREFIX) {
                let (timeline_ids, last_undated_deletion) = self.read(path).unwrap_or_default();
                let mut on_disk = self.on_disk.lock();
                on_disk.include(erasing, &timeline_ids);
                on_disk.last_undated_deletion =
                    on_disk.last_undated_deletion.max(last_undated_deletion.unwrap_or(erasing));
            }
        }
    }

    fn read(&self, path: &str) -> Option<(TimelineIds, Option<Snapshot>)> {
        let file = self.folder.context.host.read(path).ok()?;
        let list_at =
            |at: usize| Framing::new(path, FORMAT).payload(&file[at..], at as u64).ok()?;
        let payload = list_at(0).or_else(|| list_at(file.len() / 2))?;
        let (timeline_ids, rest) = postcard::take_from_bytes(payload).ok()?;
        Some((timeline_ids, postcard::from_bytes(rest).ok()))
    }

    /// The last removal whose rows the shard's files may lack.
    pub fn erasing(&self) -> Snapshot {
        let marked = self.folder.shard_state.lock().erasure.marked;
        self.on_disk.lock().erasing.max(marked)
    }

    /// The last removal that may have taken only some of a batch's rows, without a date in its digest.
    pub fn last_undated_deletion(&self) -> Snapshot {
        let (erasing, on_disk) = (self.erasing(), self.on_disk.lock());
        if on_disk.erasing < erasing { erasing } else { on_disk.last_undated_deletion }
    }

    /// The timelines that have led to the last removal.
    pub fn timeline_ids(&self) -> TimelineIds {
        self.on_disk.lock().timeline_ids.clone()
    }

    pub fn note_ordered(&self, timeline_ids: TimelineIds) {
        *self.ordered.lock() = timeline_ids;
    }

    /// Makes the file catch up with the ledger's order, which must be done before any rows are stored.
    /// It blocks.
    pub fn give(&self) -> Result<()> {
        let erasing = self.folder.shard_state.lock().erasure().erasing;
        self.raise(erasing)
    }

    /// Whether [`Self::give`] has anything to write.
    pub fn is_due(&self) -> bool {
        let erasing = self.folder.shard_state.lock().erasure().erasing;
        self.change_for(erasing).is_some()
    }

    /// What the file says and what it should say, if those differ.
    fn change_for(&self, erasing: Snapshot) -> Option<(Order, Order)> {
        let former = self.on_disk.lock().clone();
        let mut due = former.clone();
        due.include(erasing, &self.ordered.lock());
        if former.erasing < erasing {
            let new = Span { after: former.erasing, through: erasing };
            let last = self.folder.shard_state.lock().removals.last_undated_deletion_in(new);
            due.last_undated_deletion = last.unwrap_or(former.last_undated_deletion);
        }
        (due != former).then_some((former, due))
    }

    /// Gives notice of an order of which the shard's state knows nothing.
    pub fn raise(&self, erasing: Snapshot) -> Result<()> {
        let (folder, _alone) = (&self.folder, self.writing.lock());
        let Some((former, due)) = self.change_for(erasing) else { return Ok(()) };
        let path = |order: &Order| format!("{}/{PREFIX}{}", folder.path, order.erasing);
        let list = postcard::to_stdvec(&(&due.timeline_ids, due.last_undated_deletion))
            .expect("plain data can be serialized");
        let mut file = Vec::new();
        (0..2).for_each(|_| Framing::new(&path(&due), FORMAT).append(&mut file, 0, &[&list]));
        folder.context.host.replace(&path(&due), &file)?;
        // The new file says all that the former did, so one that stays does no harm.
        if former.erasing < due.erasing {
            let _ = folder.delete(&path(&former));
        }
        *self.on_disk.lock() = due;
        Ok(())
    }
}
