//! A few rows that open groups have gained or lost, sent as their values.
//!
//! A correction is nearly always alone in its group. As states it would be two groups, each with its
//! key, count, sums and sample. As an edit it is one key and two numbers. Extremes and sets take no
//! part, so only rows that change none of those may travel this way.

use std::iter;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::{take, take_arrays},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_summary::Kind;

use crate::{
    error::OrModelError,
    fold::{Cells, Keys, Need},
    plan::GroupPlan,
};

/// With more added or removed rows than this, a group's states are the smaller.
pub const MOST_ROWS_A_GROUP: u32 = 8;

/// The groups of the added rows, and those of the removed ones.
pub type Edits = [Cells; 2];

/// The states that edits change, each with the first of them that has the same argument.
fn states_of(plan: &GroupPlan) -> impl Iterator<Item = (usize, &Need, usize)> {
    let needs = || plan.grouping.needs.iter().enumerate().filter(|it| !it.1.kind.ignores_repeats());
    needs().map(move |(state, need)| {
        (state, need, needs().find(|it| it.1.argument == need.argument).map_or(state, |it| it.0))
    })
}

/// The states whose arguments are sent. That of `count(*)` is known to both ends.
fn sent_states(plan: &GroupPlan) -> impl Iterator<Item = usize> {
    let is_known = |need: &Need| need.kind == Kind::Count && need.argument.as_literal().is_some();
    states_of(plan).filter(move |it| it.0 == it.2 && !is_known(it.1)).map(|it| it.0)
}

/// Whether a plan's rows can travel as edits. Under a pushdown the caller may lack their groups.
pub fn suit(plan: &GroupPlan) -> bool {
    plan.pushdown.is_none()
        && states_of(plan).next().is_some()
        && sent_states(plan).all(|state| plan.types.states[state].1.is_numeric())
}

/// `inputs` are the keys and the arguments of some rows, of which the first so many are added.
pub fn write(plan: &GroupPlan, inputs: &[ArrayRef], added: usize, out: &mut Writer) -> Result<()> {
    let (keys, arguments) = inputs.split_at(plan.types.keys.len());
    let mut groups = Keys::new(&plan.types.keys)?;
    let group_of_row = groups.number(keys)?;
    let mut rows_of = vec![[Vec::new(), Vec::new()]; groups.len()];
    for (row, group) in group_of_row.into_iter().enumerate() {
        rows_of[group][usize::from(row >= added)].push(row as u32);
    }

    let sorted = groups.sorted();
    out.varint(sorted.len() as u64);
    groups.columns(&sorted)?.iter().try_for_each(|column| out.column(column))?;
    let mut order = Vec::new();
    for sign in [0, 1] {
        let rows = sorted.iter().map(|&group| &rows_of[group][sign]);
        out.ints(&Vec::from_iter(rows.clone().map(|rows| rows.len() as i64)));
        order.extend(rows.flatten().copied());
    }
    let order = UInt32Array::from(order);
    sent_states(plan)
        .try_for_each(|state| out.column(&take(&arguments[state], &order, None).or_model()?))
}

/// The inverse of [`write`].
pub fn read(plan: &GroupPlan, input: &mut Reader) -> Result<Edits> {
    let count = input.count()?;
    input.afford(count, 2 * MOST_ROWS_A_GROUP as usize * size_of::<i128>())?;
    let keys = plan.types.keys.iter().map(|key| input.column(key, count));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let mut groups_of_rows = [Vec::new(), Vec::new()];
    for groups in &mut groups_of_rows {
        for (group, rows) in (0u32..).zip(input.ints(count)?) {
            if !(0..=MOST_ROWS_A_GROUP.into()).contains(&rows) {
                return Err(Error::corrupt("a group has an impossible number of edits"));
            }
            groups.extend(iter::repeat_n(group, rows as usize));
        }
    }
    let rows = groups_of_rows.iter().map(Vec::len).sum();
    let mut arguments = vec![None; plan.types.states.len()];
    for state in sent_states(plan) {
        arguments[state] = Some(input.column(&plan.types.states[state].1, rows)?);
    }

    let mut first_row = 0;
    let mut fold = |groups: Vec<u32>| -> Result<Cells> {
        let mut cells = Cells::new(&plan.types, |_| false)?;
        let groups =
            cells.number(&take_arrays(&keys, &UInt32Array::from(groups), None).or_model()?)?;
        for (state, need, source) in states_of(plan) {
            let values = match (&arguments[source], need.argument.as_literal()) {
                (Some(sent), _) => sent.slice(first_row, groups.len()),
                (None, Some(constant)) => constant.to_array_of_size(groups.len()).or_model()?,
                (None, None) => unreachable!("only a constant is not sent"),
            };
            cells.states_mut()[state].add(&groups, &values)?;
        }
        first_row += groups.len();
        Ok(cells)
    };
    let [added, removed] = groups_of_rows;
    Ok([fold(added)?, fold(removed)?])
}
