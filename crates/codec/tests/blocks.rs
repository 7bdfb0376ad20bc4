//! A block gives back any batches exactly, and its decoder survives any bytes.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use arrow::{
    array::*,
    compute::{cast, concat_batches, filter_record_batch, kernels::cmp::lt},
    datatypes::{DataType, Int64Type},
};
use proptest::prelude::*;
use tallyfold_codec::{Block, BlockReader, Condition, LARGEST_COLUMN_BYTES, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_mutate::for_cases;

/// Rows of every type that a table can have. All but the last two columns follow from the thing's number.
fn rows_of(things: &[u8], serial: usize) -> RecordBatch {
    let some = |every: u8| things.iter().map(move |&n| (n % every != 0).then_some(i64::from(n)));
    let odd = [f64::NAN, -0.0, 0.0, 0.1, f64::INFINITY];
    let wide = Decimal128Array::from_iter(some(7).map(|n| n.map(|n| i128::from(n) << 90)));
    let measured = (0..things.len()).map(|row| (serial * 1000 + row) as f64 / 8.0);
    let columns: [ArrayRef; _] = [
        Arc::new(Int64Array::from_iter(some(9).map(|n| n.map(|n| n.wrapping_mul(i64::MAX / 3))))),
        Arc::new(Date32Array::from_iter(some(5).map(|n| n.map(|n| -n as i32)))),
        Arc::new(BooleanArray::from_iter(some(3).map(|n| n.map(|n| n % 2 == 0)))),
        Arc::new(StringArray::from_iter(some(4).map(|n| n.map(|n| "é".repeat(n as usize % 11))))),
        Arc::new(Float64Array::from_iter(some(6).map(|n| n.map(|n| odd[n as usize % 5])))),
        Arc::new(wide.with_precision_and_scale(38, 2).unwrap()),
        Arc::new(Int32Array::new_null(things.len())),
        Arc::new(Float64Array::from_iter_values(measured)),
        Arc::new(Int64Array::from_value(serial as i64 * 1000, things.len())),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
}

fn copy_of(rows: &RecordBatch) -> Vec<u8> {
    let mut out = Writer::new();
    out.rows(rows).unwrap();
    out.into_bytes()
}

fn pack(pages: &[Vec<RecordBatch>]) -> Result<Block> {
    let copies = pages.iter().map(|page| page.iter().map(|rows| (copy_of(rows), rows.num_rows())));
    let copies: Vec<Vec<_>> = copies.map(Iterator::collect).collect();
    let pages = copies.iter().map(|page| page.iter().map(|(copy, rows)| (&copy[..], *rows)));
    Block::pack(&pages.map(Iterator::collect).collect::<Vec<_>>())
}

fn ranges(page: &[RecordBatch]) -> Vec<Range<usize>> {
    let mut end = 0;
    let lengths = page.iter().map(RecordBatch::num_rows);
    lengths
        .map(|rows| {
            end += rows;
            end - rows..end
        })
        .collect()
}

/// A report in the usual order with gaps, or in none.
fn report() -> impl Strategy<Value = Vec<u8>> {
    let steady = prop::sample::subsequence(Vec::from_iter(0..40), 36..=40);
    prop_oneof![3 => steady, 1 => prop::collection::vec(0..60u8, 1..50)]
}

fn condition(
    column: usize,
    test: impl Fn(&ArrayRef) -> Result<BooleanArray> + Send + Sync + 'static,
) -> Condition {
    let test = Arc::new(move |columns: Vec<ArrayRef>, _| test(&columns[0]));
    Condition { columns: vec![column], test, range: None }
}

/// That the text is short. NULL is given a truth too, or none.
fn is_short(of_null: Option<bool>) -> Condition {
    condition(3, move |text| {
        let words = text.as_string::<i32>().iter();
        Ok(words.map(|word| word.map_or(of_null, |it| Some(it.len() < 8))).collect())
    })
}

/// That a column of integers or dates lies in a range.
fn is_within(column: usize, range: RangeInclusive<i64>) -> Condition {
    let within = range.clone();
    let test = move |values: &ArrayRef| {
        let values = cast(values, &DataType::Int64).unwrap();
        Ok(BooleanArray::from_unary(values.as_primitive::<Int64Type>(), |it| within.contains(&it)))
    };
    Condition { range: Some(range), ..condition(column, test) }
}

/// On words and on integers, on other values, and on a column of each kind at once.
fn conditions() -> impl Strategy<Value = Vec<Condition>> {
    let is_true = condition(2, |truths| Ok(truths.as_boolean().clone()));
    let is_less = |columns: Vec<ArrayRef>, _| Ok(lt(&columns[0], &columns[1]).unwrap());
    let one = prop_oneof![
        any::<Option<bool>>().prop_map(|of_null| (0, of_null, 0, 0)),
        (1..6, -60..9i64, -9..60i64).prop_map(|(kind, first, more)| (kind, None, first, more)),
    ];
    let make = move |(kind, of_null, first, more)| match kind {
        0 => is_short(of_null),
        1 => is_within(1, first..=first + more),
        2 => is_within(0, first << 57..=i64::MAX),
        3 => is_within(8, (first + 60) * 100..=i64::MAX),
        4 => is_true.clone(),
        _ => Condition { columns: vec![4, 7], test: Arc::new(is_less), range: None },
    };
    prop::collection::vec(one.prop_map(make), 0..3)
}

fn passing(rows: &RecordBatch, conditions: &[Condition]) -> RecordBatch {
    conditions.iter().fold(rows.clone(), |rows, condition| {
        let columns = rows.project(&condition.columns).unwrap().columns().to_vec();
        filter_record_batch(&rows, &(condition.test)(columns, rows.num_rows()).unwrap()).unwrap()
    })
}

proptest! {
    #[test]
    fn any_batches_come_back_as_copies_and_as_rows(
        pages in prop::collection::vec(prop::collection::vec(report(), 1..6), 1..4),
        projection in prop::collection::vec(0..9usize, 0..6),
        conditions in conditions(),
        choice: u8,
    ) {
        let pages = pages.iter().map(|page| page.iter().zip(0..).map(|(it, n)| rows_of(it, n)));
        let pages: Vec<Vec<_>> = pages.map(Iterator::collect).collect();
        let (block, schema) = (pack(&pages).unwrap(), pages[0][0].schema());
        let reader = BlockReader::new(&block.head, &schema, &projection, &[]).unwrap();
        for (page, bytes) in pages.iter().zip(&block.pages) {
            let copies = BlockReader::untyped(&block.head).unwrap().copies(bytes, &ranges(page));
            prop_assert_eq!(copies.unwrap(), Vec::from_iter(page.iter().map(copy_of)));

            let chosen = page.iter().zip(ranges(page)).zip(0..).filter(|(_, n)| choice >> n & 1 == 1);
            let (batches, wanted): (Vec<_>, Vec<_>) = chosen.map(|(pair, _)| pair).unzip();
            let all = concat_batches(&schema, batches).unwrap();
            prop_assert_eq!(reader.rows(bytes, &wanted).unwrap(), all.project(&projection).unwrap());

            let sifting = BlockReader::new(&block.head, &schema, &projection, &conditions).unwrap();
            let expected = passing(&all, &conditions).project(&projection).unwrap();
            prop_assert_eq!(sifting.rows(bytes, &wanted).unwrap(), expected);
        }
    }

    #[test]
    fn conditions_leave_out_just_the_rows_of_a_copy_that_fail(
        things in prop::collection::vec(0..60u8, 30..300),
        cuts: [prop::sample::Index; 3],
        conditions in conditions(),
    ) {
        let (rows, columns) = (rows_of(&things, 3), Vec::from_iter(0..9));
        let reader = BlockReader::without_roster(&rows.schema(), &columns, &conditions).unwrap();
        let all = reader.all_rows(&copy_of(&rows), things.len()).unwrap();
        prop_assert_eq!(all, passing(&rows, &conditions));

        let mut cuts = cuts.map(|cut| cut.index(things.len()));
        cuts.sort_unstable();
        let wanted = [cuts[0]..cuts[1], cuts[2]..things.len()];
        let parts = wanted.clone().map(|range| rows.slice(range.start, range.len()));
        let expected = passing(&concat_batches(&rows.schema(), &parts).unwrap(), &conditions);
        prop_assert_eq!(reader.rows(&copy_of(&rows), &wanted).unwrap(), expected);
    }
}

#[test]
fn what_repeats_together_is_kept_once_whatever_its_type() {
    let rows = rows_of(&Vec::from_iter(0..200), 0).project(&[0, 1, 2, 3, 4, 5, 6]).unwrap();
    let steady = pack(&[vec![rows.clone(); 20]]).unwrap();
    assert!(steady.head.len() < copy_of(&rows).len() + 20 && steady.pages[0].len() < 30);
}

#[test]
fn a_condition_fails_only_on_rows_that_meet_those_before_it() {
    let page = Vec::from_iter((0..9).map(|n| rows_of(&Vec::from_iter(n..90), n.into())));
    let (block, schema) = (pack(std::slice::from_ref(&page)).unwrap(), page[0].schema());
    let fails_if_long = condition(3, |text| {
        let is_short = (is_short(None).test)(vec![text.clone()], text.len())?;
        if is_short.false_count() > 0 { Err(Error::corrupt("too long")) } else { Ok(is_short) }
    });
    let read = |conditions: &[Condition]| {
        let reader = BlockReader::new(&block.head, &schema, &[7], conditions).unwrap();
        reader.rows(&block.pages[0], &ranges(&page))
    };
    let expected = passing(&concat_batches(&schema, &page).unwrap(), &[is_short(None)]);
    assert_eq!(read(&[is_short(None), fails_if_long.clone()]), Ok(expected.project(&[7]).unwrap()));
    assert_eq!(read(&[fails_if_long]), Err(Error::corrupt("too long")));
}

#[test]
fn batches_that_are_unlike_or_huge_are_refused() {
    let rows = rows_of(&[1, 2, 3], 0);
    for other in [&[0][..], &[3, 1, 2, 0, 4, 5, 6, 7, 8]] {
        assert!(pack(&[vec![rows.clone(), rows.project(other).unwrap()]]).is_err());
    }
    assert!(Block::pack(&[vec![(&copy_of(&rows), 4)]]).is_err());
    let text: ArrayRef = Arc::new(StringArray::new_repeated("x".repeat(1 << 10), 1 << 10));
    assert!(pack(&[vec![RecordBatch::try_from_iter([("", text)]).unwrap(); 17]]).is_err());
}

#[test]
fn no_change_to_a_head_or_a_page_makes_its_reader_panic() {
    let page = Vec::from_iter((0..6).map(|n| rows_of(&Vec::from_iter(n..30), n.into())));
    let block = pack(std::slice::from_ref(&page)).unwrap();
    for_cases(5000, 2 * LARGEST_COLUMN_BYTES, |mut mutator| {
        let mut parts = [block.head.clone(), block.pages[0].clone()];
        let victim = mutator.below(2);
        parts[victim] = mutator.bytes(&parts[victim]);
        let typed =
            BlockReader::new(&parts[0], &page[0].schema(), &[7, 3, 0, 5], &[is_short(None)]);
        for reader in [typed, BlockReader::untyped(&parts[0])].into_iter().flatten() {
            reader.rows(&parts[1], &ranges(&page)[2..4]).ok();
            reader.copies(&parts[1], &ranges(&page)).ok();
        }
    });
}
