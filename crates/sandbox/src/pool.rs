//! A few sandboxes that are kept ready, and their leases.
//!
//! The pool has a fixed number of slots, each with a sandbox or empty. Quick calls queue for the
//! slots. Work that takes long *detaches*: it keeps its sandbox, and the slot gets a new one. So the
//! slots bound the cores that quick work takes, and the memory budget bounds the rest.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::select_all};
use tallyfold_model::{Error, Result};
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::{sleep, timeout},
};

use crate::{
    Config, Reservation, Service, Usage,
    budget::{Budget, NodeMemory, State},
    os,
    process::{Meter, Process, Starts},
};

/// How long a call waits for a busy sandbox before it takes another. It is about what a start costs.
const PATIENCE: Duration = Duration::from_millis(10);
/// How long a sandbox keeps its slot between calls. Most conversations are over by then.
const LINGERING: Duration = Duration::from_millis(50);
const SLOTS_IN_PROCESS: usize = 4;

/// A node's sandboxes.
pub struct Pool {
    slots: Vec<Arc<Mutex<Option<Runner>>>>,
    kind: Kind,
    starts: Starts,
    /// The most that has been reported. A process may be missed at the moment that it is reaped.
    cpu_time: parking_lot::Mutex<Duration>,
}

enum Kind {
    Processes { config: Arc<Config>, budget: Arc<Budget> },
    InProcess(Box<dyn Fn() -> Box<dyn Service> + Send + Sync>),
}

enum Runner {
    Process(Process),
    InProcess(Box<dyn Service>),
}

type SlotGuard = OwnedMutexGuard<Option<Runner>>;

/// Where a sandbox was leased. Its service may still have the state that it had then.
#[derive(Clone, Copy, Debug)]
pub struct Slot(usize);

/// The sole use of one sandbox, until this is dropped.
pub struct Sandbox {
    pool: Arc<Pool>,
    slot: Slot,
    /// `None` once it has detached.
    guard: Arc<parking_lot::Mutex<Option<SlotGuard>>>,
    is_detaching: bool,
    /// `None` during a call, and after one that failed or was dropped.
    runner: Option<Runner>,
}

/// What a node's sandboxes use, for its metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// How many there are.
    pub processes: usize,
    /// Their resident memory, without the pages of the program that they share with the node.
    pub memory_bytes: usize,
    /// With that of all those that have ended.
    pub cpu_time: Duration,
    /// How many queries have been ended because memory ran out.
    pub out_of_memory: u64,
}

impl Pool {
    /// Sandboxes that are child processes. None is started until it is needed.
    pub fn of_processes(config: Config) -> Arc<Self> {
        let limit_bytes = config.memory_bytes;
        // Where the system does not say, the node is taken to use half of its limit.
        let resident_bytes = move || os::own_resident_bytes().unwrap_or(limit_bytes / 2);
        let node =
            NodeMemory { resident_bytes: Box::new(resident_bytes), trim: Box::new(config.trim) };
        let slots = config.slots;
        Self::new(
            slots,
            Kind::Processes { config: config.into(), budget: Budget::new(limit_bytes, node) },
        )
    }

    /// Services that run on their caller's task, with no limits, for simulations and tests.
    pub fn in_process<S: Service>(service: impl Fn() -> S + Send + Sync + 'static) -> Arc<Self> {
        Self::new(SLOTS_IN_PROCESS, Kind::InProcess(Box::new(move || Box::new(service()))))
    }

    fn new(slots: usize, kind: Kind) -> Arc<Self> {
        Arc::new(Self {
            slots: (0..slots).map(|_| Arc::default()).collect(),
            kind,
            starts: Starts::default(),
            cpu_time: Default::default(),
        })
    }

    /// Whether its sandboxes are processes.
    pub fn isolates(&self) -> bool {
        matches!(self.kind, Kind::Processes { .. })
    }

    /// Why it could not start a process just now, if it has started none since.
    pub fn why_stuck(&self) -> Option<Error> {
        self.starts.failure()
    }

    /// Asks the kernel about each process.
    pub fn totals(&self) -> Totals {
        let Kind::Processes { budget, .. } = &self.kind else { return Totals::default() };
        let mut cpu_time = self.cpu_time.lock();
        let reaped = os::cpu_time_of_reaped();
        let pids = budget.pids();
        *cpu_time = (*cpu_time).max(reaped + pids.iter().copied().filter_map(os::cpu_time).sum());
        Totals {
            processes: pids.len(),
            memory_bytes: pids.iter().filter_map(os::resident).map(|it| it.private_bytes).sum(),
            cpu_time: *cpu_time,
            out_of_memory: budget.killed(),
        }
    }

