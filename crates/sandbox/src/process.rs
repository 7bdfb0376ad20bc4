//! A sandbox's process, as its node sees it.
//!
//! A task of its own starts the process, answers its allocator, kills it and reaps it.

use std::{
    ffi::OsString,
    io,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream as StdStream, process::ExitStatusExt},
    },
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tallyfold_host::Work;
use tallyfold_model::{Code, Error, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    process::{Child, Command},
    sync::{SetOnce, watch},
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    allocator::FIRST_GRANT_BYTES,
    budget::{Account, Budget, MODEST_BYTES, Reservation, State},
    os,
};

/// What a sandbox takes besides its heap: stacks, page tables and the program's writable data.
const OVERHEAD_BYTES: usize = 4 << 20;
/// The node needs no reservation to use so little for a reply.
const UNRESERVED_BYTES: usize = 1 << 20;
/// How often the kernel is asked about a process that is at work.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Work leaves its slot in the pool after so long on a core. Time on the clock is no measure of it:
/// on an overloaded machine every call would leave its slot, and start yet another process.
const CPU_TIME_IN_SLOT: Duration = Duration::from_millis(30);
/// A call leaves its slot after so long in any case, since its process may be stopped or starved.
const LONGEST_IN_SLOT: Duration = Duration::from_secs(1);
/// Work that has kept a core for so long goes on at a low priority.
const LONG_CPU_TIME: Duration = Duration::from_millis(100);
/// An idle sandbox ends after one or two of these, so that an idle worker has none.
const IDLE_TIME: Duration = Duration::from_secs(15);
/// A failure to start is forgotten after so long, since there may be no further start to clear it.
const FAILURE_LASTS: Duration = Duration::from_secs(15);
const REMOVAL_PAUSE: Duration = Duration::from_secs(1);

/// How a node starts and limits its sandboxes.
pub struct Config {
    /// The program, which calls [`crate::serve`] and allocates through [`crate::Metered`].
    pub program: PathBuf,
    /// Its arguments. One more follows: a folder for its files, which is removed when it ends.
    pub arguments: Vec<OsString>,
    /// Where those folders go.
    pub scratch_dir: PathBuf,
    /// The limit for the node and its sandboxes together.
    pub memory_bytes: usize,
    /// How many quick calls may run at once.
    pub slots: usize,
    /// Whether one sandbox stays when it is idle, so that the next call need not wait for a start.
    pub keeps_one: bool,
    /// Returns the free pages of the node's allocator to the system. It is tried before a kill.
    pub trim: fn(),
}

/// What a sandbox has used since it was leased. It is zero where there is no process to measure.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// By how much it has grown.
    pub grown_bytes: usize,
    /// Its time on a core, apart from the first few milliseconds.
    pub cpu_time: Duration,
}

/// When and why the last process could not be started, unless one has been since.
#[derive(Clone, Default)]
pub(crate) struct Starts(Arc<Mutex<Option<(Instant, Error)>>>);

impl Starts {
    pub(crate) fn failure(&self) -> Option<Error> {
        let last = self.0.lock().clone();
        last.filter(|(at, _)| at.elapsed() < FAILURE_LASTS).map(|(_, error)| error)
    }

    fn note_failure(&self, cause: io::Error) -> Error {
        if self.failure().is_none() {
            tracing::error!(error = %cause, "this node cannot start processes for queries");
        }
        let why = format!("cannot start a process for the query: {cause}");
        self.0.lock().insert((Instant::now(), Error::new(Code::Overloaded, why))).1.clone()
    }

    fn note_success(&self) {
        *self.0.lock() = None;
    }
}

/// What a process shares with its task.
struct Shared {
    account: Account,
    /// For its files. The folders of the others lie beside it.
    folder: PathBuf,
    /// Set if the process ends by itself, cannot start, or has too many files.
    failure: SetOnce<Error>,
}

/// The process is killed when this is dropped.
pub(crate) struct Process {
    socket: BufReader<UnixStream>,
    pub(crate) meter: Meter,
}

/// Keeps track of what a process uses.
pub(crate) struct Meter {
    shared: Arc<Shared>,
    /// Tells the task that the process has been leased.
    leases: watch::Sender<()>,
    bytes_at_lease: usize,
    next_sample: Instant,
    first_cpu_reading: Option<Duration>,
    cpu_time: Duration,
    /// The latest look at its files.
    weighing: Option<JoinHandle<()>>,
}

