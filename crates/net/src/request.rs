//! What a message must declare in order to be sent.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_model::{Code, Error, Result, Version, WholeError, encoding};
use tokio::time::Instant;

use crate::{Progress, bulk::Ticket};

/// The most that a request or a reply may take, once encoded.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Why bytes are sent. Every byte is metered under one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    /// Consensus, commits and reads of the newest snapshot.
    Ledger,
    /// Workers following the ledger. Such calls are expected to wait long for their replies.
    Feed,
    /// New batches on their way to replicas.
    Copy,
    /// Old batches on their way to replicas that lack them.
    Repair,
    /// Queries and partials.
    Query,
    /// Greetings, probes and health.
    Maintenance,
}

impl Purpose {
    /// The purpose as metrics name it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Feed => "feed",
            Self::Copy => "copy",
            Self::Repair => "repair",
            Self::Query => "query",
            Self::Maintenance => "upkeep",
        }
    }
}

/// A kind of call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Method {
    /// Its number on the wire: 1-31 for the ledger, 32-63 ingest, 64-95 query, 96-127 node.
    pub id: u8,
    /// What its requests and replies are metered under.
    pub purpose: Purpose,
    /// Whether the handler is dropped when its caller stops waiting. If not, it runs to its end.
    pub cancellable: bool,
}

/// How long the two messages of a call may wait for a packet that is going their way anyhow. A
/// packet's headers outweigh a small message, so one that gets such a lift costs a fraction. See also
/// [`Net::hurry`](crate::Net::hurry).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Linger {
    /// On the way there.
    pub request: Duration,
    /// On the way back. An error never lingers.
    pub reply: Duration,
}

impl Linger {
    /// The request may wait until a moment, if one is given.
    pub fn until(moment: Option<Instant>) -> Self {
        Self { request: moment.map_or(Duration::ZERO, |it| it - Instant::now()), ..Self::default() }
    }
}

/// An encoded request or reply, and how long it may linger.
#[derive(Clone, Default)]
pub(crate) struct Letter {
    pub body: Bytes,
    pub linger: Duration,
    /// For a request, how long its reply may.
    pub reply_linger: Duration,
    /// For a bulky request, what is told as its bytes or those of its reply move.
    pub progress: Option<Progress>,
}

impl Letter {
    /// One that leaves at once.
    pub fn of(body: Bytes) -> Self {
        Self { body, ..Self::default() }
    }
}

/// A message that asks for a reply.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    /// How it travels.
    const METHOD: Method;
    /// The version that has added it. Calls fail until that is [active](crate::Versions::has).
    const SINCE: Version = Version::FIRST;
    /// Whether it may pass between nodes that know of different [losses](crate::Net::note_losses).
    const SPANS_LOSSES: bool = false;
    /// Whether consensus waits for it, so that it is handled on the thread that has read it. Between
    /// [replicas of the ledger](crate::Net::note_replicas) that is the thread for consensus.
    const IS_CONSENSUS: bool = false;
    /// Whether it or its reply may take long to cross a link. Its timeout then counts only silence, and from
    /// version 13 on a long reply comes in pieces, and may exceed [`MAX_MESSAGE_BYTES`].
    const IS_BULKY: bool = false;

    /// How long this call may wait for company.
    fn linger(&self) -> Linger {
        Linger::default()
    }

    /// Whether a reply goes at once even though its request let it linger.
    fn is_pressing(_reply: &Self::Reply) -> bool {
        false
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Result<Bytes> {
    bounded(encoding::encode(message)?)
}

pub(crate) fn bounded(bytes: Vec<u8>) -> Result<Bytes> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        let message = format!("a message of {} bytes is too large to send", bytes.len());
        return Err(Error::new(Code::TooLarge, message));
    }
    Ok(bytes.into())
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match encoding::take(bytes) {
        Ok((message, [])) => Ok(message),
        Ok(_) => Err(Error::corrupt("a message has bytes after its end")),
        Err(error) => Err(Error::corrupt(format!("a message cannot be read: {}", error.message))),
    }
}

/// A reply as it travels. Its errors look alike whatever the request was.
#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome<T> {
    Done(T),
    /// A node of version 12 sends this until it has heard that its version is active.
    Refused(Error),
    RefusedWithReason(WholeError),
    /// It needs version 13.
    Parked(Ticket),
}

impl<T> Outcome<T> {
    pub fn into_result(self) -> Result<T> {
        match self {
            Self::Done(reply) => Ok(reply),
            Self::Refused(error) => Err(error),
            Self::RefusedWithReason(error) => Err(error.into()),
            Self::Parked(_) => Err(Error::corrupt("a reply that must come whole has been parked")),
        }
    }
}

pub(crate) fn decode_reply<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode::<Outcome<T>>(bytes)?.into_result()
}

/// An error as the reply to any request.
pub(crate) fn refusal(error: Error) -> Letter {
    Letter::of(encode(&Outcome::<()>::RefusedWithReason(error.into())).unwrap_or_default())
}
