//! What a load tells its user about a file's rows.

use std::cell::Cell;

use super::Load;
use crate::shell::show::count;

impl Load<'_> {
    pub(super) fn tally(&self, tally: &Cell<u64>, rows: u64) {
        tally.update(|before| before + rows);
        self.progress.set_message(self.summary());
    }

    /// A line that the table may have only the beginning of, and that this run is the first to pass.
    pub fn left_half(&self) -> Option<&String> {
        self.left_half.get()
    }

    /// A line for each given-up batch that the table has not taken again, if there are any.
    pub fn refusals(&self) -> Option<String> {
        Some(self.refused.borrow().join("\n")).filter(|it| !it.is_empty())
    }

    /// One that holds all that has been saved so far.
    pub fn snapshot(&self) -> u64 {
        self.snapshot.get()
    }

    pub fn summary(&self) -> String {
        let added = count(self.new_rows.get(), "row", "rows");
        let mut summary = format!("{added} added to {}", self.loader.table.spec.name);
        for (rows, fate) in [
            (&self.grown_rows, "saved before as half a line, and replaced"),
            (&self.replacing_rows, "put in place of the file's earlier rows with the same key"),
            (&self.old_rows, "there already"),
            (&self.expired_rows, "too old"),
            (&self.removed_rows, "loaded before and removed (--as NAME adds them again)"),
        ] {
            if rows.get() > 0 {
                summary += &format!(", {} {fate}", count(rows.get(), "was", "were"));
            }
        }
        summary
    }
}
