//! `EXPLAIN`: for each fragment, which partitions are asked and how, and then its tree of steps.

use std::{collections::BTreeMap, ptr, sync::Arc};

use arrow::array::{RecordBatch, StringArray};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::aside;
use tallyfold_model::{Catalog, Result};
use tallyfold_sql::{Explanation, Fragment, OutputColumn, PlannedQuery};
use tokio::time::timeout_at;

use super::{
    Answer, QueryRequest, Shared, Stats,
    execute::{Actual, Stop},
    joins::join_statistics,
    planner::{self, FragmentPlan, Step},
    run::Run,
    scope::Scope,
    session::Session,
};
use crate::{
    error::OrModelError, fold::identifying_column, plan::Plan, tree::levels, worker::RollupPlan,
};

impl Run<'_> {
    /// One column of text: the plans, or with `analyze` those that ran and what they cost.
    pub async fn explain(
        mut self,
        query: &PlannedQuery,
        explanation: &Explanation,
        request: &QueryRequest,
        session: Session,
    ) -> Result<Answer> {
        let analyzes = explanation.analyze;
        let deadline = self.deadline;
        let mut placed = None;
        if !query.join_inputs().is_empty() {
            let statistics = timeout_at(deadline, join_statistics(&mut self, query)).await;
            let placing = query.place_joins(statistics.map_err(|_| request.too_late())??, true);
            placed = Some(timeout_at(deadline, placing).await.map_err(|_| request.too_late())??);
        }
        let explanation = placed.as_ref().and_then(|(_, it)| it.as_ref()).unwrap_or(explanation);
        let (mut answer, lines) = if analyzes {
            self.stats.costs().profile = Some(Vec::new());
            let mut answer = self.answer(query, request, session).await?;
            let count =
                answer.rows.by_ref().try_fold(0, async |rows, batch| Ok(rows + batch.num_rows()));
            let rows = timeout_at(deadline, count).await.map_err(|_| request.too_late())??;
            let mut lines = answer.stats.costs().profile.take().unwrap_or_default();
            lines.extend(rest(explanation).into_iter().chain(costs(&answer.stats, rows)));
            (answer, lines)
        } else {
            let mut lines =
                placed.as_ref().map_or(Vec::new(), |(query, _)| query.join_steps().to_vec());
            lines.extend(aside(true, async { self.plans(explanation) }).await?);
            lines.extend(rest(explanation));
            (Answer::without_rows(self.snapshot, session.to_string(), self.stats), lines)
        };
        answer.is_read = true;
        answer.columns = vec![OutputColumn::of_explain()];
        let lines = Arc::new(StringArray::from(lines)) as _;
        let lines = RecordBatch::try_from_iter([(&answer.columns[0].name, lines)]);
        answer.rows = stream::iter([lines.or_model()]).boxed();
        Ok(answer)
    }

    /// Records a plan that has just run, for `EXPLAIN ANALYZE`.
    pub fn add_to_profile(
        &self,
        fragment: &Fragment,
        planned: &FragmentPlan,
        actuals: &[Actual],
    ) -> Result<()> {
        let suffix = |step: &Step| {
            let Some(actual) = actuals.iter().find(|it| ptr::eq(it.step, step)) else {
                return " (not run)".into();
            };
            let outcome = match &actual.rows {
                Ok(Some(rows)) => format!("{rows} rows"),
                Ok(None) => "rows streamed afterwards".into(),
                Err(Stop::GaveUp) => "gave up".into(),
                Err(Stop::TooLarge(_)) => "too large".into(),
                Err(Stop::Unreachable(lost)) => format!("{} partitions out of reach", lost.len()),
                Err(Stop::Failed(error)) => error.code.name().into(),
            };
            let ms = actual.elapsed.as_secs_f64() * 1e3;
            format!(" ({outcome}, {} bytes, {ms:.2} ms)", actual.bytes)
        };
        let name = &planned.plan.table.spec.name;
        let mut lines = vec![format!("fold {name}: {fragment}")];
        lines.extend(self.describe(planned, &suffix)?);
        self.stats.costs().profile.get_or_insert_default().extend(lines);
        Ok(())
    }

    fn plans(&self, explanation: &Explanation) -> Result<Vec<String>> {
        let compiler = &self.gateway.planner;
        let mut lines = Vec::new();
        for (table, text, encoded) in &explanation.fragments {
            lines.push(format!("fold {}: {text}", self.catalog.tables[table].spec.name));
            let Some(encoded) = encoded else {
                lines.push("  planned once its subqueries have been answered".into());
                continue;
            };
            let fragment = compiler.decode(encoded, &self.catalog)?;
            let planned = planner::plan(compiler, &fragment, &self.statistics(&fragment)?)?;
            lines.extend(self.describe(&planned, &|_| String::new())?);
        }
        Ok(lines)
    }

    fn describe(
        &self,
        planned: &FragmentPlan,
        suffix: &dyn Fn(&Step) -> String,
    ) -> Result<Vec<String>> {
        let plan = &planned.plan;
        let scope = Scope::of(self, plan)?;
        let asked = scope.asked.len();
        let depth = levels(asked, self.gateway.tree.config.fan_in);
        let pruned =
            format!("pruned: {} of {} partitions", scope.all.len() - asked, scope.all.len());
        let mut lines = match plan.stream() {
            Some(stream) if stream.has_windows() => {
                vec![pruned, format!("windows: {}", window_places(plan, &scope))]
            }
            Some(_) => vec![pruned],
            None => vec![
                pruned,
                format!("rollup: {}", rollup(self.gateway, &self.catalog, plan)),
                format!("finished locally: {}", locality(plan, &scope)),
                format!("dropped early: {}", dropped(plan)),
                format!("merged: {asked} partials, through a tree of depth {depth}"),
            ],
        };
        lines.extend(match self.sees_all_tables {
            true => planned.describe(suffix),
            false => planned.describe_without_partials(suffix),
        });
        Ok(lines.into_iter().map(|line| format!("  {line}")).collect())
    }
}

