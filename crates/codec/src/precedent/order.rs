//! Which thing each row is about, as a walk round the things in the order in which they last came.
//!
//! Most rows take one step, and only the others are written: a step over a few absent things, a new
//! thing, or a jump. A new thing, and one that was jumped to, is put after the row before it, so the
//! order follows the producer's and mends itself when that changes.

use hashbrown::HashMap;
use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

/// A step is the number of things stepped over, or one of these.
const NEW: i64 = -1;
const JUMP: i64 = -2;
const LONGEST_STEP: i64 = 5;

/// A batch's way through the slots.
pub(super) struct Walk {
    /// How many slots there were before. New things get the next ones, in turn.
    pub known: usize,
    /// The slot of each row.
    pub slots: Vec<u32>,
    /// The row at which each new thing first came.
    pub first_rows: Vec<u32>,
    /// A ring, in which link 0 marks the start and link n + 1 is slot n.
    links: Vec<Link>,
    at: usize,
}

#[derive(Clone, Copy)]
struct Link {
    before: u32,
    after: u32,
}

impl Walk {
    fn new(known: usize, rows: usize) -> Self {
        let last = known as u32;
        let link = |at| Link {
            before: if at == 0 { last } else { at - 1 },
            after: if at == last { 0 } else { at + 1 },
        };
        let links = (0..=last).map(link).collect();
        Self { known, slots: Vec::with_capacity(rows), first_rows: Vec::new(), links, at: 0 }
    }

    /// Finds and writes the way of some rows through some things, both given by their hashes.
    pub fn write(mut things: Vec<u64>, rows: &[u64], out: &mut Writer) -> Self {
        let mut walk = Self::new(things.len(), rows.len());
        let (mut gaps, mut steps, mut jumps, mut gap) = (vec![], vec![], vec![], 0);
        // Most batches never need it.
        let mut slot_of: Option<HashMap<u64, usize>> = None;
        for &row in rows {
            let near = (0..=LONGEST_STEP).zip(walk.ahead()).find(|&(_, slot)| things[slot] == row);
            let step = if let Some((step, slot)) = near {
                walk.visit(slot);
                step
            } else {
                let all = slot_of.get_or_insert_with(|| things.iter().copied().zip(0..).collect());
                let slot = *all.entry(row).or_insert(things.len());
                if slot < things.len() {
                    walk.jump(slot);
                    jumps.push(slot as i64);
                    JUMP
                } else {
                    walk.add();
                    things.push(row);
                    NEW
                }
            };
            if step == 0 {
                gap += 1;
            } else {
                gaps.push(std::mem::take(&mut gap));
                steps.push(step);
            }
        }
        out.varint(steps.len() as u64);
        [gaps, steps, jumps].iter().for_each(|column| out.ints(column));
        walk
    }

    /// The inverse of [`Self::write`].
    pub fn read(known: usize, rows: usize, input: &mut Reader) -> Result<Self> {
        let astray = || corrupt("its rows are not of the things that are known here");
        let count = Some(input.count()?).filter(|&count| count <= rows).ok_or_else(astray)?;
        let (gaps, unusual) = (input.ints(count)?, input.ints(count)?);
        let mut jumps =
            input.ints(unusual.iter().filter(|&&step| step == JUMP).count())?.into_iter();
        let (mut steps, mut row) = (vec![0; rows], 0usize);
        for (gap, step) in gaps.into_iter().zip(unusual) {
            row = row.saturating_add(gap as usize);
            *steps.get_mut(row).ok_or_else(astray)? = step;
            row += 1;
        }
        let mut walk = Self::new(known, rows);
        for step in steps {
            match step {
                NEW => walk.add(),
                JUMP => {
                    let slot = jumps.next().map(|slot| slot as usize);
                    walk.jump(slot.filter(|&slot| slot < walk.links.len() - 1).ok_or_else(astray)?);
                }
                0..=LONGEST_STEP => {
                    let slot = walk.ahead().nth(step as usize);
                    walk.visit(slot.ok_or_else(astray)?);
                }
                _ => return Err(astray()),
            }
        }
        Ok(walk)
    }

    /// Every slot, in the order in which the next batch is expected.
    pub fn order(&self) -> impl Iterator<Item = u32> {
        self.round_from(0).take_while(|&link| link != 0).map(|link| link as u32 - 1)
    }

    /// The slots after the last row's, once round. A batch may hold many rounds of readings.
    fn ahead(&self) -> impl Iterator<Item = usize> {
        self.round_from(self.at).take(self.links.len()).filter_map(|link| link.checked_sub(1))
    }

    fn round_from(&self, mut link: usize) -> impl Iterator<Item = usize> {
        std::iter::repeat_with(move || {
            link = self.links[link].after as usize;
            link
        })
    }

    fn visit(&mut self, slot: usize) {
        self.at = slot + 1;
        self.slots.push(slot as u32);
    }

    fn add(&mut self) {
        let link = self.links.len() as u32;
        self.links.push(Link { before: link, after: link });
        self.first_rows.push(self.slots.len() as u32);
        self.jump(link as usize - 1);
    }

    fn jump(&mut self, slot: usize) {
        let (link, at) = (slot as u32 + 1, self.at as u32);
        if link != at {
            let Link { before, after } = self.links[link as usize];
            self.connect(before, after);
            self.connect(link, self.links[self.at].after);
            self.connect(at, link);
        }
        self.visit(slot);
    }

    fn connect(&mut self, before: u32, after: u32) {
        self.links[before as usize].after = after;
        self.links[after as usize].before = before;
    }
}
