//! A checker that passes everything is worthless. Each test plants one fault in an honest record.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::*;
use crate::bench::query::{Meter, kwh};
use crate::meters::{Reading, Recording, Rounds, Scale, Sent, Variant, district_name};

const NOW_S: i64 = 1_800_000_000 + 600;

/// A run in which snapshot `n` adds collector `n`'s batch, and Q2 is asked.
struct Run {
    fleet: Fleet,
    record: Record,
    listed: Vec<Listed>,
    rows: Vec<(u64, u8, Reading)>,
}

impl Run {
    fn new() -> Self {
        Self::of(Fleet::new(Scale::Tiny.size(), Variant::Plain, 1, NOW_S))
    }

    fn of(fleet: Fleet) -> Self {
        let (mut record, mut listed, mut all) = (Record::default(), Vec::new(), Vec::new());
        for collector in 1..=40 {
            let (snapshot, district) = (u64::from(collector), fleet.district(collector));
            let batch = Batch::first_of(collector, district, NOW_S);
            let before = all.len();
            fleet.read(&batch, |reading| all.push((snapshot, district, reading)));
            let rows = (all.len() - before) as u64;
            let outcome = Ok(Receipt { snapshot, rows, duplicate: false });
            let ended = tokio::time::Instant::now();
            record.batches.push(Sent {
                batch,
                replaces: None,
                corrections: Vec::new(),
                rows,
                outcome,
                ended,
                retries: 0,
                first_port: None,
                again: None,
            });
            listed.push(Listed {
                producer: batch.producer_name(),
                seq: 0,
                rows,
                snapshot,
                partition: 0,
                parts: Vec::new(),
            });
        }
        Self { fleet, record, listed, rows: all }
    }

    /// Q2, worked out in the plainest way. Its integers fit a double, so a division rounds once.
    fn honest_answer(&self, snapshot: u64) -> Value {
        let mut groups = BTreeMap::<u8, Vec<Reading>>::new();
        for (_, district, row) in self.rows.iter().filter(|(held_by, ..)| *held_by <= snapshot) {
            groups.entry(*district).or_default().push(*row);
        }
        let rows = groups.into_iter().map(|(district, rows)| {
            let mut whs: Vec<_> = rows.iter().map(|row| i64::from(row.wh)).collect();
            whs.sort();
            let (n, sum) = (whs.len() as i64, whs.iter().sum::<i64>());
            let spread = n * whs.iter().map(|wh| wh * wh).sum::<i64>() - sum * sum;
            let mean = sum as f64 / (n * 1_000) as f64;
            let variance = spread as f64 / (n * (n - 1) * 1_000_000) as f64;
            let meters = BTreeSet::from_iter(rows.iter().map(|row| row.meter)).len();
            let [p50, p99] = [50, 99].map(|percent| kwh(whs[whs.len() * percent / 100]));
            json!([district_name(district), n, kwh(sum), mean, variance, meters, p50, p99])
        });
        let exact = json!({"name": "x", "type": "", "exact": true});
        let within = |kind, epsilon| {
            let bound = json!({"kind": kind, "epsilon": epsilon, "confidence": 0.99});
            json!({"name": "x", "type": "", "exact": false, "bound": bound})
        };
        let (relative, rank) = (within("relative", 0.02), within("rank", 0.01));
        json!({
            "columns": [exact, exact, exact, exact, exact, relative, rank, rank],
            "rows": rows.collect::<Vec<_>>(), "snapshot": snapshot, "complete": true,
            "missing": [], "session": "", "stats": {"bytes_moved": 0, "elapsed_ms": 0},
        })
    }

    fn hear(&mut self, answer: &Value, heard_s: i64, seen_before: u64) {
        let json = answer.to_string();
        let kept = Kept::new(Query::first_askings()[2], NOW_S..=heard_s, json.as_bytes());
        self.record.answered(kept.unwrap(), seen_before);
    }

    fn broken(&self) -> String {
        check(&self.fleet, &self.record, &self.listed).broken.join("\n")
    }
}

#[track_caller]
fn assert_caught(complaint: &str, plant: impl FnOnce(&mut Value)) {
    let mut run = Run::new();
    let mut answer = run.honest_answer(30);
    plant(&mut answer);
    run.hear(&answer, NOW_S, 30);
    assert!(run.broken().contains(complaint), "{:?}", run.broken());
}

#[test]
fn honest_answers_pass_in_any_order() {
    let mut run = Run::new();
    for snapshot in [40, 0, 7, 7, 23] {
        run.hear(&run.honest_answer(snapshot), NOW_S, snapshot);
    }
    let findings = check(&run.fleet, &run.record, &run.listed);
    assert_eq!(findings.broken, [""; 0]);
    assert_eq!(findings.kinds[&Kind::Q2].tally.recomputed, 5);
}

