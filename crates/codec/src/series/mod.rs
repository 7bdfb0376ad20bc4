//! Series: the things that a table reports on, time after time.
//!
//! A *series* is a row less its time and its measures, such as a meter with its feeder and its
//! tariff. The columns that name it are its *labels*. A [`SeriesDictionary`] gives each series a
//! number, so that all later work is on integers.

mod dictionary;
mod tuples;

pub use dictionary::SeriesDictionary;
