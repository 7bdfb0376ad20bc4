//! Codes each frame against the earlier ones on the same connection.
//!
//! Most of a call says again what the last one said: the same ballot, table or query, and counters
//! that have moved a little. Frames also follow each other in much the same order, with the same lengths.
//! So all the frames of a packet share one arithmetic code, in which a reply that says only "done" takes
//! a few bits.
//!
//! Both ends see the same frames in the same order, or the connection ends. Where [guessing](super::history)
//! stops paying, as in the rows of a copy, the rest of a body is its *tail*, and is sent as it is.

use std::collections::BTreeMap;

use super::{arithmetic::Coder, contexts::Contexts, history::History};

/// Bounds the work on one message, unless it is a list.
const USUAL_GUESSES: usize = 4096;
/// A longer body that is no list is taken for a piece of a transfer.
const LONGEST_GUESSED_BYTES: usize = 16 << 10;

/// All that a frame says besides its body.
#[derive(Clone, Copy, Default)]
pub struct Head {
    /// What sort of frame it is, in three bits. Sorts that differ in the lowest are guessed alike.
    pub tag: u8,
    /// That of its call, if it has a body.
    pub method: u8,
    pub call: u16,
    pub length: u16,
    /// Whether its body is made of like records to its end.
    pub is_list: bool,
}

/// What a number in a head stands for.
#[derive(Clone, Copy)]
enum Part {
    FirstKind,
    Kind,
    Call,
    KnownLength,
    Length,
    IsList,
    IsLast,
}

impl Part {
    fn after(self, kind: u32) -> u32 {
        kind << 3 | self as u32
    }
}

/// One direction of one connection.
#[derive(Default)]
pub struct HeaderCompressor {
    heads: Contexts,
    /// The last frame's tag and method.
    kind: u32,
    is_within_packet: bool,
    /// For each kind of frame, the call of its last and the bodies of all.
    pasts: BTreeMap<u32, (u16, Box<History>)>,
}

impl HeaderCompressor {
    /// Codes a head and the body up to its tail, and returns those. A decoder ignores what it is given.
    pub fn code(&mut self, coder: &mut impl Coder, head: Head, body: &[u8]) -> (Head, Vec<u8>) {
        let Self { heads, kind, is_within_packet, pasts } = self;
        let part = if *is_within_packet { Part::Kind } else { Part::FirstKind };
        let given = u32::from(head.method) << 3 | u32::from(head.tag);
        *kind = heads.bits(coder, part.after(*kind), 11, given);
        let (call, history) = pasts.entry(*kind >> 1).or_default();
        *call = heads.near(coder, Part::Call.after(*kind), *call, head.call);

        let known = history.lengths();
        let mut untried = (0..known.len()).filter(|&nth| !known[..nth].contains(&known[nth]));
        let context = |nth: usize| Part::KnownLength.after(*kind << 2 | nth as u32);
        let length =
            match untried.find(|&nth| heads.flag(coder, context(nth), head.length == known[nth])) {
                Some(nth) => known[nth],
                None => heads.near(coder, Part::Length.after(*kind), known[0], head.length),
            };
        let is_list = usize::from(length) > USUAL_GUESSES
            && heads.flag(coder, Part::IsList.after(*kind), head.is_list);
        let most_guesses = match length.into() {
            all if is_list => all,
            all @ ..=LONGEST_GUESSED_BYTES => USUAL_GUESSES.min(all),
            _ => 0,
        };
        let head =
            Head { tag: *kind as u8 & 7, method: (*kind >> 3) as u8, call: *call, length, is_list };
        (head, history.code(coder, (length, most_guesses), body))
    }

    /// Codes whether the frame before is the last of its packet.
    pub fn code_end(&mut self, coder: &mut impl Coder, is_last: bool) -> bool {
        self.is_within_packet = !self.heads.flag(coder, Part::IsLast.after(self.kind), is_last);
        !self.is_within_packet
    }
}
