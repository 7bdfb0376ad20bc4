//! Moves a [`Session`]'s frames over its stream, and runs the handlers that they call.

use std::{convert::Infallible, future::poll_fn, io, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, NodeId, Result};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    sync::{Notify, oneshot},
    time::{Instant, Sleep, sleep_until, timeout_at},
};

use super::{
    frame::{CallId, Frame, Leg, Packets},
    inbox::{Inbox, Message},
    session::Session,
    socket::{ACKNOWLEDGED_WITHIN, Gauge},
    tls::{Stream, overhead_of},
};
use crate::{
    Method, Purpose,
    endpoint::Endpoint,
    request::{Letter, refusal},
};

/// Enough for a usual delta, or a burst of small packets. Larger ones are read past it, into memory of their own.
const READ_BUFFER_BYTES: usize = 4096;

/// One connection to one node. It takes calls from before it is dialled.
pub struct Connection {
    pub peer: NodeId,
    pub session: Mutex<Session>,
    may_write: Notify,
}

impl Connection {
    pub fn new(peer: NodeId) -> Arc<Self> {
        let session = Mutex::new(Session::new(Instant::now()));
        Arc::new(Self { peer, session, may_write: Notify::new() })
    }

    pub async fn call(&self, method: Method, request: Letter) -> Result<Bytes> {
        let (id, reply) = self.send(|session| session.call(method, request, Instant::now()))?;
        let mut call = OpenCall { connection: self, id, method, reply };
        (&mut call.reply).await.unwrap_or_else(|_| Err(Error::unavailable("connection closed")))
    }

    /// Changes the session in a way that may give it something to write.
    pub fn send<T>(&self, change: impl FnOnce(&mut Session) -> T) -> T {
        let mut session = self.session.lock();
        let due = session.due();
        let outcome = change(&mut session);
        let has_moved = session.due() != due;
        drop(session);
        if has_moved {
            self.may_write.notify_one();
        }
        outcome
    }

    /// Waits for a moment that reads and writes may move or call off. It must be polled in the task
    /// of [`Self::run`], and after that. They then need not wake it, which would rouse another thread.
    pub async fn until(&self, moment: impl Fn(&Session) -> Option<Instant>) {
        let mut alarm = pin!(None::<Sleep>);
        poll_fn(|task| {
            let moment = moment(&self.session.lock());
            // A timer that was only put off would still wake the node at its old time.
            if alarm.as_ref().as_pin_ref().map(|it| it.deadline()) != moment {
                alarm.set(moment.map(sleep_until));
            }
            alarm.as_mut().as_pin_mut().map_or(Poll::Pending, |alarm| alarm.poll(task))
        })
        .await
    }

    /// Reads and writes until the stream fails. `site` is the other node's.
    pub async fn run(
        self: &Arc<Self>,
        stream: &mut Stream,
        gauge: Gauge,
        endpoint: &Endpoint,
        site: &Arc<str>,
        inbox: Inbox,
    ) -> io::Error {
        let overhead = overhead_of(stream);
        let (reader, writer) = tokio::io::split(stream);
        let (writing, reading) =
            (self.write(writer, overhead, endpoint, site), self.read(reader, endpoint, inbox));
        let delaying = self.keep_delaying_acknowledgements(gauge);
        let Err(why) = futures::future::try_join3(writing, reading, delaying).await;
        why
    }

    /// After the last packet of an exchange the kernel sends a bare acknowledgement, and would send
    /// another at once for the first packet of the next, just before the reply that could carry it.
    async fn keep_delaying_acknowledgements(&self, gauge: Gauge) -> io::Result<Infallible> {
        loop {
            let delayed_at = Instant::now();
            gauge.delay_acknowledgement();
            self.until(|Session { pulse, .. }| {
                let acknowledged_by = pulse.heard_at + ACKNOWLEDGED_WITHIN;
                let is_answered = (pulse.heard_at..acknowledged_by - ACKNOWLEDGED_WITHIN / 4)
                    .contains(&pulse.wrote_at);
                (!is_answered && delayed_at < acknowledged_by).then_some(acknowledged_by)
            })
            .await;
        }
    }

