//! The bytes on a connection, after the hellos.
//!
//! ```text
//! packet = length:varint  frame...  crc32c:4        one write
//! frame  = (call << 3 | kind):varint  [method:1]  [length:varint  [is_list:1]  body]
//! ```
//!
//! Each checksum continues the one before, so a packet that is lost or repeated is caught as surely
//! as one that is damaged. A small call costs 8 bytes of framing there and 7 back. The length is
//! the body's own; a small one is [compressed](super::header_compression) against earlier ones.
//! So is a longer one that says it is a list, as the commits of a busy tick are.

use std::io::{Error, ErrorKind, Result};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::header_compression::{HeaderCompressor, Kind, MAX_GROWTH_BYTES, USUAL_GUESSES};

/// The most that the frames of one packet may take. It fits one segment of a loopback interface.
pub const MAX_PACKET_BYTES: usize = 59_000;
/// The most that one frame adds to its body.
pub const MAX_FRAME_OVERHEAD_BYTES: usize = 9 + MAX_GROWTH_BYTES;
/// Messages up to this size are never cut.
pub const SMALL_BYTES: usize = 16 << 10;
/// Calls that one side may have open on a connection.
pub const MAX_CALLS: usize = 4096;

/// Names a call until its reply has come, and is then used again, which keeps it short.
pub type CallId = u16;

/// Which way a message goes. Each side numbers its own calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leg {
    Request { method: u8 },
    Reply,
}

