//! Codes each small message against the earlier ones of its kind on the same connection.
//!
//! Most of a call says again what the last one said: the same ballot, table or query, and counters
//! that have moved a little. So each byte is *guessed* to be the one at the same place in an earlier
//! message, and the wire says only whether it was that, a little more, or something else. A place
//! remembers how the guesses there have fared, which teaches both ends a message's layout: its
//! constants cost next to nothing, and its hashes no more than their length. Nothing here knows what
//! a message means.
//!
//! Both ends see the same messages in the same order, or the connection ends. Where guessing stops
//! paying, as in the rows of a copy, the rest of the message follows as it is.

use std::{collections::BTreeMap, io::Result};

use bytes::{Buf, Bytes};

use super::{
    arithmetic::{Coder, Decoder, Encoder, Odds},
    frame::violation,
};

/// The most that coding adds to a message: the loss that ends it, one more byte, and the ending.
pub const MAX_GROWTH_BYTES: usize = MOST_LOST_BYTES + 48;
const MOST_LOST_BYTES: usize = 8;
/// Bounds the work on one message, unless it is a list of like records to its end.
pub const USUAL_GUESSES: usize = 4096;
/// So many wrong guesses in a row end the guessing. A hash and its neighbours must not.
const MOST_WRONG_IN_A_ROW: usize = 28;
const REMEMBERED_BYTES: usize = 1024;
const REMEMBERED_STARTS: usize = 4;
/// A byte is *near* if it is above its guess by no more than this.
const NEAR: usize = 16;

/// A method's number, and whether these are its replies.
pub type Kind = (u8, bool);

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
    pasts: BTreeMap<Kind, Box<Past>>,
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
    /// Guesses no more than the first `most_guesses` bytes.
    pub fn write(&mut self, kind: Kind, most_guesses: usize, body: &[u8], out: &mut Vec<u8>) {
        let mut encoder = Encoder::new(out);
        let guessed = self.guess(kind, most_guesses, body.len(), &mut encoder, |at| body[at]).len();
        encoder.finish();
        out.extend_from_slice(&body[guessed..]);
    }

    /// Takes a body of this length off the front of a packet.
    pub fn read(
        &mut self,
        kind: Kind,
        most_guesses: usize,
        length: usize,
        packet: &mut Bytes,
    ) -> Result<Bytes> {
        let mut decoder = Decoder::new(packet);
        let mut body = self.guess(kind, most_guesses, length, &mut decoder, |_| 0);
        let start = decoder.finish();
        let end = start + length - body.len();
        let rest = packet.get(start..end);
        body.extend_from_slice(rest.ok_or_else(|| violation("a frame is longer than its packet"))?);
        packet.advance(end);
        Ok(body.into())
    }

    /// Codes the first bytes of a message, and returns them. Only an encoder needs `given`.
    fn guess(
        &mut self,
        kind: Kind,
        most_guesses: usize,
        length: usize,
        coder: &mut impl Coder,
        given: impl Fn(usize) -> u8,
    ) -> Vec<u8> {
        let past = self.pasts.entry(kind).or_insert_with(Past::new);
        let mut place = past.begin(length);
        let (mut bytes, mut before, mut wrong) = (Vec::with_capacity(length), Outcome::Same, 0);
        while bytes.len() < length.min(most_guesses)
            && wrong < MOST_WRONG_IN_A_ROW
            && coder.filled_bytes() < bytes.len() + MOST_LOST_BYTES
        {
            let (guess, record) = past.at(place);
            let [same, near] = &mut self.outcomes[usize::from(record.0)][before as usize];
            let byte = given(bytes.len());
            let step = byte.wrapping_sub(guess).wrapping_sub(1);
            let (outcome, byte) = if coder.flag(same, byte == guess) {
                (Outcome::Same, guess)
            } else if coder.flag(near, usize::from(step) < NEAR) {
                (Outcome::Near, guess.wrapping_add(coder.choice(&mut self.steps, step) + 1))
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// Sends all in one packet, and says what each took.
    fn send(messages: &[Vec<u8>]) -> Vec<usize> {
        let (mut said, mut heard, mut packet) =
            (HeaderCompressor::default(), HeaderCompressor::default(), Vec::new());
        let write = |message: &Vec<u8>| {
            let start = packet.len();
            said.write((1, false), USUAL_GUESSES, message, &mut packet);
            packet.len() - start
        };
        let sizes = messages.iter().map(write).collect();
        let mut packet = Bytes::from(packet);
        for message in messages {
            assert_eq!(
                &heard.read((1, false), USUAL_GUESSES, message.len(), &mut packet).unwrap(),
                message
            );
        }
        assert!(packet.is_empty());
        sizes
    }

    #[test]
    fn a_message_costs_little_more_than_its_news() {
        let mut chance = SmallRng::seed_from_u64(1);
        let message = |serial: u32| {
            let (name, hash) = (chance.random_range(0..200), chance.random::<[u8; 16]>());
            let name = format!("collector-{name}, of the usual table");
            [&serial.to_le_bytes()[..], name.as_bytes(), &hash, b"and the usual end"].concat()
        };
        let sizes = send(&Vec::from_iter((0..1100).map(message)));
        let bytes: usize = sizes[100..].iter().sum();
        assert!(bytes < 1000 * (16 + 10), "{bytes}");
    }

    #[test]
    fn noise_hardly_grows() {
        let mut chance = SmallRng::seed_from_u64(1);
        let noise = |_| Vec::from_iter((0..3000).map(|_| chance.random()));
        let bytes: usize = send(&Vec::from_iter((0..100).map(noise))).iter().sum();
        assert!(bytes < 100 * 3003, "{bytes}");
    }

    fn bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![Just(0), Just(255), 0..20u8, any::<u8>()], 0..300)
    }

    proptest! {
        #[test]
        fn every_message_comes_back(messages in prop::collection::vec(bytes(), 0..20)) {
            for (size, message) in send(&messages).into_iter().zip(&messages) {
                prop_assert!(size <= message.len() + MAX_GROWTH_BYTES);
            }
        }

        #[test]
        fn any_bytes_are_read_or_refused(packet in bytes(), lengths: [u8; 8]) {
            let (mut heard, mut packet) = (HeaderCompressor::default(), Bytes::from(packet));
            for length in lengths.map(usize::from) {
                let body = heard.read((1, true), USUAL_GUESSES, length, &mut packet);
                prop_assert!(body.ok().is_none_or(|body| body.len() == length));
            }
        }
    }
}
