//! A block: many batches of rows, stored as a matrix of series by ticks.
//!
//! Metered data reports on the same things, time after time. A *series* is one such thing: a tuple
//! of the columns that repeat together, such as a meter with its feeder and its tariff. A *tick* is
//! the rows of one batch that have one time. The writer takes both from the table's key, or else finds
//! them in the data. It so gives each column a [`Level`]: it is stored once for the block, for each series,
//! for each tick or for each row.
//!
//! ```text
//!                     tile: late | tile: 09:00 to 10:00 | tile: 10:00 to 11:00
//!  series dictionary    ticks →
//!  (17, f3, solar)      310  295 | 301  288   ·   340 … | 322  330 …  → count, Σx, Σx², min, max
//!  (42, f3, night)       12    · |  15   11   19   14 … |  13   18 …  → count, Σx, Σx², min, max
//!                                   ↓    ↓    ↓    ↓
//!                                  count, Σx, Σx², min, max
//! ```
//!
//! The ticks are cut into *tiles* at whole hours or days. Within a tile the rows are sorted by series
//! and then by tick, so each series is one run of narrow integers. A tile also stores the totals of
//! each series and of each tick, which answer most aggregates without a look at the rows.
//!
//! The batches of a topic have few of the series each, in no order, and each row has its own time.
//! Each batch is then one tick, and the matrix is sparse.
//!
//! A table without series, such as a web log, is the case of one series: its ticks are its batches,
//! and its rows stay in the order in which they came.
//!
//! The bytes of a block are a head, and a body of parts that are read and checksummed one by one.

mod batches;
mod codes;
mod head;
mod layout;
mod offsets;
mod order;
mod presence;
mod reader;
mod restore;
mod runs;
mod series;
mod shuffle;
mod ticks;
mod totals;
mod verification;
mod write;

pub use batches::{BatchMetadata, Batches};
pub use head::Level;
pub use layout::Layout;
pub use reader::{BlockReader, Damage, Storage};
pub use totals::{Total, Totals};
pub use write::{Block, hash_of_integer, hash_of_text};

pub(crate) use head::{Axis, Zone};
pub(crate) use offsets::Offsets;
pub(crate) use presence::Presence;
pub(crate) use reader::TileReader;
pub(crate) use runs::PackedRuns;
pub(crate) use totals::{FEWEST_ROWS_FOR_SUMS, SUMMABLE_BITS};
pub(crate) use write::starts_of;

/// No block has more rows than this, so a sum of 42-bit values over any of its rows fits 63 bits.
pub const MOST_BLOCK_ROWS: usize = 1 << 21;
/// A block stores a repeated text once. A slice spells out at most about this much of such texts.
const SLICE_TEXT_BYTES: usize = 16 << 20;
/// Texts up to this length fit that budget in a slice of 65,536 rows, so a block does not list them.
const SHORT_TEXT_BYTES: usize = SLICE_TEXT_BYTES >> 16;