impl Shared {
    /// Ends a process that has files if those of all sandboxes take more of the disk than they leave free.
    /// The rest is for batches and for the ledger.
    fn limit_files(&self) {
        let Some(all) = self.folder.parent().filter(|_| os::bytes_in(&self.folder) > 0) else {
            return;
        };
        if os::free_bytes(all).is_some_and(|free_bytes| os::bytes_in(all) > free_bytes) {
            let why =
                "queries may spill into half of the node's free disk, and this one needs more";
            self.failure.set(Error::new(Code::TooLarge, why)).ok();
            self.account.kill.cancel();
        }
    }
}

impl Process {
    /// Must be called within the node's runtime. Requests may be sent at once.
    pub(crate) fn start(
        config: Arc<Config>,
        budget: &Arc<Budget>,
        starts: Starts,
        stays: bool,
    ) -> Result<Self> {
        let (socket, child_end) = socket_pair().map_err(|error| starts.note_failure(error))?;
        let account = budget.open();
        let folder = config.scratch_dir.join(account.number.to_string());
        let shared = Arc::new(Shared { account, folder, failure: SetOnce::new() });
        let (leases, leased) = watch::channel(());
        tokio::spawn(supervise(
            config,
            shared.clone(),
            starts,
            child_end,
            (!stays).then_some(leased),
        ));
        let meter = Meter {
            shared,
            leases,
            bytes_at_lease: OVERHEAD_BYTES + FIRST_GRANT_BYTES,
            next_sample: Instant::now() + SAMPLE_INTERVAL,
            first_cpu_reading: None,
            cpu_time: Duration::ZERO,
            weighing: None,
        };
        Ok(Self { socket: BufReader::new(socket), meter })
    }

    /// Sends a request and reads its reply, and calls `detach` if that takes long.
    pub(crate) async fn call(
        &mut self,
        request: Bytes,
        copies: usize,
        detach: impl FnOnce(),
    ) -> Result<Bytes> {
        let shared = self.meter.shared.clone();
        let _bill = Work::current().map(|work| Bill::open(work, &shared.account));
        let exchange = async {
            match exchange(&mut self.socket, &shared.account, request, copies).await {
                Ok(reply) => reply,
                // The process is ending, and its task is about to learn why.
                Err(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            reply = exchange => reply,
            () = shared.account.kill.cancelled() => {
                Err(shared.failure.get().cloned().unwrap_or_else(|| shared.account.out_of_memory()))
            }
            () = self.meter.watch(detach) => unreachable!("it watches for ever"),
        }
    }
}

/// Charges a request for a process's CPU time until this is dropped, so also for a call that is cut short.
struct Bill<'a> {
    work: Work,
    account: &'a Account,
    before: Duration,
}

impl<'a> Bill<'a> {
    fn open(work: Work, account: &'a Account) -> Self {
        Self { work, account, before: account.pid().and_then(os::cpu_time).unwrap_or_default() }
    }
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        let after = self.account.pid().and_then(os::cpu_time).unwrap_or_default();
        self.work.charge(after.saturating_sub(self.before));
    }
}

async fn exchange(
    socket: &mut BufReader<UnixStream>,
    account: &Account,
    request: Bytes,
    copies: usize,
) -> io::Result<Result<Bytes>> {
    let length = (request.len() as u64).to_be_bytes();
    socket.write_all_buf(&mut Buf::chain(&length[..], request)).await?;
    let length = socket.read_u64().await? as usize;
    let reservation = match length.saturating_mul(copies) {
        ..=UNRESERVED_BYTES => None,
        bytes => match account.reserve(bytes).await {
            Ok(reservation) => Some(reservation),
            Err(error) => return Ok(Err(error)),
        },
    };
    let mut body = vec![0; length];
    socket.read_exact(&mut body).await?;
    Ok(Ok(Bytes::from_owner(Reply { body, _reservation: reservation })))
}

struct Reply {
    body: Vec<u8>,
    _reservation: Option<Reservation>,
}

