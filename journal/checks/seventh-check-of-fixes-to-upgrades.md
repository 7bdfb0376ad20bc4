# An independent check of six late fixes

It took about 25 minutes on two cores, with real processes. It covered `3edcf731`, `18381ef6`, `c7c7fe02`, `33de64dc`, `73df1b70` and `b19bfb68`.

## Finds

| case | class | before these fixes |
| --- | --- | --- |
| `upgrades/older-lasting-view-cannot-be-undropped` | lost data, unusual use | The view could not be read either. |
| `upgrades/verify-misreads-an-older-lasting-view` | broken promise, unusual use | The view's answer changed instead. |
| `sessions/temporary-view-bars-a-cascade` | needless refusal, plain use | The same, and in 0.6. |

## What held

- **Older views.** Release 0.6 made 93 views with a retention, most with a form that this release types otherwise. Each kept its history, and gave new rows the values that 0.6 gives. Before the fix at least 13 did not. The views that 0.5 accepts held too.
  A third of them also went through restores of old and new backups, renames and `UNDROP`. Only the two whose text this release refuses failed `UNDROP`.
- **Old and new views with the same text** kept their own meanings through renames, `UNDROP`, an empty disk, a restart and a restore. The old ones agreed at every gateway of a mixed cluster, also after a node went back. The `backup` and `restore` of 0.6 refuse a marked view.
- **Mixed clusters.** Four nodes changed release or disk 13 times, six of them onto an empty disk, beside corrections, retractions and `DELETE`s. All 1,011 answers were right. `history.py --nodes 4 --upgrade-to … --real-release` from 0.6 judged 4,109 answers under 14 faults, and nothing broke.
- **Folders of 0.5.** Fourteen upgrade cases held. So did a folder with a rewritten table and four removals that awaited their erasure, beside an empty disk.
- **Large writes.** Fourteen statements reread their table, through views, barriers, materialized views, `WITH`, `LATERAL`, `NOT IN` and `MERGE`. Each began again or failed with a conflict, where 12 had overwritten the correction. Ten that do not reread were still redone, also with a fill or after a `DELETE`.
  Nine writes of 150,000 keys, six with `RETURNING`, ended within 3.2 s beside a stream of corrections, and lost none.
- **Sessions.** `pg_temp` counts from a startup option, `SET LOCAL`, `set_config` and a line of several statements, and after `DISCARD TEMP` or a rollback. A token's one place stays taken by a cursor, a `COPY` or a running write, and is then freed.
- **Clients.** A proxy replaced a fifth of its replies by a 502. `load`, `backup`, `restore` and the shell lost and doubled nothing. Three gateways were frozen in turn, and each held `load` up for 12 s.
- **Backups.** Two users took turns in folders of four modes, through deletions, a dropped table and `--keep-days 0`. Each restore was right.

## The replaced tests

Those of `c7c7fe02` are as strict. The one changed statement demanded the lost update, and three new ones demand the conflict.

Those of `18381ef6` are as strict for the code that remains, with two exceptions. The four deleted tests reach only deleted code, and `same_values` now pins the error's code and the second row.

- **No Rust test sends `Outcome::Refused` or the plain `Follow` any more.** Both stay for a node of 0.6 that has not yet heard its version. The former test of an error's reason decoded the first. The runs above with an empty disk under 0.6 held, but CI would not notice if either were deleted.
- **`as_before` no longer has a listing from before the rewrite.** It takes one afterwards, at the earlier snapshot, and pins only names, counts and `snapshot <= before`. A listing that gave each batch the same wrong, earlier snapshot at both times would pass. Pin the three snapshots.

`rewritten.zst` has no recorder in the tree, and no document names the commit that can write it again.

## Leads

- With one `--url`, a single 502 ends `load` while it still lists tables or given-up batches. Running it again is safe.
- `ALTER TABLE` is refused beside an older view whose text this release refuses, even for a retention or a new column. The fix's journal entry says so, but the known issues do not.
- A home shares the first gateway's count of doublings, so a frozen worker may lengthen the wait at that gateway. This is from reading.
- Not tried: `kafka` behind a proxy, a slow tunnel, a gateway that stays frozen for minutes, secure mixed clusters, and backups to a bucket.
