# upgrades/earlier-views-bar-a-restore

**Found by** an independent check of the upgrade.

**Showed.** Release 0.6 had made a materialized view that converts a column with two zones, and it went on answering after the upgrade. Every restore of that cluster's backups stopped there for good, and never made the later views, the notes or the deferred retentions. A view that can no longer be typed did the same, also at the `ALTER TABLE` that sets a retention.

**Cause.** The restore made materialized views and retentions by statements, which judge a stored text as a new one.

**Fix.** If SQL refuses one of those statements, the restore has the gateway put the stored text or the retention into the ledger unchecked, and prints the reason. The cluster is then as an upgrade would have left it, so this also serves the forms that wait for `finalize`. The statement still comes first, since a gateway of release 0.6 knows no other way, and since its refusal tells the operator which view to make anew. The ledger's steps are the existing ones. It costs nothing.

**Test.** The case, and `views_that_only_an_earlier_release_could_make_are_restored_with_all_that_follows_them`.
