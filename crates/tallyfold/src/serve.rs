//! The life of a node's process: take the folder and the ports, serve, and stop.

use std::{
    fs::{File, TryLockError},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{FutureExt, OptionFuture, join};
use tallyfold_host::{Host, LocalMachine, MOST_ASIDE, job, limit_of_a_use};
use tallyfold_ledger::Storage;
use tallyfold_migrate::Migration;
use tallyfold_model::{Member, NodeId, Reason};
use tallyfold_net::Net;
use tallyfold_node::{Config, Front, Node};
use tallyfold_postgres::Door;
use tallyfold_sandbox::Pool;
use tallyfold_sql::Planner;
use tallyfold_store::StoreConfig;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    http, quarantine, sandbox,
    security::{Guard, certs},
    settings::{Args, Role, Settings},
};

const OWNER_FOLDER: &str = "owner";
/// A second owner of every folder that this release has touched. Each release refuses owners that it does
/// not know, so a change of format takes a new name, and goes on accepting this one.
const THIS_RELEASE: &str = "a-release-of-format-5";
/// Threads that may wait for the disk at once. They exist only while there is such work.
const DISK_THREADS: usize = 16;
pub const STACK_BYTES: usize = Planner::STACK_BYTES + (2 << 20);
/// How long the requests in hand may take to finish once the node is told to stop.
const GRACE: Duration = Duration::from_secs(5);
/// How long a retired gateway stays, since it may be the only one that `cluster retire` asks.
const RETIRED_LINGER: Duration = Duration::from_secs(3);
/// How long a replica stays that an accepted loss has outdated, so that the operator and the others hear of it.
const OUTDATED_LINGER: Duration = Duration::from_millis(250);
const UNDELETED_SORTS: &str = "sorts-undeleted";

pub fn run(args: Args) -> Result<()> {
    let settings = args.settings()?;
    if args.check {
        return Ok(());
    }
    crate::log::start(&settings.log, settings.log_format)?;
    tallyfold_host::begin_rests();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(settings.threads)
        .thread_stack_size(STACK_BYTES)
        // Queries and batches may each use all the cores.
        .max_blocking_threads(2 * settings.cores + job::MOST_WAITING + MOST_ASIDE + DISK_THREADS)
        .enable_all()
        .build()?;
    runtime.spawn(crate::memory::give_back());
    runtime.spawn(crate::memory::keep_within(settings.memory_bytes));
    let outcome = runtime.block_on(serve(&settings));
    // All that was acknowledged is durable already, so nothing is worth waiting for.
    std::mem::forget(runtime);
    outcome
}

