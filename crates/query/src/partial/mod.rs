//! States together with the batches that went into them.
//!
//! The states are private to this module, and every way to change them also takes the coverage of
//! what is added. So nothing can be counted twice, and nothing can be finished that has a gap.

pub mod finished;
mod open;
mod subsets;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Coverage, Error, Result};

use self::open::OpenGroups;
pub use self::{
    open::{Outgoing, Tally},
    subsets::Subsets,
};
use crate::{
    fold::{Cells, FirstRows},
    memory::Grant,
    plan::{GroupPlan, Plan, Target},
};

/// The states of exactly the batches in its coverage.
pub struct Partial {
    coverage: Coverage,
    body: Body,
    /// What one decoded column may take, should a forged partial claim more than it has.
    limit_bytes: usize,
}

enum Body {
    Groups {
        plan: Arc<GroupPlan>,
        open: Box<OpenGroups>,
        /// As their workers wrote them, oldest first. A merger has no reason to read them.
        finished: Vec<Bytes>,
    },
    Rows(FirstRows),
}

/// The wire form of some groups.
pub fn encode_groups(open: &Outgoing, finished: &[Bytes]) -> Result<Bytes> {
    let mut out = Writer::new();
    open.write(&mut out)?;
    finished.iter().for_each(|groups| out.bytes(groups));
    Ok(out.into_bytes().into())
}

/// Merges in what [`encode_groups`] wrote.
fn absorb_groups(
    open: &mut OpenGroups,
    finished: &mut Vec<Bytes>,
    input: &mut Reader,
) -> Result<()> {
    open.absorb(input)?;
    while input.remaining() > 0 {
        finished.push(Bytes::copy_from_slice(input.bytes()?));
    }
    Ok(())
}

/// The wire form of no groups.
pub fn encode_no_groups() -> Bytes {
    let mut out = Writer::new();
    out.varint(0);
    out.into_bytes().into()
}

/// The wire form of some plain rows.
pub fn encode_rows(first: &FirstRows) -> Result<Bytes> {
    let mut out = Writer::new();
    out.rows(&first.best()?)?;
    Ok(out.into_bytes().into())
}

impl Partial {
    /// The partial of no batches.
    pub fn empty(plan: &Plan, limit_bytes: usize) -> Result<Self> {
        let body = match &plan.target {
            Target::Groups(plan) => Body::Groups {
                plan: plan.clone(),
                open: Box::new(OpenGroups::new(plan)?),
                finished: Vec::new(),
            },
            Target::Rows(wanted) => Body::Rows(FirstRows::new(wanted)),
            Target::Stream(_) => return Err(Error::corrupt("a stream has no partials")),
        };
        Ok(Self { coverage: Coverage::default(), body, limit_bytes })
    }

    /// Has a grant hold its memory. Too many groups can be shuffled instead, and plain rows streamed.
    pub fn charge(&self, grant: &Grant) -> Result<()> {
        match &self.body {
            Body::Groups { .. } => grant.resize(self.heap_bytes()),
            Body::Rows(first) => grant.resize_for_rows(first),
        }
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.body {
            Body::Groups { open, finished, .. } => {
                open.heap_bytes() + finished.iter().map(Bytes::len).sum::<usize>()
            }
            Body::Rows(first) => first.heap_bytes(),
        }
    }

    /// How many groups travelled as states.
    pub fn open_groups(&self) -> usize {
        match &self.body {
            Body::Groups { open, .. } => open.len(),
            Body::Rows(_) => 0,
        }
    }

    /// Takes in batches that have no row for this query.
    pub fn pass_over(&mut self, coverage: &Coverage) -> Result<()> {
        self.coverage = self.coverage.join(coverage)?;
        Ok(())
    }

