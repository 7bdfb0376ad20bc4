# ledger/slow-links-stop-a-bare-majority

**Found by** an independent check of the fixes to the ledger. Release 0.6 has it too.

**Showed.** With one voter of three down, and round trips of 0.5 s or more between the other two, nothing was saved or answered for as long as both lasted.

**Cause.** A replica measured its round trips by as many voters as it must hear after a restart, which of three is both others. So it never lengthened its lease, and nobody could lead.

**Fix.** A sound replica that has no leader goes by a bare quorum if no more answer. It keeps its promises when it changes its lease, so it need not hear the absent one.

**Test.** The case, and `starved::a_bare_majority_goes_on_when_its_links_turn_slow`.
