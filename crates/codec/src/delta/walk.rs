//! Which series each row belongs to.
//!
//! Each slot remembers the one that came after it. Most rows belong to that one, and only the *turns*
//! are written: a step over a few absent series, a repeat or a jump. A jump is remembered, so the
//! links follow a producer's order when it changes, and a series that stays away is unlinked.
//!
//! A batch in no such order, as a topic's is, is *scattered*. It names the pages that it has rows of,
//! and then each row's place among their series, or among those that are due in this `round`.

use tallyfold_model::Result;

use super::{
    grades::{DOUBLING, log},
    numbers::Naturals,
    rans::Coder,
    round::Round,
    table::Table,
};
use crate::{
    corrupt,
    series::{Spans, reserve_gently},
};

/// A turn up to this number steps over so many series.
const LONGEST_STEP: usize = 12;
/// All further rows follow the links.
const END: usize = 0;
/// The series of the row before, for some rows.
const REPEAT: usize = LONGEST_STEP + 1;
/// To the slot after the one that was last jumped to, as for series that were added together.
const NEXT_JUMP: usize = REPEAT + 1;
const JUMP: usize = NEXT_JUMP + 1;
/// Back to where the link led that the last jump replaced, or up to three series beyond.
const RESUME: usize = JUMP + 1;
const RESUMES: usize = 4;

/// A link's high bits count how often in a row its series has been stepped over.
const SLOT_BITS: u32 = 30;
pub const MOST_SLOTS: usize = 1 << SLOT_BITS;
const MOST_ABSENCES: u32 = 3;

/// The way of a batch is chosen by so many of its rows.
const GLANCES: usize = 64;

#[derive(Default)]
pub struct Walk {
    links: Vec<u32>,
    ways: Table,
    drifting: Table,
    /// By whether the last was a jump.
    turns: [Table; 2],
    gaps: Naturals,
    repeats: Naturals,
    page_counts: Naturals,
    page_gaps: Naturals,
    drifts: Naturals,
    round: Round,
}

/// Where a walk along the links has got to.
#[derive(Default)]
struct Position {
    at: u32,
    jumped_to: u32,
    replaced: u32,
    has_jumped: bool,
}

impl Walk {
    pub fn heap_bytes(&self) -> usize {
        self.links.capacity() * size_of::<u32>() + self.round.heap_bytes()
    }

    /// Adds slots until there are so many. Each is expected after the one before it.
    pub fn grow(&mut self, slots: usize) {
        let known = self.links.len();
        reserve_gently(&mut self.links, slots - known);
        self.links.extend(known as u32 + 1..=slots as u32);
    }

