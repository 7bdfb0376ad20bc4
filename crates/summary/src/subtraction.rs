//! Taking rows out of a state again.
//!
//! | kind | after a subtraction |
//! | --- | --- |
//! | count, sum, moments, comoments | the same bits as a fold of the other rows, unless a NaN or an infinity has left |
//! | histogram, list | the same bits |
//! | frequent, quantiles | the same bits, if the state had never dropped a value |
//! | quantiles, once thinned | the same bound, until the removals have spent its slack |
//! | min, max, arg min, arg max | the same bits, unless the removed rows had the extreme |
//! | sets and their sketches | unknown, since they do not count how many rows have a value |
//!
//! A state that [ignores repeats](crate::Kind::ignores_repeats) loses nothing by a value that some
//! remaining row has too. So a caller first [discards](crate::States::discard_known) from the removed
//! rows' state what it knows to remain, such as the meter of a corrected reading.

use crate::exact::Total;

/// What a state is after a subtraction, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remainder {
    /// As if it had never seen the rows.
    Exact,
    /// It keeps its bound, but may still hold values of the rows. It must not outlive their erasure.
    Approximate,
    /// It means nothing any more, and must be folded again from the remaining rows.
    Unknown,
}

impl Remainder {
    pub(crate) fn exact_if(is_exact: bool) -> Self {
        if is_exact { Self::Exact } else { Self::Unknown }
    }
}

/// Says whether it could, which it can unless one of the totals was forged.
pub fn subtract_total<T: Total>(total: &mut T, removed: &T) -> bool {
    let rest = T::from_dyadic(&(total.to_dyadic() - removed.to_dyadic()));
    rest.map(|rest| *total = rest).is_some()
}
