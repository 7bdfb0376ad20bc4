# Healing the lists and rollups of release 0.6

**Problem.** That release could store a list of superseded rows that [had lost marks](bugs/record/sweep-revives-superseded-rows.md), [lacked a repeat](bugs/resolver/restart-doubles-a-repeated-date-key.md), or came from a replica with skipped batches. Its rollups could have counted by such a list, or have a [wrapped sum](bugs/scans/large-batch-wraps-a-sum.md). All have good checksums, and nothing tells them from sound ones.

| option | why not |
| --- | --- |
| Compare the replicas' lists, and redo those that differ | All three replicas lose the same marks if they restart together, as in the golden folder. |
| Change the formats at `finalize` | All replicas of a shard would begin again at the same moment, and none could answer. |
| Have the ledger record a correction of each shard | The same, and old workers would make their lists again with the old bugs. |
| **Change the formats with the binary** | Chosen. |

A node that starts on the new binary ignores both kinds of checkpoint, and works them out from its rows, while the other replicas answer. Neither release reads the other's, so no doubtful list or rollup is shipped to a new node, and one that goes back and forth begins again each time. The second and third replica of a shard can take the list of the first.

The list had two formats, which differed only in how a page's beginning was written. The new one has a single way.

**Cost.** Each shard's list is worked out once, and each replica's rollups and key directories once. Until its rollups are back, a replica answers its views by scanning.

**What stays wrong.** Whatever was made from a wrong answer and is no longer derived from rows: what a view that outlives its rows has folded, rows that `INSERT … SELECT`, `UPDATE` or `MERGE` wrote, and exported files. A gateway that was upgraded before the workers may have cached a wrong answer of theirs, until it restarts.
