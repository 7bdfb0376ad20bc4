//! The clients of the table whose rows are removed.
//!
//! Each producer corrects only its own batches, and repeats a request until it has been decided. So
//! the replies alone say what every snapshot holds, and no listing has to be believed.

use std::sync::Arc;

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyfold_client::OnUnreachable;

use super::{
    clients::Client,
    data::{Column, Content, HOUR, Identity, START, Table},
    encode::FORMATS,
    history::{Ask, Correction, Deletion, History, Save},
    load::{Errand, Gateways, Recorder},
    query::Filter,
};

pub const PRODUCERS: u32 = 2;
/// Every answer is recomputed from all the rows, so batches are short.
const MOST_ROWS: u32 = 24;

/// The queries that are asked of the table, as positions in the history's.
pub fn queries(history: &History) -> Vec<usize> {
    let positions = 0..history.queries.len();
    positions.filter(|&at| history.queries[at].table == Table::Packed).collect()
}

/// Saves batches and removes them again, with late retries and rivals.
pub(super) async fn correct<G: Gateways>(recorder: Arc<Recorder<G>>, producer: u32, seed: u64) {
    let mut client = Client::new(recorder, producer, seed);
    let mut done: Vec<Correction> = Vec::new();
    let mut saved: Vec<Identity> = Vec::new();
    let mut serial = 0;
    while client.rest().await && client.rest().await {
        serial += 1;
        let rng = &mut client.rng;
        let save = Save {
            identity: Identity { table: Table::Corrected, producer, seq: serial },
            content: Content { serial, rows: rng.random_range(2..=MOST_ROWS), reversed: false },
            format: FORMATS[rng.random_range(0..FORMATS.len())],
        };
        let correction = match (rng.random_range(0..100), saved.choose(rng), done.choose(rng)) {
            (0..15, _, Some(earlier)) => earlier.clone(),
            (15..27, Some(&batch), _) => Correction::Retract(batch),
            (27..45, Some(batch), _) => Correction::Replace(save, batch.seq),
            (45..53, ..) => Correction::Delete(Deletion(filters(rng, producer, serial))),
            _ => Correction::Save(save),
        };
        match insist(&mut client, &correction).await {
            None => return,
            Some(false) => {}
            Some(true) => {
                if let Correction::Save(save) | Correction::Replace(save, _) = &correction {
                    saved.push(save.identity);
                }
                done.push(correction);
            }
        }
    }
}

/// Some of a producer's rows so far. However late a `DELETE` of them takes effect, it takes the same.
fn filters(rng: &mut impl RngExt, producer: u32, serial: u64) -> Vec<Filter> {
    use {Column::*, Filter::*};
    let which = match rng.random_range(0..5) {
        0 => vec![Is(Tariff, rng.random_range(0..7))],
        1 => vec![Above(Kwh, rng.random_range(0..1500))],
        2 => vec![Below(Meter, i64::from(producer) * 400 + rng.random_range(0..60))],
        3 => vec![Is(Serial, rng.random_range(0..serial as i64))],
        _ => {
            let hour = START + HOUR * rng.random_range(0..4i64);
            vec![From(Ts, hour), Below(Ts, hour + HOUR / 3)]
        }
    };
    [vec![Is(Source, producer.into()), Below(Serial, serial as i64)], which].concat()
}

/// Says whether the request was carried out, or gives `None` if the run ends before that is known.
async fn insist<G: Gateways>(client: &mut Client<G>, correction: &Correction) -> Option<bool> {
    loop {
        let mut errand = client.errand();
        if !matches!(correction, Correction::Delete(_)) && client.rng.random_bool(0.4) {
            errand = Errand { gateway: some_worker(client).unwrap_or(errand.gateway), ..errand };
        }
        match client.recorder.correct(errand, correction.clone()).await {
            Err(failure) if failure.is_retryable() => client.shunned = Some(errand.gateway),
            outcome => return Some(outcome.is_ok()),
        }
        client.rest().await.then_some(())?;
    }
}

fn some_worker<G: Gateways>(client: &mut Client<G>) -> Option<usize> {
    let node = client.recorder.homes.lock().ever.iter().copied().choose(&mut client.rng);
    node.filter(|&node| client.recorder.gateways.is_member(node))
}

/// Asks mostly its few favourite queries, so that they are cached, and at times looks back.
pub(super) async fn inquire<G: Gateways>(recorder: Arc<Recorder<G>>, seed: u64) {
    let mut client = Client::new(recorder.clone(), 0, seed);
    let all = queries(&recorder.history());
    let favourites = Vec::from_iter(all.sample(&mut client.rng, 3).copied());
    let mut seen: Vec<u64> = Vec::new();
    while client.rest().await {
        let errand = client.errand();
        let rng = &mut client.rng;
        let among = if rng.random_bool(0.6) { &favourites } else { &all };
        let ask = Ask {
            as_of: seen[seen.len().saturating_sub(12)..]
                .choose(rng)
                .copied()
                .filter(|_| rng.random_bool(0.2)),
            on_unreachable: Some(
                [OnUnreachable::Wait, OnUnreachable::Refuse][rng.random_range(0..2)],
            ),
            ..recorder.plain(among[rng.random_range(0..among.len())])
        };
        match recorder.ask_corrected(errand, ask).await {
            Ok(answer) => seen.extend(ask.as_of.is_none().then_some(answer.snapshot)),
            Err(_) => client.shunned = Some(errand.gateway),
        }
    }
}
