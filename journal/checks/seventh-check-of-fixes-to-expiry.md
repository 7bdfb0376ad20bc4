# An independent check of four late fixes and two judges

It read 45ebc1a3, 83f6c8ee, a344563d and c09acfea, and ran clusters of one to nine nodes on two cores for about 25 minutes. None of the four lost a row, doubled a batch or gave a wrong answer. The two wrong answers below are older, and came from tracing a broken record.

## Finds

| case | class | since |
| --- | --- | --- |
| `expiry-hides-what-a-partial-answer-lacks` | wrong answer: it counts 6 of 9 rows and calls that complete | 0.6 has it |
| `expiry-hides-what-was-given-up` | wrong answer: it lacks given-up rows and names none | 0.6 has it |
| `missing-leaves-out-batches-that-expire-meanwhile` | broken promise, P27 | 0.6 has the same code |
| `restored-revived-row-fails-its-fill` | broken promise, P54 | c09acfea with 194e7d1d |
| `restore-makes-load-doubt-a-grown-file` | broken promise, P54 and P56 | after 0.6; 45ebc1a3 mends it only for the highest floor |

## The broken record

`_record.py 771301 120` once met a partial `UNION ALL` that named 46 missing batches, where the judge counted 69. The product is wrong. `follow_expiry` takes a later fragment's table to its newest watermark and keeps the snapshot, and `missing` and `given_up` then go by that watermark. In the third case, two answers of one snapshot lack 3 and 6 batches. If an earlier fragment wanted the expired rows, the answer is silently incomplete, as in the first two. The record itself was not at hand, so the match is by its description.

## What held

| fix | what ran |
| --- | --- |
| used identities | A model of 12 tables, with and without keys and expiry by row, under changing retentions, removals, updates and growing files. It had 4 seeds, 21 restores, 4 killed runs of `restore` and about 5,000 replays. No replay counted again, and no new batch was refused but those of `load`. One seed flagged four tables through two errors of the model, which were mended. |
| many producers | With 65,602 producers, a restore and restarts, no expired batch came back, and a listed producer's late batch was taken. |
| look backs | 7,500 looks back at 10 tables, with keys, views, NULL districts, erasures and a restart. Every answer was exact. For one seed, 917 were refused, and 1,025 before the fix. |
| shared batches | 17,500 batches of every age from a second to 46 days, a tenth of them in the future, were updated three times. Through nine shorter retentions and a restore, no row went early or late. The first `UPDATE` made 1,266 batches. |
| large filled batches | 22 tables with random chains of defaults, new types, `USING` and dropped columns were each restored twice, on two partitions. Sampled rows, counts, views, replays and retractions equalled the source's. 68 files had a mark, and 61 of those a former type. |

## The judges

**0837af10.** The old judge was wrong, and the new one is as strict. D6 has a longer retention take late rows at once, which a watermark that never falls cannot allow. The new judge lets it fall only at a confirmed longer retention, by no more than the growth and a step, and only if a later row lies below it. Earlier rows and their updates stay under one floor for the whole record.

A record of 80 s without faults, made with frequent changes of retention, had four such falls. The new judge passed it, and the old one broke P33 at 131 probes, P13 at 23 answers, and D38. `--plant` caught 30 of 30 errors, three of them rows that a longer retention brings back. The other kinds had no place in that record.

Neither judge demands that the watermark does fall. The new one may raise a false alarm if an `ALTER` takes effect without a reply.

**aabf91ce.** The old judge excused a refusal that sql.md no longer allows. The new one only adds to the districts that count as cleared, so it excuses a subset of what the old one did, and is stricter. This is from reading; no history was run.

## Leads

- A backup drops the used identities of a full list as soon as the table has one floor. The list takes 23 bytes a producer, so the limit of 2 MiB is about 45,000 producers with one floor (reasoned). The journal says "several floors". The restored table then refuses every late batch, the backup gives no warning, and the known issues do not say so.
- Just after a retention has grown from 10 to 65 days, a table with `expiry = 'row'` counted a row of 200 days, with no `expired_rows`. Such a row stays if the retention grows again before the next expiry.
- `may_have_seen` (P24) reads the ledger after `follow_expiry` too.
- A search over all times may need a partition that the look back does not. That query would then wait, or be marked partial, where it got a 410.
- Not reached: `kafka` after a restore with several floors, an `UPDATE` of over 40,960 batches, and any of these fixes before `finalize`.
