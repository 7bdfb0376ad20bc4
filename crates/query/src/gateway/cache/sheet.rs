//! The finished groups of a standing question, and how other questions read them.

use arrow::{
    array::{RecordBatch, UInt64Array},
    compute::{interleave_record_batch, take},
};
use tallyfold_model::{Result, Snapshot};
use tallyfold_sql::{Measure, Planner, Shape};

use crate::{
    cell_shape::{CellShape, Fit},
    error::OrModelError,
    fold::{Keys, batch_of},
    plan::{GroupPlan, Plan},
};

/// Every group of a question at one snapshot, in the order in which they first appeared.
pub struct Sheet {
    pub snapshot: Snapshot,
    pub rows: RecordBatch,
    page: RecordBatch,
}

impl Sheet {
    /// The sheet that `changes` make of an earlier one. `keys` numbers that one's rows.
    pub fn patched(
        earlier: Option<&Self>,
        keys: &mut Keys,
        (groups, shape): (&GroupPlan, &CellShape),
        changes: &[RecordBatch],
        snapshot: Snapshot,
    ) -> Result<Self> {
        if let Some(Self { rows, page, .. }) =
            earlier.filter(|_| changes.iter().all(|it| it.num_rows() == 0))
        {
            return Ok(Self { snapshot, rows: rows.clone(), page: page.clone() });
        }
        let key_columns = groups.types.keys.len();
        let mut sources: Vec<(usize, usize)> =
            (0..keys.len()).map(|row| (changes.len(), row)).collect();
        for (nth, batch) in changes.iter().enumerate() {
            let places = keys.number(&batch.columns()[..key_columns])?;
            sources.resize(keys.len(), (0, 0));
            places.into_iter().enumerate().for_each(|(row, place)| sources[place] = (nth, row));
        }
        let batches: Vec<_> = changes.iter().chain(earlier.map(|sheet| &sheet.rows)).collect();
        let rows = interleave_record_batch(&batches, &sources).or_model()?;
        Ok(Self { snapshot, page: shape.page(rows.columns()[..key_columns].to_vec(), 0)?, rows })
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.get_array_memory_size()
    }
}

/// How one question reads another's sheet.
pub struct Reading {
    pub fit: Fit,
    /// The sheet's column for each of the question's measures.
    measures: Vec<usize>,
}

impl Reading {
    pub fn find(
        planner: &Planner,
        standing: &Plan,
        shape: &CellShape,
        question: &Plan,
    ) -> Option<Self> {
        // What a sieve has dropped, another question may need.
        if !standing.fragment.sieve.is_open() && standing.fragment != question.fragment {
            return None;
        }
        let first = standing.groups()?.types.keys.len();
        let column =
            |measure| Some(first + measures(standing).iter().position(|had| had == measure)?);
        let measures = measures(question).iter().map(column).collect::<Option<_>>()?;
        let keys = &question.groups()?.grouping.keys;
        Some(Self {
            fit: shape.fit(planner, &question.table, &question.fragment.filter, keys)?,
            measures,
        })
    }

    /// The question's groups, unless two of the sheet's fall into one: what is finished cannot be merged.
    pub fn read(&self, sheet: &Sheet, question: &GroupPlan) -> Result<Option<RecordBatch>> {
        let (chosen, mut columns) = self.fit.choose(&sheet.page)?;
        let mut distinct = Keys::new(&question.types.keys)?;
        distinct.number(&columns)?;
        if distinct.len() < chosen.len() {
            return Ok(None);
        }
        let chosen = UInt64Array::from_iter_values(chosen.into_iter().map(|row| row as u64));
        for &measure in &self.measures {
            columns.push(take(sheet.rows.column(measure), &chosen, None).or_model()?);
        }
        batch_of(&question.finished, columns, chosen.len()).map(Some)
    }
}

fn measures(plan: &Plan) -> &[Measure] {
    match &plan.fragment.shape {
        Shape::Groups { measures, .. } => measures,
        Shape::Rows { .. } => &[],
    }
}