async fn serve(settings: &Settings) -> Result<()> {
    let told_to_stop = crate::told_to_stop()?;
    let (me, folder) = (settings.member()?, &settings.data_dir);
    let load = |dir: &Path| certs::load(dir).with_context(|| format!("reading {}", dir.display()));
    let (keys, peer_tls) = settings.certs.as_deref().map(load).transpose()?.unzip();
    let machine = LocalMachine::preparing_background(
        folder,
        settings.cores,
        STACK_BYTES,
        crate::memory::use_background_arena,
    );
    let machine = machine.with_context(|| format!("opening {}", folder.display()))?;
    let host =
        Host::new(machine).with_pool(settings.pool_bytes()).with_consensus_thread(STACK_BYTES);
    lock(folder).await?;
    // This comes before the ports open, or a binary that is refused would reset its first clients.
    tallyfold_ledger::check_folder_version(&host)?;
    claim(&host, me.id).with_context(|| format!("cannot use {}", folder.display()))?;
    let spills = delete_sorts(&host).await.inspect_err(|error| {
        tracing::warn!("{error:#}; erasures wait until this node starts without that folder");
    });
    let (peers, clients) =
        (listen(settings, &settings.peer).await?, listen(settings, &settings.http).await?);
    let pg_clients = listen_for_pg(settings, clients.local_addr()?).await?;
    let net = Net::over_tcp(&settings.cluster, &me, peers, peer_tls, host.clone());
    net.before_belonging(tallyfold_node::seed_sketches);

    let sandboxes = sandbox::pool(settings)?;
    let mut config = config(settings, me.clone(), sandboxes.clone());
    for folder in quarantine::carry_out(&host, folder).context("setting data aside")? {
        config.quarantine.push(Host::new(LocalMachine::new(folder, 1, STACK_BYTES)?));
    }
    config.ingest.has_undeleted_spills = spills.is_err();
    config.ingest.url = settings.url(clients.local_addr()?);
    let migration = tallyfold_migrate::Config {
        me: me.clone(),
        seeds: settings.seeds.clone(),
        data_dir: folder.clone(),
        store: config.store.clone(),
        quarantine: config.quarantine.clone(),
    };
    let migration = Migration::prepare(migration, host.clone(), net.clone())?;
    config.ledger.may_open = migration.ledger_may_open();
    config.ledger.has_rows = migration.has_rows();
    config.store_may_open = migration.store_may_open();
    let node = Node::start(config, host.clone(), net.clone()).await?;
    let running = node.clone();
    let store = Box::new(move || running.store().ok().cloned());
    let migrating = migration.clone().run(node.ledger().ok().cloned(), store);
    if let Ok(front) = node.front() {
        front.activity.keep_log_on_disk().await;
        // Not a task of the host, where a panic would stop the node.
        tokio::spawn(front.clone().warm_up());
    }
    if settings.seeds.is_empty() {
        if !node.ledger()?.is_founded() {
            node.ledger()?.init(vec![me.clone()]).await?;
        }
        tracing::warn!("no seeds were given: on its own, this node keeps one copy of the data");
    }
    if settings.insecure {
        tracing::warn!("insecure: whoever can reach this node may read and delete everything");
    }
    let guard = Guard::new(node.clone(), keys);
    let draining = CancellationToken::new();
    let router = http::router(
        settings,
        node.clone(),
        net,
        sandboxes,
        guard.clone(),
        migration.clone(),
        draining.clone(),
    );
    let server =
        http::Server::start(clients, guard.tls(b"http/1.1"), router, settings.memory_bytes);
    if settings.pool_bytes() > settings.memory_bytes || host.memory().is_overdrawn() {
        tracing::warn!(
            "batches or caches are allowed so much that the node may outgrow memory_bytes"
        );
    }
    tracing::info!("{} serves HTTP at {} and peers at {}", me.id, settings.http, settings.peer);
    let closing = CancellationToken::new();
    let mut pg_server = None;
    if let Some(listener) = pg_clients {
        tracing::info!("{} serves PostgreSQL's clients at {}", me.id, listener.local_addr()?);
        let door =
            door(node.front()?.clone(), guard, migration, limit_of_a_use(settings.memory_bytes));
        pg_server = Some(tokio::spawn(tallyfold_postgres::serve(listener, door, closing.clone())));
    }

    tokio::select! {
        () = told_to_stop => tracing::info!("told to stop"),
        () = untethered(settings.tether.clone()) => return Ok(()),
        why = node.refused() => {
            node.outdated().map(|outdated| quarantine::leave_note(&host, outdated)).transpose()?;
            if why.is(Reason::Retired(me.id)) && node.front().is_ok() {
                draining.cancel();
                sleep(RETIRED_LINGER).await;
            } else if node.outdated().is_some() && node.ledger().is_ok() {
                sleep(OUTDATED_LINGER).await;
            }
            return Err(anyhow!(why).context("this node cannot go on"));
        }
        Err(why) = migrating => return Err(anyhow!(why).context("migrating this node's data")),
        () = host.stopped() => bail!("a task has panicked, so the node stops"),
    }
    draining.cancel();
    sleep(Duration::from_millis(settings.drain_ms)).await;
    if let Ok(ledger) = node.ledger() {
        // At worst the others hold an election, as after a crash.
        let _ = tokio::time::timeout(GRACE, ledger.step_down()).await;
    }
    closing.cancel();
    let finishing = join(server.finish(), OptionFuture::from(pg_server));
    if tokio::time::timeout(GRACE, finishing).await.is_err() {
        tracing::warn!("some requests were still running after {GRACE:?}");
    }
    // A disk that hangs must not keep the node from stopping.
    let _ = tokio::time::timeout(GRACE, node.note_clean_stop()).await;
    Ok(())
}

fn config(settings: &Settings, me: Member, sandboxes: Arc<Pool>) -> Config {
    let storage = Storage::Lsm(settings.data_dir.clone());
    let mut config = Config::new(me, settings.seeds.clone(), storage);
    config.ledger.region.clone_from(&settings.region);
    config.ledger.has_moved = settings.has_moved;
    config.ingest.largest_batch_bytes = settings.max_batch_bytes();
    config.ingest.budget_bytes = settings.upload_budget_bytes();
    config.ingest.unpacked_bytes = settings.unpacked_bytes();
    config.ingest.delta_contexts_budget_bytes = settings.memory_bytes / 256 * 5;
    config.ledger.tick = Duration::from_millis(settings.ledger_tick_ms);
    config.ledger.reserved_bytes = Some(tallyfold_ledger::Config::USUAL_RESERVED_BYTES);
    config.ledger.undrop_grace = Duration::from_millis(settings.undrop_grace_ms);
    config.ledger.catalog_bytes = Some(settings.memory_bytes as u64 / 32);
    config.ledger.directory_bytes = settings.memory_bytes as u64 / 32;
    config.ledger.exceptions_bytes = settings.memory_bytes / 16;
    config.ledger.most_log_bytes = settings.memory_bytes as u64 / 32;
    config.ledger.detailed_batches = settings.detailed_batches;
    config.ledger.epoch_batches = settings.epoch_batches.get();
    config.ledger.seal_without_after = Duration::from_millis(settings.replace_after_ms);
    config.ingest.erase_within = Duration::from_millis(settings.erase_within_ms);
    config.ingest.replace_after = Duration::from_millis(settings.replace_after_ms);
    config.ingest.repair_bytes_per_second = settings.repair_bytes_per_second;
    config.store = StoreConfig::within(settings.memory_bytes);
    config.query = settings.query();
    config.long_texts_bytes = config.long_texts_bytes.min(settings.memory_bytes / 32);
    config.planner = Planner::with_sandboxes(sandboxes);
    config
}

