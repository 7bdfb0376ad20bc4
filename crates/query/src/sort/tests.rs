use std::sync::Arc;

use arrow::{
    array::{AsArray, Int64Array, RecordBatch, StringArray},
    compute::SortOptions,
    datatypes::Int64Type,
};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_sql::{RankFunction, Top};

use super::{Merger, Page, Ranker, RowFormat, Sorter};
use crate::{
    Memory, QueryConfig,
    tuning::sort::{LARGE_ROW_BYTES, NARROW_ROW_BYTES, RUN_PAGE_BYTES},
};

/// A key, a value that ranks the rows of a key, and a text whose beginning is the same in all rows.
type Row = (i64, i64, String);

fn rows(has_wide: bool) -> Vec<Row> {
    let width = |n: i64| if has_wide && n % 70 == 0 { 2 * NARROW_ROW_BYTES } else { 120 };
    let row =
        |n: i64| (n * 7919 % 37, n * 104_729 % 11 - 5, format!("{:>1$}", n * 31 % 50, width(n)));
    (0..3000).map(row).collect()
}

/// The rows that come out, each with its rank or else 0.
async fn sorted(all: &[Row], top: Option<Top>, run_bytes: usize) -> Vec<(Row, u64)> {
    let batch = RecordBatch::try_from_iter([
        ("key", Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.0))) as _),
        ("value", Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.1))) as _),
        ("text", Arc::new(StringArray::from_iter_values(all.iter().map(|it| &it.2))) as _),
    ]);
    let batch = batch.unwrap();
    let order = [0, 1].map(|at| (at, SortOptions::default()));
    let format = Arc::new(RowFormat::new(batch.schema(), &order, top).unwrap());
    let host = Host::new(MemoryMachine::new(0));
    let memory = Memory::new(&QueryConfig::default());
    let mut sorter = Sorter::with_run_bytes(&host, &memory, format.clone(), run_bytes).unwrap();
    (0..all.len()).step_by(20).for_each(|at| sorter.add(&batch.slice(at, 20)).unwrap());
    let mut sorted = sorter.finish(|| ()).await.unwrap();

    let mut ranker = Ranker::new(&format);
    let mut out = Vec::new();
    while !sorted.is_finished() {
        let page = format.decode(&sorted.next_page(1000).unwrap()).unwrap();
        let (page, ranks) = match &mut ranker {
            Some(ranker) => ranker.keep_first(&page).unwrap(),
            None => (page.clone(), vec![0; page.num_rows()].into()),
        };
        let number =
            |column: usize, row| page.column(column).as_primitive::<Int64Type>().value(row);
        let text = |row| page.column(2).as_string::<i32>().value(row).to_owned();
        let row = |row| ((number(0, row), number(1, row), text(row)), ranks.value(row));
        out.extend((0..page.num_rows()).map(row));
    }
    out
}

fn expected(mut all: Vec<Row>, top: Option<Top>) -> Vec<(Row, u64)> {
    all.sort();
    let rank = |at: usize, ranking| {
        let ahead = all[..at].iter().filter(|other| other.0 == all[at].0);
        let mut ahead = Vec::from_iter(ahead.map(|other| other.1));
        if ranking != RankFunction::RowNumber {
            ahead.retain(|&value| value < all[at].1);
        }
        if ranking == RankFunction::DenseRank {
            ahead.dedup();
        }
        ahead.len() as u64 + 1
    };
    let ranked =
        (0..all.len()).map(|at| (all[at].clone(), top.map_or(0, |it| rank(at, it.ranking))));
    ranked.filter(|(_, rank)| top.is_none_or(|top| *rank <= top.limit as u64)).collect()
}

