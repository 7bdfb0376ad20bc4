//! One file on its way into the table: which of its batches go at once, and which must wait for others.

mod grown_line;
mod report;
mod save;

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::VecDeque,
    mem::replace,
    pin::pin,
};

use anyhow::{Context, Result};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::ready, stream};
use indicatif::ProgressBar;
use tokio::{sync::oneshot, task::spawn_blocking};

use super::{
    Loader, MOST_JOBS,
    cutter::Cutter,
    identity::{Record, Source, Span, changed},
    key_order::{InFlight, Keys, key_columns},
    piece::Rows,
    ready::{Ready, Standing},
    repeated_hour::{Turn, held_back},
    repeated_keys::RepeatedKeys,
    totals::Totals,
};

pub struct Load<'a> {
    loader: &'a Loader,
    source: Source,
    /// What the table had of the file at the start.
    known: Record,
    /// The positions of the stored columns that the file has, unless each row has its own.
    given: Option<Vec<usize>>,
    progress: ProgressBar,
    new_rows: Cell<u64>,
    old_rows: Cell<u64>,
    /// Until the end, when it says how many of the new rows have only replaced others of the file.
    keys: RefCell<Option<RepeatedKeys>>,
    replacing_rows: Cell<u64>,
    /// Those that have been deleted, retracted or truncated since they were loaded.
    removed_rows: Cell<u64>,
    /// Those that lie beyond the table's retention.
    expired_rows: Cell<u64>,
    /// The new rows that have taken the place of half a line.
    grown_rows: Cell<u64>,
    /// The place of a line that has grown, and whose half a statement has taken out of its batch.
    left_half: OnceCell<String>,
    /// The places of the given-up batches that the table does not take again, each with its reason.
    refused: RefCell<Vec<String>>,
    snapshot: Cell<u64>,
}

impl<'a> Load<'a> {
    pub(super) fn new(
        loader: &'a Loader,
        source: Source,
        known: Record,
        given: Option<Vec<usize>>,
        progress: ProgressBar,
    ) -> Self {
        Self {
            loader,
            source,
            known,
            given,
            progress,
            new_rows: Cell::new(0),
            old_rows: Cell::new(0),
            keys: RefCell::new(RepeatedKeys::of(&loader.table)),
            replacing_rows: Cell::new(0),
            removed_rows: Cell::new(0),
            expired_rows: Cell::new(0),
            grown_rows: Cell::new(0),
            left_half: OnceCell::new(),
            refused: RefCell::default(),
            snapshot: Cell::new(0),
        }
    }

    /// Notes in `saved` what it has saved, also if it then fails.
    pub async fn send_all(
        &self,
        rows: Box<dyn Rows>,
        totals: Option<Totals>,
        saved: &mut Record,
    ) -> Result<()> {
        let outcome = self.send_known_first(rows, totals, saved).await;
        if let Some(keys) = self.keys.take() {
            let repeats = keys.count().context("its repeated keys cannot be counted")?;
            self.new_rows.update(|rows| rows.saturating_sub(repeats));
            self.replacing_rows.set(repeats);
        }
        outcome
    }

    async fn send_known_first(
        &self,
        rows: Box<dyn Rows>,
        mut totals: Option<Totals>,
        saved: &mut Record,
    ) -> Result<()> {
        let known = &self.known.spans;
        let last_known = known.last_key_value().map_or(0, |(&start, _)| start);
        let batches = self.batches(rows).map(|ready| {
            let ready = ready?;
            if let Some(totals) = &mut totals {
                totals.check(&ready.batch, matches!(ready.standing, Standing::Replay(_)))?;
            }
            if let Some(forgotten) = &self.loader.forgotten
                && !known.contains_key(&ready.batch.rows.start)
            {
                forgotten.check(&ready.batch)?;
            }
            Ok(ready)
        });
        let mut batches = pin!(batches.fuse());

        // An interrupted run leaves gaps, fewer than its jobs. They are filled only once the rows
        // after them have proved to be where they were.
        let mut gaps = VecDeque::new();
        let is_last = |it: &Ready| it.batch.rows.start >= last_known;
        let earlier = stream::try_unfold((&mut batches, known.is_empty()), async |(all, ended)| {
            let next = if ended { None } else { all.try_next().await? };
            Ok(next.map(|batch| (is_last(&batch), batch)).map(|(last, it)| (it, (all, last))))
        });
        let earlier = earlier.try_filter_map(|it| {
            if known.contains_key(&it.batch.rows.start) {
                return ready(Ok(Some(it)));
            }
            // A give-up may leave more. They keep their order, since they may share keys.
            gaps.push_back(it);
            ready(Ok(if gaps.len() > MOST_JOBS { gaps.pop_front() } else { None }))
        });
        self.send(earlier, saved).await?;
        self.send(stream::iter(gaps).map(Ok).chain(batches), saved).await
    }

