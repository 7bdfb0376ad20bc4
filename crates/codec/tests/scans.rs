//! Pages as long as real ones. Only those get the codings from which a scan picks single rows.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::*,
    compute::{concat_batches, filter_record_batch},
    datatypes::Decimal128Type,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use rand_distr::LogNormal;
use tallyfold_codec::{Block, BlockReader, Condition, LARGEST_COLUMN_BYTES, Reader, Writer};
use tallyfold_mutate::for_cases;

const METERS: i64 = 900;
const BATCHES: i64 = 6;
const TARIFF: usize = 1;
const STATE: usize = 2;
const WH: usize = 4;

/// A meter and its tariff, which go into the roster; then words, runs and skewed numbers.
fn report(round: i64, random: &mut Random) -> RecordBatch {
    let meters = Vec::from_iter((0..METERS).filter(|_| random.random_bool(0.97)));
    let null_share = [0.0, 0.05][round as usize / BATCHES as usize % 2];
    let mut skewed = |spread| -> Vec<_> {
        let level = LogNormal::new(5.5, spread).unwrap();
        let mut draw = || (!random.random_bool(null_share)).then(|| random.sample(level) as i64);
        meters.iter().map(|_| draw()).collect()
    };
    let word = |number: i64| "word".repeat(number as usize % 7);
    let wh = Decimal128Array::from_iter(skewed(0.9).into_iter().map(|it| it.map(i128::from)));
    let columns: [ArrayRef; _] = [
        Arc::new(Int64Array::from_iter_values(meters.iter().map(|it| it * it * 7919))),
        Arc::new(StringArray::from_iter_values(meters.iter().map(|it| word(it * it)))),
        Arc::new(StringArray::from_iter(skewed(0.5).into_iter().map(|it| it.map(word)))),
        Arc::new(TimestampMicrosecondArray::from(vec![round * round; meters.len()])),
        Arc::new(wh),
        Arc::new(Int64Array::from(skewed(3.0))),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
}

/// A block of one page, and its rows. Those of odd seeds have NULLs.
fn block(seed: i64) -> (Block, RecordBatch) {
    let mut random = Random::seed_from_u64(seed as u64);
    let rounds = seed * BATCHES..(seed + 1) * BATCHES;
    let batches = Vec::from_iter(rounds.map(|round| report(round, &mut random)));
    let copies = Vec::from_iter(batches.iter().map(|rows| {
        let mut out = Writer::new();
        out.rows(rows).unwrap();
        out.into_bytes()
    }));
    let page = copies.iter().zip(&batches).map(|(copy, rows)| (&copy[..], rows.num_rows()));
    (
        Block::pack(&[page.collect()]).unwrap(),
        concat_batches(&batches[0].schema(), &batches).unwrap(),
    )
}

fn is_short(column: usize) -> Condition {
    let test = |columns: Vec<ArrayRef>, _| {
        Ok(BooleanArray::from_unary(columns[0].as_string::<i32>(), |text| text.len() < 9))
    };
    Condition { columns: vec![column], test: Arc::new(test), range: None }
}

fn is_large() -> Condition {
    let test = |columns: Vec<ArrayRef>, _| {
        Ok(BooleanArray::from_unary(columns[0].as_primitive::<Decimal128Type>(), |wh| wh >= 200))
    };
    Condition { columns: vec![WH], test: Arc::new(test), range: Some(200..=i64::MAX) }
}

fn two_ranges(rows: usize, mut below: impl FnMut(usize) -> usize) -> [Range<usize>; 2] {
    let mut ends = [(); 4].map(|()| below(rows + 1));
    ends.sort_unstable();
    [ends[0]..ends[1], ends[2]..ends[3]]
}

#[test]
fn just_the_rows_that_pass_are_picked_from_any_ranges() {
    let mut random = Random::seed_from_u64(1);
    for (block, all) in (0..4).map(block) {
        for tested in [&[][..], &[TARIFF], &[STATE], &[WH], &[STATE, WH, TARIFF]].repeat(5) {
            let wanted = two_ranges(all.num_rows(), |end| random.random_range(0..end));
            let conditions = Vec::from_iter(
                tested.iter().map(|&at| if at == WH { is_large() } else { is_short(at) }),
            );
            let parts = wanted.clone().map(|range| all.slice(range.start, range.len()));
            let mut expected = concat_batches(&all.schema(), &parts).unwrap();
            for Condition { columns, test, .. } in &conditions {
                let passes =
                    test(vec![expected.column(columns[0]).clone()], expected.num_rows()).unwrap();
                expected = filter_record_batch(&expected, &passes).unwrap();
            }
            let every = Vec::from_iter(0..all.num_columns());
            let reader = BlockReader::new(&block.head, &all.schema(), &every, &conditions).unwrap();
            assert_eq!(reader.rows(&block.pages[0], &wanted).unwrap(), expected);
        }
    }
}

/// A page is its format, its counts, and each column after its length. Damage to the page as a whole
/// would mostly spoil those lengths, and leave the columns unread.
fn with_one_column(page: &[u8], victim: usize, change: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let (mut input, mut out, mut change) = (Reader::new(page), Writer::new(), Some(change));
    out.u8(input.u8().unwrap());
    let [rows, columns] = [(); 2].map(|()| input.varint().unwrap());
    [rows, columns].into_iter().for_each(|count| out.varint(count));
    for at in 0..columns as usize {
        let column = input.bytes().unwrap();
        let change = change.take_if(|_| at == victim % columns as usize);
        out.bytes(&change.map_or(column.to_vec(), |change| change(column)));
    }
    out.raw(input.raw(input.remaining()).unwrap());
    out.into_bytes()
}

#[test]
fn no_change_to_a_long_column_makes_a_scan_panic() {
    let blocks = [0, 1].map(block);
    for_cases(2000, 2 * LARGEST_COLUMN_BYTES, |mut mutator| {
        let (block, all) = mutator.pick(&blocks);
        let page = with_one_column(&block.pages[0], mutator.below(12), |it| mutator.bytes(it));
        let conditions = [is_short(TARIFF), is_short(STATE), is_large()];
        let (conditions, every) = (&conditions[mutator.below(4)..], Vec::from_iter(0..6));
        let reader = BlockReader::new(&block.head, &all.schema(), &every, conditions).unwrap();
        reader.rows(&page, &two_ranges(all.num_rows(), |end| mutator.below(end))).ok();
        reader.all_rows(&page, all.num_rows()).ok();
    });
}
