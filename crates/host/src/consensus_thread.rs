//! A thread on which nothing but consensus runs.
//!
//! A client's request is parsed, planned and answered on the threads for sockets, in steps that are short
//! but countless. Under a flood each task there waits for hundreds of others, and so would a heartbeat, which
//! the other voters would take for a lost leader.

use std::{
    cell::Cell,
    sync::{Arc, OnceLock},
    thread,
};

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::Host;

thread_local! {
    static IS_CURRENT: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct ConsensusThread {
    sockets: Handle,
    stack_bytes: usize,
    /// It starts with its first task, so a plain worker has none.
    own: OnceLock<Handle>,
}

/// Whether the caller runs on the thread for consensus.
pub fn is_on_consensus_thread() -> bool {
    IS_CURRENT.get()
}

impl ConsensusThread {
    /// It has threads of its own for the disk too, so no sync of the log waits for a query's.
    fn start(&self, name: &str, stop: CancellationToken) -> Handle {
        let runtime = Builder::new_current_thread()
            .thread_name(format!("{name}-disk"))
            .thread_stack_size(self.stack_bytes)
            .enable_all()
            .build()
            .expect("a node cannot keep the ledger without a runtime for it");
        let handle = runtime.handle().clone();
        let run = move || {
            IS_CURRENT.set(true);
            runtime.block_on(stop.cancelled());
            runtime.shutdown_background();
        };
        let thread = thread::Builder::new().name(name.into()).stack_size(self.stack_bytes);
        thread.spawn(run).expect("a node cannot keep the ledger without a thread for it");
        handle
    }
}

impl Host {
    /// The same with a thread for consensus, beside those of the caller's runtime. Without one, as in a
    /// simulation, consensus runs among all other tasks.
    pub fn with_consensus_thread(self, stack_bytes: usize) -> Self {
        let thread =
            ConsensusThread { sockets: Handle::current(), stack_bytes, own: OnceLock::new() };
        Self { consensus: Some(Arc::new(thread)), ..self }
    }

    /// Like [`Self::spawn`], on the thread for consensus. The tasks that it spawns stay there.
    pub fn spawn_consensus(&self, task: impl Future<Output = ()> + Send + 'static) {
        let thread = self.consensus.as_deref();
        let start = |thread: &ConsensusThread| thread.start("consensus", self.stop.clone());
        let _entered = thread.map(|it| it.own.get_or_init(|| start(it)).enter());
        self.spawn(task);
    }

    /// The same on a further such thread, which runs no other task.
    pub fn spawn_alone(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        let own = self.consensus.as_deref().map(|it| it.start(name, self.stop.clone()));
        let _entered = own.as_ref().map(Handle::enter);
        self.spawn(task);
    }

    /// Like [`Self::spawn`], but never on the thread for consensus.
    pub fn spawn_ordinary(&self, task: impl Future<Output = ()> + Send + 'static) {
        let thread = self.consensus.as_deref().filter(|_| is_on_consensus_thread());
        let _entered = thread.map(|it| it.sockets.enter());
        self.spawn(task);
    }
}
