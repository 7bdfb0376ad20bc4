# The exceptions of f9352a16

An independent reading of that release's documents found 17 further places where they take back a promise. [The earlier 53](exceptions-settled.md) have a table of their own. Each is mended, unavoidable, or open and a [known issue](../../docs/known-issues.md).
A name with a slash is a case or a file in [bugs/](../bugs).

| | exception | outcome |
| --- | --- | --- |
| X54 | Voters that are put back to when the only other node was replaced answer without confirmed batches. | Mended for copied folders: ledger/absent-witness-hides-a-confirmed-batch. After snapshots of whole volumes the voters have exactly what sound ones have, so a wait would break P44. That stays an expected failure: ledger/absent-witness-of-restored-volumes. |
| X55 | Beyond `detailed_batches`, a give-up takes a batch whose copy survives. | Mended: replicas/unlisted-copy-comes-back-beyond-the-detail. On a disk that was put back, nothing tells a committed copy from an aborted one. |
| X56 | `give-up --predecessors` deletes batches that have copies. | Unavoidable for what 0.5 rewrote, since no record has the expression of the fill. It takes the operator's consent, and no later release writes such batches. Open: upgrades/erasure-bars-the-rescue-of-predecessors. |
| X57 | After a retention grows, some tables refuse good late batches. | Unavoidable for keyed tables with versions or lasting views, whose expired keys nobody knows, and for what earlier releases let expire. Mended for restored tables: promises/restored-table-refuses-a-late-batch. Open for sparse seqs and very many producers: promises/sparse-seqs-bar-a-late-batch. |
| X58 | After a restore, `load` may call unsaved rows too old. | Mended: promises/restored-load-calls-late-rows-too-old. |
| X59 | The full load does not recover from a lost site or a restart of all workers, and a tenth of a national fleet misses its limits. | Open. On 21 machines a lost site failed no request, and the cluster [is back 20 s after all workers restart](../return-of-all-workers.md), with failed queries. That takes a cluster to show, so it has no expected failure. The larger fleet was not run again. |
| X60 | A prepared gap fill is wrong after `SET TIME ZONE`. | Mended: users/prepared-gaps-keep-an-earlier-zone. |
| X61 | A restore stops if its gateway dies at the end. | Mended: promises/restore-stops-at-a-lost-reply. Open for a statement that a load balancer delivers late: backups/late-statement-leaves-a-restore-unfinished. |
| X62 | After an `UPDATE` of over 16,384 batches, a retraction counts as a `DELETE`, and is a 409 for a given-up batch or before `finalize`. | This release runs only where 0.6 is finalized. Such rows share batches, so only a predicate can remove them. Open for a given-up batch: known/given-up-batch-stays-in-shared-ones. |
| X63 | Erased rows stay in backups for a week, and DuckDB needs `--current-rows`. | Unavoidable together with earlier backups that stay restorable and backups that write only what is new. `--keep-days 0` and `--current-rows` give those up instead. |
| X64 | Large keyed batches take turns beside readers, and may get a 429. | Unavoidable once corrections arrive faster than a partition can compare their keys. The 429 saves nothing and asks for a retry, so P6 holds. Dashboards are still slower meanwhile, which is open: benchmarks/resent-day-stalls-dashboards. |
| X65 | A product of stored sums has 12 places where it had 20. | Mended in that no digit is dropped in silence: promises/product-of-stored-sums-loses-digits. The refusal that remains is open, and has no expected failure: sql/product-of-stored-sums-refuses-good-rows. |
| X66 | Tallyfold's own producer names get a 400, and two conversions of a column's zone are refused. | Unavoidable: such a name would tie its rows to another batch, and no stored table says whether its column was declared with a zone. Other zones than UTC no longer give a wrong value: sql/two-zones-convert-a-column-backwards. Open for names that 0.5 took: upgrades/reserved-name-was-updated-earlier. |
| X67 | `load` may count a total that chance could explain. | Mended for sums of three or more rows: feeds/load-counts-a-short-total. Open for two small numbers, which look like readings: feeds/load-counts-a-total-of-two, and two more cases. |
| X68 | A barrier shows its text, snapshots' numbers and timings. | Unavoidable for snapshots, which P13 and P24 need in each answer, and for time. The text has no row, and PostgreSQL shows it too. |
| X69 | A table that 0.4 restored keeps an expired identity taken. | Unavoidable: in such a table nothing tells a restored identity from one that a migration must keep taken. See backups/restored-identity-outlasts-its-batch. |
| X70 | The changelog misquotes the unit's `LimitNICE`, and the Dockerfile is untested. | The changelog is corrected. Neither the unit nor the Dockerfile has run, and the manual says so. |
