//! About how large the inputs of a query's joins are.

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::TryStreamExt;
use tallyfold_model::Result;
use tallyfold_sql::{InputSize, JoinInput, JoinStatistics};

use crate::{
    gateway::run::Run,
    region::{Region, window},
};

/// The sizes come from the ledger, which knows only times and `cluster_by` values. Where that leaves
/// two inputs large, other filters may yet make one of them small, so their rows are counted.
pub async fn join_statistics(run: &mut Run<'_>, inputs: &[JoinInput]) -> Result<JoinStatistics> {
    let config = &run.gateway.tree.config;
    let limits = config.joins;
    let site = config.join_site;
    let mut sizes = inputs.iter().map(|input| estimate(run, input)).collect::<Result<Vec<_>>>()?;
    let is_large = |size: &InputSize| size.bytes > limits.small_bytes;
    if sizes.iter().filter(|size| is_large(size)).count() > 1 {
        for (JoinInput { count, row_bytes }, size) in inputs.iter().zip(&mut sizes) {
            let spec = &run.catalog.tables[&count.table].spec;
            let (_, unknown) = window(&count.filter, spec.time_column_name().unwrap_or_default());
            if is_large(size) && !unknown.is_empty() {
                let counted = run.fragment(count).await?.try_next().await?;
                let rows =
                    counted.map_or(0, |it| it.column(0).as_primitive::<Int64Type>().value(0));
                size.rows = rounded(rows as u64);
                size.bytes = size.rows.saturating_mul(*row_bytes);
            }
        }
    }
    Ok(JoinStatistics { inputs: sizes, limits, site })
}

fn estimate(run: &Run, JoinInput { count, row_bytes }: &JoinInput) -> Result<InputSize> {
    let table = &run.catalog.tables[&count.table];
    let region = Region::of(&count.filter, &table.spec);
    let shards = run.gateway.shards(table, run.snapshot)?;
    let rows = rounded(shards.iter().map(|shard| region.rows_in(shard)).sum::<f64>().ceil() as u64);
    Ok(InputSize {
        rows,
        bytes: rows.saturating_mul(*row_bytes),
        table_rows: rounded(shards.iter().map(|shard| shard.rows).sum()),
        partitions: shards.iter().filter(|shard| region.meets(&shard.extent)).count() as u64,
    })
}

/// A count with two significant digits, so that a plan outlasts many batches.
fn rounded(count: u64) -> u64 {
    let unit = 10u64.pow(count.checked_ilog10().unwrap_or(0).saturating_sub(1));
    (count + unit / 2) / unit * unit
}
