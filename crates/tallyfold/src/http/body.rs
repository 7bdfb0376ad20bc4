//! Bodies in both directions, never held in memory without bound.

use std::{
    collections::VecDeque,
    convert::Infallible,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    channel::oneshot,
    future::ready,
    stream::{self, BoxStream},
};
use hyper::body::{Frame, SizeHint};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tallyfold_host::{Budget, Host, Reservation};
use tallyfold_model::{Code, Error, Result};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

use super::{TIMEOUT, within};

pub const ARROW: &str = "application/vnd.apache.arrow.stream";
/// What a request takes besides its body, so that the budget also bounds their number.
const REQUEST_BYTES: usize = 16 << 10;
const LARGEST_JSON_BYTES: usize = 10 << 20;
/// A body is given space for this many times what has arrived of it, up to its announced size.
const GROWTH: usize = 4;
/// An upload is slow if it has not grown by one part in `STRIDES` within this time.
const STRIDE_TIME: Duration = Duration::from_secs(5);
const STRIDES: usize = 16;
/// A body up to this size may use the reserve.
const SMALL_BYTES: usize = 1 << 20;
/// A response up to this size is sent whole, and so with a status that knows how it ended.
const WHOLE_BYTES: usize = 1 << 20;
/// About so much of a list is written at a time.
const SLICE_BYTES: usize = 256 << 10;

/// The memory for request bodies. Each is charged as its bytes arrive, so that a slow client holds
/// only what it has sent, and that only until another needs the space.
pub struct Uploads {
    largest_batch_bytes: usize,
    batches: Bodies,
    /// Apart, so that a flood of batches does not shut out queries.
    queries: Bodies,
}

/// A whole body, which counts against the budget until this is dropped.
pub struct Upload {
    pub bytes: Bytes,
    _charge: Reservation,
}

impl Uploads {
    pub fn new(
        memory: &Budget,
        largest_batch_bytes: usize,
        budget_bytes: usize,
        queries_bytes: usize,
    ) -> Self {
        Self {
            largest_batch_bytes,
            batches: Bodies::new(memory, budget_bytes),
            queries: Bodies::new(memory, queries_bytes),
        }
    }

    pub async fn batch(&self, request: Request) -> Result<Upload> {
        receive(request, self.largest_batch_bytes, &self.batches).await
    }

    /// Whatever the content type says, since `curl -d` calls it a form.
    pub async fn json<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let upload = receive(request, LARGEST_JSON_BYTES, &self.queries).await?;
        serde_json::from_slice(&upload.bytes)
            .map_err(|error| Error::new(Code::BadRequest, format!("the request's JSON: {error}")))
    }
}

/// The memory for one kind of body.
struct Bodies {
    budget: Budget,
    /// What only small bodies may take, so that large ones cannot shut them out.
    reserve_bytes: usize,
    /// Tells the unfinished uploads that a request has found no space.
    ran_out: Notify,
}

impl Bodies {
    fn new(memory: &Budget, bytes: usize) -> Self {
        let reserve_bytes = bytes / 8;
        let budget = memory.for_use(bytes + reserve_bytes + REQUEST_BYTES);
        Self { budget, reserve_bytes, ran_out: Notify::new() }
    }

    /// Adds `bytes` to the charge for a body of some size, if there is space for `needed_bytes`.
    fn claim(
        &self,
        charge: &mut Reservation,
        bytes: usize,
        needed_bytes: usize,
        body_bytes: usize,
    ) -> Result<()> {
        let out_of_bounds = if body_bytes > SMALL_BYTES { self.reserve_bytes } else { 0 };
        let spared_bytes = (needed_bytes + out_of_bounds).saturating_sub(bytes);
        charge.try_resize(charge.bytes() + bytes, spared_bytes).then_some(()).ok_or_else(|| {
            self.ran_out.notify_waiters();
            Error::new(Code::Overloaded, "this gateway holds too many requests already")
        })
    }

    /// Returns once a request finds no space after that moment.
    async fn runs_out_after(&self, moment: Instant) {
        sleep_until(moment).await;
        self.ran_out.notified().await;
    }
}

async fn receive(request: Request, limit_bytes: usize, bodies: &Bodies) -> Result<Upload> {
    let too_large = || Error::new(Code::TooLarge, format!("the body is over {limit_bytes} bytes"));
    let announced_bytes = request.body().size_hint().lower() as usize;
    let mut charge = bodies.budget.empty_reservation();
    let admitted = match announced_bytes {
        bytes if bytes > limit_bytes => Err(too_large()),
        bytes => bodies.claim(&mut charge, REQUEST_BYTES, bytes, bytes),
    };
    if let Err(why) = admitted {
        return Err(decline(request, why).await);
    }

    let mut chunks = request.into_body().into_data_stream();
    let gather = async {
        let mut bytes = Vec::new();
        let cut_off = |why| Error::new(Code::BadRequest, format!("the body is cut off: {why}"));
        let (mut slow_from, mut next_stride_bytes) = (Instant::now() + STRIDE_TIME, 0);
        loop {
            let next = async { chunks.try_next().await.map_err(cut_off) };
            let chunk = tokio::select! {
                biased;
                chunk = within(TIMEOUT, "the body stalled", next) => chunk?,
                () = bodies.runs_out_after(slow_from) => {
                    return Err(Error::new(Code::Overloaded, "the body is slow, and others need its room"));
                }
            };
            let Some(chunk) = chunk else { break };
            let needed_bytes = bytes.len() + chunk.len();
            if needed_bytes > limit_bytes {
                return Err(too_large());
            }
            let body_bytes = needed_bytes.max(announced_bytes);
            bodies.claim(&mut charge, chunk.len(), chunk.len(), body_bytes)?;
            if needed_bytes > bytes.capacity() {
                // Most bodies then never move, and one that is only announced takes no memory.
                let space_bytes = announced_bytes.min(GROWTH * needed_bytes).max(needed_bytes);
                bytes.reserve(space_bytes - bytes.len());
            }
            bytes.extend_from_slice(&chunk);
            if bytes.len() >= next_stride_bytes {
                slow_from = Instant::now() + STRIDE_TIME;
                next_stride_bytes = bytes.len() + charge.bytes() / STRIDES;
            }
        }
        Ok(Upload { bytes: bytes.into(), _charge: charge })
    };
    let upload = gather.await;
    if upload.as_ref().is_err_and(|error| matches!(error.code, Code::TooLarge | Code::Overloaded)) {
        discard(chunks).await;
    }
    upload
}

