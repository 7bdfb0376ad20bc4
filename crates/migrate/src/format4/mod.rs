//! What commit febcaf38 stored, and how each part of it becomes today's.
//!
//! The ledger of that release also read the frames, commands, records and manifests of formats 2 and 3,
//! which are laid out alike. Only their checkpoints have modules of their own.

mod catalog;
mod command;
mod entry;
mod homes;
pub mod index;
mod layout;
pub mod manifest;
pub mod removals;
mod state;
mod step;
pub mod store;
mod timeline;
mod zone_map;

use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use tallyfold_ledger::storage::frame::{self, Salt};
use tallyfold_model::TableId;

pub use self::{
    catalog::{Catalog, PlainView, Table, TableSpec},
    command::{Command, EVERYTHING, NOTHING},
    entry::Entry,
    homes::Homes,
    layout::Layout,
    state::State,
    timeline::Timeline,
    zone_map::{KeySet, Loss, ShardStatus, ZoneMap},
};

/// The numbers that the ledger's frames have had in earlier releases.
pub const FORMATS: RangeInclusive<u8> = 2..=4;
/// A table's tombstones were kept like the batches of a table whose id has this bit too.
const TOMBSTONES_BIT: u32 = 1 << 30;

/// The table whose tombstones were kept under an id, if it is such a one.
pub fn owner_of_tombstones(id: TableId) -> Option<TableId> {
    (id.0 & TOMBSTONES_BIT != 0).then_some(TableId(id.0 & !TOMBSTONES_BIT))
}

/// Whether an earlier release has written a file of one frame, unless that is damaged.
pub fn is_old_file(file: &[u8]) -> Option<bool> {
    frame::first_frame(file, Salt::default()).map(|(format, _)| FORMATS.contains(&format))
}

/// The value in such a file, unless it is damaged or of another release.
pub fn first_value<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    let (format, body) = frame::first_frame(file, Salt::default())?;
    frame::value(body).ok().filter(|_| FORMATS.contains(&format))
}
