//! The forms in which an answer can be asked for, by `Accept`.
//!
//! JSON that breaks off is not JSON. CSV and Arrow have no such end, so they rely on HTTP's: a
//! length, or a last chunk that is sent only if all went well. A file or a pipe loses that sign, so
//! their bytes [break off](body::respond) where no reader takes them for whole. Their facts go in headers.

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue, Version, header},
    response::Response,
};
use futures::{StreamExt, stream::BoxStream};
use http_body_util::BodyExt;
use tallyfold_model::{Code, Error, Result};
use tallyfold_node::{Facts, json, tabular};
use tallyfold_query::Answer;
use tokio::time::Instant;

use super::body::{self, ARROW};

const JSON: &str = "application/json";
const CSV: &str = "text/csv";
const STATS: HeaderName = HeaderName::from_static("tallyfold-stats");
/// Clients and proxies limit the length of a header, but join those that share a name.
const HEADER_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub struct Form {
    media_type: &'static str,
    has_chunks: bool,
}

impl Form {
    /// The first of ours that the client lists, or else JSON.
    pub fn wanted_by(request: &Request) -> Self {
        let lists =
            request.headers().get_all(header::ACCEPT).iter().filter_map(|it| it.to_str().ok());
        let mut listed = lists.flat_map(|list| list.split([',', ';'])).map(str::trim);
        let ours =
            |name: &str| [JSON, CSV, ARROW].into_iter().find(|it| it.eq_ignore_ascii_case(name));
        let media_type = listed.find_map(ours).unwrap_or(JSON);
        Self { media_type, has_chunks: request.version() >= Version::HTTP_11 }
    }

    pub async fn respond(self, answer: Answer, asked: Instant, trace: bool) -> Result<Response> {
        if self.media_type == JSON {
            return body::respond(JSON, json::answer(answer, asked, trace)).await;
        }
        let (facts, stats) = (Facts::of(&answer), answer.stats.clone());
        let pieces: BoxStream<_> = match self.media_type {
            CSV => tabular::csv(answer).boxed(),
            _ => tabular::arrow(answer)?.boxed(),
        };
        let (mut head, rows) = body::respond(self.media_type, pieces).await?.into_parts();
        for (name, value) in facts.named() {
            append(&mut head.headers, format!("tallyfold-{}", name.replace('_', "-")), &value);
        }
        let add_stats = move |headers: &mut HeaderMap| {
            append(headers, STATS.to_string(), &json::costs(&stats, asked));
        };
        if rows.size_hint().exact().is_some() {
            add_stats(&mut head.headers);
            return Ok(Response::from_parts(head, rows));
        }
        if !self.has_chunks {
            let why =
                "so large an answer needs HTTP/1.1, in which a break can be told from its end";
            return Err(Error::new(Code::TooLarge, why));
        }
        head.headers.insert(header::TRAILER, STATS.into());
        let trailers = async move {
            let mut trailers = HeaderMap::new();
            add_stats(&mut trailers);
            Some(Ok(trailers))
        };
        Ok(Response::from_parts(head, Body::new(rows.with_trailers(trailers))))
    }
}

/// Writes JSON in ASCII. A long one is cut at a comma, which joining puts back.
fn append(headers: &mut HeaderMap, name: String, json: &str) {
    let name = HeaderName::try_from(name).expect("the names of facts are plain");
    let mut add =
        |line: String| headers.append(&name, HeaderValue::try_from(line).expect("it is ASCII"));
    let (mut line, mut in_text, mut is_escaped) = (String::new(), false, false);
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(b',') if !in_text && line.len() > HEADER_BYTES => _ = add(std::mem::take(&mut line)),
            Ok(plain @ b' '..=b'~') => line.push(plain.into()),
            _ => line += &format!("\\u{unit:04x}"),
        }
        in_text ^= unit == u16::from(b'"') && !is_escaped;
        is_escaped = unit == u16::from(b'\\') && !is_escaped;
    }
    add(line);
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_long_header_is_the_same_json_when_its_lines_are_joined() {
        let facts =
            Value::from_iter((0..2000).map(|n| json!({"key": "Zürich, \"🌍\", \\", "n": n})));
        let mut headers = HeaderMap::new();
        append(&mut headers, "x".into(), &facts.to_string());
        let lines: Vec<_> = headers.get_all("x").iter().map(|it| it.to_str().unwrap()).collect();
        assert!(lines.iter().all(|line| line.len() < 2 * HEADER_BYTES));
        assert_eq!(serde_json::from_str::<Value>(&lines.join(", ")).unwrap(), facts);
    }
}