    async fn write(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        overhead: fn(usize) -> usize,
        endpoint: &Endpoint,
        site: &Arc<str>,
    ) -> io::Result<Infallible> {
        let mut packets = Packets::default();
        loop {
            self.until_due().await;
            let (frames, mut sizes) = self.session.lock().next_packet();
            if frames.is_empty() {
                continue;
            }
            let packet = packets.seal(&frames);
            let counted_bytes: usize = sizes.iter().map(|(_, bytes)| bytes).sum();
            sizes[0].1 += packet.len() - counted_bytes + overhead(packet.len());
            for (purpose, bytes) in sizes {
                endpoint.traffic.lock().count(purpose, site, bytes);
            }
            stream.write_all(&packet).await?;
            stream.flush().await?;
            self.session.lock().pulse.is_writing = false;
        }
    }

    async fn until_due(&self) {
        let mut has_waited = false;
        loop {
            let due = self.session.lock().due();
            match due {
                Some(due) if due <= Instant::now() => break,
                Some(due) => drop(timeout_at(due, self.may_write.notified()).await),
                None => self.may_write.notified().await,
            }
            has_waited = true;
        }
        if has_waited {
            // Tasks that are about to send too get into this packet, and share its headers.
            tokio::task::yield_now().await;
        }
    }

    async fn read(
        self: &Arc<Self>,
        stream: impl AsyncRead + Unpin,
        endpoint: &Endpoint,
        mut inbox: Inbox,
    ) -> io::Result<Infallible> {
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let mut packets = Packets::default();
        loop {
            let packet = packets.read(&mut stream).await?;
            self.session.lock().pulse.heard(Instant::now());
            let frames = self.session.lock().read(packet)?;
            frames.into_iter().try_for_each(|frame| self.take(frame, endpoint, &mut inbox))?;
        }
    }

    fn take(
        self: &Arc<Self>,
        frame: Frame,
        endpoint: &Endpoint,
        inbox: &mut Inbox,
    ) -> io::Result<()> {
        match frame {
            Frame::Piece { call, leg, body, last } => {
                if leg == Leg::Reply && !last {
                    self.session.lock().note_progress(call);
                }
                let Some(message) = inbox.add((call, leg), body, last)? else { return Ok(()) };
                match leg {
                    Leg::Request { method } => self.serve(endpoint, call, method, message),
                    Leg::Reply => self.session.lock().replied(call, message.map(|it| it.body)),
                }?;
            }
            Frame::Cancel(call) => self.session.lock().cancel_serving(call),
            Frame::Ping => self.send(Session::pong),
            Frame::Pong => {}
            Frame::Hurry => self.send(Session::be_hurried),
        }
        Ok(())
    }

    fn serve(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        id: CallId,
        method: u8,
        mut request: Result<Message>,
    ) -> io::Result<()> {
        let cancelled = self.session.lock().begin_serving(id, method)?;
        if self.session.lock().is_backed_up() {
            request = Err(Error::new(Code::Overloaded, "too many replies are waiting to be sent"));
        }
        match request {
            Err(error) => {
                self.send(|session| session.reply(id, Purpose::Maintenance, refusal(error)))
            }
            Ok(Message { body, charge }) => {
                let (method, work) = endpoint.handle(self.peer, method, body);
                let connection = self.clone();
                endpoint.spawn_handler(method, async move {
                    let reply = tokio::select! { biased;
                        _ = cancelled, if method.cancellable => Letter::default(),
                        reply = work => reply,
                    };
                    drop(charge);
                    connection.send(|session| session.reply(id, method.purpose, reply));
                });
            }
        }
        Ok(())
    }
}

/// Gives up a call whose future is dropped.
struct OpenCall<'a> {
    connection: &'a Connection,
    id: CallId,
    method: Method,
    reply: oneshot::Receiver<Result<Bytes>>,
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        if self.reply.is_terminated() {
            return;
        }
        self.connection.send(|session| {
            // Checked under the lock: once the reply is in, the number may be another call's.
            if self.reply.is_empty() {
                session.abandon(self.id, self.method, Instant::now());
            }
        });
    }
}
