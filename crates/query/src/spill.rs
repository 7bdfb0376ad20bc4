//! Files for what does not fit in memory. Nothing in them outlives its process, so they have no
//! format to keep.

use std::sync::Arc;

use tallyfold_host::{File, Host};
use tallyfold_model::Result;

pub const FOLDER: &str = "spill";

/// The file has no name, so its space comes back when it is closed, even by a crash.
pub fn create(host: &Host) -> Result<Arc<dyn File>> {
    let path = format!("{FOLDER}/{:016x}", host.random());
    let file = host.create(&path)?;
    host.remove(&path)?;
    Ok(file)
}
