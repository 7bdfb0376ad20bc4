//! `tallyfold cluster`: a cluster of processes on this machine, and the few commands that also
//! apply to one on many.
//!
//! ```text
//! D/cluster.json   the nodes and the choices made when the cluster was created
//! D/certs/         if it is secure, all that `tallyfold certs` makes
//! D/n7/data/       the node's disk, which may be wiped or swapped while it is down
//! D/n7/node.toml   its settings, written at each start
//! D/n7/node.log    what it has said
//! D/n7/node.pid    its process id; locked for exactly as long as that process lives
//! ```

mod admin;
mod finalize;
mod give_up;
mod local;
mod plan;
mod process;
mod set_time;

use std::path::{Path, PathBuf};

use anyhow::Result;
use tallyfold_client::Credentials;
use tallyfold_model::NodeId;

pub use local::{down, up};
pub use plan::Shape;

use crate::settings::Role;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or the nodes of one that are not running
    Up {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        shape: Shape,
    },
    /// Start one node again, on whatever its data folder now holds
    Start {
        #[command(flatten)]
        folder: Folder,
        /// Such as n3
        #[arg(long, value_name = "ID")]
        node: NodeId,
    },
    /// Show the nodes and the health of the data
    Status(Folder),
    /// Stop all nodes, and keep the data
    Down(Folder),
    /// Make a new cluster of nodes that were started with `tallyfold node --seeds ...`
    Init {
        /// The HTTP address of every node that is to be a founder
        #[arg(required = true, value_name = "HOST:PORT")]
        nodes: Vec<String>,
        #[command(flatten)]
        credentials: Credentials,
    },
    /// Move a node's data to the others, and wait until it has left the cluster for good
    Retire {
        /// The folder of a cluster on this machine
        #[arg(long, required_unless_present = "url", conflicts_with = "url")]
        dir: Option<PathBuf>,
        /// Or the HTTP address of a gateway that stays
        #[arg(long)]
        url: Option<String>,
        #[command(flatten)]
        credentials: Credentials,
        /// Such as n3
        #[arg(long, value_name = "ID")]
        node: NodeId,
    },
    /// End a rolling upgrade: use what the new release adds, after which no node can go back
    #[command(alias = "finalise")]
    Finalize(crate::connect::Args),
    /// List a table's batches whose every copy is destroyed, and go on without them
    GiveUp(give_up::Args),
    /// Set the time that retention goes by, after an outage of every voter's machine
    SetTime(set_time::Args),
    /// Have a ledger that has forgotten confirmed entries go on without them
    AcceptLoss {
        /// The HTTP address of a voter
        #[arg(long)]
        url: String,
        #[command(flatten)]
        credentials: Credentials,
    },
}

#[derive(clap::Args)]
pub struct Folder {
    /// The folder that holds the cluster's data, settings and logs
    #[arg(long)]
    dir: PathBuf,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Up { folder, shape } => {
                let plan = up(&folder.dir, &shape).await?;
                println!("{} up; see {}", count(plan.nodes.len()), plan.file().display());
                for gateway in plan.with_role(Role::Gateway) {
                    println!(
                        "  gateway {} in {}: {}",
                        gateway.id,
                        gateway.site,
                        gateway.client().url()
                    );
                }
                if let Some(certs) = plan.certs().as_deref().map(Path::display) {
                    println!("use it with --ca {certs}/ca.pem --token @{certs}/root.token");
                }
                Ok(())
            }
            Self::Start { folder, node } => local::start(&folder.dir, node).await,
            Self::Status(folder) => local::status(&folder.dir).await,
            Self::Down(folder) => {
                println!("{} stopped", count(down(&folder.dir).await?));
                Ok(())
            }
            Self::Init { nodes, credentials } => admin::init(&nodes, &credentials).await,
            Self::Finalize(args) => finalize::run(args).await,
            Self::SetTime(args) => set_time::run(args).await,
            Self::AcceptLoss { url, credentials } => {
                admin::accept_loss(credentials.client(&url)).await
            }
            Self::GiveUp(args) => give_up::run(args).await,
            Self::Retire { dir: Some(dir), node, .. } => local::retire(&dir, node).await,
            Self::Retire { url, credentials, node, .. } => {
                admin::retire(url.map(|url| credentials.client(&url)).as_slice(), node).await
            }
        }
    }
}

fn count(nodes: usize) -> String {
    format!("{nodes} node{}", if nodes == 1 { "" } else { "s" })
}
