//! Gets a delta to one replica, and gives that replica what it turns out to lack.
//!
//! One that lacks pages is sent those, and the copy whole. One that has dropped out of the stream is sent
//! each delta alone, without predictions, until a new stream begins.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use tallyfold_codec::{DeltaStream, Labels, NumberedRows, PageName};
use tallyfold_model::{Error, NodeId, Result};
use tallyfold_net::Net;
use tokio::time::Instant;

use super::{Coded, Delta, Encoding, Shared};
use crate::{
    copies::{DeltaMessage, Form, Keep, Kept, TakePages},
    dictionaries::{Context, Expiry},
};

/// The pages that a replica lacks are sent up to about this size at a time.
const PAGES_BYTES: usize = 4 << 20;

impl Delta {
    /// Sends it to a replica in place of the `whole` copy, and says whether that has made it durable.
    pub async fn offer(
        &self,
        net: &Net,
        to: NodeId,
        whole: &Keep,
        timeout: Duration,
    ) -> Result<bool> {
        let Coded { encoding, message, stream, is_offered, .. } = &*self.0;
        let Shared { host, dictionaries, .. } = &*encoding.encoder.0;
        // A replica on this node takes the whole copy, which costs no network and no decoding.
        if to == net.me() {
            return Ok(false);
        }
        is_offered.store(true, Relaxed);
        loop {
            let is_forgetful = stream.dropped_out.lock().get(&to).copied();
            let message = match is_forgetful {
                None => Some(message.clone()),
                Some(false) => self.alone().await,
                Some(true) => None,
            };
            let Some(message) = message else { return Ok(false) };
            let may_overtake_opening = !stream.opened.lock().contains(&to);
            let keep =
                Keep { form: Form::Delta { message, may_overtake_opening }, ..whole.clone() };
            let kept = net.call(to, &keep, timeout).await;
            stream.opened.lock().insert(to);
            match kept? {
                Kept::Durable => return Ok(true),
                Kept::Crowded => {
                    *stream.crowded.lock() = Some(Instant::now());
                    return Ok(true);
                }
                Kept::Lacking(names) => {
                    host.spawn(self.clone().send_pages(net.clone(), to, names, timeout));
                    return Ok(false);
                }
                Kept::OutOfStream(generation) => {
                    dictionaries.join(whole.shard, generation);
                    *stream.dropped_out.lock().entry(to).or_default() |= is_forgetful.is_some();
                }
            }
        }
    }

    /// Works on its dictionary, unless a later generation has begun.
    async fn with_context<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Coded, &mut Context, Expiry) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let coded = self.0.clone();
        let job = move || {
            let (Encoding { encoder, table, shard, now, .. }, (generation, labels)) =
                (&coded.encoding, coded.dictionary);
            let dictionary =
                Some(encoder.0.dictionaries.of(*shard)).filter(|it| it.generation == generation);
            let done = dictionary.map(|dictionary| {
                let work = |context: &mut Context| work(&coded, context, dictionary.expiry());
                dictionary.with_context(&table.spec, Labels(labels), *now, work)
            });
            done.transpose()
        };
        self.0.encoding.encoder.0.host.bulk(|| Error::instead_of_panic(job)).await.ok()?
    }

    /// The same copy as the only delta of a stream.
    async fn alone(&self) -> Option<DeltaMessage> {
        let encode = |Coded { encoding, .. }: &Coded, context: &mut Context, _| {
            let schema = encoding.table.spec.arrow_schema();
            let mut stream = DeltaStream::within(encoding.encoder.0.dictionaries.budget_bytes());
            let rows = NumberedRows::of(&encoding.copy, &schema, &mut context.dictionary, 0)?;
            rows.map(|rows| stream.encode(rows, &context.dictionary, None)).transpose()
        };
        let coded = self.with_context(encode).await??;
        let page = self.0.message.extras.as_ref().and_then(|extras| extras.page.clone());
        Some(self.0.encoding.alone(self.0.dictionary, page, coded))
    }

    async fn send_pages(self, net: Net, to: NodeId, mut names: Vec<u64>, timeout: Duration) {
        let Coded { encoding, dictionary, stream, .. } = &*self.0;
        names.retain(|&name| stream.underway.lock().insert((to, name)));
        let wanted = names.clone();
        let spell = move |_: &Coded, context: &mut Context, expiry| {
            let (mut pages, mut bytes) = (Vec::new(), 0);
            for &name in &wanted {
                if bytes < PAGES_BYTES
                    && let Some(page) = context.dictionary.page(PageName(name))?
                {
                    bytes += page.len();
                    pages.push(Bytes::from(page));
                }
            }
            Ok((pages, expiry))
        };
        if !names.is_empty()
            && let Some((pages, expiry)) = self.with_context(spell).await
        {
            // The replica asks again if these do not reach it.
            let pages = TakePages { shard: encoding.shard, dictionary: *dictionary, expiry, pages };
            let _ = net.call(to, &pages, timeout).await;
        }
        names.iter().for_each(|&name| _ = stream.underway.lock().remove(&(to, name)));
    }
}

impl Drop for Coded {
    fn drop(&mut self) {
        if !*self.is_offered.get_mut() {
            self.stream.is_broken.store(true, Relaxed);
        }
    }
}
