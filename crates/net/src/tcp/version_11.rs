//! The frames of a connection to a node that knows no version after 11. They are frozen.
//!
//! ```text
//! frame = (call << 3 | tag):varint  [method:1]  [length:varint  [is_list:1]  body]
//! ```
//!
//! Each body has an arithmetic code of its own, in which each byte is guessed to be the one at the same
//! place in an earlier message of its kind. Where guessing stops paying, the rest follows as it is.

use std::{collections::BTreeMap, io::Result};

use bytes::{Buf, Bytes};

use super::{
    arithmetic::{Coder, Decoder, Encoder},
    frame::{CallId, MAX_CALLS, MAX_PACKET_BYTES, SMALL_BYTES, put_varint, take_varint, violation},
    header_compression::Head,
};

const MOST_LOST_BYTES: usize = 8;
/// Bounds the work on one message, unless it is a list of like records to its end.
const USUAL_GUESSES: usize = 4096;
/// So many wrong guesses in a row end the guessing. A hash and its neighbours must not.
const MOST_WRONG_IN_A_ROW: usize = 28;
const REMEMBERED_BYTES: usize = 1024;
const REMEMBERED_STARTS: usize = 4;
/// A byte is *near* if it is above its guess by no more than this.
const NEAR: usize = 16;

/// How often a bit has been set lately, in 65,536ths.
#[derive(Clone, Copy)]
struct Odds(u16);

impl Odds {
    const EVEN: Self = Self(1 << 15);

    fn code(&mut self, coder: &mut impl Coder, bit: bool) -> bool {
        let bit = coder.bit(self.0, bit);
        self.0 = if bit { self.0 + ((u16::MAX - self.0) >> 5) } else { self.0 - (self.0 >> 5) };
        bit
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Far,
    Near,
    Same,
}

/// The last three outcomes at one place, as digits of base 3 with the newest lowest.
#[derive(Clone, Copy, Default)]
struct Record(u8);

impl Record {
    const COUNT: usize = 27;

    fn then(self, outcome: Outcome) -> Self {
        Self(self.0 % 9 * 3 + outcome as u8)
    }
}

/// One direction of one connection.
pub struct HeaderCompressor {
    /// By the record of the place, and the outcome of the byte before: is it the same, or else near?
    outcomes: [[[Odds; 2]; 3]; Record::COUNT],
    steps: [Odds; NEAR],
    /// By a method, and whether these are its replies.
    pasts: BTreeMap<(u8, bool), Box<Past>>,
}

/// The last bytes that were guessed in messages of one kind, in a ring.
struct Past {
    ring: Vec<(u8, Record)>,
    next: usize,
    /// Where the last messages began, newest first, and how long they were.
    starts: [(usize, usize); REMEMBERED_STARTS],
    /// By a hash of two bytes, the place that last came after them.
    sequels: [u16; 256],
}

impl Default for HeaderCompressor {
    fn default() -> Self {
        let outcomes = [[[Odds::EVEN; 2]; 3]; Record::COUNT];
        Self { outcomes, steps: [Odds::EVEN; NEAR], pasts: BTreeMap::new() }
    }
}

impl HeaderCompressor {
    /// The bytes of one frame.
    pub fn write(&mut self, head: Head, body: &[u8]) -> Vec<u8> {
        let mut out = Vec::new();
        put_varint(&mut out, usize::from(head.call) << 3 | usize::from(head.tag));
        if !head.has_body() {
            return out;
        }
        out.extend((!head.is_reply()).then_some(head.method));
        put_varint(&mut out, body.len());
        out.extend((body.len() > USUAL_GUESSES).then_some(u8::from(head.is_list)));
        let mut encoder = Encoder::new();
        let guessed = self.guess(head, &mut encoder, |at| body[at]).len();
        [&out, &encoder.finish(), &body[guessed..]].concat()
    }

