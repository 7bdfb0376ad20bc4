# saving/rival-after-a-restore

**Showed.** `a` is renamed to `old`, a new `a` is added, and a batch is saved with `old` = 7. After a backup and a restore, `a` = 7 under that identity got a 200 as a duplicate, and was not saved. It is what was left of [rival-read-by-former-names](rival-read-by-former-names.md).

**Cause.** A cluster knows by which names a batch came from its snapshot, which lies between those of two alterations. A restore made all the alterations first, and so lost that order. Intake made up for it by trying every former name on a batch that might have been restored.

**Options.**

| | changes | verdict |
| --- | --- | --- |
| A declaration's number in each batch's record | ledger commands, index, manifests, store files and backups; a byte a batch for ever | Not built: it stores again what the snapshot already says. |
| The number in each part's footer, and a restore in order | backups only, but a file is read once for each declaration that it spans | Not built. |
| Parts end at each change of columns, the manifest has those snapshots, and a restore goes in order | one list in the manifest | Chosen. |

**Fix.** A restore creates the table, saves the parts from before the first change, makes that change, and so on. A restored table is then like any other, and `NameHistory::may_have_restored` is gone. A restored batch names its columns by position, so a repeated or rival run may send it after a later change. An interrupted restore goes on from the changes that its table has had.

**Older backups.** Formats 1 and 2 restore, with all batches after all changes, as do tables that an earlier release has restored. Two batches that came as `a` = 7 before the rename and as `old` = 7 after it look the same there, so no rule is right for both. The body `a` = 7 now gets a 409 for either: a refusal is seen, and a false 200 is not. This needs a name that has passed to another column. A body that no longer fits the present names is still tried under all former ones.

**Cost.** One more file for each shard and change of columns, and a restore waits for all files of one declaration before the next.

**Test.** `backup::renames` in `end_to_end`, with a backup that febcaf38 wrote. The ingest story that was expected to fail passes; its setup now restores in the new order.
