//! Shows how far a long command has come: as a bar on a terminal, and otherwise as a line now and then.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(2);
const TEMPLATE: &str = "{prefix} {wide_bar} {human_pos} of {human_len} rows · {eta} left";

pub struct Progress {
    bar: ProgressBar,
    last_line: Cell<Option<Instant>>,
}

impl Progress {
    /// `activity` is a word such as "restoring".
    pub fn new(activity: &'static str, rows: u64) -> Self {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::new(rows).with_style(style).with_prefix(activity);
        bar.enable_steady_tick(Duration::from_millis(200));
        Self { bar, last_line: Cell::new(None) }
    }

    pub fn advance(&self, rows: u64) {
        self.bar.inc(rows);
        let is_due = self.last_line.get().is_none_or(|last| last.elapsed() >= LINE_INTERVAL);
        if self.bar.is_hidden() && is_due {
            self.last_line.set(Some(Instant::now()));
            let done = self.bar.position();
            let all = self.bar.length().unwrap_or(done);
            let percent = (100 * done).checked_div(all).unwrap_or(100);
            let [done, all] = [done, all].map(HumanCount);
            eprintln!("{}: {done} of {all} rows ({percent}%)", self.bar.prefix());
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
