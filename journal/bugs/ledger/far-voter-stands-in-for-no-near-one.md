# ledger/far-voter-stands-in-for-no-near-one

**Found by** an independent check of the fixes to the ledger. Release 0.6 has it too.

**Showed.** A healthy cluster had one of three voters 0.7 s away. When a near voter died, nothing was saved or answered until it returned.

**Cause and fix.** They are those of [a bare majority on slow links](slow-links-stop-a-bare-majority.md).

**Test.** The case.
