//! Exact percentiles by narrowing: samples come up, brackets go down, and what is within them comes
//! up. The first brackets are a good bet. If one misses, the second are wide enough to be certain.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::Result;
use tallyfold_sql::Statistic;

use super::Rounds;
use crate::{
    fold::{CellTypes, Cells, StateColumn},
    plan::GroupPlan,
    rounds::{Focus, samples::Histograms},
};

impl Rounds<'_, '_> {
    pub(super) async fn narrowing(
        &mut self,
        histograms: &[(usize, Vec<Statistic>)],
    ) -> Result<Option<Vec<RecordBatch>>> {
        let Some(notes) = self.survey().await? else { return Ok(None) };
        let (tree, limit_bytes) = (&self.run.gateway.tree, self.limit_bytes());
        let asked = Arc::new(Asked { plan: self.groups.clone(), histograms: histograms.to_vec() });
        // Every partition's sample would have to be a whole block off, and all the same way.
        let certain = (notes.len() as f64).sqrt();
        let merger = asked.clone();
        let samples = Arc::new(tree.host.compute(move || merger.merge(&notes, limit_bytes)).await?);
        // By Hoeffding, an end of a bracket that is b blurs away misses with a chance of exp(−2b²).
        let percentiles: usize = histograms.iter().map(|(_, taken)| taken.len()).sum();
        let ends = (2 * percentiles * samples.keys().len()) as f64;
        let likely = ((ends / tree.config.rounds.miss_chance).ln().max(0.0) / 2.0).sqrt();

        for blurs in [likely.min(certain), certain] {
            let (bracketer, samples) = (asked.clone(), samples.clone());
            let bracket = move || -> Result<_> {
                let brackets = bracketer.brackets(&samples, blurs)?;
                Ok((brackets.encode()?, brackets))
            };
            let (encoded, brackets) = tree.host.compute(bracket).await?;
            let (mut partial, expected) = self.round(Focus::Within(encoded)).await?;
            let asked = asked.clone();
            let finish = move || {
                let merged = partial.open_cells().expect("only groups have percentiles");
                let is_true = asked.are_bracketed(merged, &brackets)?;
                is_true.then(|| partial.take_changes(&expected)).transpose()
            };
            if let Some(rows) = tree.host.compute(finish).await? {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }
}

/// The percentiles of a question.
struct Asked {
    plan: Arc<GroupPlan>,
    histograms: Vec<(usize, Vec<Statistic>)>,
}

impl Asked {
    fn merge(&self, notes: &[Bytes], limit_bytes: usize) -> Result<Cells> {
        let CellTypes { keys, states } = &self.plan.types;
        let states = self.histograms.iter().map(|(state, _)| states[*state].clone()).collect();
        let mut merged = Cells::new(&CellTypes { keys: keys.clone(), states }, |_| false)?;
        for note in notes {
            let input = Reader::with_limit(note, limit_bytes);
            let Histograms { keys, states } =
                Histograms::decode(&self.plan, &self.histograms, input)?;
            let states: Vec<_> = states.into_iter().map(StateColumn::Summaries).collect();
            merged.merge_under(&keys, &states, &(0..keys[0].len()).collect::<Vec<_>>())?;
        }
        Ok(merged)
    }

    fn brackets(&self, samples: &Cells, blurs: f64) -> Result<Histograms> {
        let groups = samples.keys().sorted();
        let states = self.histograms.iter().zip(samples.states());
        let states = states.map(|((_, taken), it)| it.summaries().brackets(&groups, taken, blurs));
        Ok(Histograms { states: states.collect(), keys: samples.keys().columns(&groups)? })
    }

    fn are_bracketed(&self, merged: &Cells, brackets: &Histograms) -> Result<bool> {
        let keys = merged.keys().columns(&(0..merged.keys().len()).collect::<Vec<_>>())?;
        let places = brackets.places(&self.plan, &keys)?;
        Ok(self.histograms.iter().zip(&brackets.states).all(|((state, taken), brackets)| {
            merged.states()[*state].summaries().are_bracketed(taken, brackets, &places)
        }))
    }
}
