//! The finished groups of a cached partial, and how other fragments read them.

use std::sync::{Arc, Weak};

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, UInt64Array},
    compute::{filter_record_batch, interleave_record_batch, take},
};
use parking_lot::Mutex;
use tallyfold_model::{Result, TimeSpan};
use tallyfold_sql::{Measure, Planner, Shape};

use super::Definition;
use crate::{
    cell_shape::Fit,
    error::OrModelError,
    fold::{Keys, batch_of},
    grain::Grain,
    partial::Changes,
    plan::{GroupPlan, Plan},
    tuning::gateway::BRIEF_VALUES,
};

/// Every group of a partial, finished, in the order in which they first appeared.
#[derive(Clone)]
pub struct Sheet {
    pub rows: RecordBatch,
    /// The keys alone, as a projection reads them. Sheets share it until a group is added or lost.
    page: Arc<RecordBatch>,
}

impl Sheet {
    pub fn new(rows: RecordBatch, definition: &Definition) -> Result<Self> {
        let keys = rows.columns()[..definition.groups.types.keys.len()].to_vec();
        Ok(Self { page: Arc::new(definition.shape.page(keys, 0)?), rows })
    }

    /// The same groups in the same order, with other statistics.
    pub fn with_same_keys(&self, rows: RecordBatch) -> Self {
        Self { rows, page: self.page.clone() }
    }

    /// Whether its first groups are those of another sheet, given how many columns are keys.
    pub fn begins_with_keys_of(&self, other: &Self, key_columns: usize) -> bool {
        let rows = other.rows.num_rows();
        let is_same =
            |column| *other.rows.column(column) == self.rows.column(column).slice(0, rows);
        Arc::ptr_eq(&self.page, &other.page)
            || rows <= self.rows.num_rows() && (0..key_columns).all(is_same)
    }

    /// The sheet that `changes` make of an earlier one. `keys` numbers that one's rows.
    pub fn patched(
        earlier: Option<&Self>,
        keys: &mut Keys,
        definition: &Definition,
        Changes { rows: changes, gone, .. }: &Changes,
    ) -> Result<Self> {
        let is_unchanged = changes.iter().all(|it| it.num_rows() == 0) && gone.is_empty();
        if let Some(earlier) = earlier.filter(|_| is_unchanged) {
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
        let mut is_kept = vec![true; sources.len()];
        for (older, gone) in gone {
            for place in keys.search(gone)?.into_iter().flatten() {
                is_kept[place] &= (*older..changes.len()).contains(&sources[place].0);
            }
        }
        let has_lost_groups = is_kept.contains(&false);
        if has_lost_groups {
            let kept = Vec::from_iter((0..is_kept.len()).filter(|&place| is_kept[place]));
            sources = kept.iter().map(|&place| sources[place]).collect();
            let kept = keys.columns(&kept)?;
            *keys = Keys::new(&definition.groups.types.keys)?;
            keys.number(&kept)?;
        }
        let batches: Vec<_> = changes.iter().chain(earlier.map(|sheet| &sheet.rows)).collect();
        let rows = interleave_record_batch(&batches, &sources).or_model()?;
        match earlier.filter(|it| !has_lost_groups && it.rows.num_rows() == rows.num_rows()) {
            Some(earlier) => Ok(earlier.with_same_keys(rows)),
            None => Self::new(rows, definition),
        }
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
    /// The choice from the last page, which holds until the partial gains or loses a group.
    chosen: Mutex<(Weak<RecordBatch>, Option<Chosen>)>,
}

/// The sheet's rows that are wanted, and the fragment's key for each.
type Chosen = (UInt64Array, Vec<ArrayRef>);

impl Projection {
    pub fn find(planner: &Planner, source: &Definition, plan: &Plan) -> Option<Self> {
        let family = &source.key.family.fragment;
        // The fragment may need a group that the source's `HAVING` or `LIMIT` has dropped. The test
        // of the filter is only a quick way to turn most sources down.
        let is_required = |test| plan.fragment.filter.contains(test);
        if !family.pushdown.is_open() || !family.filter.iter().all(is_required) {
            return None;
        }
        // A row is in several groups of a fragment with grouping sets, so none maps to just one.
        if !family.grouping_sets.is_empty() || !plan.fragment.grouping_sets.is_empty() {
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
        edges_are_apart.then_some(Self { fit, measures, onto, chosen: Mutex::default() })
    }

    /// The times that the fragment wants and that no whole bucket of the source covers.
    pub fn edges(&self) -> &[TimeSpan] {
        &self.fit.edges
    }

    pub fn is_one_to_one(&self, sheet: &Sheet) -> bool {
        matches!(self.choose(sheet), Ok(Some(_)))
    }

    /// Whether [`Self::apply`] need only copy a few values.
    pub fn is_brief(&self, sheet: &Sheet) -> bool {
        let (page, chosen) = &*self.chosen.lock();
        let rows = chosen.as_ref().map_or(0, |(rows, _)| rows.len());
        page.as_ptr() == Arc::as_ptr(&sheet.page) && rows * self.measures.len() <= BRIEF_VALUES
    }

    /// The fragment's groups, unless two of the sheet's would have to be merged into one.
    pub fn apply(&self, sheet: &Sheet) -> Result<Option<RecordBatch>> {
        let Some((chosen, mut columns)) = self.choose(sheet)? else { return Ok(None) };
        for &measure in &self.measures {
            columns.push(take(sheet.rows.column(measure), &chosen, None).or_model()?);
        }
        batch_of(&self.onto.finished, columns, chosen.len()).map(Some)
    }

    /// Gives `None` unless the chosen keys all differ.
    fn choose(&self, sheet: &Sheet) -> Result<Option<Chosen>> {
        if let (page, chosen) = &*self.chosen.lock()
            && page.as_ptr() == Arc::as_ptr(&sheet.page)
        {
            return Ok(chosen.clone());
        }
        let (rows, keys) = self.fit.choose(&sheet.page)?;
        let mut distinct = Keys::new(&self.onto.types.keys)?;
        distinct.number(&keys)?;
        let rows = UInt64Array::from_iter_values(rows.into_iter().map(|row| row as u64));
        let chosen = (distinct.len() == rows.len()).then_some((rows, keys));
        *self.chosen.lock() = (Arc::downgrade(&sheet.page), chosen.clone());
        Ok(chosen)
    }
}

pub fn measures(plan: &Plan) -> &[Measure] {
    match &plan.fragment.shape {
        Shape::Groups { measures, .. } => measures,
        Shape::Rows { .. } | Shape::Stream(_) => &[],
    }
}
