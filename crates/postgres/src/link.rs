//! Messages on a socket, and how large and slow they may be.

use std::{io, panic::AssertUnwindSafe, time::Duration};

use bytes::{Buf, BytesMut};
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend,
    ProtocolVersion, SslNegotiationMetaMessage,
    copy::{
        MESSAGE_TYPE_BYTE_COPY_DATA as COPY_DATA, MESSAGE_TYPE_BYTE_COPY_DONE as COPY_DONE,
        MESSAGE_TYPE_BYTE_COPY_FAIL as COPY_FAIL,
    },
    extendedquery::MESSAGE_TYPE_BYTE_SYNC,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    allowance::Allowance,
    report::{Report, Result},
};

/// The largest statement, and space to spare so that its refusal need not end the connection.
const MOST_BYTES: usize = 10 << 20;
/// From a client that has not logged in.
const MOST_GREETING_BYTES: usize = 10_000;
/// For a message that has begun to arrive.
const ARRIVAL: Duration = Duration::from_secs(30);
/// A client that stops reading would otherwise keep its query's place and memory for ever.
const DEPARTURE: Duration = Duration::from_secs(300);
const FLUSH_BYTES: usize = 64 << 10;
/// The type of a message and its length.
const HEADER_BYTES: usize = 5;
/// The messages of one request may come in packets that are this far apart.
const PAUSE_IN_A_REQUEST: Duration = Duration::from_millis(250);

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub struct Link {
    pub allowance: Allowance,
    socket: Box<dyn Socket>,
    incoming: BytesMut,
    outgoing: BytesMut,
    /// What is left of a message of a `COPY`. It may have any length, and so is taken as it arrives.
    unread_copy_bytes: usize,
}

/// What a client sends during `COPY … FROM STDIN`.
pub enum CopyInput {
    Data(BytesMut),
    Done,
}

impl Link {
    pub fn new(socket: impl Socket + 'static) -> Self {
        Self {
            allowance: Allowance::default(),
            socket: Box::new(socket),
            incoming: BytesMut::new(),
            outgoing: BytesMut::new(),
            unread_copy_bytes: 0,
        }
    }

    /// Begins TLS. Bytes that came before the handshake are dropped: anyone could have sent them.
    pub async fn secure(self, tls: &TlsAcceptor) -> Result<Self> {
        Ok(Self::new(tls.accept(self.socket).await?))
    }

    /// One of the messages that open a connection, which have no byte for their type.
    pub async fn greeting(&mut self) -> Result<Frontend> {
        let mut frame = self.frame(0, MOST_GREETING_BYTES).await?;
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        match decode(&mut frame, &context)? {
            Frontend::SslNegotiation(SslNegotiationMetaMessage::None) => {
                context.awaiting_frontend_ssl = false;
                decode(&mut frame, &context)
            }
            negotiation => Ok(negotiation),
        }
    }

    pub async fn password(&mut self) -> Result<String> {
        match &self.frame(1, MOST_GREETING_BYTES).await?[..] {
            [b'p', _, _, _, _, password @ .., 0] => Ok(String::from_utf8_lossy(password).into()),
            _ => Err(Report::violation("a password was expected")),
        }
    }

    /// Returns once a message has begun to arrive. Can be dropped without loss.
    ///
    /// The messages of a `COPY` are passed over, since a client sends them until it hears of an error.
    pub async fn readable(&mut self) -> Result<()> {
        loop {
            self.fill(1).await?;
            if self.unread_copy_bytes > 0 {
                self.take_copy_bytes();
            } else if matches!(self.incoming[0], COPY_DATA | COPY_DONE | COPY_FAIL) {
                self.open_copy_message().await?;
            } else {
                return Ok(());
            }
        }
    }

    /// Whether the next message is a `Sync`.
    pub async fn is_sync_next(&mut self) -> bool {
        self.peek(1).await == [MESSAGE_TYPE_BYTE_SYNC]
    }

