//! Turns a delta back into its copy, when its turn in its stream has come.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::{Decoded, DeltaStream, Labels, Reader};
use tallyfold_model::{Attempt, Digest, Error, NodeId, Result, Shard, Table};
use tallyfold_store::CopyHash;
use tokio::time::Instant;

use super::Replica;
use crate::{
    Dictionaries, budget,
    copies::{self, DeltaMessage, DigestPrefix, Kept, TakePages},
    dictionaries::{Context, ShardDictionary, Turn},
};

/// A dictionary whose deltas give wrong rows so often is taken to be wrong itself.
const MOST_MISMATCHES: u32 = 3;
/// Coded rows take about so many times their bytes once they are unpacked.
pub(super) const EXPANSION: usize = 48;

/// The work of decoding one delta.
struct Decoding {
    dictionaries: Dictionaries,
    dictionary: Arc<ShardDictionary>,
    table: Arc<Table>,
    from: NodeId,
    delta: DeltaMessage,
    now: Instant,
}

/// A copy with its hash and its digest, or the reply that asks for it whole.
type Expanded = std::result::Result<(Bytes, CopyHash, Digest), Kept>;

impl Replica {
    pub(super) async fn keep_delta(
        &self,
        from: NodeId,
        table: Arc<Table>,
        shard: Shard,
        attempt: Attempt,
        delta: DeltaMessage,
        may_overtake_opening: bool,
    ) -> Result<Kept> {
        let (dictionaries, id) = (self.dictionaries.clone(), delta.stream);
        dictionaries.hold(shard);
        let extras = delta.extras.clone().unwrap_or_default();
        let (dictionary, mut is_its_turn) = match extras.opening {
            Some((generation, _)) => {
                let dictionary = dictionaries.join(shard, generation);
                if !extras.is_alone {
                    dictionary.turns.announce(id);
                }
                let may_open = generation == dictionary.generation && dictionaries.has_room();
                (dictionary, may_open)
            }
            None => self.await_turn(shard, &delta, may_overtake_opening).await,
        };
        let _in_hand = dictionary.turns.arrive(id, delta.seq);
        if let Some((donor, seq)) = extras.donor {
            is_its_turn = is_its_turn && dictionary.turns.reach(donor, seq).await;
        }
        if extras.page.is_some() {
            dictionaries.note_page(shard, attempt);
        }

        let work_bytes =
            EXPANSION * (delta.coded.len() + extras.page.as_ref().map_or(0, |it| it.series.len()));
        let decoding =
            Decoding { dictionaries, dictionary, table, from, delta, now: Instant::now() };
        let expanded =
            self.host.bulk_of(work_bytes, move || decoding.run(shard, is_its_turn)).await;
        if extras.page.is_some() {
            self.expire_late_pages(shard);
        }
        let (copy, hash, digest) = match expanded {
            Ok(expanded) => expanded,
            Err(reply) => return Ok(reply),
        };
        let _reservation = budget::admit(&self.budget, copy.len())?;
        self.put_new(shard, attempt, digest, copy, Some(hash)).await?;
        Ok(if self.dictionaries.is_crowded() { Kept::Crowded } else { Kept::Durable })
    }

    /// A shard's dictionary, and whether a delta's turn has come in it. The stream's first delta may
    /// have been overtaken, and begin another generation meanwhile.
    async fn await_turn(
        &self,
        shard: Shard,
        delta: &DeltaMessage,
        may_overtake_opening: bool,
    ) -> (Arc<ShardDictionary>, bool) {
        loop {
            let dictionary = self.dictionaries.of(shard);
            if may_overtake_opening {
                dictionary.turns.announce(delta.stream);
            }
            let has_come = dictionary.turns.reach(delta.stream, delta.seq).await;
            if has_come || Arc::ptr_eq(&dictionary, &self.dictionaries.of(shard)) {
                return (dictionary, has_come);
            }
        }
    }

    pub(super) async fn take_pages(self: Arc<Self>, request: TakePages) -> Result<()> {
        let TakePages { shard, dictionary: (generation, labels), expiry, pages } = request;
        let _reservation = budget::admit(&self.budget, pages.iter().map(Bytes::len).sum())?;
        let table = self.view.borrow().table_to_keep(self.net.me(), shard)?;
        let (dictionaries, now) = (self.dictionaries.clone(), Instant::now());
        let take = move || {
            let dictionary = dictionaries.of(shard);
            if dictionary.generation == generation && dictionaries.has_room() {
                dictionary.with_context(&table.spec, Labels(labels), now, |context| {
                    dictionary.note_expiry(expiry);
                    pages.iter().try_for_each(|page| context.dictionary.add_page(page))
                })?;
                dictionaries.tidy(shard, now);
            }
            Ok(())
        };
        let taken = self.host.bulk(|| Error::instead_of_panic(take)).await;
        self.expire_late_pages(shard);
        taken
    }

    /// The feed may have told of a page's expiry while that page was on its way.
    fn expire_late_pages(&self, shard: Shard) {
        if let Some(table) = self.view.borrow().catalog.tables.get(&shard.table) {
            self.dictionaries.expire(shard, table.limit);
        }
    }
}

