//! The ways in which bytes and text are damaged.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// Numbers at which counts, sums and casts go wrong.
const EDGES: [u64; 8] =
    [0, 70_000, (1 << 31) - 1, (1 << 32) - 4, (1 << 32) - 1, 1 << 44, u64::MAX >> 1, u64::MAX];

/// The source of all chance in one case.
pub struct Mutator(Xoshiro256PlusPlus);

impl Mutator {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// A number below `end`.
    pub fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    /// One of these.
    pub fn pick<'a, T>(&mut self, among: &'a [T]) -> &'a T {
        &among[self.below(among.len())]
    }

    /// The bytes, with one to three changes.
    pub fn bytes(&mut self, valid: &[u8]) -> Vec<u8> {
        let mut bytes = valid.to_vec();
        for _ in 0..*self.pick(&[1, 1, 1, 2, 3]) {
            self.change(&mut bytes);
        }
        bytes
    }

    /// The text, with a word or two swapped for others of `vocabulary`, or else with changed bytes.
    pub fn text(&mut self, valid: &str, vocabulary: &[&str]) -> String {
        if self.below(8) == 0 {
            return String::from_utf8_lossy(&self.bytes(valid.as_bytes())).into();
        }
        let mut text = valid.to_owned();
        for _ in 0..=self.below(2) {
            let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
            let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
            let Some(word) = words.get(self.below(words.len().max(1))) else { break };
            let start = word.as_ptr().addr() - text.as_ptr().addr();
            let place = start..start + word.len();
            let other = *self.pick(vocabulary);
            text.replace_range(place, other);
        }
        text
    }

    fn change(&mut self, bytes: &mut Vec<u8>) {
        // Most of what steers a decoder lies in the first few bytes.
        let reach = if self.below(4) == 0 { bytes.len().min(24) } else { bytes.len() };
        if reach == 0 {
            return bytes.push(self.0.random());
        }
        let (at, edge) = (self.below(reach), *self.pick(&EDGES));
        let stretch = at..bytes.len().min(at + 1 + self.below(16));
        let mut overwrite = |new: &[u8]| bytes[at..].iter_mut().zip(new).for_each(|(a, b)| *a = *b);
        match self.below(12) {
            0 => overwrite(&varint(edge)),
            1 => overwrite(&edge.to_le_bytes()[..*self.pick(&[4, 8])]),
            2 | 3 => {
                let old = bytes[at..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
                bytes.splice(at..bytes.len().min(at + old), varint(edge));
            }
            4 => bytes.truncate(at),
            5 => drop(bytes.drain(stretch)),
            6 => drop(bytes.splice(at..at, bytes[stretch].to_vec())),
            7 => bytes[at] ^= 1 << self.below(8),
            8 => bytes[at] = bytes[at].wrapping_add_signed(*self.pick(&[-1, 1])),
            9 => bytes[at] = self.0.random_range(0..16),
            _ => bytes[at] = self.0.random(),
        }
    }
}

fn varint(number: u64) -> Vec<u8> {
    match number {
        ..0x80 => vec![number as u8],
        _ => [vec![number as u8 | 0x80], varint(number >> 7)].concat(),
    }
}
