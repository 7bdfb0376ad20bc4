//! A client of a gateway's PostgreSQL port, which gives answers in the form that HTTP gives them.
//!
//! It reads values as text, and takes the snapshot and the gaps from the answer's notice.

use std::{collections::HashMap, io, net::SocketAddr};

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    IsNull,
    message::{
        backend::{DATA_ROW_TAG, ErrorFields, Header, Message, READY_FOR_QUERY_TAG},
        frontend,
    },
};
use serde_json::{Value, json};
use tallyfold_client::{Answer, Bound, Column, Failure, Refusal, Stats};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// The least space that a read from the socket is given.
const READ_BYTES: usize = 64 << 10;

/// One connection, which is one session. It is unusable after [`Failure::Unanswered`], or once the
/// future of a request has been dropped.
pub struct Connection {
    socket: TcpStream,
    /// The last reply.
    received: BytesMut,
    /// The name of each statement that has been prepared, by its text.
    prepared: HashMap<String, String>,
}

impl Connection {
    /// Logs in to an open cluster.
    pub async fn open(address: SocketAddr) -> Result<Self, Failure> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut connection = Self { socket, received: BytesMut::new(), prepared: HashMap::new() };
        let mut request = BytesMut::new();
        frontend::startup_message([("user", "workload")], &mut request)?;
        parse(connection.exchange(&request).await?)?;
        Ok(connection)
    }

    /// Runs statements by the simple protocol. The answer has no `session` or `stats`.
    pub async fn ask(&mut self, sql: &str) -> Result<Answer, Failure> {
        parse(self.ask_unparsed(sql).await?)
    }

    /// The same, but leaves the reply's messages to be [`parse`]d when no clock is running.
    pub async fn ask_unparsed(&mut self, sql: &str) -> Result<&[u8], Failure> {
        let mut request = BytesMut::new();
        frontend::query(sql, &mut request)?;
        self.exchange(&request).await
    }

    /// Runs a statement by the extended protocol. Each text is prepared only once.
    pub async fn execute(&mut self, sql: &str, parameters: &[String]) -> Result<Answer, Failure> {
        let mut request = BytesMut::new();
        if !self.prepared.contains_key(sql) {
            let name = format!("s{}", self.prepared.len());
            frontend::parse(&name, sql, [], &mut request)?;
            frontend::sync(&mut request);
            parse(self.exchange(&request.split()).await?)?;
            self.prepared.insert(sql.into(), name);
        }
        let write = |text: &String, to: &mut BytesMut| {
            to.extend_from_slice(text.as_bytes());
            Ok(IsNull::No)
        };
        let bound =
            frontend::bind("", &self.prepared[sql], [], parameters, write, [], &mut request);
        bound.map_err(|_| io::Error::other("the parameters are too long"))?;
        frontend::describe(b'P', "", &mut request)?;
        frontend::execute("", 0, &mut request)?;
        frontend::sync(&mut request);
        parse(self.exchange(&request).await?)
    }

    /// Sends a request, and reads until the gateway is ready for the next.
    async fn exchange(&mut self, request: &[u8]) -> Result<&[u8], Failure> {
        self.socket.write_all(request).await?;
        self.received.clear();
        let mut seen_bytes = 0;
        loop {
            self.received.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.received).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            for message in messages(&self.received[seen_bytes..]) {
                seen_bytes += message.len();
                if message[0] == READY_FOR_QUERY_TAG {
                    return Ok(&self.received);
                }
            }
        }
    }
}

/// The bytes of each whole message.
fn messages(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let header = Header::parse(bytes).ok()??;
        bytes.split_off(..1 + header.len() as usize)
    })
}

/// The snapshot that a reply names, without a look at its rows. Fails if the reply is an error.
pub fn snapshot_of(reply: &[u8]) -> Result<u64, Failure> {
    let others = messages(reply).filter(|message| message[0] != DATA_ROW_TAG);
    Ok(parse(&Vec::from_iter(others).concat())?.snapshot)
}

/// The answer in a reply's messages.
pub fn parse(reply: &[u8]) -> Result<Answer, Failure> {
    let mut answer = Answer {
        given_up: Vec::new(),
        caveats: Vec::new(),
        columns: Vec::new(),
        rows: Vec::new(),
        snapshot: 0,
        counted_through: None,
        complete: true,
        missing: Vec::new(),
        session: String::new(),
        stats: Stats::default(),
    };
    let mut reply = BytesMut::from(reply);
    let mut types = Vec::new();
    while let Some(message) = Message::parse(&mut reply)? {
        match message {
            Message::RowDescription(body) => {
                types = body.fields().map(|field| Ok(field.type_oid())).collect()?;
                let columns = body.fields().map(|field| {
                    let sql_type = field.type_oid().to_string();
                    Ok(Column { name: field.name().into(), sql_type, exact: true, bound: None })
                });
                answer.columns = columns.collect()?;
            }
            Message::DataRow(body) => {
                let cells: Vec<_> = body.ranges().collect()?;
                let row = cells.into_iter().zip(&types).map(|(cell, &oid)| match cell {
                    Some(range) => value(oid, &String::from_utf8_lossy(&body.buffer()[range])),
                    None => Value::Null,
                });
                answer.rows.push(row.collect());
            }
            Message::NoticeResponse(body) => Report::read(body.fields())?.describe(&mut answer)?,
            Message::ErrorResponse(body) => return Err(Report::read(body.fields())?.into()),
            _ => {}
        }
    }
    Ok(answer)
}

