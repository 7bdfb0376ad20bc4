//! Makes today's state from an old replica: its checkpoint and index, and then all of its log.
//!
//! The result is a view with an index of its own, which counts for nothing until it is made a checkpoint.

use std::sync::Arc;

use openraft::EntryPayload;
use tallyfold_ledger::{
    rules,
    storage::{Commands, Head, LogEntry, Pair, Replica, View, frame},
};
use tallyfold_model::{KeySet, Result, Snapshot, Span};

use super::{old_replica::OldReplica, tombstones::SealedTombstones};
use crate::{Migration, format2, format3, format4, progress::Obstacle};

/// So many pairs go into the index in one write.
const PAGE_PAIRS: usize = 8192;

impl Migration {
    pub(super) async fn convert_ledger(
        self: &Arc<Self>,
        mut old: OldReplica,
        replica: Arc<Replica>,
    ) -> Result<View> {
        let (tail, is_upgraded) = (std::mem::take(&mut old.tail), old.checkpoint.state.is_upgraded);
        let (mut view, mut tombstones) =
            self.on_disk(move |it| it.convert_checkpoint(old, &replica)).await?;
        self.unseal_tombstones(&mut view, &mut tombstones).await?;
        let (mut view, changed) =
            self.host.io(move || replay(view, is_upgraded, tail, tombstones)).await?;
        for at in changed {
            let lost = format!(
                "this release refuses the transaction of snapshot {at}, which would be undone"
            );
            while !self.progress.may_pass(Obstacle::Doubt(lost.clone())).await {}
        }
        let (at, state) = (view.head.snapshot(), &mut view.head.state);
        let end_of_format_3 = state.timeline_ids.name_first(at, self.host.random());
        format3::names::reconstruct(state, end_of_format_3);
        self.restate_epochs(&mut view).await?;
        // Old manifests have passed through the index, and they may spell out erased values.
        self.host.io(move || view.index.purge().map(|()| view)).await
    }

    fn convert_checkpoint(
        &self,
        old: OldReplica,
        replica: &Replica,
    ) -> Result<(View, SealedTombstones)> {
        let mut view = replica.empty_view()?;
        replica.keep_only(&view)?;
        let mut tombstones = SealedTombstones::of(&old.checkpoint.state);
        let mut page = Vec::new();
        for pair in old.pairs(&self.host, &self.config.data_dir)? {
            let pair = pair?;
            if !tombstones.takes(&pair)? {
                page.extend(format4::index::convert(pair, old.snapshot())?);
            }
            if page.len() >= PAGE_PAIRS {
                write(&view, std::mem::take(&mut page))?;
            }
        }
        write(&view, page)?;
        let checkpoint = old.checkpoint;
        let state = checkpoint.state.into();
        view.head = Head { applied: checkpoint.applied, membership: checkpoint.membership, state };
        if old.format == Some(2) {
            format2::enrol_unlimited_tables(&mut view)?;
        }
        Ok((view, tombstones))
    }
}

pub fn write(view: &View, pairs: Vec<Pair>) -> Result<()> {
    view.index.write(pairs.into_iter().map(|(key, value)| (key, Some(value))).collect())
}

/// Gives the view after all of the log, and the snapshots of the commands that could not be given the
/// outcome that they had. `is_upgraded` says whether the rules of format 3 had ended by the checkpoint.
fn replay(
    mut view: View,
    mut is_upgraded: bool,
    tail: Vec<LogEntry>,
    mut tombstones: SealedTombstones,
) -> Result<(View, Vec<Snapshot>)> {
    let upgraded_checkpoint = is_upgraded.then(|| view.head.state.clone());
    let mut changed = Vec::new();
    for mut entry in tail {
        if let EntryPayload::Normal(commands) = &mut entry.payload {
            let old: Vec<format4::Command> = frame::value(&commands.0)?;
            is_upgraded |= old.iter().any(|command| matches!(command, format4::Command::Upgrade));
            let convert = |it: format4::Command| match tombstones.ends(&it) {
                true => format4::NOTHING,
                false => it.convert(&view.head.state.definitions.catalog),
            };
            let mut new = Vec::from_iter(old.into_iter().map(convert));
            if !is_upgraded {
                for command in new.drain(..) {
                    let is_same = format3::rules::apply(&mut view, entry.log_id, command)?;
                    changed.extend((!is_same).then_some(Snapshot(entry.log_id.index)));
                }
            }
            *commands = Commands::of(&new);
        }
        view = view.apply(vec![entry])?.0;
    }
    forget_erased_keys(&mut view.head, upgraded_checkpoint.as_ref());
    Ok((view, changed))
}

/// Earlier releases did not find out which `cluster_by` values an erasure had left. They kept hashes
/// of them all, and format 3 even the values. Where any may be left, all go until the next erasure.
fn forget_erased_keys(head: &mut Head, upgraded_checkpoint: Option<&rules::State>) {
    let (at, state) = (head.snapshot(), &mut head.state);
    for (table, removals) in state.removals.by_table.clone() {
        if !state.erases_keys(table) {
            continue;
        }
        let were_hashed = removals.erased == Snapshot::EMPTY
            || upgraded_checkpoint
                .and_then(|it| it.removals.of(table))
                .is_some_and(|then| then.erased == removals.erased);
        // Nothing says which values came only after a removal that awaits its erasure.
        let may_stay = were_hashed && state.last_removal(table) <= removals.erased;
        let statuses = state.shards.0.get_mut(&table).filter(|_| !may_stay);
        for status in statuses.into_iter().flat_map(|it| Arc::make_mut(it).values_mut()) {
            status.key_spans = rules::KeySpans::default();
            status.key_spans.add(Span::through(at), &KeySet::Any);
            Arc::make_mut(&mut status.zone_map).keys = KeySet::Any;
        }
        let spelled_out = if were_hashed { KeySet::default() } else { KeySet::Any };
        state.forget_unlisted_keys(at, table, &spelled_out);
    }
}
