//! Finds, among many rows with the same keys, those whose range may hold a value.
//!
//! A join such as `valid_from <= ts AND ts < valid_to` would otherwise test each reading against all the prices
//! of its tariff. The search only leaves out rows that cannot match. The whole condition is still tested on the
//! others, so a bound may be coarse, and a NULL may pass for an open end.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    compute::cast,
    datatypes::{DataType, Decimal128Type, Int64Type, Schema},
};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use hashbrown::HashMap;
use tallyfold_model::Result;

use super::{SmallSide, failed};
use crate::joins::conjuncts;

/// A shorter chain is tested row by row.
const SHORTEST_SEARCHED: usize = 8;

/// A column of the side that limits the values of an argument.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Edge {
    column: usize,
    /// A column that is true in the rows which it does not limit, as `valid_to IS NULL` is.
    is_open: Option<usize>,
}

#[derive(Clone, Copy)]
struct Bound {
    edge: Edge,
    argument: usize,
    /// Whether a NULL argument may meet it.
    admits_null: bool,
}

/// The start and the end of the range that a lookup's residual gives each row of its side.
#[derive(Clone, Copy)]
pub(super) struct Bounds([Option<Bound>; 2]);

impl Bounds {
    /// `pair` has the columns that the residual may read, of which so many are arguments.
    pub(super) fn of(residual: &Expr, pair: &Schema, arguments: usize) -> Option<Self> {
        let mut bounds = [None, None];
        for test in conjuncts(residual.clone()) {
            if let Some((bound, is_end)) = bound_of(&test, pair, arguments) {
                bounds[usize::from(is_end)].get_or_insert(bound);
            }
        }
        bounds.iter().any(Option::is_some).then_some(Self(bounds))
    }

    pub(super) fn edges(&self) -> [Option<Edge>; 2] {
        self.0.map(|bound| bound.map(|it| it.edge))
    }

    /// For each row, the latest start and the earliest end that a match may have, or `None` if it can have no match.
    pub(super) fn sought(&self, arguments: &[ArrayRef]) -> Result<Vec<Option<[i64; 2]>>> {
        let mut sought = vec![Some([i64::MAX, i64::MIN]); arguments[0].len()];
        for (at, bound) in self.0.iter().enumerate() {
            let Some(bound) = bound else { continue };
            for (limits, value) in sought.iter_mut().zip(&ranks(&arguments[bound.argument])?) {
                match (limits.as_mut(), value) {
                    (Some(limits), Some(value)) => limits[at] = value,
                    _ if bound.admits_null => {}
                    _ => *limits = None,
                }
            }
        }
        Ok(sought)
    }
}

/// The bound that a condition is, and whether its column is the end of a range.
fn bound_of(test: &Expr, pair: &Schema, arguments: usize) -> Option<(Bound, bool)> {
    use Operator::{Gt, GtEq, IsDistinctFrom, Lt, LtEq, Or};
    let position = |value: &Expr| pair.index_of(&value.try_as_col()?.name).ok();
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
    match op {
        Gt | GtEq | Lt | LtEq => {
            let (left, right) = (position(left)?, position(right)?);
            let data_type = pair.field(left).data_type();
            let (argument, column) = (left.min(right), left.max(right).checked_sub(arguments)?);
            let is_bound = argument < arguments
                && data_type == pair.field(right).data_type()
                && has_ranks(data_type);
            let bound =
                Bound { edge: Edge { column, is_open: None }, argument, admits_null: false };
            is_bound.then_some((bound, matches!(op, Lt | LtEq) == (left == argument)))
        }
        Or => [(left, right), (right, left)].into_iter().find_map(|(flag, test)| {
            let is_open = Some(position(flag)?.checked_sub(arguments)?);
            let (bound, is_end) = bound_of(test, pair, arguments)?;
            let edge = Edge { is_open, ..bound.edge };
            bound
                .edge
                .is_open
                .is_none()
                .then_some((Bound { edge, admits_null: true, ..bound }, is_end))
        }),
        IsDistinctFrom if **right == lit(true) => {
            let (bound, is_end) = bound_of(left, pair, arguments)?;
            (!bound.admits_null).then_some((Bound { admits_null: true, ..bound }, !is_end))
        }
        _ => None,
    }
}

fn has_ranks(data_type: &DataType) -> bool {
    use DataType::{Date32, Decimal128, Int32, Int64, Timestamp};
    matches!(data_type, Int32 | Int64 | Date32 | Timestamp(..) | Decimal128(..))
}

/// Integers that are in the order of some values. Values that differ may have the same one.
fn ranks(values: &ArrayRef) -> Result<Int64Array> {
    Ok(match values.as_primitive_opt::<Decimal128Type>() {
        Some(exact) => exact.unary(|it| it.clamp(i64::MIN.into(), i64::MAX.into()) as i64),
        None => cast(values, &DataType::Int64).map_err(failed)?.as_primitive::<Int64Type>().clone(),
    })
}

/// The long chains of a side, each in the order of its rows' ranges.
pub(super) struct RangeIndex {
    /// Where each chain lies in `entries`, by its head.
    chains: HashMap<u32, Range<u32>>,
    entries: Vec<Entry>,
}

