//! The gateway's part in a join: it measures the inputs, and reads and serves the small sides.
//!
//! The planner in `tallyfold_sql` chooses how each join runs, from the sizes that `statistics` takes
//! from the ledger. A side that it broadcasts is a stage of the query. Its rows are kept for as long
//! as the ledger shows that they have not changed, and workers fetch them from here by `pages`.

mod attempts;
mod pages;
mod sides;
mod statistics;
mod stored;
mod strays;

pub use self::{
    pages::serve_page,
    sides::{SideVersions, holding, small_side},
    statistics::join_statistics,
    stored::{PlannedSide, locate, note_fetched, stored_side},
    strays::windows_of_strays,
};
