//! Calls that bear the cluster's id, and that a node of any other cluster refuses.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_model::{Error, NodeId, Result, Version};
use tallyfold_net::{Linger, Method, Request};

use super::{Cluster, ClusterId};

/// A request that only a node of the same cluster may make.
pub(crate) trait Message: Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const METHOD: Method;
    /// See [`Request::SINCE`].
    const SINCE: Version = Version::FIRST;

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
struct Stamped<M>(ClusterId, M);

impl<M: Message> Request for Stamped<M> {
    type Reply = M::Reply;
    const METHOD: Method = M::METHOD;
    const SINCE: Version = M::SINCE;
    const SPANS_LOSSES: bool = true;

    fn linger(&self) -> Linger {
        self.1.linger()
    }

    fn is_pressing(reply: &M::Reply) -> bool {
        M::is_pressing(reply)
    }
}

impl Cluster {
    /// Fails unless this node belongs to that cluster.
    pub fn check(&self, id: ClusterId) -> Result<()> {
        if self.id.get() == Some(&id) {
            return Ok(());
        }
        Err(Error::unavailable(format!("{} is not of cluster {:08x}", self.me.id, id.0)))
    }

    /// Answers one kind of message, from nodes of this cluster only.
    pub fn serve<S: Send + Sync + 'static, M: Message, F>(
        self: &Arc<Self>,
        server: &Arc<S>,
        handler: fn(Arc<S>, NodeId, M) -> F,
    ) where
        F: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        let cluster = self.clone();
        let server = server.clone();
        self.net.serve(move |from, Stamped(id, message)| {
            let work = cluster.check(id).map(|()| handler(server.clone(), from, message));
            async move { work?.await }
        });
    }

    pub async fn call<M: Message>(
        &self,
        to: NodeId,
        message: M,
        timeout: Duration,
    ) -> Result<M::Reply> {
        let id =
            self.id.get().ok_or_else(|| Error::unavailable("this node is in no cluster yet"))?;
        let call = self.net.call(to, &Stamped(*id, message), timeout);
        call.await
    }

    /// The same for whichever node listens at an address.
    pub async fn call_address<M: Message>(
        &self,
        address: &str,
        message: M,
        timeout: Duration,
    ) -> Result<M::Reply> {
        let id = *self.id.wait().await;
        let call = self.net.call_address(address, &Stamped(id, message), timeout);
        call.await
    }
}
