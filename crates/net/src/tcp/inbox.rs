//! Puts large messages together again, within a budget of memory that all connections share.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use tallyfold_model::{Code, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    frame::{CallId, Leg, violation},
    outbox::MAX_UNDER_WAY,
};
use crate::MAX_MESSAGE_BYTES;

pub struct Inbox {
    budget_bytes: Arc<Semaphore>,
    /// `None` is a message that went over the budget, and whose pieces are being thrown away.
    under_way: BTreeMap<(CallId, Leg), Option<Growing>>,
}

#[derive(Default)]
struct Growing {
    body: Vec<u8>,
    charge: Option<OwnedSemaphorePermit>,
}

/// A whole message. It counts against the budget until `charge` is dropped.
pub struct Message {
    pub body: Bytes,
    pub charge: Option<OwnedSemaphorePermit>,
}

impl Inbox {
    pub fn new(budget_bytes: Arc<Semaphore>) -> Self {
        Self { budget_bytes, under_way: BTreeMap::new() }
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
            None => Some(Growing::default()),
            Some(so_far) => so_far,
        };
        let grown = so_far.and_then(|so_far| so_far.grow(&piece, &self.budget_bytes));
        if last {
            let message =
                grown.map(|Growing { body, charge }| Message { body: body.into(), charge });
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
    fn grow(mut self, piece: &[u8], budget_bytes: &Arc<Semaphore>) -> Option<Self> {
        let more = budget_bytes.clone().try_acquire_many_owned(piece.len() as u32).ok()?;
        match &mut self.charge {
            Some(charge) => charge.merge(more),
            None => self.charge = Some(more),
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
        let budget_bytes = Arc::new(Semaphore::new(10));
        let mut inbox = Inbox::new(budget_bytes.clone());
        let mut add = |last| inbox.add((0, Leg::Reply), Bytes::from_static(b"123456"), last);
        assert!(add(false).unwrap().is_none());
        assert!(add(false).unwrap().is_none());
        assert_eq!(budget_bytes.available_permits(), 10);
        assert_eq!(add(true).unwrap().unwrap().err().unwrap().code, Code::Overloaded);
    }
}
