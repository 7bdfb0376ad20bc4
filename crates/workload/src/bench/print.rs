//! A report for the terminal. Its last line is the number that matters.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table};

use super::Phase;
use super::check::Checked;
use super::report::{Measured, Report};
use super::usage::Spread;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { options, size, history, storage, .. } = self;
        let (scale, variant) = (options.scale, options.variant);
        let setting = format!("{scale:?} scale, {variant:?}, seed {}", options.seed).to_lowercase();
        writeln!(f, "\nBrightwater: {setting}, {} nodes", size.nodes)?;
        let (rows, seconds) = (history.rows, history.seconds);
        writeln!(
            f,
            "History: {rows} rows in {} batches, loaded in {seconds:.1} s",
            history.batches
        )?;

        self.first_askings(f)?;
        self.traffic(f)?;
        self.nodes(f)?;
        self.reading_costs(f)?;
        self.latency(f)?;
        self.outages(f)?;
        self.answers(f)?;

        let Spread { mean, max, .. } = storage.rows;
        write!(f, "\nA node holds {mean:.0} rows, the fullest {:.2} times that", max / mean)?;
        match storage.disk_bytes_a_row {
            Some(each) => writeln!(f, "; a stored row takes {each:.2} B of disk.")?,
            None => writeln!(f, ".")?,
        }
        self.unit_costs(f)?;
        self.lookup_costs(f)?;
        self.peaks(f)?;
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))?;

        let verdict = self.verdict();
        let counts = if verdict.counts { "counts." } else { "does not count:" };
        writeln!(f, "\nThe run {counts}")?;
        verdict.objections.iter().try_for_each(|objection| writeln!(f, "  - {objection}"))?;
        match verdict.megabytes_per_s {
            Some(rate) if verdict.counts => writeln!(f, "{rate:.3} MB/s between nodes"),
            Some(rate) => writeln!(f, "Not counting: {rate:.3} MB/s between nodes"),
            None => Ok(()),
        }
    }
}

impl Report {
    fn first_askings(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.first_askings.iter().map(|cold| {
            let figures = [cold.bytes, cold.query_payload_bytes, cold.most_received_bytes];
            let time = cold.failure.as_ref().map_or(millis(cold.elapsed_ms), |_| "failed".into());
            [&[format!("{:?}", cold.kind)][..], &figures.map(bytes), &[time]].concat()
        });
        table(f, &["First asking", "bytes, less idle", "payload", "most to one node", "ms"], rows)
    }

    fn traffic(&self, f: &mut Formatter<'_>) -> fmt::Result {
        const PURPOSES: [&str; 6] = ["ledger", "feed", "copy", "repair", "query", "upkeep"];
        let rows = self.phases.iter().map(|measured| {
            let usage = &measured.usage;
            let headers = usage.bytes_per_s - usage.kernel_payload_bytes_per_s;
            let parts = PURPOSES.map(|p| usage.payload_bytes_per_s.get(p).copied().unwrap_or(0.0));
            let figures = [usage.bytes_per_s, usage.cross_site_bytes_per_s, headers];
            let mut row = vec![name(measured)];
            row.extend(figures.into_iter().chain(parts).map(bytes));
            row.push(format!("{:.1}%", usage.nodes_over_kernel() * 100.0));
            row
        });
        let heads = ["Bytes a second", "all", "cross-site", "TCP/IP"];
        table(f, &[&heads[..], &PURPOSES, &["nodes/kernel"]].concat(), rows)?;
        match self.phases.last().map(|measured| measured.usage.mtu) {
            Some(Some(mtu)) => {
                writeln!(f, " Counted by this machine's kernel, at an MTU of {mtu}.")
            }
            Some(None) => writeln!(f, " Counted by the nodes' kernels, at their network's MTU."),
            None => Ok(()),
        }
    }

