//! Keeps nodes apart that disagree on how many losses the ledger has accepted.
//!
//! A node that was frozen meanwhile still has the forgotten rows, under snapshots that now mean something
//! else. So a request ends in its sender's count, unless that is zero, as it nearly always is.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::RwLock;
use tallyfold_model::{Error, Result, encoding};

use crate::{
    Request,
    request::{decode, encode},
};

/// Comes before a count, and tells it from stray bytes.
const TAG: [u8; 2] = *b"\xffL";

/// The count of each part of this node.
#[derive(Clone, Default)]
pub(crate) struct Losses(Arc<RwLock<BTreeMap<&'static str, u32>>>);

impl Losses {
    pub fn note(&self, part: &'static str, losses: u32) {
        self.0.write().insert(part, losses);
    }

    pub fn encode<R: Request>(&self, request: &R) -> Result<Bytes> {
        match self.count::<R>()? {
            0 => encode(request),
            count => Ok([encode(request)?, encode(&(TAG, count))?].concat().into()),
        }
    }

    pub fn decode<R: Request>(&self, bytes: &[u8]) -> Result<R> {
        let (request, count) = match encoding::take(bytes) {
            Ok((request, [])) => (request, 0),
            Ok((request, rest)) if rest.starts_with(&TAG) => (request, decode(&rest[TAG.len()..])?),
            _ => return decode(bytes),
        };
        if count == self.count::<R>()? { Ok(request) } else { Err(disagreement()) }
    }

    fn count<R: Request>(&self) -> Result<u32> {
        if R::SPANS_LOSSES {
            return Ok(0);
        }
        let parts = self.0.read();
        let count = parts.values().copied().max().unwrap_or(0);
        if parts.values().all(|&part| part == count) { Ok(count) } else { Err(disagreement()) }
    }
}

fn disagreement() -> Error {
    Error::unavailable("a node has yet to hear that the ledger has accepted a loss")
}
