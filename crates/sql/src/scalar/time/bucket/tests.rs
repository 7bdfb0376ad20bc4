//! Tries buckets of many widths around each kind of change that the clocks of any zone have had.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    super::calendar::{MINUTE, SECOND},
    *,
};

const WIDTHS_MINUTES: [i64; 20] = [
    7, 15, 20, 30, 40, 45, 50, 60, 70, 90, 100, 120, 150, 180, 360, 1380, 1440, 1500, 2880, 10_080,
];
const OFFSETS_MINUTES: [i64; 4] = [0, 15, 150, -25];

/// A zone and an instant for each pair of offsets, and each time of day at which one has followed the other.
fn changes() -> BTreeMap<([i64; 2], i64), (String, i64)> {
    let mut changes = BTreeMap::new();
    for name in jiff::tz::db().available() {
        let zone = jiff::tz::TimeZone::get(name.as_str()).unwrap();
        let all = zone.following(jiff::Timestamp::MIN).map(|it| it.timestamp());
        for at in all.take_while(|it| it.as_second() < i32::MAX.into()) {
            let east = |at| i64::from(zone.to_offset(at).seconds()) * SECOND;
            let easts = [at - jiff::SignedDuration::from_secs(1), at].map(east);
            let at = at.as_microsecond();
            changes.insert((easts, at.rem_euclid(DAY)), (format!(":{name}"), at));
        }
    }
    changes
}

/// The instants around a change at which a bucket may begin or end, in order.
fn edges(grid: &Grid, change: i64, easts: [i64; 2]) -> Vec<i64> {
    let gap = (easts[0] - easts[1]).abs();
    let mut edges = BTreeSet::from([change, change - gap, change + gap]);
    for shown in edges.clone().into_iter().flat_map(|it| easts.map(|east| it + east)) {
        let start = grid.shown_start(shown).unwrap();
        let mut starts = vec![start];
        if let Buckets::Fixed { width: width @ ..DAY, .. } = grid.buckets {
            starts.extend([start - width, start + width]);
        }
        edges.extend(starts.into_iter().flat_map(|start| easts.map(|east| start - east)));
    }
    Vec::from_iter(BTreeSet::from_iter(edges.into_iter().flat_map(|it| [it - 1, it])))
}

/// Whether each bucket is all the time from its start until that of the next.
fn is_partition(instants: &[i64], start: impl Fn(i64) -> i64) -> bool {
    let starts = Vec::from_iter(instants.iter().map(|&it| start(it)));
    let follows = |at: usize| starts[at - 1] == starts[at] || instants[at - 1] < starts[at];
    instants.iter().zip(&starts).all(|(instant, &own)| own <= *instant && start(own) == own)
        && (1..starts.len()).all(follows)
}

#[test]
fn buckets_follow_each_other_across_every_change_of_the_clocks() {
    let changes = changes();
    assert!(changes.len() > 500, "{}", changes.len());
    let fixed = WIDTHS_MINUTES.map(|it| Buckets::Fixed { width: it * MINUTE, origin: 0 });
    for ((easts, _), (name, change)) in changes {
        let zone = &Zone::named(&name).unwrap();
        for (nth, &buckets) in
            fixed.iter().chain([&Buckets::Months { count: 1, first: 0 }]).enumerate()
        {
            for minutes in OFFSETS_MINUTES {
                let offset = IntervalMonthDayNano::new(0, 0, minutes * MINUTE * 1000);
                let case = (&name, change, WIDTHS_MINUTES.get(nth), minutes);
                check(&Grid { buckets, offset, zone }, change, easts, case);
            }
        }
    }
}

fn check(grid: &Grid, change: i64, easts: [i64; 2], case: impl std::fmt::Debug) {
    let (start, former) =
        (|it| grid.start(it).unwrap(), |it| grid.start_in_version_11(it).unwrap());
    let mut instants = edges(grid, change, easts);
    let is_long = !matches!(grid.buckets, Buckets::Fixed { width: ..DAY, .. });
    let (repeated, shown) = (change - (easts[0] - easts[1])..change, change + easts[1]);
    if is_long && !repeated.is_empty() && grid.shown_start(shown).unwrap() == shown {
        // As with `date_trunc`, a day whose first hour is repeated has both rounds, and goes by the second.
        let first_round = Vec::from_iter(instants.extract_if(.., |it| repeated.contains(it)));
        assert!(first_round.into_iter().all(|it| start(it) == change), "{case:?}");
    }
    assert!(is_partition(&instants, start), "{case:?}");
    // No bucket is made up: on one of the two clocks, each begins at a start.
    for begun in instants.iter().map(|&it| start(it)) {
        let near = [begun - DAY, begun].map(|it| grid.shown_at(it).unwrap() - it);
        let is_start = |east: &i64| grid.shown_start(begun + east).unwrap() == begun + east;
        assert!(easts.iter().chain(&near).any(is_start), "{case:?}");
    }
    if !is_long && is_partition(&instants, former) {
        assert!(instants.iter().all(|&it| start(it) == former(it)), "{case:?}");
    }
    // A long bucket changes only for the rows that it had given another start than the rest.
    let is_usual = |it: i64| {
        grid.instant_of(grid.shown_start(grid.shown_at(it).unwrap()).unwrap()).unwrap() <= it
    };
    assert!(
        !is_long || instants.iter().all(|&it| !is_usual(it) || start(it) == former(it)),
        "{case:?}"
    );
}
