# upgrades/upgrade-bars-a-lasting-views-history

**Found by** an independent check of the operator's tools. No release had it.

lost data · unusual use · P64, P65

**Showed.** Under 0.6 a view with a retention had gas days, as `time_bucket(…, "offset" => '06:00')`. After the upgrade every query of it and every batch for its table failed, and to make it anew lost its history.

**Cause.** The layout of a view's states is derived from its text, and this release types some forms otherwise. Only [fills](upgrade-retypes-a-fill.md) were respelt.

**Fix.** Such a view's source has the same mark as a fill. One without it is respelt wherever its rows or states are planned, so it keeps the meaning that 0.6 gave it. A backup with a marked view has format 7. It costs nothing.

**Not covered.** The two forms that no spelling can give, as for fills.

A check of this fix found three more places that parsed the text: `UNDROP`, `ALTER TABLE` and `verify`. The first two now respell it too, and `/v1/tables` gives the respelt text to the third. Their cases are `older-lasting-view-cannot-be-undropped` and `verify-misreads-an-older-lasting-view`.

**Test.** The case, which needs `EARLIER`, and `an_older_view_with_states_keeps_its_meaning`.