    fn nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.phases.iter().map(|measured| {
            let usage = &measured.usage;
            let most = |spread: &Spread| format!("{} ({})", bytes(spread.max), spread.busiest);
            vec![
                name(measured),
                format!("{:.0}", measured.readings_per_s),
                format!("{:.1}", measured.queries_per_s),
                format!("{:.2}", usage.cores.total),
                format!("{:.2} ({})", usage.cores.max, usage.cores.busiest),
                most(&usage.sent_bytes_per_s),
                most(&usage.received_payload_bytes_per_s),
                bytes(usage.memory_bytes.mean),
                most(&usage.memory_bytes),
            ]
        });
        let heads = ["Carried", "readings/s", "queries/s", "cores", "most cores", "most sent/s"];
        table(f, &[&heads[..], &["most received/s", "memory", "most memory"]].concat(), rows)
    }

    fn reading_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.phases.iter().filter_map(|measured| {
            let cost = measured.a_reading.as_ref()?;
            let over_floor = cost.floor_bytes.map(|floor| cost.bytes / floor);
            let [all, copy, cpu] = [cost.bytes, cost.copy_bytes, cost.cpu_us].map(Some);
            let figures = [all, cost.floor_bytes, over_floor, copy, cost.entropy_bytes, cpu];
            let figures = figures.map(|it| it.map_or("unknown".into(), |it| format!("{it:.2}")));
            Some([&[name(measured)][..], &figures].concat())
        });
        let heads =
            ["For a reading", "all bytes", "floor", "all/floor", "one copy", "entropy", "CPU µs"];
        table(f, &heads, rows)
    }

    fn latency(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let fixed = self.phases.iter().filter(|measured| measured.clients.is_none());
        let rows = fixed.chain(self.best_steps()).flat_map(|measured| {
            measured.latency.0.iter().map(move |(request, latency)| {
                let counts = [latency.due, latency.failed, latency.retried].map(|n| n.to_string());
                let times = [latency.p50_ms, latency.p99_ms, latency.max_ms].map(millis);
                [&[name(measured), request.to_string()][..], &counts, &times].concat()
            })
        });
        table(f, &["Latency", "", "due", "failed", "retried", "p50 ms", "p99 ms", "max ms"], rows)
    }

    fn outages(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.outages.iter().map(|outage| {
            let all = || outage.elsewhere.0.values();
            vec![
                outage.name.into(),
                outage.victims.to_string(),
                all().map(|it| it.due).sum::<usize>().to_string(),
                all().map(|it| it.failed).sum::<usize>().to_string(),
                millis(outage.longest_wait_ms),
                outage.within_limits_after_s.map_or("never".into(), |it| it.to_string()),
            ]
        });
        let heads =
            ["Outage", "nodes", "requests elsewhere", "failed", "max ms", "limits hold after, s"];
        table(f, &heads, rows)
    }

    fn answers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.check.kinds.iter().map(|(kind, Checked { answers, tally })| {
            let counts = [answers, &tally.recomputed, &tally.wrong].map(ToString::to_string);
            let estimates =
                [tally.distincts, tally.quantiles].map(|estimates| match estimates.values {
                    0 => "-".into(),
                    all => {
                        let worst = estimates.worst_error * 100.0;
                        format!("{} of {all}, worst {worst:.2}%", estimates.out_of_bound)
                    }
                });
            [&[format!("{kind:?}")][..], &counts, &estimates].concat()
        });
        let heads =
            ["Answers", "all", "recomputed", "wrong", "distincts missed", "quantiles missed"];
        table(f, &heads, rows)
    }

    /// What each phase adds to the one before it, for each reading or query that it adds.
    fn unit_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [Some(idle), Some(rollup), Some(all)] =
            [Phase::Idle, Phase::Rollup, Phase::Everything].map(|phase| self.last(phase))
        else {
            return Ok(());
        };
        // Work on requests that were never answered would be charged to those that were.
        if all.latency.0.values().any(|latency| latency.failed > 0) {
            return Ok(());
        }
        let reading = (rollup.usage.bytes_per_s - idle.usage.bytes_per_s) / rollup.readings_per_s;
        let query = (all.usage.bytes_per_s - rollup.usage.bytes_per_s) / all.queries_per_s;
        writeln!(f, "A reading moves {reading:.1} B, and a query {}.", bytes(query))
    }

    /// What the lookups add to the other load.
    fn lookup_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let phases = self.last(Phase::Dashboards).zip(self.last(Phase::Everything));
        let Some((without, with)) = phases.filter(|_| self.size.lookups_per_s > 0.0) else {
            return Ok(());
        };
        let per_s = with.queries_per_s - without.queries_per_s;
        let each = bytes((with.usage.bytes_per_s - without.usage.bytes_per_s) / per_s);
        let cpu_ms = (with.usage.cores.total - without.usage.cores.total) / per_s * 1e3;
        writeln!(f, "A lookup moves {each}, and takes {cpu_ms:.2} ms of CPU.")
    }

    fn peaks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.best_steps().try_for_each(|best| {
            let unit = if best.phase == Phase::PeakIngest { "readings" } else { "queries" };
            let limits = if best.latency.shortfalls().is_empty() { "within" } else { "outside" };
            let (per_s, all) = (best.peak_per_s(), best.usage.bytes_per_s);
            let each = bytes(all / per_s);
            let cpu_us = best.usage.cores.total / per_s * 1e6;
            let cost = format!("{each} and {cpu_us:.1} µs of the nodes' CPU each");
            writeln!(f, "{}: {per_s:.0} {unit}/s at {cost}, {limits} the limits.", name(best))
        })
    }

    /// Of each peak phase, the fastest step that kept the limits, or the fastest if none did.
    fn best_steps(&self) -> impl Iterator<Item = &Measured> {
        let merit =
            |step: &&Measured| (step.latency.shortfalls().is_empty(), step.peak_per_s() as u64);
        let phases = self.phases.chunk_by(|a, b| a.phase == b.phase);
        phases
            .filter_map(move |steps| steps.iter().filter(|s| s.clients.is_some()).max_by_key(merit))
    }
}

/// Nothing if there are no rows.
pub fn table(
    f: &mut Formatter<'_>,
    heads: &[&str],
    rows: impl Iterator<Item = Vec<String>>,
) -> fmt::Result {
    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(heads).add_rows(rows);
    table.set_style(comfy_table::TableComponent::HeaderLines, '─');
    table.column_iter_mut().skip(1).for_each(|c| c.set_cell_alignment(CellAlignment::Right));
    if table.is_empty() { Ok(()) } else { writeln!(f, "\n{}", table.trim_fmt()) }
}

fn name(measured: &Measured) -> String {
    let clients = measured.clients.map(|clients| format!(", {clients} clients"));
    measured.phase.name() + &clients.unwrap_or_default()
}

fn bytes(count: f64) -> String {
    match count {
        ..1e3 => format!("{count:.0} B"),
        ..1e6 => format!("{:.1} KB", count / 1e3),
        _ => format!("{:.2} MB", count / 1e6),
    }
}

fn millis(time_ms: f64) -> String {
    format!("{time_ms:.1}")
}
