//! Producers, and their late and odd batches.

use std::{sync::Arc, time::Duration};

use rand::RngExt;

use super::{Chance, PRODUCERS, World, code, floor, now, pick, tables::Incarnation};
use crate::faults::{
    Promise,
    data::{Column, DISTRICTS, HOT_METER, HOUR, MINUTE, Row, SECOND, TARIFFS, Table},
    encode::{FORMATS, encode},
};

/// Windows start this long ago, and batches fall there too, so that rows are always crossing an edge.
pub const AGES_SECONDS: [i64; 7] = [5, 60, 900, 3600, 3600, 3 * 3600, 48 * 3600];
const METERS_EACH: i64 = 1000;
/// A producer's first batches to a table are this long, so that top-k and percentiles go in rounds.
const LONG_BATCH_ROWS: i64 = 700;

/// A producer's meter of this number.
pub fn meter(producer: i64, nth: i64) -> i64 {
    producer * METERS_EACH + nth
}

/// A reading in thousandths: sometimes negative, and with many ties.
pub fn kwh(chance: &mut Chance) -> i64 {
    chance.random_range(-8..40) * chance.random_range(0..70)
}

/// Sends batches to both tables until the run ends.
pub async fn produce(world: Arc<World>, producer: i64, mut chance: Chance) {
    let name = format!("p{producer}");
    let mut serial = 0;
    while world.rest(Duration::from_millis(chance.random_range(0..400))).await {
        let table = pick(&mut chance, &Table::ALL);
        let Some(table) = world.catalog.lock().table(table) else { continue };
        // Every fourth turn is a lull, in which an answer stays right for as long as it is kept.
        if world.turn() % 4 == 3 && !table.is_new() {
            continue;
        }
        serial += 1;
        // No identity is used twice in a run, so a listing tells which rows a table holds.
        let seq = serial as u64 ^ 1;
        let rows: Arc<[Row]> = draw(&mut chance, &table, producer, serial).into();
        world.catalog.lock().sent.insert((name.clone(), seq), rows.clone());
        let format = pick(&mut chance, &FORMATS);
        let body = encode(&rows, format);
        let replaced = world.correct_something(&table, &name, &mut chance).await;
        for _ in 0..pick(&mut chance, &[1, 1, 1, 1, 1, 2]) {
            let saved = world.insist(chance.random_range(0..3), |client| {
                let client = client.with_timeout(Duration::from_secs(3));
                let request = (table.table.name(), &name, body.clone());
                async move {
                    match replaced {
                        None => client.put(request.0, request.1, seq, format, request.2).await,
                        Some(old) => {
                            let saved =
                                client.replace(request.0, request.1, (seq, old), format, request.2);
                            saved.await.map(|saved| saved.receipt)
                        }
                    }
                }
            });
            match saved.await {
                Ok(receipt) => {
                    if world.is_current(&table) {
                        table.note_saved((name.clone(), seq), receipt, &rows);
                        replaced.into_iter().for_each(|old| {
                            table.note_retracted((name.clone(), old), receipt.snapshot)
                        });
                    }
                    world.acknowledge(receipt.snapshot);
                    world.findings.lock().verdict.batches += usize::from(!receipt.duplicate);
                }
                Err(_) if !world.is_current(&table) => {}
                Err(failure) if replaced.is_some() && table.excuses(&failure) => {}
                Err(failure) if code(&failure) == "expired" && table.has_expired(&rows) => {
                    world.count("batches refused as too old");
                }
                Err(failure) => {
                    world.broken((Promise::Available, format!("saving {name}/{seq}: {failure}")));
                }
            }
        }
    }
}

