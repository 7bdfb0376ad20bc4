//! Gives a job to the thread that has finished last.
//!
//! tokio wakes its blocking threads in turn. A node with a few short jobs a second then goes round
//! eight of them, and each finds its stack and its allocator's cache gone from the CPU's. So a thread
//! that has finished stays for a while, and takes the next job itself.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Weak, mpsc},
    thread::{self, ThreadId},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot};

use crate::Job;

const MOST_IDLE: usize = 2;
const LONGEST_IDLE: Duration = Duration::from_millis(1500);

type Task = (Job, oneshot::Sender<thread::Result<()>>);
type Idle = Mutex<Vec<(ThreadId, mpsc::SyncSender<Task>)>>;

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct WarmThreads(Arc<Idle>);

impl WarmThreads {
    /// Starts a job. The receiver hears when it has ended, and of its panic.
    pub fn start(&self, runtime: &Handle, job: Job) -> oneshot::Receiver<thread::Result<()>> {
        let (done, ended) = oneshot::channel();
        let warm = self.0.lock().pop();
        let refused = match warm {
            Some((_, thread)) => thread.send((job, done)).err().map(|refused| refused.0),
            None => Some((job, done)),
        };
        if let Some(task) = refused {
            let idle = Arc::downgrade(&self.0);
            runtime.spawn_blocking(move || serve(task, &idle));
        }
        ended
    }
}

fn serve(mut task: Task, idle: &Weak<Idle>) -> Option<()> {
    let me = thread::current().id();
    loop {
        let (job, done) = task;
        let outcome = catch_unwind(AssertUnwindSafe(job));
        let (sender, next) = mpsc::sync_channel(1);
        // This comes before the job's end is told, since the next job often follows at once.
        idle.upgrade().into_iter().zip([sender]).for_each(|(idle, sender)| {
            let mut idle = idle.lock();
            if idle.len() < MOST_IDLE {
                idle.push((me, sender));
            }
        });
        drop(done.send(outcome));
        task = next.recv_timeout(LONGEST_IDLE).ok().or_else(|| {
            idle.upgrade().inspect(|idle| idle.lock().retain(|(thread, _)| *thread != me));
            // Somebody may just have taken it off the list.
            next.recv().ok()
        })?;
    }
}
