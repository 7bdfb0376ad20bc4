//! Guesses each byte of a message from the earlier messages of its kind.
//!
//! A byte is guessed to be the one at the same *place* in an earlier message. The wire says whether it was
//! that, the value which the place had before, a little more, or something else. A new byte inherits the notes
//! of the place that it was guessed from, which teaches both ends a message's layout: its constants cost next
//! to nothing, and its hashes no more than their length. Nothing here knows what a message means.

use super::{
    arithmetic::{Coder, Odds},
    contexts::Contexts,
};

/// Guessing ends once it has made a message so much longer,
const MOST_LOST_BYTES: usize = 8;
/// or after so many wrong guesses in a row. A hash and its neighbours must not end it. The more
/// it has saved, the longer it goes on, or one odd record would leave the rest of a list uncoded.
const MOST_WRONG_IN_A_ROW: usize = 28;
/// Past a trial of so many bytes it must also save one part in so many, or it is not worth its time.
const TRIAL_BYTES: usize = 128;
const LEAST_SAVED_ONE_IN: usize = 8;
const REMEMBERED_BYTES: usize = 1024;
const REMEMBERED_STARTS: usize = 4;
/// A byte is *near* if it is above its guess by a number of so many bits.
const NEAR_BITS: u32 = 3;
/// A place with a larger [spread](Place::spread) is taken to be part of a hash.
const NOISE_SPREAD: u8 = 180;
/// After a wrong guess, so many of the last bytes say which place fits best,
const COMPARED_BYTES: usize = 8;
/// and another place must fit so much better than the present one.
const LEAST_BETTER_FIT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Far,
    Near,
    Former,
    Same,
}

/// A byte of an earlier message, with what is known of those that it descends from.
#[derive(Clone, Copy, Default)]
struct Place {
    byte: u8,
    /// Their last value that was another. After a late batch's time, the usual one returns.
    former: u8,
    /// Their last outcomes in two bits each, with the newest lowest.
    record: u8,
    /// How far from their guesses they have lately been.
    spread: u8,
    /// A name that they all share.
    field: u8,
}

impl Place {
    fn is_noise(self) -> bool {
        self.spread > NOISE_SPREAD
    }

    fn is_steady(self) -> bool {
        self.record & 15 == 15
    }

    fn step_to(self, byte: u8) -> u8 {
        byte.wrapping_sub(self.byte).wrapping_sub(1)
    }

    fn outcome(self, byte: u8) -> Outcome {
        match () {
            () if byte == self.byte => Outcome::Same,
            () if byte == self.former => Outcome::Former,
            () if self.step_to(byte) < 1 << NEAR_BITS => Outcome::Near,
            () => Outcome::Far,
        }
    }

    /// The place of a byte that was guessed from this one.
    fn heir(self, byte: u8, outcome: Outcome) -> Self {
        let distance = match outcome {
            Outcome::Same | Outcome::Former => 0,
            _ => (byte.wrapping_sub(self.byte) as i8).unsigned_abs().saturating_mul(16),
        };
        let (former, spread) = match outcome {
            Outcome::Same => (self.former, self.spread / 2),
            _ => (self.byte, (self.spread - self.spread / 4).saturating_add(distance / 4)),
        };
        Self { byte, former, record: self.record << 2 | outcome as u8, spread, ..self }
    }
}

/// The last bytes that were guessed in messages of one kind, in a ring.
pub struct History {
    ring: Vec<Place>,
    next: usize,
    /// The ring's bytes once more, after its last few. So the bytes before any place are one word.
    bytes: [u8; COMPARED_BYTES + REMEMBERED_BYTES],
    /// Where the last messages began, newest first, and how long they were.
    starts: [(usize, u16); REMEMBERED_STARTS],
    /// By a hash of two bytes, the place that last came after them.
    sequels: [u16; 256],
    /// By a place's last three outcomes and that of the byte before: is it the same, the former, or near?
    outcomes: [[Odds; 3]; 256],
    values: Contexts,
}

impl Default for History {
    fn default() -> Self {
        Self {
            ring: Vec::new(),
            next: 0,
            bytes: [0; _],
            starts: [(0, 0); _],
            sequels: [0; _],
            outcomes: [[Odds::EVEN; _]; _],
            values: Contexts::default(),
        }
    }
}

impl History {
    /// The lengths of the last messages, newest first.
    pub fn lengths(&self) -> [u16; REMEMBERED_STARTS] {
        self.starts.map(|(_, length)| length)
    }