#[test]
fn an_answer_given_as_the_hour_turns_may_be_of_either_window() {
    let mut run = Run::new();
    let (old_window, mut new_window) = (run.honest_answer(40), run.honest_answer(40));
    new_window["rows"] = json!([]);
    run.hear(&old_window, NOW_S + HOUR_S, 40);
    run.hear(&new_window, NOW_S + HOUR_S, 40);
    assert_eq!(run.broken(), "");
    run.hear(&new_window, NOW_S, 40);
    assert!(run.broken().contains("1 of 3 are wrong"));
}

#[test]
fn a_replaced_batch_must_leave_the_answers_and_the_list() {
    let mut run = Run::new();
    run.hear(&run.honest_answer(40), NOW_S, 40);
    let old = &run.record.batches[0];
    let batch =
        Batch { seq: 1, rounds: Rounds { first_s: NOW_S + 1, ..old.batch.rounds }, ..old.batch };
    let outcome = Ok(Receipt { snapshot: 41, rows: old.rows, duplicate: false });
    let sent =
        Sent { batch, replaces: Some(0), outcome, again: None, corrections: Vec::new(), ..*old };
    run.record.batches.push(sent);
    run.fleet.read(&batch, |row| run.rows.push((41, row.district, row)));
    run.listed.push(Listed { seq: 1, snapshot: 41, ..run.listed[0].clone() });
    assert!(run.broken().contains("but the list has Some"));

    run.listed.remove(0);
    let with_both = run.honest_answer(41);
    run.rows.retain(|(held_by, ..)| *held_by != 1);
    run.hear(&run.honest_answer(41), NOW_S, 41);
    assert_eq!(run.broken(), "");
    run.hear(&with_both, NOW_S, 41);
    assert!(run.broken().contains("1 of 3 are wrong"));
}

#[test]
fn real_readings_may_be_negative_or_large() {
    let recording = Recording::parse("meter_id,kwh\n1,-0.004\n1,-70\n1,0.25\n1,66\n").unwrap();
    let size = Scale::Tiny.size();
    let mut run = Run::of(Fleet::new(size, Variant::Plain, 1, NOW_S).replaying(Some(recording)));
    let mut truth = Recomputation::new(&run.fleet, Query::unfiltered(Kind::Q1), 0);
    run.record.batches.iter().for_each(|sent| truth.add(&sent.batch));
    let group = truth.groups.values().next().unwrap();
    for wh in [-70_000, -4, -3, 251, 66_000, 66_001] {
        let below = run.rows.iter().filter(|(.., row)| row.wh < wh).count();
        assert_eq!(group.below(wh.into()), below as u64);
    }

    let mut answer = run.honest_answer(4);
    run.hear(&answer, NOW_S, 4);
    assert_eq!(run.broken(), "");
    answer["rows"][0][6] = json!("-70.000");
    run.hear(&answer, NOW_S, 4);
    assert!(run.broken().contains("quantiles miss"));
}

#[test]
fn a_lookup_must_count_its_meter_at_both_of_its_collectors() {
    let size = Scale::Tiny.size().with_collectors(41);
    let mut run = Run::of(Fleet::new(size, Variant::Roaming, 1, NOW_S));
    let has_moved =
        |(collector, _, row): &&(u64, u8, Reading)| *collector != u64::from(row.meter / 200);
    let (.., new) = *run.rows.iter().find(has_moved).unwrap();

    // Its first collector reports from before the move, and long before any other query's window.
    let batch = Batch { seq: 1, ..Batch::first_of(new.meter / 200, 0, NOW_S - 40 * HOUR_S) };
    let mut rows = Vec::new();
    run.fleet.read(&batch, |row| rows.push(row));
    let old = *rows.iter().find(|row| row.meter == new.meter).unwrap();
    let (snapshot, rows) = (41, rows.len() as u64);
    let outcome = Ok(Receipt { snapshot, rows, duplicate: false });
    run.record.batches.push(Sent {
        batch,
        rows,
        outcome,
        again: None,
        corrections: Vec::new(),
        ..run.record.batches[0]
    });
    run.listed.push(Listed {
        producer: batch.producer_name(),
        seq: 1,
        rows,
        snapshot,
        partition: 0,
        parts: Vec::new(),
    });

    let meter = Some(Meter { number: new.meter, id: run.fleet.meter_id(new.meter) });
    let query = Query { meter, ..Query::unfiltered(Kind::Q9) };
    let hour = |row: &Reading| {
        let start = chrono::DateTime::from_timestamp(row.time_ms / 1_000 / HOUR_S * HOUR_S, 0);
        json!([start.unwrap().to_rfc3339(), 1, kwh(row.wh.into())])
    };
    let mut answer = run.honest_answer(snapshot);
    answer["columns"].as_array_mut().unwrap().truncate(3);
    for (rows, is_right) in [(&[old, new][..], true), (&[old], false)] {
        answer["rows"] = rows.iter().map(hour).collect();
        let kept = Kept::new(query, NOW_S..=NOW_S, answer.to_string().as_bytes());
        run.record.answered(kept.unwrap(), snapshot);
        assert_eq!(run.broken().is_empty(), is_right, "{}", run.broken());
    }
}

