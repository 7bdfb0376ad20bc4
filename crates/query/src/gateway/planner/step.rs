//! The tree of steps that the planner makes, the executor runs and `EXPLAIN` prints.

use std::sync::Arc;

use arrow::temporal_conversions::timestamp_us_to_datetime;
use tallyfold_model::TimeSpan;
use tallyfold_sql::{RankFunction, Top};

use super::FragmentPlan;
use crate::{
    gateway::{
        cache::{Definition, Projection},
        rounds::History,
    },
    rounds::Method,
    stream::StreamPlan,
};

/// A way to get a fragment's result, or a part of it.
pub enum Step {
    /// Merges the partials of all partitions, and keeps nothing.
    Gather,
    /// Asks all partitions in several small rounds, and keeps nothing.
    Rounds,
    /// Reads a cached partial, after merging in the batches that it lacks.
    ReadPartial(Arc<Definition>),
    /// Reads the cached result of rounds. If that is out of date they are run again, starting from
    /// the thresholds in the history.
    ReadRounds(Arc<Definition>, Option<Arc<History>>),
    /// As `ReadPartial`, and adds the rows of some times next to the partial's window.
    ExtendPartial(Arc<Definition>, Vec<TimeSpan>),
    /// As `ReadPartial`, and picks the fragment's groups and measures from a partial that has more.
    ProjectPartial {
        definition: Arc<Definition>,
        projection: Arc<Projection>,
        /// Whether the fragment would have made that partial itself.
        is_own: bool,
    },
    /// All the groups of several steps, which have no group in common.
    Union(Vec<Step>),
    /// Counts distinct values by shuffling the values, where one set is too large for a node.
    CountByValue,
    /// Spills the groups on the workers, and merges them a range of keys at a time.
    Shuffle,
    /// Sorts rows on the workers, runs their windows, and pulls them a page at a time.
    Stream(Arc<StreamPlan>),
    /// Runs the first step. Each later one runs only if the last that ran declined for its reason.
    Fallback(Box<Step>, Vec<(Reason, Step)>),
}

/// Why a step has declined to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It turned out not to apply, or not to be worth its cost.
    GaveUp,
    /// The groups do not fit in a node's memory.
    TooLarge,
}

impl Step {
    /// The reason of the first step is ignored.
    pub(super) fn with_fallbacks(mut steps: Vec<(Reason, Self)>) -> Self {
        let (_, first) = steps.remove(0);
        if steps.is_empty() { first } else { Self::Fallback(Box::new(first), steps) }
    }

    /// Whether only the data can show if the step is worth running.
    pub(super) fn often_gives_up(&self) -> bool {
        matches!(self, Self::Rounds | Self::ReadRounds(..) | Self::CountByValue)
    }
}

impl FragmentPlan {
    /// The steps by their names alone. A cached partial may have been made by another client's query,
    /// whose constants come from any table.
    pub fn describe_without_partials(&self, suffix: &dyn Fn(&Step) -> String) -> Vec<String> {
        let title = |step: &Step| match step {
            Step::ReadPartial(_) => "ReadPartial".into(),
            Step::ExtendPartial(..) => "ExtendPartial".into(),
            Step::ProjectPartial { .. } => "ProjectPartial".into(),
            other => self.title(other),
        };
        let mut lines = Vec::new();
        describe_step(&self.root, "", "", &|step| title(step) + &suffix(step), &mut lines);
        lines
    }

    /// A line for each assumption and each step. `suffix` may add to the line of a step.
    pub fn describe(&self, suffix: &dyn Fn(&Step) -> String) -> Vec<String> {
        let times = self.assumed_empty.iter().filter_map(|region| region.times);
        let mut lines = Vec::from_iter(times.map(|it| format!("assuming no rows {}", during(it))));
        describe_step(&self.root, "", "", &|step| self.title(step) + &suffix(step), &mut lines);
        lines
    }

    fn title(&self, step: &Step) -> String {
        let method = match self.plan.groups().and_then(|groups| groups.rounds.as_ref()) {
            Some(Method::Thresholds(_)) => "of top-k thresholds",
            _ => "of percentile brackets",
        };
        match step {
            Step::Gather => "Gather".into(),
            Step::Rounds => format!("Rounds {method}"),
            Step::ReadPartial(definition) => format!("ReadPartial {}", partial(definition)),
            Step::ReadRounds(_, history) if history.as_ref().is_some_and(|it| it.has_seed()) => {
                format!("ReadRounds {method}, starting from the last")
            }
            Step::ReadRounds(..) => format!("ReadRounds {method}"),
            Step::ExtendPartial(definition, extension) => {
                let extension = Vec::from_iter(extension.iter().copied().map(during)).join(" and ");
                format!("ExtendPartial {}, by the rows {extension}", partial(definition))
            }
            Step::ProjectPartial { definition, .. } => {
                format!("ProjectPartial {}", partial(definition))
            }
            Step::Union(_) => "Union".into(),
            Step::CountByValue => "CountByValue".into(),
            Step::Shuffle => "Shuffle".into(),
            Step::Stream(stream) => format!("Stream {}", streamed(stream)),
            Step::Fallback(..) => "Fallback".into(),
        }
    }
}

fn describe_step(
    step: &Step,
    indent: &str,
    condition: &str,
    line: &dyn Fn(&Step) -> String,
    lines: &mut Vec<String>,
) {
    lines.push(format!("{indent}{condition}{}", line(step)));
    let indent = format!("{indent}  ");
    let mut child = |condition, step| describe_step(step, &indent, condition, line, lines);
    match step {
        Step::Union(parts) => parts.iter().for_each(|part| child("", part)),
        Step::Fallback(first, others) => {
            child("", first);
            for (reason, step) in others {
                match reason {
                    Reason::GaveUp => child("if given up: ", step),
                    Reason::TooLarge => child("if too large: ", step),
                }
            }
        }
        _ => {}
    }
}

fn streamed(stream: &StreamPlan) -> String {
    let rows = if stream.has_windows() { "the results of windows" } else { "rows" };
    match stream.output().top {
        Some(Top { keys: 0, limit, ranking: RankFunction::RowNumber }) => {
            format!("{rows}, merged in order up to the first {limit}")
        }
        Some(Top { limit, ranking, .. }) => {
            format!("{rows}, merged in order up to {} {limit} of each key", ranking.name())
        }
        None if stream.is_ordered => format!("{rows}, merged in order"),
        None => format!("{rows}, as they come"),
    }
}

fn partial(Definition { key, .. }: &Definition) -> String {
    let window = key.window.map(|times| format!(", {}", during(times))).unwrap_or_default();
    format!("{}{window}", key.family.fragment)
}

fn during(TimeSpan { first, last }: TimeSpan) -> String {
    let time =
        |micros| timestamp_us_to_datetime(micros).map_or(format!("{micros}"), |it| it.to_string());
    match (first, last) {
        (_, i64::MAX) => format!("from {}", time(first)),
        (i64::MIN, _) => format!("before {}", time(last + 1)),
        _ => format!("from {} until {}", time(first), time(last + 1)),
    }
}