fn draw(chance: &mut Chance, table: &Incarnation, producer: i64, serial: i64) -> Vec<Row> {
    let times = times(chance, table.tick);
    let count = match chance.random_range(0..40) {
        _ if table.is_new() => LONG_BATCH_ROWS,
        0 => LONG_BATCH_ROWS,
        1..4 if table.retention.is_some() => LONG_BATCH_ROWS,
        4..8 => 1,
        _ => chance.random_range(2..80),
    };
    // Most batches are a reading of each of the producer's meters in turn, as a collector sends them.
    let is_regular = chance.random_ratio(2, 3);
    let mut rows = Vec::new();
    for nth in 0..count {
        let mut row = regular_row(chance, producer, nth);
        row[Column::Serial as usize] = Some(serial);
        row[Column::Ts as usize] = if is_regular { times[0] } else { pick(chance, &times) };
        if !is_regular {
            row[Column::Meter as usize] =
                Some(meter(producer, chance.random_range(0..METERS_EACH)));
            row[Column::Tariff as usize] = Some(chance.random_range(0..TARIFFS.len() as i64));
        }
        rows.push(row);
    }
    make_odd(chance, &mut rows);
    // A batch expires by its newest row, so one young row keeps the old ones in the table for a while.
    if table.retention.is_some() && chance.random_ratio(9, 10) {
        let young = floor(now() + pick(chance, &[0, 0, 3 * SECOND, HOUR]), SECOND);
        rows[0][Column::Ts as usize] = Some(young);
    }
    table.make_compete(&mut rows, chance);
    rows
}

/// Rows like those that the tables hold.
pub fn sample(chance: &mut Chance) -> Vec<Row> {
    let row = |nth| {
        let mut row = regular_row(chance, nth % PRODUCERS, nth % 11);
        row[Column::Ts as usize] = times(chance, SECOND)[0];
        row
    };
    (0..600).map(row).collect()
}

fn regular_row(chance: &mut Chance, producer: i64, nth: i64) -> Row {
    let voltage = chance.random_range(-(1 << 52)..1 << 52) >> chance.random_range(0..40);
    Column::ALL.map(|column| match column {
        Column::Meter => Some(meter(producer, nth)),
        Column::District => Some(producer % DISTRICTS.len() as i64),
        Column::Tariff => Some(nth % TARIFFS.len() as i64),
        Column::Kwh => Some(kwh(chance)).filter(|_| chance.random_ratio(19, 20)),
        Column::Voltage => Some(voltage),
        Column::Audited => pick(chance, &[None, Some(0), Some(1)]),
        Column::Source => Some(producer),
        Column::Mark => Some(chance.random::<i32>().into()),
        Column::Ts | Column::Serial => None,
    })
}

/// A few times for one batch. Nearly all are multiples of `tick`, which leaves gaps between them.
fn times(chance: &mut Chance, tick: i64) -> Vec<Option<i64>> {
    let start = match chance.random_range(0..20) {
        0..7 => now(),
        7..14 => now() - pick(chance, &AGES_SECONDS) * SECOND + chance.random_range(0..3 * SECOND),
        14..18 => now() - chance.random_range(0..5 * HOUR),
        18 => now() + chance.random_range(0..2 * HOUR),
        _ => pick(chance, &[now() - 400 * 24 * HOUR, -MINUTE]),
    };
    let spread = pick(chance, &[SECOND, SECOND, 10 * MINUTE, 2 * HOUR]);
    let time = |_| {
        let time = start + chance.random_range(-spread..spread);
        let edge = floor(time, pick(chance, &[MINUTE, 15 * MINUTE, HOUR]));
        match chance.random_range(0..100) {
            0 => None,
            1 => Some(time),
            2..4 => Some(edge + pick(chance, &[-1, 1])),
            4..20 => Some(edge),
            _ => Some(floor(time, tick)),
        }
    };
    (0..4).map(time).collect()
}

/// Now and then, breaks a pattern that the cluster may have come to rely on.
fn make_odd(chance: &mut Chance, rows: &mut Vec<Row>) {
    let mut some_get = |chance: &mut Chance, column: Column, value| {
        rows.iter_mut()
            .step_by(chance.random_range(1..4))
            .for_each(|it| it[column as usize] = value);
    };
    let stranger = meter(chance.random_range(0..PRODUCERS), chance.random_range(0..12));
    let district = chance.random_range(0..DISTRICTS.len() as i64);
    let column = pick(chance, &[Column::Meter, Column::District, Column::Tariff, Column::Kwh]);
    // Large enough to overturn any ranking, in either direction.
    let outlier = chance.random_range(-9_000_000..9_000_000);
    match chance.random_range(0..30) {
        0 => some_get(chance, Column::Meter, Some(stranger)),
        1 => some_get(chance, Column::Meter, Some(HOT_METER)),
        2 => some_get(chance, Column::District, Some(district)),
        3 => some_get(chance, column, None),
        4 => some_get(chance, Column::Kwh, Some(outlier)),
        5 => rows.extend_from_within(..),
        6 => rows.reverse(),
        _ => {}
    }
}
