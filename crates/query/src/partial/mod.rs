//! States together with the batches that went into them.
//!
//! The states are private to this module, and every way to change them also takes the coverage of
//! what is added. So nothing can be counted twice, and nothing can be finished that has a gap,
//! or a group that a removal has made void.

pub mod edits;
pub mod finished;
mod open;
mod removals;
mod subsets;

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::ArrayRef;
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Coverage, Error, PartitionId, Result};

use self::open::OpenGroups;
pub use self::{
    open::{Counted, Outgoing, Tally},
    removals::{Changes, Removals},
    subsets::Subsets,
};
use crate::{
    fold::{Cells, FirstRows},
    memory::Grant,
    plan::{GroupPlan, Plan, Target},
    tuning::gateway::BRIEF_BYTES,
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
        /// What the partitions have lost. A merger passes it on, and the gateway subtracts it.
        removals: Option<Box<Removals>>,
        /// The keys of groups that have lost their last row, each with how many of `finished` are older.
        gone: Vec<(usize, Vec<ArrayRef>)>,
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

/// The same groups, followed by what has been removed. An empty list of finished groups, which no
/// worker writes, marks the place, so that a reply without removals pays nothing for them.
/// Any [`edits`] are appended to that.
pub fn with_removals(groups: &[u8], removals: &Removals) -> Result<Bytes> {
    let mut out = Writer::new();
    out.raw(groups);
    out.bytes(&[]);
    removals.write(&mut out)?;
    Ok(out.into_bytes().into())
}

/// Merges in what [`encode_groups`] wrote, and says whether removals follow.
fn absorb_groups(
    open: &mut OpenGroups,
    finished: &mut Vec<Bytes>,
    input: &mut Reader,
) -> Result<bool> {
    open.absorb(input)?;
    absorb_finished(finished, input)
}

/// The same after the open groups.
fn absorb_finished(finished: &mut Vec<Bytes>, input: &mut Reader) -> Result<bool> {
    while input.remaining() > 0 {
        match input.bytes()? {
            [] => return Ok(true),
            groups => finished.push(Bytes::copy_from_slice(groups)),
        }
    }
    Ok(false)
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
                removals: None,
                gone: Vec::new(),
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
            Body::Groups { open, finished, removals, .. } => {
                open.heap_bytes()
                    + finished.iter().map(Bytes::len).sum::<usize>()
                    + removals.as_ref().map_or(0, |it| it.heap_bytes())
            }
            Body::Rows(first) => first.heap_bytes(),
        }
    }

    /// Whether it has only a few small groups to add, and none to remove.
    pub fn is_brief(&self) -> bool {
        matches!(self.body, Body::Groups { removals: None, .. })
            && self.heap_bytes() <= 16 * BRIEF_BYTES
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
            Body::Groups { plan, open, finished, removals, .. } => {
                if absorb_groups(open, finished, &mut input)? {
                    let mut all =
                        removals.take().map_or_else(|| Removals::new(plan).map(Box::new), Ok)?;
                    all.absorb(&plan.types, &mut input)?;
                    if input.remaining() > 0 {
                        let [added, removed] = edits::read(plan, &mut input)?;
                        open.merge_cells(&added)?;
                        all.rows.merge(&removed)?;
                    }
                    *removals = Some(all);
                }
            }
            Body::Rows(first) => {
                let rows = input.rows(&first.schema(), None)?;
                first.add(rows.columns().to_vec(), rows.num_rows())?;
            }
        }
        input.finish().map(|()| self)
    }

    /// The same for an empty partial and the first of the partials of one range of a shuffle, all at one
    /// stroke. It takes them until they have about so many bytes in memory, and says how many that was.
    pub fn absorb_range<'a>(
        &mut self,
        partials: impl Iterator<Item = (&'a Coverage, &'a [u8])>,
        most_bytes: usize,
    ) -> Result<usize> {
        let Body::Groups { open, finished, .. } = &mut self.body else { return Ok(0) };
        let (coverages, mut inputs): (Vec<_>, Vec<_>) =
            partials.map(|(it, bytes)| (it, Reader::with_limit(bytes, self.limit_bytes))).unzip();
        let count = open.absorb_range(&mut inputs, most_bytes)?;
        for (coverage, mut input) in coverages.into_iter().zip(inputs).take(count) {
            self.coverage = self.coverage.join(coverage)?;
            absorb_finished(finished, &mut input)?;
            input.finish()?;
        }
        Ok(count)
    }

    /// Merges in a partial that was gathered later, and subtracts the rows that it says are removed.
    /// Fails if the two have a batch in common.
    pub fn merge(mut self, later: Self) -> Result<Self> {
        self.pass_over(&later.coverage)?;
        match (&mut self.body, later.body) {
            (
                Body::Groups { open, finished, gone, .. },
                Body::Groups { open: more, finished: news, removals, .. },
            ) => {
                open.merge(*more)?;
                finished.extend(news);
                if let Some(removals) = removals {
                    let keys = [removals.gone.all()?, open.subtract(&removals)?];
                    let keys = keys.into_iter().filter(|keys| !keys[0].is_empty());
                    gone.extend(keys.map(|keys| (finished.len(), keys)));
                }
            }
            (Body::Rows(ours), Body::Rows(theirs)) => {
                let theirs = theirs.best()?;
                ours.add(theirs.columns().to_vec(), theirs.num_rows())?;
            }
            _ => unreachable!("only partials of one plan are merged"),
        }
        Ok(self)
    }

    /// Whether some partition could not say what it has lost, so that the earlier partial is of no use.
    pub fn voids_all(&self) -> bool {
        matches!(&self.body, Body::Groups { removals: Some(removals), .. } if removals.voids_all)
    }

    /// The keys of the groups that must be gathered again before any can be finished, if there are any.
    pub fn void_keys(&self) -> Result<Option<Vec<ArrayRef>>> {
        match &self.body {
            Body::Groups { open, .. } => open.void_keys(),
            Body::Rows(_) => Ok(None),
        }
    }

    /// The partitions that have sent only a sample of some group's strays.
    pub fn samplers(&self) -> BTreeSet<PartitionId> {
        match &self.body {
            Body::Groups { open, .. } => open.samplers(),
            Body::Rows(_) => BTreeSet::new(),
        }
    }

    /// Whether the [samplers](Self::samplers) must send all their strays before any group can be finished.
    pub fn has_too_sparse_a_sample(&self) -> bool {
        matches!(&self.body, Body::Groups { open, .. } if open.has_too_sparse_a_sample())
    }

    /// Replaces the void groups by those of a partial of the same batches.
    pub fn replace_void(mut self, fresh: Self) -> Result<Self> {
        fresh.check_covers(&self.coverage)?;
        let (Body::Groups { open, finished, gone, .. }, Body::Groups { open: fresh, .. }) =
            (&mut self.body, fresh.body)
        else {
            unreachable!("only groups can be void")
        };
        gone.push((finished.len(), open.replace_void(*fresh)?));
        Ok(self)
    }

    pub fn encode(&self, salt: u64) -> Result<Bytes> {
        match &self.body {
            Body::Groups { open, finished, removals, .. } => {
                let groups = encode_groups(&open.outgoing(salt)?, finished)?;
                removals.as_ref().map_or(Ok(groups.clone()), |it| with_removals(&groups, it))
            }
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
    pub fn extended(&self, deltas: &[Bytes], expected: &Coverage) -> Result<Changes> {
        let Body::Groups { plan, open, finished, .. } = &self.body else {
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
        let (plan, open) = (plan.clone(), Box::new(copy));
        let body = Body::Groups { plan, open, finished, removals: None, gone: Vec::new() };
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
    /// exactly what the ledger expects. Under a pushdown they are all the needed rows, changed or not.
    pub fn take_changes(&mut self, expected: &Coverage) -> Result<Changes> {
        self.check_covers(expected)?;
        if self.void_keys()?.is_some() {
            return Err(Error::new(Code::Internal, "a result has groups that are void"));
        }
        let all = |rows| Changes::all(vec![rows]);
        match &mut self.body {
            Body::Groups { plan, open, finished, gone, .. } => {
                let gone = std::mem::take(gone);
                let read = |bytes: Bytes| {
                    finished::read(plan, Reader::with_limit(&bytes, self.limit_bytes))
                };
                if plan.pushdown.is_none() {
                    let rows = finished.drain(..).map(read).chain([open.take_changes()]);
                    return Ok(Changes {
                        rows: rows.collect::<Result<_>>()?,
                        gone,
                        are_all: false,
                    });
                }
                finished::keep_latest(finished)?;
                let rows = finished.iter().cloned().map(read).chain([open.take_all()]);
                plan.pruned(&rows.collect::<Result<Vec<_>>>()?).map(all)
            }
            Body::Rows(first) => first.best().map(all),
        }
    }
}
