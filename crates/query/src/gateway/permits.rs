//! The permits of the statements that run at a gateway. No token but an admin's may hold more than its share.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::QueryRequest;

/// So many statements may run at once.
pub struct Permits {
    all: Arc<Semaphore>,
    share: usize,
    /// Those of the tokens that hold a permit, or wait for one.
    shares: Mutex<BTreeMap<u64, Weak<Semaphore>>>,
}

/// Free again once it is dropped.
pub struct Permit {
    _of_token: Option<OwnedSemaphorePermit>,
    _of_all: OwnedSemaphorePermit,
}

impl Permits {
    /// All are free, and a token's share is half.
    pub fn new(count: usize) -> Self {
        Self::with_share(count, count.div_ceil(2))
    }

    /// The same with another share.
    pub fn with_share(count: usize, share: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(count)), share, shares: Mutex::default() }
    }

    /// Waits for one.
    pub async fn take(&self, request: &QueryRequest) -> Option<Permit> {
        let of_token = match self.share_of(request) {
            Some(share) => Some(share.acquire_owned().await.ok()?),
            None => None,
        };
        Some(Permit { _of_token: of_token, _of_all: self.all.clone().acquire_owned().await.ok()? })
    }

    /// `None` if its caller may have no more now.
    pub fn try_take(&self, request: &QueryRequest) -> Option<Permit> {
        let of_token = self.share_of(request).map(Semaphore::try_acquire_owned).transpose().ok()?;
        Some(Permit { _of_token: of_token, _of_all: self.all.clone().try_acquire_owned().ok()? })
    }

    fn share_of(&self, request: &QueryRequest) -> Option<Arc<Semaphore>> {
        let token = request.rationed_token()?;
        let mut shares = self.shares.lock();
        shares.get(&token).and_then(Weak::upgrade).or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::new(Semaphore::new(self.share));
            shares.insert(token, Arc::downgrade(&share));
            Some(share)
        })
    }
}
