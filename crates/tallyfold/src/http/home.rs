//! The URL in `Tallyfold-Home` names the cluster as well as the node: `http://db7:7001/c/5c03e7a1`.
//!
//! A producer may keep it for long, and the address may go to a node of another cluster meanwhile.

use axum::http::Uri;
use tallyfold_model::Code;
use tallyfold_node::Node;

use super::Failure;

const PREFIX: &str = "/c/";

/// The hint for a node of this cluster that is reached at `url`.
pub fn hint(node: &Node, url: &str) -> Option<String> {
    Some(format!("{url}{PREFIX}{:08x}", node.cluster_id()?))
}

/// Takes the cluster's id off a path that has one, and turns away a request for another cluster.
pub fn check(node: &Node, uri: &mut Uri) -> Result<(), Failure> {
    let Some((id, rest)) = split(uri) else { return Ok(()) };
    if node.cluster_id() != Some(id) {
        let why = format!("this node is not of cluster {id:08x}; send the request to a gateway");
        return Err(Failure::new(Code::Unavailable, why));
    }
    *uri = rest;
    Ok(())
}

fn split(uri: &Uri) -> Option<(u32, Uri)> {
    let path = uri.path_and_query()?.as_str().strip_prefix(PREFIX)?;
    let (id, rest) = path.split_at(path.find('/')?);
    Some((u32::from_str_radix(id, 16).ok()?, rest.parse().ok()?))
}