/// An error or a notice.
#[derive(Default)]
struct Report {
    state: String,
    message: String,
    detail: Option<String>,
}

impl Report {
    fn read(mut fields: ErrorFields) -> io::Result<Self> {
        let mut report = Self::default();
        while let Some(field) = fields.next()? {
            let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
            match field.type_() {
                b'C' => report.state = text,
                b'M' => report.message = text,
                b'D' => report.detail = Some(text),
                _ => {}
            }
        }
        Ok(report)
    }

    /// Gives an answer the snapshot, the bounds and the gaps that its notice names.
    fn describe(self, answer: &mut Answer) -> Result<(), Failure> {
        let Some((_, rest)) = self.message.split_once("snapshot ") else { return Ok(()) };
        let malformed = || Failure::Malformed(format!("the notice {:?}", self.message));
        let digits = rest.split([',', ' ']).next().unwrap_or_default();
        answer.snapshot = digits.parse().map_err(|_| malformed())?;
        answer.complete = !self.message.starts_with("PARTIAL");
        for column in &mut answer.columns {
            column.bound = rest.split("; ").find_map(|part| bound_of(&column.name, part));
            column.exact = column.bound.is_none();
        }
        if let Some(missing) = &self.detail {
            answer.missing = serde_json::from_str(missing).map_err(|_| malformed())?;
        }
        Ok(())
    }
}

/// Reads "p50 within 1% of rank at 99% confidence", if that is about the column with this name.
fn bound_of(name: &str, text: &str) -> Option<Bound> {
    let promise = text.strip_prefix(name)?;
    if promise.starts_with(" comes from estimates") {
        return Some(Bound { kind: "derived".into(), epsilon: None, confidence: None });
    }
    let (epsilon, rest) = promise.strip_prefix(" within ")?.split_once('%')?;
    let (of, confidence) = rest.strip_suffix("% confidence")?.split_once(" at ")?;
    let share = |percent: &str| percent.parse::<f64>().ok().map(|percent| percent / 100.0);
    let kind = match of {
        " of rank" => "rank",
        " of the rows" => "frequency",
        _ => "relative",
    };
    Some(Bound { kind: kind.into(), epsilon: share(epsilon), confidence: share(confidence) })
}

impl From<Report> for Failure {
    fn from(Report { state, message, .. }: Report) -> Self {
        let (status, code) = match state.as_str() {
            "42P01" => (404, "unknown_table"),
            "08007" => (500, "in_doubt"),
            "40001" if message.contains("transaction") => (503, "serialization_failure"),
            "40001" => (409, "would_go_backwards"),
            "72000" => (410, "expired"),
            "53000" => (429, "overloaded"),
            "XX000" => (500, "internal"),
            "57014" => (503, "timeout"),
            "58000" | "58030" | "57P01" | "XX001" => (503, "unavailable"),
            other => (400, other),
        };
        let retryable = matches!(status, 429 | 503);
        Self::Refused(Refusal { status, code: code.into(), reason: None, message, retryable })
    }
}

/// A value as JSON has it. One that does not parse as its type stays text.
fn value(oid: u32, text: &str) -> Value {
    const BOOL: u32 = 16;
    const INT8: u32 = 20;
    const INT4: u32 = 23;
    const FLOAT8: u32 = 701;
    const TIMESTAMP: u32 = 1114;
    const TIMESTAMPTZ: u32 = 1184;
    let parsed = match oid {
        BOOL => Some((text == "t").into()),
        INT4 | INT8 => text.parse::<i64>().ok().map(Value::from),
        FLOAT8 => text.parse::<f64>().ok().filter(|it| it.is_finite()).map(Value::from),
        TIMESTAMP | TIMESTAMPTZ => Some(text.replace("+00", "Z").replace(' ', "T").into()),
        _ => frequent_integers(text),
    };
    parsed.unwrap_or_else(|| text.into())
}

/// The result of `approx_top_k` over integers, which is written like `{"(7,120)","(3,80)"}`.
fn frequent_integers(text: &str) -> Option<Value> {
    let records = text.strip_prefix('{')?.strip_suffix('}')?.split('"').skip(1).step_by(2);
    let record = |text: &str| {
        let (value, count) = text.strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
        Some(json!({"value": value.parse::<i64>().ok()?, "count": count.parse::<u64>().ok()?}))
    };
    records.map(record).collect()
}
