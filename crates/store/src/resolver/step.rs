//! Takes the batches and the removals of one span into the superseded list. All that is here blocks.

use tallyfold_model::{Result, Snapshot, Span};

use super::{
    election::{Outcome, Winners, elect_again, elect_arrivals, winners_after},
    newest::Standing,
    rows::Rows,
    search::{Order, Search},
    sightings::{Sightings, Suspect},
};
use crate::{
    allowance::Allowance, batch::positions, context::StoreContext, key::Key, shard_state::Rivals,
    superseded::Mark,
};

/// About what a row takes while it is searched for and elected.
const ELECTION_BYTES: usize = 512;
/// More losers than this at a time are not kept in memory. They share their blocks, which are cheap to read again.
const MOST_KEPT_ROWS: usize = 4096;

/// What the steps of one list have in common.
pub struct Stepper {
    sightings: Sightings,
    recent_marks: Allowance,
    unspilled_marks: Allowance,
    /// How many rows are searched for at a time.
    most_rows: usize,
    /// What a restart would have to do again.
    pub unsaved_rows: usize,
    pub unsaved_searches: usize,
}

/// The election of some keys, which goes through a step from its first batch to its last.
struct Election<'a> {
    keys: &'a [(Key, Order)],
    winners: Winners,
    /// The index of recent keys has only the batches that have been shown. With it, keys that go on
    /// coming would need another election for each.
    skips_index: bool,
}

impl Stepper {
    pub fn new(context: &StoreContext) -> Self {
        Self {
            sightings: Sightings::new(context),
            recent_marks: context.recent_marks.clone(),
            unspilled_marks: context.unspilled_marks.clone(),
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
        let (mut suspects, mut has_examined) = (Vec::new(), false);
        rows.visit(span, None, |mut tile, batches| {
            self.unsaved_rows += tile.take_rows_covered();
            let mut new = Vec::new();
            self.sightings.show((rows, span), (tile, batches), &mut new)?;
            suspects.extend(if has_examined { unmarked(rows, new)? } else { new });
            if suspects.len() >= self.most_rows {
                has_examined = true;
                self.examine(rows, std::mem::take(&mut suspects), span, false)?;
            }
            Ok(())
        })?;
        self.examine(rows, suspects, span, true)
    }

    /// Holds elections for those of some suspects that cannot be cleared without reading rows.
    fn examine(
        &mut self,
        rows: &Rows,
        mut suspects: Vec<Suspect>,
        span: Span,
        is_all_shown: bool,
    ) -> Result<()> {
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
        for keys in contested.chunks(self.most_rows) {
            self.unsaved_searches += keys.len();
            let winners = winners_after(&self.search_for(rows, keys), keys, span.after)?;
            let skips_index = !is_all_shown && self.come_again_and_again(keys, span);
            self.elect(rows, &mut Election { keys, winners, skips_index }, span)?;
        }
        Ok(())
    }

    fn come_again_and_again(&self, keys: &[(Key, Order)], span: Span) -> bool {
        let candidates = self.sightings.candidates(&Vec::from_iter(keys.iter().map(|it| it.0)));
        let batches = candidates.batches.range(positions(span));
        batches.flat_map(|(&batch, _)| candidates.keys_of(batch)).nth(2 * keys.len()).is_some()
    }

    fn search_for<'a>(&'a self, rows: &'a Rows, keys: &[(Key, Order)]) -> Search<'a> {
        Search { keeps_values: keys.len() <= MOST_KEPT_ROWS, ..self.search(rows) }
    }

    /// A span with too many rows is taken in halves. The first hands its winners to the second, which
    /// would otherwise read all the earlier rows again.
    fn elect(&mut self, rows: &Rows, election: &mut Election, span: Span) -> Result<()> {
        let middle = Snapshot(span.after.0.midpoint(span.through.0));
        let most_rows = if middle > span.after { 4 * self.most_rows } else { usize::MAX };
        let no_index = election.skips_index.then(|| Sightings::new(&rows.shard.folder.context));
        let sightings = no_index.as_ref().unwrap_or(&self.sightings);
        let search = Search { sightings, ..self.search_for(rows, election.keys) };
        match elect_arrivals(&search, election.keys, span, &mut election.winners, most_rows)? {
            Some(outcome) => self.record(rows, outcome),
            None => {
                self.elect(rows, election, Span { through: middle, ..span })?;
                self.elect(rows, election, Span { after: middle, ..span })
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
        let mut bytes = list.add(outcome.marks, changes, values);
        if self.recent_marks.is_exceeded_by(bytes) {
            match list.spill() {
                Ok(left_bytes) => bytes = left_bytes,
                Err(error) if self.unspilled_marks.is_exceeded_by(bytes) => return Err(error),
                // Replicas fill their disks together, and readers must not wait for space.
                Err(_) => {}
            }
            self.recent_marks.is_exceeded_by(bytes);
            self.unspilled_marks.is_exceeded_by(bytes);
        }
        Ok(())
    }
}

/// The suspects that have a mark have been through an election already, with all the rows shown before them.
fn unmarked(rows: &Rows, mut suspects: Vec<Suspect>) -> Result<Vec<Suspect>> {
    suspects.sort_by_key(|suspect| suspect.batch);
    let mut unmarked = Vec::new();
    for of_batch in suspects.chunk_by(|a, b| a.batch == b.batch) {
        let marks = rows.shard.folder.superseded.marks_of(of_batch[0].batch, None)?;
        let marks = marks.unwrap_or_default();
        unmarked.extend(of_batch.iter().filter(|it| marks.of_key(it.key).next().is_none()));
    }
    Ok(unmarked)
}