    /// The file's batches, read and checked on other threads, in their order.
    fn batches(&self, rows: Box<dyn Rows>) -> impl Stream<Item = Result<Ready>> + use<> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(self.loader.jobs);
        let table = self.loader.table.clone();
        let known = self.known.clone();
        let mut cutter = Cutter::new(rows, table.spec.columns.len(), self.known.clone())
            .minding_former_widths(&table);
        let given_up = self.loader.given_up.clone().map(|it| (it, self.source.clone()));
        cutter.given_up = given_up.clone();
        // What the cluster fills in for a column that the file lacks is not known here.
        let is_given = |at: &usize| self.given.as_ref().is_none_or(|given| given.contains(at));
        let key = key_columns(&table).filter(|key| key.iter().all(is_given));
        let runtime = tokio::runtime::Handle::current();
        // Not one of the runtime's threads, which would be awaited even if standard input never ends.
        std::thread::spawn(move || {
            let _entered = runtime.enter();
            while let Some(cut) = cutter.next() {
                let (table, is_at_former_place) = (table.clone(), cutter.is_at_former_place);
                let start = cut.as_ref().map_or(0, |(piece, _)| piece.rows.start);
                let span = known.spans.get(&start).cloned();
                let (mut halves, given_up) = (known.halves(start).to_vec(), given_up.clone());
                let key = key.clone();
                let turn = cut.as_ref().ok().and_then(|(piece, _)| piece.turn.clone());
                let check = move || -> Result<_> {
                    let (piece, has_regular_end) = cut?;
                    if let Some((lost, file)) = given_up.filter(|_| piece.rows.end == start + 1) {
                        halves.extend(lost.halves(&file, start, piece.body.len()));
                    }
                    let mut all =
                        Ready::all_of(&piece, has_regular_end, span.as_ref(), &halves, &table)?;
                    all[0].ends_at_former_place = is_at_former_place && !piece.ends_in_open_line();
                    for (ready, key) in all.iter_mut().zip(key.iter().cycle()) {
                        ready.keys = Keys::of(&ready.batch.values, key)?;
                    }
                    Ok(all)
                };
                if sender
                    .blocking_send((turn.filter(Turn::is_of_pipe), spawn_blocking(check)))
                    .is_err()
                {
                    break;
                }
            }
        });
        let checked = stream::poll_fn(move |cx| receiver.poll_recv(cx));
        let checked =
            checked.then(async |(turn, it)| (turn, it.await.unwrap_or_else(|it| Err(it.into()))));
        let checked = held_back(checked);
        checked.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten()
    }

    /// Stops at the first failure, once the batches before it are saved.
    async fn send(
        &self,
        batches: impl Stream<Item = Result<Ready>>,
        saved: &mut Record,
    ) -> Result<()> {
        let mut failed = false;
        let sound = batches.take_while(|batch| ready(!replace(&mut failed, batch.is_err())));
        // Until an irregular end is saved, another run may save a batch that reaches over it. The first
        // new batch is the one that meets whatever such a run has saved since the listing.
        // A lasting view may refuse a row, and the ledger a given-up batch, after which nothing must be saved.
        // So all that follows any of these waits for it.
        let (mut awaited, mut has_sent_new) = (None, false);
        let mut in_flight = self.loader.table.key.as_ref().map(|_| InFlight::new(self.loader.jobs));
        let sending = sound.map(|batch| {
            let new = batch.as_ref().ok().filter(|it| self.span_of(it).is_none());
            let must_be_awaited = self.loader.table.has_lasting_view && new.is_some()
                || new.is_some_and(|it| !replace(&mut has_sent_new, true) || !it.has_regular_end)
                || new.is_some_and(|it| self.is_given_up(it));
            let (is_saved, saving) = oneshot::channel();
            let saving = saving.shared();
            let keys = batch.as_ref().map_or_else(|_| Keys::default(), |it| it.keys.clone());
            let mut previous =
                in_flight.as_mut().map_or_else(Vec::new, |it| it.push(keys, saving.clone()));
            previous.extend(if must_be_awaited {
                awaited.replace(saving)
            } else {
                awaited.clone()
            });
            async move {
                for previous in previous {
                    previous.await?;
                }
                self.save_in_parts(batch?).await.inspect(|_| _ = is_saved.send(()))
            }
        });
        let mut spans = pin!(sending.buffered(self.loader.jobs));
        while let Some(spans) = spans.try_next().await? {
            saved.spans.extend(spans.into_iter().map(|span| (span.batch.seq, span)));
        }
        Ok(())
    }

    fn span_of(&self, ready: &Ready) -> Option<&Span> {
        self.known.spans.get(&ready.batch.rows.start)
    }
}

fn changed_in(place: &str) -> anyhow::Error {
    changed(&format!("something in {place} has changed"))
}
