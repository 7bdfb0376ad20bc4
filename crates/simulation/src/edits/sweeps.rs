//! A large `UPDATE` or upsert runs again and again, while batches correct its keys, and so is redone key by key.
//!
//! Each such *sweep* writes its number into the log of every open row. A correction empties a row's log, and may
//! close the row. The log of a row then says which sweeps have taken effect on its last correction.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::try_join;
use parking_lot::Mutex;
use tallyfold_client::QueryRequest;
use tallyfold_ingest::Format;
use tallyfold_model::BatchId;
use tallyfold_workload::faults::Gateways;
use tokio::time::{Instant, timeout};

use super::{Edits, PATIENCE, SITES};
use crate::audit;

const TABLE: &str = "swept";
/// More than a statement would rather begin again for.
const KEYS: i64 = 1100;
/// Only the keys from 1 to this are corrected. So key 0 has each sweep that has committed.
const HOT_KEYS: i64 = 24;

struct Correction {
    keys: BTreeSet<i64>,
    is_open: bool,
    /// `None` while it is on its way.
    snapshot: Option<u64>,
}

struct Sweep {
    /// It has read no snapshot before this one.
    seen: u64,
    /// Known if it was confirmed.
    snapshot: Option<u64>,
}

/// The key, the correction, whether it is open, and the log.
type Row = (i64, usize, bool, String);

impl Edits {
    /// Sweeps and corrects for as long as it may, and then checks every answer.
    pub(super) async fn sweep_beside_corrections(&self, goes_on: &impl Fn() -> bool) -> Result<()> {
        let corrections = Mutex::new(Vec::new());
        self.correct(&corrections, (0..KEYS).collect(), true, goes_on).await?;
        let correcting = async {
            while goes_on() {
                self.rest([30, 400][self.draw(2) as usize]).await;
                let keys = [(); 3].map(|()| 1 + self.draw(HOT_KEYS)).into();
                self.correct(&corrections, keys, self.draw(3) > 0, goes_on).await?;
            }
            anyhow::Ok(())
        };
        let (mut sweeps, mut answers) = (Vec::new(), Vec::new());
        let sweeping = async {
            while goes_on() {
                self.rest(2000).await;
                let (seen, nth) = (self.record.lock().seen, sweeps.len());
                let change = format!("SET log = t.log || ' {nth}' WHERE t.is_open");
                let keys = format!("SELECT k FROM generate_series(0, {KEYS} - 1) g (k)");
                let sql = match nth % 3 {
                    2 => format!(
                        "INSERT INTO {TABLE} AS t (k) {keys} ON CONFLICT (k) DO UPDATE {change}"
                    ),
                    _ => format!("UPDATE {TABLE} t {change}"),
                };
                let reply = self.run(sql).await;
                tracing::info!("sweep {nth}: {reply:?}");
                sweeps.push(Sweep { seen, snapshot: reply.ok().map(|(snapshot, _)| snapshot) });
                answers.extend(self.swept_rows().await?);
            }
            Ok(())
        };
        try_join(correcting, sweeping).await?;
        let corrections = corrections.into_inner();
        answers.iter().try_for_each(|(at, rows)| check(rows, *at, &corrections, &sweeps))
    }

    /// Sends a batch until it is confirmed.
    async fn correct(
        &self,
        corrections: &Mutex<Vec<Correction>>,
        keys: BTreeSet<i64>,
        is_open: bool,
        goes_on: &impl Fn() -> bool,
    ) -> Result<()> {
        let nth = corrections.lock().len();
        let rows = String::from_iter(keys.iter().map(|key| format!("{key},{nth},{is_open},:\n")));
        corrections.lock().push(Correction { keys, is_open, snapshot: None });
        let mut give_up = Instant::now() + audit::PATIENCE;
        loop {
            let batch = BatchId { producer: "corrector".into(), seq: nth as u64 };
            let csv = format!("k,correction,is_open,log\n{rows}").into();
            let save = async move |front: tallyfold_node::Front| {
                front.intake.save(TABLE, batch, Format::Csv, csv).await
            };
            match self.try_once(save).await {
                Ok(receipt) => {
                    corrections.lock()[nth].snapshot = Some(receipt.snapshot.0);
                    let seen = &mut self.record.lock().seen;
                    *seen = receipt.snapshot.0.max(*seen);
                    return Ok(());
                }
                Err(failure) => ensure!(
                    failure.is_retryable() && Instant::now() < give_up,
                    "correction {nth}: {failure}"
                ),
            }
            if goes_on() {
                give_up = Instant::now() + audit::PATIENCE;
            }
            self.rest(200).await;
        }
    }

    /// The rows and their snapshot, if there is an answer.
    async fn swept_rows(&self) -> Result<Option<(u64, Vec<Row>)>> {
        let query = QueryRequest::new(format!("SELECT * FROM {TABLE} ORDER BY k"));
        let asking = self.world.ask(self.draw(SITES.into()) as usize, query);
        let Ok(Ok(answer)) = timeout(PATIENCE, asking).await else { return Ok(None) };
        let rows = answer.rows.iter().map(|it| {
            Some((
                it[0].as_i64()?,
                it[1].as_u64()? as usize,
                it[2].as_bool()?,
                it[3].as_str()?.into(),
            ))
        });
        Ok(Some((answer.snapshot, rows.collect::<Option<_>>().context("a row is malformed")?)))
    }
}

/// What makes the table.
pub fn declaration() -> String {
    format!(
        "CREATE TABLE {TABLE} (k BIGINT PRIMARY KEY, correction INT, is_open BOOLEAN, log TEXT)"
    )
}

fn check(rows: &[Row], at: u64, corrections: &[Correction], sweeps: &[Sweep]) -> Result<()> {
    let logged = |log: &str| Vec::from_iter(log.split(' ').skip(1).flat_map(str::parse::<usize>));
    ensure!(rows.iter().map(|it| it.0).eq(0..KEYS), "snapshot {at} lacks keys");
    let committed = logged(&rows[0].3);
    for row @ (key, correction, is_open, log) in rows {
        let mine = corrections.iter().enumerate().filter(|(_, it)| it.keys.contains(key));
        let mine =
            Vec::from_iter(mine.filter_map(|(nth, it)| Some((nth, it.is_open, it.snapshot?))));
        let &(last, was_open, saved) = mine.iter().rfind(|it| it.2 <= at).context("no batch")?;
        ensure!((last, was_open) == (*correction, *is_open), "{row:?} at {at} overwrites {last}");
        let log = logged(log);
        ensure!(log.len() == BTreeSet::from_iter(&log).len(), "{row:?} at {at} has a sweep twice");
        for (nth, &Sweep { seen, snapshot }) in sweeps.iter().enumerate() {
            let has_committed = snapshot.map_or(committed.contains(&nth), |it| it <= at);
            let may = has_committed && *is_open && snapshot.is_none_or(|it| saved <= it);
            // A sweep passes a row over that it has once found closed.
            let mut met = mine.iter().skip(mine.iter().rposition(|it| it.2 <= seen).unwrap_or(0));
            let follows = saved <= seen || snapshot.is_some_and(|it| saved < it);
            let must = may && follows && met.all(|it| it.1 || at < it.2);
            let is_right = if log.contains(&nth) { may } else { !must };
            ensure!(is_right, "{row:?} at {at} is from {saved}, and sweep {nth} from {snapshot:?}");
        }
    }
    Ok(())
}
