//! Makes what an `ALTER TABLE` of version 11 has left in a table: a successor for each batch.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use tallyfold_ingest::{Permit, Provenance};
use tallyfold_ledger::{AlterTable, Commit, CountedRows, Staged, Step, Transaction};
use tallyfold_model::{BatchId, Misfit, Snapshot, Span, TimeSpan};
use tallyfold_query::predicate_among;
use tallyfold_sql::{Planner, Statement};

use crate::cluster::Cluster;

/// Carries out a statement that fills a column of the table `t`, which has no views.
pub async fn rewrite(cluster: &Cluster, sql: &str) -> Result<Snapshot> {
    let (ledger, front, planner) = (&cluster.ledger, cluster.nth_front(0), Planner::default());
    let catalog = front.catalog().await?;
    let former = catalog.table("t")?;
    let Statement::AlterTable { id, alterations, spec: with_fills, .. } =
        planner.plan(sql, &catalog, 0)?
    else {
        bail!("{sql} alters no table");
    };
    let (mut spec, stamp) = (with_fills.clone(), with_fills.stamp_column().context("no fill")?);
    spec.columns.truncate(stamp);
    let declared = Arc::make_mut(&mut spec.declared);
    (declared.fills, declared.last_filled) = (None, Some(stamp - 1));
    declared.columns.remove(&stamp);
    let (name, tightenings) = (spec.name.clone(), spec.declared.tightenings);
    let alter = AlterTable { id, alterations, spec, views: Vec::new(), only_renames: false };
    let mut steps = Transaction::from(Step::AlterTable(alter));
    let table = steps.applied_to(catalog.clone())?.table("t")?.clone();

    let (through, pages) = front.list("t", Snapshot::EMPTY, None).await?;
    let (mut staged, mut commits) = (Vec::new(), Vec::new());
    for line in pages.try_concat().await? {
        let batch = BatchId { producer: line.producer, seq: line.seq };
        let successors = ledger.successors(former, &batch, Span::through(through)).await?;
        let parts = successors.last().cloned().unwrap_or(ledger.find_parts(id, &batch).await?);
        let permit = &mut Permit::default();
        let rows = front.fetcher.stored_rows(former, &parts, through, &[], permit).await?;
        let rows = planner.filled(&with_fills, &with_fills.padded(&rows)?, Misfit::Fails)?;
        let rows = rows.project(&Vec::from_iter(0..stamp))?;
        let lasts_until = parts[0].1.zone_map.times.map(|it| it.last);
        let provenance = Provenance { lasts_until, ..Provenance::default() };
        let copies = staged.push_mut(front.intake.stage_updated(&table, rows, provenance).await?);
        let renamed = |it: &Commit| Commit { batch: batch.successor(stamp - 1), ..it.clone() };
        commits.extend(copies.commits().map(renamed));
    }

    steps.push(Step::Insert { id, name: name.clone(), tightenings })?;
    if !table.is_keyed() {
        let predicate = predicate_among(former, &[], None)?;
        let all = CountedRows { id, name, predicate, are_all: true, through, tested_by: None };
        steps.push(Step::DeleteCounted(all))?;
        steps.push(Step::MoveRows { id, times: TimeSpan::ALL })?;
    }
    let snapshot = ledger.transact_with(steps, Staged { commits, ..Staged::default() }).await?;
    staged.iter().for_each(|it| it.note_committed());
    Ok(snapshot)
}
