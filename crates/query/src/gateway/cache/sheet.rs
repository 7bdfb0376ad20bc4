//! The finished groups of a cached partial, and how other fragments read them.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, UInt64Array},
    compute::{filter_record_batch, interleave_record_batch, take},
};
use tallyfold_model::{Result, TimeSpan};
use tallyfold_sql::{Measure, Planner, Shape};

use super::Definition;
use crate::{
    cell_shape::Fit,
    error::OrModelError,
    fold::{Keys, batch_of},
    grain::Grain,
    plan::{GroupPlan, Plan},
};

/// Every group of a partial, finished, in the order in which they first appeared.
#[derive(Clone)]
pub struct Sheet {
    pub rows: RecordBatch,
    /// The keys alone, as a projection reads them.
    page: RecordBatch,
}

impl Sheet {
    /// The sheet that `changes` make of an earlier one. `keys` numbers that one's rows.
    pub fn patched(
        earlier: Option<&Self>,
        keys: &mut Keys,
        definition: &Definition,
        changes: &[RecordBatch],
    ) -> Result<Self> {
        if let Some(earlier) = earlier.filter(|_| changes.iter().all(|it| it.num_rows() == 0)) {
            return Ok(earlier.clone());
        }
        let key_columns = definition.groups.types.keys.len();
        let mut sources: Vec<(usize, usize)> =
            (0..keys.len()).map(|row| (changes.len(), row)).collect();
        for (nth, batch) in changes.iter().enumerate() {
            let places = keys.number(&batch.columns()[..key_columns])?;
            sources.resize(keys.len(), (0, 0));
            places.into_iter().enumerate().for_each(|(row, place)| sources[place] = (nth, row));
        }
        let batches: Vec<_> = changes.iter().chain(earlier.map(|sheet| &sheet.rows)).collect();
        let rows = interleave_record_batch(&batches, &sources).or_model()?;
        Ok(Self { page: definition.shape.page(rows.columns()[..key_columns].to_vec(), 0)?, rows })
    }

    /// The groups that `changes`, which name no group twice, would leave. The sheet stays as it is.
    pub fn overlaid(
        &self,
        keys: &Keys,
        definition: &Definition,
        mut changes: Vec<RecordBatch>,
    ) -> Result<Vec<RecordBatch>> {
        let mut is_kept = vec![true; self.rows.num_rows()];
        for batch in &changes {
            let places = keys.search(&batch.columns()[..definition.groups.types.keys.len()])?;
            places.into_iter().flatten().for_each(|place| is_kept[place] = false);
        }
        changes.push(filter_record_batch(&self.rows, &BooleanArray::from(is_kept)).or_model()?);
        Ok(changes)
    }

    /// How many values it has.
    pub fn values(&self) -> usize {
        self.rows.num_rows() * self.rows.num_columns()
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.get_array_memory_size()
    }
}

/// How a fragment's groups are picked from the sheet of a partial that has more.
pub struct Projection {
    fit: Fit,
    /// The sheet's column for each of the fragment's measures.
    measures: Vec<usize>,
    onto: Arc<GroupPlan>,
}

impl Projection {
    pub fn find(planner: &Planner, source: &Definition, plan: &Plan) -> Option<Self> {
        let family = &source.key.family.fragment;
        // The fragment may need a group that the source's `HAVING` or `LIMIT` has dropped. The test
        // of the filter is only a quick way to turn most sources down.
        let is_required = |test| plan.fragment.filter.contains(test);
        if !family.sieve.is_open() || !family.filter.iter().all(is_required) {
            return None;
        }
        let first = source.groups.types.keys.len();
        let column =
            |measure| Some(first + measures(&source.plan).iter().position(|had| had == measure)?);
        let measures = measures(plan).iter().map(column).collect::<Option<_>>()?;
        let onto = plan.groups()?.clone();
        let keys = &onto.grouping.keys;
        let mut fit = source.shape.fit(planner, &plan.table, &plan.fragment.filter, keys)?;
        // The fit has ignored an end of the window that the source has too.
        let window = plan.region.times.unwrap_or(TimeSpan::ALL);
        fit.edges.retain_mut(|edge| {
            *edge = edge.intersection(window);
            edge.first <= edge.last
        });
        // Finished groups cannot be merged, so the rows of an edge must fall in groups of their own.
        let edges_are_apart = fit.edges.is_empty()
            || source.shape.bucket.as_ref().is_some_and(|bucket| {
                keys.iter().any(|key| Grain::naming(key, &bucket.column) == Some(bucket.grain))
            });
        edges_are_apart.then_some(Self { fit, measures, onto })
    }

    /// The times that the fragment wants and that no whole bucket of the source covers.
    pub fn edges(&self) -> &[TimeSpan] {
        &self.fit.edges
    }

    pub fn is_one_to_one(&self, sheet: &Sheet) -> bool {
        matches!(self.choose(sheet), Ok(Some(_)))
    }

    /// The fragment's groups, unless two of the sheet's would have to be merged into one.
    pub fn apply(&self, sheet: &Sheet) -> Result<Option<RecordBatch>> {
        let Some((chosen, mut columns)) = self.choose(sheet)? else { return Ok(None) };
        let chosen = UInt64Array::from_iter_values(chosen.into_iter().map(|row| row as u64));
        for &measure in &self.measures {
            columns.push(take(sheet.rows.column(measure), &chosen, None).or_model()?);
        }
        batch_of(&self.onto.finished, columns, chosen.len()).map(Some)
    }

    /// The sheet's rows that are wanted and the fragment's key for each, if those keys all differ.
    fn choose(&self, sheet: &Sheet) -> Result<Option<(Vec<usize>, Vec<ArrayRef>)>> {
        let (chosen, keys) = self.fit.choose(&sheet.page)?;
        let mut distinct = Keys::new(&self.onto.types.keys)?;
        distinct.number(&keys)?;
        Ok((distinct.len() == chosen.len()).then_some((chosen, keys)))
    }
}

fn measures(plan: &Plan) -> &[Measure] {
    match &plan.fragment.shape {
        Shape::Groups { measures, .. } => measures,
        Shape::Rows { .. } => &[],
    }
}