    /// Whether the next message binds the statement with this name, or else describes it if that `counts`.
    pub async fn is_used_next(&mut self, name: &str, description_counts: bool) -> bool {
        let rest = match self.peek(HEADER_BYTES + name.len() + 2).await {
            // Drivers mostly bind to the unnamed portal.
            [b'B', _, _, _, _, 0, rest @ ..] => rest,
            [b'D', _, _, _, _, b'S', rest @ ..] if description_counts => rest,
            _ => return false,
        };
        rest.strip_suffix(&[0]) == Some(name.as_bytes())
    }

    /// Up to so many of the next bytes. A client awaits no reply before it has sent a `Sync` or a `Flush`, so
    /// the next message is on its way if it has not come.
    async fn peek(&mut self, bytes: usize) -> &[u8] {
        // A connection that has failed does so again when it is read.
        timeout(PAUSE_IN_A_REQUEST, self.fill(1)).await.ok();
        &self.incoming[..bytes.min(self.incoming.len())]
    }

    /// The next bytes of a `COPY … FROM STDIN`, or its end.
    pub async fn copy_input(&mut self) -> Result<CopyInput> {
        loop {
            self.incoming.reserve(FLUSH_BYTES);
            self.fill(1).await?;
            if self.unread_copy_bytes > 0 {
                return Ok(CopyInput::Data(self.take_copy_bytes()));
            }
            if self.incoming[0] == COPY_DATA {
                self.open_copy_message().await?;
                continue;
            }
            match self.receive().await?.0 {
                Frontend::CopyDone(_) => return Ok(CopyInput::Done),
                Frontend::CopyFail(fail) => {
                    return Err(Report::error(
                        "57014",
                        format!("COPY from stdin failed: {}", fail.message),
                    ));
                }
                // A driver may have sent these before it knew that the statement was a `COPY`.
                Frontend::Sync(_) | Frontend::Flush(_) => {}
                _ => return Err(Report::violation("that message has no place in a COPY")),
            }
        }
    }

    async fn open_copy_message(&mut self) -> Result<()> {
        self.fill(1 + size_of::<u32>()).await?;
        self.incoming.advance(1);
        let length = (self.incoming.get_u32() as usize).checked_sub(size_of::<u32>());
        self.unread_copy_bytes =
            length.ok_or_else(|| Report::violation("a message is too short"))?;
        Ok(())
    }

    fn take_copy_bytes(&mut self) -> BytesMut {
        let bytes = self.incoming.split_to(self.unread_copy_bytes.min(self.incoming.len()));
        self.unread_copy_bytes -= bytes.len();
        bytes
    }

    /// The next message, and the error that it must get if its text is not UTF-8.
    pub async fn receive(&mut self) -> Result<(Frontend, Result<()>)> {
        let slow = |_| Report::violation(format!("a message took over {ARRIVAL:?} to arrive"));
        let mut frame = timeout(ARRIVAL, self.frame(1, MOST_BYTES)).await.map_err(slow)??;
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        let checked = check_texts(&frame);
        Ok((decode(&mut frame, &context)?, checked))
    }

    /// Returns if the client goes away. What it sends meanwhile is kept, as far as there is space.
    pub async fn hung_up(&mut self) -> Report {
        match self.fill(FLUSH_BYTES).await {
            Ok(()) => std::future::pending().await,
            Err(report) => report,
        }
    }

