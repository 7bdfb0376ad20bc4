//! States together with the batches that went into them.
//!
//! The states are private to this file, and every way to change them also takes the coverage of
//! what is added. So nothing can be counted twice, and nothing can be finished that has a gap.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Coverage, Error, Result};

use crate::{
    fold::{Cells, FirstRows, Selected, batch_of},
    plan::{Plan, Target},
};

const ROWS_PER_BATCH: usize = 8192;

/// States that are still being filled, and make no claim yet.
pub struct Draft {
    plan: Arc<Plan>,
    body: Body,
}

enum Body {
    Groups(Cells),
    Rows(FirstRows),
}

impl Draft {
    pub fn new(plan: &Arc<Plan>) -> Result<Self> {
        let body = match &plan.target {
            Target::Groups(_, types) => Body::Groups(Cells::new(types)?),
            Target::Rows(wanted) => Body::Rows(FirstRows::new(wanted)),
        };
        Ok(Self { plan: plan.clone(), body })
    }

    /// Starts from cells that were taken from a rollup.
    pub fn from_cells(plan: &Arc<Plan>, cells: Cells) -> Self {
        Self { plan: plan.clone(), body: Body::Groups(cells) }
    }

    /// Folds in rows that have the columns which the plan reads.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let Selected { columns, rows } = self.plan.selection.apply(batch)?;
        match &mut self.body {
            Body::Groups(cells) => cells.add(&columns, rows),
            Body::Rows(first) => first.add(columns, rows),
        }
    }

    /// Whether further rows can change nothing.
    pub fn is_full(&self) -> bool {
        matches!(&self.body, Body::Rows(first) if first.is_full())
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.body {
            Body::Groups(cells) => cells.heap_bytes(),
            Body::Rows(first) => first.heap_bytes(),
        }
    }

    /// Declares what was folded in. Nothing but a merge can be added afterwards.
    pub fn seal(self, coverage: Coverage) -> Partial {
        Partial { coverage, states: self }
    }
}

/// The states of exactly the batches in its coverage.
pub struct Partial {
    coverage: Coverage,
    states: Draft,
}

impl Partial {
    /// The partial of no batches.
    pub fn empty(plan: &Arc<Plan>) -> Result<Self> {
        Ok(Draft::new(plan)?.seal(Coverage::default()))
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn heap_bytes(&self) -> usize {
        self.states.heap_bytes()
    }

    /// Fails if the two have a batch in common.
    pub fn merge(mut self, other: Self) -> Result<Self> {
        if self.coverage.tiles().is_empty() {
            return Ok(other);
        }
        self.coverage = self.coverage.join(&other.coverage)?;
        match (&mut self.states.body, other.states.body) {
            (Body::Groups(ours), Body::Groups(theirs)) => ours.merge(&theirs)?,
            (Body::Rows(ours), Body::Rows(theirs)) => {
                let theirs = theirs.best()?;
                ours.add(theirs.columns().to_vec(), theirs.num_rows())?;
            }
            _ => unreachable!("only partials of one plan are merged"),
        }
        Ok(self)
    }

    pub fn encode(&self) -> Result<Bytes> {
        let mut out = Writer::new();
        match &self.states.body {
            Body::Groups(cells) => cells.encode(&mut out)?,
            Body::Rows(first) => out.rows(&first.best()?)?,
        }
        Ok(out.into_bytes().into())
    }

    pub fn decode(plan: &Arc<Plan>, coverage: Coverage, bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let body = match &plan.target {
            Target::Groups(_, types) => Body::Groups(Cells::decode(types, &mut input)?),
            Target::Rows(wanted) => {
                let rows = input.rows(&wanted.schema, None)?;
                let mut first = FirstRows::new(wanted);
                first.add(rows.columns().to_vec(), rows.num_rows())?;
                Body::Rows(first)
            }
        };
        input.finish()?;
        Ok(Draft { plan: plan.clone(), body }.seal(coverage))
    }

    /// The result, provided that it covers exactly what the ledger expects.
    pub fn finish(self, expected: &Coverage) -> Result<Vec<RecordBatch>> {
        if self.coverage != *expected {
            let message = format!("a result covers {:?}, not {expected:?}", self.coverage);
            return Err(Error::new(Code::Internal, message));
        }
        let Draft { plan, body } = self.states;
        match (body, &plan.target) {
            (Body::Groups(cells), Target::Groups(grouping, _)) => {
                let groups = cells.keys().sorted();
                let finish = |some: &[usize]| {
                    batch_of(&plan.output, grouping.finish(&cells, some)?, some.len())
                };
                groups.chunks(ROWS_PER_BATCH).map(finish).collect()
            }
            (Body::Rows(first), _) => Ok(vec![first.best()?]),
            _ => unreachable!("a body is made from its plan's target"),
        }
    }
}
