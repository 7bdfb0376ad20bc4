//! Scans a block, doing each piece of work at the coarsest level that it allows.
//!
//! A [`Condition`] on a series' attributes is decided once for each series, and one on time once for
//! each tick. What passes is a [`Tile`]: runs of rows that have not been decoded yet. Its reader takes
//! it as [`Entries`], which stand for whole runs and have stored totals, or as [`Slice`]s of rows.
//! An [`Expression`] over a column with few values is computed once for each value, and one of several
//! columns [from its parts](composite). A tile is [cut](stretch) where those that depend on time change.

mod affine;
mod best;
mod buckets;
mod cells;
mod composite;
mod condition;
mod entries;
mod expression;
mod mask;
mod passing;
mod patch;
mod runs;
mod series_values;
mod slice;
mod stretch;
mod tile;

pub use best::Best;
pub use buckets::Buckets;
pub use condition::Condition;
pub use entries::Entries;
pub use expression::{Codes, Evaluated, Expression};
pub use patch::{Patch, Patched};
pub use slice::Slice;
pub use tile::Tile;
