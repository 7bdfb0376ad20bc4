//! Finds runs of rows with equal keys, as a meter's are, so that the work on a key is done once for each run.

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    buffer::BooleanBuffer,
    compute::kernels::cmp::distinct,
};

/// Shorter runs save less than it costs to find them.
const SHORTEST_MEAN_RUN: usize = 4;
/// A column is first tried on so many rows. Fewer rows than this are not worth a search.
const TRIAL_ROWS: usize = 256;

/// The runs in which some first columns of a key stay the same.
pub struct KeyRuns {
    /// How many columns those are, at least one.
    pub columns: usize,
    /// The first row of each run, and then the end.
    pub starts: Vec<u32>,
}

impl KeyRuns {
    /// Takes as many of the first columns as leave the runs long.
    pub fn find<'a>(columns: impl IntoIterator<Item = &'a ArrayRef>) -> Option<Self> {
        let are_few = |it: &BooleanBuffer| it.count_set_bits() * SHORTEST_MEAN_RUN <= it.len();
        let (mut changes, mut count) = (None::<BooleanBuffer>, 0);
        for column in columns.into_iter().take_while(|it| it.len() >= TRIAL_ROWS) {
            let own = changes_in(column, TRIAL_ROWS).filter(are_few);
            let own = own.and_then(|_| changes_in(column, column.len()));
            let joint =
                own.map(|own| changes.as_ref().map(|earlier| earlier | &own).unwrap_or(own));
            let Some(joint) = joint.filter(are_few) else { break };
            (changes, count) = (Some(joint), count + 1);
        }
        let changes = changes?;
        let later = changes.set_indices_u32().chain([changes.len() as u32]).map(|last| last + 1);
        Some(Self { columns: count, starts: [0].into_iter().chain(later).collect() })
    }

    /// The first row of each run.
    pub fn heads(&self) -> UInt32Array {
        self.starts[..self.starts.len() - 1].to_vec().into()
    }
}

/// Whether each of the first so many rows differs from the next.
fn changes_in(column: &ArrayRef, rows: usize) -> Option<BooleanBuffer> {
    let changes = distinct(&column.slice(0, rows - 1), &column.slice(1, rows - 1)).ok()?;
    Some(changes.into_parts().0)
}