/// The steps that follow the fragments.
fn rest(explanation: &Explanation) -> Option<String> {
    let steps = Vec::from_iter(explanation.steps.iter().rev().map(String::as_str));
    (!steps.is_empty()).then(|| format!("then at the gateway: {}", steps.join(", ")))
}

/// What running it cost.
fn costs(stats: &Stats, rows: usize) -> Vec<String> {
    let mut levels: BTreeMap<u8, (usize, u64)> = BTreeMap::new();
    for edge in stats.tree() {
        let (calls, bytes) = levels.entry(edge.level).or_default();
        (*calls, *bytes) = (*calls + 1, bytes.saturating_add(edge.bytes));
    }
    let (moved, scanned, open) =
        (stats.bytes_moved(), stats.rows_scanned(), stats.costs().open_groups);
    let mut lines = vec![format!(
        "ran: {rows} rows in the answer, {scanned} scanned, {open} groups merged, {moved} bytes moved"
    )];
    let slices = stats.costs().slices;
    lines.extend((slices > 0).then(|| format!("  spilled, and shuffled in {slices} slices")));
    let is_regrouped = stats.costs().is_regrouped;
    lines.extend(is_regrouped.then(|| "  aggregated again where they were finished".into()));
    lines.extend(
        levels.iter().map(|(level, (calls, bytes))| {
            format!("  level {level}: {calls} calls, {bytes} bytes")
        }),
    );
    lines
}

fn dropped(plan: &Plan) -> &'static str {
    match plan.groups().and_then(|groups| groups.pushdown.as_ref()) {
        None => "nothing",
        Some(pushdown) if pushdown.is_by_keys => "all but each partition's first keys",
        Some(_) => "the groups that HAVING or LIMIT does not need, wherever they are finished",
    }
}

/// The name of the view that serves a plan best, after the number of buckets that its window cuts.
pub fn best_view<'a>(
    gateway: &Shared,
    catalog: &'a Catalog,
    plan: &Plan,
) -> Option<(usize, &'a String)> {
    let spec = &plan.table.spec;
    let fitting = catalog.views_of(plan.table.id).filter_map(|view| {
        let rollup = RollupPlan::new(&gateway.planner, view, &plan.table, catalog).ok()?;
        let (fit, _) = rollup.fit(&gateway.planner, plan, |(_, had), (_, need)| {
            let are_counts = had.counted_column(spec).and(need.counted_column(spec)).is_some();
            had.includes(need) || are_counts && had.argument == need.argument
        })?;
        Some((fit.edges.len(), &view.name))
    });
    fitting.min()
}

fn rollup(gateway: &Shared, catalog: &Catalog, plan: &Plan) -> String {
    match best_view(gateway, catalog, plan) {
        Some((0, name)) => name.clone(),
        Some((_, name)) => format!("{name}, with a scan where the window cuts a bucket"),
        None => "none fits, so rows are scanned".into(),
    }
}

fn window_places(plan: &Plan, scope: &Scope) -> String {
    let proofs = scope.directories.iter().map(|directory| {
        let name = &plan.table.spec.columns[directory.subject.column].name;
        format!("where each {name} lives, {}", directory.exceptions())
    });
    match scope.directories.len() {
        _ if scope.asked.len() <= 1 => "on the one partition that has all the rows".into(),
        0 => "at the gateway, since no key is known to lie in one partition".into(),
        _ => Vec::from_iter(proofs).join("; "),
    }
}

fn locality(plan: &Arc<Plan>, scope: &Scope) -> String {
    let (spec, Some(groups)) = (&plan.table.spec, plan.groups()) else { return "the LIMIT".into() };
    if scope.asked.len() == 1 {
        return "every group, since one partition has all the rows".into();
    }
    let proofs = scope.directories.iter().map(|directory| {
        let name = &spec.columns[directory.subject.column].name;
        let is_key = groups
            .grouping
            .keys
            .iter()
            .any(|key| identifying_column(key, spec) == Some(directory.subject.column));
        let what = if is_key { format!("groups by {name}") } else { format!("counts of {name}") };
        format!("{what}, {}", directory.exceptions())
    });
    Some(proofs.collect::<Vec<_>>().join("; "))
        .filter(|it| !it.is_empty())
        .unwrap_or("nothing".into())
}
