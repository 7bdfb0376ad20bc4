//! Estimates against the truth, over many seeds. Run with `--nocapture` to see the errors.

use std::collections::BTreeMap;

use arrow::{
    array::{AsArray, Int64Array, StringArray},
    datatypes::Int64Type,
};
use rand::{RngExt, seq::SliceRandom};
use tallyfold_summary::{Kind, Remainder, SampleRate, States, Statistic};

use crate::{Random, encode, finish, fold, merge, merge_in_any_tree, random, share};

const WORKERS: usize = 600;

fn integer(states: &States, statistic: &Statistic) -> i64 {
    finish(states, statistic).unwrap().as_primitive::<Int64Type>().value(0)
}

fn fold_all(kind: Kind, values: &[i64]) -> States {
    fold(kind, &Int64Array::from(values.to_vec()))
}

/// Splits the values over workers, and merges those in a chain or in a random tree.
fn gather(kind: Kind, values: &[i64], workers: usize, random: &mut Random) -> States {
    let parts = values.chunks(values.len().div_ceil(workers)).map(|part| fold_all(kind, part));
    if random.random_bool(0.5) {
        return merge_in_any_tree(parts.collect(), random);
    }
    let chain = |mut all, part| {
        merge(&mut all, &part);
        all
    };
    parts.reduce(chain).unwrap()
}

fn assert_99_in_100_within(limit: f64, mut errors: Vec<f64>, what: &str) {
    errors.sort_by(f64::total_cmp);
    let (p99, worst) = (errors[errors.len() * 99 / 100], errors[errors.len() - 1]);
    println!("{what}: p99 {:.3}%, worst {:.3}% of {}", p99 * 100.0, worst * 100.0, errors.len());
    assert!(p99 <= limit, "{what}: the 99th percentile of the error is {p99}");
}

fn distinct_error(states: &States, truth: usize) -> f64 {
    (integer(states, &Statistic::ApproxCountDistinct) as f64 / truth as f64 - 1.0).abs()
}

/// Distinct ids in a row or at a fixed stride, which is what a weak hash fails on.
fn ids(random: &mut Random) -> impl Iterator<Item = i64> + use<> {
    let first = random.random_range(0..1 << 50);
    let stride = [1, 1000, 1 << 32][random.random_range(0..3)];
    (0..).map(move |index| first + index * stride)
}

/// One stream for each seed, looked at whenever it reaches one of the counts.
fn check_distinct_counts(counts: &[usize], seeds: u64) {
    let mut errors = vec![Vec::new(); counts.len()];
    for seed in 0..seeds {
        let (mut ids, mut added) = (ids(&mut random(seed)), 0);
        let mut states = fold_all(Kind::DistinctSketch, &[]);
        for (&count, errors) in counts.iter().zip(&mut errors) {
            let more = Int64Array::from_iter_values(ids.by_ref().take(count - added));
            states.add(&vec![0; more.len()], &more).unwrap();
            errors.push(distinct_error(&states, count));
            added = count;
        }
    }
    for (count, errors) in counts.iter().zip(errors) {
        let limit = if *count <= 128 { 0.0 } else { 0.018 };
        assert_99_in_100_within(limit, errors, &format!("{count} distinct"));
    }
}

#[test]
fn small_distinct_counts_are_within_two_percent() {
    let counts = [1, 49, 128, 129, 149, 200, 500, 890, 920, 1792, 1793, 4000, 10_000];
    check_distinct_counts(&counts, 3000);
}

#[test]
fn large_distinct_counts_are_within_two_percent() {
    check_distinct_counts(&[30_000, 100_000, 200_000], 1000);
}

