//! Replays a command of format 2 or 3 with the outcome that it had then.
//!
//! Format 4 has made some rules stricter. What the older rules accepted was confirmed to a client, so each
//! command is first amended until today's rules refuse it only where the older ones did.

use openraft::EntryPayload;
use tallyfold_ledger::{
    rules::{Change, Command, FIRST_PENDING_ID, Parts, Staged, State, Step, taken},
    storage::{Commands, LogEntry, LogId, View},
};
use tallyfold_model::{Code, Result, Snapshot, TableId};

use crate::format4::EVERYTHING;

/// Applies a command, and says whether it has had its old outcome. A transaction has not if it saved a
/// batch under a taken identity, or made the catalog larger than any may be today.
pub fn apply(view: &mut View, log_id: LogId, mut command: Command) -> Result<bool> {
    let state = &view.head.state;
    let mut new_refusals = Vec::new();
    match &mut command {
        // A commit did not have to know of its table's last loss.
        Command::CheckedCommit { parts: Parts { first: commit, .. }, checked }
        | Command::CommitWith { parts: Parts { first: commit, .. }, checked, .. }
        | Command::Replace { parts: Parts { first: commit, .. }, checked, .. }
            if state.seals.horizon(commit.shard.table) <= *checked =>
        {
            *checked = EVERYTHING;
        }
        Command::Once { basis, change: Change::Transact { steps, staged, now_micros }, .. }
            if state.answers.forgotten <= *basis =>
        {
            // The identities of a transaction's batches were not checked.
            *basis = EVERYTHING;
            new_refusals.extend(staged.commits.iter().map(|commit| taken(&commit.batch)));
            amend_steps(state, Snapshot(log_id.index), steps, staged, *now_micros);
        }
        &mut Command::Expire(table, now) => {
            expire(&mut view.head.state, Snapshot(log_id.index), table, now);
            view.head.applied = Some(log_id);
            return Ok(true);
        }
        _ => {}
    }
    let payload = EntryPayload::Normal(Commands::of(&[command]));
    let answers;
    (*view, answers, _) = view.apply(vec![LogEntry { log_id, payload }])?;

    // Revocations were not noted, and a new table's watermark was its limit.
    let state = &mut view.head.state;
    state.tokens.last_revocation = Snapshot::EMPTY;
    for table in
        state.definitions.catalog.clone().tables.values().filter(|it| it.watermark < it.limit)
    {
        state.expire_below(Snapshot(log_id.index), table.id, table.limit, table.limit);
    }
    let mut refusals = answers.into_iter().flatten().filter_map(Result::err);
    Ok(!refusals.any(|error| error.code == Code::TooLarge || new_refusals.contains(&error)))
}

/// The watermark rose with the limit, and neither waited for the TTL buckets of tombstones.
fn expire(state: &mut State, at: Snapshot, id: TableId, now: i64) {
    let without_tombstones = State { retracted: Default::default(), ..state.clone() };
    let table =
        state.definitions.catalog.tables.get(&id).filter(|table| table.history.last_altered() < at);
    if let Some(limit) = table.and_then(|table| without_tombstones.raised_limit(table, now)) {
        state.expire_below(at, id, limit, limit);
    }
}

