//! What a materialized view asks each partition to keep.

use std::sync::Arc;

use tallyfold_model::{Catalog, Code, Error, Result, Table, View};
use tallyfold_sql::{Planner, Shape};

use crate::{
    cell_shape::{Bucket, CellShape, Fit},
    fold::Need,
    grain::Grain,
    plan::{GroupPlan, Plan},
};

/// A view's own query, with its time keyed by the start of the bucket however it was written.
pub struct RollupPlan {
    pub plan: Plan,
    pub groups: Arc<GroupPlan>,
    pub shape: CellShape,
}

impl RollupPlan {
    pub fn new(
        planner: &Planner,
        view: &View,
        table: &Arc<Table>,
        catalog: &Catalog,
    ) -> Result<Self> {
        let no_groups = || Error::new(Code::Unsupported, "it has no groups");
        let states = catalog.states_of(view).map(|it| &**it);
        let mut fragment = planner.view_fragment(view, table, states)?;
        let Shape::Groups { keys, measures } = &mut fragment.shape else { return Err(no_groups()) };
        // A query that names such a view asks for states that can be merged with the stored ones.
        if let Some(states) = states
            && let Shape::Groups { measures: stored, .. } =
                planner.state_fragment(states, table)?.shape
        {
            measures.extend(stored);
        }
        let bucket = Bucket::among(keys, table);
        if let Some(bucket) = &bucket {
            keys.retain(|key| !bucket.decides(key));
            keys.insert(0, bucket.grain.start_of(&bucket.column));
        }
        let plan = Plan::compile(planner, table.clone(), fragment)?;
        let groups = plan.groups().ok_or_else(no_groups)?.clone();
        let shape = CellShape::new(
            &plan.fragment.filter,
            &groups.grouping.keys,
            &groups.types.keys,
            bucket,
        );
        Ok(Self { plan, groups, shape })
    }

    /// The grain, if the first key is a bucket of the time that batches are pruned and expired by.
    pub fn age_grain(&self) -> Option<Grain> {
        let Bucket { column, grain } = self.shape.bucket.as_ref()?;
        (self.plan.table.spec.time_column_name() == Some(column)).then_some(*grain)
    }

    /// Whether a removal may revive rows that belong on the untimed page.
    pub fn may_revive_untimed_rows(&self) -> bool {
        let spec = &self.plan.table.spec;
        spec.primary_key.is_some() && self.age_grain().and(spec.key_time_column()).is_none()
    }

    /// For each state, the column whose distinct values it counts, if it does.
    pub fn counted_columns(&self) -> impl Iterator<Item = Option<usize>> {
        self.groups.grouping.needs.iter().map(|need| need.counted_column(&self.plan.table.spec))
    }

    /// How to answer a query from these cells, and which state serves each that it needs.
    /// `serves` is given the positions of a state of ours and one of the query's, and the two.
    pub fn fit(
        &self,
        planner: &Planner,
        request: &Plan,
        serves: impl Fn((usize, &Need), (usize, &Need)) -> bool,
    ) -> Option<(Fit, Vec<usize>)> {
        // Expressions are compared by the names of their columns, which may have been renamed.
        request.table.spec.columns.starts_with(&self.plan.table.spec.columns).then_some(())?;
        let (kept, asked) = (&self.groups.grouping.needs, &request.groups()?.grouping);
        let serving = |need| kept.iter().enumerate().position(|had| serves(had, need));
        let states = asked.needs.iter().enumerate().map(serving).collect::<Option<_>>()?;
        let mut fit =
            self.shape.fit(planner, &request.table, &request.fragment.filter, &asked.keys)?;
        fit.sets = request.groups()?.sets.clone();
        Some((fit, states))
    }
}
