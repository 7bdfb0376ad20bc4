//! A keyed table that is edited by SQL while its columns change and its rows expire.
//!
//! Two rivals write to each new [slot](model), by batches, retractions, `UPDATE`, `MERGE` and `ON CONFLICT`, and
//! repeat nothing. Meanwhile columns are added with a default, given another type and dropped, none of which may
//! change a row. Most slots expire within seconds, some while they are written, and the others stay to the end.

mod model;
mod sweeps;

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{try_join, try_join_all, try_join5};
use parking_lot::Mutex;
use tallyfold_client::{Failure, OnUnreachable, QueryRequest};
use tallyfold_host::Machine;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, NodeId};
use tallyfold_node::{Caller, Front};
use tallyfold_workload::faults::Gateways;
use tokio::time::{Instant, sleep, timeout};

use self::model::{Answer, Effect, FILL, Outcome, ROWS, Slot, Sums, Write, column};
use crate::{
    audit,
    fading::timestamp,
    world::{SITES, World},
};

/// Seeds from here on have these clients beside the others.
pub const FIRST_SEED: u64 = 40_000_000;
/// Seeds from here on also have [`sweeps`].
pub const FIRST_SWEEPING_SEED: u64 = 41_000_000;

const TABLE: &str = "edited";
const SECOND: i64 = 1_000_000;
const RETENTION_S: i64 = 6;
const METERS: i64 = 12;
const PAIRS_OF_RIVALS: usize = 2;
const WRITES_OF_A_RIVAL: i64 = 3;
const PATIENCE: Duration = Duration::from_secs(8);

/// The clients of the table.
pub struct Edits {
    world: World,
    /// With the true time then.
    began: (Instant, i64),
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    slots: Vec<Slot>,
    answers: Vec<Answer>,
    /// The newest snapshot in any reply.
    seen: u64,
    /// How many columns have been added, and of how many the drop has begun.
    added: usize,
    dropped: usize,
}

/// Where the rows of a slot are.
#[derive(Clone, Copy)]
struct Place {
    slot: usize,
    first_meter: i64,
    time: i64,
}

impl Place {
    fn rows(self, row: impl Fn(i64, &str) -> String, separator: &str) -> String {
        let meters = (0..ROWS).map(|nth| (self.first_meter + nth * METERS / ROWS) % METERS);
        Vec::from_iter(meters.map(|meter| row(meter, &timestamp(self.time)))).join(separator)
    }

    fn batch(self, v: i64) -> BatchId {
        BatchId {
            producer: format!("p{}", self.slot % 4),
            seq: (self.slot as u64) << 16 | v as u64,
        }
    }
}

impl Edits {
    /// Keeps the table busy for as long as `trouble` lasts, and then checks the record.
    pub async fn during(
        world: &World,
        seed: u64,
        trouble: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let table = format!(
            "CREATE TABLE {TABLE} (meter BIGINT, ts TIMESTAMP, slot BIGINT, v BIGINT, PRIMARY KEY (meter, ts)) \
             WITH (time_column = 'ts', retention = '{RETENTION_S} seconds')"
        );
        let view = format!("CREATE MATERIALIZED VIEW {TABLE}_slots AS {}", sums_by_slot(None));
        for sql in [table, view].into_iter().take(1 + world.draw(2) as usize) {
            world.ask(0, QueryRequest::new(sql)).await?;
        }
        let has_sweeps = seed >= FIRST_SWEEPING_SEED;
        if has_sweeps {
            world.ask(0, QueryRequest::new(sweeps::declaration())).await?;
        }
        let began = (Instant::now(), world.machine(NodeId(0)).wall_clock_micros());
        let edits = &Self { world: world.clone(), began, record: Mutex::default() };
        let (trouble_ends, has_ended) = tokio::sync::watch::channel(false);
        let goes_on = &|| !*has_ended.borrow();
        let trouble = async { trouble.await.map(|()| trouble_ends.send_replace(true)) };
        let rivals = try_join_all([(); PAIRS_OF_RIVALS].map(|()| edits.write_slots(goes_on)));
        let sweeps = async {
            if has_sweeps { edits.sweep_beside_corrections(goes_on).await } else { Ok(()) }
        };
        try_join5(trouble, rivals, edits.alter_columns(goes_on), edits.read(goes_on), sweeps)
            .await?;
        edits.audit().await
    }

    fn now(&self) -> i64 {
        self.began.1 + self.began.0.elapsed().as_micros() as i64
    }

