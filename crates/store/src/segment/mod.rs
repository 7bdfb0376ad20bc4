//! A segment: every committed batch of one span of snapshots, in a file that never changes.
//!
//! ```text
//! file:   index | unit | unit | ... | key index | index again | size of an index: u32
//! index:  outline | directory of the units | list of the batches
//! unit:   head | body | head again        (a block of tiles)
//!         copy | copy | ...               (batches that do not make a block)
//! ```
//!
//! A node keeps only the outline in memory, and reads only that when it starts. A scan reads the
//! directory, and the list only if it wants some batches of a unit and not others. Indexes and heads
//! are there twice, so one flaw costs at most a tile, or a block if it is in the series dictionary.
//! The key index and the stored totals can be recomputed, and a flaw in them costs only time.
//!
//! A file is opened for each use, so a node needs no descriptor for each segment and notices one
//! that has gone. A mended segment has the name and the batches of the one that it replaces.

mod index;
mod key_index;
mod layout;
mod open;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use parking_lot::Mutex;
use tallyfold_host::{File, Host};
use tallyfold_model::{Floor, Result, Snapshot, Span};

pub use self::{
    index::{Contents, Outline, Unit, UnitHash, encloses},
    layout::units,
    open::{OpenSegment, UnitReader, WatchedUnit},
    writer::{CodedUnit, SegmentWriter},
};

use crate::{
    batch::{Batch, Position},
    parity::Page,
};

pub const SUFFIX: &str = ".segment";

/// What is known of a segment without reading it.
pub struct Segment {
    pub path: String,
    pub outline: Outline,
    /// The last count of its batches for which its list had to be read.
    counted: Mutex<Option<(Snapshot, Floor, u64)>>,
    /// Its file, once it is about to be replaced, for the scans that began before.
    kept_open: OnceLock<Arc<dyn File>>,
    /// Whether its rows have been [audited](crate::Audit) in this life.
    pub is_audited: AtomicBool,
    /// The units that have been [proven](crate::proof) in this life.
    pub proven_units: Mutex<BTreeSet<usize>>,
    /// Without a seal: the units whose part of the index has been [proven](crate::index_proof) in this
    /// life, and whether all of the index has.
    pub units_with_proven_index: Mutex<BTreeSet<usize>>,
    pub is_index_proven: AtomicBool,
    /// With a seal: whether its key index has been compared with that in this life.
    pub is_key_index_hashed: AtomicBool,
    /// The batches that their proof has shown to be trimmed, which format 3 did not list.
    pub trimmed: Mutex<BTreeSet<Position>>,
    /// The batches that were found to be wrong, although their checksums hold.
    pub refuted: Mutex<Vec<Batch>>,
    /// The seqs and saved rows that an audit has learnt of its batches of format 3.
    pub learnt_seqs: Mutex<BTreeMap<Position, (u64, u32)>>,
    /// The pages that its parity could not mend at the last try, until they are sought elsewhere.
    pub bad_pages: Mutex<Vec<Page>>,
}

impl Segment {
    pub fn new(path: String, outline: Outline) -> Self {
        Self {
            path,
            outline,
            counted: Default::default(),
            kept_open: Default::default(),
            is_audited: Default::default(),
            proven_units: Default::default(),
            units_with_proven_index: Default::default(),
            is_index_proven: Default::default(),
            is_key_index_hashed: Default::default(),
            trimmed: Default::default(),
            refuted: Default::default(),
            bad_pages: Default::default(),
            learnt_seqs: Default::default(),
        }
    }

    pub fn path(folder: &str, span: Span) -> String {
        format!("{folder}/{}-{}{SUFFIX}", span.after, span.through)
    }

    /// The span that the name of a file says.
    pub fn span_of(path: &str) -> Option<Span> {
        let (after, through) = path.rsplit_once('/')?.1.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Span {
            after: Snapshot(after.parse().ok()?),
            through: Snapshot(through.parse().ok()?),
        })
    }

    pub fn span(&self) -> Span {
        self.outline.span
    }

    /// How many of its batches are committed by a snapshot and have not expired, if that is known
    /// without reading its list.
    pub fn known_count(&self, through: Snapshot, floor: Floor) -> Option<u64> {
        let Outline { last_snapshot, first_expiry, batches, .. } = self.outline;
        if last_snapshot <= through && floor <= first_expiry {
            return Some(batches);
        }
        let (counted_through, counted_floor, count) = (*self.counted.lock())?;
        (counted_through == through.min(last_snapshot) && counted_floor == floor).then_some(count)
    }

    /// Counts those batches in its list, and remembers the result.
    pub fn count(&self, contents: &Contents, through: Snapshot, floor: Floor) -> u64 {
        let batches = contents.listing.batches.iter();
        let counted = batches.filter(|it| it.id.snapshot <= through && !floor.is_above(it.times));
        let count = counted.count() as u64;
        *self.counted.lock() = Some((through.min(self.outline.last_snapshot), floor, count));
        count
    }

    /// Lets those who hold this read it even after its file has been removed or replaced.
    pub fn keep_open(&self, host: &Host) {
        if let Ok(Some(open)) = self.open(host) {
            self.kept_open.get_or_init(|| open.file().clone());
        }
    }

    /// Its file, unless that is gone, has lost both outlines, or is another than it was.
    pub fn open(&self, host: &Host) -> Result<Option<OpenSegment>> {
        let is_ours = |open: &OpenSegment| open.outline.fingerprint() == self.outline.fingerprint();
        match (OpenSegment::open(host, &self.path)?.filter(is_ours), self.kept_open.get()) {
            (None, Some(file)) => OpenSegment::of(file.clone(), &self.path),
            (open, _) => Ok(open),
        }
    }
}
