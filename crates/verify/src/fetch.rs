//! The tables, and the rows that an answer says it covers, through the public interface.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use arrow::{array::RecordBatch, ipc::reader::StreamReader};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use tallyfold_client::{self as client, Answer, Client, Listed, Missing, QueryRequest};
use tallyfold_model::{Catalog, PlainView, Snapshot, Table, TableId, View, ViewId};
use tallyfold_sql::{Planner, Statement};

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
        let columns: Vec<_> =
            table.columns.iter().map(|c| format!("{} {}", quoted(&c.name), c.sql_type)).collect();
        let sql = format!("CREATE TABLE {} ({})", quoted(&table.name), columns.join(", "));
        let Statement::CreateTable { spec, .. } = planner.plan(&sql, &catalog, 0)? else {
            bail!("the table {} is listed wrongly", table.name);
        };
        catalog.tables.insert(id, Arc::new(Table::new(id, Snapshot::EMPTY, spec)));
        for client::View { name, select } in table.views {
            let view = View { id: ViewId(catalog.views.len() as u32), name, table: id, select };
            catalog.views.insert(view.id, Arc::new(view));
        }
    }
    let views = client.ask(&QueryRequest::new("SELECT viewname, definition FROM pg_views")).await?;
    for row in &views.rows {
        let (name, select) =
            row[0].as_str().zip(row[1].as_str()).context("a view is listed wrongly")?;
        let view = PlainView { id: ViewId(0), select: select.to_owned() };
        catalog.plain_views.insert(name.to_owned(), Arc::new(view));
    }
    Ok((catalog, versions))
}

/// Whether an answer that lacks what is `missing` still holds this batch of a table.
pub fn is_covered(table: &str, batch: &Listed, missing: &[Missing]) -> bool {
    let mut gaps =
        missing.iter().filter(|gap| gap.details.get("table").is_some_and(|of| of == table));
    !gaps.any(|gap| gap.partition == batch.partition && batch.snapshot > gap.after)
}

pub async fn rows(client: &Client, tables: &[String], answer: &Answer) -> Result<Rows> {
    let mut rows = Rows::new();
    for table in tables {
        let mut listed = client.batches(table, 0, answer.snapshot).await?;
        listed.retain(|batch| is_covered(table, batch, &answer.missing));
        let progress = ProgressBar::new(listed.len() as u64);
        let fetches = futures::stream::iter(&listed).map(|batch| async {
            let fetched = one_batch(client, table, batch, answer.snapshot).await;
            progress.inc(1);
            fetched.with_context(|| format!("batch {}/{} of {table}", batch.producer, batch.seq))
        });
        rows.insert(table.clone(), fetches.buffered(FETCHES_AT_ONCE).try_collect().await?);
        progress.finish_and_clear();
    }
    Ok(rows)
}

async fn one_batch(
    client: &Client,
    table: &str,
    batch: &Listed,
    snapshot: u64,
) -> Result<RecordBatch> {
    let body = client.fetch_at(table, batch, snapshot).await?;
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
