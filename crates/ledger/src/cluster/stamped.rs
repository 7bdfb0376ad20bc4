//! Messages that bear their cluster's id.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_model::Version;
use tallyfold_net::{Linger, Method, Purpose, Request};

use super::ClusterId;

/// A request that only a node of the same cluster may make.
pub(crate) trait Message: Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const METHOD: Method;
    /// See [`Request::SINCE`].
    const SINCE: Version = Version::FIRST;
    /// See [`Request::IS_CONSENSUS`].
    const IS_CONSENSUS: bool = matches!(Self::METHOD.purpose, Purpose::Ledger);
    /// See [`Request::IS_BULKY`].
    const IS_BULKY: bool = false;

    /// See [`Request::linger`].
    fn linger(&self) -> Linger {
        Linger::default()
    }

    /// See [`Request::is_pressing`].
    fn is_pressing(_reply: &Self::Reply) -> bool {
        false
    }
}

macro_rules! message {
    ($name:ty => $reply:ty, $id:literal, $purpose:ident $(, { $($more:item)* })?) => {
        $crate::cluster::message!($name => $reply, $id, $purpose, cancellable: false $(, { $($more)* })?);
    };
    ($name:ty => $reply:ty, $id:literal, $purpose:ident, cancellable: $cancellable:literal $(, { $($more:item)* })?) => {
        impl $crate::cluster::Message for $name {
            type Reply = $reply;
            const METHOD: tallyfold_net::Method = tallyfold_net::Method {
                id: $id,
                purpose: tallyfold_net::Purpose::$purpose,
                cancellable: $cancellable,
            };
            $($($more)*)?
        }
    };
}
pub(crate) use message;

#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped<M>(pub ClusterId, pub M);

impl<M: Message> Request for Stamped<M> {
    type Reply = M::Reply;
    const METHOD: Method = M::METHOD;
    const SINCE: Version = M::SINCE;
    const SPANS_LOSSES: bool = true;
    const IS_CONSENSUS: bool = M::IS_CONSENSUS;
    const IS_BULKY: bool = M::IS_BULKY;

    fn linger(&self) -> Linger {
        self.1.linger()
    }

    fn is_pressing(reply: &M::Reply) -> bool {
        M::is_pressing(reply)
    }
}
