# upgrades/earlier-command-backs-up-no-floor

**Showed.** An independent check of the fixes to restores found it. The `backup` of `02dc40cf` is not refused on a finalized cluster in which no table has a batch. It leaves out a floor, so after a restore an expired batch's replay counts (P33, P54).

**Cause.** The [refusal](earlier-command-backs-up-too-little.md) is that of a part, and such a backup needs none.

**Fix.** Open. Its only other request is for the inventory, and to refuse that would also stop the earlier `restore`.

**Test.** The case, which CI expects to fail.
