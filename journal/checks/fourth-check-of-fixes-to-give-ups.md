# Fourth check of the fixes to give-ups

An independent check read nine fixes between `1694706f` and `48ab8519`, and compared real processes with those of `02dc40cf`.

## Finds

| case | from | state |
| --- | --- | --- |
| two-loads-double-rows-of-a-widened-table: 10,000 rows count as 20,000 | `ea25efd6` | mended in `3762769b` |
| load-splits-a-given-up-batch | `ea25efd6` | the same |
| load-stops-at-a-given-up-grown-line | `ea25efd6` | the same |
| moved-cut-revives-deleted-rows: 2,000 return | `3c77e275` | mended in `f6e443d9` |
| earlier-load-revives-a-deleted-row | `3c77e275` | narrowed in `61372a88`; open if the first batch survives and two later ones are given up |
| sealed-batch-gets-other-values | `02dc40cf` has it | mended in `d0c1490a` |
| load-stops-at-a-mark-of-an-expired-beginning | `02dc40cf` has it | open again since `61372a88` |

A cost of `da9233b9`: with 512 MiB, one token's slow exports give another a 429 for a row of 5 MiB.

## What held

- The project's history check on `48ab8519`, seed 170101: 15 faults, 4,356 writes and 9,919 answers.
- 120 combinations of alterations before a give-up gave no resent row other values.
- A model of growing files, removals and give-ups (seeds 1 to 3, 40 tables each) saw no doubled, revived or silently missing row. But if files were often loaded mid-line, 37 of 40 could not be loaded again, against 38 before the fixes.
- No existing test was made weaker through `48ab8519`. `a_replaced_holder_gives_back_its_part_of_an_outlined_epoch` is as it was before `905e77d1`.

## Leads

- Of 15 sequences of alterations under a CSV consumer, one fills a namesake in silence, as before: drop and add a column, send a record, rename it, and add its name again.
- A resent batch gets a needless 409 after a column with a default was dropped and added again.
- The fixes to sessions and the console were only read. The log's sync met no real power loss.
