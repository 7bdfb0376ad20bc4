//! A segment: every committed batch of one span of snapshots, in a file that never changes.
//!
//! ```text
//! file:   index | unit | unit | ... | key index | index again | size of an index: u32
//! index:  metadata | directory of the units | list of the batches
//! unit:   head | body | head again        (a block of tiles)
//!         copy | copy | ...               (batches that do not make a block)
//! ```
//!
//! A node keeps only the metadata in memory, and reads only that when it starts. A scan reads the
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

pub use self::{
    index::{Contents, SUFFIX, SegmentMetadata, Unit, UnitHash, encloses},
    layout::units,
    open::{OpenSegment, UnitReader, WatchedUnit},
    writer::{CodedUnit, SegmentWriter},
};
