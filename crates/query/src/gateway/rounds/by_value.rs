//! Exact distinct counts of sets that no one node can merge.
//!
//! A shuffle cuts between groups, so it is no help with one huge group. But the value can be made a
//! further key. Each distinct value then lies in one slice, each merger counts those in its own,
//! and the counts add. The gateway sees a few numbers for each slice.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    compute::max,
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::DFSchema,
    logical_expr::{Expr, ExprSchemable},
};
use futures::TryStreamExt;
use tallyfold_model::Result;
use tallyfold_sql::{Fragment, GroupPushdown, Measure, Shape, Statistic};

use crate::{
    error::OrModelError,
    fold::{Keys, batch_of},
    gateway::{
        execute::{Attempt, Stop},
        run::Run,
    },
    plan::Plan,
    tuning::shuffle::{MOST_GROUPS, VALUE_BYTES},
};

impl Run<'_> {
    /// The fragment's groups. Gives up unless they are few, and some group's set may be larger than a slice.
    pub async fn count_by_value(&mut self, plan: &Plan) -> Attempt<Vec<RecordBatch>> {
        let (Shape::Groups { measures, .. }, Some(groups)) = (&plan.fragment.shape, plan.groups())
        else {
            return Err(Stop::GaveUp);
        };
        let is_set = |measure: &Measure| measure.statistic == Statistic::CountDistinct;
        // In the place of each set, the most values that it could have.
        let counted = |measure: &Measure| match is_set(measure) {
            true => Measure { statistic: Statistic::Count, ..measure.clone() },
            false => measure.clone(),
        };
        // Those counts may take a scan where a rollup has the sets, so a small table is spared them.
        let config = &self.gateway.tree.config;
        // Nothing says how long texts are, so any set of those may be huge.
        let stored = DFSchema::try_from(plan.table.spec.arrow_schema()).or_model()?;
        let is_text =
            |it: &Measure| it.argument.get_type(&stored).is_ok_and(|it| it == DataType::Utf8);
        let has_texts = measures.iter().any(|it| is_set(it) && is_text(it));
        let is_huge = |values: usize| {
            has_texts
                || values.saturating_mul(VALUE_BYTES) > config.slice_bytes
                || config.rounds.splits_every_set
        };
        let shards = self.pins.shards(self.gateway, &plan.table, self.snapshot)?;
        if !is_huge(shards.iter().map(|shard| shard.rows as usize).sum()) {
            return Err(Stop::GaveUp);
        }
        let keys = &groups.grouping.keys;
        let others = Fragment {
            shape: Shape::Groups {
                keys: keys.clone(),
                measures: measures.iter().map(counted).collect(),
            },
            pushdown: GroupPushdown { limit: Some(MOST_GROUPS), ..GroupPushdown::default() },
            ..plan.fragment.clone()
        };
        let others = Arc::new(Plan::compile(&self.gateway.planner, plan.table.clone(), others)?);
        let rows = match self.gather(&others).await {
            Err(Stop::TooLarge(_)) => return Err(Stop::GaveUp),
            rows => others.present(&rows?)?,
        };

        let sets: Vec<_> = (keys.len()..).zip(measures).filter(|(_, it)| is_set(it)).collect();
        let largest =
            sets.iter().filter_map(|&(at, _)| max(rows.column(at).as_primitive::<Int64Type>()));
        if rows.num_rows() == MOST_GROUPS || !is_huge(largest.max().unwrap_or(0) as usize) {
            return Err(Stop::GaveUp);
        }
        let (mut columns, mut numbers) = (rows.columns().to_vec(), Keys::new(&groups.types.keys)?);
        numbers.number(&columns[..keys.len()])?;
        for (at, Measure { argument, .. }) in sets {
            columns[at] = self.count_values(plan, keys, argument, &numbers).await?;
        }
        Ok(vec![batch_of(&groups.finished, columns, rows.num_rows())?])
    }

    /// How many distinct values each of the numbered groups has.
    async fn count_values(
        &mut self,
        plan: &Plan,
        keys: &[Expr],
        value: &Expr,
        groups: &Keys,
    ) -> Result<ArrayRef> {
        let value = tallyfold_sql::as_key(value, &plan.table)?;
        let shape = Shape::Groups { keys: [keys, &[value]].concat(), measures: Vec::new() };
        let pairs = Fragment { shape, pushdown: GroupPushdown::default(), ..plan.fragment.clone() };
        let pairs = Plan::compile(&self.gateway.planner, plan.table.clone(), pairs)?.counting()?;
        let (mut slices, mut totals) =
            (self.shuffled(&Arc::new(pairs)).await?, vec![0i64; groups.len()]);
        while let Some(slice) = slices.try_next().await? {
            let counts = slice.column(keys.len()).as_primitive::<Int64Type>().values();
            for (group, &count) in
                groups.search(&slice.columns()[..keys.len()])?.into_iter().zip(counts)
            {
                group.into_iter().for_each(|it| totals[it] = totals[it].saturating_add(count));
            }
        }
        Ok(Arc::new(Int64Array::from(totals)))
    }
}
