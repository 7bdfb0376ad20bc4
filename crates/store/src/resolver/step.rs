//! Takes the batches and the removals of one span into the superseded list. All that is here blocks.

use std::collections::BTreeMap;

use tallyfold_model::{Code, Error, Result, Snapshot, Span};

use super::{
    contested::{Contested, KeyFilter},
    corrections::{Corrections, MOST_RIVALS, Wholesale},
    election::{Arrivals, Election, Verdict},
    finds::Version,
    foresight::Foreseen,
    outcome::Outcome,
    recount::{Recount, Terms},
    rows::Rows,
    search::{Order, Quest, Search},
    sightings::{Sightings, Suspect},
    sorted,
};
use crate::{
    folder::Folder,
    key::Key,
    series_table::{Losses, Standing},
    shard_state::StepRemovals,
    superseded::{Page, PageRange},
};

/// More losers than this at a time are not kept in memory. They share their blocks, which are cheap to read again.
const MOST_KEPT_ROWS: usize = 4096;
/// A search for the most keys may find so many rows for each. If there are more, those keys are sorted.
const ROWS_A_KEY: usize = 4;
/// A sort first looks at so many earlier rows for each key, and each further one at so many times more.
const LOOK_BACK_GROWTH: u64 = 4;

/// A shorter way than an election, for the keys that suit it.
enum Shortcut<'a> {
    Corrections(Corrections<'a>),
    Wholesale(Wholesale),
    None,
}

/// What the steps of one list have in common.
pub struct Stepper {
    pub sightings: Sightings,
    foreseen: Foreseen,
    /// How many rows are searched for at a time.
    most_rows: usize,
    /// How many keys of the present step could not be cleared.
    searched_keys: usize,
    /// What a restart would have to do again.
    pub unsaved_rows: usize,
    pub unsaved_searches: usize,
}

impl Stepper {
    pub fn new(folder: &Folder) -> Self {
        Self {
            sightings: Sightings::new(folder),
            foreseen: Foreseen::default(),
            most_rows: folder.context.config.searched_rows(),
            searched_keys: 0,
            unsaved_rows: 0,
            unsaved_searches: 0,
        }
    }

    fn search<'a>(&'a self, rows: &'a Rows) -> Search<'a> {
        Search { rows, sightings: &self.sightings, keeps_values: false }
    }

    /// Finds the rows that some keys have at the newest resolved snapshot, for a later step.
    pub fn foresee(&mut self, rows: &Rows, keys: Vec<Key>) -> Result<()> {
        self.foreseen.search(&Search { rows, sightings: &self.sightings, keeps_values: true }, keys)
    }

    /// `rows` must be as of the removals' snapshot.
    pub fn step(
        &mut self,
        rows: &Rows,
        span: Span,
        (removed, is_retry): (&StepRemovals, bool),
    ) -> Result<()> {
        let (outcome, at) = (&mut Outcome::new(rows, &removed.later), Snapshot(span.after.0 + 1));
        if !removed.first.is_empty() {
            let (batches, retracted) = (Span::through(span.after), &BTreeMap::new());
            self.recount(rows, Terms { at, batches, removed: &removed.first, retracted }, outcome)?;
        }
        self.sightings.consider_filter(rows, span.after)?;
        let (rows_before, losers_before) = (self.unsaved_rows, outcome.losers);
        self.searched_keys = 0;
        self.take_arrivals(rows, span, outcome)?;
        let in_vain = self.searched_keys.saturating_sub(outcome.losers - losers_before);
        self.sightings.seen.note_searched(self.unsaved_rows - rows_before, in_vain);
        // An earlier try may have left marks that name rows which are being erased by now.
        if !removed.later.is_empty() || is_retry && !removed.all.is_empty() {
            let (batches, retracted) = (Span::through(span.through), &removed.later);
            self.recount(rows, Terms { at, batches, removed: &removed.all, retracted }, outcome)?;
        }
        Ok(())
    }

