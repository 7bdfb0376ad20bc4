# replicas/given-up-successor-revives-null-rows

**Found by** an independent check of operations.

**Showed.** A column of a keyed table was retyped. All copies of the rewritten batches were lost and given up, while the older batches survived. Their rows then counted with NULL in that `NOT NULL` column. A resend was a duplicate, and mended nothing. `02dc40cf` does the same.

**Cause.** A rewrite only supersedes a keyed table's batches, so they win again once their successors are gone.

**Open.** These ways were thought through, and none was built:

| option | verdict |
| --- | --- |
| give up the older batches too | It deletes the last copies of their values, against P49. |
| fill their rows again | No record has the expression of the fill. |
| keep them from counting | The store would have to know which batches have had successors, and answers would have to name them. That needs a new stored state. |

Sending the rows under a new identity supersedes the NULLs.

**Test.** The case, which is expected to fail.
