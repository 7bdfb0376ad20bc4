//! An abridged sample gives the very quantiles of the whole one, or says that it cannot.

use arrow::{array::Int64Array, datatypes::DataType};
use rand::RngExt;
use tallyfold_summary::{Kind, Remainder, States, Statistic};

use crate::{encode, finish, fold, merge, random, round_trip, share};

fn sample(values: &[i64]) -> States {
    fold(Kind::Quantiles, &Int64Array::from(values.to_vec()))
}

#[test]
fn a_quantile_outside_the_gaps_is_that_of_the_whole_sample() {
    let (mut known, mut unknown) = (0, 0);
    for seed in 0..600 {
        let mut random = random(seed);
        let (rows, span) = (random.random_range(1..3000), 1 << random.random_range(1..20));
        let own = Vec::from_iter((0..rows).map(|_| random.random_range(0..span)));
        let is_bet_safe = seed % 2 == 0;
        let foreign_rows = random.random_range(0..=if is_bet_safe { rows / 32 } else { rows / 4 });
        let least = random.random_range(-span..span);
        let foreign =
            Vec::from_iter((0..foreign_rows).map(|_| least + random.random_range(0..span)));
        let removed =
            sample(&own[..if is_bet_safe { 0 } else { random.random_range(0..=rows / 50) }]);
        let shares = [random.random(), [0.0, 0.5, 0.99, 1.0][seed as usize / 2 % 4]];
        let quantiles = shares.map(|it| Statistic::ApproxQuantile(share(it)));

        let whole = sample(&own).lightened(&[0], None, seed);
        let abridged = whole.abridged(&quantiles, |_| true);
        assert!(rows < 500 || span < 1000 || 2 * encode(&abridged).len() < encode(&whole).len());
        let [Some(whole), Some(abridged)] = [whole, abridged].map(|sent| {
            let mut merged = sample(&foreign);
            merge(&mut merged, &round_trip(&sent, &DataType::Int64));
            let mut merged = round_trip(&merged, &DataType::Int64);
            (merged.subtract(&removed, &[(0, 0)]).unwrap() != [Remainder::Unknown])
                .then_some(merged)
        }) else {
            continue;
        };
        for quantile in quantiles.chunks(1) {
            if abridged.with_gaps(Some(quantile)).is_empty() {
                let [got, wanted] = [&abridged, &whole].map(|it| finish(it, &quantile[0]).unwrap());
                assert_eq!(&got, &wanted, "seed {seed}");
                known += 1;
            } else {
                assert!(!is_bet_safe, "seed {seed}");
                unknown += 1;
            }
        }
    }
    assert!(known > 700 && unknown > 100, "{known} and {unknown}");
}
