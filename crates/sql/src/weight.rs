//! The limit on what a query sends to the tables' rows.
//!
//! Fragments are the only part of a statement that leaves its sandbox. The gateway and every worker
//! decode, type, copy and compile them, so their size must bound the time and memory of all that.

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    logical_expr::Expr,
};
use tallyfold_model::{Code, Error, Result};

use crate::{Fragment, listed::Listed, lookup::Lookup, size::constant_bytes};

/// Space for a list of 32,000 constants, or for 4 MiB of text.
pub(crate) const MOST_BYTES: usize = 4 << 20;
/// The memory of the sets of rows that are tested, which all copies of a fragment share.
const MOST_SET_BYTES: usize = 256 << 20;
/// About what a column, a constant or an operator takes in memory.
const NODE_BYTES: usize = 120;
/// A little less than a worker decodes, since the gateway may put a fragment's parts together anew.
const DEEPEST: usize = 250;
const MOST_VISITS: usize = 1 << 17;
/// Up to these, handling a fragment takes a few milliseconds at most.
const LIGHT_BYTES: usize = 256 << 10;
const LIGHT_VISITS: usize = 2000;
/// About how many copies of a fragment its compiled plan holds.
const COPIES: usize = 5;

/// What it takes to handle some expressions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    bytes: usize,
    set_bytes: usize,
    depth: usize,
    /// How many nodes DataFusion visits to type them. It walks a `CASE` twice, so each level doubles that.
    visits: usize,
}

impl Weight {
    /// That of all the fragments together.
    pub fn of<'a>(fragments: impl IntoIterator<Item = &'a Fragment>) -> Self {
        Self::of_expressions(fragments.into_iter().flat_map(Fragment::expressions))
    }

    pub(crate) fn of_expressions<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut weight = Self::default();
        let mut waiting = Vec::from_iter(exprs.into_iter().map(|expr| (expr, 1, 1usize)));
        while let Some((node, depth, visits)) = waiting.pop() {
            weight.bytes += NODE_BYTES + node.as_literal().map_or(0, constant_bytes);
            weight.set_bytes += Listed::of(node).map_or(0, |(it, _)| it.rows.indexed_bytes());
            weight.depth = weight.depth.max(depth);
            weight.visits = weight.visits.saturating_add(visits);
            let factor = if matches!(node, Expr::Case(_)) { 2 } else { 1 };
            let residual = Lookup::of(node).and_then(|(lookup, _)| lookup.residual.as_ref());
            waiting.extend(residual.map(|it| (it, depth + 1, visits)));
            let _ = node.apply_children(|child| {
                waiting.push((child, depth + 1, visits.saturating_mul(factor)));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        weight
    }

    /// Refuses expressions that are too large to be sent together.
    pub fn check(self) -> Result<()> {
        let is_within = self.bytes <= MOST_BYTES
            && self.set_bytes <= MOST_SET_BYTES
            && self.depth <= DEEPEST
            && self.visits <= MOST_VISITS;
        is_within.then_some(()).ok_or_else(too_heavy)
    }

    /// Whether compiling them could hold up other tasks.
    pub fn is_heavy(self) -> bool {
        self.bytes + self.set_bytes > LIGHT_BYTES || self.visits > LIGHT_VISITS
    }

    /// About the memory that they take once they are compiled.
    pub fn compiled_bytes(self) -> usize {
        COPIES * self.bytes + self.set_bytes
    }
}

pub(crate) fn too_heavy() -> Error {
    Error::new(Code::TooLarge, "the expressions over a table's rows are too large or too deep")
}