    async fn frame(&mut self, type_bytes: usize, most_bytes: usize) -> Result<BytesMut> {
        self.fill(type_bytes + 4).await?;
        let length = (&self.incoming[type_bytes..]).get_u32() as usize;
        if !(4..=most_bytes).contains(&length) {
            return Err(Report::violation(format!("a message may have 4 to {most_bytes} bytes")));
        }
        // It is held once as it arrives, and once more when it is decoded.
        for arrived in (0..length).step_by(FLUSH_BYTES) {
            let next = length.min(arrived + FLUSH_BYTES);
            // A short one may be the end of a `COPY`, whose rows are still held.
            if length > MOST_GREETING_BYTES {
                self.allowance.work_on(2 * next)?;
            }
            self.fill(type_bytes + next).await?;
        }
        let frame = self.incoming.split_to(type_bytes + length);
        if length > FLUSH_BYTES {
            // The rest would keep all of the large buffer alive.
            self.incoming = self.incoming[..].into();
        }
        Ok(frame)
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.incoming.len() < bytes {
            self.incoming.reserve(4096);
            if self.socket.read_buf(&mut self.incoming).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
        Ok(())
    }

    pub async fn send(&mut self, message: Backend) -> Result<()> {
        let before = self.outgoing.len();
        if let Err(error) = message.encode(&mut self.outgoing) {
            self.outgoing.truncate(before);
            return Err(Report::error("54000", error.to_string()));
        }
        if self.outgoing.len() > FLUSH_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Sends messages that are encoded already. Long ones go to the socket without a copy.
    pub async fn send_encoded(&mut self, messages: &[u8]) -> Result<()> {
        if self.outgoing.len() + messages.len() <= FLUSH_BYTES {
            self.outgoing.extend_from_slice(messages);
            return Ok(());
        }
        let mut both = Buf::chain(&mut self.outgoing, messages);
        Ok(timeout(DEPARTURE, self.socket.write_all_buf(&mut both))
            .await
            .map_err(io::Error::from)??)
    }

    pub async fn flush(&mut self) -> Result<()> {
        let writing = async {
            self.socket.write_all_buf(&mut self.outgoing).await?;
            self.socket.flush().await
        };
        timeout(DEPARTURE, writing).await.map_err(io::Error::from)??;
        // The space for one long message would be kept for as long as the session lasts.
        if self.outgoing.try_reclaim(4 * FLUSH_BYTES) {
            self.outgoing = BytesMut::new();
        }
        Ok(())
    }

    /// Says why the connection ends, if the client is still there to hear it, and ends TLS in order.
    pub async fn close(mut self, why: Option<Report>) {
        let farewell = async {
            if let Some(why) = why {
                self.send(why.fatal().into()).await?;
            }
            self.flush().await?;
            self.socket.shutdown().await.map_err(Report::from)
        };
        timeout(Duration::from_secs(1), farewell).await.ok();
    }
}

/// The library would put other characters in the place of bad bytes.
fn check_texts(frame: &[u8]) -> Result<()> {
    let count = match frame[0] {
        b'Q' => 1,
        b'P' | b'B' => 2,
        _ => 0,
    };
    let mut texts = frame[1 + size_of::<u32>()..].split(|&byte| byte == 0).take(count);
    let refusal = |_| Report::error("22021", "invalid byte sequence for encoding \"UTF8\"");
    texts.try_for_each(|text| str::from_utf8(text).map(drop)).map_err(refusal)
}

fn decode(frame: &mut BytesMut, context: &DecodeContext) -> Result<Frontend> {
    // The library believes the counts inside a message, and panics if they reach past its end.
    match std::panic::catch_unwind(AssertUnwindSafe(|| Frontend::decode(frame, context))) {
        Ok(Ok(Some(message))) => Ok(message),
        Ok(Err(error)) => Err(Report::violation(error.to_string())),
        Ok(Ok(None)) | Err(_) => Err(Report::violation("a message is shorter than its contents")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_space_for_a_long_message_is_not_kept() {
        let (socket, _client) = tokio::io::duplex(2 << 20);
        let mut link = Link::new(socket);
        let long = Report { detail: Some("x".repeat(1 << 20)), ..Report::warning("") };
        link.send(long.into()).await.unwrap();
        assert!(!link.outgoing.try_reclaim(1 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_may_stop_reading_for_five_minutes() {
        let (socket, _client) = tokio::io::duplex(16);
        let (mut link, began) = (Link::new(socket), tokio::time::Instant::now());
        assert!(link.send_encoded(&vec![0; 2 * FLUSH_BYTES]).await.is_err());
        assert_eq!(began.elapsed().as_secs(), 300);
    }
}
