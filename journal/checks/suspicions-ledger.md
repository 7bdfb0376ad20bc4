# Suspicions about the ledger

A reading of commit `516628f` left these doubts without a case. This is what came of each. Those about [the store](../deleting-files.md) and [the tools](suspicions-tools.md) are told elsewhere.

| the doubt | what came of it |
| --- | --- |
| A former voter that returns wiped vouches for one that has forgotten the change of seats. | Not seen with three voters: `a_former_voter_with_an_empty_disk_does_not_help_an_old_disk_to_forget` loses nothing. Where more voters forget at once, [the witnesses](../bugs/ledger/two-voters-forget-unnoticed.md) stop the ledger. |
| A tick of over 256 MiB stops all writes. | Ticks are [bounded](../bugs/ledger/oversized-tick-fails-commits.md) now. |
| A given-up batch that was saved from an offset gets a 409 when it is sent again. | True, and [mended](../bugs/ledger/given-up-replacement-refused.md). |
| A catalog of over 256 MiB reaches no worker. | True, and [mended](../bugs/ledger/catalog-outgrows-the-feed.md). |
| A read error counts as "has no manifest" when losses are listed. | True, and it loses no row: only batches that no store holds are listed. `manifests_that_cannot_be_read_make_no_batch_lost_that_a_store_holds` shows that. Their names may be missing from the list. |
| Over 50,000 batches that are lost among survivors cannot be given up. | True, and [mended](../bugs/ledger/scattered-losses-refused.md). |
| A sector that stays unreadable fails every life. | True, and [mended](../bugs/ledger/unreadable-log-fails-every-life.md). |
| A transaction's batch can race with sealing. | True, and [mended](../bugs/ledger/insert-overtaken-by-a-seal.md). |
| A transaction that creates a table and rolls back leaves a hidden one for a day. | True, and left. It takes no name, and is purged on time: see `a_transaction_that_never_commits_leaves_its_table_for_a_day`. It counts towards the catalog's limit. |
