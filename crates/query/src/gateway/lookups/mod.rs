//! Lookups: queries for the rows of one meter, or of a few.
//!
//! Each asks only the partitions that have its keys (`routing`). They come with ever new keys, so what
//! one would leave in the caches is of no use to the next. A gateway tells that from the `traffic` on
//! each column. It then passes the caches over, and [binds](super::bound) all keys to one plan.
//! If one partition has all its keys, a lookup is a `point` query.

mod point;
mod routing;
mod traffic;

use datafusion::scalar::ScalarValue;
use tallyfold_model::Table;
use tallyfold_sql::Fragment;

pub use self::{point::Templates, traffic::Traffic};
use crate::region::values_passing;

/// A column of which a filter names the only values that pass.
pub struct NamedKeys {
    pub column: usize,
    pub values: Vec<ScalarValue>,
}

impl NamedKeys {
    /// Those of each column but the time column.
    pub fn of(fragment: &Fragment, table: &Table) -> Vec<Self> {
        let columns = table.spec.columns.iter().enumerate();
        let columns = columns.filter(|(at, _)| Some(*at) != table.spec.time_column);
        let named = columns.filter_map(|(column, declared)| {
            let lists = fragment.filter.iter().filter_map(|test| values_passing(test, declared));
            Some(Self { column, values: lists.min_by_key(Vec::len)? })
        });
        named.collect()
    }
}
