//! The bytes on a connection, after the hellos.
//!
//! ```text
//! packet = length:varint  frames  tail...  crc32c:4        one write
//! ```
//!
//! The frames are [compressed](super::header_compression) together, and the tails of their bodies follow
//! in the same order. Each checksum continues the one before, so a packet that is lost or repeated is
//! caught as surely as one that is damaged.

use std::io::{Error, ErrorKind, Result};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{
    arithmetic::{Coder, Decoder, Encoder},
    header_compression::{Head, HeaderCompressor},
};

/// The most that the frames of one packet may take. It fits one segment of a loopback interface.
pub const MAX_PACKET_BYTES: usize = 59_000;
/// The most that one frame adds to its body, if all of it defies the odds.
pub const MAX_FRAME_OVERHEAD_BYTES: usize = 256;
/// What a frame counts as besides its body, however little it takes on the wire.
const PLAIN_HEAD_BYTES: usize = 8;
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
    /// A reply has the `method` of its call.
    fn head(&self, method: u8, is_list: bool) -> Head {
        let signal = |tag, call| Head { tag, call, ..Head::default() };
        match *self {
            Self::Piece { call, leg, ref body, last } => Head {
                tag: u8::from(leg == Leg::Reply) << 1 | u8::from(!last),
                method: if let Leg::Request { method } = leg { method } else { method },
                call,
                length: body.len() as u16,
                // Only a message's last piece counts as one, which bounds the work on a transfer.
                is_list: is_list && last,
            },
            Self::Cancel(call) => signal(4, call),
            Self::Ping => signal(5, 0),
            Self::Pong => signal(6, 0),
            Self::Hurry => signal(7, 0),
        }
    }

    fn of(Head { tag, method, call, .. }: Head, body: Bytes) -> Self {
        let leg = match tag {
            0 | 1 => Leg::Request { method },
            2 | 3 => Leg::Reply,
            4 => return Self::Cancel(call),
            5 => return Self::Ping,
            6 => return Self::Pong,
            _ => return Self::Hurry,
        };
        Self::Piece { call, leg, body, last: tag & 1 == 0 }
    }

    /// All those of a packet.
    pub fn read_all(heard: &mut HeaderCompressor, mut packet: Bytes) -> Result<Vec<Self>> {
        let (mut decoder, mut begun, mut plain_bytes) = (Decoder::new(&packet), Vec::new(), 0);
        while begun.is_empty() || !heard.code_end(&mut decoder, false) {
            let (head, start) = heard.code(&mut decoder, Head::default(), &[]);
            plain_bytes += PLAIN_HEAD_BYTES + usize::from(head.length);
            if plain_bytes > MAX_PACKET_BYTES || usize::from(head.call) >= MAX_CALLS {
                return Err(violation(
                    "a packet unpacks to too much, or a call's number is too large",
                ));
            }
            begun.push((head, start));
        }
        let coded_bytes = decoder.finish();
        let mut take = |bytes: usize| match bytes <= packet.len() {
            true => Ok(packet.split_to(bytes)),
            false => Err(violation("a frame is longer than its packet")),
        };
        take(coded_bytes)?;
        let join = |(head, start): (Head, Vec<u8>)| {
            let body = match take(usize::from(head.length) - start.len())? {
                tail if start.is_empty() => tail,
                tail if tail.is_empty() => start.into(),
                tail => [&start[..], &tail].concat().into(),
            };
            Ok(Self::of(head, body))
        };
        begun.into_iter().map(join).collect()
    }
}

/// The frames of one packet, while they are written.
pub struct FrameWriter<'a> {
    said: &'a mut HeaderCompressor,
    encoder: Encoder,
    tails: Vec<Bytes>,
    tail_bytes: usize,
    /// What they would take without compression.
    plain_bytes: usize,
}

impl<'a> FrameWriter<'a> {
    pub fn new(said: &'a mut HeaderCompressor) -> Self {
        Self { said, encoder: Encoder::new(), tails: Vec::new(), tail_bytes: 0, plain_bytes: 0 }
    }

    pub fn wire_bytes(&self) -> usize {
        self.encoder.filled_bytes() + self.tail_bytes
    }

    /// How full the packet is. Its limit holds with and without compression.
    pub fn used_bytes(&self) -> usize {
        self.wire_bytes().max(self.plain_bytes)
    }

    /// A reply is given the `method` of its call. `is_list` if the message is made of like records.
    pub fn add(&mut self, frame: &Frame, method: u8, is_list: bool) {
        let body = if let Frame::Piece { body, .. } = frame { body } else { &Bytes::new() };
        let head = frame.head(method, is_list);
        if self.plain_bytes > 0 {
            self.said.code_end(&mut self.encoder, false);
        }
        let tail = body.slice(self.said.code(&mut self.encoder, head, body).1.len()..);
        self.tail_bytes += tail.len();
        self.tails.extend((!tail.is_empty()).then_some(tail));
        self.plain_bytes += PLAIN_HEAD_BYTES + body.len();
    }

