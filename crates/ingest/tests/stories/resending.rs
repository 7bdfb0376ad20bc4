//! Requests that take effect, and whose answers are lost.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use tallyfold_ingest::{Format, with_token};
use tallyfold_ledger::{Advance, AlterTable, Clause, Ledger, Step, TOKEN_RECHECK};
use tallyfold_model::{Code, Column, NodeId, RESTORING, Rights, TableSpec, Token};
use tallyfold_net::{Method, Weather};
use tokio::time::timeout;

use crate::cluster::*;

/// Runs a request of a gateway that does not hear from the other voters until `meanwhile` has run.
async fn unanswered<T>(
    cluster: &Cluster,
    request: impl AsyncFnOnce(u32) -> T,
    meanwhile: impl AsyncFnOnce(&Ledger),
) -> T {
    let leader = cluster.ledger(0).leader().unwrap().0;
    let sender = (leader + 1) % 3;
    (0..3).for_each(|voter| cluster.wires.cut_one_way(NodeId(voter), NodeId(sender)));
    cluster.wires.cut_one_way(NodeId(sender), NodeId((leader + 2) % 3));
    let others = async {
        seconds(2).await;
        meanwhile(cluster.ledger(leader)).await;
        cluster.wires.heal();
    };
    join(request(sender), others).await.0
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_saved_is_not_saved_again_in_a_table_that_has_taken_the_name() {
    let cluster = Cluster::of(3).await;
    let request = async |sender| cluster.save_csv(sender, 0, "v\n0").await;
    let meanwhile = async |ledger: &Ledger| {
        let table = ledger.catalog().table("t").unwrap().id;
        assert!(ledger.find(table, &batch(0)).await.unwrap().is_some());
        replace_table(ledger, table_of("v")).await;
    };
    let reply = unanswered(&cluster, request, meanwhile).await;
    assert_eq!(reply.unwrap_err().code, Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn an_offset_that_was_moved_is_not_said_to_be_a_rival_s() {
    let cluster = Cluster::of(3).await;
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    let advance = |from, to| Advance { table, producer: "p".into(), from, to };
    let request = async |sender| cluster.ledger(sender).advance(advance(0, 100)).await;
    let meanwhile = async |ledger: &Ledger| _ = ledger.advance(advance(100, 150)).await.unwrap();
    let reply = unanswered(&cluster, request, meanwhile).await;
    assert_eq!(reply.unwrap_err().code, Code::Unavailable);

    seconds(10).await;
    assert_eq!(cluster.ledger(0).advance(advance(0, 100)).await.unwrap_err().code, Code::Conflict);
}

#[tokio::test(start_paused = true)]
async fn a_replay_is_not_too_large_for_the_columns_that_were_added_since() {
    let mut cluster = Cluster::of(3).await;
    cluster.config.unpacked_bytes = 100_000;
    let machine = cluster.kill(3);
    cluster.start(3, machine).await;
    cluster.heal().await;
    let csv = format!("v\n{}", "1\n".repeat(10_000));
    cluster.save_csv(3, 0, &csv).await.unwrap();

    let mut spec = table_of("v");
    spec.columns.push(Column { name: "w".into(), nullable: true, ..spec.columns[0].clone() });
    let id = cluster.ledger(0).catalog().table("t").unwrap().id;
    let alter = AlterTable { id, alterations: 0, spec, views: Vec::new(), only_renames: false };
    cluster.ledger(0).transact(Step::AlterTable(alter).into()).await.unwrap();
    seconds(1).await;
    assert!(cluster.save_csv(3, 0, &csv).await.unwrap().duplicate);
    assert_eq!(cluster.save_csv(3, 0, &csv.repeat(2)).await.unwrap_err().code, Code::Conflict);
    assert_eq!(cluster.save_csv(3, 1, &csv).await.unwrap_err().code, Code::TooLarge);
}

/// Gives the newest table a name and these columns, all of one type.
async fn alter(cluster: &Cluster, name: &str, columns: &[&str]) {
    let catalog = cluster.ledger(0).catalog();
    let table = catalog.visible_tables().last().unwrap();
    let column = |&name: &&str| Column {
        name: name.into(),
        nullable: true,
        ..table.spec.columns[0].clone()
    };
    let columns = columns.iter().map(column).collect();
    let spec = TableSpec { name: name.into(), columns, ..table.spec.clone() };
    let alterations = table.history.alterations.len();
    let alter =
        AlterTable { id: table.id, alterations, spec, views: Vec::new(), only_renames: false };
    cluster.ledger(0).transact(Step::AlterTable(alter).into()).await.unwrap();
    seconds(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_replaced_nothing_is_no_replacement_after_a_rename() {
    for node in [0, 3] {
        let cluster = Cluster::with_epochs_of(2, 3).await;
        let replace = async |seq, old, csv: &'static str| {
            let clause = Clause::Replaces(batch(old));
            let intake = cluster.intake(node);
            intake.save_with("t", batch(seq), Some(&clause), Format::Csv, csv.into()).await
        };
        alter(&cluster, "t", &["v", "w"]).await;
        for (seq, csv) in (0..).zip(["v\n0\n", "v\n1\n", "w\n2\n", "v\n3\n"]) {
            cluster.save_csv(node, seq, csv).await.unwrap();
        }
        let first = replace(4, 3, "w\n4\n").await.unwrap();
        alter(&cluster, "t", &["v", "x"]).await;
        // The records are open at first, and sealed later.
        for later in [5..15, 15..16] {
            assert_eq!(replace(1, 0, "v\n1\n").await.unwrap_err().code, Code::Conflict);
            assert_eq!(replace(2, 0, "w\n2\n").await.unwrap_err().code, Code::Conflict);
            assert_eq!(replace(4, 0, "w\n4\n").await.unwrap_err().code, Code::Conflict);
            let again = replace(4, 3, "w\n4\n").await.unwrap();
            assert_eq!((again.snapshot, again.duplicate), (first.snapshot, true));
            cluster.save(later).await;
            seconds(30).await;
        }
    }
}

/// The name `v` passes to a new column between the batches 0 and 1.
async fn with_a_name_that_has_passed() -> Cluster {
    let cluster = Cluster::of(3).await;
    cluster.save_csv(3, 0, "v\n7\n").await.unwrap();
    alter(&cluster, "t", &["old"]).await;
    alter(&cluster, "t", &["old", "v"]).await;
    cluster.save_csv(3, 1, "old\n7\n").await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn other_rows_are_no_replay_by_names_from_before_the_batch() {
    let cluster = with_a_name_that_has_passed().await;
    for columns in [["old", "v", "w"], ["older", "v", "w"]] {
        assert_eq!(cluster.save_csv(3, 1, "v\n7\n").await.unwrap_err().code, Code::Conflict);
        alter(&cluster, "t", &columns).await;
        assert!(cluster.save_csv(3, 0, "v\n7\n").await.unwrap().duplicate);
        assert!(cluster.save_csv(3, 1, "old\n7\n").await.unwrap().duplicate);
    }
    assert_eq!(cluster.save_csv(3, 1, "v\n7\n").await.unwrap_err().code, Code::Conflict);
}

/// A restore saves each batch under the columns that it first had, and then renames the table.
async fn restored_as_u() -> Cluster {
    let cluster = Cluster::of(3).await;
    let temporary = format!("{RESTORING}7_0");
    let spec = cluster.ledger(0).catalog().table("t").unwrap().spec.clone();
    let create = Step::CreateTable(TableSpec { name: temporary.clone(), ..spec });
    cluster.ledger(0).transact(create.into()).await.unwrap();
    seconds(1).await;
    cluster.intake(3).save(&temporary, batch(0), Format::Csv, "v\n7\n".into()).await.unwrap();
    alter(&cluster, &temporary, &["old"]).await;
    alter(&cluster, &temporary, &["old", "v"]).await;
    cluster.intake(3).save(&temporary, batch(1), Format::Csv, "old\n7\n".into()).await.unwrap();
    alter(&cluster, "u", &["old", "v"]).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_restored_batch_is_replayed_by_names_from_before_the_restore() {
    let cluster = restored_as_u().await;
    let save = async |table, seq, csv: &'static str| {
        cluster.intake(3).save(table, batch(seq), Format::Csv, csv.into()).await
    };
    assert!(save("u", 0, "v\n7\n").await.unwrap().duplicate);
    save("u", 2, "old\n7\n").await.unwrap();
    alter(&cluster, "w", &["old", "v"]).await;
    assert!(save("w", 0, "v\n7\n").await.unwrap().duplicate);
    assert_eq!(save("w", 2, "v\n7\n").await.unwrap_err().code, Code::Conflict);
}

#[tokio::test(start_paused = true)]
async fn other_rows_are_no_replay_by_former_names_once_the_table_is_renamed() {
    let cluster = with_a_name_that_has_passed().await;
    for name in ["u", "w", "t"] {
        alter(&cluster, name, &["old", "v"]).await;
        for node in [0, 3] {
            let intake = cluster.intake(node);
            let save = |seq| intake.save(name, batch(seq), Format::Csv, "v\n7\n".into());
            assert!(save(0).await.unwrap().duplicate);
            assert_eq!(save(1).await.unwrap_err().code, Code::Conflict);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn other_rows_are_no_replay_by_former_names_once_the_table_is_restored() {
    let cluster = restored_as_u().await;
    let rival = cluster.intake(3).save("u", batch(1), Format::Csv, "v\n7\n".into()).await;
    rival.expect_err("other rows were called a duplicate");
}

#[tokio::test(start_paused = true)]
async fn a_replay_is_known_though_a_new_column_has_its_header_in_capitals() {
    let cluster = Cluster::of(3).await;
    cluster.save_csv(3, 0, "V\n7\n").await.unwrap();
    alter(&cluster, "t", &["v", "V"]).await;
    assert!(cluster.save_csv(3, 0, "V\n7\n").await.unwrap().duplicate);
    cluster.save_csv(3, 1, "v\n7\n").await.unwrap();
    assert_eq!(cluster.save_csv(3, 1, "V\n7\n").await.unwrap_err().code, Code::Conflict);
}

fn delay_all(cluster: &Cluster, millis: u64) {
    let delay = Duration::from_millis(millis);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_final_if_all_the_gateways_that_a_worker_has_asked_refuse() {
    let cluster = Cluster::of(3).await;
    delay_all(&cluster, 150);
    seconds(20).await;
    for worker in 3..6 {
        let refusal = cluster.intake(worker).retract("t", &batch(7)).await.unwrap_err();
        assert_eq!(refusal.code, Code::UnknownBatch, "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_a_revocation_overtakes_takes_effect_only_if_it_is_still_wanted() {
    for is_dropped in [true, false] {
        let cluster = Cluster::of(3).await;
        seconds(5).await;
        let leader = cluster.ledger(0).leader().unwrap().0;
        let (sender, leader) = (cluster.ledger((leader + 1) % 3), cluster.ledger(leader));
        let token = Token { name: "stolen".into(), rights: Rights::ALL };
        leader.add_token([7; 32], token).await.unwrap();
        seconds(1).await;
        let table = sender.catalog().table("t").unwrap().id;
        let advance = sender.advance(Advance { table, producer: "p".into(), from: 0, to: 9 });
        delay_all(&cluster, 3000);
        let revoke = async {
            tokio::time::sleep(Duration::from_millis(60)).await;
            delay_all(&cluster, 1);
            leader.revoke_token("stolen".into()).await.unwrap();
        };
        let patience = Duration::from_millis(if is_dropped { 100 } else { 30_000 });
        let (reply, ()) = join(timeout(patience, advance), revoke).await;
        seconds(10).await;
        assert_eq!(reply.is_ok_and(|reply| reply.is_ok()), !is_dropped);
        assert_eq!(leader.offsets(table).is_empty(), is_dropped);
    }
}

/// The command is in the leader's log alone, behind a revocation that was not yet applied when it came.
#[tokio::test(start_paused = true)]
async fn a_leader_that_is_elected_again_passes_no_command_from_before_a_revocation() {
    let mut judged = 0;
    for cut_after_ms in (280..520).step_by(40) {
        let cluster = Cluster::of(3).await;
        delay_all(&cluster, 80);
        seconds(5).await;
        let leader = cluster.ledger(0).leader().unwrap().0;
        let [me, one, other] = [0, 1, 2].map(|nth| NodeId((leader + nth) % 3));
        let leader = cluster.ledger(leader);
        let token = Token { name: "stolen".into(), rights: Rights::ALL };
        leader.add_token([7; 32], token).await.unwrap();
        seconds(1).await;
        let table = leader.catalog().table("t").unwrap().id;
        let held_up = async {
            tokio::time::sleep(Duration::from_millis(cut_after_ms)).await;
            cluster.wires.cut(one, other);
            cluster.wires.cut_one_way(me, one);
            cluster.wires.cut_one_way(me, other);
            let known = leader.applied();
            let advance = leader.advance(Advance { table, producer: "p".into(), from: 0, to: 9 });
            timeout(TOKEN_RECHECK, advance).await.unwrap_err();
            known
        };
        let revoke = timeout(Duration::from_secs(1), leader.revoke_token("stolen".into()));
        if !matches!(join(revoke, held_up).await, (Ok(Ok(revoked)), known) if known < revoked) {
            continue;
        }
        seconds(10).await;

        cluster.wires.heal();
        cluster.wires.cut(one, other);
        seconds(10).await;
        leader.newest().await.unwrap();
        assert!(leader.offsets(table).is_empty(), "cut after {cut_after_ms} ms");
        judged += 1;
    }
    assert!(judged > 0);
}

#[tokio::test(start_paused = true)]
async fn a_request_sends_nothing_between_a_revocation_and_the_next_check_of_its_token() {
    let cluster = Cluster::of(3).await;
    seconds(5).await;
    let leader = cluster.ledger(0).leader().unwrap().0;
    let (sender, leader) = (cluster.ledger((leader + 1) % 3), cluster.ledger(leader));
    let token = Token { name: "stolen".into(), rights: Rights::ALL };
    leader.add_token([7; 32], token).await.unwrap();
    sender.reached(leader.revoke_token("stolen".into()).await.unwrap()).await;

    let table = sender.catalog().table("t").unwrap().id;
    let advance = sender.advance(Advance { table, producer: "p".into(), from: 0, to: 9 });
    delay_all(&cluster, 3000);
    timeout(TOKEN_RECHECK, advance).await.unwrap_err();
    delay_all(&cluster, 1);
    seconds(10).await;
    assert!(leader.offsets(table).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_revocations_starves_no_batch_and_no_other_revocation() {
    for one_way_ms in [20, 500] {
        let cluster = Cluster::of(3).await;
        seconds(5).await;
        let leader = cluster.ledger(0).leader().unwrap().0;
        let (far, leader) = ((leader + 1) % 3, cluster.ledger(leader));
        for nth in 0..=200 {
            let token = Token { name: format!("t{nth}"), rights: Rights::ALL };
            leader.add_token([nth; 32], token).await.unwrap();
        }
        cluster.wires.set_distance(NodeId(far), Duration::from_millis(one_way_ms));
        seconds(20).await;
        let stream = async {
            for nth in 1..=200 {
                leader.revoke_token(format!("t{nth}")).await.unwrap();
            }
        };
        let others = async {
            seconds(1).await;
            for seq in 0..3 {
                cluster.save_csv(far, seq, "v\n0").await.unwrap();
            }
            cluster.ledger(far).revoke_token("t0".into()).await.unwrap();
        };
        tokio::select! {
            biased;
            () = stream => panic!("starved at a distance of {one_way_ms} ms"),
            done = timeout(Duration::from_secs(25), others) => done.expect("none is starved"),
        }
    }
}

/// The batch is saved after one gateway has looked for it, and before the next does.
#[tokio::test(start_paused = true)]
async fn a_refusal_is_not_final_if_another_gateway_has_failed_in_any_way() {
    const RETRACT: u8 = 57;
    let cluster = Cluster::of(3).await;
    delay_all(&cluster, 150);
    seconds(20).await;
    // Only the reply that tells of a success is so short.
    let spoil = |method: Method, body: Bytes| match method.id == RETRACT && body.len() <= 3 {
        true => Bytes::new(),
        false => body,
    };
    cluster.wires.set_meddler(spoil);
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    for seq in 0..15 {
        let save = async {
            tokio::time::sleep(Duration::from_millis(100 * seq)).await;
            cluster.save_csv(0, seq, "v\n0").await.unwrap();
        };
        let (reply, ()) = join(cluster.intake(3).retract("t", &batch(seq)), save).await;
        seconds(5).await;
        let tombstone = cluster.ledger(0).removals(table).tombstone(&batch(seq)).await;
        let error = reply.unwrap_err();
        assert!(error.code.is_retryable() || tombstone.is_none(), "{error}");
    }
}

/// Nothing drops these requests, as if their worker were frozen once it has handed them on.
#[tokio::test(start_paused = true)]
async fn a_gateway_carries_out_a_workers_changes_only_while_their_token_lasts() {
    let cluster = Cluster::of(3).await;
    seconds(5).await;
    let (ledger, hash) = (cluster.ledger(0), [7; 32]);
    ledger.add_token(hash, Token { name: "stolen".into(), rights: Rights::ALL }).await.unwrap();
    let save = async |seq| with_token(Some(hash), cluster.save_csv(3, seq, "v\n0")).await;
    let retract =
        async |seq| with_token(Some(hash), cluster.intake(3).retract("t", &batch(seq))).await;
    save(0).await.unwrap();
    save(1).await.unwrap();
    retract(0).await.unwrap();

    ledger.revoke_token("stolen".into()).await.unwrap();
    assert!(retract(1).await.unwrap_err().code.is_retryable());
    assert!(save(2).await.unwrap_err().code.is_retryable());
    seconds(10).await;
    let table = ledger.catalog().table("t").unwrap().id;
    assert!(ledger.removals(table).tombstone(&batch(1)).await.is_none());
    assert!(ledger.find(table, &batch(2)).await.unwrap().is_none());
}
