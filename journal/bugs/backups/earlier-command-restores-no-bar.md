# upgrades/earlier-command-restores-no-bar

**Showed.** An independent check of the fixes to restores found it. The `restore` of `02dc40cf` filled a cluster of this release, and a retraction then revived a row that a `CHECK` forbids (P54).

**Cause.** [An earlier fix](restore-bars-retractions-after-a-check.md) moved the search for such rows to a new request, which that command never makes.

**Fix.** The old request searches again, and the new one does not.

**Test.** The case, and `the_rules_that_an_earlier_restore_declares_bar_the_revival_of_a_flaw` in `end_to_end`.
