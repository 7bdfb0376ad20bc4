//! Fragments by themselves. Inside a message, one that has changed its length is never looked at.

use arrow::array::RecordBatch;
use tallyfold_model::{Catalog, Result};
use tallyfold_mutate::for_cases;
use tallyfold_sql::{Planner, Shape, Statement};

use crate::{
    MOST_BYTES, QUERIES,
    cluster::{Cluster, runtime},
};

fn run(planner: &Planner, catalog: &Catalog, bytes: &[u8], rows: &RecordBatch) -> Result<()> {
    let fragment = planner.decode(bytes, catalog)?;
    let table = &catalog.tables[&fragment.table];
    fragment.output_schema(table)?;
    fragment.encode(table)?;
    let outputs: Vec<_> = match &fragment.shape {
        Shape::Groups { keys, measures } => {
            keys.iter().chain(measures.iter().map(|measure| &measure.argument)).collect()
        }
        Shape::Rows { columns, .. } => columns.iter().collect(),
        Shape::Stream(stream) => stream.columns.iter().collect(),
    };
    for expr in fragment.filter.iter().chain(outputs) {
        planner.compile(std::slice::from_ref(expr), &rows.schema())?.evaluate(rows).ok();
    }
    Ok(())
}

#[test]
fn a_mutated_fragment_is_compiled_and_run() {
    let (catalog, rows) = runtime().block_on(async {
        let cluster = Cluster::filled().await;
        (cluster.front().catalog().await.unwrap(), cluster.fetch().await.unwrap())
    });
    let (planner, mut valid) = (Planner::default(), Vec::new());
    for sql in QUERIES {
        let Statement::Query(query) = planner.plan(sql, &catalog, 0).expect(sql) else { continue };
        // One that waits for the result of a subquery has no bytes yet.
        valid.extend(query.fragments.iter().flat_map(|it| it.encode(&catalog.tables[&it.table])));
    }
    assert!(valid.len() >= QUERIES.len() - 1);
    valid.iter().for_each(|bytes| run(&planner, &catalog, bytes, &rows).unwrap());
    for_cases(10_000, MOST_BYTES, |mut mutator| {
        let bytes = mutator.pick(&valid);
        run(&planner, &catalog, &mutator.bytes(bytes), &rows).ok();
    });
}
