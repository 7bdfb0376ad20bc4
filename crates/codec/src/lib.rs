//! Compact bytes for numbers and Arrow columns.
//!
//! A [`Writer`] appends values and a [`Reader`] takes them back in the same order. The bytes do not
//! describe themselves: both sides know the types and counts already, so a column of one small
//! number costs two bytes. A reader trusts nothing. Whatever it is given, it returns a value or a
//! `Corrupt` error, and it never makes a column larger than its limit.
//!
//! A [`Block`] stores many batches as a matrix of series by ticks, and a scan reads it as [`Tile`]s.
//! A [`BlockGuide`] finds single rows in it.
//!
//! A [`SeriesDictionary`] numbers the things that rows report on, and a [`DeltaStream`] codes a batch
//! against those that its reader has seen, for sending.
//!
//! This crate must not know about disks, sockets or what the numbers mean.

mod batch_rows;
mod bins;
mod block;
mod coded;
mod column;
mod delta;
mod digest;
mod floats;
mod groups;
mod ints;
mod ipc;
mod key_page;
mod lazy;
mod packing;
mod points;
mod prefetch;
mod rows;
mod scalars;
mod scan;
mod series;
mod survey;
mod text;
mod uniform;
mod unpacked;
mod words;

pub use batch_rows::BatchRows;
pub use block::{
    BatchMetadata, Batches, Block, BlockReader, Damage, Layout, Level, MOST_BLOCK_ROWS, Storage,
    Total, Totals, hash_of_integer, hash_of_text,
};
pub use coded::{coded_decimals, coded_text, integers_of, spelled_out, words_and_codes};
pub use delta::{Decoded, DeltaStream, NumberedRows};
pub use digest::digest;
pub use key_page::PlacedKey;
pub use points::{BlockGuide, CopyPoints, IntegerSet, KeptCopy, Point, PointReader, Value};
pub use prefetch::{PREFETCH_ROWS, prefetch};
pub use rows::without_null_columns;
pub use scalars::{Reader, Writer};
pub use scan::{
    Best, Buckets, Codes, Condition, Entries, Evaluated, Expression, Patch, Patched, Slice, Tile,
};
pub use series::{LabelSearch, Labels, PageName, PagedDictionary, SeriesDictionary};
pub use survey::{changes, common_start, falls, position_of};
pub use uniform::is_uniform;

/// No column takes more memory than this once it is decoded.
pub const LARGEST_COLUMN_BYTES: usize = 1 << 30;

/// For whatever a library finds wrong with bytes that we hand it.
fn corrupt(error: impl std::fmt::Display) -> tallyfold_model::Error {
    tallyfold_model::Error::corrupt(format!("a column does not decode: {error}"))
}

/// For whatever Arrow finds wrong with a column that we are asked to write.
fn unwritable(error: arrow::error::ArrowError) -> tallyfold_model::Error {
    let message = format!("a column cannot be encoded: {error}");
    tallyfold_model::Error::new(tallyfold_model::Code::Unsupported, message)
}