    /// It is empty if no frame was added.
    pub fn finish(mut self) -> Vec<u8> {
        if self.plain_bytes > 0 {
            self.said.code_end(&mut self.encoder, true);
        }
        let mut bytes = self.encoder.finish();
        bytes.reserve_exact(self.tail_bytes);
        self.tails.iter().for_each(|tail| bytes.extend_from_slice(tail));
        bytes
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

pub fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn take_varint(bytes: &mut impl Buf) -> Result<usize> {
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
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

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

    fn request(call: usize, body: Vec<u8>) -> Frame {
        let call = (call % MAX_CALLS) as CallId;
        Frame::Piece { call, leg: Leg::Request { method: 1 }, body: body.into(), last: true }
    }

    /// Sends some packets over one connection, and says what each took.
    fn send<'a>(packets: impl Iterator<Item = &'a [Frame]>, is_list: bool) -> Vec<usize> {
        let (mut said, mut heard) = (HeaderCompressor::default(), HeaderCompressor::default());
        let pass = |frames: &[Frame]| {
            let mut writer = FrameWriter::new(&mut said);
            frames.iter().for_each(|frame| writer.add(frame, 7, is_list));
            let most_bytes = writer.plain_bytes + frames.len() * MAX_FRAME_OVERHEAD_BYTES / 2;
            let packet = Bytes::from(writer.finish());
            assert!(packet.len() <= most_bytes);
            assert_eq!(Frame::read_all(&mut heard, packet.clone()).unwrap(), frames);
            packet.len()
        };
        packets.map(pass).collect()
    }

    #[test]
    fn a_long_list_is_compressed_to_its_end() {
        let record =
            |serial: u16| [&serial.to_le_bytes()[..], b"and the usual rest of a record"].concat();
        let frames = [request(0, (0..1500).flat_map(record).collect())];
        let size = |is_list| send(frames.chunks(1), is_list)[0];
        assert!(size(true) < 6000 && size(false) > 48_000, "{}", size(true));
    }

    #[test]
    fn a_message_costs_little_more_than_its_news() {
        let mut chance = SmallRng::seed_from_u64(1);
        let message = |serial: u32| {
            let (name, hash) = (chance.random_range(0..200), chance.random::<[u8; 16]>());
            let name = format!("collector-{name}, of the usual table");
            request(
                0,
                [&serial.to_le_bytes()[..], name.as_bytes(), &hash, b"and the usual end"].concat(),
            )
        };
        let sizes = send(Vec::from_iter((0..1100).map(message)).chunks(1), false);
        let bytes: usize = sizes[100..].iter().sum();
        assert!(bytes < 1000 * (16 + 8), "{bytes}");
    }

    #[test]
    fn frames_without_news_take_less_than_a_byte_each() {
        let frames = Vec::from_iter((0..2000).map(|call| request(call % 20, vec![0, 0])));
        let bytes: usize = send(frames.chunks(20), false).iter().sum();
        assert!(bytes < 600, "{bytes}");
    }

    #[test]
    fn a_long_body_that_would_shrink_only_a_little_is_mostly_sent_as_it_is() {
        let mut chance = SmallRng::seed_from_u64(1);
        let mut byte = |at: usize| if at.is_multiple_of(8) { 0 } else { chance.random() };
        let frames =
            Vec::from_iter((0..40).map(|_| request(0, (0..16_000).map(&mut byte).collect())));
        let sizes = send(frames.chunks(1), true);
        assert!(sizes.iter().all(|&size| size > 15_500), "{sizes:?}");
    }

    #[test]
    fn noise_hardly_grows() {
        let mut chance = SmallRng::seed_from_u64(1);
        let noise = |_| request(0, (0..3000).map(|_| chance.random()).collect());
        let bytes: usize = send(Vec::from_iter((0..100).map(noise)).chunks(1), false).iter().sum();
        assert!(bytes < 100 * 3003, "{bytes}");
    }

    fn bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![Just(0), Just(255), 0..20u8, any::<u8>()], 0..300)
    }

    fn frame() -> impl Strategy<Value = Frame> {
        (0..8u8, 0..3u8, 0..MAX_CALLS as CallId, bytes()).prop_map(|(tag, method, call, body)| {
            Frame::of(Head { tag, method, call, ..Head::default() }, body.into())
        })
    }

    proptest! {
        #[test]
        fn every_frame_comes_back(frames in prop::collection::vec(frame(), 0..40), each in 1..9usize) {
            send(frames.chunks(each), true);
        }

        #[test]
        fn any_bytes_are_refused_or_survive_a_round_trip(packet in bytes(), is_list: bool) {
            let frames = Frame::read_all(&mut HeaderCompressor::default(), packet.into());
            send(frames.iter().map(Vec::as_slice), is_list);
        }
    }
}
