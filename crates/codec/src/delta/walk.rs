//! Which series each row belongs to, as a walk round the series in the order in which they last came.
//!
//! Most rows belong to the next series of the ring, and only the exceptions are written: a step over
//! a few absent series, a new series, or a jump. A new series, and one that was jumped to, moves to
//! the place after the row before it. So the ring follows the producer's order when that changes.

use std::ops::Range;

use hashbrown::HashMap;
use tallyfold_model::Result;

use super::slots::Slots;
use crate::{Reader, Writer, corrupt};

/// An exception is the number of series that are stepped over, or one of these.
const NEW: i64 = -1;
const JUMP: i64 = -2;
const LONGEST_STEP: i64 = 5;

/// A batch's way through the slots.
pub(super) struct Walk {
    /// How many slots there were before this batch. New series get the next ones, in turn.
    pub known: usize,
    /// The slot of each row.
    pub slots: Slots,
    /// The row at which each new series first came.
    pub first_rows: Slots,
    /// The ring, in which link 0 marks the start and link n + 1 stands for slot n.
    links: Vec<Link>,
    /// The link of the last row.
    at: usize,
}

#[derive(Clone, Copy)]
struct Link {
    before: u32,
    after: u32,
}

impl Walk {
    fn new(known: usize) -> Self {
        let link = |at: u32| Link { before: at.wrapping_sub(1), after: at + 1 };
        let mut links: Vec<_> = (0..known as u32 + 1).map(link).collect();
        links[0].before = known as u32;
        links[known].after = 0;
        Self { known, slots: Slots::default(), first_rows: Slots::default(), links, at: 0 }
    }

    /// Finds and writes the way of some rows through some series, both given by their hashes.
    pub fn write(mut series: Vec<u64>, rows: &[u64], out: &mut Writer) -> Self {
        let mut walk = Self::new(series.len());
        // The count of ordinary rows before each exception, the exceptions, and the jumps' targets.
        let mut gaps = Vec::new();
        let mut exceptions = Vec::new();
        let mut jumps = Vec::new();
        // Most batches never need this index.
        let mut slot_of: Option<HashMap<u64, usize>> = None;
        loop {
            let gap = walk.follow(|row, slot| rows.get(row) == Some(&series[slot]));
            let Some(&hash) = rows.get(walk.slots.len()) else { break };
            gaps.push(gap as i64);
            let near = (0..=LONGEST_STEP).zip(walk.ahead()).find(|&(_, slot)| series[slot] == hash);
            if let Some((step, slot)) = near {
                walk.visit(slot..slot + 1);
                exceptions.push(step);
                continue;
            }
            let index = slot_of.get_or_insert_with(|| {
                let mut index = HashMap::with_capacity(series.len().max(rows.len()));
                index.extend(series.iter().copied().zip(0..));
                index
            });
            let slot = *index.entry(hash).or_insert(series.len());
            if slot < series.len() {
                walk.jump(slot);
                jumps.push(slot as i64);
                exceptions.push(JUMP);
            } else {
                walk.add();
                series.push(hash);
                exceptions.push(NEW);
            }
        }
        out.varint(exceptions.len() as u64);
        [gaps, exceptions, jumps].iter().for_each(|column| out.ints(column));
        walk
    }

    /// The inverse of [`Self::write`].
    pub fn read(known: usize, rows: usize, input: &mut Reader) -> Result<Self> {
        let astray = || corrupt("its rows are not of the series that are known here");
        let count = Some(input.count()?).filter(|&count| count <= rows).ok_or_else(astray)?;
        let gaps = input.ints(count)?;
        let exceptions = input.ints(count)?;
        let jump_count = exceptions.iter().filter(|&&exception| exception == JUMP).count();
        let mut jumps = input.ints(jump_count)?.into_iter();

        let mut walk = Self::new(known);
        for (gap, exception) in gaps.into_iter().zip(exceptions) {
            let end = walk.slots.len().saturating_add(gap as usize);
            if end >= rows || walk.follow(|row, _| row < end) != gap as usize {
                return Err(astray());
            }
            match exception {
                NEW => walk.add(),
                JUMP => {
                    let slot = jumps.next().map(|slot| slot as usize);
                    walk.jump(slot.filter(|&slot| slot < walk.slot_count()).ok_or_else(astray)?);
                }
                step @ 0..=LONGEST_STEP => {
                    let slot = walk.ahead().nth(step as usize).ok_or_else(astray)?;
                    walk.visit(slot..slot + 1);
                }
                _ => return Err(astray()),
            }
        }
        walk.follow(|row, _| row < rows);
        if walk.slots.len() == rows { Ok(walk) } else { Err(astray()) }
    }

    /// How many slots there are, with those of the new series.
    pub fn slot_count(&self) -> usize {
        self.links.len() - 1
    }

    /// The slots that are to be kept, in the order in which the next batch is expected.
    pub fn order(&self, is_kept: impl Fn(usize) -> bool) -> Slots {
        let mut order = Slots::default();
        let mut link = 0;
        while let Some(first) = (self.links[link].after as usize).checked_sub(1) {
            let run = self.run_from(first, &is_kept);
            link = run.end.max(first + 1);
            order.push(run);
        }
        order
    }

    /// Visits the next slots of the ring for as long as each `fits` the next row, and counts them.
    fn follow(&mut self, fits: impl Fn(usize, usize) -> bool) -> usize {
        let rows_before = self.slots.len();
        loop {
            let row = self.slots.len();
            let first = self.ahead().next();
            let run = first.map(|first| self.run_from(first, |it| fits(row + (it - first), it)));
            match run.filter(|run| !run.is_empty()) {
                Some(run) => self.visit(run),
                None => return row - rows_before,
            }
        }
    }

    /// The longest run of slots from `first` on that pass a test and are neighbours in the ring.
    /// No load here depends on the one before, which makes this faster than following the links.
    fn run_from(&self, first: usize, passes: impl Fn(usize) -> bool) -> Range<usize> {
        for (slot, link) in (first..).zip(&self.links[first + 1..]) {
            if !passes(slot) {
                return first..slot;
            }
            if link.after as usize != slot + 2 {
                return first..slot + 1;
            }
        }
        unreachable!("the last link has no higher one to point to")
    }

    /// The slots after the last row's, once round the ring. A batch may go round many times.
    fn ahead(&self) -> impl Iterator<Item = usize> {
        let mut link = self.at;
        let links = std::iter::repeat_with(move || {
            link = self.links[link].after as usize;
            link
        });
        links.take(self.links.len()).filter_map(|link| link.checked_sub(1))
    }

    fn visit(&mut self, run: Range<usize>) {
        self.at = run.end;
        self.slots.push(run);
    }

    fn add(&mut self) {
        let link = self.links.len() as u32;
        let row = self.slots.len();
        self.links.push(Link { before: link, after: link });
        self.first_rows.push(row..row + 1);
        self.jump(link as usize - 1);
    }

    fn jump(&mut self, slot: usize) {
        let link = slot as u32 + 1;
        let at = self.at as u32;
        if link != at {
            let Link { before, after } = self.links[link as usize];
            self.connect(before, after);
            self.connect(link, self.links[self.at].after);
            self.connect(at, link);
        }
        self.visit(slot..slot + 1);
    }

    fn connect(&mut self, before: u32, after: u32) {
        self.links[before as usize].after = after;
        self.links[after as usize].before = before;
    }
}
