# overload/waiting-deletions-bar-a-start

**Showed.** An independent check of the fixes to erasure suspected it. A worker of nine was dead while twenty tables each got 16 MiB of deletions. Started again, it had not caught up after 150 s. Three earlier tries held: on three nodes the worker asks its own ledger, and predicates are stored in less than their text.

**Cause.** A starting worker is sent the waiting deletions of all tables in one page of at most 256 MiB, and only each table's were bounded.

**Fix.** From version 11, while all tables' deletions take over 128 MiB, a table may have only 16 KiB, and a further `DELETE` is a 429. To send them in several pages would need a new feed, and a worker must have all of a table's before its entries.

**Test.** The case, which takes gigabytes, and `the_deletions_of_all_tables_fit_one_message_and_leave_room_for_a_small_one` in the ledger's rules.
