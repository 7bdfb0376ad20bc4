//! Runs the steps of scans in Linux's idle class of scheduling, while that is safe.
//!
//! A core with a thread that is merely nice counts as busy. A thread that wakes then waits out that one's slice,
//! or queues behind another on its last core, and a dashboard's refresh has dozens of such waits. A core with
//! a thread of the idle class counts as free.
//!
//! But beside other busy programs such a thread gets one part in 340, and it may hold a lock. So a step that
//! starves is raised again, and the next ones are only nice. A process that may not raise a thread does without.
//! A step is also raised when another thread waits for a [lock](crate::lock).

use std::{
    mem::replace,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicI32, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use crate::{Job, job::thread_cpu_time};

/// A step starves if it gets less than one part in so many of such a period. Among hundreds of scans on one
/// machine it gets more. If it were raised then, it would starve the rest, and all would end up merely nice.
const PERIOD: Duration = Duration::from_millis(500);
const STARVED_AT_ONE_IN: u32 = 150;
/// For so long after a step has starved, none enters the class.
const AVOIDED_FOR: Duration = Duration::from_secs(10);

/// The threads of this process that are in a step. None takes this lock while it is in the class.
static IN_STEPS: Mutex<Vec<i32>> = Mutex::new(Vec::new());

/// When a step last starved.
#[derive(Clone, Default)]
pub struct IdleClass(Arc<Mutex<Option<Instant>>>);

impl IdleClass {
    /// The same job, for a thread that is nice already. It is called in a runtime, as the job is about to start.
    pub fn apply(&self, job: Job) -> Job {
        if self.0.lock().is_some_and(|at| at.elapsed() < AVOIDED_FOR) {
            return Box::new(move || {
                let _step = may_leave().then(Step::begin);
                job();
            });
        }
        let (member, (ending, mut ended)) = (Arc::<Member>::default(), oneshot::channel::<()>());
        let (watched, last_starved) = (member.clone(), self.0.clone());
        tokio::spawn(async move {
            let mut before = Duration::ZERO;
            while timeout(PERIOD, &mut ended).await.is_err() {
                let thread @ 1.. = watched.thread.load(SeqCst) else { continue };
                let now = system::cpu_time(thread).saturating_sub(watched.cpu_at_start());
                if now.saturating_sub(replace(&mut before, now)) < PERIOD / STARVED_AT_ONE_IN {
                    *last_starved.lock() = Some(Instant::now());
                    system::set_idle(thread, false);
                }
            }
        });
        Box::new(move || {
            let _ending = ending;
            let _step = may_leave().then(Step::begin);
            let _membership = may_leave().then(|| Membership::begin(member));
            job();
        })
    }
}

/// Others may [lend](lend_priority) the calling thread their priority until this is dropped.
struct Step {
    thread: i32,
    own_niceness: i32,
}

impl Step {
    fn begin() -> Self {
        let step =
            Self { thread: system::own_thread(), own_niceness: system::niceness(system::CALLER) };
        IN_STEPS.lock().push(step.thread);
        step
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        IN_STEPS.lock().retain(|&thread| thread != self.thread);
        system::set_niceness(system::CALLER, self.own_niceness);
    }
}

/// Gives the steps that are under way at least the calling thread's priority, as far as this process may.
pub fn lend_priority() {
    if system::is_usual() {
        let niceness = system::niceness(system::CALLER);
        for &thread in IN_STEPS.lock().iter() {
            system::set_niceness(thread, niceness.min(system::niceness(thread)));
            system::set_idle(thread, false);
        }
    }
}

/// The thread of a step, while that is in the class. It takes no lock, which it might starve with.
#[derive(Default)]
struct Member {
    thread: AtomicI32,
    cpu_at_start_micros: AtomicU64,
}

impl Member {
    fn cpu_at_start(&self) -> Duration {
        Duration::from_micros(self.cpu_at_start_micros.load(SeqCst))
    }
}

/// The calling thread is in the class until this is dropped.
struct Membership(Arc<Member>);

impl Membership {
    fn begin(member: Arc<Member>) -> Self {
        member.cpu_at_start_micros.store(thread_cpu_time().as_micros() as u64, SeqCst);
        member.thread.store(system::own_thread(), SeqCst);
        system::set_idle(system::CALLER, true);
        Self(member)
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        system::set_idle(system::CALLER, false);
        self.0.thread.store(0, SeqCst);
    }
}

/// A thread inherits its class from the one that has started it, and nobody would raise it.
pub fn leave_if_inherited() {
    thread_local!(static HAS_LEFT: () = {
        if MAY_LEAVE.get() == Some(&true) {
            system::set_idle(system::CALLER, false);
        }
    });
    HAS_LEFT.with(|()| ());
}

static MAY_LEAVE: OnceLock<bool> = OnceLock::new();

/// To leave the class takes the same right as to become less nice. A process that an operator has put in any
/// other class than the usual one stays there.
fn may_leave() -> bool {
    *MAY_LEAVE.get_or_init(|| system::is_usual() && system::may_be_less_nice())
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod system {
    use std::time::Duration;

    use nix::time::ClockId;

    pub const CALLER: i32 = 0;

    pub fn own_thread() -> i32 {
        nix::unistd::gettid().as_raw()
    }

    pub fn cpu_time(thread: i32) -> Duration {
        // This is how Linux names a thread's clock, as `pthread_getcpuclockid` does.
        ClockId::from_raw(!thread << 3 | 6).now().map_or(Duration::ZERO, Duration::from)
    }

    pub fn set_idle(thread: i32, is_idle: bool) {
        let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
        // SAFETY: the kernel only reads the parameter, which is one integer.
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &0 as &libc::c_int) };
    }

    pub fn niceness(thread: i32) -> i32 {
        // SAFETY: the call touches no memory.
        unsafe { libc::getpriority(libc::PRIO_PROCESS, thread as _) }
    }

    pub fn set_niceness(thread: i32, niceness: i32) {
        // SAFETY: the call touches no memory.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, thread as _, niceness) };
    }

    pub fn is_usual() -> bool {
        // SAFETY: the call touches no memory.
        unsafe { libc::syscall(libc::SYS_sched_getscheduler, CALLER) == libc::SCHED_OTHER.into() }
    }

    /// It leaves the calling thread one step nicer if it may not.
    pub fn may_be_less_nice() -> bool {
        // SAFETY: the calls touch no memory.
        unsafe {
            let before = libc::nice(0);
            libc::nice(1) > before && libc::nice(-1) == before
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub const CALLER: i32 = 0;

    pub fn own_thread() -> i32 {
        CALLER
    }

    pub fn cpu_time(_: i32) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    pub fn set_idle(_: i32, _: bool) {}

    pub fn niceness(_: i32) -> i32 {
        0
    }

    pub fn set_niceness(_: i32, _: i32) {}

    pub fn is_usual() -> bool {
        true
    }

    pub fn may_be_less_nice() -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a step is in the idle class as it begins, and once it has waited to be raised if it `lingers`.
    async fn step(class: &IdleClass, lingers: bool) -> [bool; 2] {
        let (tell, told) = oneshot::channel();
        let job = class.apply(Box::new(move || {
            let at_first = !system::is_usual();
            let child = || {
                leave_if_inherited();
                assert!(system::is_usual());
            };
            std::thread::spawn(child).join().unwrap();
            while lingers && !system::is_usual() {
                std::thread::sleep(PERIOD / 10);
            }
            tell.send([at_first, !system::is_usual()]).unwrap();
        }));
        let run = || {
            job();
            assert!(system::is_usual());
        };
        tokio::task::spawn_blocking(run).await.unwrap();
        told.await.unwrap()
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn another_thread_reads_the_clock_of_a_step() {
        let (thread, before) = (system::own_thread(), thread_cpu_time());
        let read = std::thread::spawn(move || system::cpu_time(thread)).join().unwrap();
        assert!(!read.is_zero() && (before..=thread_cpu_time()).contains(&read));
    }

    /// A waiter raises all the steps of its process, so these tests take turns.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

    #[tokio::test]
    async fn a_step_has_the_priority_of_whoever_waits_for_its_lock_until_it_ends() {
        let _turn = TURN.lock().await;
        let (lock, (tell, told)) = (Arc::new(crate::lock::Mutex::new(())), oneshot::channel());
        let (held, usual) = (lock.clone(), system::niceness(system::CALLER));
        let job = IdleClass::default().apply(Box::new(move || {
            let (_held, began) = (held.lock(), Instant::now());
            tell.send(()).unwrap();
            while may_leave() && (system::niceness(system::CALLER) > usual || !system::is_usual()) {
                assert!(began.elapsed() < 100 * PERIOD, "nobody has lent it a priority");
                std::thread::sleep(PERIOD / 100);
            }
        }));
        let holder = std::thread::spawn(move || {
            system::set_niceness(system::CALLER, usual + 1);
            may_leave();
            let own = system::niceness(system::CALLER);
            job();
            assert_eq!(system::niceness(system::CALLER), own);
        });
        told.await.unwrap();
        drop(lock.lock());
        holder.join().unwrap();
    }

    #[tokio::test]
    async fn a_step_that_gets_no_time_is_raised_and_the_next_stays_out() {
        let _turn = TURN.lock().await;
        let class = IdleClass::default();
        assert_eq!(step(&class, true).await, [may_leave(), false]);
        assert_eq!(step(&class, false).await, [false; 2]);
    }
}
