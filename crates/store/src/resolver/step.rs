//! Takes the batches and the removals of one span into the superseded list. All that is here blocks.

use tallyfold_model::{Result, Snapshot, Span};

use super::{
    election::{Outcome, elect_again, elect_arrivals},
    newest::Standing,
    rows::Rows,
    search::{Order, Search},
    sightings::{Sightings, Suspect},
};
use crate::{
    allowance::Allowance, context::StoreContext, key::Key, shard_state::Rivals, superseded::Mark,
};

/// About what a row takes while it is searched for and elected.
const ELECTION_BYTES: usize = 512;
/// More losers than this at a time are not kept in memory. They share their blocks, which are cheap to read again.
const MOST_KEPT_ROWS: usize = 4096;

/// What the steps of one list have in common.
pub struct Stepper {
    sightings: Sightings,
    recent_marks: Allowance,
    /// How many rows are searched for at a time.
    most_rows: usize,
    /// What a restart would have to do again.
    pub unsaved_rows: usize,
    pub unsaved_searches: usize,
}

impl Stepper {
    pub fn new(context: &StoreContext) -> Self {
        Self {
            sightings: Sightings::new(context),
            recent_marks: context.recent_marks.clone(),
            most_rows: (context.config.masks_budget_bytes / ELECTION_BYTES).max(1),
            unsaved_rows: 0,
            unsaved_searches: 0,
        }
    }

    pub fn search<'a>(&'a self, rows: &'a Rows) -> Search<'a> {
        Search { rows, sightings: &self.sightings, keeps_values: false }
    }

    /// The span's removals all take effect at its first snapshot, or are being erased.
    pub fn step(&mut self, rows: &Rows, span: Span, removed: &Rivals) -> Result<()> {
        self.reconsider(rows, span, removed)?;
        let mut suspects = Vec::new();
        rows.visit(span, None, |mut tile, batches| {
            self.unsaved_rows += tile.take_rows_covered();
            self.sightings.show((rows, span), (tile, batches), &mut suspects)?;
            match suspects.len() >= self.most_rows {
                true => self.examine(rows, std::mem::take(&mut suspects), span),
                false => Ok(()),
            }
        })?;
        self.examine(rows, suspects, span)
    }

    /// Holds elections for those of some suspects that cannot be cleared without reading rows.
    fn examine(&mut self, rows: &Rows, mut suspects: Vec<Suspect>, span: Span) -> Result<()> {
        suspects.sort_unstable_by_key(|suspect| suspect.key);
        let (mut contested, mut unrivalled) = (Vec::new(), Vec::new());
        for same in suspects.chunk_by(|a, b| a.key == b.key) {
            // A reading that is sent again and again was last seen lately, and an old one long ago.
            let is_latest = same.iter().any(|suspect| suspect.standing == Standing::Latest);
            let key =
                (same[0].key, if is_latest { Order::NewestFirst } else { Order::OldestFirst });
            let has_rival = same.len() > 1 || self.sightings.has_seen_a_rival(&same[0]);
            if has_rival { contested.push(key) } else { unrivalled.push(key) }
        }
        let keys = Vec::from_iter(unrivalled.iter().map(|(key, _)| *key));
        if self.search(rows).may_have(&keys, self.sightings.unindexed(span.through))? {
            contested.append(&mut unrivalled);
            contested.sort_by_key(|(key, _)| *key);
        }
        contested.chunks(self.most_rows).try_for_each(|keys| self.elect(rows, keys, span))
    }

    fn elect(&mut self, rows: &Rows, suspects: &[(Key, Order)], span: Span) -> Result<()> {
        self.unsaved_searches += suspects.len();
        let middle = Snapshot(span.after.0.midpoint(span.through.0));
        let most_rows = if middle > span.after { 4 * self.most_rows } else { usize::MAX };
        let search = Search { keeps_values: suspects.len() <= MOST_KEPT_ROWS, ..self.search(rows) };
        match elect_arrivals(&search, suspects, span, most_rows)? {
            Some(outcome) => self.record(rows, outcome),
            None => {
                self.elect(rows, suspects, Span { through: middle, ..span })?;
                self.elect(rows, suspects, Span { after: middle, ..span })
            }
        }
    }

    /// Lets rows count again whose rivals have been removed.
    fn reconsider(&mut self, rows: &Rows, span: Span, removed: &Rivals) -> Result<()> {
        let (list, at) = (&rows.shard.folder.superseded, Snapshot(span.after.0 + 1));
        let mut after = Snapshot::EMPTY;
        // Recording an outcome may split pages, so the next one is looked for anew each time.
        while !removed.is_empty()
            && let Some((own, _)) =
                list.pages(Span { after, through: span.after }).into_iter().find(|(own, page)| {
                    let times = page.times.map(|times| rows.columns.times_of_rows(times));
                    after < span.after && removed.may_have_outranked(*own, times, page.newest)
                })
        {
            let mut doubtful = Vec::new();
            for (batch, marks) in list.marks_of_page(own)? {
                let is_doubtful = |it: &&Mark| {
                    it.until == Mark::OPEN && it.from < at && removed.may_have(it.by, batch.0)
                };
                doubtful.extend(marks.marks.iter().filter(is_doubtful).map(|mark| (batch, *mark)));
            }
            for some in doubtful.chunks(self.most_rows) {
                self.unsaved_searches += some.len();
                self.record(rows, elect_again(&self.search(rows), some, at)?)?;
            }
            after = own.through;
        }
        Ok(())
    }

    fn record(&mut self, rows: &Rows, mut outcome: Outcome) -> Result<()> {
        let list = &rows.shard.folder.superseded;
        let (changes, values) = outcome.changes(rows.columns)?;
        if self.recent_marks.is_exceeded_by(list.add(outcome.marks, changes, values)) {
            self.recent_marks.is_exceeded_by(list.spill()?);
        }
        Ok(())
    }
}