    /// Codes each row's slot, which the decoder fills in. There must be rows, and slots.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        pages: &Spans,
        slots: &mut [u32],
    ) -> Result<()> {
        let is_scattered = C::IS_ENCODER && self.is_scattered(slots);
        match self.ways.code_any(coder, is_scattered.into()) {
            0 => self.code_linked(coder, slots),
            _ => self.code_scattered(coder, pages, slots),
        }
    }

    #[inline(always)]
    fn next(&self, slot: u32) -> u32 {
        let next = self.links[slot as usize] % MOST_SLOTS as u32;
        if (next as usize) < self.links.len() { next } else { 0 }
    }

    /// How many steps along the links lead from one slot to another, if fewer than `most` do.
    fn steps(&self, from: u32, to: u32, most: usize) -> Option<usize> {
        std::iter::successors(Some(from), |&it| Some(self.next(it)))
            .take(most)
            .position(|it| it == to)
    }

    fn is_scattered(&self, slots: &[u32]) -> bool {
        let is_near = |&&[from, to]: &&[u32; 2]| self.steps(from, to, LONGEST_STEP).is_some();
        2 * glances(slots).filter(is_near).count() < glances(slots).len()
    }

    fn code_linked<C: Coder>(&mut self, coder: &mut C, slots: &mut [u32]) -> Result<()> {
        slots[0] = coder.below(slots[0], self.links.len() as u32);
        let mut position = Position { at: slots[0], ..Position::default() };
        let mut rest = &mut slots[1..];
        loop {
            let (gap, turn) =
                if C::IS_ENCODER { self.next_turn(&position, rest) } else { (0, END) };
            let turn = self.turns[usize::from(position.has_jumped)].code_any(coder, turn);
            let gap =
                if turn == END { rest.len() } else { self.gaps.count(coder, gap, rest.len()) };
            let followed;
            (followed, rest) = rest.split_at_mut(gap);
            position.at = self.follow(position.at, followed);
            if turn == END {
                return Ok(());
            }
            let target = *rest.first().ok_or_else(astray)?;
            let mut rows = 1;
            match turn {
                ..=LONGEST_STEP => self.step_over(turn, &mut position),
                REPEAT => {
                    let more = rest[1..].iter().take_while(|&&it| C::IS_ENCODER && it == target);
                    rows += self.repeats.count(coder, more.count(), rest.len() - 1);
                }
                _ => self.jump(coder, turn, target, &mut position),
            }
            position.has_jumped = turn == NEXT_JUMP || turn == JUMP || turn == REPEAT;
            rest.split_off_mut(..rows).ok_or_else(astray)?.fill(position.at);
        }
    }

    /// Gives some rows the slots that the links lead to from `at`, and returns the last.
    fn follow(&mut self, mut at: u32, slots: &mut [u32]) -> u32 {
        let mut row = 0;
        while row < slots.len() {
            // Most links lead to the next slot. Counting on that spares each row a wait for the last one's link.
            let links = &self.links[at as usize..self.links.len() - 1];
            let expected = slots[row..].iter_mut().zip(links).zip(at + 1..);
            let plain =
                expected.map_while(|((slot, &link), next)| (link == next).then(|| *slot = next));
            let count = plain.count();
            at = if count == 0 { self.next(at) } else { at + count as u32 };
            row += count.max(1);
            slots[row - 1] = at;
            self.links[at as usize] %= MOST_SLOTS as u32;
        }
        at
    }

    /// How many of some rows follow the links, and the turn that the next one takes.
    fn next_turn(&self, position: &Position, slots: &[u32]) -> (usize, usize) {
        let mut at = position.at;
        for (gap, &slot) in slots.iter().enumerate() {
            if slot != self.next(at) {
                let turn = match self.steps(at, slot, LONGEST_STEP + 2) {
                    Some(0) => REPEAT,
                    Some(steps) => steps - 1,
                    None if slot == position.jumped_to + 1 => NEXT_JUMP,
                    None => {
                        self.steps(position.replaced, slot, RESUMES).map_or(JUMP, |it| RESUME + it)
                    }
                };
                return (gap, turn);
            }
            at = slot;
        }
        (slots.len(), END)
    }

    fn step_over(&mut self, absent: usize, position: &mut Position) {
        let mut before = position.at;
        let mut slot = self.next(before);
        for _ in 0..absent {
            let after = self.next(slot);
            match self.links[slot as usize] >> SLOT_BITS {
                MOST_ABSENCES => self.link(before, after),
                _ => {
                    self.links[slot as usize] += 1 << SLOT_BITS;
                    before = slot;
                }
            }
            slot = after;
        }
        self.links[slot as usize] %= MOST_SLOTS as u32;
        position.at = slot;
    }

    fn jump(&mut self, coder: &mut impl Coder, turn: usize, target: u32, position: &mut Position) {
        let count = self.links.len() as u32;
        let slot = match turn {
            NEXT_JUMP => (position.jumped_to + 1) % count,
            JUMP => coder.below(target, count),
            _ => (RESUME..turn).fold(position.replaced, |slot, _| self.next(slot)),
        };
        if turn < RESUME {
            (position.jumped_to, position.replaced) = (slot, self.next(position.at));
        }
        self.link(position.at, slot);
        self.links[slot as usize] %= MOST_SLOTS as u32;
        position.at = slot;
    }

    fn link(&mut self, from: u32, to: u32) {
        let link = &mut self.links[from as usize];
        *link = *link >> SLOT_BITS << SLOT_BITS | to;
    }

    fn code_scattered<C: Coder>(
        &mut self,
        coder: &mut C,
        pages: &Spans,
        slots: &mut [u32],
    ) -> Result<()> {
        let mut used = if C::IS_ENCODER { pages.holding(slots) } else { Vec::new() };
        used.resize(self.page_counts.count(coder, used.len(), slots.len()), 0);
        // The series of these pages are laid end to end.
        let (mut places, mut next) = (Spans::default(), 0);
        for page in &mut used {
            *page = next + self.page_gaps.count(coder, page.saturating_sub(next), pages.len());
            places.push(pages.get(*page).ok_or_else(astray)?.len());
            next = *page + 1;
        }
        let count = Some(places.end()).filter(|&count| count > 0).ok_or_else(astray)?;
        let mut among_used = slots.to_vec();
        if C::IS_ENCODER {
            pages.translate(&mut among_used, |page| {
                places.start(used.partition_point(|&it| it < page))
            });
        }
        let is_drifting = C::IS_ENCODER && is_drifting(&among_used, count);
        let is_drifting = self.drifting.code_any(coder, is_drifting.into()) != 0;
        if is_drifting || !self.round.code(coder, pages, &used, slots) {
            let mut before = 0;
            for (slot, &place) in slots.iter_mut().zip(&among_used) {
                *slot = match is_drifting {
                    true => {
                        let drift = self.drifts.signed(coder, i64::from(place) - before);
                        before.wrapping_add(drift).clamp(0, i64::from(count) - 1) as u32
                    }
                    false => coder.below(place, count),
                };
                before = (*slot).into();
            }
            places.translate(slots, |nth| pages.start(used[nth]));
        }
        if !is_drifting {
            self.round.note(slots);
        }
        for &[from, to] in slots.array_windows() {
            self.links[from as usize] = to;
        }
        Ok(())
    }
}

/// Some pairs of neighbouring rows, from all over a batch.
fn glances(slots: &[u32]) -> impl ExactSizeIterator<Item = &[u32; 2]> {
    slots.array_windows().step_by(slots.len() / GLANCES + 1)
}

/// Whether each of some places among so many lies near the one before, as when each series has its
/// own moment in a round. A difference takes about three bits more than its logarithm.
fn is_drifting(places: &[u32], count: u32) -> bool {
    let costs = glances(places).map(|&[from, to]| log(from.abs_diff(to).into()) + 3 * DOUBLING);
    costs.sum::<i32>() < glances(places).len() as i32 * log(count.into())
}

fn astray() -> tallyfold_model::Error {
    corrupt("its rows are not of the series that are known here")
}
