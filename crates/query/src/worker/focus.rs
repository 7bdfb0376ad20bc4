//! A worker's side of rounds: from all of a shard's groups to the little that one round asks for.

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::{Error, Result};
use tallyfold_sql::Statistic;

use super::export::Export;
use crate::{
    QueryConfig,
    fold::Cells,
    partial::{encode_no_groups, finished},
    rounds::{
        Focus, Method, RoundsConfig, read_keys,
        samples::Histograms,
        scores::{Bar, Goal, Scores},
    },
    tuning::rounds::{ENTRIES_PER_SCORE, SHORTLISTS_IN_ALL},
};

/// The reply to one round: some groups, and a note if the round asks for one. An empty note says
/// that the partition's groups are better sent as they are.
pub fn reply(
    export: &Export,
    cells: &Cells,
    focus: &Focus,
    config: &QueryConfig,
) -> Result<(Bytes, Option<Bytes>)> {
    let (plan, rounds) = (&*export.folder.plan, &config.rounds);
    let reader = |bytes| Reader::with_limit(bytes, config.groups_budget_bytes);
    let only_note = |note: Option<Bytes>| (encode_no_groups(), Some(note.unwrap_or_default()));
    let groups_with = |keys| {
        let found = cells.keys().search(&read_keys(plan, &mut reader(keys))?)?;
        let mut only = export.folder.empty()?;
        only.merge_some(cells, &Vec::from_iter(found.into_iter().flatten()))?;
        export.all(&only)
    };
    match (&plan.rounds, focus) {
        // Too large for a memo, they would be folded anew for each of four rounds.
        (Some(Method::Thresholds(_)), Focus::Survey { .. } | Focus::Resume(..))
            if cells.heap_bytes() > config.cache_budget_bytes =>
        {
            Ok(only_note(None))
        }
        (Some(Method::Thresholds(goal)), &Focus::Survey { insists }) => {
            let cost = goal.shortlist().saturating_mul(SHORTLISTS_IN_ALL);
            let is_wanted = insists || rounds.pays(cost, export.open_groups(cells)?.len());
            let note = is_wanted.then(|| scores(export, cells, goal, None, rounds));
            Ok(only_note(note.transpose()?.flatten()))
        }
        (Some(Method::Thresholds(goal)), &Focus::Above(bar)) => {
            scores(export, cells, goal, Some(bar), rounds).map(only_note)
        }
        (_, Focus::Only(keys)) => Ok((groups_with(keys)?, None)),
        (Some(Method::Thresholds(goal)), Focus::Resume(bar, keys)) => {
            let note = scores(export, cells, goal, *bar, rounds)?;
            Ok((groups_with(keys)?, Some(note.unwrap_or_default())))
        }
        (Some(Method::Narrowing(histograms)), &Focus::Survey { insists }) => {
            samples(export, cells, histograms, (!insists).then_some(rounds)).map(only_note)
        }
        (Some(Method::Narrowing(histograms)), Focus::Within(brackets)) => {
            let brackets = Histograms::decode(plan, histograms, reader(brackets))?;
            let groups = export.all_revised(cells, &mut |open| {
                let places = brackets.places(plan, &open.keys)?;
                for ((state, _), brackets) in histograms.iter().zip(&brackets.states) {
                    open.states[*state] = open.states[*state].collapsed(brackets, &places);
                }
                Ok(())
            });
            Ok((groups?, None))
        }
        _ => Err(Error::corrupt("a round does not suit its query")),
    }
}

fn scores(
    export: &Export,
    cells: &Cells,
    goal: &Goal,
    bar: Option<Bar>,
    rounds: &RoundsConfig,
) -> Result<Option<Bytes>> {
    let all: Vec<usize> = (0..cells.keys().len()).collect();
    let scores = finished::statistic(&export.folder.plan, cells, &all, goal.statistic)?;
    let scores = goal.scores(&scores)?;
    let (watermark, mut listed) = Scores::choose(goal, &scores, bar);
    let cost = listed.len().saturating_sub(goal.shortlist()) * ENTRIES_PER_SCORE;
    if cost > rounds.from_entries && !rounds.pays(cost, all.len()) {
        return Ok(None);
    }
    cells.keys().sort(&mut listed);
    let (keys, scores) = (cells.keys().columns(&listed)?, listed.iter().map(|&at| scores[at]));
    Scores { groups: all.len(), watermark, keys, scores: scores.collect() }.encode(goal).map(Some)
}

/// Samples of the open groups, unless `rounds` is given and says that they would not pay.
fn samples(
    export: &Export,
    cells: &Cells,
    histograms: &[(usize, Vec<Statistic>)],
    rounds: Option<&RoundsConfig>,
) -> Result<Option<Bytes>> {
    let mut open = export.open_groups(cells)?;
    cells.keys().sort(&mut open);
    let (mut states, mut cost, mut values) = (Vec::new(), 0, 0);
    for (state, percentiles) in histograms {
        let (sample, thinning) = cells.states()[*state].summaries().sampled(&open, export.salt);
        // A bracket holds about as many of a partition's values as its sample does, or twice that.
        cost += thinning.sampled * (2 + 2 * percentiles.len());
        values += thinning.values;
        states.push(sample);
    }
    let samples = Histograms { keys: cells.keys().columns(&open)?, states };
    rounds.is_none_or(|rounds| rounds.pays(cost, values)).then(|| samples.encode()).transpose()
}
