//! How many batches a node has on their way to the workers at once.
//!
//! More than the cluster can work on only lengthens its queues, until copies time out and are sent
//! again, and the ledger's heartbeats wait behind them. So the excess waits here, where it costs
//! nothing, and is refused if its turn does not come soon.
//!
//! Nobody knows that number beforehand. But if even the *quickest* batch of a period was much slower
//! than batches can be, all of them stood in some queue, and the window narrows. A large batch or a
//! frozen worker does not have that effect, since others still go through quickly.

use std::time::Duration;

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

const NARROWEST: usize = 16;
const WIDEST: usize = 1024;
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The time in queues that is put up with.
const SLACK: Duration = Duration::from_millis(60);
/// A period lasts at least this long, and until a batch that began in it has ended.
const PERIOD: Duration = Duration::from_millis(200);
/// The best time is forgotten at this pace, in case disks or links have slowed for good.
const FORGETTING: u32 = 2000;

pub struct Window {
    permits: Semaphore,
    gauge: Mutex<Gauge>,
}

struct Gauge {
    width: usize,
    /// Turns that were out when it narrowed, and are not given out again.
    excess: usize,
    best: Duration,
    period: Instant,
    quickest: Duration,
}

/// A batch's place in the window.
pub struct Permit<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
    began: Instant,
}

impl Window {
    pub fn new() -> Self {
        let (best, quickest) = (Duration::MAX, Duration::MAX);
        let gauge = Gauge { width: WIDEST, excess: 0, best, period: Instant::now(), quickest };
        Self { permits: Semaphore::new(WIDEST), gauge: gauge.into() }
    }

    pub async fn enter(&self) -> Result<Permit<'_>> {
        let behind = "the cluster is taking all the batches that it can; send this one again";
        let permit = timeout(LONGEST_WAIT, self.permits.acquire()).await.ok().and_then(Result::ok);
        let permit = permit.ok_or_else(|| Error::new(Code::Overloaded, behind))?;
        Ok(Permit { window: self, permit: Some(permit), began: Instant::now() })
    }

    fn note(&self, began: Instant) {
        let gauge = &mut *self.gauge.lock();
        gauge.quickest = gauge.quickest.min(began.elapsed());
        let lasted = gauge.period.elapsed();
        if lasted < PERIOD || began < gauge.period {
            return;
        }
        let quickest = std::mem::replace(&mut gauge.quickest, Duration::MAX);
        gauge.best = quickest.min(gauge.best.saturating_add(lasted / FORGETTING));
        gauge.period = Instant::now();
        let in_use = gauge.width.saturating_sub(self.permits.available_permits());
        let width = match quickest > gauge.best + SLACK {
            true => (in_use * 2 / 3).max(NARROWEST),
            false => (gauge.width + gauge.width / 4).min(WIDEST),
        };
        let owed = gauge.excess + std::mem::replace(&mut gauge.width, width);
        self.permits.add_permits(width.saturating_sub(owed));
        let owed = owed.saturating_sub(width);
        gauge.excess = owed - self.permits.forget_permits(owed);
    }
}

impl Permit<'_> {
    /// The batch has reached its replicas. One that fails says nothing of how quick they can be.
    pub fn arrived(self) {
        self.window.note(self.began);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut gauge = self.window.gauge.lock();
        if let Some(permit) = self.permit.take().filter(|_| gauge.excess > 0) {
            gauge.excess -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Offers a batch each millisecond to workers that can finish one in so long, in order, and
    /// counts those refused. A batch whose number `is_stuck` takes a second more.
    async fn refused(window: &Window, each: Duration, is_stuck: fn(u32) -> bool) -> usize {
        let workers = &tokio::sync::Mutex::new(());
        let offer = |nth: u32| async move {
            sleep(Duration::from_millis(nth.into())).await;
            let permit = window.enter().await?;
            sleep(Duration::from_millis(if is_stuck(nth) { 1030 } else { 30 })).await;
            if !each.is_zero() {
                let _busy = workers.lock().await;
                sleep(each).await;
            }
            permit.arrived();
            Result::<()>::Ok(())
        };
        join_all((0..10_000).map(offer)).await.iter().filter(|it| it.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn it_narrows_to_what_is_carried_and_widens_again() {
        let window = Window::new();
        let refused_at_thrice = refused(&window, Duration::from_millis(3), |_| false).await;
        assert!((5500..6500).contains(&refused_at_thrice), "{refused_at_thrice}");
        assert!(window.gauge.lock().width < 64);
        assert_eq!(refused(&window, Duration::ZERO, |_| false).await, 0);
        assert_eq!(window.permits.available_permits(), WIDEST);
    }

    #[tokio::test(start_paused = true)]
    async fn some_slow_batches_do_not_narrow_it() {
        let window = Window::new();
        assert_eq!(refused(&window, Duration::ZERO, |nth| nth % 2 == 0).await, 0);
        assert_eq!(window.gauge.lock().width, WIDEST);
    }
}
