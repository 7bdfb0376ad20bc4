//! Exact percentiles by narrowing: samples come up, brackets go down, and what is within them comes
//! up. The first brackets are a good bet. If one misses, the second are wide enough to be certain.
//!
//! A query that is asked again starts with its last brackets, and needs no samples while they hold.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::Result;
use tallyfold_sql::Statistic;
use tallyfold_summary::States;

use super::{Found, Rounds, Seed};
use crate::{
    fold::{CellTypes, Cells, StateColumn},
    gateway::execute::{Attempt, Stop},
    plan::GroupPlan,
    rounds::{Focus, samples::Histograms},
};

/// The brackets of every group.
pub struct Brackets {
    histograms: Histograms,
    encoded: Bytes,
}

impl Brackets {
    pub fn heap_bytes(&self) -> usize {
        self.encoded.len() + self.histograms.states.iter().map(States::heap_bytes).sum::<usize>()
    }
}

impl Rounds<'_> {
    pub(super) async fn narrowing(&self, histograms: &[(usize, Vec<Statistic>)]) -> Attempt<Found> {
        let notes = self.survey().await?;
        let tree = &self.fanout.gateway.tree;
        let limit_bytes = self.limit_bytes();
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
            let asked = asked.clone();
            let samples = samples.clone();
            let brackets = tree.host.compute(move || asked.brackets(&samples, blurs)).await?;
            match self.within(histograms, Arc::new(brackets)).await {
                Err(Stop::GaveUp) => {}
                outcome => return outcome,
            }
        }
        Err(Stop::GaveUp)
    }

    /// Gives up if some percentile lies outside its bracket.
    pub(super) async fn within(
        &self,
        histograms: &[(usize, Vec<Statistic>)],
        brackets: Arc<Brackets>,
    ) -> Attempt<Found> {
        let mut gathering = self.round(Focus::Within(brackets.encoded.clone())).await?;
        let asked = Asked { plan: self.groups.clone(), histograms: histograms.to_vec() };
        let finish = move || {
            let merged = gathering.partial().open_cells().expect("only groups have percentiles");
            if !asked.are_bracketed(merged, &brackets.histograms)? {
                return Err(Stop::GaveUp);
            }
            Ok(Found { rows: gathering.take_changes()?.rows, seed: Seed::Brackets(brackets) })
        };
        self.fanout.gateway.tree.host.compute(finish).await
    }
}

/// The percentiles of a query.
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

    fn brackets(&self, samples: &Cells, blurs: f64) -> Result<Brackets> {
        let groups = samples.keys().sorted();
        let states = self.histograms.iter().zip(samples.states());
        let states = states.map(|((_, taken), it)| it.summaries().brackets(&groups, taken, blurs));
        let histograms =
            Histograms { states: states.collect(), keys: samples.keys().columns(&groups)? };
        Ok(Brackets { encoded: histograms.encode()?, histograms })
    }

    fn are_bracketed(&self, merged: &Cells, brackets: &Histograms) -> Result<bool> {
        let keys = merged.keys().columns(&(0..merged.keys().len()).collect::<Vec<_>>())?;
        let places = brackets.places(&self.plan, &keys)?;
        Ok(self.histograms.iter().zip(&brackets.states).all(|((state, taken), brackets)| {
            merged.states()[*state].summaries().are_bracketed(taken, brackets, &places)
        }))
    }
}
