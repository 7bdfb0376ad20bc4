//! The phase `outages`: nodes fail in four ways, one after another, while the whole load goes on.
//!
//! The first three may fail no request that was sent to another node, nor hold one up for long. After each
//! return, the limits on latency must soon hold again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use serde::Serialize;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

use super::latency::{Latencies, Request, Timing};
use super::load::{Driver, Pace, Source};
use super::query::Kind;
use crate::cluster::{LocalCluster, Node};

const LONGEST_WAIT_MS: f64 = 2000.0;
/// The limits must hold for a window that begins at most so long after a return.
const RECOVERY: Duration = Duration::from_secs(30);
const WINDOW: Duration = Duration::from_secs(10);
/// The requests of this long before a fault may still be under way.
const LEAD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Leader,
    Gateway,
    Site,
    Workers,
}

impl Fault {
    const ALL: [Self; 4] = [Self::Leader, Self::Gateway, Self::Site, Self::Workers];

    fn name(self) -> &'static str {
        match self {
            Self::Leader => "the leader killed",
            Self::Gateway => "a gateway frozen",
            Self::Site => "the leader's site killed",
            Self::Workers => "all workers restarted",
        }
    }

    /// A longer freeze would fill the load's places with requests to the frozen node.
    fn lasts(self) -> Duration {
        Duration::from_secs(match self {
            Self::Leader | Self::Site => 8,
            Self::Gateway => 4,
            Self::Workers => 1,
        })
    }

    fn victims(self, mut nodes: Vec<Node>, leader: &str) -> Vec<Node> {
        let site = nodes.iter().find(|it| it.id == leader).map(|it| it.site.clone());
        nodes.retain(|node| match self {
            Self::Leader => node.id == leader,
            Self::Gateway => node.is("gateway") && node.id != leader,
            Self::Site => Some(&node.site) == site.as_ref(),
            Self::Workers => !node.is("gateway"),
        });
        nodes.truncate(if self == Self::Gateway { 1 } else { usize::MAX });
        nodes
    }
}

/// One fault as it happened.
struct Strike {
    fault: Fault,
    /// Those of the victims.
    ports: BTreeSet<u16>,
    /// It ends when they begin to be started or woken.
    during: Range<Instant>,
}

/// What the clients saw of one fault.
#[derive(Debug, Serialize)]
pub struct Outage {
    pub name: &'static str,
    pub victims: usize,
    /// The requests that went to other nodes first, from the fault until its recovery was due.
    pub elsewhere: Latencies,
    /// Of those, apart from ad hoc queries, which may take that long in any case.
    pub longest_wait_ms: f64,
    /// When the first window began in which all requests kept their limits, if that was in time.
    pub within_limits_after_s: Option<u64>,
    pub misses: Vec<String>,
}

pub async fn run(
    cluster: &LocalCluster,
    driver: &Arc<Driver>,
    streams: &[(Source, Pace)],
    warm_up: Duration,
) -> Result<Vec<Outage>> {
    const UNTIL_STOPPED: Duration = Duration::from_secs(86_400);
    let period = Instant::now()..Instant::now() + warm_up + UNTIL_STOPPED;
    let run = |&(source, pace): &(_, _)| driver.clone().run(source, pace, period.clone());
    let (running, mut strikes) = (JoinSet::from_iter(streams.iter().map(run)), Vec::new());
    sleep(warm_up).await;
    for fault in Fault::ALL {
        eprintln!("{}", fault.name());
        let strike = strike(cluster, driver, fault).await.context(fault.name())?;
        sleep_until(strike.during.end + RECOVERY + WINDOW + LEAD).await;
        strikes.push(strike);
    }
    driver.is_stopping.store(true, Relaxed);
    let timings = Vec::from_iter(running.join_all().await.into_iter().flatten());
    driver.is_stopping.store(false, Relaxed);
    Ok(strikes.iter().map(|strike| strike.judge(&timings)).collect())
}

