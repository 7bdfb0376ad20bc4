# tools/load-before-the-upgrade

**Open, and no fix is possible.** What is left of [load-revives-expired](load-revives-expired.md) and [load-old-name-is-lost](load-old-name-is-lost.md). No row counts twice, but removed ones may come back.

**Showed.** A file that 516628f had loaded grew by a fresh row after its batch had expired. Its next load brought the expired row back.

**Cause.** That version marked no cuts, so an expired batch leaves no trace.

**Why it cannot be mended.** Take two clusters. In the first, 516628f loaded a file with the row r. In the second, some other producer sent r. In both the batch expires, and with it the only record of its name, so they are now the same. The file, with r and a fresh row, is then loaded into both. The second must save r, since it has never had that file, and the first must not. To skip rows beyond the retention would not tell them apart either: make the retention longer first, and r is within it. To refuse both would refuse every new file with old rows, for good.

The same goes for a shorter copy of a file whose name 516628f has mangled, once all the copy's rows have been removed. What is left of that file is a hash of its first row with a name that is lost, and a digest of more rows than the copy has. Neither can be checked against the copy, and the rows are gone.

**Why it is not refused instead.** [The Kafka consumer](kafka-refilled-before-the-upgrade.md) stops where it cannot know, since one answer settles a partition for good. Here the doubt is about every file that the table does not know, and no answer about one file settles the next.
The cluster does not record which tables 516628f has loaded into, and a restore would hide that. So each new file that begins with a row below its table's floor would be refused, also in a cluster that never ran that version. So would each new file that is shorter than a removed first batch with `_` in its name.
That ends sound nightly loads for good, to keep out rows of a file that the user has just asked to load, none of which counts twice. It was weighed, and not built.

**Way out.** Load each file that may still grow once after the upgrade, which marks its end. Give a copy the former name with `--as`.

**Test.** `load::again::rows_that_an_earlier_version_has_loaded_and_that_have_expired_do_not_come_back`, which is expected to fail.
