//! The calls that are open on one connection, in both directions. Knows no socket.
//!
//! Every request that is sent gets exactly one reply, even if it is cancelled. Only then is its
//! number free again, so a late reply can never be taken for another call's.
//!
//! A message that may [linger](crate::Linger) is queued like any other, and only puts off the moment
//! at which the queue is due. So the order of messages never depends on who lingers.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use tallyfold_model::{Code, Error, Result};
use tokio::{sync::oneshot, time::Instant};

use super::{
    frame::{CallId, Frame, FrameWriter, Leg, MAX_CALLS, SMALL_BYTES, violation},
    header_compression::HeaderCompressor,
    outbox::Outbox,
    pulse::{PATIENCE, Pulse},
};
use crate::{MAX_MESSAGE_BYTES, Method, Progress, Purpose, request::Letter};

/// So many messages are company enough, and each holds the number of a call.
const MOST_LINGERING: usize = MAX_CALLS / 16;

pub struct Session {
    pub pulse: Pulse,
    outbox: Outbox,
    /// When the outbox must be written, if it holds anything.
    due: Option<Instant>,
    said: HeaderCompressor,
    heard: HeaderCompressor,
    /// Our calls, by their numbers.
    calls: Vec<Option<Call>>,
    /// How many of them should be answered soon.
    urgent_calls: usize,
    /// Their calls, until the reply is written.
    serving: BTreeMap<CallId, Served>,
    ended: Option<Error>,
}

struct Call {
    method: u8,
    reply: oneshot::Sender<Result<Bytes>>,
    /// Whether its handler may wait for news, so that it need not be answered soon even if it is hurried.
    is_held: bool,
    urgent: bool,
    progress: Option<Progress>,
}

struct Served {
    method: u8,
    /// Dropping it cancels the handler.
    cancel: Option<oneshot::Sender<()>>,
    is_hurried: bool,
}

impl Session {
    pub fn new(now: Instant) -> Self {
        Self {
            pulse: Pulse::new(now),
            outbox: Outbox::default(),
            due: None,
            said: HeaderCompressor::default(),
            heard: HeaderCompressor::default(),
            calls: Vec::new(),
            urgent_calls: 0,
            serving: BTreeMap::new(),
            ended: None,
        }
    }

    pub fn call(
        &mut self,
        method: Method,
        Letter { body, linger, reply_linger, progress }: Letter,
        now: Instant,
    ) -> Result<(CallId, oneshot::Receiver<Result<Bytes>>)> {
        if let Some(why) = &self.ended {
            return Err(why.clone());
        }
        let id = self.calls.iter().position(Option::is_none).unwrap_or(self.calls.len());
        if id == MAX_CALLS || (body.len() > SMALL_BYTES && self.is_backed_up()) {
            return Err(Error::new(Code::Overloaded, "too many calls are waiting for this node"));
        }
        let (reply, receiver) = oneshot::channel();
        self.calls.resize_with(self.calls.len().max(id + 1), || None);
        let is_held = method.purpose == Purpose::Feed;
        self.calls[id] = Some(Call { method: method.id, reply, is_held, urgent: false, progress });
        let id = id as CallId;
        self.outbox.push(id, Leg::Request { method: method.id }, method.purpose, body);
        self.send_within(linger);
        if !is_held && reply_linger < PATIENCE {
            self.expect_soon(id, now);
        }
        Ok((id, receiver))
    }

    /// The caller of an open call has stopped waiting.
    pub fn abandon(&mut self, id: CallId, method: Method, now: Instant) {
        if self.outbox.withdraw(id) {
            self.close_call(id);
            self.due = self.due.filter(|_| !self.outbox.is_empty());
            return;
        }
        if method.cancellable {
            self.signal(method.purpose, Frame::Cancel(id));
        }
        self.expect_soon(id, now);
    }

    /// Notes that a piece of one of our calls, or of its reply, has moved. Only some large messages are under way
    /// at once, so it counts for all calls of that method, which may be waiting their turn.
    pub fn note_progress(&self, id: CallId) {
        if let Some(Some(Call { method, progress: Some(_), .. })) = self.calls.get(usize::from(id))
        {
            let alike = self.calls.iter().flatten().filter(|it| it.method == *method);
            alike.filter_map(|it| it.progress.as_ref()).for_each(Progress::note);
        }
    }

    pub fn replied(&mut self, id: CallId, reply: Result<Bytes>) -> io::Result<()> {
        let call = self.close_call(id).ok_or_else(|| violation("a reply answers no call"))?;
        call.reply.send(reply).ok();
        Ok(())
    }

    /// Takes on a request of theirs. The receiver fires if they cancel it or the connection ends.
    pub fn begin_serving(&mut self, id: CallId, method: u8) -> io::Result<oneshot::Receiver<()>> {
        let (cancel, cancelled) = oneshot::channel();
        match self.serving.insert(id, Served { method, cancel: Some(cancel), is_hurried: false }) {
            None => Ok(cancelled),
            Some(_) => Err(violation("two open calls have one number")),
        }
    }

