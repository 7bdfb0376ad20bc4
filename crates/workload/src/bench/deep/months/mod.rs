//! One partition of the national target through years of data time, at a reduced width.
//!
//! The table is keyed and keeps its readings for a quarter, and a view keeps each meter's days for ten years.
//! What saving, a restart, a lookup and a year's report cost must not grow with that history.

mod archive;

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};

use self::archive::{Archive, Checked, VIEW};
use super::recovery::restart_asking;
use super::report::{Checkpoint, Figures, Report, Unit};
use super::rig::{Rig, Saving, sent_bytes};
use crate::bench::Args;

const YEAR_DAYS: u32 = 365;

/// Loads the days, and measures after each quarter of them. `save` is given the report after each.
pub async fn run(args: &Args, months: u32, save: impl Fn(Value) -> Result<()>) -> Result<()> {
    let days = months * YEAR_DAYS / 12;
    let mut rig = Rig::start(args).await?;
    let mut archive = Archive::create(&rig, args, days).await?;
    let mut report = Report::new(format!("{months} months of {} meters", archive.meters()), args);
    let further = args.deep.checkpoints.iter().map(|hours| hours.div_ceil(24).min(days));
    for day in BTreeSet::from_iter((1..=4).map(|quarter| days * quarter / 4).chain(further)) {
        eprintln!("{day} days, seed {}", args.seed);
        let figures = checkpoint(&mut rig, &mut archive, day, args.deep.repeats).await?;
        report.checkpoints.push(Checkpoint { hours: day * 24, figures });
        save(json!(report))?;
    }
    report.notes.push("All answers were right.".into());
    print!("{report}");
    save(json!(report))
}

async fn checkpoint(
    rig: &mut Rig,
    archive: &mut Archive,
    day: u32,
    repeats: u32,
) -> Result<Figures> {
    let (mut figures, nodes, days) =
        (Figures::default(), rig.cluster.nodes()?, day - archive.days());
    let (saving, repair_bytes) = (Saving::begin(rig)?, sent_bytes(&nodes, "repair").await?);
    let mut rows = 0;
    for _ in 0..days {
        rows += archive.add_day().await?;
    }
    archive.await_expiry().await?;
    saving.finish(rig, rows, &mut figures).await?;
    let repair_bytes = sent_bytes(&nodes, "repair").await? - repair_bytes;
    figures.note("fetched by replicas each day", Unit::Bytes, repair_bytes / f64::from(days));
    rig.measure_storage(&mut figures).await?;
    let size = archive
        .rows(
            &rig.gateways()?[0],
            &format!(
                "SELECT bytes::FLOAT8 / nullif(rows, 0) FROM system.tables WHERE name = '{VIEW}'"
            ),
        )
        .await?;
    figures.note("a meter's day in the view", Unit::Bytes, size[0][0].as_f64().unwrap_or(0.0));

    let lookups = |days| Vec::from_iter((0..repeats).map(|nth| archive.lookup(nth, days)));
    for (name, queries) in [
        ("a meter's last year", lookups(YEAR_DAYS)),
        ("a meter's whole history", lookups(day)),
        ("a year by district and month", vec![archive.report(YEAR_DAYS); repeats as usize]),
    ] {
        measure(rig, archive, name, &queries, &mut figures).await?;
    }
    archive.check(&rig.gateways()?[0], &archive.report(day)).await?;
    let report = archive.report(YEAR_DAYS);
    restart_asking(rig, "the report", &mut figures, async |gateway| {
        archive.check(gateway, &report).await
    })
    .await?;
    Ok(figures)
}

async fn measure(
    rig: &Rig,
    archive: &Archive,
    name: &str,
    queries: &[Checked],
    figures: &mut Figures,
) -> Result<()> {
    let mut costs = Vec::new();
    for (query, gateway) in queries.iter().zip(rig.gateways()?.iter().cycle()) {
        rig.pause().await?;
        costs.push(rig.cost(archive.check(gateway, query)).await?.1);
    }
    figures.note_median(
        &format!("{name}, CPU"),
        Unit::Milliseconds,
        costs.iter().map(|it| it.cpu_s * 1e3),
    );
    Ok(())
}
