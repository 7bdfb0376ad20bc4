//! Sorts that do not fit their memory, and damage to their files.

use std::{fs, io::Write, path::Path};

use futures::TryStreamExt;
use tallyfold_model::Code;
use tallyfold_sql::{Planner, error_of};

use crate::harness::Database;

const ROWS: usize = 1_000_000;

/// How many rows a sort gives if its files are changed once it has begun to read them.
async fn sorted_after(name: &str, damage: fn(&mut Vec<u8>)) -> Result<usize, Code> {
    let folder =
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{}", std::process::id()));
    let database = Database::with(Planner::new(4 << 20, Some(folder.clone())));
    let sort = format!("SELECT n::bigint FROM generate_series(1, {ROWS}) n ORDER BY 1 DESC");
    let mut rows = database.query(&sort).finish(Vec::new()).await.unwrap();
    let first = rows.try_next().await.unwrap().unwrap().num_rows();
    let within = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = Vec::from_iter(within(&folder).flat_map(|own| within(&own)));
    assert!(!files.is_empty(), "nothing has been spilled");
    for file in files {
        let mut bytes = fs::read(&file).unwrap();
        damage(&mut bytes);
        // The sort may be reading ahead, so the file is never shorter than it is to be.
        let mut open = fs::File::options().write(true).open(&file).unwrap();
        open.write_all(&bytes).and_then(|()| open.set_len(bytes.len() as u64)).unwrap();
    }
    let count = rows.try_fold(first, async |count, batch| Ok(count + batch.num_rows())).await;
    fs::remove_dir_all(folder).unwrap();
    count.map_err(|error| error_of(error).code)
}

#[tokio::test]
async fn a_damaged_spill_is_an_error_and_not_other_rows() {
    assert_eq!(sorted_after("whole", |_| {}).await, Ok(ROWS));
    let flip = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    assert_eq!(sorted_after("flipped", flip).await, Err(Code::Corrupt));
    assert_eq!(
        sorted_after("cut", |bytes| bytes.truncate(bytes.len() - 8)).await,
        Err(Code::Corrupt)
    );
}

/// How many rows a query gives within a few MiB.
async fn rows_in_little_memory(name: &str, sql: &str) -> Result<usize, String> {
    let folder =
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{}", std::process::id()));
    let database = Database::with(Planner::new(16 << 20, Some(folder.clone())));
    let rows = database.query(sql).finish(Vec::new()).await.unwrap();
    let count = rows.try_fold(0, async |count, batch| Ok(count + batch.num_rows())).await;
    fs::remove_dir_all(folder).unwrap();
    count.map_err(|error| error_of(error).message)
}

#[tokio::test]
async fn a_sort_for_many_of_its_first_rows_spills() {
    let sort =
        format!("SELECT n FROM generate_series(1, {ROWS}) n ORDER BY -n LIMIT 7 OFFSET 900000");
    assert_eq!(rows_in_little_memory("limited", &sort).await, Ok(7));
}

#[tokio::test]
async fn two_sorts_both_find_the_memory_to_merge() {
    let numbers = "row_number() OVER (ORDER BY -n), row_number() OVER (ORDER BY n % 7, n)";
    let sorts = format!("SELECT {numbers} FROM generate_series(1, {ROWS}) n");
    assert_eq!(rows_in_little_memory("twice", &sorts).await, Ok(ROWS));
}

#[tokio::test]
async fn a_merge_leaves_memory_for_the_step_above_it() {
    let rows = format!("SELECT -n AS n, md5(n::text) AS s FROM generate_series(1, {ROWS}) n");
    let total = format!("SELECT max(n), max(s) FROM ({rows} ORDER BY 1, 2 LIMIT 70000) first");
    assert_eq!(rows_in_little_memory("above", &total).await, Ok(1));
}

#[tokio::test]
async fn a_sort_spills_rows_of_which_one_usual_batch_would_fill_its_memory() {
    let text = "repeat('x', CASE WHEN n <= 70000 THEN 1 ELSE 2000 END)";
    let sort =
        format!("SELECT n, {text} FROM generate_series(1, 120000) n ORDER BY 1, 2 LIMIT 66000");
    assert_eq!(rows_in_little_memory("wide", &sort).await, Ok(66_000));
}
