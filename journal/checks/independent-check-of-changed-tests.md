# An independent check of changed tests

A wrong test may only be replaced by one as strict, and somebody who did not write the change checks that.
This check is of `dbaca1c5`, by reading only: nothing was built or run. It covers the cases against their originals and
the changes agreed for them, the checkers in `d17483dc`, and what changed since `02dc40cf` in `tests/` and `crates/*/tests/`.
It leaves out the unit tests in `src/`, and later edits of other tests that are new since then. Cases are named as in `tests/promises/cases/`.

| test | change | verdict |
| --- | --- | --- |
| `history/fetch-drops-rows-expired-since` | none, though one was agreed | **Weaker than agreed.** A 500 passes. Demand the same rows or a 410. |
| `queries/shuffle-retries-erased-rows-for-ever`, `record/export-hangs-at-an-unrelated-erasure`, `record/export-hangs-once-its-table-is-purged` | none, though one was agreed | **Weaker than agreed.** Any error passes. Reject XX000 and XX001. |
| `tools/rewritten-batch-cannot-be-retracted` | none, though one was agreed | **Not as agreed.** It demands the 409 that `known/altered-batch-is-empty-and-stuck` forbids. Demand that a confirmed retraction or replacement removes the rows. sql.md still describes that bug, yet it is neither in `open-bugs.txt` nor among the known issues. |
| `no_erasure_is_done_until_an_unopened_log_file…` in `store` | the file now cannot be removed either | **Weaker.** It was to be limited to possible last copies, and tests an undeletable file instead. Add an erasure while the file can be removed, but is kept as a possible last copy. |
| `a_compacted_topic_has_gaps` in the Kafka suite | compaction is turned off before the second read | **Narrower.** The new story is harder, but resuming past a compacted record with compaction still on is left to a `CONTROL=1`. Run both. |
| `tests/promises/run` | a single script has 3,600 s, not 900 | **Looser**, for a single case and for the nightly `history.py`, `differ.py` and `shapes.py`. Restore 900, and set `LIMIT_S` where a longer trial needs it. |
| the simulation, the differential test and the history's judge of keys (`d17483dc`) | a keyed `DELETE` also takes outranked versions that arrive before its commit; in the differential test, identical rows too | As strict. Each still demands one exact answer, which is that of `review/deleted-key-gets-an-outranked-version`. Greater versions, other keys and rows after the commit must stay. |
| `backups/long-key-name-bars-a-restore`, `next-backup-strands-a-restore`; `commits/view-delete-takes-the-others-column`; `intake/kafka-loses-an-old-dead-letter`, `kafka-saves-malformed-avro`, `kafka-stops-at-a-recursive-schema`; `keys/duplicate-hides-unsaved-rows`; `overload/advisory-lock-outlasts-its-transaction`, `free-advisory-lock-is-called-taken`; `queries/sandbox-spills-have-no-checksum`; `replicas/last-copy-is-given-up`, `readmit-is-silent`, `resent-batch-undoes-a-correction`, `unopened-log-stops-erasure` | more is demanded | Stricter, as agreed. |
| `commits/advisory-lock-outlives-its-transaction`; `overload/advisory-lock-is-never-released`, `each-table-keeps-a-file-open`; `replicas/released-copy-is-deleted`, `unlike-damage-is-not-mended` | the setup admits a sound fix | As strict, as agreed. |
| `intake/kafka-ignores-the-append-time`, `sql/series-made-for-filtered-rows` | one particular refusal passes | As agreed, and no wider. |
| `replicas/healthy-replicas-cannot-answer` | 240 s for `healthy`, and 5 s for the answer | Stricter than agreed: it keeps 150 states, not 50. |
| `replicas/full-disks-silence-a-keyed-table`; `overload/stalled-copies-take-all-memory`, `many-staged-batches-stop-erasure`; `commits/default-keeps-a-migrations-delay` | the agreed allowances were not made | As strict as the originals. |
| `operator/upgrade-changes-a-waiting-delete` | moved to `upgrades/`, as it needs an old binary | The same text. |
| `ledger/forgotten-table-passes-for-dropped`; `forgetting.rs` and `lineage.rs` in `ledger` | the wait for a sole witness is demanded, and then ended by `accept-loss` | As strict, as agreed. The later demands stay, and five nodes must still serve unaided. |
| `history/batch-saved-yet-refused`, `move-made-yet-refused` | they also run in three sites; the setup waits for its voters | Stricter. |
| `benchmarks/clean-restart-reads-the-disk` | the 5 s are for `serving` | As agreed. Damage must still be mended before `healthy`. |
| `benchmarks/_load.py` | a schedule that is behind catches up | As strict. The load is no lighter. |
| the history check | an update loses its excuse for a 410; more rules and load | Stricter. |
| `mutated_bodies_give_rows_or_a_refusal`, `no_snapshot_lacks_a_batch_whose_only_observer_is_away` | expected failures became demands; the first takes in `no_mutated_body_makes_a_library_panic` | Stricter. |
| `a_log_file_that_never_opens…` in `store` | the file stays while it may have a last copy, and must then go | As strict, as agreed. |
| `own_retention` and one line of `dialect/cases.txt` in `node` | the exact answer in place of a refusal | As strict. |
| `darkness.rs`, `state_tables/catalog.rs` and `main.rs` in `node` | more demands; a bug that a fallback hides fails the test | Stricter. |
| `a_cluster_that_went_back_keeps_no_file_of_its_other_history`, `an_operator_may_readmit_an_old_folder…` | a refusal is demanded first | As strict. The final answers are the same. |
| `a_table_is_made_from_a_query_whole_or_not_at_all` | the same sum, with 16 places | As strict. [That cost is recorded](../bugs/users/computed-column-rounds-later-rows.md). |
| the relays in `backup/mishaps.rs` and `backup/renames.rs` | they match the restore's new requests | As strict. The assertions are the same. |

Since then, the four cases about fetches, exports and shuffles have their stricter demands, and a single script has its limit of 900 s again.
