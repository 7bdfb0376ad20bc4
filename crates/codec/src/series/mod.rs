//! Series: the things that a table reports on, time after time.
//!
//! A *series* is a row less its time and its measures, such as a meter with its feeder and its
//! tariff. The columns that name it are its *labels*, and one `search` finds them, for blocks and
//! for deltas alike. A [`SeriesDictionary`] gives each series a number, so that all later work is on
//! integers. The replicas of a shard share one by its `pages`.

mod dictionary;
mod labels;
mod numbering;
mod pages;
mod search;
mod spans;
mod tuples;

pub use dictionary::SeriesDictionary;
pub use labels::{LabelSearch, Labels};
pub use pages::{PageName, PagedDictionary};

pub(crate) use numbering::{Comparable, Numbering};
pub(crate) use search::{Candidate, Horizon, KeySample, Search, most_tuples, range_bits};
pub(crate) use spans::Spans;
pub(crate) use tuples::reserve_gently;
