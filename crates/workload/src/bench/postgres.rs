//! As much of a PostgreSQL client as the benchmark needs: simple queries, without TLS.
//!
//! A driver would decode every row while the clock runs, on the cores that the cluster needs. This
//! keeps a reply's messages as they came, and decodes only those that are recomputed afterwards.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::Answer;

const PROTOCOL_3: u32 = 3 << 16;
/// A message's kind and length.
const HEADER_BYTES: usize = 5;
const READ_BYTES: usize = 64 << 10;

/// One session.
#[derive(Debug)]
pub struct Connection {
    socket: TcpStream,
    reply: Vec<u8>,
}

impl Connection {
    pub async fn open(address: SocketAddr, cache: bool) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut connection = Self { socket, reply: Vec::new() };
        let parameters = format!("user\0bench\0cache\0{cache}\0\0");
        let mut greeting = Vec::new();
        greeting.put_u32(8 + parameters.len() as u32);
        greeting.put_u32(PROTOCOL_3);
        greeting.put_slice(parameters.as_bytes());
        connection.exchange(&greeting).await?;
        Ok(connection)
    }

    /// The messages of the last answer.
    pub fn reply(&self) -> &[u8] {
        &self.reply
    }

    pub async fn ask(&mut self, sql: &str) -> Result<()> {
        let mut request = vec![b'Q'];
        request.put_u32(4 + sql.len() as u32 + 1);
        request.put_slice(sql.as_bytes());
        request.put_u8(0);
        self.exchange(&request).await
    }

    /// Sends a message, and reads until the server is ready for the next.
    async fn exchange(&mut self, request: &[u8]) -> Result<()> {
        self.socket.write_all(request).await?;
        self.reply.clear();
        let mut seen_bytes = 0;
        loop {
            self.reply.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.reply).await? == 0 {
                bail!("the connection was closed");
            }
            for (kind, body) in messages(&self.reply[seen_bytes..]) {
                seen_bytes += HEADER_BYTES + body.len();
                match kind {
                    b'E' => bail!("{}", message_of(body).unwrap_or("an error")),
                    b'R' if body != [0; 4] => bail!("the server wants a password"),
                    b'Z' => return Ok(()),
                    _ => {}
                }
            }
        }
    }
}

/// The kind and body of each whole message.
fn messages(mut bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&kind, mut rest) = bytes.split_first()?;
        let length = (rest.try_get_u32().ok()? as usize).checked_sub(4)?;
        let (body, rest) = rest.split_at_checked(length)?;
        bytes = rest;
        Some((kind, body))
    })
}

/// The text of an error or a notice.
fn message_of(body: &[u8]) -> Option<&str> {
    str::from_utf8(body).ok()?.split('\0').find_map(|field| field.strip_prefix('M'))
}

/// The snapshot and the bounds that a complete answer's notice names.
fn facts_of(reply: &[u8]) -> Option<(u64, &str)> {
    let (_, notice) = messages(reply).find(|(kind, _)| *kind == b'N')?;
    let facts = message_of(notice)?.strip_prefix("snapshot ")?;
    let (snapshot, bounds) = facts.split_once(", complete; ")?;
    Some((snapshot.parse().ok()?, bounds))
}

pub fn snapshot_of(reply: &[u8]) -> Option<u64> {
    Some(facts_of(reply)?.0)
}

/// The answer as HTTP would have given it, as far as a reply tells.
pub fn parse(reply: &[u8]) -> Result<Answer> {
    let (snapshot, bounds) = facts_of(reply).context("no notice says that it is complete")?;
    let (_, description) = messages(reply).find(|(kind, _)| *kind == b'T').context("no columns")?;
    let fields = fields_of(description).context("its columns are malformed")?;
    let rows = messages(reply).filter(|(kind, _)| *kind == b'D');
    let rows: Option<Vec<_>> = rows.map(|(_, row)| values_of(row, &fields)).collect();
    let column = |(name, oid): &(&str, u32)| {
        let bound = bound_of(name, bounds);
        json!({"name": name, "type": oid.to_string(), "exact": bound.is_none(), "bound": bound})
    };
    Ok(serde_json::from_value(json!({
        "columns": Value::from_iter(fields.iter().map(column)),
        "rows": rows.context("a row is malformed")?,
        "snapshot": snapshot,
        "complete": true,
        "missing": [],
        "session": "",
        "stats": {"bytes_moved": 0, "elapsed_ms": 0},
    }))?)
}

/// Each column's name and type.
fn fields_of(mut body: &[u8]) -> Option<Vec<(&str, u32)>> {
    let count = body.try_get_u16().ok()?;
    let field = |_| {
        let (name, rest) = body.split_at(body.iter().position(|&byte| byte == 0)?);
        // The name's end, a table and a column come before the type; a size and two more after it.
        let oid = rest.get(7..)?.try_get_u32().ok()?;
        body = rest.get(19..)?;
        Some((str::from_utf8(name).ok()?, oid))
    };
    (0..count).map(field).collect()
}

fn values_of(row: &[u8], fields: &[(&str, u32)]) -> Option<Vec<Value>> {
    const BIGINT: u32 = 20;
    const INT: u32 = 23;
    const DOUBLE: u32 = 701;
    const TIMESTAMP: u32 = 1114;
    let mut rest = row.get(2..)?;
    let value = |&(_, oid): &(&str, u32)| {
        let Ok(length) = usize::try_from(rest.try_get_i32().ok()?) else {
            return Some(Value::Null);
        };
        let text = str::from_utf8(rest.split_off(..length)?).ok()?;
        Some(match oid {
            BIGINT | INT => text.parse::<i64>().ok()?.into(),
            DOUBLE => text.parse::<f64>().ok()?.into(),
            TIMESTAMP => format!("{}Z", text.replace(' ', "T")).into(),
            _ => text.into(),
        })
    };
    fields.iter().map(value).collect()
}

/// Reads a column's part of "p50 within 1% of rank at 99% confidence; p99 within …".
fn bound_of(name: &str, bounds: &str) -> Option<Value> {
    let own = bounds.split("; ").find_map(|it| it.strip_prefix(name)?.strip_prefix(" within "))?;
    let (epsilon, rest) = own.split_once('%')?;
    let (of, confidence) = rest.strip_suffix("% confidence")?.split_once(" at ")?;
    let share = |percent: &str| percent.parse::<f64>().ok().map(|percent| percent / 100.0);
    let kind = if of == " of rank" { "rank" } else { "relative" };
    Some(json!({"kind": kind, "epsilon": share(epsilon)?, "confidence": share(confidence)?}))
}
