//! What a delta refresh says of the rows that have ceased to count.
//!
//! | a group that has lost rows is | and the caller is sent |
//! | --- | --- |
//! | finished | its new statistics, like any that has changed; or its key, if it is *gone* |
//! | open | the states of the removed rows, or a few as [edits](super::edits), which it subtracts |
//! | open, and an extreme or a value of a set has left | its key: the group is *void* |
//!
//! The caller has only the merge of all partitions' states, so it gathers a void group again from all.

use arrow::array::{ArrayRef, RecordBatch};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{
    fold::{CellTypes, Cells, Keys},
    plan::GroupPlan,
};

/// The bits of the first byte, which say what follows.
const VOIDS_ALL: u8 = 1;
const HAS_ROWS: u8 = 2;
const HAS_VOID: u8 = 4;
const HAS_GONE: u8 = 8;

/// What some partitions have lost.
pub struct Removals {
    /// Whether one of them cannot say, so that the caller must begin again.
    pub voids_all: bool,
    /// The removed rows of open groups. The states that ignore repeats are empty.
    pub rows: Cells,
    pub void: Keys,
    pub gone: Keys,
}

/// Finished groups, each of which replaces any earlier one with its key.
pub struct Changes {
    pub rows: Vec<RecordBatch>,
    /// The keys of groups that have lost their last row, each with how many of `rows` came before that.
    pub gone: Vec<(usize, Vec<ArrayRef>)>,
    /// Whether the groups that are not among them are gone too.
    pub are_all: bool,
}

impl Changes {
    /// These are all the groups that there are.
    pub fn all(rows: Vec<RecordBatch>) -> Self {
        Self { rows, gone: Vec::new(), are_all: true }
    }
}

impl Removals {
    pub fn new(plan: &GroupPlan) -> Result<Self> {
        let (void, gone) = (Keys::new(&plan.types.keys)?, Keys::new(&plan.types.keys)?);
        Ok(Self { voids_all: false, rows: Cells::new(&plan.types, |_| false)?, void, gone })
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.heap_bytes() + self.void.heap_bytes() + self.gone.heap_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.parts() == 0
    }

    fn parts(&self) -> u8 {
        let lists = [(self.rows.keys(), HAS_ROWS), (&self.void, HAS_VOID), (&self.gone, HAS_GONE)];
        let parts = lists.into_iter().filter(|(keys, _)| keys.len() > 0).map(|(_, bit)| bit);
        if self.voids_all { VOIDS_ALL } else { parts.sum() }
    }

    pub fn write(&self, out: &mut Writer) -> Result<()> {
        let parts = self.parts();
        out.u8(parts);
        if parts & HAS_ROWS != 0 {
            self.rows.write(&self.rows.keys().sorted(), out)?;
        }
        for (keys, bit) in [(&self.void, HAS_VOID), (&self.gone, HAS_GONE)] {
            if parts & bit != 0 {
                out.varint(keys.len() as u64);
                keys.columns(&keys.sorted())?.iter().try_for_each(|column| out.column(column))?;
            }
        }
        Ok(())
    }

    /// Merges in what [`Self::write`] wrote.
    pub fn absorb(&mut self, types: &CellTypes, input: &mut Reader) -> Result<()> {
        let parts = input.u8()?;
        self.voids_all |= parts & VOIDS_ALL != 0;
        if parts & HAS_ROWS != 0 {
            self.rows.read(types, input)?;
        }
        for (keys, bit) in [(&mut self.void, HAS_VOID), (&mut self.gone, HAS_GONE)] {
            if parts & bit != 0 {
                let count = input.count()?;
                let columns = types.keys.iter().map(|key| input.column(key, count));
                keys.number(&columns.collect::<Result<Vec<_>>>()?)?;
            }
        }
        Ok(())
    }
}
