//! What waits to be written, and in which order.
//!
//! Small messages go first and whole. Large ones fill the rest of each packet by turns, so a
//! heartbeat waits for at most one packet of a 64 MiB copy.

use std::collections::VecDeque;

use bytes::Bytes;

use super::frame::{CallId, Frame, Leg, MAX_FRAME_OVERHEAD_BYTES, MAX_PACKET_BYTES, SMALL_BYTES};
use crate::Purpose;

/// Large messages that may be under way at once, and so half-received by the other side.
pub const MAX_UNDER_WAY: usize = 8;

#[derive(Default)]
pub struct Outbox {
    small: VecDeque<(Purpose, Frame)>,
    /// The first [`MAX_UNDER_WAY`] take turns.
    large: VecDeque<Large>,
    queued_bytes: usize,
}

struct Large {
    call: CallId,
    leg: Leg,
    purpose: Purpose,
    rest: Bytes,
    begun: bool,
}

impl Outbox {
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn small_frames(&self) -> usize {
        self.small.len()
    }

    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    pub fn push(&mut self, call: CallId, leg: Leg, purpose: Purpose, body: Bytes) {
        self.queued_bytes += body.len();
        if body.len() <= SMALL_BYTES {
            self.small.push_back((purpose, Frame::Piece { call, leg, body, last: true }));
        } else {
            self.large.push_back(Large { call, leg, purpose, rest: body, begun: false });
        }
    }

    /// Queues a frame that has no body.
    pub fn signal(&mut self, purpose: Purpose, frame: Frame) {
        let signal = (purpose, frame);
        if !self.small.contains(&signal) {
            self.small.push_back(signal);
        }
    }

    /// Takes back a request of which nothing has been sent, and says whether there was one.
    pub fn withdraw(&mut self, request: CallId) -> bool {
        let is_it = |call, leg| call == request && leg != Leg::Reply;
        let mut freed_bytes = None;
        self.small.retain(|(_, frame)| match frame {
            Frame::Piece { call, leg, body, .. } if is_it(*call, *leg) => {
                freed_bytes = Some(body.len());
                false
            }
            _ => true,
        });
        if let Some(at) = self.large.iter().position(|l| is_it(l.call, l.leg) && !l.begun) {
            freed_bytes = self.large.remove(at).map(|large| large.rest.len());
        }
        self.queued_bytes -= freed_bytes.unwrap_or(0);
        freed_bytes.is_some()
    }

    /// The next frame for a packet that already holds `used_bytes`, if one fits.
    pub fn pop(&mut self, used_bytes: usize) -> Option<(Purpose, Frame)> {
        let space = MAX_PACKET_BYTES.checked_sub(used_bytes + MAX_FRAME_OVERHEAD_BYTES)?;
        let (purpose, frame) = match self.small.front() {
            Some((_, Frame::Piece { body, .. })) if body.len() > space => return None,
            Some(_) => self.small.pop_front()?,
            None => self.cut_large(space)?,
        };
        if let Frame::Piece { body, .. } = &frame {
            self.queued_bytes -= body.len();
        }
        Some((purpose, frame))
    }

    fn cut_large(&mut self, space: usize) -> Option<(Purpose, Frame)> {
        let mut large = self.large.pop_front_if(|_| space > 0)?;
        let body = large.rest.split_to(space.min(large.rest.len()));
        let Large { call, leg, purpose, .. } = large;
        let last = large.rest.is_empty();
        if !last {
            let turn = self.large.len().min(MAX_UNDER_WAY - 1);
            self.large.insert(turn, Large { begun: true, ..large });
        }
        Some((purpose, Frame::Piece { call, leg, body, last }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_call(outbox: &mut Outbox) -> Option<CallId> {
        match outbox.pop(0)? {
            (_, Frame::Piece { call, .. }) => Some(call),
            _ => None,
        }
    }

    #[test]
    fn a_heartbeat_overtakes_a_copy() {
        let mut outbox = Outbox::default();
        outbox.push(0, Leg::Reply, Purpose::Copy, vec![0; 64 << 20].into());
        assert_eq!(next_call(&mut outbox), Some(0));
        outbox.push(1, Leg::Reply, Purpose::Ledger, vec![0; 20].into());
        assert_eq!(next_call(&mut outbox), Some(1));
        assert_eq!(next_call(&mut outbox), Some(0));
    }

    #[test]
    fn only_a_request_that_has_not_begun_can_be_taken_back() {
        let mut outbox = Outbox::default();
        for call in [0, 1] {
            outbox.push(call, Leg::Request { method: 1 }, Purpose::Copy, vec![0; 1 << 20].into());
        }
        outbox.pop(0);
        assert!(!outbox.withdraw(0));
        assert!(outbox.withdraw(1));
        while let Some(call) = next_call(&mut outbox) {
            assert_eq!(call, 0);
        }
        assert_eq!(outbox.queued_bytes(), 0);
    }
}
