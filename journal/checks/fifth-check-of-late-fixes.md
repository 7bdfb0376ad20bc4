# The fifth check, of the late fixes

This check read the last fixes since `f9352a16` and the tests that they replaced, and tried the fixes on running processes. It used a debug build of `6d6a574a`, and one with the second round of `load`. It had half an hour and three cores, and ran no Rust test.

## What was found

Each find repeats, and holds with its trigger left out.

| bug | class | what shows | in `f9352a16` |
| --- | --- | --- | --- |
| earlier-token-has-the-schema-at-the-start | security | The requests that meet the nodes' start after an upgrade from 0.5 read and write all of `raw.*`. | It gives the schema for good. |
| barrier-with-a-subquery-answers-guesses | security | A scalar subquery or a cast to a decimal fails on another's row only for the right guess. | It has it too. |
| pipe-is-passed-over-after-a-named-pipe | lost data | After a pipe under `--as`, one that sets a key back is called present. | It has it too. |
| failing-barrier-drops-the-bounds-of-estimates | broken promise | An estimate through a barrier whose condition computes a number states no bound. | It does not; `d2be5a30` caused it. |
| load-stops-at-a-given-up-batch-without-times | broken promise | Without a time column, `load` still never gets past a refused last batch. | It has it too. |

## What ran and held

- **The take-back.** Twenty tables, half of them keyed, lost their ledger's end on three nodes. They had remembered and forgotten added, dropped and widened columns, explicit NULLs under a default, deletions, updates and corrections. That ran once with the batches mostly in logs, and once in segments. Ten more had a forgotten retention, `UPDATE` or `USING`, or deletions that emptied a batch or met in one. Every table came back. Only rows of batches that a forgotten removal had trimmed were lost, and those batches were listed.
- **`load` after a give-up.** Fifty random histories had growing files, half lines, deletions, corrections, new columns and older copies of the file. No deleted row came back, none was doubled, no correction was undone, and no run exited with 0 while it lacked a row. Their batches were small, so no regular cut moved.
- **Autumn's hour.** Of 1,153 random nights, with four kinds of key, three orders, gaps, pipes, growing files and a second column of times, none that was accepted lost a row. None was wrong without a flag, and no complete file in the order of its instants was refused, apart from some with a shared time of receipt, which were not judged. With the flag, 37 had a wrong hour in a series with gaps, as the known issues say, and one is among the leads.
- **A fast clock.** Two of four nodes were two days ahead, and one of them changed the retention. Batches to both, and an `INSERT`, were saved with all retained rows or refused, in four kinds of table.
- **Hidden names.** For a token that may read one barrier view, 28 statements answered the same of seven hidden or dropped relations as of a missing one.
- **The upgrade.** `schema-token-ignores-the-version`, `upgrade-mends-zoned-buckets` and `finalize-makes-a-refused-file-too-old`, with `BETWEEN`, hold.

## The changed tests

| test | verdict |
| --- | --- |
| `schema-token-ignores-the-version` | It is stricter. It asks only once the cluster is healthy, and so misses the first find. |
| `version-10-is-refused-beside-this-release` | It is as strict. |
| `new-patterns-wait-for-finalize` | Its deletion follows from the decision on 0.5. Its last demand, that a `DELETE` with those patterns counts alike at all nodes, needed no mixed cluster and went with it. |
| `upgrade-mends-zoned-buckets`, `upgrade-mends-a-views-bucket` | They are as strict, but for the mixed cluster. |
| `earlier-restore-refuses-a-blanked-batch` | It is as strict, and also demands the refusal. |
| `finalize-makes-a-refused-file-too-old` | It is as strict with `BETWEEN`, which the nightly run gives. Without that it has no trigger. |
| `only_a_command_of_a_supported_release_…`, `a_ledger_of_version_10_…` | They are stricter. |
| `keys::beats` | **It is not as strict.** It now shows that parts go ahead, which it did not. But it lets any 150 of 600 batches have entries of their own, so all 60 with a part may, which the old test was named for and forbade. It should also demand that three in four of those 60 share an entry. |
| The judge's dating of a rise | It drops only bounds that a second rise may have made false, and is otherwise as strict. |
| The judge's unlisted resend | It is as strict as for a listed one. It applies only after a give-up, needs given-up rows, and demands that they may have expired. Like the older rule, it believes how many rows a resend says it left out. |
| The story of an unfinished and forgotten erasure | It is as strict. The old one demanded the bug, and `give_up` refuses any number but the listed one. |
| `an_open_pipe_is_saved_past_the_repeated_hour` | Its demands are the same. That a pipe now needs `--series` is a new refusal, and is recorded as a cost. |
| `a_known_series_is_settled_by_itself_…` | It is as strict. The old test's first input begins a new row of the table beside it, and its second demanded the bug. |
| `the_end_of_a_span_is_no_offset` | It is stricter. |

## Leads

- A pipe that was sorted by local time, with a time of receipt that rows share, was loaded with `--repeated-hour` and `--series`. A complete series had times an hour off, and `load` exited with 0. It was seen once, and may be just what the flag's rule says.
- After `accept-loss`, a batch that a remembered `DELETE` had emptied was listed as lost. Giving it up cost no row. It was not tried whether the listing would have gone by itself.
- Until version 13 is active, a cluster that comes from 0.5 plans by version 11, so its first queries may get the former buckets in a zone. This is from reading.
- A restored table keeps its accepted losses. If such a loss keeps the other cluster's snapshot, the table's removals are erased at once until the new cluster has passed it. This is from reading.
- Beside `--zone`, `EST` and `MST` are now read as American, although old Australian files and Malaysian ones mean their own clocks by them. This is from reading.
- A repeated pipe is probably also passed over after a later file, batch or `UPDATE` has changed its keys.
- A barrier whose `HAVING` or window sums beyond a `BIGINT` did not fail at all here, so guesses at such a failure were not tried.
