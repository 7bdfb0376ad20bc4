//! The members that an operator has chosen to do without while accepting a loss.
//!
//! That acceptance makes the voters which had seen more restart together, and they would then wait for the
//! same members again. So each notes them beside its log. The note is short-lived, since in a copy of the
//! disk it would excuse the very members that might show the copy to be old.

use std::time::Duration;

use tallyfold_model::NodeId;
use tokio::time::sleep;

use crate::{node::Node, storage::frame};

/// A voter that has not stopped by then had seen nothing that was lost.
const LIFE: Duration = Duration::from_secs(30);

async fn path(node: &Node) -> String {
    format!("{}/excused", node.cluster.id.wait().await.folder())
}

/// Without the note the operator must only repeat the command, so a disk that fails stops nothing.
pub(super) async fn note(node: &Node, members: Vec<NodeId>) {
    let (host, path) = (node.host.clone(), path(node).await);
    let (disk, file) = (host.clone(), path.clone());
    let _ = host.io(move || disk.replace(&file, &frame::seal(&members))).await;
    node.host.spawn(async move {
        sleep(LIFE).await;
        let _ = host.clone().io(move || host.remove(&path)).await;
    });
}

/// Reads the note, and deletes it.
pub(super) async fn take(node: &Node) -> Vec<NodeId> {
    let (disk, path) = (node.host.clone(), path(node).await);
    let take = move || {
        let members = frame::load(&disk, &path).ok()??;
        disk.remove(&path).ok().map(|()| members)
    };
    node.host.io(take).await.unwrap_or_default()
}
