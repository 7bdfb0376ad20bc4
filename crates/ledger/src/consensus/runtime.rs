//! Makes openraft take its tasks and its chance from a [`Host`], so that it stops with the node and
//! its elections replay from a seed.

use std::time::Duration;

use openraft::{AsyncRuntime, TokioInstant, TokioRuntime};
use rand::{SeedableRng, rngs::SmallRng};
use tallyfold_host::Host;
use tokio::{sync::oneshot, time};

tokio::task_local! {
    static HOST: Host;
}

#[derive(Debug)]
pub struct OnHost(TokioRuntime);

impl OnHost {
    /// Runs work that starts openraft. All tasks that it spawns inherit the host.
    pub fn scope<F: Future>(host: Host, work: F) -> impl Future<Output = F::Output> {
        HOST.scope(host, work)
    }
}

impl AsyncRuntime for OnHost {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = time::Sleep;
    type Instant = TokioInstant;
    type TimeoutError = time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = time::Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(
        task: T,
    ) -> Self::JoinHandle<T::Output> {
        let (host, (done, handle)) = (HOST.get(), oneshot::channel());
        let node = host.clone();
        host.spawn(HOST.scope(host.clone(), async move {
            // Not one more step after a stop, in which it would complain that the others are gone.
            tokio::select! {
                biased;
                () = node.stopped() => {}
                output = task => drop(done.send(output)),
            }
        }));
        handle
    }

    fn thread_rng() -> SmallRng {
        SmallRng::seed_from_u64(HOST.get().random())
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        true
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        time::sleep(duration)
    }

    fn sleep_until(deadline: TokioInstant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, work: F) -> time::Timeout<F> {
        time::timeout(limit, work)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        limit: TokioInstant,
        work: F,
    ) -> time::Timeout<F> {
        TokioRuntime::timeout_at(limit, work)
    }

    fn new(threads: usize) -> Self {
        Self(TokioRuntime::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, work: F) -> T {
        self.0.block_on(work)
    }
}