    fn take_arrivals(&mut self, rows: &Rows, span: Span, outcome: &mut Outcome) -> Result<()> {
        let folder = &rows.shard.folder;
        // A step that fails drops these, since it may have marked some of them.
        let mut foreseen = std::mem::take(&mut self.foreseen);
        let losses = Losses::of(&folder.shard_state.lock());
        folder.series.write().prove_under(losses);
        // A removal takes no row of a later batch.
        let are_unerased = losses.erasing <= span.after;
        let (mut suspects, mut contested) = (Vec::new(), Contested::new(rows, self.most_rows));
        let mut shortcut = None;
        rows.visit(span, None, |mut tile, batches| {
            self.unsaved_rows += tile.take_rows_covered();
            outcome.arrived.extend(batches.iter().map(|(batch, _)| (batch.position(), *batch)));
            let mut is_first = true;
            while !tile.is_finished() {
                let found = (&mut suspects, std::mem::take(&mut is_first));
                self.sightings.show((rows, span, are_unerased), (&mut tile, batches), found)?;
                if suspects.len() >= self.most_rows {
                    let wholesale =
                        || Wholesale::of(rows, span).map_or(Shortcut::None, Shortcut::Wholesale);
                    let rest = (&mut contested, shortcut.get_or_insert_with(wholesale));
                    self.examine(rows, std::mem::take(&mut suspects), span, rest)?;
                }
            }
            Ok(())
        })?;
        let corrections = Corrections::of(rows, (&self.sightings, &mut foreseen), span);
        let mut shortcut =
            shortcut.or(corrections.map(Shortcut::Corrections)).unwrap_or(Shortcut::None);
        self.examine(rows, suspects, span, (&mut contested, &mut shortcut))?;
        match shortcut {
            Shortcut::Corrections(corrections) if corrections.len() > 0 => {
                self.unsaved_searches += corrections.len();
                let keeps_values = corrections.len() <= MOST_KEPT_ROWS;
                corrections.decide(&Search { keeps_values, ..self.search(rows) }, outcome)?;
                outcome.enter()?;
            }
            Shortcut::Wholesale(wholesale) => {
                let rest = (&mut contested, self.most_rows);
                self.record_scanned(rows, outcome, |search, give| {
                    wholesale.decide(search, rest, give)
                })?;
            }
            Shortcut::Corrections(_) | Shortcut::None => {}
        }
        self.foreseen = foreseen;
        self.elect_arrivals(rows, contested, span, outcome)
    }

    /// A table of latest states has a long history, of which only the end counts. So a sort looks back only a
    /// little at first, and further for the keys whose rows it has not found.
    fn elect_arrivals(
        &mut self,
        rows: &Rows,
        mut contested: Contested,
        span: Span,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let mut earlier_rows = 0u64;
        loop {
            for keys in contested.take_listed().chunks(self.most_rows) {
                match self.gather(rows, keys, span)? {
                    Some(arrivals) => self.decide(arrivals, keys.len(), outcome)?,
                    None => contested.extend(keys.iter().copied()),
                }
            }
            let Some(filter) = contested.filter else { return Ok(()) };
            contested = Contested::new(rows, self.most_rows);
            earlier_rows = earlier_rows.max(filter.keys).saturating_mul(LOOK_BACK_GROWTH);
            let after = self.search(rows).start_of_newest(&filter, span.after, earlier_rows)?;
            let mut arrivals = Arrivals::after(span.after);
            if after > Snapshot::EMPTY {
                arrivals = arrivals.deferring(&mut contested);
            }
            self.decide_by_sorting(rows, (filter, Span { after, ..span }), arrivals, outcome)?;
        }
    }

    /// Adds the keys of those suspects that cannot be cleared without reading rows: to the shortcut if they suit.
    fn examine(
        &mut self,
        rows: &Rows,
        mut suspects: Vec<Suspect>,
        span: Span,
        (contested, shortcut): (&mut Contested, &mut Shortcut),
    ) -> Result<()> {
        suspects.sort_unstable_by_key(|suspect| suspect.key);
        let unindexed = self.sightings.unindexed(span.through);
        let (mut rivals, mut may_be_unindexed) = (Vec::new(), false);
        if !unindexed.is_empty() {
            // A key with several suspects is contested in any case.
            let lone = suspects.chunk_by(|a, b| a.key == b.key).filter(|same| same.len() == 1);
            let unrivalled = lone.flatten().filter(|it| self.sightings.rivals(it).next().is_none());
            let keys = Vec::from_iter(unrivalled.map(|suspect| suspect.key));
            may_be_unindexed = self.search(rows).may_have(&keys, unindexed)?;
        }
        for same in suspects.chunk_by(|a, b| a.key == b.key) {
            // A reading that is sent again and again was last seen lately, and an old one long ago.
            let is_latest = same.iter().any(|suspect| suspect.standing == Standing::Latest);
            let key =
                (same[0].key, if is_latest { Order::NewestFirst } else { Order::OldestFirst });
            rivals.clear();
            rivals.extend(self.sightings.rivals(&same[0]).take(MOST_RIVALS + 1));
            if same.len() == 1 && rivals.is_empty() && !may_be_unindexed {
                continue;
            }
            self.searched_keys += 1;
            let is_taken = match (same, &mut *shortcut) {
                ([only], Shortcut::Corrections(usual)) if usual.suits(only, &rivals) => {
                    usual.add(only, key.1, &rivals);
                    true
                }
                (_, Shortcut::Wholesale(wholesale)) => wholesale.takes(same, key.1),
                _ => false,
            };
            contested.extend((!is_taken).then_some(key));
        }
        self.sightings.note_examined();
        Ok(())
    }