impl Decoding {
    fn run(&self, shard: Shard, is_its_turn: bool) -> Expanded {
        let id = self.delta.stream;
        let turn = self.dictionary.turns.of(id);
        let out_of_stream = || Kept::OutOfStream(self.dictionaries.of(shard).generation);
        let extras = self.delta.extras.clone().unwrap_or_default();
        let labels = match (turn, extras.opening) {
            (_, Some((_, labels))) => Some(Labels(labels)),
            (Some(Turn::Next { labels, .. }), None) => Some(labels),
            _ => None,
        };
        let expand = |labels| Error::instead_of_panic(|| self.expand(shard, labels)).ok();
        let expanded = labels.filter(|_| is_its_turn).and_then(expand);
        if expanded.is_none() {
            self.dictionary.end(id);
        }
        self.dictionaries.tidy(shard, self.now);
        expanded.unwrap_or_else(|| Err(out_of_stream()))
    }

    /// After an error, the stream is of no further use.
    fn expand(&self, shard: Shard, labels: Labels) -> Result<Expanded> {
        let Self { dictionary, table, delta, .. } = self;
        let copy =
            match dictionary.with_context(&table.spec, labels, self.now, |it| self.decode(it))? {
                Decoded::Copy(copy) => copy,
                Decoded::Lacking(names) => {
                    let wanted = names.iter().filter(|_| self.dictionaries.has_room());
                    return Ok(Err(Kept::Lacking(wanted.map(|name| name.0).collect())));
                }
            };
        // The stream's next delta is being decoded meanwhile.
        let hash = CopyHash::of(&copy);
        let digest = copies::digest_of(table, &copy)?;
        if DigestPrefix::of(digest) == delta.check {
            return Ok(Ok((copy.into(), hash, digest)));
        }
        let count = |context: &mut Context| {
            context.mismatches += 1;
            Ok(context.mismatches)
        };
        if dictionary.with_context(&table.spec, labels, self.now, count)? >= MOST_MISMATCHES {
            self.dictionaries.join(shard, dictionary.generation.next());
        }
        Err(Error::corrupt("a delta does not give the rows that it was coded from"))
    }

    fn decode(&self, context: &mut Context) -> Result<Decoded> {
        #[cfg(test)]
        copies::plant_bug(&self.table);
        let DeltaMessage { stream: id, seq, extras, coded, .. } = &self.delta;
        let extras = extras.clone().unwrap_or_default();
        let (schema, budget_bytes) =
            (self.table.spec.arrow_schema(), self.dictionaries.budget_bytes());
        let lost = || Error::unavailable("its stream has been dropped");
        let known = context.dictionary.series();
        if let Some(page) = extras.page.as_ref().filter(|_| self.dictionaries.has_room()) {
            self.dictionary.note_expiry(page.expiry);
            context.dictionary.add_page(&page.series)?;
            self.dictionary.note_producer(page.producer);
        }
        if extras.is_alone {
            return DeltaStream::within(budget_bytes).decode(
                coded,
                &schema,
                &context.dictionary,
                None,
            );
        }
        if extras.opening.is_some() && !context.streams.contains_key(id) {
            context.open(*id, Some(self.from), budget_bytes, self.now);
        }
        // A message that has come twice is asked for whole, and does its stream no harm.
        if context.streams.get(id).ok_or_else(lost)?.seq > *seq {
            return Ok(Decoded::Lacking(Vec::new()));
        }
        let mut stream =
            context.streams.remove(*id).filter(|it| it.seq == *seq).ok_or_else(lost)?;
        let donor = extras.donor.map(|(donor, _)| context.streams.get(&donor).ok_or_else(lost));
        let donor = donor.transpose()?.map(|donor| &donor.state);
        let decoded = stream.state.decode(coded, &schema, &context.dictionary, donor)?;
        let rows =
            if let Decoded::Copy(copy) = &decoded { Reader::new(copy).row_count()? } else { 0 };
        context.advance(*id, stream, (rows, context.dictionary.series() - known), self.now);
        Ok(decoded)
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::PartitionId;

    use super::*;
    use crate::{
        Config,
        copies::{DeltaExtras, table_of_integers},
        dictionaries::StreamId,
    };

    #[tokio::test(start_paused = true)]
    async fn a_panic_in_decoding_a_delta_costs_only_its_stream() {
        let (dictionaries, table) =
            (Dictionaries::in_memory(&Config::default()), table_of_integers("cursed"));
        let shard = Shard { table: table.id, partition: PartitionId(0) };
        let dictionary = dictionaries.of(shard);
        let generation = dictionary.generation;
        let delta = DeltaMessage {
            stream: StreamId(1),
            seq: 0,
            extras: Some(
                DeltaExtras { opening: Some((generation, 1)), ..DeltaExtras::default() }.into(),
            ),
            check: DigestPrefix::of(Digest([0; 16])),
            coded: Bytes::new(),
        };
        let decoding = Decoding {
            dictionaries,
            dictionary,
            table,
            from: NodeId(0),
            delta,
            now: Instant::now(),
        };
        assert!(decoding.run(shard, true) == Err(Kept::OutOfStream(generation)));
    }
}
