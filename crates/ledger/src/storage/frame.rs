//! A value on disk: its length, a checksum of the length, a checksum of the body, and the body,
//! which is a format number and then postcard. The length has a checksum of its own so that a
//! reader can find the next frame after a damaged one.

use std::io::ErrorKind;

use bytes::Bytes;
use crc32c::crc32c;
use serde::{Serialize, de::DeserializeOwned};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Result};

/// The earlier formats have fewer kinds of command, and their checkpoints are laid out otherwise.
const FORMAT: u8 = 4;
/// See [`super::format3`].
pub(super) const FORMAT_3: u8 = 3;
/// That of version 0.1.
pub(super) const LEGACY_FORMAT: u8 = 2;
const HEADER_BYTES: usize = 12;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the ledger's types all have a known length")
}

pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("the ledger's types all have a known length")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Error::corrupt(format!("a ledger record cannot be read: {error}")))
}

pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = encode(&(FORMAT, value));
    let length = u32::try_from(body.len()).expect("a frame is under 4 GiB").to_le_bytes();
    [&length[..], &crc32c(&length).to_le_bytes(), &crc32c(&body).to_le_bytes(), &body].concat()
}

/// The value in a frame whose checksum is true. If it cannot be read, another version wrote it.
pub(super) fn value<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(unknown_layout()),
    }
}

pub(super) fn unknown_layout() -> Error {
    Error::new(Code::Unsupported, "the ledger on disk is laid out in a way that I do not know")
}

/// The value of every frame that is whole. Fails only on what another version wrote.
pub(super) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>> {
    bodies(bytes)?.into_iter().map(|(_, body)| value(body)).collect()
}

/// The format and the encoded value of every frame that is whole.
pub(super) fn bodies(mut bytes: &[u8]) -> Result<Vec<(u8, &[u8])>> {
    let mut bodies = Vec::new();
    while !bytes.is_empty() {
        match first_body(bytes) {
            Some(body @ [format @ LEGACY_FORMAT..=FORMAT, value @ ..]) => {
                bodies.push((*format, value));
                bytes = &bytes[HEADER_BYTES + body.len()..];
            }
            Some([format, ..]) => {
                let message = format!("the ledger on disk has format {format}; I know {FORMAT}");
                return Err(Error::new(Code::Unsupported, message));
            }
            _ => bytes = &bytes[1..],
        }
    }
    Ok(bodies)
}

fn first_body(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (length_sum, rest) = rest.split_first_chunk()?;
    let (body_sum, rest) = rest.split_first_chunk()?;
    let length =
        (crc32c(length).to_le_bytes() == *length_sum).then(|| u32::from_le_bytes(*length))?;
    rest.get(..length as usize).filter(|body| crc32c(body).to_le_bytes() == *body_sum)
}

/// The value in a file of one frame, unless the file is missing or damaged.
pub(crate) fn load<T: DeserializeOwned>(host: &Host, path: &str) -> Result<Option<T>> {
    Ok(unseal(&read(host, path)?)?.pop())
}

/// All of a file, or nothing if it is missing.
pub(super) fn read(host: &Host, path: &str) -> Result<Bytes> {
    match host.read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Bytes::new()),
        bytes => Ok(bytes?),
    }
}
