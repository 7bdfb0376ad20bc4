//! Cuts a long span of snapshots into steps of about equal work.
//!
//! A snapshot may hold no rows of a shard or millions, so the length of a step is learnt from how
//! much work the last one was.

use tallyfold_model::{Snapshot, Span};

const FIRST_SNAPSHOTS: u64 = 64;
/// A step is at most this many times longer or shorter than the one before.
const MOST_CHANGE: f64 = 4.0;

/// How many snapshots the next step may take.
#[derive(Clone, Copy)]
pub struct Stride(u64);

/// The batches to read next.
#[derive(Clone, Copy)]
pub struct Step {
    pub span: Span,
    /// Whether it takes all that was lacking.
    pub is_last: bool,
}

impl Step {
    /// The span to name to the scanner, which moves a long scan to the background only if it reads
    /// from the beginning. The last step keeps its priority, or a busy node would never catch up.
    pub fn scheduled_as(self) -> Span {
        if self.is_last { self.span } else { Span::through(self.span.through) }
    }
}

impl Default for Stride {
    fn default() -> Self {
        Self(FIRST_SNAPSHOTS)
    }
}

impl Stride {
    /// The first step through a span, unless that is empty.
    pub fn next(self, lacking: Span) -> Option<Step> {
        let through = lacking.through.min(Snapshot(lacking.after.0.saturating_add(self.0)));
        let step = Step { span: Span { through, ..lacking }, is_last: through == lacking.through };
        (!lacking.is_empty()).then_some(step)
    }

    /// Learns from a step. `load` is its work as a multiple of what a step should be.
    pub fn adapt(&mut self, step: Step, load: f64) {
        // A light last step says nothing, since it ended for want of batches.
        if load > 1.0 || !step.is_last {
            let snapshots = step.span.through.0 - step.span.after.0;
            self.0 = (snapshots as f64 / load.clamp(1.0 / MOST_CHANGE, MOST_CHANGE)).ceil() as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_cover_a_span_once_and_settle_at_the_wanted_work() {
        for snapshots_wanted in [1, 10, 10_000] {
            let mut stride = Stride::default();
            let mut lacking = Span::through(Snapshot(100_000));
            let mut lengths = Vec::new();
            while let Some(step) = stride.next(lacking) {
                let length = step.span.through.0 - step.span.after.0;
                stride.adapt(step, length as f64 / snapshots_wanted as f64);
                lacking.after = step.span.through;
                lengths.push(length);
            }
            assert_eq!(lengths.iter().sum::<u64>(), 100_000);
            assert!(lengths[5].abs_diff(snapshots_wanted) <= 1, "{:?}", &lengths[..6]);
        }
    }
}
