//! The marker that says which format a store is in, so that an earlier version refuses to open it.
//!
//! Version 0.1 knows of no marker, and would take this version's segments for damaged and delete
//! them. It does refuse a log that has a sound frame of another version. So the marker is such a
//! frame, and lies where that version looks for logs: in the folder of a shard that cannot exist.
//!
//! A marker that is rotten or unreadable says nothing, and must not keep a node from starting. So a
//! later format must also leave an empty file `format-N` beside it, whose name alone is refused.

use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Result};

use crate::frame::Framing;

/// Raise this when the last version could do harm to a folder that this one has written. See above.
const FORMAT: u8 = 4;
/// A store with this marker is read as it is.
const FORMER_FORMAT: u8 = 3;
/// The generations of real shards begin at 1.
pub const MARKER_GENERATION: u64 = 0;
const FOLDER: &str = "shards/4294967295-0-0";
const MARKER: &str = "shards/4294967295-0-0/format.log";

/// Fails if a later version has marked the store.
pub fn check(host: &Host) -> Result<()> {
    let mut names = host.list(FOLDER)?.into_iter();
    if let Some(later) = names.find_map(|it| it.strip_prefix("format-")?.parse::<u8>().ok()) {
        let message = format!("the store has format {later}; I know {FORMAT}");
        return Err(Error::new(Code::Unsupported, message));
    }
    let file = host.read(MARKER).unwrap_or_default();
    let read = |format| Framing::new(MARKER, format).payload(&file, 0).map(drop);
    read(FORMER_FORMAT).or_else(|_| read(FORMAT)).map_err(|error| error.at(MARKER))
}

/// Marks the store durably. Each start does, since a marker that can be read may not be synced yet.
pub fn mark(host: &Host) -> Result<()> {
    let mut frame = Vec::new();
    Framing::new(MARKER, FORMAT).append(&mut frame, 0, &[]);
    Ok(host.replace(MARKER, &frame)?)
}
