# replicas/given-up-successor-revives-null-rows

**Found by** an independent check of operations.

**Showed.** A column of a keyed table was retyped. All copies of the rewritten batches were lost and given up, while the older batches survived. Their rows then counted with NULL in that `NOT NULL` column. A resend was a duplicate, and mended nothing. `02dc40cf` does the same.

**Cause.** A rewrite only supersedes a keyed table's batches, so they win again once their successors are gone.

**Open.** The first of these ways was built and run, and the others were only thought through:

| option | verdict |
| --- | --- |
| give up the older batches too | Nine lines in `find_lost` made the case hold. But they gave up eight batches where four were lost, against P49, and a look back that had given every value became a 410. That trades a wrong answer for lost data. |
| fill their rows again | No record has the expression of the fill. |
| keep them from counting | The store would have to know which batches have had successors, and answers would have to name them. That needs a new stored state. |

`as_of` a snapshot before the `ALTER TABLE` still gives the values. Sending them under a new identity supersedes the NULLs.

**Test.** The case, which is expected to fail.