#[test]
fn a_keyed_table_must_count_only_the_last_version_of_a_reading() {
    let mut run = Run::of(Fleet::new(Scale::Tiny.size(), Variant::Corrected, 1, NOW_S));
    // Collector 1 reads its meters again, and corrects ten readings twice.
    let batch = Batch { seq: 1, ..run.record.batches[0].batch };
    let meters = (190..200).chain(390..400).cycle().take(40).zip(0..);
    let corrections = meters.filter_map(|(meter, nth)| run.fleet.read_again(meter, NOW_S, nth));
    let (corrections, mut again) = (Vec::from_iter(corrections), Vec::new());
    run.fleet.read(&batch, |row| again.push(row));
    again.extend(&corrections);
    let (snapshot, rows) = (41, again.len() as u64);
    let outcome = Ok(Receipt { snapshot, rows, duplicate: false });
    let sent = Sent { batch, corrections, rows, outcome, again: None, ..run.record.batches[0] };
    run.record.batches.push(sent);
    run.listed.push(Listed { seq: 1, rows, snapshot, ..run.listed[0].clone() });

    let before = run.honest_answer(40);
    run.rows.extend(again.iter().map(|&row| (snapshot, row.district, row)));
    let doubled = run.honest_answer(snapshot);
    let last = BTreeMap::from_iter(run.rows.iter().map(|&held| (held.2.meter, held)));
    run.rows = last.into_values().collect();
    let query = Query::unfiltered(Kind::Q2);
    for (answer, is_right) in
        [(before, true), (run.honest_answer(snapshot), true), (doubled, false)]
    {
        let kept = Kept::new(query, NOW_S..=NOW_S, answer.to_string().as_bytes());
        run.record.answered(kept.unwrap(), 0);
        assert_eq!(run.broken().is_empty(), is_right, "{}", run.broken());
    }
}

#[test]
fn a_wrong_exact_value_is_caught() {
    assert_caught("is \"1.000\": it should be", |answer| answer["rows"][0][2] = json!("1.000"));
    assert_caught("it should be", |answer| {
        let variance = &mut answer["rows"][0][4];
        *variance = json!(variance.as_f64().unwrap().next_up());
    });
}

#[test]
fn an_answer_of_another_snapshot_than_it_names_is_caught() {
    assert_caught("are wrong", |answer| answer["snapshot"] = json!(31));
}

#[test]
fn a_lost_or_doubled_group_is_caught() {
    assert_caught("groups of", |answer| drop(answer["rows"].as_array_mut().unwrap().pop()));
    assert_caught("doubled", |answer| answer["rows"][1] = answer["rows"][0].clone());
}

#[test]
fn a_bad_estimate_is_caught() {
    assert_caught("distinct counts miss", |answer| {
        let meters = &mut answer["rows"][0][5];
        *meters = json!(meters.as_u64().unwrap() * 103 / 100);
    });
    assert_caught("quantiles miss", |answer| answer["rows"][0][7] = answer["rows"][0][6].clone());
    assert_caught("misstates", |answer| answer["columns"][5]["exact"] = json!(true));
}

#[test]
fn a_stale_snapshot_is_caught_unless_it_lacks_no_batch() {
    let mut run = Run::new();
    run.hear(&run.honest_answer(40), NOW_S, 45);
    assert_eq!(run.broken(), "");
    run.hear(&run.honest_answer(29), NOW_S, 30);
    assert!(run.broken().contains("a stale answer"));
}

#[test]
fn a_lost_batch_and_a_retry_counted_twice_are_caught() {
    let mut run = Run::new();
    run.listed.pop();
    assert!(run.broken().contains("the list has None"));

    let mut run = Run::new();
    let sent = &mut run.record.batches[0];
    sent.again = Some(Ok(Receipt { snapshot: 41, rows: sent.rows, duplicate: false }));
    assert!(run.broken().contains("sent again"));
}

#[test]
fn a_recomputation_on_all_cores_equals_one_in_a_single_sweep() {
    let fleet = Fleet::new(Scale::Tiny.size(), Variant::Plain, 1, NOW_S);
    let batch = |seq| Batch { seq, ..Batch::first_of(seq % 7, 0, NOW_S) };
    let batches: Vec<_> = (0..500).map(batch).collect();
    let query = Query::unfiltered(Kind::StatsByTariff);
    let mut swept = Recomputation::new(&fleet, query, 0);
    batches.iter().for_each(|batch| swept.add(batch));

    let merged = Recomputation::over(&fleet, query, 0, &batches);
    assert_eq!(merged.groups.len(), 5);
    for (key, group) in &swept.groups {
        let figures = [group, &merged.groups[key]]
            .map(|it| (it.count, it.sum_wh, it.variance(), it.meters(), it.below(200)));
        assert_eq!(figures[0], figures[1]);
    }
}
