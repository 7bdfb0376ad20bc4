//! One piece of one query, from the rows and rollups of a shard to the reply.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_host::{Class, Turn};
use tallyfold_model::{Code, Error, Result, Shard, Snapshot, Span, Version};
use tallyfold_sql::SmallSide;
use tallyfold_store::{Morsels, ShardReader};
use tallyfold_summary::Kind;

use super::{
    Worker,
    aggregation::Aggregation,
    aggregation_bypass::Trials,
    export::Export,
    focus,
    folder::{Folder, rows_for},
    folds::{GroupsFold, RowsFold},
    known::Known,
    revision::{Delta, Lack, Limit, Reviser},
    rollup::Gap,
    strays::StraySet,
    summaries::ShardSummaries,
};
use crate::{
    effect::Effect,
    fold::{Cells, Doubts, FirstRows, RowLimit, identifying_column},
    log::Serial,
    memory::{Allowance, Grant},
    messages::{Folded, Origin, Piece, Privacy, Task, Wording},
    partial::{edits, encode_rows},
    plan::{GroupPlan, Plan, Target},
    rounds::{Focus, Method},
    tuning::rounds::ROWS_WORTH_NARROWING,
};

pub struct Folding<'a> {
    pub worker: &'a Worker,
    pub plan: Arc<Plan>,
    /// For each of the piece's listings.
    pub strays: Vec<Arc<StraySet>>,
    /// The small sides that the plan looks things up in.
    pub sides: Vec<Arc<SmallSide>>,
    pub shard: Shard,
    pub reader: ShardReader,
    pub summaries: Arc<ShardSummaries>,
    pub piece: Piece,
    pub query: (Origin, Serial),
    /// For the groups of deltas and memos.
    pub grant: Arc<Grant>,
    /// The one that has given the fold of the whole piece.
    pub aggregation: Option<Aggregation>,
    /// What it sends besides its groups.
    pub notes: Vec<Bytes>,
    pub rows_scanned: u64,
    pub is_unregistered: bool,
    pub may_decline: bool,
}

