//! The memory for responses that their clients have yet to read.
//!
//! A response counts from when it is ready until its last byte has left for the socket. One that finds no
//! space is refused, and the clients that have stopped reading are then sent away. Only reads and
//! refusals are held to this, since a 429 must not hide a change. No token but an admin's gets over half,
//! and all such together get three quarters.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tallyfold_host::{Budget, Place, Queue, Reservation, limit_of_a_use};
use tallyfold_model::{Code, Error, Result};
use tallyfold_net::Visitor;
use tokio::time::{Instant, timeout};

/// So much needs no space, so that large responses cannot shut out a batch's or a dashboard's.
const FREE_BYTES: usize = 32 << 10;
/// What a response of unknown length holds: its opening, and the piece in hand.
const STREAM_BYTES: usize = 2 << 20;
/// A listing takes about a sixteenth of this while it gathers its opening.
const MEMORY_FOR_A_LISTING_BYTES: usize = 32 << 20;
/// A client that leaves one piece unread for so long has stopped reading.
const STALL: Duration = Duration::from_secs(5);

/// Among the extensions of a response to a `POST` that has changed nothing.
#[derive(Clone)]
pub struct OnlyRead;

pub struct Replies {
    listings: Queue,
    budget: Budget,
    unread: Arc<Mutex<Unread>>,
}

/// The pieces that connections have been handed, oldest first.
#[derive(Default)]
struct Unread {
    handed: u64,
    pieces: BTreeMap<u64, (Instant, Visitor)>,
}

impl Replies {
    pub fn within(memory: &Budget, memory_bytes: usize) -> Self {
        let listings = Queue::new((memory_bytes / MEMORY_FOR_A_LISTING_BYTES).max(8));
        Self {
            listings,
            budget: memory.for_use(limit_of_a_use(memory_bytes)),
            unread: Arc::default(),
        }
    }

    /// What is larger than a token's share, or than the budget, is given all of it.
    fn claim(&self, bytes: usize, token: Option<u64>) -> Result<Reservation> {
        let half = self.budget.ration(token, self.budget.total_bytes() / 2);
        let is_only_its_own_fault = || half.portion_bytes() + bytes > half.total_bytes();
        half.try_reserve(bytes)
            .ok_or_else(|| self.refuse(token.filter(|_| is_only_its_own_fault())))
    }

    /// What a stream holds besides [`STREAM_BYTES`] while it has a batch of this size in hand: the rows
    /// and their copy. It leaves space for the stream itself, so that any row can be read alone.
    ///
    /// It keeps what it `held` if that is enough, or a rival could take that and break its answer off.
    pub fn claim_rows(
        &self,
        held: Option<Reservation>,
        bytes: usize,
        token: Option<u64>,
    ) -> Result<Option<Reservation>> {
        let most_bytes = self.budget.total_bytes() / 2 - STREAM_BYTES;
        let bytes = (2 * bytes).saturating_sub(STREAM_BYTES).min(most_bytes);
        if bytes <= held.as_ref().map_or(0, Reservation::bytes) {
            return Ok(held);
        }
        drop(held);
        self.claim(bytes, token).map(Some)
    }

    /// Sends away the clients that have stopped reading: those of one token, or all.
    fn refuse(&self, token: Option<u64>) -> Error {
        let unread = self.unread.lock();
        let stalled = unread.pieces.values().take_while(|(since, _)| since.elapsed() >= STALL);
        let in_the_way =
            stalled.filter(|(_, visitor)| token.is_none() || visitor.client() == token);
        in_the_way.for_each(|(_, visitor)| visitor.send_away());
        Error::new(Code::Overloaded, "this gateway holds too many responses already")
    }

    /// A listing takes memory before it has a response, and is no statement, of which only so many run.
    pub async fn permit_to_list(&self) -> Result<Place> {
        let place = timeout(STALL, self.listings.enter()).await;
        place.map_err(|_| Error::new(Code::Overloaded, "this gateway is making too many listings"))
    }

    /// `token` is the one whose share it takes, if any.
    pub fn hold(
        &self,
        response: Response,
        visitor: Visitor,
        token: Option<u64>,
    ) -> Result<Response> {
        let bytes = response.body().size_hint().exact().map_or(STREAM_BYTES, |it| it as usize);
        if bytes <= FREE_BYTES {
            return Ok(response);
        }
        let charge = Arc::new(self.claim(bytes, token)?);
        let unread = self.unread.clone();
        Ok(response.map(|body| Body::new(Held { body, charge, unread, visitor })))
    }
}

struct Held {
    body: Body,
    charge: Arc<Reservation>,
    unread: Arc<Mutex<Unread>>,
    visitor: Visitor,
}

/// A connection lets go of this once it has written it, which may be long after the body has ended.
struct Piece {
    bytes: Bytes,
    serial: u64,
    unread: Arc<Mutex<Unread>>,
    _charge: Arc<Reservation>,
}

impl Held {
    fn watched(&self, bytes: Bytes) -> Bytes {
        let mut unread = self.unread.lock();
        unread.handed += 1;
        let serial = unread.handed;
        unread.pieces.insert(serial, (Instant::now(), self.visitor.clone()));
        let _charge = self.charge.clone();
        Bytes::from_owner(Piece { bytes, serial, unread: self.unread.clone(), _charge })
    }
}

impl HttpBody for Held {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(|bytes| self.watched(bytes)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.unread.lock().pieces.remove(&self.serial);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limited_tokens_cannot_take_all_the_space() {
        let replies = Replies::within(&Budget::new(usize::MAX), 128 << 20);
        let fill =
            |token| Vec::from_iter(std::iter::from_fn(|| replies.claim(1 << 20, token).ok()));
        let space_mib = |token| fill(token).len();
        let greedy = fill(Some(1));
        assert_eq!([greedy.len(), space_mib(Some(2)), space_mib(None)], [4, 2, 4]);
        drop(greedy);
        assert_eq!([space_mib(Some(1)), space_mib(None)], [4, 8]);
        assert!(replies.claim(1 << 30, Some(1)).is_ok());
    }

    #[test]
    fn the_largest_row_leaves_space_for_its_own_stream() {
        let replies = Replies::within(&Budget::new(usize::MAX), 256 << 20);
        let _row = replies.claim_rows(None, 1 << 30, Some(1)).unwrap();
        let _stream = replies.claim(STREAM_BYTES, Some(1)).unwrap();
        assert!(replies.claim_rows(None, 2 << 20, Some(1)).is_err());
        assert!(replies.claim_rows(None, 1 << 20, Some(1)).is_ok());
    }

    #[test]
    fn a_stream_that_has_sent_a_large_row_keeps_its_space_for_the_next() {
        let replies = Replies::within(&Budget::new(usize::MAX), 256 << 20);
        let mut held = replies.claim_rows(None, 2 << 20, Some(1)).unwrap();
        for row_bytes in [4 << 20, 1, 4 << 20] {
            held = replies.claim_rows(held, row_bytes, Some(1)).unwrap();
            assert!(replies.claim_rows(None, 4 << 20, Some(1)).is_err());
        }
        drop(held);
        assert_eq!(replies.budget.reserved_bytes(), 0);
    }
}