/// Refuses a request whose body has not been read. Most clients listen only once they have sent it
/// all, and would see a broken connection instead of the reason.
pub async fn decline<Why>(request: Request, why: Why) -> Why {
    if !request.headers().contains_key(header::EXPECT) {
        discard(request.into_body().into_data_stream()).await;
    }
    why
}

async fn discard(chunks: BodyDataStream) {
    timeout(TIMEOUT, chunks.try_for_each(async |_| Ok(()))).await.ok();
}

/// Sends the pieces whole if they are small. Otherwise it streams them, and an error on the way
/// breaks the connection, which no HTTP client takes for the end.
pub async fn respond(
    content_type: &'static str,
    pieces: impl Stream<Item = Result<Bytes>> + Send + 'static,
) -> Result<Response> {
    let mut pieces = Box::pin(pieces);
    let mut opening = Pieces::default();
    let body = loop {
        match pieces.try_next().await? {
            Some(piece) => opening.push(piece),
            None => break Body::new(opening),
        }
        if opening.bytes > WHOLE_BYTES {
            let pieces = stream::iter(opening.pieces).map(Ok).chain(pieces).boxed();
            break Body::from_stream(never_whole_until_the_end(pieces, content_type != ARROW));
        }
    };
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}

/// `{"name": [...]}`, of which only a slice is made at a time: as a tree, JSON is many times its text.
pub async fn respond_with_list(
    host: &Host,
    name: &'static str,
    items: impl Iterator<Item = Value> + Send + 'static,
) -> Result<Response> {
    let host = host.clone();
    let opening = format!(r#"{{"{name}":["#);
    let slices = stream::unfold(Some((items.enumerate(), opening)), move |state| {
        let host = host.clone();
        async move {
            let (mut items, mut text) = state?;
            let write = move || {
                for (at, item) in items.by_ref() {
                    text += if at > 0 { "," } else { "" };
                    text += &item.to_string();
                    if text.len() >= SLICE_BYTES {
                        return (Ok(text.into()), Some((items, String::new())));
                    }
                }
                (Ok((text + "]}").into()), None)
            };
            Some(host.compute(write).await)
        }
    });
    respond("application/json", slices).await
}

/// The last byte of each piece waits for the next, so what has been sent never ends where a message or
/// a line does. Text that fails also gets the error after a quote, which is never closed.
fn never_whole_until_the_end(
    pieces: BoxStream<'static, Result<Bytes>>,
    is_text: bool,
) -> impl Stream<Item = Result<Bytes>> {
    let mut held = Bytes::new();
    let pieces = pieces.try_filter(|piece| ready(!piece.is_empty())).map(Some);
    pieces.chain(stream::iter([None])).flat_map(move |piece| {
        let last_byte = std::mem::take(&mut held);
        match piece {
            None => stream::iter([Ok(last_byte)]).boxed(),
            Some(Ok(mut piece)) => {
                held = piece.split_off(piece.len() - 1);
                stream::iter([last_byte, piece]).map(Ok).boxed()
            }
            Some(Err(error)) if is_text => {
                let message = error.message.replace(['"', '\n'], " ");
                let sign = [&last_byte, format!("\"error: {message}").as_bytes()].concat();
                sent_before_failing(sign, error).boxed()
            }
            Some(Err(error)) => stream::iter([Err(error)]).boxed(),
        }
    })
}

/// The server drops what it has buffered when a body fails. So the error waits until it has let go of the bytes.
fn sent_before_failing(bytes: Vec<u8>, error: Error) -> impl Stream<Item = Result<Bytes>> {
    struct Watched {
        bytes: Vec<u8>,
        _until_written: oneshot::Sender<()>,
    }
    impl AsRef<[u8]> for Watched {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let (until_written, written) = oneshot::channel();
    let bytes = Bytes::from_owner(Watched { bytes, _until_written: until_written });
    let failing = async move {
        timeout(TIMEOUT, written).await.ok();
        tokio::task::yield_now().await;
        Err(error)
    };
    stream::iter([Ok(bytes)]).chain(stream::once(failing))
}

/// A body of a known length, whose pieces go to the socket without being copied together.
#[derive(Default)]
struct Pieces {
    pieces: VecDeque<Bytes>,
    bytes: usize,
}

impl Pieces {
    fn push(&mut self, piece: Bytes) {
        self.bytes += piece.len();
        self.pieces.push_back(piece);
    }
}

impl HttpBody for Pieces {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let piece = self.pieces.pop_front();
        self.bytes -= piece.as_ref().map_or(0, Bytes::len);
        Poll::Ready(piece.map(|piece| Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.bytes == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.bytes as u64)
    }
}
