//! Checksummed frames, which can be found again after any damage.
//!
//! ```text
//! length: u32 | checksum of the body: u32 | checksum of the header: u32 | version: u8 | payload
//! ```
//!
//! The header's checksum takes in the file's path and the frame's offset. A frame is thus valid only
//! where it was written: not in a stale block of another file, nor inside a batch whose text
//! imitates one. That makes it safe to search for the next frame after a bad one.

use crc32c::{crc32c, crc32c_append};
use tallyfold_model::{Code, Error, Result};

/// The length and the two checksums.
pub const HEADER_BYTES: usize = 12;
/// What a frame adds to its payload.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 1;

/// The frames of one file.
#[derive(Clone, Copy)]
pub struct Framing {
    salt: u32,
    version: u8,
}

impl Framing {
    /// The frames of a file at this path, in one version of its format.
    pub fn new(path: &str, version: u8) -> Self {
        Self { salt: crc32c(path.as_bytes()), version }
    }

    /// Appends a frame to `out`, whose first byte will lie at `base` in the file.
    pub fn append(self, out: &mut Vec<u8>, base: u64, payload: &[&[u8]]) {
        let start = out.len();
        out.extend([0; HEADER_BYTES]);
        out.push(self.version);
        payload.iter().for_each(|part| out.extend_from_slice(part));
        let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a copy is far smaller than 4 GiB");
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..8].copy_from_slice(&crc32c(body).to_le_bytes());
        let checksum = self.header_checksum(header, base + start as u64);
        header[8..].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The whole size of the frame with which `bytes` start, if its header is sound.
    pub fn size(self, bytes: &[u8], offset: u64) -> Option<usize> {
        let header = bytes.get(..HEADER_BYTES)?;
        let sound = word(header, 2) == self.header_checksum(header, offset);
        sound.then(|| HEADER_BYTES + word(header, 0) as usize)
    }

    /// The payload of the frame with which `bytes` start, or `None` if there is no sound one. A
    /// sound frame of a later version is an error: it is not damage, and must not be written over.
    /// One of an earlier version has been put back since the migration, and counts as damage.
    pub fn payload(self, bytes: &[u8], offset: u64) -> Result<Option<&[u8]>> {
        let body = self.size(bytes, offset).and_then(|size| bytes.get(HEADER_BYTES..size));
        match body.filter(|body| crc32c(body) == word(bytes, 1)) {
            Some([version, payload @ ..]) if *version == self.version => Ok(Some(payload)),
            Some([other, ..]) if *other > self.version => Err(Error::new(
                Code::Unsupported,
                format!(
                    "it is in format {other}, and this version reads only format {}",
                    self.version
                ),
            )),
            _ => Ok(None),
        }
    }

    /// The payload of a frame whose header is sound, whatever has become of its body.
    pub fn unchecked_payload(self, bytes: &[u8], offset: u64) -> Option<&[u8]> {
        bytes.get(OVERHEAD_BYTES..self.size(bytes, offset)?)
    }

    fn header_checksum(self, header: &[u8], offset: u64) -> u32 {
        crc32c_append(crc32c_append(self.salt, &offset.to_le_bytes()), &header[..8])
    }
}

fn word(bytes: &[u8], index: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION: u8 = 2;

    #[test]
    fn a_frame_is_valid_only_where_it_was_written() {
        let mut frame = Vec::new();
        Framing::new("a", VERSION).append(&mut frame, 7, &[b"rows"]);
        assert_eq!(Framing::new("a", VERSION).payload(&frame, 7), Ok(Some(&b"rows"[..])));
        assert_eq!(Framing::new("a", VERSION).payload(&frame, 8), Ok(None));
        assert_eq!(Framing::new("b", VERSION).payload(&frame, 7), Ok(None));
    }

    #[test]
    fn a_later_version_is_refused_but_a_damaged_or_earlier_one_is_only_damage() {
        let (framing, mut frame) = (Framing::new("a", VERSION), Vec::new());
        framing.append(&mut frame, 0, &[]);
        assert_eq!(Framing::new("a", VERSION + 1).payload(&frame, 0), Ok(None));
        frame[HEADER_BYTES] = VERSION + 1;
        assert_eq!(framing.payload(&frame, 0), Ok(None));
        frame[4..8].copy_from_slice(&crc32c(&[VERSION + 1]).to_le_bytes());
        let checksum = framing.header_checksum(&frame, 0);
        frame[8..12].copy_from_slice(&checksum.to_le_bytes());
        assert_eq!(framing.payload(&frame, 0).unwrap_err().code, Code::Unsupported);
    }
}
