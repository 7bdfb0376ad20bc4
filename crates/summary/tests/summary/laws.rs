//! The laws that every summary keeps, over every type that it can be kept of.
//!
//! Two states count as the same if they are written as the same bytes and finish to the same
//! results. Quantiles and frequent values promise that only until they first drop something; their
//! merges beyond that size are held to their bounds, in `bounds.rs`.

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::take,
};
use rand::{RngExt, seq::SliceRandom};
use tallyfold_summary::{Kind, Remainder, States};

use crate::{Random, data, empty, encode, finish, merge, merge_in_any_tree, random, round_trip};

/// The last group never gets a row.
const GROUPS: usize = 4;
const ROWS: [usize; 12] = [0, 1, 2, 5, 40, 200, 200, 1500, 2000, 6000, 8000, 30_000];

macro_rules! laws {
    ($name:ident: $kind:ident) => {
        laws!($name: $kind, alike up to usize::MAX);
    };
    ($name:ident: $kind:ident, alike up to $rows:expr) => {
        mod $name {
            use super::*;

            #[test]
            fn an_empty_state_is_the_identity() {
                check(Kind::$kind, usize::MAX, identity);
            }

            #[test]
            fn rows_may_come_in_any_order() {
                check(Kind::$kind, $rows, any_order);
            }

            #[test]
            fn parts_may_be_merged_in_any_tree() {
                check(Kind::$kind, $rows, any_tree);
            }

            #[test]
            fn a_part_may_discard_what_is_known() {
                check(Kind::$kind, $rows, discarding);
            }

            #[test]
            fn a_subtraction_is_exact_or_says_that_it_is_not() {
                check(Kind::$kind, $rows, subtracting);
            }

            #[test]
            fn bytes_decode_to_the_same_state() {
                check(Kind::$kind, usize::MAX, byte_round_trip);
            }
        }
    };
}

laws!(count: Count);
laws!(sum: Sum);
laws!(moments: Moments);
laws!(min: Min);
laws!(max: Max);
laws!(arg_min: ArgMin);
laws!(arg_max: ArgMax);
laws!(comoments: Comoments);
laws!(list: List);
laws!(distinct_list: DistinctList);
laws!(distinct_values: DistinctValues);
laws!(distinct_sketch: DistinctSketch);
laws!(histogram: Histogram);
laws!(quantiles: Quantiles, alike up to 8192);
laws!(frequent: Frequent, alike up to 2000);

struct Case {
    kind: Kind,
    values: ArrayRef,
    groups: Vec<usize>,
    random: Random,
}

impl Case {
    fn new(kind: Kind, input: &arrow::datatypes::DataType, rows: usize, seed: u64) -> Self {
        let mut random = random(seed);
        let values = data::column(input, rows, &mut random);
        let mut groups = Vec::new();
        while groups.len() < rows {
            let (group, run) =
                ([0, 0, 0, 1, 2][random.random_range(0..5)], random.random_range(0..7));
            groups.extend(std::iter::repeat_n(group, 1 << run));
        }
        groups.truncate(rows);
        Self { kind, values, groups, random }
    }

    fn empty(&self) -> States {
        empty(self.kind, self.values.data_type(), GROUPS)
    }

    fn fold(&self, start: usize, end: usize) -> States {
        let mut states = self.empty();
        states.add(&self.groups[start..end], &self.values.slice(start, end - start)).unwrap();
        states
    }

    fn whole(&self) -> States {
        self.fold(0, self.groups.len())
    }
}

/// A law gives another way to the state that all the rows make.
fn check(kind: Kind, most_rows: usize, law: fn(&mut Case) -> States) {
    for (first_seed, input) in (0..).step_by(100).zip(data::types(kind)) {
        for (seed, rows) in (first_seed..).zip(ROWS).filter(|(_, rows)| *rows <= most_rows) {
            let mut case = Case::new(kind, &input, rows, seed);
            let (expected, actual) = (case.whole(), law(&mut case));
            let place = format!("{rows} rows of {input} from seed {seed}");
            assert!(encode(&actual) == encode(&expected), "{place}");
            for statistic in data::statistics(kind) {
                let result = finish(&actual, &statistic);
                assert_eq!(result, finish(&expected, &statistic), "{statistic:?} of {place}");
                if let Ok(result) = result {
                    assert_eq!(*result.data_type(), statistic.result_type(&input).unwrap());
                }
            }
        }
    }
}

fn identity(case: &mut Case) -> States {
    let mut states = case.empty();
    merge(&mut states, &case.whole());
    merge(&mut states, &case.empty());
    states
}