    /// The rows that a span has of some sorted keys, and those that counted before it, unless they are too many.
    fn gather(
        &self,
        rows: &Rows,
        keys: &[(Key, Order)],
        span: Span,
    ) -> Result<Option<Arrivals<'static>>> {
        let (mut arrivals, most_arrivals) =
            (Arrivals::after(span.after), ROWS_A_KEY * self.most_rows);
        let all = Vec::from_iter(keys.iter().map(|(key, _)| *key));
        let searched = self.search(rows).run(&all, (span, Quest::All), |row| {
            arrivals.offer(row);
            fits(arrivals.len(), most_arrivals)
        });
        if arrivals.len() > most_arrivals {
            return Ok(None);
        }
        searched?;
        let search = Search { keeps_values: keys.len() <= MOST_KEPT_ROWS, ..self.search(rows) };
        // Only a row that counts before it loses has to be subtracted, and few new ones do.
        if search.keeps_values {
            search.run(&arrivals.take_rivals(), (span, Quest::All), |row| {
                arrivals.offer(row);
                Ok(())
            })?;
        }
        for order in [Order::NewestFirst, Order::OldestFirst] {
            let keys =
                Vec::from_iter(keys.iter().filter(|key| key.1 == order).map(|(key, _)| *key));
            let quest = Quest::Counting(Snapshot(span.after.0 + 1), order);
            search.run(&keys, (Span::through(span.after), quest), |row| {
                arrivals.offer(row);
                Ok(())
            })?;
        }
        Ok(Some(arrivals))
    }

    /// Lets rows count again whose rivals have been removed.
    fn recount(&mut self, rows: &Rows, terms: Terms, outcome: &mut Outcome) -> Result<()> {
        self.foreseen = Foreseen::default();
        let (list, mut contested) =
            (&rows.shard.folder.superseded, Contested::new(rows, self.most_rows));
        let is_doubtful = |span: Span, page: Page| {
            let times = page.times.map(|times| rows.columns.times_of_rows(times));
            span.after < terms.batches.through
                && terms.removed.may_have_outranked(span, times, page.newest)
        };
        let mut next = PageRange::ALL.start;
        while let Some(range) = list.next_page(next, is_doubtful) {
            for (batch, marks) in list.marks_of_page(range)? {
                let doubted = marks.marks.iter().filter(|mark| terms.doubts(batch, mark));
                contested.extend(doubted.map(|mark| (mark.key, Order::OldestFirst)));
            }
            next = range.end;
        }
        for some in contested.take_listed().chunks(self.most_rows) {
            let (mut recount, most_rows) = (Recount::new(terms), ROWS_A_KEY * self.most_rows);
            let keys = Vec::from_iter(some.iter().map(|(key, _)| *key));
            let searched = self.search(rows).run(&keys, (terms.batches, Quest::All), |row| {
                recount.offer(row);
                fits(recount.len(), most_rows)
            });
            if recount.len() > most_rows {
                contested.extend(some.iter().copied());
                continue;
            }
            searched?;
            self.decide(recount, some.len(), outcome)?;
        }
        let Some(filter) = contested.filter else { return Ok(()) };
        self.decide_by_sorting(rows, (filter, terms.batches), Recount::new(terms), outcome)
    }

    fn decide(
        &mut self,
        mut election: impl Election,
        keys: usize,
        outcome: &mut Outcome,
    ) -> Result<()> {
        self.unsaved_searches += keys;
        election.decide(|row, verdict| {
            outcome.add(row, verdict);
            Ok(())
        })?;
        outcome.enter()
    }

    /// Decides about keys that were too many to be listed, by their rows in a span.
    fn decide_by_sorting(
        &mut self,
        rows: &Rows,
        scope: (KeyFilter, Span),
        election: impl Election,
        outcome: &mut Outcome,
    ) -> Result<()> {
        self.unsaved_searches += self.most_rows;
        self.record_scanned(rows, outcome, |search, give| {
            sorted::elect(search, scope, election, give)
        })
    }

    /// Records the verdicts that a scan leads to, which must come in the order of the list.
    fn record_scanned(
        &mut self,
        rows: &Rows,
        outcome: &mut Outcome,
        decide: impl FnOnce(&Search, &mut dyn FnMut(&Version, Verdict) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let (sightings, mut last) = (&Sightings::new(&rows.shard.folder), None);
        decide(&Search { rows, sightings, keeps_values: false }, &mut |row, verdict| {
            if last.replace((row.batch, row.key)) != Some((row.batch, row.key)) {
                outcome.enter_if_many()?;
            }
            self.unsaved_searches += 1;
            outcome.add(row, verdict);
            Ok(())
        })?;
        outcome.enter()
    }
}

/// Ends a search that has found too many rows.
fn fits(rows: usize, most_rows: usize) -> Result<()> {
    (rows <= most_rows).then_some(()).ok_or_else(|| Error::new(Code::TooLarge, "too many rows"))
}