impl AsRef<[u8]> for Reply {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Meter {
    /// Begins a new lease. False if the process is dead, or about to be.
    pub(crate) fn lease(&mut self) -> bool {
        self.leases.send_modify(|()| ());
        self.bytes_at_lease = self.shared.account.bytes();
        self.next_sample = Instant::now() + SAMPLE_INTERVAL;
        self.first_cpu_reading = None;
        self.cpu_time = Duration::ZERO;
        self.enter(State::InSlot)
    }

    pub(crate) fn account(&self) -> Account {
        self.shared.account.clone()
    }

    pub(crate) fn enter(&self, state: State) -> bool {
        self.shared.account.enter(state)
    }

    /// Runs beside a call, and never returns.
    async fn watch(&mut self, detach: impl FnOnce()) {
        let began = Instant::now();
        while self.cpu_time < CPU_TIME_IN_SLOT && began.elapsed() < LONGEST_IN_SLOT {
            self.sample().await;
        }
        self.enter(State::Detached);
        detach();
        loop {
            self.sample().await;
        }
    }

    /// Waits until a sample is due, and asks the kernel. Its count of memory includes what the
    /// allocator does not see, such as deep stacks and fragmentation.
    async fn sample(&mut self) {
        sleep_until(self.next_sample).await;
        self.next_sample = Instant::now() + SAMPLE_INTERVAL;
        let Some(pid) = self.shared.account.pid() else { return };
        if let Some(reading) = os::cpu_time(pid) {
            let was_long = self.is_long();
            self.cpu_time = reading.saturating_sub(*self.first_cpu_reading.get_or_insert(reading));
            if self.is_long() && !was_long {
                os::lower_priority(pid);
            }
        }
        if self.cpu_time >= CPU_TIME_IN_SLOT
            && self.weighing.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let shared = self.shared.clone();
            self.weighing = Some(spawn_blocking(move || shared.limit_files()));
        }
        let resident_bytes = os::resident(pid).map_or(0, |it| it.private_bytes);
        // If this fails, the call learns of the kill by itself.
        self.shared.account.grow_to(resident_bytes).await.ok();
    }

    fn is_long(&self) -> bool {
        self.cpu_time >= LONG_CPU_TIME
    }

    /// Whether the process is still small and quick. Ending it is the way to undo either.
    pub(crate) fn is_reusable(&self) -> bool {
        !self.is_long() && self.shared.account.bytes() <= MODEST_BYTES
    }

    pub(crate) fn usage(&self) -> Usage {
        let grown_bytes = self.shared.account.bytes().saturating_sub(self.bytes_at_lease);
        Usage { grown_bytes, cpu_time: self.cpu_time }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.shared.account.kill.cancel();
    }
}

fn socket_pair() -> io::Result<(UnixStream, OwnedFd)> {
    let (ours, theirs) = StdStream::pair()?;
    ours.set_nonblocking(true)?;
    Ok((UnixStream::from_std(ours)?, theirs.into()))
}

/// The whole life of a process. With `leases`, it ends when the process has been idle for a while.
async fn supervise(
    config: Arc<Config>,
    shared: Arc<Shared>,
    starts: Starts,
    requests: OwnedFd,
    leases: Option<watch::Receiver<()>>,
) {
    let account = &shared.account;
    let folder = shared.folder.clone();
    if account.grow_to(OVERHEAD_BYTES + FIRST_GRANT_BYTES).await.is_ok() {
        match spawn(&config, &folder, requests).await {
            Err(error) => drop(shared.failure.set(starts.note_failure(error))),
            Ok((mut child, grants)) => {
                starts.note_success();
                account.started(child.id());
                tokio::select! {
                    biased;
                    () = account.kill.cancelled() => drop(child.kill().await),
                    status = child.wait() => drop(shared.failure.set(failure(status))),
                    () = serve_grants(account, grants) => {}
                    () = account.yield_to_the_node() => {}
                    () = end_when_idle(account, leases) => {}
                }
            }
        }
    }
    account.close();
    tokio::spawn(remove(folder));
}

/// Tries until the folder is gone, since it may have rows that are later erased.
async fn remove(folder: PathBuf) {
    loop {
        let folder = folder.clone();
        match spawn_blocking(|| std::fs::remove_dir_all(folder)).await {
            Ok(Err(error)) if error.kind() != io::ErrorKind::NotFound => sleep(REMOVAL_PAUSE).await,
            _ => return,
        }
    }
}

