//! The URL in `Tallyfold-Home` names the cluster as well as the node: `http://db7:7001/c/5c03e7a1`.
//!
//! A producer may keep it for long, and the address may go to a node of another cluster meanwhile.

use std::sync::Arc;

use axum::{Router, body::Body, http::Uri, response::IntoResponse};
use futures::FutureExt;
use hyper::{
    Request,
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::service::TowerToHyperService;
use tallyfold_model::Code;
use tallyfold_node::Node;

use super::{App, Failure, Routes, body};

const PREFIX: &str = "/c/";

/// The hint for a node of this cluster that is reached at `url`.
pub fn hint(node: &Node, url: &str) -> Option<String> {
    Some(format!("{url}{PREFIX}{:08x}", node.cluster_id()?))
}

/// Takes the cluster's id off a path that has one, and turns away a request for another cluster.
/// As middleware this would need a second router, which would cost each request as much as the first.
pub fn checked(app: Arc<App>, router: Router) -> impl Routes {
    let router = TowerToHyperService::new(router);
    service_fn(move |mut request: Request<Incoming>| {
        if let Some((id, rest)) = split(request.uri()) {
            if app.node.cluster_id() != Some(id) {
                let why =
                    format!("this node is not of cluster {id:08x}; send the request to a gateway");
                let declining =
                    body::decline(request.map(Body::new), Failure::new(Code::Unavailable, why));
                return declining.map(|it| Ok(it.into_response())).boxed().left_future();
            }
            *request.uri_mut() = rest;
        }
        router.call(request).right_future()
    })
}

fn split(uri: &Uri) -> Option<(u32, Uri)> {
    let path = uri.path_and_query()?.as_str().strip_prefix(PREFIX)?;
    let (id, rest) = path.split_at(path.find('/')?);
    Some((u32::from_str_radix(id, 16).ok()?, rest.parse().ok()?))
}