#[test]
fn counts_with_sampled_parts_are_within_two_percent() {
    // The exact values of the part that samples, its other values, and those of a part that does not.
    for (exact, sampled, whole) in
        [(1_500, 32, 0), (40_000, 800, 1_200), (40_000, 12_000, 0), (16_000, 600, 200_000)]
    {
        let rate = SampleRate::for_part(sampled as u64, exact as u64);
        let values = sampled + whole - sampled.min(whole) / 2;
        assert!(rate.is_partial() && rate.will_do(values as u64, (exact + values) as u64));
        let error = |seed| {
            let ids = Vec::from_iter(ids(&mut random(seed)).take(values));
            let mut states = fold_all(Kind::DistinctSketch, &ids[..sampled]);
            states.keep_sample(0, rate);
            merge(&mut states, &fold_all(Kind::DistinctSketch, &ids[values - whole..]));
            (states.count_by_sample(0, rate) as f64 - values as f64).abs() / (exact + values) as f64
        };
        assert_99_in_100_within(0.018, Vec::from_iter((0..500).map(error)), &format!("{rate:?}"));
    }
}

#[test]
fn millions_of_distinct_values_are_within_two_percent() {
    check_distinct_counts(&[1_000_000, 5_000_000], 10);
}

#[test]
fn distinct_words_are_within_two_percent() {
    let error = |seed| {
        let words = (0..20_000).map(|word| format!("meter {seed}/{word}"));
        distinct_error(&fold(Kind::DistinctSketch, &StringArray::from_iter_values(words)), 20_000)
    };
    assert_99_in_100_within(0.018, (0..100).map(error).collect(), "20000 words");
}

/// So all that is shown above for one stream holds for any number of workers.
#[test]
fn a_distinct_sketch_is_the_same_after_600_merges() {
    for (seed, count) in (0..60).zip([100, 129, 904, 1792, 1793, 50_000].into_iter().cycle()) {
        let mut random = random(seed);
        let once: Vec<_> = ids(&mut random).take(count).collect();
        let mut repeated = once.repeat(1 + 20_000 / count);
        repeated.shuffle(&mut random);
        let merged = gather(Kind::DistinctSketch, &repeated, WORKERS, &mut random);
        assert!(encode(&merged) == encode(&fold_all(Kind::DistinctSketch, &once)), "seed {seed}");
    }
}

/// Uniform, sorted, reversed, heavily tied or bimodal, by turns.
fn shaped(seed: u64, rows: i64, random: &mut Random) -> Vec<i64> {
    let value = |row: i64| match seed % 5 {
        0 => random.random_range(0..1 << 40),
        1 => row * 100,
        2 => -row,
        3 if random.random_bool(0.5) => random.random_range(0..4) << 38,
        3 => random.random_range(0..1 << 40),
        _ => random.random_range(0..1 << 20) + (random.random_range(0..2) << 50),
    };
    (0..rows).map(value).collect()
}

/// The errors must be within half of what is promised.
fn check_quantiles(rows: i64, workers: usize, seeds: u64) {
    let mut errors = Vec::new();
    for seed in 0..seeds {
        let mut random = random(seed);
        let values = shaped(seed, rows + seed as i64, &mut random);
        let states = gather(Kind::Quantiles, &values, workers, &mut random);
        let quantile = |q| integer(&states, &Statistic::ApproxQuantile(share(q)));
        assert_eq!(Some(&quantile(0.0)), values.iter().min());
        assert_eq!(Some(&quantile(1.0)), values.iter().max());
        for q in [0.5, 0.99, random.random()] {
            let answer = quantile(q);
            let below = values.iter().filter(|&&value| value < answer).count() as f64;
            let up_to = values.iter().filter(|&&value| value <= answer).count() as f64;
            assert!(below < up_to, "{answer} is not in the data of seed {seed}");
            let n = values.len() as f64;
            errors.push((below / n - q).max(q - up_to / n).max(0.0));
        }
        assert!(states.heap_bytes() < 1 << 20, "seed {seed} takes {} bytes", states.heap_bytes());
    }
    assert_99_in_100_within(0.005, errors, &format!("quantiles of {rows} rows on {workers}"));
}