struct Entry {
    start: i64,
    end: i64,
    row: u32,
    /// Where a search goes on if this entry ends too early: just after the last entry before it that ends later.
    after_longer: u32,
}

impl RangeIndex {
    pub(super) fn new(side: &SmallSide, [start, end]: [Option<Edge>; 2]) -> Result<Self> {
        let (mut chains, mut entries) = (HashMap::new(), Vec::new());
        for rows in side.index.chains_from(SHORTEST_SEARCHED) {
            let first = entries.len();
            let ends = limits(side, end, &rows, i64::MAX)?;
            let ranges = limits(side, start, &rows, i64::MIN)?.into_iter().zip(ends).zip(&rows);
            entries.extend(ranges.map(|((start, end), &row)| Entry {
                start,
                end,
                row,
                after_longer: 0,
            }));
            entries[first..].sort_unstable_by_key(|it| (it.start, it.end));
            for at in first..entries.len() {
                let mut after = at;
                while after > first && entries[after - 1].end <= entries[at].end {
                    after = entries[after - 1].after_longer as usize;
                }
                entries[at].after_longer = after as u32;
            }
            chains.insert(rows[0], first as u32..entries.len() as u32);
        }
        entries.shrink_to_fit();
        Ok(Self { chains, entries })
    }

    /// The rows of a chain that lie within some [limits](Bounds::sought). `None` if the chain is short.
    pub(super) fn search(
        &self,
        head: u32,
        [latest_start, earliest_end]: [i64; 2],
    ) -> Option<impl Iterator<Item = u32>> {
        let chain = self.chains.get(&head)?;
        let first = chain.start as usize;
        let sorted = &self.entries[first..chain.end as usize];
        let mut after = first + sorted.partition_point(|it| it.start <= latest_start);
        Some(std::iter::from_fn(move || {
            while after > first {
                let entry = &self.entries[after - 1];
                if entry.end >= earliest_end {
                    after -= 1;
                    return Some(entry.row);
                }
                after = entry.after_longer as usize;
            }
            None
        }))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chains.is_empty()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.chains.allocation_size() + size_of_val(&self.entries[..])
    }
}

/// One end of the range of each of some rows, with `open` where it has none.
fn limits(side: &SmallSide, edge: Option<Edge>, rows: &[u32], open: i64) -> Result<Vec<i64>> {
    let Some(Edge { column, is_open }) = edge else { return Ok(vec![open; rows.len()]) };
    let mut limits = Vec::with_capacity(rows.len());
    for rows in rows.chunks(crate::session::BATCH_ROWS) {
        let flags = is_open.map(|at| side.columns[at].take(rows)).transpose()?;
        let flags = flags.as_ref().and_then(|it| it.as_boolean_opt());
        let is_open = |at| flags.is_some_and(|it| it.is_valid(at) && it.value(at));
        let ranks = ranks(&side.columns[column].take(rows)?)?;
        limits.extend(
            ranks.iter().enumerate().map(|(at, it)| it.filter(|_| !is_open(at)).unwrap_or(open)),
        );
    }
    Ok(limits)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::SideBuilder;

    fn index_of(ranges: &[(Option<i64>, Option<i64>)]) -> (RangeIndex, u32) {
        let mut side = SideBuilder::new(&[DataType::Int64, DataType::Int64], 0, None).unwrap();
        let starts = Int64Array::from_iter(ranges.iter().map(|it| it.0));
        let ends = Int64Array::from_iter(ranges.iter().map(|it| it.1));
        side.push(&[Arc::new(starts), Arc::new(ends)]).unwrap();
        let side = side.finish().unwrap();
        let edges = [0, 1].map(|column| Some(Edge { column, is_open: None }));
        (RangeIndex::new(&side, edges).unwrap(), side.heads(&[], 1).unwrap()[0])
    }

    #[test]
    fn a_search_finds_just_the_ranges_that_meet_its_own() {
        let limit = |n: i64, prime: i64| (n % prime != 0).then_some(n * n * prime % 101);
        let ranges = Vec::from_iter((0..300).map(|n| (limit(n, 13), limit(n + 5, 17))));
        let (index, head) = index_of(&ranges);
        for (start, end) in (-1..103).flat_map(|it| [(it, it), (it, it - 9), (it, it + 9)]) {
            let mut found = Vec::from_iter(index.search(head, [start, end]).unwrap());
            found.sort_unstable();
            let meets = |&row: &u32| {
                let (own_start, own_end) = ranges[row as usize];
                own_start.is_none_or(|it| it <= start) && own_end.is_none_or(|it| it >= end)
            };
            assert_eq!(found, Vec::from_iter((0..300).filter(meets)));
        }
    }

    #[test]
    fn one_open_period_does_not_lengthen_the_search() {
        let mut ranges = Vec::from_iter((1..1000).map(|n| (Some(2 * n), Some(2 * n + 1))));
        ranges.push((Some(0), None));
        let (index, _) = index_of(&ranges);
        assert!(index.entries[1..].iter().all(|entry| entry.after_longer == 1));
    }
}
