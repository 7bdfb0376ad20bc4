//! Small files that a process leaves for the next, which can do without them. Both calls wait for the disk.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

use crate::Host;

/// Replaces a note, durably.
pub fn save(host: &Host, path: &str, value: &impl Serialize) -> io::Result<()> {
    let encoded = postcard::to_stdvec(value).map_err(io::Error::other)?;
    host.replace(path, &[&crc32c::crc32c(&encoded).to_le_bytes(), &encoded[..]].concat())
}

/// `None` if it is missing, damaged or of another form.
pub fn load<T: DeserializeOwned>(host: &Host, path: &str) -> Option<T> {
    let bytes = host.read(path).ok()?;
    let (checksum, encoded) = bytes.split_first_chunk()?;
    (crc32c::crc32c(encoded).to_le_bytes() == *checksum)
        .then(|| postcard::from_bytes(encoded).ok())?
}