/// A gateway's view of a group: every state comes lightened, and it asks for all again when it must.
/// Each step removes a thousandth of the rows: by turns at random, or the neighbours of one quantile.
fn check_quantiles_under_removals(is_replaced: bool) {
    const ROWS: usize = 30_000;
    let (mut errors, mut gatherings, seeds, steps) = (Vec::new(), 0, 40, 200);
    for seed in 0..seeds {
        let mut random = random(seed);
        let mut values = shaped(seed, ROWS as i64, &mut random);
        let aim: f64 = random.random_range(0.1..0.9);
        let send = |values: &[i64], whole: Option<&States>, random: &mut Random| {
            let wholes = whole.map(|whole| (whole, &[0][..]));
            fold_all(Kind::Quantiles, values).lightened(&[0], wholes, random.random())
        };
        let mut states = send(&values, None, &mut random);
        values.sort_unstable();
        for _ in 0..steps {
            let mut take = |values: &mut Vec<i64>| {
                let share = if seed % 2 == 0 { aim } else { random.random() };
                values.remove((share * values.len() as f64) as usize)
            };
            let removed = Vec::from_iter((0..ROWS / 1000).map(|_| take(&mut values)));
            let mut added = removed.clone();
            added.retain(|_| is_replaced);
            added.fill_with(|| values[random.random_range(0..values.len())] + 1);
            values.extend(&added);
            values.sort();
            let whole = states.clone();
            merge(&mut states, &send(&added, Some(&whole), &mut random));
            let removed = send(&removed, Some(&whole), &mut random);
            if states.subtract(&removed, &[(0, 0)]).unwrap() == [Remainder::Unknown] {
                states = send(&values, None, &mut random);
                gatherings += 1;
            }
            let quantile = |q| integer(&states, &Statistic::ApproxQuantile(share(q)));
            assert_eq!([quantile(0.0), quantile(1.0)], [values[0], values[values.len() - 1]]);
            for q in [aim, 0.99, random.random()] {
                let (answer, n) = (quantile(q), values.len() as f64);
                let below = values.partition_point(|&value| value < answer) as f64;
                let up_to = values.partition_point(|&value| value <= answer) as f64;
                errors.push((below / n - q).max(q - up_to / n).max(0.0));
            }
        }
    }
    println!(
        "gathered again after {:.1}% of the rows",
        (seeds * steps) as f64 / gatherings as f64 / 10.0
    );
    assert!((seeds..seeds * 8).contains(&gatherings), "{gatherings} gatherings");
    assert_99_in_100_within(0.01, errors, "quantiles under removals");
}

#[test]
fn quantiles_keep_their_rank_under_deletions() {
    check_quantiles_under_removals(false);
}

#[test]
fn quantiles_keep_their_rank_under_corrections() {
    check_quantiles_under_removals(true);
}

#[test]
fn quantiles_keep_their_rank_when_first_thinned() {
    check_quantiles(20_000, 8, 2000);
}

#[test]
fn quantiles_keep_their_rank_after_600_merges() {
    check_quantiles(120_000, WORKERS, 200);
}

#[test]
fn quantiles_keep_their_rank_when_thinned_again_and_again() {
    check_quantiles(3_000_000, WORKERS, 10);
}

#[test]
fn frequent_values_are_counted_within_a_thousandth_of_the_rows() {
    const ROWS: i64 = 60_000;
    for seed in 0..60 {
        let mut random = random(seed);
        // Each power of two is as likely as the next: a few hot values, and a long tail.
        let mut values: Vec<_> =
            (0..ROWS).map(|_| 2f64.powf(random.random_range(0.0..24.0)) as i64).collect();
        if seed % 3 == 0 {
            values.sort_unstable();
        }
        let mut truth = BTreeMap::<i64, i64>::new();
        values.iter().for_each(|&value| *truth.entry(value).or_default() += 1);
        let states =
            gather(Kind::Frequent, &values, [1, 7, WORKERS, 50][seed as usize % 4], &mut random);
        let list = finish(&states, &Statistic::ApproxTopK(1000)).unwrap().as_list::<i32>().value(0);
        let field = |at| list.as_struct().column(at).as_primitive::<Int64Type>().values().to_vec();
        assert!(field(1).len() == 1000 && field(1).iter().rev().is_sorted());
        let listed: BTreeMap<_, _> = field(0).into_iter().zip(field(1)).collect();
        for (value, count) in truth {
            let missed = count - listed.get(&value).unwrap_or(&0);
            assert!((0..=ROWS / 1000).contains(&missed), "{value} is off by {missed}, seed {seed}");
        }
    }
}
