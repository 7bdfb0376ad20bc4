//! A block gives back any batches exactly, and its decoder survives any bytes.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::*,
    compute::{concat_batches, filter_record_batch},
};
use proptest::prelude::*;
use tallyfold_codec::{Block, BlockReader, Condition, LARGEST_COLUMN_BYTES, Writer};
use tallyfold_mutate::for_cases;

/// Rows of every type that a table can have. All but the last column follow from the thing's number.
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
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
}

fn copy_of(rows: &RecordBatch) -> Vec<u8> {
    let mut out = Writer::new();
    out.rows(rows).unwrap();
    out.into_bytes()
}

fn pack(pages: &[Vec<RecordBatch>]) -> tallyfold_model::Result<Block> {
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

/// That the text in a column is short, which NULL is not.
fn is_short(column: usize) -> Condition {
    let test = |rows: &RecordBatch| {
        Some(BooleanArray::from_unary(rows.column(0).as_string::<i32>(), |text| text.len() < 8))
    };
    Condition { columns: vec![column], test: Arc::new(test) }
}

fn passing(rows: &RecordBatch, condition: &Condition) -> RecordBatch {
    let mask = (condition.test)(&rows.project(&condition.columns).unwrap()).unwrap();
    filter_record_batch(rows, &mask).unwrap()
}

proptest! {
    #[test]
    fn any_batches_come_back_as_copies_and_as_rows(
        pages in prop::collection::vec(prop::collection::vec(report(), 1..6), 1..4),
        projection in prop::collection::vec(0..8usize, 0..6),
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

            let (columns, short) = (Vec::from_iter(0..8), [is_short(3)]);
            let sifting = BlockReader::new(&block.head, &schema, &columns, &short).unwrap();
            let sifted = sifting.rows(bytes, &wanted).unwrap();
            prop_assert_eq!(passing(&sifted, &short[0]), passing(&all, &short[0]));
        }
    }
}

proptest! {
    #[test]
    fn a_condition_on_words_leaves_out_just_the_rows_that_fail(
        things in prop::collection::vec(0..60u8, 30..300),
        cuts: [prop::sample::Index; 3],
        of_null: bool,
    ) {
        let test = move |rows: &RecordBatch| {
            let words = rows.column(0).as_string::<i32>().iter();
            Some(words.map(|word| word.map_or(of_null.then_some(true), |it| Some(it.len() < 8))).collect())
        };
        let condition = Condition { columns: vec![3], test: Arc::new(test) };
        let (rows, columns) = (rows_of(&things, 0), Vec::from_iter(0..8));
        let conditions = std::slice::from_ref(&condition);
        let reader = BlockReader::without_roster(&rows.schema(), &columns, conditions).unwrap();
        let all = reader.all_rows(&copy_of(&rows), things.len()).unwrap();
        prop_assert_eq!(all, passing(&rows, &condition));

        let mut cuts = cuts.map(|cut| cut.index(things.len()));
        cuts.sort_unstable();
        let wanted = [cuts[0]..cuts[1], cuts[2]..things.len()];
        let parts = wanted.clone().map(|range| rows.slice(range.start, range.len()));
        let expected = passing(&concat_batches(&rows.schema(), &parts).unwrap(), &condition);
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
fn a_condition_on_the_roster_leaves_rows_out_unless_it_fails() {
    let page = Vec::from_iter((0..9).map(|n| rows_of(&Vec::from_iter(n..90), n.into())));
    let (block, schema) = (pack(std::slice::from_ref(&page)).unwrap(), page[0].schema());
    let all = concat_batches(&schema, &page).unwrap().project(&[7, 3]).unwrap();
    let read = |condition| {
        let reader = BlockReader::new(&block.head, &schema, &[7, 3], &[condition]).unwrap();
        reader.rows(&block.pages[0], &ranges(&page)).unwrap()
    };
    assert_eq!(read(is_short(1)), passing(&all, &is_short(1)));
    assert_eq!(read(Condition { columns: vec![1], test: Arc::new(|_| None) }), all);
}

#[test]
fn batches_that_are_unlike_or_huge_are_refused() {
    let rows = rows_of(&[1, 2, 3], 0);
    for other in [&[0][..], &[3, 1, 2, 0, 4, 5, 6, 7]] {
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
        let typed = BlockReader::new(&parts[0], &page[0].schema(), &[7, 3, 0, 5], &[is_short(1)]);
        for reader in [typed, BlockReader::untyped(&parts[0])].into_iter().flatten() {
            reader.rows(&parts[1], &ranges(&page)[2..4]).ok();
            reader.copies(&parts[1], &ranges(&page)).ok();
        }
    });
}
