//! `EXPLAIN`: what is pruned, taken from a rollup, finished locally, cached and merged.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::{RecordBatch, StringArray};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::aside;
use tallyfold_model::{Catalog, Result, Snapshot};
use tallyfold_sql::{Explanation, OutputColumn, PlannedQuery};
use tokio::time::timeout_at;

use super::{Answer, Question, Shared, Stats, gathering::Scope, run::Run, session::Session};
use crate::{
    error::OrModelError, fold::identifying_column, plan::Plan, rounds::Method, tree::levels,
    worker::RollupPlan,
};

impl Run<'_> {
    /// One column of text: the plan, and with `analyze` what running it cost.
    pub async fn explain(
        self,
        query: &PlannedQuery,
        explanation: &Explanation,
        question: &Question,
        session: Session,
    ) -> Result<Answer> {
        let describing = async { plan(self.gateway, &self.catalog, self.snapshot, explanation) };
        let mut lines = aside(true, describing).await?;
        let mut answer =
            Answer::without_rows(self.snapshot, session.to_string(), self.stats.clone());
        if explanation.analyze {
            let deadline = self.deadline;
            answer = self.answer(query, question, session).await?;
            let count =
                answer.rows.by_ref().try_fold(0, async |rows, batch| Ok(rows + batch.num_rows()));
            let rows = timeout_at(deadline, count).await.map_err(|_| question.too_late())??;
            lines.extend(costs(&answer.stats, rows));
        }
        answer.columns = vec![OutputColumn::of_explain()];
        let lines = Arc::new(StringArray::from(lines)) as _;
        let lines = RecordBatch::try_from_iter([(&answer.columns[0].name, lines)]);
        answer.rows = stream::iter([lines.or_model()]).boxed();
        Ok(answer)
    }
}

/// The plan of a query, a line at a time.
fn plan(
    gateway: &Shared,
    catalog: &Catalog,
    snapshot: Snapshot,
    explanation: &Explanation,
) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for (table, fragment, encoded) in &explanation.fragments {
        lines.push(format!("fold {}: {fragment}", catalog.tables[table].spec.name));
        let steps = steps(gateway, catalog, snapshot, encoded.as_deref())?;
        lines.extend(steps.into_iter().map(|(name, text)| format!("  {name}: {text}")));
    }
    let rest: Vec<_> = explanation.steps.iter().rev().map(String::as_str).collect();
    lines.extend((!rest.is_empty()).then(|| format!("then at the gateway: {}", rest.join(", "))));
    Ok(lines)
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
    lines.extend(
        levels.iter().map(|(level, (calls, bytes))| {
            format!("  level {level}: {calls} calls, {bytes} bytes")
        }),
    );
    lines
}

fn steps(
    gateway: &Shared,
    catalog: &Catalog,
    snapshot: Snapshot,
    encoded: Option<&[u8]>,
) -> Result<Vec<(&'static str, String)>> {
    let fragment = encoded.map(|bytes| gateway.planner.decode(bytes, catalog)).transpose()?;
    let Some(Ok((plan, _))) = fragment.map(|it| gateway.compile(catalog, snapshot, &it)) else {
        return Ok(vec![("planned", "once its subqueries have been answered".into())]);
    };
    let scope = Scope::of(gateway, &plan, snapshot, |_| true)?;
    let (asked, all) = (scope.asked.len(), scope.all.len());
    let cached = match gateway.cache.describe(gateway, &plan) {
        Some((standing, at)) => {
            format!("at snapshot {at}, as {}; only what is newer is asked for", standing.fragment)
        }
        None => "no".into(),
    };
    let depth = levels(asked, gateway.tree.config.fan_in);
    Ok(vec![
        ("pruned", format!("{} of {all} partitions", all - asked)),
        ("rollup", rollup(gateway, catalog, &plan)),
        ("finished locally", locality(&plan, &scope)),
        ("dropped early", dropped(&plan).into()),
        ("rounds", rounds(gateway, &plan, &scope).into()),
        ("cached", cached),
        ("merged", format!("{asked} partials, through a tree of depth {depth}")),
    ])
}

fn dropped(plan: &Plan) -> &'static str {
    match plan.groups().and_then(|groups| groups.sieve.as_ref()) {
        None => "nothing",
        Some(sieve) if sieve.is_by_keys => "all but each partition's first keys",
        Some(_) => "the groups that HAVING or LIMIT does not need, wherever they are finished",
    }
}

fn rounds(gateway: &Shared, plan: &Plan, scope: &Scope) -> &'static str {
    match super::rounds::method(gateway, plan, scope) {
        None if plan.has_sets() => "one, or a shuffle by value if a set is too large for a node",
        None => "one",
        Some(Method::Thresholds(_)) => "thresholds, if many groups lie in several partitions",
        Some(Method::Narrowing(_)) => "samples and then brackets, if the histograms are large",
    }
}

fn rollup(gateway: &Shared, catalog: &Catalog, plan: &Plan) -> String {
    let spec = &plan.table.spec;
    let fitting = catalog.views_of(plan.table.id).filter_map(|view| {
        let rollup = RollupPlan::new(&gateway.planner, view, &plan.table).ok()?;
        let (fit, _) = rollup.fit(&gateway.planner, plan, |(_, had), (_, need)| {
            let are_counts = had.counted_column(spec).and(need.counted_column(spec)).is_some();
            had.includes(need) || are_counts && had.argument == need.argument
        })?;
        Some((fit.edges.len(), &view.name))
    });
    match fitting.min() {
        Some((0, name)) => name.clone(),
        Some((_, name)) => format!("{name}, with a scan where the window cuts a bucket"),
        None => "none fits, so rows are scanned".into(),
    }
}

fn locality(plan: &Arc<Plan>, scope: &Scope) -> String {
    let (spec, Some(groups)) = (&plan.table.spec, plan.groups()) else { return "the LIMIT".into() };
    if scope.asked.len() == 1 {
        return "every group, since one partition has all the rows".into();
    }
    let proofs = scope.directories.iter().map(|directory| {
        let name = &spec.columns[directory.column].name;
        let is_key = groups
            .grouping
            .keys
            .iter()
            .any(|key| identifying_column(key, spec) == Some(directory.column));
        let what = if is_key { format!("groups by {name}") } else { format!("counts of {name}") };
        match directory.register.lock().counts() {
            (0, _) => format!("{what}, after a census"),
            (values, strays) => format!(
                "{what}, but for {strays} of {values} values that are in several partitions"
            ),
        }
    });
    Some(proofs.collect::<Vec<_>>().join("; "))
        .filter(|it| !it.is_empty())
        .unwrap_or("nothing".into())
}
