//! Puts large messages together again, within a budget of memory that all connections share.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error, Result};

use super::{
    frame::{CallId, Leg, violation},
    outbox::MAX_UNDER_WAY,
};
use crate::MAX_MESSAGE_BYTES;

pub struct Inbox {
    budget: Budget,
    /// `None` is a message that went over the budget, and whose pieces are being thrown away.
    under_way: BTreeMap<(CallId, Leg), Option<Growing>>,
}

struct Growing {
    body: Vec<u8>,
    charge: Reservation,
}

/// A whole message. It counts against the budget until `charge` is dropped.
pub struct Message {
    pub body: Bytes,
    pub charge: Option<Reservation>,
}

impl Inbox {
    pub fn new(budget: Budget) -> Self {
        Self { budget, under_way: BTreeMap::new() }
    }

    /// Takes a piece, and after the last gives the message or the reason why it was not kept.
    pub fn add(
        &mut self,
        name: (CallId, Leg),
        piece: Bytes,
        last: bool,
    ) -> io::Result<Option<Result<Message>>> {
        let so_far = match self.under_way.remove(&name) {
            // Messages in one piece go uncharged, so that copies never crowd out heartbeats.
            None if last => return Ok(Some(Ok(Message { body: piece, charge: None }))),
            None => Some(Growing { body: Vec::new(), charge: self.budget.empty_reservation() }),
            Some(so_far) => so_far,
        };
        let grown = so_far.and_then(|so_far| so_far.grow(&piece));
        if last {
            let message = grown.map(|Growing { body, charge }| Message {
                body: body.into(),
                charge: Some(charge),
            });
            let full = || Error::new(Code::Overloaded, "too many large messages are arriving");
            return Ok(Some(message.ok_or_else(full)));
        }
        self.under_way.insert(name, grown);
        if self.under_way.len() > MAX_UNDER_WAY {
            return Err(violation("too many messages are under way at once"));
        }
        Ok(None)
    }
}

impl Growing {
    fn grow(mut self, piece: &[u8]) -> Option<Self> {
        if !self.charge.try_resize(self.body.len() + piece.len(), 0) {
            return None;
        }
        self.body.extend_from_slice(piece);
        (self.body.len() <= MAX_MESSAGE_BYTES).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_over_the_budget_is_refused_and_gives_its_share_back() {
        let budget = Budget::new(10);
        let mut inbox = Inbox::new(budget.clone());
        let mut add = |last| inbox.add((0, Leg::Reply), Bytes::from_static(b"123456"), last);
        assert!(add(false).unwrap().is_none());
        assert!(add(false).unwrap().is_none());
        assert_eq!(budget.reserved_bytes(), 0);
        assert_eq!(add(true).unwrap().unwrap().err().unwrap().code, Code::Overloaded);
    }
}
