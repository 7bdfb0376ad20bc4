//! Statements that come twice though their client has sent them once.
//!
//! A browser sends any request again by itself if a connection that it has used before breaks ahead of the
//! reply, and a page cannot forbid that. So the console gives each statement an id.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};

const REMEMBERED: usize = 4096;

/// The hashes of the latest ids, each with its token's digest.
#[derive(Default)]
pub struct RequestIds(Mutex<VecDeque<(Option<u64>, blake3::Hash)>>);

impl RequestIds {
    pub fn require_new(&self, token: Option<u64>, id: &str) -> Result<()> {
        let id = (token, blake3::hash(id.as_bytes()));
        let mut latest = self.0.lock();
        if latest.contains(&id) {
            let message = "the statement has come twice, as after a broken connection, and is not run \
                           again. If it is a write, it may or may not have taken effect";
            return Err(Error::new(Code::InDoubt, message));
        }
        latest.push_front(id);
        latest.truncate(REMEMBERED);
        Ok(())
    }
}
