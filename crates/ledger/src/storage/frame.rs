//! A value on disk: its length, a checksum of the length, a checksum of the body, and the body,
//! which is a format number and then the [encoded](encoding) value. The length has a checksum of its own so that a
//! reader can find the next frame after a damaged one.
//!
//! That search passes over bytes that clients chose, which may look like a frame. So in a file of many
//! frames the checksums are mixed with a [`Salt`] that no client knows, and a file of one is not searched.

use std::{io::ErrorKind, ops::RangeInclusive};

use bytes::Bytes;
use crc32c::crc32c;
use serde::{Serialize, de::DeserializeOwned};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Result, encoding};

/// Only the crate `migrate` reads the earlier ones.
pub const FORMAT: u8 = 5;
const HEADER_BYTES: usize = 12;

/// A random number for each file of the log.
#[derive(Clone, Copy, Default)]
pub struct Salt(pub u64);

impl Salt {
    fn length_sum(self, length: &[u8; 4]) -> [u8; 4] {
        (crc32c(length) ^ self.0 as u32).to_le_bytes()
    }

    fn body_sum(self, body: &[u8]) -> [u8; 4] {
        (crc32c(body) ^ (self.0 >> 32) as u32).to_le_bytes()
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encoding::encode(value).expect("the ledger's types are plain data")
}

pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    encoding::encoded_bytes(value).expect("the ledger's types are plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let unreadable =
        |it: Error| Error::corrupt(format!("a ledger record cannot be read: {}", it.message));
    Ok(encoding::take(bytes).map_err(unreadable)?.0)
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    seal_salted(value, Salt::default())
}

pub(super) fn seal_salted(value: &impl Serialize, salt: Salt) -> Vec<u8> {
    let body = [vec![FORMAT], encode(value)].concat();
    let length = u32::try_from(body.len()).expect("a frame is under 4 GiB").to_le_bytes();
    [&length[..], &salt.length_sum(&length), &salt.body_sum(&body), &body].concat()
}

/// The value in a frame whose checksum is true. If it cannot be read, another version wrote it.
pub fn value<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    match encoding::take(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(unknown_layout()),
    }
}

fn unknown_layout() -> Error {
    Error::new(Code::Unsupported, "the ledger on disk is laid out in a way that I do not know")
}

/// The value of every frame that is whole. Fails only on what another version wrote.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8], salt: Salt) -> Result<Vec<T>> {
    unseal_formats(bytes, salt, FORMAT..=FORMAT)
}

/// The same for a reader of some other formats.
pub fn unseal_formats<T: DeserializeOwned>(
    mut bytes: &[u8],
    salt: Salt,
    formats: RangeInclusive<u8>,
) -> Result<Vec<T>> {
    let mut values = Vec::new();
    let mut is_past_damage = false;
    while !bytes.is_empty() {
        match first_frame(bytes, salt).map(|frame| value(body_in(frame, &formats)?)) {
            Some(Ok(value)) => values.push(value),
            Some(Err(error)) if !is_past_damage => return Err(error),
            _ => is_past_damage = true,
        }
        let step = first_length(bytes, salt).map_or(1, |length| HEADER_BYTES + length);
        bytes = bytes.get(step..).unwrap_or_default();
    }
    Ok(values)
}

/// The format and the encoded value of the frame at the very start, if that is whole.
pub fn first_frame(bytes: &[u8], salt: Salt) -> Option<(u8, &[u8])> {
    let body = bytes.get(HEADER_BYTES..)?.get(..first_length(bytes, salt)?)?;
    let (format, value) = body.split_first()?;
    (bytes[HEADER_BYTES - 4..HEADER_BYTES] == salt.body_sum(body)).then_some((*format, value))
}

/// That value, which must be of today's format.
pub(super) fn first_body(bytes: &[u8], salt: Salt) -> Result<Option<&[u8]>> {
    first_frame(bytes, salt).map(|frame| body_in(frame, &(FORMAT..=FORMAT))).transpose()
}

fn body_in<'a>((format, body): (u8, &'a [u8]), known: &RangeInclusive<u8>) -> Result<&'a [u8]> {
    if !known.contains(&format) {
        let message = format!("the ledger on disk has format {format}; I know {}", known.end());
        return Err(Error::new(Code::Unsupported, message));
    }
    Ok(body)
}

fn first_length(bytes: &[u8], salt: Salt) -> Option<usize> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.starts_with(&salt.length_sum(length)).then(|| u32::from_le_bytes(*length) as usize)
}

/// The value in a file of one frame, unless the file is missing or damaged.
pub(crate) fn load<T: DeserializeOwned>(host: &Host, path: &str) -> Result<Option<T>> {
    first_value(&read(host, path)?)
}

/// The value in the frame at the very start, if that is whole.
pub fn first_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<T>> {
    first_body(bytes, Salt::default())?.map(value).transpose()
}

/// The value of a frame whatever its checksums say, for a caller that can verify it otherwise.
pub(crate) fn unchecked_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode(bytes.get(HEADER_BYTES + size_of_val(&FORMAT)..).unwrap_or_default())
}

/// All of a file, or nothing if it is missing.
pub fn read(host: &Host, path: &str) -> Result<Bytes> {
    match host.read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Bytes::new()),
        bytes => Ok(bytes?),
    }
}
