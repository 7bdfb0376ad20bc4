//! The tables, and the rows that an answer says it covers, through the public interface.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use arrow::{array::RecordBatch, ipc::reader::StreamReader};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use tallyfold_client::{self as client, Answer, Client, Listed, Missing, QueryRequest};
use tallyfold_model::{
    Catalog, ColumnType, PlainView, Snapshot, Table, TableId, TableSpec, View, ViewId,
};
use tallyfold_sql::{Planner, Statement};

use crate::winners::winners;

const FETCHES_AT_ONCE: usize = 16;

/// Each table's batches, by the table's name.
pub type Rows = BTreeMap<String, Vec<RecordBatch>>;

/// Each table's version, by its name.
pub type Versions = BTreeMap<String, String>;

pub async fn catalog(client: &Client, planner: &Planner) -> Result<(Catalog, Versions)> {
    let tables = client.tables().await.with_context(|| client.url().to_owned())?;
    let versions = tables.iter().map(|it| (it.name.clone(), it.version.clone())).collect();
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let mut catalog = Catalog::default();
    for (id, table) in (0..).map(TableId).zip(tables) {
        let mut columns: Vec<_> =
            table.columns.iter().map(|c| format!("{} {}", quoted(&c.name), c.sql_type)).collect();
        let key =
            table.primary_key.iter().map(|key| Vec::from_iter(key.iter().map(|it| quoted(it))));
        columns.extend(key.map(|key| format!("PRIMARY KEY ({})", key.join(", "))));
        let sql = format!("CREATE TABLE t ({})", columns.join(", "));
        let Statement::CreateTable { mut spec, .. } = planner.plan(&sql, &catalog, 0)? else {
            bail!("the table {} is listed wrongly", table.name);
        };
        spec.name = table.name.clone();
        if let Some(key) = &mut spec.primary_key {
            key.version_column =
                table.columns.iter().position(|it| Some(&it.name) == table.version_column.as_ref());
        }
        let mut spec = table.declaration.map_or(Ok(spec), serde_json::from_value)?;
        // Fetched rows have all their values.
        Arc::make_mut(&mut spec.declared).fills = None;
        catalog.tables.insert(id, Arc::new(Table::new(id, Snapshot::EMPTY, spec)));
        for client::View { name, select, .. } in table.views {
            let view = View { id: ViewId(catalog.views.len() as u32), name, table: id, select };
            catalog.views.insert(view.id, Arc::new(view));
        }
    }
    let of_views = "SELECT concat(nullif(schemaname, 'public') || '.', viewname), definition \
        FROM (SELECT schemaname, viewname, definition FROM pg_views \
        UNION ALL SELECT schemaname, matviewname, definition FROM pg_matviews) AS listed";
    let views = client.ask(&QueryRequest::new(of_views)).await?;
    for row in &views.rows {
        let (name, select) =
            row[0].as_str().zip(row[1].as_str()).context("a view is listed wrongly")?;
        if catalog.view(name).is_none() {
            catalog
                .plain_views
                .insert(name.to_owned(), Arc::new(PlainView::new(ViewId(0), select)));
        }
    }
    let user = client.ask(&QueryRequest::new("SELECT current_user")).await?;
    catalog.user = user.rows.iter().flatten().find_map(|it| Some(it.as_str()?.into()));
    Ok((catalog, versions))
}

/// What `now()` stands for at the gateway, in microseconds since 1970.
pub async fn now_micros(client: &Client) -> Result<i64> {
    let sql = "SELECT (extract(epoch FROM now()) * 1000000)::BIGINT";
    let answer = client.ask(&QueryRequest::new(sql)).await?;
    answer.rows.iter().flatten().find_map(|it| it.as_i64()).context("the gateway gave no time")
}

/// A view that the query reads and that has outlived some of its rows, if there is one.
pub async fn lasting_view(
    client: &Client,
    planner: &Planner,
    catalog: &Catalog,
    sql: &str,
) -> Result<Option<String>> {
    let views = client.tables().await?.into_iter().flat_map(|table| table.views);
    let lasting = views.filter(|view| view.outlives_rows && view.has_history != Some(false));
    Ok(lasting.map(|view| view.name).find(|name| {
        let mut without = catalog.clone();
        without.views.retain(|_, view| view.name != *name);
        planner.whole_plan(sql, &without, 0).is_err()
    }))
}

/// What an answer that lacks what is `missing` still holds of a table's batch: all of it, which is `None`,
/// or its parts in some partitions.
pub fn covered(table: &str, batch: &Listed, missing: &[Missing]) -> Vec<Option<u64>> {
    let gaps = missing.iter().filter(|gap| gap.details.get("table").is_some_and(|of| of == table));
    let is_held = |partition: &u64| {
        !gaps.clone().any(|gap| gap.partition == *partition && batch.snapshot > gap.after)
    };
    let partitions = batch.parts.iter().map(|part| part.partition);
    match partitions.clone().chain([batch.partition]).all(|partition| is_held(&partition)) {
        true => vec![None],
        false => partitions.filter(is_held).map(Some).collect(),
    }
}

