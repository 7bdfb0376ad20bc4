//! The first thing that each side says: its versions, its cluster and its name.
//!
//! Addresses are reused, so no request is sent before the other side's hello shows it to be the
//! node that was meant. Names are reused too, so it also has the number that its cluster drew when it
//! was founded. A node that has none yet knows nothing, and hangs up on everybody when it gets one.

use std::io::Result;

use serde::{Deserialize, Serialize};
use tallyfold_model::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::frame::{Packets, violation};
use crate::{
    Versions,
    request::{decode, encode},
};

const MAGIC: [u8; 4] = *b"TFLD";
/// Covers the hello and the packets. Nodes that differ in it cannot talk at all, so frames and messages
/// change by [`Versions`] instead.
const VERSION: u8 = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub versions: Versions,
    pub cluster: String,
    pub cluster_id: Option<u32>,
    pub node: NodeId,
    /// Drawn at each start.
    pub process: u32,
    pub site: String,
    /// Where the sender says that it listens.
    pub address: String,
    /// Counts up with each connection of the sender's, and wraps around.
    pub serial: u8,
}

impl Hello {
    /// Says this hello and hears the other side's. Also gives the number of bytes sent.
    pub async fn exchange(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<(Self, usize)> {
        let body = encode(self).map_err(|error| violation(error.message))?;
        let ours = [&MAGIC[..], &[VERSION], &Packets::default().seal(&body)].concat();
        stream.write_all(&ours).await?;
        stream.flush().await?;

        let mut preamble = [0; 5];
        stream.read_exact(&mut preamble).await?;
        let [magic @ .., version] = preamble;
        if magic != MAGIC {
            let what = "the other side is no Tallyfold node, or only one of the two uses TLS";
            return Err(violation(what));
        }
        if version != VERSION {
            let what = format!("the other node speaks version {version}, and this one {VERSION}");
            return Err(violation(what));
        }
        let body = Packets::default().read(stream).await?;
        let theirs: Self = decode(&body).map_err(|error| violation(error.message))?;
        if theirs.cluster != self.cluster {
            let (theirs, ours) = (theirs.cluster, &self.cluster);
            return Err(violation(format!("the other node's cluster is {theirs:?}, not {ours:?}")));
        }
        Ok((theirs, ours.len()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_mutated_hello_is_refused_unless_it_names_our_cluster() {
        let ours = Hello {
            versions: Versions::default(),
            cluster: "ours".into(),
            cluster_id: Some(7),
            node: NodeId(300),
            process: 1,
            site: "north".into(),
            address: "north:1".into(),
            serial: 0,
        };
        let body = encode(&ours).unwrap();
        let say = |body: &[u8]| [&MAGIC[..], &[VERSION], &Packets::default().seal(body)].concat();
        let hear = |said: Vec<u8>| {
            let mut stream = tokio::io::join(&said[..], tokio::io::sink());
            ours.exchange(&mut stream).now_or_never().expect("the stream has ended")
        };
        hear(say(&body)).unwrap();
        tallyfold_mutate::for_cases(2000, 1 << 20, |mut mutator| {
            for said in [say(&mutator.bytes(&body)), mutator.bytes(&say(&body))] {
                assert!(hear(said).ok().is_none_or(|(theirs, _)| theirs.cluster == ours.cluster));
            }
        });
    }
}