    fn draw(&self, end: i64) -> i64 {
        self.world.draw(end as u64) as i64
    }

    async fn rest(&self, longest_ms: u64) {
        sleep(Duration::from_millis(self.world.draw(longest_ms))).await;
    }

    /// Makes a request once, of any gateway.
    async fn try_once<T>(
        &self,
        request: impl AsyncFnOnce(Front) -> tallyfold_model::Result<T>,
    ) -> Result<T, Failure> {
        let visit = self.world.visit(self.draw(SITES.into()) as usize, request);
        timeout(PATIENCE, visit)
            .await
            .unwrap_or_else(|_| Err(Failure::Unanswered("no reply".into())))
    }

    /// The snapshot of a statement, and how many rows it has changed.
    async fn run(&self, sql: String) -> Result<(u64, u64), Failure> {
        self.try_once(async move |front| {
            let request = tallyfold_query::QueryRequest::new(sql);
            let (answer, _) = front.ask(request, Caller::plain("simulation")).await?;
            Ok((answer.snapshot.0, answer.rows_affected.unwrap_or(0)))
        })
        .await
    }

    async fn write_slots(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        while goes_on() {
            // A change that fills a column needs a pause between writes.
            self.rest(3000).await;
            let stays = self.draw(3) == 0;
            let age = if stays { -3600 * SECOND } else { self.draw((RETENTION_S + 4) * SECOND) };
            let place = {
                let slots = &mut self.record.lock().slots;
                // The microseconds make it the only slot of its time.
                let time = (self.now() - age) / SECOND * SECOND + slots.len() as i64;
                slots.push(Slot { due: time + RETENTION_S * SECOND, writes: Vec::new() });
                Place { slot: slots.len() - 1, first_meter: self.draw(METERS), time }
            };
            self.write(place, Effect::Save(1)).await?;
            try_join(self.rival(place, 0), self.rival(place, 1)).await?;
        }
        Ok(())
    }

    async fn rival(&self, place: Place, rival: i64) -> Result<()> {
        let mut saved = None;
        for nth in 0..WRITES_OF_A_RIVAL {
            self.rest([20, 600][self.draw(2) as usize]).await;
            let amount = 2 << (rival * WRITES_OF_A_RIVAL + nth);
            let added = self.record.lock().added.checked_sub(1);
            let effect = match (self.draw(10), saved) {
                (0..5, Some(v)) => Effect::Retract(v),
                (0..2, None) => Effect::Save(amount),
                (2 | 5..7, _) | (3, None) => Effect::Update(amount, added),
                (9, _) => Effect::Delete,
                _ => Effect::Upsert(amount, added),
            };
            let is_confirmed = self.write(place, effect).await?;
            saved = match effect {
                Effect::Save(v) if is_confirmed => Some(v),
                Effect::Retract(_) => None,
                _ => saved,
            };
        }
        Ok(())
    }

    /// Sends a write once, records what came of it, and says whether it was confirmed.
    async fn write(&self, place: Place, effect: Effect) -> Result<bool> {
        let (seen, sql) = (self.record.lock().seen, self.statement(place, effect));
        let reply = match (effect, sql.clone()) {
            (Effect::Save(v), _) => {
                let rows = place.rows(|meter, ts| format!("{meter},{ts},{},{v}", place.slot), "\n");
                let csv = format!("meter,ts,slot,v\n{rows}\n").into();
                self.try_once(async move |front| {
                    let receipt =
                        front.intake.save(TABLE, place.batch(v), Format::Csv, csv).await?;
                    Ok((receipt.snapshot.0, ROWS as u64))
                })
                .await
            }
            (Effect::Retract(v), _) => {
                self.try_once(async move |front| {
                    Ok((front.intake.retract(TABLE, &place.batch(v)).await?.0, ROWS as u64))
                })
                .await
            }
            (_, sql) => self.run(sql.context("the write has no statement")?).await,
        };
        let (ended, record) = (self.now(), &mut *self.record.lock());
        tracing::info!("slot {}: {effect:?}: {reply:?}", place.slot);
        let slot = &mut record.slots[place.slot];
        let outcome = match reply {
            Ok((snapshot, rows)) => {
                ensure!([0, ROWS as u64].contains(&rows), "{sql:?} has changed {rows} rows");
                record.seen = record.seen.max(snapshot);
                Outcome::Made { snapshot, has_rows: rows > 0 }
            }
            Err(Failure::Unanswered(_)) => Outcome::Unknown,
            Err(Failure::Refused(it)) if it.code == "in_doubt" => Outcome::Unknown,
            // After any other error, a statement never takes effect, but a batch or a retraction may.
            Err(failure) if failure.is_retryable() && sql.is_some() => return Ok(false),
            Err(failure) if failure.is_retryable() => Outcome::Unknown,
            Err(Failure::Refused(it))
                if is_justified(&it.code, effect, slot.due <= ended, record.dropped) =>
            {
                return Ok(false);
            }
            Err(failure) => bail!("slot {}: {effect:?} {sql:?}: {failure}", place.slot),
        };
        slot.writes.push(Write { effect, seen, outcome, ended });
        Ok(matches!(outcome, Outcome::Made { .. }))
    }

