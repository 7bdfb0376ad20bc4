# ledger/returning-voter-never-overtakes-the-log

**Found by** an independent check of the fixes to the ledger. It is open, and release 0.6 fails the case too.

**Showed.** With 256 MiB a node, a ledger of 45 MB, a link of 3 MB/s and a load of 1 MB/s in the log, a returning voter fetched the whole ledger seven times in two minutes, and never answered.

**Cause.** From reading. [The log is bounded](slow-follower-pins-the-log.md) during a transfer too, so the fetched files are out of date when they have come, and the next try begins from nothing.

**Proposed fix.** Keep the files, most of which never change, and fetch only the new ones.

**Test.** The case, which is expected to fail.