/// The batches and parts that an answer covers, in the ledger's order. Parts that were given up and sent again
/// have a later line in the listing, and rank there. So each line of such a batch is fetched by its own parts.
fn to_fetch<'a>(
    table: &str,
    listing: &'a [Listed],
    missing: &[Missing],
) -> Vec<(&'a Listed, Option<u64>)> {
    let mut lines = BTreeMap::<_, usize>::new();
    listing.iter().for_each(|it| *lines.entry((&it.producer, it.seq)).or_default() += 1);
    let fetches_of = |batch: &'a Listed| {
        let mut parts = covered(table, batch, missing);
        if parts == [None] && lines[&(&batch.producer, batch.seq)] > 1 {
            let partitions = batch.parts.iter().map(|it| it.partition).chain([batch.partition]);
            parts = BTreeSet::from_iter(partitions).into_iter().map(Some).collect();
        }
        parts.into_iter().map(move |part| (batch, part))
    };
    listing.iter().flat_map(fetches_of).collect()
}

/// It also gives the catalog's columns the types that they had at the answer's snapshot.
pub async fn rows(
    client: &Client,
    catalog: &mut Catalog,
    tables: &[String],
    answer: &Answer,
) -> Result<Rows> {
    let mut rows = Rows::new();
    for table in tables {
        let all = client.batches(table, 0, answer.snapshot).await?;
        let listed = to_fetch(table, &all, &answer.missing);
        let progress = ProgressBar::new(listed.len() as u64);
        let fetches = futures::stream::iter(&listed).map(|(batch, part)| async {
            let fetched = one_batch(client, table, batch, *part, answer.snapshot).await;
            progress.inc(1);
            fetched.with_context(|| format!("batch {}/{} of {table}", batch.producer, batch.seq))
        });
        let fetched: Vec<_> = fetches.buffered(FETCHES_AT_ONCE).try_collect().await?;
        let id = catalog.table(table)?.id;
        let spec = &mut Arc::make_mut(catalog.tables.get_mut(&id).expect("it was just found")).spec;
        for field in fetched.iter().take(1).flat_map(|batch| batch.schema_ref().fields()) {
            let column = spec.columns.iter_mut().find(|column| column.name == *field.name());
            if let Some((column, then)) = column.zip(ColumnType::from_arrow(field.data_type())) {
                column.column_type = then;
            }
        }
        let mut batches = fetched.iter().map(|it| as_stored(spec, it)).collect::<Result<_>>()?;
        if let Some(key) = &spec.primary_key {
            batches = winners(key, batches)?;
        }
        rows.insert(table.clone(), batches);
        progress.finish_and_clear();
    }
    Ok(rows)
}

/// A fetched batch with each column at its position in the table, and NULL in the dropped ones.
fn as_stored(spec: &TableSpec, shown: &RecordBatch) -> Result<RecordBatch> {
    let schema = spec.arrow_schema();
    let columns = schema.fields().iter().enumerate().map(|(at, field)| {
        if spec.rules(at).is_dropped {
            return Ok(arrow::array::new_null_array(field.data_type(), shown.num_rows()));
        }
        let column = shown.column_by_name(field.name()).cloned();
        column.with_context(|| {
            format!("a batch lacks the column {:?}; has the table been altered?", field.name())
        })
    });
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
}

async fn one_batch(
    client: &Client,
    table: &str,
    batch: &Listed,
    part: Option<u64>,
    snapshot: u64,
) -> Result<RecordBatch> {
    let body = client.fetch_at(table, batch, part, snapshot).await?;
    let reader = StreamReader::try_new(&body[..], None)?;
    let rows =
        arrow::compute::concat_batches(&reader.schema(), &reader.collect::<Result<Vec<_>, _>>()?)?;
    // A `DELETE` may have taken some.
    ensure!(
        rows.num_rows() as u64 <= batch.rows,
        "it has {} rows, and is listed with {}",
        rows.num_rows(),
        batch.rows
    );
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn each_line_of_a_batch_that_was_sent_again_is_fetched_by_its_own_parts() {
        let line = |seq: u64, snapshot: u64, partition: u64| json!({"producer": "p", "seq": seq, "snapshot": snapshot, "partition": partition, "rows": 1, "digest": ""});
        let listing = json!([line(1, 5, 0), line(2, 6, 0), line(1, 9, 1)]);
        let listing: Vec<Listed> = serde_json::from_value(listing).unwrap();
        let fetches = to_fetch("t", &listing, &[]).into_iter().map(|(it, part)| (it.seq, part));
        assert_eq!(Vec::from_iter(fetches), [(1, Some(0)), (2, None), (1, Some(1))]);
    }
}