    /// Merges in a partial from the wire. Fails if the two have a batch in common.
    pub fn absorb(mut self, coverage: &Coverage, bytes: &[u8]) -> Result<Self> {
        self.pass_over(coverage)?;
        let mut input = Reader::with_limit(bytes, self.limit_bytes);
        match &mut self.body {
            Body::Groups { open, finished, .. } => absorb_groups(open, finished, &mut input)?,
            Body::Rows(first) => {
                let rows = input.rows(&first.schema(), None)?;
                first.add(rows.columns().to_vec(), rows.num_rows())?;
            }
        }
        input.finish().map(|()| self)
    }

    /// Merges in a partial that was gathered later. Fails if the two have a batch in common.
    pub fn merge(mut self, later: Self) -> Result<Self> {
        self.pass_over(&later.coverage)?;
        match (&mut self.body, later.body) {
            (
                Body::Groups { open, finished, .. },
                Body::Groups { open: more, finished: news, .. },
            ) => {
                open.merge(*more)?;
                finished.extend(news);
            }
            (Body::Rows(ours), Body::Rows(theirs)) => {
                let theirs = theirs.best()?;
                ours.add(theirs.columns().to_vec(), theirs.num_rows())?;
            }
            _ => unreachable!("only partials of one plan are merged"),
        }
        Ok(self)
    }

    pub fn encode(&self, salt: u64) -> Result<Bytes> {
        match &self.body {
            Body::Groups { open, finished, .. } => encode_groups(&open.outgoing(salt)?, finished),
            Body::Rows(first) => encode_rows(first),
        }
    }

    /// The states of the groups that have been merged.
    pub fn open_cells(&self) -> Option<&Cells> {
        match &self.body {
            Body::Groups { open, .. } => Some(open.cells()),
            Body::Rows(_) => None,
        }
    }

    /// What [`Self::take_changes`] would give next if some deltas were merged in, which are of rows
    /// in the same batches but outside the plan's window. The partial itself stays as it is.
    pub fn extended(&self, deltas: &[Bytes], expected: &Coverage) -> Result<Vec<RecordBatch>> {
        let Body::Groups { plan, open, finished } = &self.body else {
            unreachable!("only groups are cached")
        };
        let mut added = OpenGroups::new(plan)?;
        let mut finished = finished.clone();
        for delta in deltas {
            absorb_groups(
                &mut added,
                &mut finished,
                &mut Reader::with_limit(delta, self.limit_bytes),
            )?;
        }
        let mut copy = open.copy_of(&plan.groups_to_revise(open.cells(), added.cells())?)?;
        copy.merge(added)?;
        let body = Body::Groups { plan: plan.clone(), open: Box::new(copy), finished };
        let mut copy =
            Self { coverage: self.coverage.clone(), body, limit_bytes: self.limit_bytes };
        copy.take_changes(expected)
    }

    fn check_covers(&self, expected: &Coverage) -> Result<()> {
        let message = || format!("a result covers {:?}, not {expected:?}", self.coverage);
        (self.coverage == *expected)
            .then_some(())
            .ok_or_else(|| Error::new(Code::Internal, message()))
    }

    /// The finished rows that have changed since the last call, provided that the partial covers
    /// exactly what the ledger expects. A later row of a group replaces an earlier one. Under a
    /// pushdown they are all the needed rows, changed or not.
    pub fn take_changes(&mut self, expected: &Coverage) -> Result<Vec<RecordBatch>> {
        self.check_covers(expected)?;
        match &mut self.body {
            Body::Groups { plan, open, finished } => {
                let read = |bytes: Bytes| {
                    finished::read(plan, Reader::with_limit(&bytes, self.limit_bytes))
                };
                if plan.pushdown.is_none() {
                    return finished.drain(..).map(read).chain([open.take_changes()]).collect();
                }
                finished::keep_latest(finished)?;
                let all = finished.iter().cloned().map(read).chain([open.take_all()]);
                Ok(vec![plan.pruned(&all.collect::<Result<Vec<_>>>()?)?])
            }
            Body::Rows(first) => Ok(vec![first.best()?]),
        }
    }
}