    /// Sets memory aside for work in the node itself, out of the sandboxes' budget if they have one.
    pub async fn reserve(&self, bytes: usize) -> Result<Option<Reservation>> {
        let Kind::Processes { budget, .. } = &self.kind else { return Ok(None) };
        budget.reserve(bytes).await.map(Some)
    }

    /// Leases a sandbox: that of the `preferred` slot, unless it stays busy.
    pub async fn lease(self: &Arc<Self>, preferred: Option<Slot>) -> Result<Sandbox> {
        let (slot, mut guard) = self.take_slot(preferred).await;
        let ready = guard.take().and_then(|mut runner| runner.lease().then_some(runner));
        let runner = match (ready, &self.kind) {
            (Some(runner), _) => runner,
            (None, Kind::InProcess(service)) => Runner::InProcess(service()),
            (None, Kind::Processes { config, budget }) => {
                let stays = config.keeps_one && slot == 0;
                Runner::Process(Process::start(config.clone(), budget, self.starts.clone(), stays)?)
            }
        };
        Ok(Sandbox {
            pool: self.clone(),
            slot: Slot(slot),
            guard: Arc::new(Some(guard).into()),
            is_detaching: false,
            runner: Some(runner),
        })
    }

    /// Takes the first slots before the later ones, so that a light load needs one process.
    async fn take_slot(&self, preferred: Option<Slot>) -> (usize, SlotGuard) {
        if let Some(Slot(slot)) = preferred
            && let Ok(taken) = timeout(PATIENCE, self.wait_for(slot)).await
        {
            return taken;
        }
        let mut busy = Vec::new();
        for (slot, runner) in self.slots.iter().enumerate() {
            match runner.clone().try_lock_owned() {
                Ok(guard) if guard.is_some() => return (slot, guard),
                Ok(_empty) => {}
                Err(_) => busy.push(slot),
            }
        }
        if !busy.is_empty()
            && let Ok(taken) = timeout(PATIENCE, self.wait_for_any(busy)).await
        {
            return taken;
        }
        self.wait_for_any(0..self.slots.len()).await
    }

    async fn wait_for(&self, slot: usize) -> (usize, SlotGuard) {
        (slot, self.slots[slot].clone().lock_owned().await)
    }

    async fn wait_for_any(&self, slots: impl IntoIterator<Item = usize>) -> (usize, SlotGuard) {
        select_all(slots.into_iter().map(|slot| self.wait_for(slot).boxed())).await.0
    }

    fn empty_slot(&self) -> Option<SlotGuard> {
        let mut free = self.slots.iter().filter_map(|slot| slot.clone().try_lock_owned().ok());
        free.find(|guard| guard.is_none())
    }
}

impl Runner {
    fn lease(&mut self) -> bool {
        match self {
            Self::Process(process) => process.meter.lease(),
            Self::InProcess(_) => true,
        }
    }

    fn meter(&self) -> Option<&Meter> {
        match self {
            Self::Process(process) => Some(&process.meter),
            Self::InProcess(_) => None,
        }
    }
}

impl Sandbox {
    /// Has the service answer a request. If this fails or its future is dropped, the sandbox is killed.
    /// While a large reply lives, `copies` times its size is set aside for what the node makes of it.
    ///
    /// # Panics
    /// If an earlier call did not succeed.
    pub async fn call(&mut self, request: Bytes, copies: usize) -> Result<Bytes> {
        let mut runner = self.runner.take().expect("a sandbox is not used after it was killed");
        let reply = match &mut runner {
            Runner::InProcess(service) => service.handle(request).await,
            Runner::Process(process) => {
                process.call(request, copies, || *self.guard.lock() = None).await?
            }
        };
        self.runner = Some(runner);
        Ok(reply)
    }

    /// Frees the slot for others soon. Whoever may wait for anything else between calls does this first.
    pub fn detach(&mut self) {
        if std::mem::replace(&mut self.is_detaching, true) {
            return;
        }
        let guard = self.guard.clone();
        let account = self.runner.as_ref().and_then(Runner::meter).map(Meter::account);
        tokio::spawn(async move {
            sleep(LINGERING).await;
            let mut guard = guard.lock();
            if let Some(account) = account.filter(|_| guard.is_some()) {
                account.enter(State::Detached);
            }
            *guard = None;
        });
    }

    /// Where it was leased.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// What it has used so far.
    pub fn usage(&self) -> Usage {
        self.runner.as_ref().and_then(Runner::meter).map(Meter::usage).unwrap_or_default()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let guard = self.guard.lock().take();
        let Some(runner) = self.runner.take() else { return };
        let is_reusable = |meter: &Meter| meter.is_reusable() && meter.enter(State::Idle);
        if runner.meter().is_none_or(is_reusable)
            && let Some(mut guard) = guard.or_else(|| self.pool.empty_slot())
        {
            *guard = Some(runner);
        }
    }
}
