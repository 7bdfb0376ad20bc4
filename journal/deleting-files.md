# Every place that deletes

Nothing may be deleted on a suspicion. This lists each place that removes, cuts or writes over a file or a record, with the evidence on which it acts.

## The store

Every place in `store` and in a worker's part of `ingest` that removes, cuts or writes over a file. "The ledger's word" is only as good as the ledger, which is another chapter.

| what goes | where | on what evidence |
| --- | --- | --- |
| a shard's folders | `upkeep::serve` | The ledger has purged the table, or released this node from the partition, which it does once the new replica is whole. It is [tried until they are gone](bugs/store/undeleted-shard-outlasts-erasure.md), and erasures wait. |
| a shard's former folder | `recovery::delete_if_spent` | It has no log and no segment. Its summaries go at once, since they can be recomputed, or else [through the trash](bugs/store/former-summaries-outlast-erasure.md). **Mended:** it went unread, for its lower generation. |
| a segment that was merged, rewritten or covered by a shipped one | `Holdings::settle`, then `empty_trash`; or the rename over it | Its successor has every batch of its span that counts, and is synced, name and all. Its rows have been [proven](bugs/store/wrong-value-before-audit.md) against their digests. |
| a segment that has expired, or whose batches are all given up | `drop_expired_segments` | The ledger's floor, or its record of the loss. |
| a segment that is unreadable, damaged, overlapped or older than an erasure | `review` | Every batch of its span is held in files that have just been read, or no longer counts. **Mended:** it went on the doubt alone. |
| a new segment whose writing failed | `abandon` | The files that it was made from are still in use. A file of that name that is set aside stays. |
| a draft | `abandon`, `recover` | It never had its name, so nothing has been deleted for it. One that stays goes [into the trash](bugs/store/draft-outlasts-erasure.md). |
| a segment of version 0.1 | `move_to_log` | All its batches are durable in the log. **Mended:** it also went if some could not be read. |
| a page of a segment | `mend_from_parity` | The page fails its checksum, and the bytes that replace it pass. The parity names this very segment, or if the outline is unreadable, has its size. |
| parity | with its segment, or written anew | It can be recomputed. |
| a committed copy in the log | `Holdings::forget` | Its batch is in a durable segment, has expired, or is given up. **Mended:** it also went when it was older than an erasure. |
| an uncommitted copy | `Holdings::collect` | The ledger has fenced its attempt, all entries up to that fence are known, and its attempt is not that of a lacking batch. |
| a copy that is in a segment too | `recover` | The segment has just passed its check. **Mended:** a check that could not open the file counted as passed. |
| a copy with removed rows | `trim_log` | The ledger has ordered the erasure, and the trimmed copy is durable. |
| a file of the log | `tidy_log`, `delete_dead_log_files` | No copy in it is in use, and it is not set aside. **Mended:** copies that failed a read counted as dead. |
| a file of the log with bad records | `review::retry_log` | The ledger has been heard, and no batch is lacking. If the disk refuses to give some of its bytes, that must also have lasted ten minutes, and the shard must have [caught up with the ledger](bugs/store/cut-off-replica-lets-copy-go.md) after them. The attempts of the uncommitted copies that failed must be [fenced](bugs/store/late-commit-of-unreadable-copy.md), and if some bytes have never been read, the worker's start must have been announced. Each copy that it gave late is committed or fenced. |
| a file of the log that [cannot be opened](bugs/store/unopenable-log-stops-start.md) | nowhere | Nothing says what it holds, so only an operator removes it. |
| a trimmed copy that is [outvoted](bugs/store/hearsay-outvotes-the-right-copy.md) | the audit | Two other holders with votes agree against it. The ledger has a [correction](bugs/store/outvoted-value-stays-cached.md) before the right one is fetched. In a dispute every copy stays. |
| the note `disputed` | the audit | A [whole round](bugs/store/dispute-ends-unread.md) has found no dispute. The note `hearsay` goes only with its folder. |
| the end of a file of the log | `Log::append` | That very write has failed, and was not acknowledged. |
| an older mark | `mark_erased` | Both twins of the newer one are durable. A mark's list is only added to. |
| a file that is being shipped | `shipping`, `mark_erased` | It does not count yet, and its holder has it. |
| the format's marker | `format::mark` | It is written at each start, and has no row. A [later format](bugs/store/unreadable-marker-hides-later-format.md) is refused first. |
| summaries, bases of deltas, the trial of a disk | `Blobs`, `discard_summaries`, `bases`, `replica` | They can be recomputed. A summary that is [being written](bugs/store/late-summary-outlasts-erasure.md) is waited for. |

A gateway's key directories can be recomputed too. It [deletes the files](bugs/store/old-folder-keeps-directory-keys.md) of every table that has had an erasure, also at its start.
A sandbox's sorts are deleted when it has ended, and those of a killed node at its next start.

The suspicions that were tried:

- A new mark deleted a file that was being shipped, and the disk was then called failing. The transfer now just begins again.
- An old disk's copies that no listing names stayed as dead bytes. Collecting a copy in an erased shard now has the log rewritten.
- `clean` could change while a shipped file was installed. It is [checked twice more](bugs/store/old-disk-flush-revives-rows.md).
- A segment with both outlines damaged was deleted at a start. It is set aside, and mended from its parity if that can be done.
- A sync of a folder fails when descriptors run out. That is now [harmless](bugs/store/failed-sync-deletes-segment.md).
- The scrubber reads through the page cache, and so does not see rot under cached pages. That is still so. Those pages serve rightly, and the rot is found once they are evicted.
- An old blob of a checkpoint that could not be removed was ignored. It now fails the checkpoint, so the erasure does not end.
- Of two folders of one shard, the older was deleted unread. Both count now.
- The scrubber passed over a segment that it could not open. It is [set aside](bugs/store/unopenable-segment-counts.md).
- If every replica is put back from before an erasure, they refuse and delete nothing. The case `store/old-folders-readmitted` follows the operator's steps on three nodes, and gets every row of the copies back.