impl Leg {
    /// A reply does not name its method, which both ends know.
    fn kind(self, answers: impl FnOnce() -> Option<u8>) -> Kind {
        match self {
            Self::Request { method } => (method, false),
            Self::Reply => (answers().unwrap_or(0), true),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// A message, or a piece of one.
    Piece {
        call: CallId,
        leg: Leg,
        body: Bytes,
        last: bool,
    },
    /// The caller has stopped waiting. It still gets a reply, if only an empty one.
    Cancel(CallId),
    Ping,
    Pong,
    /// Replies to the calls that are open now must not linger.
    Hurry,
}

impl Frame {
    /// `method_of` knows the other side's open calls. `is_list` if the message is made of like records.
    pub fn write(
        &self,
        is_list: bool,
        said: &mut HeaderCompressor,
        method_of: impl FnOnce(CallId) -> Option<u8>,
        out: &mut Vec<u8>,
    ) {
        let mut head = |call: CallId, kind: usize| put_varint(out, usize::from(call) << 3 | kind);
        match *self {
            Self::Piece { call, leg, ref body, last } => {
                head(call, usize::from(leg == Leg::Reply) << 1 | usize::from(!last));
                if let Leg::Request { method } = leg {
                    out.push(method);
                }
                put_varint(out, body.len());
                // Only a message's last piece counts as one, which bounds the work on a transfer.
                let is_list = is_list && last;
                out.extend((body.len() > USUAL_GUESSES).then_some(u8::from(is_list)));
                match guesses(body.len(), is_list) {
                    0 => out.extend_from_slice(body),
                    guesses => said.write(leg.kind(|| method_of(call)), guesses, body, out),
                }
            }
            Self::Cancel(call) => head(call, 4),
            Self::Ping => head(0, 5),
            Self::Pong => head(0, 6),
            Self::Hurry => head(0, 7),
        }
    }

    /// Takes the next frame off the front of a packet. `method_of` knows this side's open calls.
    pub fn read(
        heard: &mut HeaderCompressor,
        method_of: impl FnOnce(CallId) -> Option<u8>,
        packet: &mut Bytes,
    ) -> Result<Self> {
        let head = take_varint(packet)?;
        if head >> 3 >= MAX_CALLS {
            return Err(violation("a call's number is too large"));
        }
        let call = (head >> 3) as CallId;
        let leg = match head & 7 {
            0 | 1 => Leg::Request { method: packet.try_get_u8()? },
            2 | 3 => Leg::Reply,
            4 => return Ok(Self::Cancel(call)),
            5 => return Ok(Self::Ping),
            6 => return Ok(Self::Pong),
            _ => return Ok(Self::Hurry),
        };
        let length = take_varint(packet)?;
        let is_list = length > USUAL_GUESSES && packet.try_get_u8()? != 0;
        let body = match guesses(length, is_list) {
            0 if length <= packet.len() => packet.split_to(length),
            0 => return Err(violation("a frame is longer than its packet")),
            guesses => heard.read(leg.kind(|| method_of(call)), guesses, length, packet)?,
        };
        Ok(Self::Piece { call, leg, body, last: head & 1 == 0 })
    }
}

/// How many of a body's first bytes may be compressed.
fn guesses(length: usize, is_list: bool) -> usize {
    match length {
        ..=MAX_PACKET_BYTES if is_list => length,
        ..=SMALL_BYTES => length.min(USUAL_GUESSES),
        _ => 0,
    }
}

/// The running checksum of one direction of a connection.
#[derive(Default)]
pub struct Packets {
    checksum: u32,
}

impl Packets {
    pub fn seal(&mut self, frames: &[u8]) -> Vec<u8> {
        let mut packet = Vec::with_capacity(frames.len() + 7);
        put_varint(&mut packet, frames.len());
        packet.extend_from_slice(frames);
        self.checksum = crc32c::crc32c_append(self.checksum, frames);
        packet.extend_from_slice(&self.checksum.to_le_bytes());
        packet
    }

    /// The frames of the next packet.
    pub async fn read(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> Result<Bytes> {
        let mut digits = vec![stream.read_u8().await?];
        while digits.len() < 3 && digits[digits.len() - 1] >= 0x80 {
            digits.push(stream.read_u8().await?);
        }
        let length = take_varint(&mut digits.as_slice())?;
        if !(1..=MAX_PACKET_BYTES).contains(&length) {
            return Err(violation("a packet has an impossible length"));
        }
        let mut packet = vec![0; length + 4];
        stream.read_exact(&mut packet).await?;
        self.checksum = crc32c::crc32c_append(self.checksum, &packet[..length]);
        if packet[length..] != self.checksum.to_le_bytes() {
            return Err(violation("a packet fails its checksum"));
        }
        Ok(Bytes::from(packet).slice(..length))
    }
}

/// The other side has sent what no node would. The connection ends; the node goes on.
pub fn violation(what: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidData, what.into())
}

fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn take_varint(bytes: &mut impl Buf) -> Result<usize> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let digit = bytes.try_get_u8()?;
        number |= usize::from(digit & 0x7f) << shift;
        if digit < 0x80 {
            return Ok(number);
        }
    }
    Err(violation("a number is too long"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[tokio::test]
    async fn no_flipped_bit_is_believed() {
        let packet = Packets::default().seal(b"some frames");
        assert_eq!(Packets::default().read(&mut &packet[..]).await.unwrap(), &b"some frames"[..]);
        for bit in 0..packet.len() * 8 {
            let mut damaged = packet.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Packets::default().read(&mut &damaged[..]).await.is_err(), "bit {bit}");
        }
    }

    #[tokio::test]
    async fn a_repeated_packet_is_not_believed() {
        let twice = Packets::default().seal(b"some frames").repeat(2);
        let (mut packets, mut stream) = (Packets::default(), &twice[..]);
        assert!(packets.read(&mut stream).await.is_ok());
        assert!(packets.read(&mut stream).await.is_err());
    }

    #[test]
    fn a_long_list_is_compressed_to_its_end() {
        let record =
            |serial: u16| [&serial.to_le_bytes()[..], b"and the usual rest of a record"].concat();
        let body = Bytes::from_iter((0..1500).flat_map(record));
        let frame = Frame::Piece { call: 0, leg: Leg::Reply, body, last: true };
        let size = |is_list| {
            let mut bytes = Vec::new();
            frame.write(is_list, &mut HeaderCompressor::default(), |_| None, &mut bytes);
            let (size, mut packet) = (bytes.len(), Bytes::from(bytes));
            let read = Frame::read(&mut HeaderCompressor::default(), |_| None, &mut packet);
            assert!(read.unwrap() == frame && packet.is_empty());
            size
        };
        assert!(size(true) < 6000 && size(false) > 48_000, "{}", size(true));
    }

    proptest! {
        #[test]
        fn whatever_is_read_survives_a_round_trip(noise: Vec<u8>, is_list: bool) {
            let mut packet = Bytes::from(noise);
            let [mut first, mut said, mut heard] = [(); 3].map(|()| HeaderCompressor::default());
            while let Ok(frame) = Frame::read(&mut first, |_| None, &mut packet) {
                let mut bytes = Vec::new();
                frame.write(is_list, &mut said, |_| None, &mut bytes);
                let read = Frame::read(&mut heard, |_| None, &mut bytes.into());
                prop_assert_eq!(read.unwrap(), frame);
            }
        }
    }
}