fn any_order(case: &mut Case) -> States {
    let mut order: Vec<_> = (0..case.groups.len() as u32).collect();
    order.shuffle(&mut case.random);
    case.groups = order.iter().map(|&row| case.groups[row as usize]).collect();
    case.values = take(&case.values, &UInt32Array::from(order), None).unwrap();
    case.whole()
}

/// Some of the parts cross the wire on their way.
fn any_tree(case: &mut Case) -> States {
    let rows = case.groups.len();
    let mut cuts: Vec<_> = (0..12).map(|_| case.random.random_range(0..=rows)).collect();
    cuts.extend([0, rows]);
    cuts.sort_unstable();
    let mut parts: Vec<_> = cuts.windows(2).map(|cut| case.fold(cut[0], cut[1])).collect();
    for part in parts.iter_mut().step_by(3) {
        *part = round_trip(part, case.values.data_type());
    }
    merge_in_any_tree(parts, &mut case.random)
}

/// The receiver has also taken in rows that the sender does not know of.
fn discarding(case: &mut Case) -> States {
    let rows = case.groups.len();
    let mut cuts = [0; 2].map(|_| case.random.random_range(0..=rows));
    cuts.sort_unstable();
    let [known, received] = cuts;
    let mut news = case.fold(received, rows);
    let pairs = Vec::from_iter((0..GROUPS).map(|group| (group, group)));
    news.discard_known(&case.fold(0, known), &pairs).unwrap();
    let mut states = case.fold(0, received);
    merge(&mut states, &round_trip(&news, case.values.data_type()));
    states
}

/// Other rows come and go. Only the groups that say so are folded again.
fn subtracting(case: &mut Case) -> States {
    let input = case.values.data_type();
    let rows = case.random.random_range(0..=case.groups.len() / 20 + 3);
    let passing = Case::new(case.kind, input, rows, case.random.random()).whole();
    let (mut states, whole) = (case.whole(), case.whole());
    merge(&mut states, &passing);
    let pairs = Vec::from_iter((0..GROUPS).map(|group| (group, group)));
    let remainders = states.subtract(&round_trip(&passing, input), &pairs).unwrap();
    let has_specials = format!("{input}").contains("Float64");
    let is_invertible = match case.kind {
        Kind::Sum | Kind::Moments | Kind::Comoments => !has_specials,
        kind => matches!(kind, Kind::Count | Kind::Histogram | Kind::List),
    };
    for (group, _) in remainders.iter().enumerate().filter(|(_, it)| **it != Remainder::Exact) {
        assert!(!is_invertible && passing.has_values(group), "{:?} of {input}", case.kind);
        states.clear(group);
        states.merge(&whole, &[(group, group)]).unwrap();
    }
    states
}

fn byte_round_trip(case: &mut Case) -> States {
    round_trip(&case.whole(), case.values.data_type())
}

#[test]
fn a_richer_state_merges_into_a_poorer_one() {
    use Kind::{Count, Moments, Sum};
    for (rich, poor) in [(Moments, Sum), (Moments, Count), (Sum, Count)] {
        for input in data::types(rich) {
            let (theirs, ours) = (Case::new(rich, &input, 500, 1), Case::new(poor, &input, 500, 1));
            let mut states = ours.empty();
            merge(&mut states, &theirs.whole());
            assert_eq!(encode(&states), encode(&ours.whole()), "{rich:?} into {poor:?}");
            assert!(theirs.empty().merge(&states, &[(0, 0)]).is_err(), "{poor:?} into {rich:?}");
        }
    }
}

#[test]
fn each_frame_has_the_state_of_its_own_rows() {
    for kind in [Kind::Count, Kind::Sum, Kind::Moments, Kind::Min, Kind::ArgMax, Kind::Comoments] {
        for (seed, input) in (0..).zip(data::types(kind)) {
            let (mut case, mut frames) = (Case::new(kind, &input, 400, seed), Vec::new());
            let (mut start, mut end) = (0, 0);
            while start < 400 {
                let leap = if case.random.random_ratio(1, 20) { 40 } else { 3 };
                start = (start + case.random.random_range(0..leap)).min(400);
                end = (end + case.random.random_range(0..5)).clamp(start, 400);
                frames.push(start..end);
            }
            let mut expected = empty(kind, &input, frames.len());
            for (group, frame) in frames.iter().enumerate() {
                let rows = case.values.slice(frame.start, frame.len());
                expected.add(&vec![group; frame.len()], &rows).unwrap();
            }
            let actual = expected.of_frames(&case.values, &frames).unwrap();
            assert!(encode(&actual) == encode(&expected), "{kind:?} of {input}");
        }
    }
}