    pub fn cancel_serving(&mut self, id: CallId) {
        self.serving.entry(id).and_modify(|served| served.cancel = None);
    }

    pub fn reply(&mut self, id: CallId, purpose: Purpose, Letter { body, linger, .. }: Letter) {
        if let Some(&Served { is_hurried, .. }) = self.serving.get(&id) {
            self.outbox.push(id, Leg::Reply, purpose, body);
            self.send_within(if is_hurried { Duration::ZERO } else { linger });
        }
    }

    /// Ends the lingering of our open calls, there and back.
    pub fn hurry(&mut self) {
        if self.calls.iter().any(Option::is_some) {
            self.signal(Purpose::Maintenance, Frame::Hurry);
        }
        for id in 0..self.calls.len() {
            if self.calls[id].as_ref().is_some_and(|call| !call.is_held) {
                self.expect_soon(id as CallId, Instant::now());
            }
        }
    }

    /// Ends the lingering of replies to their open calls.
    pub fn be_hurried(&mut self) {
        self.serving.values_mut().for_each(|served| served.is_hurried = true);
        self.send_within(Duration::ZERO);
    }

    pub fn ping(&mut self, now: Instant) {
        if self.pulse.ping(now) {
            self.signal(Purpose::Maintenance, Frame::Ping);
        }
    }

    pub fn pong(&mut self) {
        self.signal(Purpose::Maintenance, Frame::Pong);
    }

    /// When the next packet should leave, if there is anything to put in it.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// The frames of a packet.
    pub fn read(&mut self, packet: Bytes) -> io::Result<Vec<Frame>> {
        Frame::read_all(&mut self.heard, packet)
    }

    /// The frames of the next packet, and what each of them is for and takes, less the end of their code.
    pub fn next_packet(&mut self) -> (Vec<u8>, Vec<(Purpose, usize)>) {
        let (mut frames, mut sizes) = (FrameWriter::new(&mut self.said), Vec::new());
        let mut begun = Vec::new();
        while let Some((purpose, frame)) = self.outbox.pop(frames.used_bytes()) {
            let start = frames.wire_bytes();
            let served = match frame {
                Frame::Piece { call, leg: Leg::Reply, .. } => self.serving.get(&call),
                _ => None,
            };
            let is_list = matches!(purpose, Purpose::Ledger | Purpose::Feed);
            frames.add(&frame, served.map_or(0, |it| it.method), is_list);
            sizes.push((purpose, frames.wire_bytes() - start));
            match frame {
                Frame::Piece { call, leg: Leg::Reply, last: true, .. } => {
                    self.serving.remove(&call);
                }
                Frame::Piece { call, leg: Leg::Request { .. }, last: false, .. } => {
                    begun.push(call)
                }
                _ => {}
            }
        }
        let frames = frames.finish();
        begun.into_iter().for_each(|call| self.note_progress(call));
        self.due = self.due.filter(|_| !self.outbox.is_empty());
        if !frames.is_empty() {
            self.pulse.wrote(Instant::now());
            self.pulse.is_writing = true;
        }
        (frames, sizes)
    }

    /// Whether so much waits to be written that no more work should be taken on.
    pub fn is_backed_up(&self) -> bool {
        self.outbox.queued_bytes() > MAX_MESSAGE_BYTES
    }

    pub fn is_owed_an_answer(&self) -> bool {
        self.urgent_calls > 0
    }

    pub fn is_unused(&self) -> bool {
        self.serving.is_empty() && self.calls.iter().all(Option::is_none)
    }

    /// Fails every call, now and later.
    pub fn end(&mut self, why: Error) {
        for call in self.calls.drain(..).flatten() {
            call.reply.send(Err(why.clone())).ok();
        }
        *self = Self { ended: Some(why), ..Self::new(self.pulse.heard_at) };
    }

    fn signal(&mut self, purpose: Purpose, frame: Frame) {
        self.outbox.signal(purpose, frame);
        self.send_within(Duration::ZERO);
    }

    fn send_within(&mut self, linger: Duration) {
        let is_crowded = self.outbox.small_frames() >= MOST_LINGERING;
        let latest = Instant::now() + if is_crowded { Duration::ZERO } else { linger };
        self.due =
            (!self.outbox.is_empty()).then(|| self.due.map_or(latest, |due| due.min(latest)));
    }

    fn expect_soon(&mut self, id: CallId, now: Instant) {
        let call = self.calls.get_mut(usize::from(id)).and_then(Option::as_mut);
        if let Some(call) = call.filter(|call| !call.urgent) {
            call.urgent = true;
            self.pulse.asked(now, self.urgent_calls > 0);
            self.urgent_calls += 1;
        }
    }

    fn close_call(&mut self, id: CallId) -> Option<Call> {
        let call = self.calls.get_mut(usize::from(id))?.take()?;
        self.urgent_calls -= usize::from(call.urgent);
        Some(call)
    }
}
