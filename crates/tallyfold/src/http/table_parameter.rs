//! `?table=NAME` stands in for the `-` of `/v1/tables/-/…`.
//!
//! Clients and proxies fold the names `.` and `..` out of a path, even if they are escaped. The name is put
//! in its place before the request is routed, so that rights are checked on the very table that is served.

use axum::http::Uri;

pub fn move_into_path(uri: &mut Uri) {
    if let Some(moved) = with_table_in_path(uri) {
        *uri = moved;
    }
}

fn with_table_in_path(uri: &Uri) -> Option<Uri> {
    let rest = uri.path().strip_prefix("/v1/tables/-/")?;
    let mut parameters = Vec::from_iter(uri.query()?.split('&'));
    let at = parameters.iter().position(|it| it.starts_with("table="))?;
    let name = parameters.remove(at).strip_prefix("table=")?;
    // These two signs mean something else in a path.
    let name = name.replace('+', "%20").replace('/', "%2F");
    let mark = if parameters.is_empty() { "" } else { "?" };
    format!("/v1/tables/{name}/{rest}{mark}{}", parameters.join("&")).parse().ok()
}
