//! Calls whose size nothing bounds: see [`Request::IS_BULKY`].
//!
//! Such a call is timed by its silence, so it ends over any link that carries bytes. A long reply is *parked* at
//! the node that made it, and the caller pulls it in pieces. Those that have come are kept if a connection
//! breaks, and the reply may be longer than any message.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, NodeId, Reason, Result};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    MAX_MESSAGE_BYTES, Method, Net, Purpose, Request,
    request::{Outcome, decode, decode_reply},
};

/// A reply up to this size comes whole. It is more than a chunk of any file takes.
pub(crate) const WHOLE_BYTES: usize = 2 << 20;
const PIECE_BYTES: usize = 512 << 10;
const PIECES_IN_FLIGHT: usize = 4;
/// For how long a call is repeated after it has first gone unanswered.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A parked reply is dropped if nothing has been read of it for so long.
const LONGEST_IDLE: Duration = Duration::from_secs(60);

/// When bytes of some calls last moved. Calls that share one ask several nodes for the same thing, and so
/// only one of them at a time pulls a parked reply.
#[derive(Clone, Default)]
pub struct Progress {
    moved: Arc<Mutex<Option<Instant>>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Progress {
    pub(crate) fn note(&self) {
        *self.moved.lock() = Some(Instant::now());
    }

    /// Whether any bytes have moved.
    pub fn has_begun(&self) -> bool {
        self.moved.lock().is_some()
    }

    /// Returns once nothing has moved for so long, counted from this call at the earliest.
    pub async fn silence(&self, length: Duration) {
        let mut since = Instant::now();
        loop {
            sleep_until(since + length).await;
            match *self.moved.lock() {
                Some(moved) if moved > since => since = moved,
                _ => return,
            }
        }
    }
}

/// Names a parked reply.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ticket {
    id: u64,
    bytes: usize,
}

/// Asks for the piece of a parked reply at an offset. Without one, the reply is dropped.
///
/// It names no version, since only a node that has given out a ticket is asked.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPiece(u64, Option<usize>);

impl Request for ReadPiece {
    type Reply = Bytes;
    const METHOD: Method = Method { id: 196, purpose: Purpose::Repair, cancellable: true };
    const SPANS_LOSSES: bool = true;
    const IS_BULKY: bool = true;
}

/// A node's parked replies, each with when it was last read.
#[derive(Clone, Default)]
pub(crate) struct Parking(Arc<Mutex<Parked>>);

type Parked = BTreeMap<u64, (Bytes, Instant)>;

impl Parking {
    /// Refuses while the replies that are parked already take as much as a message may.
    pub fn park(&self, host: &Host, reply: Bytes) -> Result<Ticket> {
        let mut parked = self.0.lock();
        if parked.values().map(|(reply, _)| reply.len()).sum::<usize>() > MAX_MESSAGE_BYTES {
            return Err(Error::new(Code::Overloaded, "too many long replies wait to be fetched"));
        }
        let ticket = Ticket { id: host.random(), bytes: reply.len() };
        parked.insert(ticket.id, (reply, Instant::now()));
        host.spawn(drop_once_idle(Arc::downgrade(&self.0), ticket.id));
        Ok(ticket)
    }

    pub async fn read(self, _: NodeId, ReadPiece(id, offset): ReadPiece) -> Result<Bytes> {
        let mut parked = self.0.lock();
        let Some(offset) = offset else {
            parked.remove(&id);
            return Ok(Bytes::new());
        };
        let (reply, read_at) =
            parked.get_mut(&id).ok_or_else(|| Error::unavailable("that reply has been dropped"))?;
        *read_at = Instant::now();
        let rest = reply.slice(offset.min(reply.len())..);
        Ok(rest.slice(..rest.len().min(PIECE_BYTES)))
    }
}

async fn drop_once_idle(parked: Weak<Mutex<Parked>>, id: u64) {
    let due = || Some(parked.upgrade()?.lock().get(&id)?.1 + LONGEST_IDLE);
    while let Some(due) = due().filter(|&due| Instant::now() < due) {
        sleep_until(due).await;
    }
    parked.upgrade().map(|parked| parked.lock().remove(&id));
}

/// Tells a node to drop a parked reply, whether it has been pulled or the caller has stopped waiting.
struct GiveBack<'a>(&'a Net, NodeId, Ticket);

impl Drop for GiveBack<'_> {
    fn drop(&mut self) {
        let Self(net, node, ticket) = *self;
        net.host().spawn(net.call(node, &ReadPiece(ticket.id, None), PATIENCE).map(drop));
    }
}

impl Net {
    /// A call for one step of a transfer. It is repeated for a while if it goes unanswered, so that a broken
    /// connection or a pause does not cost the earlier steps. A refusal ends it, as does the other process's end.
    pub async fn insist<R: Request + Sync>(
        &self,
        to: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply> {
        let progress = Progress::default();
        let reply = self.repeat(to, request, timeout, &progress).await?;
        self.open(to, reply, timeout, &progress).await
    }

    async fn repeat<R: Request + Sync>(
        &self,
        to: NodeId,
        request: &R,
        timeout: Duration,
        progress: &Progress,
    ) -> Result<Bytes> {
        let (letter, mut first_failure) = (self.letter(request, Some(progress.clone()))?, None);
        loop {
            match self.exchange(to, R::METHOD, letter.clone(), timeout).await {
                Err(error)
                    if !error.is(Reason::ConnectionRefused)
                        && first_failure.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
                {
                    sleep(RETRY_PAUSE).await;
                }
                reply => return reply,
            }
        }
    }

    /// Decodes a reply, and first pulls it if it is parked.
    pub(crate) async fn open<T: DeserializeOwned>(
        &self,
        from: NodeId,
        reply: Bytes,
        timeout: Duration,
        progress: &Progress,
    ) -> Result<T> {
        let ticket = match decode(&reply)? {
            Outcome::Parked(ticket) => ticket,
            whole => return whole.into_result(),
        };
        decode_reply(&self.pull(from, ticket, timeout, progress).await?)
    }

    async fn pull(
        &self,
        from: NodeId,
        ticket: Ticket,
        timeout: Duration,
        progress: &Progress,
    ) -> Result<Vec<u8>> {
        let _give_back = GiveBack(self, from, ticket);
        progress.note();
        let _turn = progress.turn.lock().await;
        let read = |offset| async move {
            let piece =
                self.repeat(from, &ReadPiece(ticket.id, Some(offset)), timeout, progress).await?;
            decode_reply::<Bytes>(&piece)
        };
        let offsets = stream::iter((0..ticket.bytes).step_by(PIECE_BYTES));
        let (mut pieces, mut reply) = (offsets.map(read).buffered(PIECES_IN_FLIGHT), Vec::new());
        while let Some(piece) = pieces.next().await.transpose()? {
            if piece.len() != PIECE_BYTES.min(ticket.bytes - reply.len()) {
                return Err(Error::corrupt("a piece of a reply has the wrong length"));
            }
            reply.extend_from_slice(&piece);
        }
        Ok(reply)
    }
}