impl Folding<'_> {
    pub async fn run(mut self, task: &Task) -> Result<Folded> {
        let states = match &self.plan.clone().target {
            Target::Groups(groups) => self.groups(task, groups).await?,
            Target::Rows(wanted) => self.rows(wanted).await?,
            Target::Stream(_) => return Err(Error::corrupt("a stream cannot be folded")),
        };
        if Turn::current().class <= Class::Lookup {
            self.reader.note_answered();
        }
        let notes = (!self.notes.is_empty()).then_some((self.shard.partition, self.notes));
        Ok(Folded {
            notes: notes.into_iter().collect(),
            coverage: self.piece.coverage(),
            states,
            left_out: Vec::new(),
            empty: Vec::new(),
            unregistered: self
                .is_unregistered
                .then_some(self.shard.partition)
                .into_iter()
                .collect(),
            rows_scanned: self.rows_scanned,
            below: Vec::new(),
        })
    }

    async fn rows(&mut self, wanted: &RowLimit) -> Result<Bytes> {
        let _admitted = self.worker.admit_scan(self.may_decline)?;
        let wants_latest = wanted.best.is_some_and(|best| self.plan.is_by_latest(&best));
        let rows =
            rows_for(&self.plan, &self.reader, self.piece.span, None).backwards_if(wants_latest);
        let memory = self.worker.tree.memory.clone();
        let grant = Some(memory.grant());
        let fold =
            RowsFold { plan: self.plan.clone(), first: FirstRows::new(wanted), grant, memory };
        let encode = |fold: RowsFold| encode_rows(&fold.first);
        let states;
        (states, self.rows_scanned) =
            self.worker.scanner.fold(self.piece.span, fold, rows, encode).await?;
        Ok(states)
    }

    async fn groups(&mut self, task: &Task, groups: &Arc<GroupPlan>) -> Result<Bytes> {
        let (host, span) = (&self.worker.tree.host, self.piece.span);
        let partitions = match task.privacy {
            Privacy::Alone => 1,
            Privacy::Proven(_) => self.worker.follower.layout().partitions.len(),
        };
        let allowance = Allowance::among(partitions, &self.worker.tree.config);
        let is_first = span.after == Snapshot::EMPTY;
        let is_extended = !task.extensions.is_empty();
        let is_kept = is_extended || matches!(task.fragment, Wording::Focused(..));
        let may_sample = is_first && !is_kept && self.worker.net.versions().has(Version::V13);
        let export = self.export(task, groups, allowance, may_sample).await?;
        let exporting = export.clone();
        let effect = if is_first { Effect::default() } else { self.effect_since(span.after) };
        if !effect.stale.is_empty() {
            return export.nothing_holds();
        }
        let turn = self.worker.memos.turn(self.shard, self.plan.encoded.clone()).await;
        let oldest = self.oldest_useful_memo(task, groups);
        let memo = oldest.and_then(|oldest| self.recall(&turn, oldest, &export.folder));
        // A memo is not needed for open groups, but makes the deltas of their sketches smaller.
        let has_sketches = groups.types.states.iter().any(|(kind, _)| kind.holds_values());
        let is_wanted = has_sketches && self.piece.wants_memo;
        let wants_memo =
            is_kept || memo.is_some() || !is_first && (is_wanted || export.known.needs_whole());

        let (states, memo) = if let Wording::Focused(_, focus) = &task.fragment {
            let memo = self.caught_up(memo, &export).await?;
            let (focus, config) = (focus.clone(), self.worker.tree.config.clone());
            let is_first_round = matches!(focus, Focus::Survey { .. } | Focus::Resume(..));
            let fits_memo = memo.heap_bytes() <= config.cache_budget_bytes;
            let reply = move || (focus::reply(&export, &memo.cells, &focus, &config), memo);
            let (reply, memo) = host.compute(reply).await;
            match is_first_round && !fits_memo {
                true => self.leave_for_next_call(memo.cells),
                false => turn.put(memo),
            }
            let (states, note) = reply?;
            self.notes.extend(note);
            return Ok(states);
        } else if effect.has_stale_rows() {
            let lack = Lack { most_kept_rows: edits::MOST_ROWS_A_GROUP, ..Lack::of(span) };
            let delta = self.signed_delta(&export, lack).await?;
            let has_removed = delta.removed.keys().len() > 0;
            if !(wants_memo || has_removed && export.needs_whole_for_removals()) {
                return host.compute(move || export.signed_changes(delta, None, None)).await;
            }
            self.delta_with_removals(&export, memo, delta).await?
        } else if !wants_memo {
            drop(turn);
            if is_first {
                let cells = self.whole(&export).await?;
                let all = move || match export.all(&cells) {
                    Err(error) if error.code == Code::TooLarge => (Err(error), Some(cells)),
                    states => (states, None),
                };
                let (states, unsent) = host.compute(all).await;
                unsent.into_iter().for_each(|cells| self.leave_for_next_call(cells));
                return states;
            }
            let all = move |news| exporting.all(&news);
            return self.scan_then(&export, export.folder.empty()?, Gap::of(span), all).await;
        } else if is_first {
            let memo = self.caught_up(memo, &export).await?;
            host.compute(move || exporting.all(&memo.cells).map(|states| (states, memo))).await?
        } else {
            self.delta(&export, memo).await?
        };
        turn.put(self.extend(&export, memo, &task.extensions).await?);
        Ok(states)
    }

    /// `None` if the task may use no memo.
    fn oldest_useful_memo(&self, task: &Task, groups: &GroupPlan) -> Option<Snapshot> {
        let Span { after, through } = self.piece.span;
        match &task.fragment {
            Wording::Focused(_, Focus::Survey { insists: false }) if !task.may_cache => None,
            Wording::Focused(..) => Some(Snapshot::EMPTY),
            // Rounds that were given up have left their fold behind.
            _ if after > Snapshot::EMPTY || groups.rounds.is_some() => Some(Snapshot::EMPTY),
            _ if !task.may_cache => None,
            // Another gateway's memo may be further behind than a rollup.
            _ if self.summaries.has_rollups() => Some(through),
            _ => Some(Snapshot::EMPTY),
        }
    }

    pub async fn export(
        &mut self,
        task: &Task,
        groups: &Arc<GroupPlan>,
        allowance: Allowance,
        may_sample: bool,
    ) -> Result<Arc<Export>> {
        let known = self.learn(task, groups, may_sample).await?;
        let (mut folder, salt) =
            (self.folder(groups, &known).await?, self.worker.tree.host.random());
        // Others grow the dictionaries too, and after an expiry or an erasure they hold other values.
        self.reader.check_generation()?;
        self.reader.check_unerased()?;
        // A later refresh may send what replaces, and nobody has the rows that that was made of.
        // Nor has a merger the small sides, with which rows would have to be joined.
        if self.piece.span.after == Snapshot::EMPTY
            && task.extensions.is_empty()
            && self.sides.is_empty()
            && !known.is_at_gateway
        {
            folder.aggregation_bypass = self.worker.tree.config.aggregation_bypass;
        }
        let is_narrowing = matches!(
            (&task.fragment, &groups.rounds),
            (Wording::Focused(..), Some(Method::Narrowing(_)))
        );
        let trials = Trials::up_to(if is_narrowing { ROWS_WORTH_NARROWING } else { u32::MAX });
        Ok(Arc::new(Export {
            folder,
            known,
            partition: self.shard.partition,
            salt,
            allowance,
            trials,
            has_v13: self.worker.net.versions().has(Version::V13),
        }))
    }

    /// Finds what the strays bear on, and checks that the directories have seen all that is here.
    async fn learn(&mut self, task: &Task, groups: &GroupPlan, may_sample: bool) -> Result<Known> {
        let Privacy::Proven(proofs) = &task.privacy else {
            let is_at_gateway = task.origin.gateway == self.worker.net.me();
            return Ok(Known { is_alone: true, is_at_gateway, ..Known::default() });
        };
        let (plan, mut known) = (self.plan.clone(), Known::default());
        let (spec, grouping) = (&plan.table.spec, &groups.grouping);
        let (mut earlier_keys, mut has_new_stray_keys) = (Vec::new(), false);
        for ((proof, listing), strays) in proofs.iter().zip(&self.piece.listings).zip(&self.strays)
        {
            if listing.registered < self.piece.span.through {
                let keys = self.summaries.dictionaries.keys_since(
                    &plan.table,
                    proof.column,
                    proof.since,
                    &self.reader,
                );
                self.is_unregistered |= needed(keys.await?)?.grew_after(listing.registered);
            }
            let column = Some(proof.column);
            let keys = (0..)
                .zip(&grouping.keys)
                .filter(|(_, key)| identifying_column(key, spec) == column);
            for (at, _) in keys {
                known.keys.push((at, strays.clone()));
                earlier_keys.push((at, strays.earlier(listing.strays_before as usize)));
                has_new_stray_keys |= listing.strays_before < listing.strays;
            }
            let counts =
                (0..).zip(&grouping.needs).filter(|(_, it)| it.counted_column(spec) == column);
            for (at, need) in counts {
                known.counts.push((at, strays.clone(), listing.strays_before));
                // A gateway asks for the rest of a sample as if all strays were new. If they were keys
                // too, it would be sent their groups again.
                if may_sample && need.kind == Kind::DistinctSketch && !plan.groups_by(proof.column)
                {
                    known.sampled.push(at);
                }
            }
        }
        known.earlier_keys = has_new_stray_keys.then_some(earlier_keys);
        Ok(known)
    }

    /// Distinct values are numbered where a tally needs that, or where it costs nothing more.
    async fn folder(&self, groups: &Arc<GroupPlan>, known: &Known) -> Result<Folder> {
        let Self { plan, reader, summaries, .. } = self;
        let dictionaries = &summaries.dictionaries;
        let get = |column| dictionaries.dictionary(&plan.table, column, reader, reader.changed());
        let mut chosen = Vec::new();
        for (at, need) in groups.grouping.needs.iter().enumerate() {
            chosen.push(match need.counted_column(&plan.table.spec) {
                Some(column) if known.counts.iter().any(|(state, ..)| *state == at) => {
                    Some(needed(get(column).await?)?)
                }
                Some(column) if dictionaries.is_built(column) => get(column).await?,
                _ => None,
            });
        }
        Ok(Folder::new(groups, chosen))
    }

    pub(super) async fn signed_delta(&mut self, export: &Export, lack: Lack) -> Result<Delta> {
        let mut reviser = self.reviser(export);
        let delta = reviser.delta(lack).await;
        self.rows_scanned += reviser.rows_scanned;
        delta
    }

    /// See [`Reviser::apply`].
    pub(super) async fn apply(
        &mut self,
        export: &Export,
        cells: Cells,
        delta: Delta,
    ) -> Result<(Cells, Delta, Doubts)> {
        let mut reviser = self.reviser(export);
        let applied = reviser.apply(cells, delta, self.piece.span.through).await;
        self.rows_scanned += reviser.rows_scanned;
        applied
    }

    fn reviser(&self, export: &Export) -> Reviser<'_> {
        let Worker { tree, scanner, planner, .. } = self.worker;
        Reviser {
            host: &tree.host,
            scanner,
            planner,
            plan: &self.plan,
            reader: &self.reader,
            folder: export.folder.clone(),
            limit: Limit::Pool(Arc::new(tree.memory.grant())),
            rows_scanned: 0,
        }
    }

    pub(super) async fn scan(
        &mut self,
        export: &Arc<Export>,
        cells: Cells,
        gap: Gap,
    ) -> Result<Cells> {
        if gap.span.is_empty() {
            return Ok(cells);
        }
        self.scan_then(export, cells, gap, Ok).await
    }

    pub(super) async fn scan_then<T: Send + 'static>(
        &mut self,
        export: &Arc<Export>,
        cells: Cells,
        gap: Gap,
        finish: impl FnOnce(Cells) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.fold_rows(export, cells, self.rows_in(gap), finish).await
    }

    /// The span that the scan of a gap is scheduled as, and its rows.
    pub(super) fn rows_in(&self, Gap { span, times, is_long }: Gap) -> (Span, Morsels) {
        let scheduled_as = if is_long { Span::through(span.through) } else { span };
        (scheduled_as, rows_for(&self.plan, &self.reader, span, times))
    }

    pub(super) async fn fold_rows<T: Send + 'static>(
        &mut self,
        export: &Arc<Export>,
        cells: Cells,
        (scheduled_as, rows): (Span, Morsels),
        finish: impl FnOnce(Cells) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fold = GroupsFold { export: export.clone(), cells, grant: Some(self.grant.clone()) };
        let (finished, rows) =
            self.worker.scanner.fold(scheduled_as, fold, rows, |it| finish(it.cells)).await?;
        self.rows_scanned += rows;
        Ok(finished)
    }
}

/// `Conflict` tells the gateway to do without the directory.
fn needed<T>(keys: Option<T>) -> Result<T> {
    keys.ok_or_else(|| Error::new(Code::Conflict, "a column has too many values to list"))
}