async fn strike(cluster: &LocalCluster, driver: &Driver, fault: Fault) -> Result<Strike> {
    let leader = driver.feed.gateways().any().status().await?.ledger_leader;
    let victims = fault.victims(cluster.nodes()?, &leader.context("nobody leads the ledger")?);
    let signal = |signal| victims.iter().try_for_each(|node| node.signal(signal));
    let began = Instant::now();
    signal(if fault == Fault::Gateway { SIGSTOP } else { SIGKILL })?;
    // A frozen node would not hear the request to stop, so it is woken even if the run is interrupted.
    let thaw = Thaw(if fault == Fault::Gateway { &victims } else { &[] });
    sleep(fault.lasts()).await;
    let during = began..Instant::now();
    drop(thaw);
    if fault != Fault::Gateway {
        block_in_place(|| cluster.up())?;
    }
    Ok(Strike { fault, ports: victims.iter().map(|node| node.http.port()).collect(), during })
}

struct Thaw<'a>(&'a [Node]);

impl Drop for Thaw<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|node| drop(node.signal(SIGCONT)));
    }
}

impl Strike {
    fn judge(&self, timings: &[Timing]) -> Outage {
        let Range { start, end } = self.during;
        let due_in =
            |period: Range<Instant>| timings.iter().filter(move |it| period.contains(&it.due));
        let is_elsewhere = |it: &&Timing| it.first_port.is_none_or(|it| !self.ports.contains(&it));
        let elsewhere = Latencies::of(due_in(start - LEAD..end + RECOVERY).filter(is_elsewhere));
        let prompt =
            elsewhere.0.iter().filter(|(request, _)| **request != Request::Query(Kind::Q5));
        let longest_wait_ms = prompt.map(|(_, latency)| latency.max_ms).fold(0.0, f64::max);
        let shortfalls_after = |seconds| {
            let from = end + Duration::from_secs(seconds);
            Latencies::of(due_in(from..from + WINDOW)).shortfalls()
        };
        let within_limits_after_s =
            (0..=RECOVERY.as_secs()).find(|&it| shortfalls_after(it).is_empty());

        let mut misses = Vec::new();
        if self.fault != Fault::Workers {
            let failures = elsewhere.0.values().filter_map(|it| it.first_failure.as_ref());
            misses.extend(failures.map(|first| format!("a request elsewhere failed: {first}")));
            let is_held = longest_wait_ms > LONGEST_WAIT_MS;
            misses.extend(
                is_held.then(|| format!("a request elsewhere took {longest_wait_ms:.0} ms")),
            );
        }
        if within_limits_after_s.is_none() {
            let shortfalls = shortfalls_after(RECOVERY.as_secs()).into_iter();
            misses.extend(shortfalls.map(|it| format!("{RECOVERY:?} after the return, {it}")));
        }
        let name = self.fault.name();
        let misses = misses.into_iter().map(|miss| format!("{name}: {miss}")).collect();
        Outage {
            name,
            victims: self.ports.len(),
            elsewhere,
            longest_wait_ms,
            within_limits_after_s,
            misses,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_counts_only_at_another_node_and_a_slow_recovery_anywhere() {
        let (start, s) = (Instant::now() + LEAD, Duration::from_secs);
        let strike =
            Strike { fault: Fault::Leader, ports: [1].into(), during: start..start + s(8) };
        let judge = |slow_until: u64, slow_port| {
            let timing = |(second, port)| {
                let (due, is_slow) = (start + s(second), second < slow_until && port == slow_port);
                let ended = due + s(if is_slow { 3 } else { 0 });
                let (request, first_port) = (Request::Write, Some(port));
                Timing { request, due, ended, outcome: Ok(1), retries: 0, first_port }
            };
            let all = (0..50).flat_map(|second| [(second, 1), (second, 2)]).map(timing);
            let outage = strike.judge(&Vec::from_iter(all));
            (outage.longest_wait_ms, outage.within_limits_after_s, outage.misses.len())
        };
        assert_eq!(judge(12, 1), (0.0, Some(4), 0));
        assert_eq!(judge(1, 2), (3000.0, Some(0), 1));
        assert_eq!(judge(45, 1), (0.0, None, 1));
    }
}