#[tokio::test(start_paused = true)]
async fn rows_come_out_the_same_in_memory_spilled_and_merged_twice() {
    let rankings = [RankFunction::RowNumber, RankFunction::Rank, RankFunction::DenseRank];
    let tops = rankings
        .into_iter()
        .flat_map(|ranking| [1, 3, 70].map(|limit| Some(Top { keys: 1, limit, ranking })));
    for top in tops.chain([None]) {
        for all in [rows(false), rows(true)] {
            let expected = expected(all.clone(), top);
            for run_bytes in [usize::MAX, 50_000, 1] {
                assert!(sorted(&all, top, run_bytes).await == expected, "{top:?}, {run_bytes}");
            }
        }
    }
}

#[tokio::test]
async fn a_merge_holds_only_the_beginnings_of_large_rows_and_sorts_by_all_of_them() {
    let host = Host::new(MemoryMachine::new(0));
    let memory = Memory::new(&QueryConfig { groups_budget_bytes: 0, ..QueryConfig::default() });
    let lengths = [1, RUN_PAGE_BYTES, LARGE_ROW_BYTES, LARGE_ROW_BYTES + RUN_PAGE_BYTES];
    let ends: [&[u8]; 4] = [b"y", b"", b"w", b"y"];
    let rows = ends.iter().flat_map(|end| lengths.map(|it| [&vec![b'x'; it], *end].concat()));
    let mut rows = Vec::from_iter(rows);
    let pages = rows.iter().map(|row| {
        let mut page = Page::default();
        page.push(row);
        Some(page.set_aside(&host, memory.grant()).unwrap())
    });
    let mut pages = Vec::from_iter(pages);
    let mut merger = Merger::new(pages.len());
    let mut merged = Vec::new();
    while !merger.is_finished() {
        while let Some(source) = merger.wanted() {
            merger.feed(pages[source].take());
        }
        assert!(merger.heap_bytes() < 2 * LARGE_ROW_BYTES);
        let mut page = Page::default();
        merger.drain(&mut page, 1).unwrap();
        let spilled = page.spilled.as_ref().map(|row| row.read().unwrap());
        merged.extend(spilled.or(page.rows().next().map(Vec::from)));
    }
    rows.sort();
    assert!(merged == rows);
}

#[tokio::test(start_paused = true)]
async fn the_ranges_of_several_cores_rows_have_whole_keys_and_every_row_once() {
    // One key has a third of the rows, and many rows are alike.
    let row = |n: i64| (if n % 3 == 0 { 77 } else { n * 7919 % 301 }, n * 104_729 % 11);
    let mut all = Vec::from_iter((0..20_000).map(row));
    let batch = RecordBatch::try_from_iter([
        ("key", Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.0))) as _),
        ("value", Arc::new(Int64Array::from_iter_values(all.iter().map(|it| it.1))) as _),
    ]);
    let (batch, order) = (batch.unwrap(), [0, 1].map(|at| (at, SortOptions::default())));
    all.sort_unstable();
    let format = Arc::new(RowFormat::new(batch.schema(), &order, None).unwrap());
    let (host, memory) = (Host::new(MemoryMachine::new(0)), Memory::new(&QueryConfig::default()));
    for run_bytes in [usize::MAX, 100_000, 5000] {
        let mut sorter = Sorter::with_run_bytes(&host, &memory, format.clone(), run_bytes).unwrap();
        let mut forks = [(); 3].map(|()| sorter.fork().unwrap());
        (0..200).for_each(|at| forks[at % 3].add(&batch.slice(at * 100, 100)).unwrap());
        for mut fork in forks {
            fork.close().unwrap();
            sorter.absorb(fork).unwrap();
        }
        let (ranges, mut got) = (sorter.finish(|| ()).await.unwrap().split(1).unwrap(), Vec::new());
        assert!(run_bytes == usize::MAX || ranges.len() > 4);
        for range in ranges {
            let rows = range.all_narrow_rows().unwrap();
            let [keys, values] =
                [0, 1].map(|at| rows.column(at).as_primitive::<Int64Type>().values().to_vec());
            assert!(got.last().is_none_or(|(last, _)| keys.first() != Some(last)));
            got.extend(keys.into_iter().zip(values));
        }
        assert!(got == all, "{run_bytes}");
    }
}
