# operator/activation-undoes-a-declaration

**How it showed.** Just after a folder of version 10 had been opened, `cluster finalize` was refused for an upgraded node that was said to lack version 12.

**Cause.** Each entry that the leader sent before the first had been applied carried the activation of version 11. That declares version 11 for every member, so a later one undid a member's own declaration. A leader that had yet to replay its log also sent entries with no activation at all.

**Fix.** Entries with an activation go one at a time, and a leader writes nothing until it knows the ledger's version.

**Test.** `upgrades::a_ledger_of_version_10_takes_version_11_once_its_nodes_run_this_release` in the ledger's `cluster`. The case `upgrades/retraction-revives-a-filled-columns-null` met it by chance.
