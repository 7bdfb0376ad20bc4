//! About how large the inputs of a query's joins are.

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::TryStreamExt;
use tallyfold_model::{Code, Result};
use tallyfold_sql::{InputSize, JoinInput, JoinStatistics, Pairing, PlannedQuery};

use crate::{
    gateway::run::Run,
    region::{Region, window},
};

/// The sizes come from the ledger, which knows only times and `cluster_by` values. If the join would
/// be refused by those, other filters may yet make an input small, so its rows are counted. So are those of
/// any large table without time, which is likely to be the side that moves.
pub async fn join_statistics(run: &mut Run<'_>, query: &PlannedQuery) -> Result<JoinStatistics> {
    let config = &run.gateway.tree.config;
    let inputs = query.join_inputs().iter().map(|input| estimate(run, input));
    let mut statistics = JoinStatistics {
        inputs: inputs.collect::<Result<_>>()?,
        limits: config.joins,
        site: config.join_site,
        pairing: Pairing::AfterWindows,
    };
    let placed = query.with_statistics(statistics.clone()).await;
    let is_refused = placed.is_err_and(|it| it.code == Code::Unsupported);
    for (JoinInput { count, row_bytes }, size) in
        query.join_inputs().iter().zip(&mut statistics.inputs)
    {
        let time_column = run.catalog.tables[&count.table].spec.time_column_name();
        let (_, other_tests) = window(&count.filter, time_column.unwrap_or_default());
        let is_large = size.bytes > statistics.limits.small_bytes;
        if is_large && !other_tests.is_empty() && (is_refused || time_column.is_none()) {
            let counted = run.fragment(count).await?.try_next().await?;
            let rows = counted.map_or(0, |it| it.column(0).as_primitive::<Int64Type>().value(0));
            size.rows = rounded(rows as u64);
            size.bytes = size.rows.saturating_mul(*row_bytes);
        }
    }
    Ok(statistics)
}

fn estimate(run: &Run, JoinInput { count, row_bytes }: &JoinInput) -> Result<InputSize> {
    let table = &run.catalog.tables[&count.table];
    let region = Region::of(&count.filter, &table.spec);
    let shards = run.pins.shards(run.gateway, table, run.snapshot)?;
    let rows = rounded(shards.iter().map(|shard| region.rows_in(shard)).sum::<f64>().ceil() as u64);
    Ok(InputSize {
        rows,
        bytes: rows.saturating_mul(*row_bytes),
        table_rows: rounded(shards.iter().map(|shard| shard.rows).sum()),
        partitions: shards.iter().filter(|shard| region.meets(&shard.zone_map)).count() as u64,
        has_gaps: run.snapshot < run.gateway.ledger.removals(table.id).erasing(),
    })
}

/// A count with two significant digits, so that a plan outlasts many batches.
fn rounded(count: u64) -> u64 {
    let unit = 10u64.pow(count.checked_ilog10().unwrap_or(0).saturating_sub(1));
    (count + unit / 2) / unit * unit
}