    /// One of the ways in which SQL says that, if it can.
    fn statement(&self, place: Place, effect: Effect) -> Option<String> {
        let (Place { slot, time, .. }, names) = (place, "meter, ts, slot, v");
        let values =
            |v| place.rows(|meter, ts| format!("({meter}, TIMESTAMP '{ts}', {slot}, {v})"), ", ");
        let merge = |v| {
            format!(
                "MERGE INTO {TABLE} t USING (VALUES {}) s ({names}) ON t.meter = s.meter AND t.ts = s.ts WHEN MATCHED THEN",
                values(v)
            )
        };
        let set = |more, added: Option<usize>| {
            let counted = added.map(|nth| format!(", {0} = t.{0} + 1", column(nth)));
            format!("SET v = t.v + {more}{}", counted.unwrap_or_default())
        };
        Some(match (effect, self.draw(3)) {
            (Effect::Save(_) | Effect::Retract(_), _) => return None,
            (Effect::Update(v, added), 0) => {
                format!("UPDATE {TABLE} t {} WHERE slot = {slot}", set(v, added))
            }
            (Effect::Update(v, added), 1) => {
                format!("UPDATE {TABLE} t {} WHERE ts = '{}'", set(v, added), timestamp(time))
            }
            (Effect::Update(v, added), _) => format!("{} UPDATE {}", merge(v), set(v, added)),
            (Effect::Upsert(v, added), 0) => format!(
                "INSERT INTO {TABLE} AS t ({names}) VALUES {} ON CONFLICT (meter, ts) DO UPDATE {}",
                values(v),
                set(v, added)
            ),
            (Effect::Upsert(v, added), _) => format!(
                "{} UPDATE {} WHEN NOT MATCHED THEN INSERT ({names}) VALUES (s.meter, s.ts, s.slot, s.v)",
                merge(v),
                set(v, added)
            ),
            (Effect::Delete, _) => format!("{} DELETE", merge(0)),
        })
    }

    /// Goes on past the trouble's end until a round of changes is complete.
    async fn alter_columns(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        for nth in (0..).take_while(|_| goes_on()) {
            let name = column(nth);
            self.alter(format!("ADD COLUMN IF NOT EXISTS {name} INT DEFAULT {FILL}"), goes_on)
                .await?;
            self.record.lock().added += 1;
            self.alter(format!("ALTER COLUMN {name} TYPE BIGINT"), goes_on).await?;
            if let Some(old) = nth.checked_sub(2) {
                self.record.lock().dropped += 1;
                self.alter(format!("DROP COLUMN IF EXISTS {}", column(old)), goes_on).await?;
            }
        }
        Ok(())
    }

    /// Repeats a change until it is confirmed.
    async fn alter(&self, change: String, goes_on: &impl Fn() -> bool) -> Result<()> {
        let mut give_up = Instant::now() + audit::PATIENCE;
        loop {
            self.rest(2000).await;
            if goes_on() {
                give_up = Instant::now() + audit::PATIENCE;
            }
            let reply = self.run(format!("ALTER TABLE {TABLE} {change}")).await;
            tracing::info!("{change}: {reply:?}");
            match reply {
                Ok(_) => return Ok(()),
                Err(failure) if Instant::now() > give_up => bail!("{change} never ends: {failure}"),
                Err(Failure::Refused(it)) if it.code == "in_doubt" => {}
                Err(failure) => ensure!(failure.is_retryable(), "{change}: {failure}"),
            }
        }
    }

    async fn read(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        while goes_on() {
            self.rest(700).await;
            self.ask(self.draw(3) == 0).await?;
        }
        Ok(())
    }

