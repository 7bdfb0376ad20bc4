//! The units of time that `date_trunc`, `extract` and intervals name.

/// Each unit's own name, and then its other spellings in PostgreSQL.
const SPELLINGS: [&str; 18] = [
    "microsecond microseconds us usec usecs usecond useconds",
    "millisecond milliseconds ms msec msecs msecond mseconds",
    "second seconds s sec secs",
    "minute minutes m min mins",
    "hour hours h hr hrs",
    "day days d",
    "week weeks w",
    "month months mon mons",
    "quarter quarters qtr",
    "year years y yr yrs",
    "decade decades dec decs",
    "century centuries c cent",
    "millennium millennia millenniums mil mils",
    "epoch",
    "dow",
    "isodow",
    "doy",
    "isoyear",
];

/// The one name of the unit that is spelled so. `extract('day' FROM …)` leaves quotes around it.
pub(crate) fn named(spelling: &str) -> Option<&'static str> {
    let spelling = spelling.trim_matches('\'');
    let has_it = |names: &&str| names.split(' ').any(|name| name.eq_ignore_ascii_case(spelling));
    SPELLINGS.into_iter().find(has_it)?.split(' ').next()
}