/// Keeps other processes out of the data folder until this one ends.
async fn lock(folder: &Path) -> Result<()> {
    let lock = File::open(folder)?;
    match patiently(async || lock.try_lock()).await {
        Err(TryLockError::WouldBlock) => bail!("another node is using {}", folder.display()),
        outcome => outcome.with_context(|| format!("locking {}", folder.display()))?,
    }
    std::mem::forget(lock);
    Ok(())
}

/// Refuses a folder that is another node's. A worker deletes the partitions that are not its own, so
/// with disks or ids mixed up, a cluster would delete all its data. The owner's id is the name of an
/// empty file, where no flipped bit of data can reach it.
///
/// This comes before any other write, since an earlier release would take a folder in the midst of its
/// migration for an empty one.
fn claim(host: &Host, me: NodeId) -> Result<()> {
    let (owners, ours) = (host.list(OWNER_FOLDER)?, [me.to_string(), THIS_RELEASE.to_owned()]);
    if let Some(other) = owners.iter().find(|owner| !ours.contains(owner)) {
        bail!("it holds the data of {other}, and this node is {me}");
    }
    for owner in ours.iter().filter(|owner| !owners.contains(owner)) {
        host.create(&format!("{OWNER_FOLDER}/{owner}"))?;
    }
    Ok(host.sync_folder(OWNER_FOLDER)?)
}

async fn listen(settings: &Settings, address: &str) -> Result<tokio::net::TcpListener> {
    let listener = patiently(async || tallyfold_net::listen(address).await).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    ensure!(
        listener.local_addr()?.ip().is_loopback() || !settings.is_only_for_this_machine(),
        "other machines can reach {address}: give --certs (see `tallyfold certs`), or --insecure"
    );
    Ok(listener)
}

/// A gateway that was given no address does without this door if the usual one is taken.
async fn listen_for_pg(
    settings: &Settings,
    http: SocketAddr,
) -> Result<Option<tokio::net::TcpListener>> {
    if !settings.roles.contains(&Role::Gateway) {
        return Ok(None);
    }
    if let Some(address) = &settings.pg {
        return listen(settings, address).await.map(Some);
    }
    let usual = SocketAddr::new(http.ip(), http.port().wrapping_add(1));
    let listener = listen(settings, &usual.to_string()).await;
    Ok(listener.inspect_err(|why| tracing::warn!("no port for PostgreSQL: {why:#}; see --pg")).ok())
}

fn door(front: Front, guard: Guard, migration: Arc<Migration>, budget_bytes: usize) -> Door {
    let tls = guard.tls(b"postgresql");
    let rights = move |token: Option<String>| {
        let (guard, migrated) = (guard.clone(), migration.check_finished());
        async move { guard.rights(token.as_deref()).await.and_then(|it| migrated.map(|()| it)) }
            .boxed()
    };
    Door { front, budget_bytes, tls, rights: Box::new(rights) }
}

/// No erasure would reach the rows that a killed process has spilled. Its sandboxes may still be at it.
/// What cannot be deleted is moved out of the way of new sorts.
async fn delete_sorts(host: &Host) -> Result<()> {
    let delete = |folder| match host.list(folder)?.is_empty() {
        true => Ok(()),
        false => host.remove(folder),
    };
    if patiently(async || delete(sandbox::SPILL_FOLDER)).await.is_err() {
        let moved = delete(UNDELETED_SORTS)
            .and_then(|()| host.rename(sandbox::SPILL_FOLDER, UNDELETED_SORTS));
        moved.with_context(|| format!("deleting {}", sandbox::SPILL_FOLDER))?;
    }
    let deleted = patiently(async || delete(UNDELETED_SORTS)).await;
    deleted.with_context(|| format!("deleting {UNDELETED_SORTS}"))
}

/// Tries for a moment, since a process that was just killed may not have let go yet.
async fn patiently<T, E>(attempt: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + Duration::from_secs(1);
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(20)).await,
            outcome => return outcome,
        }
    }
}

/// Returns once nobody holds the file's lock. The kernel releases it however its holder dies.
async fn untethered(tether: Option<PathBuf>) {
    let Some(path) = tether else { return std::future::pending().await };
    tokio::task::spawn_blocking(move || File::open(path)?.lock_shared()).await.ok();
    tracing::info!("the process that this node was tethered to has ended");
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sorts_that_cannot_be_deleted_make_way_and_go_at_a_later_start() {
        let machine = MemoryMachine::new(0);
        let host = Host::new(machine.clone());
        host.replace("sorts/1/run", b"rows").unwrap();
        machine.fail_removals(Some("sorts"));
        assert!(delete_sorts(&host).await.is_err());
        assert_eq!(host.list("").unwrap(), [UNDELETED_SORTS]);

        let let_go = async {
            sleep(Duration::from_millis(100)).await;
            machine.fail_removals(None);
        };
        join(delete_sorts(&host), let_go).await.0.unwrap();
        assert!(host.list("").unwrap().is_empty());
    }
}