    /// Codes at most `most_guesses` of a message's first bytes, and returns them. Only an encoder has a `body`.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        (length, most_guesses): (u16, usize),
        body: &[u8],
    ) -> Vec<u8> {
        let (mut at, filled_bytes) = (self.begin(length), coder.filled_bytes());
        let mut bytes = Vec::with_capacity(most_guesses);
        let (mut before, mut wrong) = (Outcome::Same, 0);
        while bytes.len() < most_guesses {
            let spent_bytes = coder.filled_bytes() - filled_bytes;
            let patience = MOST_WRONG_IN_A_ROW + bytes.len().saturating_sub(spent_bytes) / 2;
            let owed_bytes = bytes.len().saturating_sub(TRIAL_BYTES) / LEAST_SAVED_ONE_IN;
            if wrong >= patience || spent_bytes + owed_bytes >= bytes.len() + MOST_LOST_BYTES {
                break;
            }
            let (place, byte) = (self.at(at), body.get(bytes.len()).copied().unwrap_or(0));
            let byte = match place.is_noise() {
                true => coder.noise(byte),
                false => self.code_byte(coder, place, before, byte),
            };
            bytes.push(byte);
            before = place.outcome(byte);
            let sequel = self.push(place.heir(byte, before));
            (at, wrong) = match before {
                Outcome::Same => (at + 1, 0),
                _ => (self.realign(at + 1, sequel, byte), wrong + 1),
            };
        }
        bytes
    }

    #[inline]
    fn code_byte(&mut self, coder: &mut impl Coder, place: Place, before: Outcome, byte: u8) -> u8 {
        let [same, former, near] =
            &mut self.outcomes[usize::from(place.record << 2 | before as u8)];
        if coder.flag(same, byte == place.byte) {
            return place.byte;
        }
        if place.former != place.byte && coder.flag(former, byte == place.former) {
            return place.former;
        }
        let (field, step) = (u32::from(place.field), u32::from(place.step_to(byte)));
        if coder.flag(near, step < 1 << NEAR_BITS) {
            let step = self.values.bits(coder, field << 2, NEAR_BITS, step);
            return place.byte.wrapping_add(step as u8 + 1);
        }
        let high =
            self.values.bits(coder, u32::from(place.byte >> 5) << 2 | 1, 4, u32::from(byte >> 4));
        (high << 4 | self.values.bits(coder, high << 2 | 2, 4, byte.into())) as u8
    }

    /// Where to guess a new message from: one of about its length is likely to be of its shape.
    fn begin(&mut self, length: u16) -> usize {
        let closest = self.starts.into_iter().min_by_key(|(_, other)| other.abs_diff(length));
        self.starts.rotate_right(1);
        self.starts[0] = (self.next, length);
        closest.map_or(0, |(start, _)| start)
    }

    #[inline]
    fn at(&self, at: usize) -> Place {
        let unknown = Place { field: self.next as u8, ..Place::default() };
        self.ring.get(at % REMEMBERED_BYTES).copied().unwrap_or(unknown)
    }

    /// The bytes before a place, with the last one lowest.
    #[inline]
    fn before(&self, at: usize) -> u64 {
        let bytes = self.bytes[at % REMEMBERED_BYTES..].first_chunk();
        u64::from_be_bytes(*bytes.expect("the ring has a word to spare"))
    }

    /// Adds a byte, and gives the place that came after it and the one before it the last time.
    #[inline]
    fn push(&mut self, place: Place) -> Option<usize> {
        let pair = (self.before(self.next) as u16) << 8 | u16::from(place.byte);
        match self.ring.get_mut(self.next) {
            Some(oldest) => *oldest = place,
            None => self.ring.push(place),
        }
        self.bytes[COMPARED_BYTES + self.next] = place.byte;
        self.bytes[(COMPARED_BYTES + self.next) % REMEMBERED_BYTES] = place.byte;
        self.next = (self.next + 1) % REMEMBERED_BYTES;
        let sequel = &mut self.sequels[usize::from(pair.wrapping_mul(0x79b1) >> 8)];
        let last = std::mem::replace(sequel, self.next as u16).into();
        (last != self.next && self.before(last) as u16 == pair).then_some(last)
    }

    /// Where to guess on after a `byte` that was guessed wrongly. A field of another length may have
    /// shifted the rest by one, or the message may go on as another did.
    #[inline]
    fn realign(&self, at: usize, sequel: Option<usize>, byte: u8) -> usize {
        let shifted = [at + 1, at + REMEMBERED_BYTES - 1].into_iter().filter(|other| {
            let before = self.at(other + REMEMBERED_BYTES - 1);
            before.byte == byte && before.is_steady()
        });
        let rivals = shifted.chain(sequel).map(|other| (self.fit(other), other));
        let best = rivals.max_by_key(|&(fit, _)| fit);
        best.filter(|&(fit, _)| fit > self.fit(at) + LEAST_BETTER_FIT)
            .map_or(at, |(_, other)| other)
    }

    /// How much the bytes before a place are like the last ones. Later bytes weigh more.
    fn fit(&self, at: usize) -> usize {
        // The place that is about to be written would fit perfectly, and knows nothing.
        if at % REMEMBERED_BYTES == self.next {
            return 0;
        }
        let differences = (self.before(at) ^ self.before(self.next)).to_be_bytes();
        let first = at + REMEMBERED_BYTES - COMPARED_BYTES;
        let weight = |(nth, difference): (usize, u8)| match difference {
            0 => nth + 1,
            _ => self.at(first + nth).is_noise().into(),
        };
        differences.into_iter().enumerate().map(weight).sum()
    }
}
