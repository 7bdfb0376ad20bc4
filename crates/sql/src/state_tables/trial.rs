//! Tries a view's expressions on rows that are about to be saved.
//!
//! Rows expire only together with their states. So one row on which a view fails would stop its table's retention.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, RecordBatch},
    compute::filter_record_batch,
};
use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result, StateSource, Table, TableSpec};

use super::Layout;
use crate::{Planner, Program, Shape, planner::guarded};

const MOST_COMPILED: usize = 256;
/// What a view computes may be far larger than its rows, so a worker does not compute it all at once either.
const ROWS_AT_ONCE: usize = 8192;

/// What a view computes from each row. It is empty if the view only picks columns, which cannot fail.
struct Trial {
    conditions: Vec<Program>,
    values: Option<Program>,
    bucket: Duration,
}

/// Those of the views whose tables were lately written to, the most recent first.
#[derive(Default)]
pub(crate) struct CompiledTrials(Mutex<VecDeque<(StateSource, TableSpec, Arc<Trial>)>>);

impl Planner {
    /// Fails if the view that has these states would fail on one of some rows of its table, or lose it.
    /// It may wait for a sandbox.
    pub fn try_view(
        &self,
        states: &Table,
        table: &Table,
        rows: &RecordBatch,
        now_micros: i64,
    ) -> Result<()> {
        let trial = self.trial_of(states, table)?;
        states.require_keepable(table, rows, trial.bucket, now_micros)?;
        let mut starts = (0..rows.num_rows()).step_by(ROWS_AT_ONCE);
        let slice = |start| rows.slice(start, ROWS_AT_ONCE.min(rows.num_rows() - start));
        starts.try_for_each(|start| trial.run(slice(start))).map_err(|error| match error.code {
            Code::BadValue | Code::Overflow => states.refusal_of_row(error),
            _ => error,
        })
    }

    fn trial_of(&self, states: &Table, table: &Table) -> Result<Arc<Trial>> {
        let source = states.state_source().ok_or_else(Error::met_a_bug)?;
        if let Some((.., trial)) =
            self.trials.0.lock().iter().find(|it| (&it.0, &it.1) == (source, &table.spec))
        {
            return Ok(trial.clone());
        }
        let layout = guarded("", || Layout::of(states, table))?;
        let (fragment, schema) = (layout.fragment(), table.spec.arrow_schema());
        let Shape::Groups { keys: mut values, measures } = fragment.shape else {
            return Err(Error::met_a_bug());
        };
        values.extend(measures.into_iter().map(|it| it.argument));
        values.retain(|it| !matches!(it, Expr::Column(_) | Expr::Literal(..)));
        values.dedup();
        let conditions = fragment.filter.chunks(1).map(|one| self.compile(one, &schema));
        let trial = Arc::new(Trial {
            bucket: layout.bucket,
            conditions: conditions.collect::<Result<_>>()?,
            values: (!values.is_empty()).then(|| self.compile(&values, &schema)).transpose()?,
        });
        let mut compiled = self.trials.0.lock();
        compiled.truncate(MOST_COMPILED - 1);
        compiled.push_front((source.clone(), table.spec.clone(), trial.clone()));
        Ok(trial)
    }
}

impl Trial {
    /// As on a worker, each condition guards the later ones and the values.
    fn run(&self, mut rows: RecordBatch) -> Result<()> {
        for condition in &self.conditions {
            let passes = condition.evaluate(&rows)?;
            rows = filter_record_batch(&rows, passes[0].as_boolean())
                .map_err(|_| Error::met_a_bug())?;
            if rows.num_rows() == 0 {
                return Ok(());
            }
        }
        self.values.iter().try_for_each(|values| values.evaluate(&rows).map(drop))
    }
}