fn amend_steps(
    before: &State,
    at: Snapshot,
    steps: &mut [Step],
    staged: &Staged,
    now: Option<i64>,
) {
    for nth in 0..steps.len() {
        let mut draft = before.clone();
        if draft.take_steps(at, &steps[..nth], &staged.reserved, now).is_err() {
            return;
        }
        let table = |id: TableId| {
            let created =
                id.0.checked_sub(FIRST_PENDING_ID)
                    .map(|nth| TableId(before.definitions.names_made + nth));
            draft
                .definitions
                .catalog
                .tables
                .get(&staged.reserved.get(&id).copied().or(created).unwrap_or(id))
        };
        match &mut steps[nth] {
            // A table did not have to have kept its name.
            Step::DropTable { id, name }
            | Step::SoftDropTable { id, name, .. }
            | Step::Insert { id, name, .. } => {
                table(*id).inspect(|table| name.clone_from(&table.spec.name));
            }
            // Plain views were neither compared nor rewritten.
            Step::AlterTable(alter) => {
                let naming = table(alter.id)
                    .into_iter()
                    .flat_map(|it| draft.definitions.catalog.plain_views_naming(&it.spec.name));
                alter.views.extend(
                    naming.map(|(name, it)| (name.clone(), it.select.clone(), it.select.clone())),
                );
            }
            Step::Delete { predicate: Some(predicate), .. } => {
                super::conditions::renumber(&mut predicate.fragment)
            }
            // An expiry did not count as a change.
            Step::Unchanged { id, since, .. } if !draft.was_written_since(*id, *since) => {
                *since = EVERYTHING
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::array::StringArray;
    use openraft::vote::RaftLeaderId;
    use tallyfold_codec::Writer;
    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_ledger::{Storage, storage::Replica};
    use tallyfold_model::{
        NodeId, Placement, Predicate, RetentionWatermark, TableSpec, TimeSpan, ZoneMap,
    };

    use super::*;

    const DAY: i64 = TimeSpan::MICROS_PER_DAY;
    const RETENTION: Duration = Duration::from_secs(86_400);

    fn replay(view: &mut View, command: Command) {
        let log_id = LogId::new(RaftLeaderId::new(1, NodeId(0)), view.head.snapshot().0 + 1);
        assert!(apply(view, log_id, command).unwrap());
    }

    fn transact(view: &mut View, step: Step) {
        let change = Change::Transact {
            steps: vec![step],
            staged: Staged::default(),
            now_micros: Some(9 * DAY),
        };
        let basis = view.head.snapshot();
        replay(view, Command::Once { nonce: basis.0, basis, change });
    }

    fn with_table() -> View {
        let replica =
            Replica::new(Host::new(MemoryMachine::new(0)), Storage::Plain, "ledger".into());
        let mut view = replica.empty_view().unwrap();
        let (columns, time_column, cluster_by) = Default::default();
        let (retention, placement) = (Some(RETENTION), Placement::Packed);
        let spec = TableSpec {
            time_column,
            cluster_by,
            retention,
            placement,
            ..TableSpec::plain("t", columns)
        };
        transact(&mut view, Step::CreateTable(spec));
        view
    }

    #[tokio::test]
    async fn a_watermark_rises_with_the_limit_though_no_batch_expires() {
        let mut view = with_table();
        assert_eq!(
            view.head.state.definitions.watermark(TableId(0)),
            RetentionWatermark::at(9 * DAY, RETENTION)
        );
        replay(&mut view, Command::Expire(TableId(0), 12 * DAY));
        assert_eq!(
            view.head.state.definitions.watermark(TableId(0)),
            RetentionWatermark::at(12 * DAY, RETENTION)
        );
    }

    #[tokio::test]
    async fn changes_logged_before_there_were_transactions_keep_their_meaning() {
        let mut view = with_table();
        let mut change = |bytes: &[u8]| {
            let (once, basis) = (5, view.head.snapshot().0 as u8);
            let old = postcard::from_bytes::<crate::format4::Command>(
                &[&[once, basis, basis], bytes].concat(),
            );
            let command = old.unwrap().convert(&view.head.state.definitions.catalog);
            replay(&mut view, command);
            (
                view.head.state.definitions.catalog.tables.len(),
                view.head.state.definitions.catalog.views.len(),
            )
        };
        let create_table = b"\0\x01u\0\0\0\0\0\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\0";
        assert_eq!(change(create_table), (2, 0), "CREATE TABLE u");
        assert_eq!(change(b"\x02\x01v\x01\x01s\x00"), (2, 1), "CREATE MATERIALIZED VIEW v");
        assert_eq!(change(b"\x03\x02"), (2, 0), "DROP MATERIALIZED VIEW v");
        assert_eq!(change(b"\x01\x01"), (1, 0), "DROP TABLE u");
    }

    #[tokio::test]
    async fn a_waiting_deletion_keeps_its_functions() {
        // Each condition is `function(first column, text) IS NOT NULL`, and the text has the bytes of functions.
        let fragment = |functions: &[&[u8]]| {
            let mut out = Writer::new();
            out.raw(&[2, 0, functions.len() as u8]);
            for function in functions {
                out.raw(&[&[2], *function, &[2, 128, 20]].concat());
                out.column(&StringArray::from(vec!["y{~"])).unwrap();
            }
            out.raw(&[1, 0, 0, 0]);
            out.into_bytes()
        };
        let mut view = with_table();
        view.head.state.shards.0.insert(TableId(0), Default::default());
        let old = fragment(&[&[120], &[121], &[127], &[126]]);
        let predicate = Some(Predicate::new(old, ZoneMap::EVERYTHING));
        transact(&mut view, Step::Delete { id: TableId(0), name: "t".into(), predicate });
        let waiting = &view.head.state.removals.of(TableId(0)).unwrap().deletions[0];
        let new = fragment(&[&[120], &[122], b"\x06\x10regexp_substring", &[127]]);
        assert_eq!(waiting.predicate.as_ref().unwrap().fragment, new);
    }

    #[tokio::test]
    async fn a_table_is_dropped_under_a_name_that_it_no_longer_has() {
        let mut view = with_table();
        transact(&mut view, Step::DropTable { id: TableId(0), name: "former".into() });
        assert!(view.head.state.definitions.catalog.tables.is_empty());
    }
}
