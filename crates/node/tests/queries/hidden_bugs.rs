//! Fails a test in which a fallback has hidden a bug, although every answer was right.

use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tallyfold_query::HIDDEN_BUGS;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

#[derive(Clone, Default)]
struct Lines(Arc<Mutex<Vec<String>>>);

impl<S: Subscriber> Layer<S> for Lines {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        self.0.lock().push(format!("{event:?}"));
    }
}

/// The test must run all its nodes on this thread.
pub fn forbidden(test: impl FnOnce() -> Result<()>) -> Result<()> {
    let (lines, only_bugs) =
        (Lines::default(), Targets::new().with_target(HIDDEN_BUGS, Level::ERROR));
    let subscriber = tracing_subscriber::registry().with(only_bugs).with(lines.clone());
    tracing::subscriber::with_default(subscriber, test)?;
    let lines = lines.0.lock();
    ensure!(lines.is_empty(), "a fallback has hidden {} bugs, first {}", lines.len(), lines[0]);
    Ok(())
}
