//! What a node or a consumer says on standard error: a line of JSON for each event, or text for a person.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Text on a terminal, and JSON anywhere else.
    Auto,
    Json,
    Text,
}

/// A panic in code that handles statements may quote one, or a row. So unless its message is a fixed
/// text, only its place is logged.
pub fn keep_values_out_of_panics() {
    const HANDLING_STATEMENTS: [&str; 6] =
        ["sql", "query", "postgres", "arrow", "datafusion", "regex"];
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.location() {
        Some(place)
            if !panic.payload().is::<&str>()
                && HANDLING_STATEMENTS.iter().any(|part| place.file().contains(part)) =>
        {
            let _ = writeln!(io::stderr(), "a statement's thread panicked at {place}");
        }
        _ => usual(panic),
    }));
}

/// `TALLYFOLD_LOG` overrides the levels.
pub fn start(levels: &str, format: Format) -> Result<()> {
    let levels = std::env::var("TALLYFOLD_LOG").unwrap_or_else(|_| levels.into());
    let filter = EnvFilter::try_new(&levels).with_context(|| format!("log levels {levels:?}"))?;
    keep_values_out_of_panics();
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // A full disk must not turn a line that cannot be written into a panic.
    let log = log.log_internal_errors(false);
    match (format, io::stderr().is_terminal()) {
        (Format::Json, _) | (Format::Auto, false) => {
            log.json().flatten_event(true).with_span_list(false).init();
        }
        (_, is_terminal) => log.with_ansi(is_terminal).init(),
    }
    Ok(())
}
