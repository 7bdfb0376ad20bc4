//! Brightwater, an imaginary utility: smart meters that report through collectors.
//!
//! - [`Fleet`] says what a batch holds. Rows are a pure function of the seed and a few numbers,
//!   so none is ever stored: whoever checks an answer makes them again.
//! - [`Schedule`] says which batch comes next, and which are late or sent twice.
//! - [`Feed`] sends them to a cluster, as a careful producer would.

mod batch;
mod body;
mod corrections;
mod feed;
mod fleet;
mod scale;
mod schedule;
mod shuffle;
mod topic;
mod values;

pub use batch::{Batch, Reading, Rounds};
pub use body::{COLUMNS, record_batch};
pub use feed::{Feed, IN_FLIGHT, Sent};
pub use fleet::{DISTRICTS, Fleet, TARIFFS, district_name};
pub use scale::{Districts, REPORT_EVERY_S, Scale, Size, Variant};
pub use schedule::{Delivery, Schedule, Share};
pub(crate) use shuffle::shuffled;
pub use topic::Topic;
pub use values::Recording;

/// Times here are whole seconds since 1970.
pub const HOUR_S: i64 = 3_600;

/// A day in seconds.
pub const DAY_S: i64 = 24 * HOUR_S;

/// The history has one reading of each meter this often.
pub const HISTORY_STEP_S: i64 = HOUR_S / 2;

/// The time of day, in seconds since 1970.
pub fn now_s() -> i64 {
    chrono::Utc::now().timestamp()
}
