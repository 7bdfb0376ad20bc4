//! `/metrics`. Apart from the requests' own times, all is read when the page is asked for.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use axum::{
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
};
use nix::{
    sys::{
        resource::{UsageWho, getrusage},
        time::TimeValLike,
    },
    unistd::{SysconfVar, sysconf},
};
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tallyfold_net::{Net, Traffic};
use tallyfold_node::Node;
use tallyfold_sandbox::Totals;

use super::Shared;

type Labels = Vec<(&'static str, String)>;

pub struct Metrics {
    net: Net,
    request_seconds: Family<Labels, Histogram>,
}

impl Metrics {
    pub fn new(net: Net) -> Self {
        let buckets: fn() -> Histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Self { net, request_seconds: Family::new_with_constructor(buckets) }
    }

    pub fn observe(&self, route: &str, status: StatusCode, time: Duration) {
        let labels = vec![("route", route.to_owned()), ("status", status.as_str().to_owned())];
        self.request_seconds.get_or_create(&labels).observe(time.as_secs_f64());
    }
}

pub async fn page(State(app): Shared) -> impl IntoResponse {
    let mut registry = Registry::default();
    process(&mut registry);
    let ours = registry.sub_registry_with_prefix("tallyfold");
    node(ours, &app.node);
    sandboxes(ours, app.sandboxes.totals());
    traffic(ours, &app.metrics.net.traffic());
    let help = "Time from a request's headers to its response's";
    ours.register("http_request_seconds", help, app.metrics.request_seconds.clone());
    exposition(&registry)
}

/// The reply to a scraper.
pub fn exposition(registry: &Registry) -> impl IntoResponse + use<> {
    let mut page = String::new();
    prometheus_client::encoding::text::encode(&mut page, registry).expect("a String takes all");
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], classic(&page))
}

/// The library writes OpenMetrics. The older format, which every scraper reads, differs only in
/// that a counter is declared under its full name.
fn classic(page: &str) -> String {
    let counters =
        page.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(page.replace("# EOF\n", ""), |page, name| {
        page.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

fn node(registry: &mut Registry, node: &Node) {
    let (info, me) = (Family::<Labels, Gauge>::default(), node.me());
    let region = ("region", node.region().to_owned());
    info.get_or_create(&vec![("id", me.id.to_string()), ("site", me.site.clone()), region]).set(1);
    registry.register("node_info", "Who this node is", info);
    if let Ok(counts) = node.intake().map(|intake| intake.routing_counts()) {
        for (name, help, count) in [
            ("keys_look_ups", "Requests for the owners of keys", &counts.look_ups),
            ("keys_looked_up", "Keys in those requests", &counts.looked_up_keys),
            ("keys_further_parts", "Parts of batches beyond their first", &counts.further_parts),
            ("keys_misrouted", "Commits refused as keys had moved", &counts.misrouted_commits),
        ] {
            registry.register(name, help, ConstCounter::new(count.load(Relaxed)));
        }
    }
    if let Ok(ledger) = node.ledger() {
        let applied = ConstGauge::new(ledger.applied().0 as i64);
        registry.register("ledger_snapshot", "The newest snapshot that this node knows", applied);
        let horizon = ConstGauge::new(ledger.horizon().0 as i64);
        registry.register("ledger_sealed_snapshot", "The newest snapshot that is sealed", horizon);
        let open = ConstGauge::new(ledger.open_batches() as i64);
        registry.register("ledger_open_batches", "Batches that are in no epoch yet", open);
        let locks = ConstGauge::new(ledger.held_locks() as i64);
        registry.register("ledger_locks", "Locks that committing transactions hold", locks);
        let leads = ConstGauge::new(i64::from(ledger.leader() == Some(me.id)));
        registry.register("ledger_leader", "Whether this node leads the ledger", leads);
        let elections = ConstCounter::new(ledger.elections());
        registry.register("ledger_elections", "Elections that the cluster has held", elections);
        let caught_up = ConstGauge::new(i64::from(ledger.is_caught_up()));
        registry.register(
            "ledger_caught_up",
            "Whether it has recovered and hears from a leader",
            caught_up,
        );
        let lags = Family::<Labels, Gauge>::default();
        for (replica, entries) in ledger.lags() {
            lags.get_or_create(&vec![("replica", replica.to_string())]).set(entries as i64);
        }
        registry.register(
            "ledger_lag_entries",
            "On the leader: entries that a replica lacks",
            lags,
        );
    }
    if let Ok(store) = node.store() {
        let shards: Vec<_> = store.shards().into_iter().filter_map(|it| store.status(it)).collect();
        let mut gauge =
            |name, help, total: u64| registry.register(name, help, ConstGauge::new(total as i64));
        gauge(
            "store_batches",
            "Batches that it should hold",
            shards.iter().map(|it| it.batches).sum(),
        );
        gauge(
            "store_disk_bytes",
            "Size of its copies",
            shards.iter().map(|it| it.disk_bytes).sum(),
        );
        gauge("store_segments", "Its segment files", shards.iter().map(|it| it.segments).sum());
        let (flushed, rewritten) = store.written_bytes();
        gauge("store_flushed_bytes", "Segments written from the log since it started", flushed);
        gauge("store_rewritten_bytes", "Segments written from others since it started", rewritten);
        let lacking = shards.iter().map(|shard| shard.lacking).sum();
        gauge("repair_backlog_batches", "Batches that it has yet to fetch", lacking);
    }
}

fn sandboxes(registry: &mut Registry, totals: Totals) {
    let processes = ConstGauge::new(totals.processes as i64);
    registry.register("sandboxes", "Child processes for queries", processes);
    let memory = ConstGauge::new(totals.memory_bytes as i64);
    registry.register("sandbox_memory_bytes", "Memory that they hold", memory);
    let cpu = ConstCounter::new(totals.cpu_time.as_secs_f64());
    registry.register("sandbox_cpu_seconds", "CPU time that they have used", cpu);
    let ended = ConstCounter::new(totals.out_of_memory);
    registry.register("queries_out_of_memory", "Queries ended because memory ran out", ended);
}

fn traffic(registry: &mut Registry, traffic: &Traffic) {
    let mut counters = |name, help| {
        let family = Family::<Labels, Counter<u64, AtomicU64>>::default();
        registry.register(name, help, family.clone());
        move |labels: Labels, count| family.get_or_create(&labels).inc_by(count)
    };
    let sent = counters("peer_sent_bytes", "Payload sent to other nodes, by the receiver's site");
    for ((purpose, site), &bytes) in &traffic.sent_bytes {
        sent(vec![("purpose", purpose.name().into()), ("site", site.to_string())], bytes);
    }
    let sent = counters("peer_kernel_sent_bytes", "Payload sent, as the kernel counts it");
    let segments = counters("peer_kernel_sent_segments", "TCP segments sent, bare ACKs included");
    let received = counters("peer_kernel_received_bytes", "Payload received, by the sender's site");
    for (site, counts) in &traffic.kernel {
        let labels = || vec![("site", site.to_string())];
        sent(labels(), counts.sent_bytes);
        segments(labels(), counts.sent_segments);
        received(labels(), counts.received_bytes);
    }
}

fn process(registry: &mut Registry) {
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        let seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        registry.register("process_cpu_seconds", "CPU time used", ConstCounter::new(seconds));
    }
    if let Some(bytes) = resident_bytes() {
        registry.register("process_resident_memory_bytes", "Memory held", ConstGauge::new(bytes));
    }
}

fn resident_bytes() -> Option<i64> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<i64>().ok()? * sysconf(SysconfVar::PAGE_SIZE).ok()??)
}