async fn spawn(
    config: &Config,
    folder: &Path,
    requests: OwnedFd,
) -> io::Result<(Child, UnixStream)> {
    let (grants, child_end) = socket_pair()?;
    let mut command = Command::new(&config.program);
    command.args(&config.arguments).arg(folder).stdin(requests).stdout(child_end);
    // Ctrl-C is for the node, which lets the queries in hand finish.
    command.process_group(0).kill_on_drop(true);
    command.arg0(std::env::args_os().next().unwrap_or_default());
    Ok((spawn_blocking(move || command.spawn()).await??, grants))
}

/// Never returns.
async fn serve_grants(account: &Account, mut socket: UnixStream) {
    while let Ok(heap_bytes) = socket.read_u64().await
        && account.grow_to((heap_bytes as usize).saturating_add(OVERHEAD_BYTES)).await.is_ok()
        && socket.write_u64(heap_bytes).await.is_ok()
    {}
    std::future::pending().await
}

/// Never returns.
async fn end_when_idle(account: &Account, leases: Option<watch::Receiver<()>>) {
    let Some(mut leases) = leases else { return std::future::pending().await };
    loop {
        leases.mark_unchanged();
        sleep(IDLE_TIME).await;
        if !leases.has_changed().unwrap_or(false) {
            account.kill_if_idle();
        }
    }
}

/// Why a process has ended that the node did not kill.
fn failure(status: io::Result<ExitStatus>) -> Error {
    match status.ok().and_then(|status| status.signal()) {
        // Rust aborts when a stack overflows.
        Some(libc::SIGABRT | libc::SIGSEGV) => {
            Error::new(Code::TooLarge, "the statement is nested too deeply")
        }
        Some(_) => Error::unavailable("the query's process was killed from outside"),
        None => Error::met_a_bug(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::NodeMemory;

    #[tokio::test(start_paused = true)]
    async fn a_pool_says_for_a_while_why_it_cannot_start_a_process() {
        let pool = crate::Pool::of_processes(Config {
            program: "/no/such/program".into(),
            arguments: Vec::new(),
            scratch_dir: "/no/such/folder".into(),
            memory_bytes: 1 << 30,
            slots: 1,
            keeps_one: false,
            trim: || (),
        });
        assert_eq!(pool.why_stuck(), None);
        let refusal = pool.lease(None).await.unwrap().call(Bytes::new(), 1).await.unwrap_err();
        assert_eq!(pool.why_stuck(), Some(refusal));
        sleep(FAILURE_LASTS).await;
        assert_eq!(pool.why_stuck(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_folder_that_cannot_be_removed_is_tried_again() {
        let folder = std::env::temp_dir().join(format!("tallyfold-stuck-{}", std::process::id()));
        // A file in its place makes the removal fail.
        std::fs::write(&folder, "").unwrap();
        let removal = tokio::spawn(remove(folder.clone()));
        sleep(REMOVAL_PAUSE * 5 / 2).await;
        std::fs::remove_file(&folder).unwrap();
        std::fs::create_dir_all(folder.join("runs")).unwrap();
        removal.await.unwrap();
        assert!(!folder.exists());
    }

    #[test]
    fn a_process_is_ended_if_the_files_of_all_take_more_than_is_free() {
        let scratch_dir =
            std::env::temp_dir().join(format!("tallyfold-spills-{}", std::process::id()));
        let budget = Budget::new(
            1 << 30,
            NodeMemory { resident_bytes: Box::new(|| 0), trim: Box::new(|| ()) },
        );
        // The files have holes, and so take no space.
        let with_file = |name: &str, bytes: u64| {
            let folder = scratch_dir.join(name);
            std::fs::create_dir_all(&folder).unwrap();
            std::fs::File::create(folder.join("run")).unwrap().set_len(bytes).unwrap();
            Shared { account: budget.open(), folder, failure: SetOnce::new() }
        };
        let is_ended = |shared: &Shared| {
            shared.limit_files();
            shared.account.kill.is_cancelled()
        };
        let (without, small) = (with_file("1", 0), with_file("2", 1));
        let at_first = is_ended(&small);
        with_file("3", os::free_bytes(&scratch_dir).unwrap() / 2 * 3);
        let ends = [at_first, is_ended(&without), is_ended(&small)];
        std::fs::remove_dir_all(scratch_dir).unwrap();
        assert_eq!(ends, [false, false, true]);
    }
}
