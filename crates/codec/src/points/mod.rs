//! Point reads: single rows of a block or of a copy, at a cost that does not grow with the others.
//!
//! A tile is coded for scans, and to find one row in it is to decode something of every series. A
//! [`BlockGuide`] is what remains of having done that once. It takes a few bytes for each series and tile, and
//! says in which small page of the file each measure lies. It has the checksums of those pages, taken from
//! bytes that had passed their own, so a point read is verified like any other.

mod copy;
mod guide;
mod integer_set;
mod row_times;
mod series_rows;
mod value;

pub use copy::{CopyPoints, KeptCopy};
pub use guide::{BlockGuide, Point, PointReader};
pub use integer_set::IntegerSet;
pub use value::Value;
