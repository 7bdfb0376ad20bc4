//! Several processes, usually on several machines, that share the load of one run.
//!
//! Each has its share of the producers and of the queries, and all go through the same phases in
//! step. The first process listens for the others, and alone changes the catalog, reads the nodes'
//! counters and reports. They talk to each other directly, so none of it is among the measured bytes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::meters::Share;

/// How far apart the processes may be started.
const START_WITHIN: Duration = Duration::from_secs(120);

/// The largest message is the record of all batches, which at the national scale has about 2 GB.
const MOST_MESSAGE_BYTES: usize = u32::MAX as usize;

/// The options that make a run one of several.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "team", requires = "running")]
pub struct Args {
    /// Share the load with other processes, which connect to this address. It has no TLS
    #[arg(long, value_name = "HOST:PORT", requires = "processes")]
    listen: Option<String>,
    /// How many processes share the load, this one included
    #[arg(long, requires = "listen", value_parser = clap::value_parser!(u32).range(2..=1_000))]
    processes: Option<u32>,
    /// Take a share of the load from the process that listens here, which has the same options
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["listen", "json"])]
    join: Option<String>,
}

/// This process's connections to the others. It has none if it runs alone.
pub struct Team {
    pub share: Share,
    /// The first process has one to each other, in order. Each other has one to the first.
    links: Vec<Link>,
}

impl Team {
    /// Waits until all processes have connected.
    pub async fn form(args: &Args) -> Result<Self> {
        let deadline = Instant::now() + START_WITHIN;
        if let Some(address) = &args.join {
            let mut link = loop {
                match TcpStream::connect(address).await {
                    Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
                    stream => {
                        break Link::over(stream.with_context(|| format!("joining {address}"))?)?;
                    }
                }
            };
            let greeting = timeout_at(deadline, link.receive()).await;
            let share = greeting.with_context(|| format!("{address} is not a benchmark"))??;
            return Ok(Self { share, links: vec![link] });
        }

        let (count, mut links) = (args.processes.unwrap_or(1), Vec::new());
        if let Some(address) = &args.listen {
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("listening on {address}"))?;
            for index in 1..count {
                let accepted = timeout_at(deadline, listener.accept()).await;
                let (stream, _) = accepted
                    .with_context(|| format!("only {index} of {count} processes came"))??;
                let mut link = Link::over(stream)?;
                link.send(encode(&Share { index, count })?).await?;
                links.push(link);
            }
        }
        Ok(Self { share: Share { index: 0, count }, links })
    }

    pub fn is_first(&self) -> bool {
        self.share.index == 0
    }

    /// Waits until every process has called this, and gives each the values of all, in their order.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, own: T) -> Result<Vec<T>> {
        if !self.is_first() {
            self.links[0].send(encode(&own)?).await?;
            return self.links[0].receive().await;
        }
        let mut all = vec![own];
        for link in &mut self.links {
            all.push(link.receive().await?);
        }
        if !self.links.is_empty() {
            let message = encode(&all)?;
            for link in &mut self.links {
                link.send(message.clone()).await?;
            }
        }
        Ok(all)
    }

    /// Fails in every process, unless all describe their runs alike.
    pub async fn agree(&mut self, description: String) -> Result<()> {
        let all = self.gather(description).await?;
        for other in &all {
            ensure!(*other == all[0], "the processes have different options:\n{}\n{other}", all[0]);
        }
        Ok(())
    }
}

struct Link(Framed<TcpStream, LengthDelimitedCodec>);

impl Link {
    const LOST: &str = "another process of the benchmark has ended";

    fn over(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(
            LengthDelimitedCodec::builder().max_frame_length(MOST_MESSAGE_BYTES).new_framed(stream),
        ))
    }

    async fn send(&mut self, message: Bytes) -> Result<()> {
        self.0.send(message).await.context(Self::LOST)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let message = self.0.next().await.context(Self::LOST)?.context(Self::LOST)?;
        postcard::from_bytes(&message).context("another process is not of this version")
    }
}

fn encode(value: &impl Serialize) -> Result<Bytes> {
    Ok(postcard::to_stdvec(value)?.into())
}