    /// Asks for every row, or for sums that a view or a cache may serve. It says whether there was an answer.
    async fn ask(&self, wants_rows: bool) -> Result<bool> {
        let (seen, added) = {
            let record = self.record.lock();
            (record.seen, record.added.checked_sub(1).filter(|_| wants_rows || self.draw(2) == 0))
        };
        let every_row = format!("SELECT 1 AS n, * FROM {TABLE}");
        let mut query = QueryRequest::new(if wants_rows { every_row } else { sums_by_slot(added) });
        (query.on_unreachable, query.timeout_ms) = (Some(OnUnreachable::Refuse), Some(3000));
        let reply =
            timeout(PATIENCE, self.world.ask(self.draw(SITES.into()) as usize, query)).await;
        let record = &mut *self.record.lock();
        let is_dropped = added.is_some_and(|nth| nth < record.dropped);
        let answer = match reply {
            Ok(Ok(answer)) => answer,
            Ok(Err(failure)) if !failure.is_retryable() && !is_dropped => {
                bail!("{TABLE}: {failure}")
            }
            _ => return Ok(false),
        };
        let names = Vec::from_iter(answer.columns.into_iter().map(|it| it.name));
        ensure!(answer.snapshot >= seen, "an answer of {} follows one of {seen}", answer.snapshot);
        ensure!(is_dropped || added.is_none_or(|it| names.contains(&column(it))), "{names:?}");
        let mut slots = BTreeMap::<usize, Sums>::new();
        for row in answer.rows {
            let cells =
                names.iter().zip(&row).filter(|(name, _)| !["meter", "ts"].contains(&&***name));
            let cells = cells.map(|(name, cell)| Some((name.clone(), cell.as_i64()?)));
            let mut cells = cells.collect::<Option<Sums>>().with_context(|| {
                format!("at snapshot {}, {names:?} are {row:?}", answer.snapshot)
            })?;
            let sums = slots
                .entry(cells.remove("slot").context("a row has no slot")? as usize)
                .or_default();
            cells.into_iter().for_each(|(name, cell)| *sums.entry(name).or_default() += cell);
        }
        record.seen = record.seen.max(answer.snapshot);
        record.answers.push(Answer { snapshot: answer.snapshot, ended: self.now(), slots });
        Ok(true)
    }

    /// Waits until the slots that are due have expired, and checks the record.
    async fn audit(&self) -> Result<()> {
        audit::set_time_after_blackout(&self.world, || self.now()).await?;
        let (ended, world) = (self.now(), &self.world);
        // Retention waits for clocks that are behind.
        let is_off = |node| world.machine(node).wall_clock_micros().abs_diff(ended) > SECOND as u64;
        let may_stall = world.all(|_| true).into_iter().any(is_off);
        let give_up = Instant::now() + audit::PATIENCE;
        let has_expired = || {
            let Record { slots, answers, .. } = &*self.record.lock();
            let mut left = answers.last().into_iter().flat_map(|it| it.slots.keys());
            may_stall || left.all(|&number| slots.get(number).is_none_or(|it| it.due > ended))
        };
        while !(self.ask(true).await? && has_expired()) {
            ensure!(Instant::now() < give_up, "{TABLE} is not answered, or its rows do not expire");
            self.rest(2000).await;
        }
        let Record { slots, answers, .. } = &mut *self.record.lock();
        answers.sort_by_key(|answer| answer.snapshot);
        let highest = answers.iter().filter_map(|it| it.slots.keys().last()).max();
        ensure!(highest < Some(&slots.len()), "slot {highest:?} was never written");
        slots.iter().enumerate().try_for_each(|(number, slot)| slot.check(number, answers))
    }
}

fn sums_by_slot(added: Option<usize>) -> String {
    let added = added.map(|nth| format!(", sum({0})::BIGINT AS {0}", column(nth)));
    format!(
        "SELECT slot, count(*) AS n, sum(v)::BIGINT AS v{} FROM {TABLE} GROUP BY 1",
        added.unwrap_or_default()
    )
}

/// Whether a write may be refused for good: its slot may have expired, or its column been dropped.
fn is_justified(code: &str, effect: Effect, is_due: bool, dropped: usize) -> bool {
    match (code, effect) {
        ("expired", Effect::Save(_) | Effect::Upsert(..)) => is_due,
        ("expired" | "unknown_batch", Effect::Retract(_)) => is_due,
        ("bad_sql", Effect::Update(_, Some(nth)) | Effect::Upsert(_, Some(nth))) => nth < dropped,
        _ => false,
    }
}
