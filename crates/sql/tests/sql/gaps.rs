//! Holds gap filling to a loop over the buckets, for random ranges, widths, types and zones.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::time::SessionZone;
use tallyfold_sql::{Clock, Planned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::harness::{Database, NOW_MICROS};

/// Each zone with a day on which its clocks change.
const CHANGES: [(&str, &str); 9] = [
    ("UTC", "2026-02-28"),
    ("Europe/Zurich", "2026-03-29"),
    ("Europe/Zurich", "2026-10-25"),
    ("Europe/Helsinki", "2026-10-25"),
    ("America/Havana", "2026-11-01"),
    ("America/Santiago", "2026-09-06"),
    ("Australia/Lord_Howe", "2026-04-05"),
    ("Asia/Kathmandu", "2026-01-01"),
    ("Pacific/Apia", "2011-12-30"),
];
/// Each width, with how many quarters of an hour the times lie around that day at most.
const WIDTHS: [(&str, u64); 9] = [
    ("30 minutes", 100),
    ("1 hour", 100),
    ("90 minutes", 150),
    ("3 hours", 200),
    ("6 hours", 300),
    ("1 day", 600),
    ("2 days", 800),
    ("1 week", 2000),
    ("1 month", 5000),
];

struct Chance {
    seed: u64,
    drawn: u64,
}

impl Chance {
    fn below(&mut self, count: u64) -> u64 {
        self.drawn += 1;
        xxh3_64_with_seed(&self.drawn.to_le_bytes(), self.seed) % count
    }

    fn among<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len() as u64) as usize]
    }
}

async fn rows(db: &Database, sql: &str, zone: &str) -> Vec<Vec<Option<f64>>> {
    let clock = Clock::new(NOW_MICROS, SessionZone::parse(zone).unwrap());
    let planned = db.planner.sandboxed().plan(sql, &db.catalog, clock, true).await;
    let Planned::Query(query) = planned.unwrap_or_else(|error| panic!("{sql}: {error}")) else {
        panic!("{sql} is no query")
    };
    let text = db.rows_of(query).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let number = |cell: &str| (cell != "NULL").then(|| cell.parse().unwrap());
    text.split_terminator("; ").map(|row| row.split(' ').map(number).collect()).collect()
}

async fn check(db: &Database, seed: u64) -> usize {
    let mut chance = Chance { seed, drawn: 0 };
    let ((zone, day), (width, reach)) = (chance.among(&CHANGES), chance.among(&WIDTHS));
    let session = chance.among(&[zone, "UTC", "America/New_York"]);
    let of_dates = reach > 300 && chance.below(3) == 0;
    let (kind, in_zone) = match chance.below(4) {
        _ if of_dates => (" AT TIME ZONE 'UTC')::date", String::new()),
        // A clock in UTC shows every time, also one that the session's zone skips.
        0 => (" AT TIME ZONE 'UTC')", String::new()),
        1 => (")", String::new()),
        _ => (")", format!(", '{zone}'")),
    };
    let time = |minutes: &str| {
        format!("((TIMESTAMPTZ '{day} 00:00Z' + INTERVAL '1 minute' * ({minutes})){kind}")
    };
    let mut minute = || (chance.below(2 * reach) as i64 - reach as i64) * 15;
    let mut ends = [minute(), minute()];
    ends.sort();
    let [start, finish] = ends.map(|it| time(&it.to_string()));
    let minutes = Vec::from_iter((0..12).map(|_| minute()));
    let readings = minutes.into_iter().map(|minute| {
        let (key, value) =
            (chance.among(&["1", "2", "NULL"]), chance.among(&["1", "7", "40", "NULL"]));
        format!("({key}::int, {}, {value}::int)", time(&minute.to_string()))
    });
    let from = format!("(VALUES {}) AS r (k, t, n)", Vec::from_iter(readings).join(", "));
    let (key, keys) = chance.among(&[("k", ", k"), ("0", "")]);
    let (above, below) = (chance.among(&[">", ">="]), chance.among(&["<", "<="]));
    let (range, arguments, filter) = match chance.below(2) {
        0 => (format!("t >= {start} AND t < {finish}"), format!(", {start}, {finish}"), false),
        _ => (format!("t {above} {start} AND t {below} {finish}"), String::new(), true),
    };
    let condition = if filter { &range } else { "true" };

    let ask = async |sql: String| rows(db, &sql, session).await;
    let plain = format!("extract(epoch FROM time_bucket('{width}', t{in_zone}))");
    // Every bucket begins at a quarter of an hour, so these times miss none.
    let (far, each) = (reach * 15 + 1440, time("minute"));
    let times =
        format!("(SELECT {each} AS t FROM generate_series(-{far}, {far}, 5) AS minute) AS times");
    let buckets = ask(format!("SELECT DISTINCT {plain} FROM {times} WHERE {range}")).await;
    let buckets = BTreeSet::from_iter(buckets.iter().map(|row| row[0].unwrap() as i64));
    let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
    groups.extend(keys.is_empty().then_some((Some(0), BTreeMap::new())));
    for row in
        ask(format!("SELECT {key}, {plain}, sum(n) FROM {from} WHERE {condition} GROUP BY 2{keys}"))
            .await
    {
        let own = groups.entry(row[0].map(|it| it as i64)).or_default();
        own.insert(row[1].unwrap() as i64, row[2]);
    }
    let mut expected = Vec::new();
    for (key, own) in &groups {
        for &bucket in BTreeSet::from_iter(buckets.iter().chain(own.keys())) {
            let (last, next) = (own.range(..=bucket).next_back(), own.range(bucket..).next());
            let line = last.zip(next).and_then(|((&since, low), (&until, high))| {
                let share = (bucket - since) as f64 / (until - since).max(1) as f64;
                Some((*low)? + ((*high)? - (*low)?) * share)
            });
            let (sum, carried) = (own.get(&bucket).copied().flatten(), last.and_then(|it| *it.1));
            expected.push([key.map(|it| it as f64), Some(bucket as f64), sum, carried, line]);
        }
    }

    let filled = format!("time_bucket_gapfill('{width}', t{in_zone}{arguments})");
    let sql = format!(
        "SELECT {key}, extract(epoch FROM {filled}), sum(n), locf(sum(n)), interpolate(sum(n)) FROM {from} \
         WHERE {condition} GROUP BY {filled}{keys} ORDER BY 1 NULLS FIRST, 2"
    );
    let given = ask(sql.clone()).await;
    let is_near = |(one, other): (&Option<f64>, &Option<f64>)| {
        one.zip(*other).map_or(one == other, |(one, other)| (one - other).abs() < 1e-9)
    };
    let is_right = given.len() == expected.len()
        && given.iter().flatten().zip(expected.iter().flatten()).all(is_near);
    assert!(is_right, "seed {seed} in {session}: {sql}\ngave {given:?}\nfor {expected:?}");
    given.iter().filter(|row| row[2].is_none()).count()
}

#[tokio::test]
async fn filled_gaps_are_those_of_a_loop_over_the_buckets() {
    let (db, mut gaps) = (Database::new(), 0);
    for seed in 0..300 {
        gaps += check(&db, seed).await;
    }
    assert!(gaps > 3000, "{gaps}");
}
