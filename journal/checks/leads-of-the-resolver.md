# Leads of the resolver and of scans

The independent checks of the resolver, of scans and of what clients saw left leads that they had no time for. These are those that might lose rows or answer wrongly.

| lead | how it was tried | outcome |
| --- | --- | --- |
| `readmit` on two replicas at once | On three processes, with files of three ages | It repeated, and is [mended](../bugs/replicas/two-readmits-part-the-replicas.md). |
| A newer copy is put back after `readmit` | On three processes: `replicas/newer-copy-after-a-readmit` | It repeated, and was [mended later](../bugs/replicas/newer-copy-after-a-readmit.md). See below. |
| Readmitted rows whose `cluster_by` value was forgotten | On three processes | It repeated, and is [mended](../bugs/operator/readmitted-rows-have-no-district.md). |
| A list that lacks a repeat is shipped to new replicas | All three replicas of release 0.6 were given such a list, and then upgraded one by one, two on empty disks: `upgrades/upgrade-mends-a-list-of-superseded-rows` | No upgraded node takes one. Nothing compares two lists of the new format. |
| A scan without a pin meets a sweep that began under an earlier watermark | Not on processes, where the window is one page of a sweep | The [fix for pins](../bugs/resolver/erasure-unmarks-pinned-rows.md) raises the list's watermark for every reader. |
| Before version 12, a key with a timestamp may lie in two tiles | Not tried by itself | The [fix for dates](../bugs/resolver/restart-doubles-a-repeated-date-key.md) does not depend on how a batch is cut. |

The other leads are refusals, retries or slow lookups, and were not tried: an `UPDATE` that is reported as in doubt, a `MERGE` that begins again, the 503s beside an erasure or a failing disk, a column's hidden name in a refusal, and a `LIMIT` whose sum with its `OFFSET` wraps.

After the fixes, two random histories of a keyed table under faults and erasures ran for two minutes each, one with dates and versions and one with a changing retention. Every answer equalled its recomputation. A table of a million rows with a key of text, a fill and an `UPDATE` had a tenth of its meters erased, and two of those saved anew in another partition. It was healthy 18 s after `readmit` on a debug build, had each key once at every gateway, and its next erasure and backup ended.

## Where else a row that is not found is taken for absent

| place | why it is safe |
| --- | --- |
| The location of a `DELETE` | It [was not](../bugs/scans/late-location-revives-expired-rows.md). |
| The index of recent keys, in steps and searches ahead | Those read at the index's own snapshot or a later one, where the batches that it lacks stay retracted. |
| The filters of the log's values | They are made without any removal applied, and a pin does without them. |
| The release of claims, and the key dictionaries | They read superseded and unerased rows too, from a replica whose count of batches is the ledger's. |
| What a retraction has taken | It answers "anything" if a batch may have expired or been given up. |
| The plan of an erasure | It ignores locations, and a second replica must agree. |

## A newer copy after `readmit`

A folder from after the erasure is as clean as the readmitted ones by its mark, and its trimmed batches match their digests. So that replica counts without the rows, and the others with them. Every answer names the loss of unknown size.

Two ways were considered. An empty erasure after the readmission would make every older folder stale, but only once it has ended, which takes all holders and bars all looks back. Or each folder could record the last readmission that it has heard of, and set its files aside at the next. But the ledger does not know which batches were readmitted, so a holder that was only restarting would set aside sound copies that may be the last. Neither was built. The runbook says to put no other copy back, and deleting that replica's folder mends it.