    /// Takes the next frame off the front of a packet. `method_of` knows this side's open calls.
    pub fn read(
        &mut self,
        method_of: impl FnOnce(CallId) -> Option<u8>,
        packet: &mut Bytes,
    ) -> Result<(Head, Bytes)> {
        let start = take_varint(packet)?;
        if start >> 3 >= MAX_CALLS {
            return Err(violation("a call's number is too large"));
        }
        let mut head =
            Head { tag: start as u8 & 7, call: (start >> 3) as CallId, ..Head::default() };
        if !head.has_body() {
            return Ok((head, Bytes::new()));
        }
        let too_long = || violation("a frame is longer than its packet");
        head.method = if head.is_reply() {
            method_of(head.call).unwrap_or(0)
        } else {
            packet.try_get_u8()?
        };
        let length = Some(take_varint(packet)?).filter(|&it| it <= MAX_PACKET_BYTES);
        let length = length.ok_or_else(too_long)?;
        head.length = length as u16;
        head.is_list = length > USUAL_GUESSES && packet.try_get_u8()? != 0;
        let mut decoder = Decoder::new(packet);
        let mut body = self.guess(head, &mut decoder, |_| 0);
        let start = decoder.finish();
        let end = start + length - body.len();
        body.extend_from_slice(packet.get(start..end).ok_or_else(too_long)?);
        packet.advance(end);
        Ok((head, body.into()))
    }

    /// Codes the first bytes of a body, and returns them. Only an encoder needs `given`.
    fn guess(
        &mut self,
        head: Head,
        coder: &mut impl Coder,
        given: impl Fn(usize) -> u8,
    ) -> Vec<u8> {
        let length = usize::from(head.length);
        let most_guesses = if head.is_list { length } else { length.min(USUAL_GUESSES) };
        if length == 0 || length > SMALL_BYTES && !head.is_list {
            return Vec::new();
        }
        let past = self.pasts.entry((head.method, head.is_reply())).or_insert_with(Past::new);
        let mut place = past.begin(length);
        let (mut bytes, mut before, mut wrong) = (Vec::with_capacity(length), Outcome::Same, 0);
        while bytes.len() < most_guesses
            && wrong < MOST_WRONG_IN_A_ROW
            && coder.filled_bytes() < bytes.len() + MOST_LOST_BYTES
        {
            let (guess, record) = past.at(place);
            let [same, near] = &mut self.outcomes[usize::from(record.0)][before as usize];
            let byte = given(bytes.len());
            let step = byte.wrapping_sub(guess).wrapping_sub(1);
            let (outcome, byte) = if same.code(coder, byte == guess) {
                (Outcome::Same, guess)
            } else if near.code(coder, usize::from(step) < NEAR) {
                let node = (0..NEAR.ilog2()).rev().fold(1, |node, place| {
                    node << 1 | usize::from(self.steps[node].code(coder, step >> place & 1 == 1))
                });
                (Outcome::Near, guess.wrapping_add((node - NEAR) as u8 + 1))
            } else {
                (Outcome::Far, coder.noise(byte))
            };
            bytes.push(byte);
            (before, wrong) = (outcome, if outcome == Outcome::Same { 0 } else { wrong + 1 });
            let sequel = past.push(byte, record.then(outcome));
            // Several wrong guesses may mean that a field of another length has shifted the rest.
            place = sequel.filter(|_| wrong > 1).unwrap_or((place + 1) % REMEMBERED_BYTES);
        }
        bytes
    }
}

impl Past {
    fn new() -> Box<Self> {
        let starts = [(0, 0); REMEMBERED_STARTS];
        Box::new(Self { ring: Vec::new(), next: 0, starts, sequels: [0; 256] })
    }

    /// Where to guess a new message from: one of about its length is likely to be of its shape.
    fn begin(&mut self, length: usize) -> usize {
        let closest = self.starts.into_iter().min_by_key(|(_, other)| other.abs_diff(length));
        self.starts.rotate_right(1);
        self.starts[0] = (self.next, length);
        closest.map_or(0, |(start, _)| start)
    }

    fn at(&self, place: usize) -> (u8, Record) {
        self.ring.get(place).copied().unwrap_or_default()
    }

    fn two_before(&self, place: usize) -> [u8; 2] {
        [2, 1].map(|back| self.at((place + REMEMBERED_BYTES - back) % REMEMBERED_BYTES).0)
    }

    /// Adds a byte, and gives the place that came after it and the one before it the last time.
    fn push(&mut self, byte: u8, record: Record) -> Option<usize> {
        match self.ring.get_mut(self.next) {
            Some(oldest) => *oldest = (byte, record),
            None => self.ring.push((byte, record)),
        }
        self.next = (self.next + 1) % REMEMBERED_BYTES;
        let pair = self.two_before(self.next);
        let sequel = &mut self.sequels[usize::from(pair[0].wrapping_mul(37).wrapping_add(pair[1]))];
        let last = std::mem::replace(sequel, self.next as u16).into();
        (last != self.next && self.two_before(last) == pair).then_some(last)
    }
}
