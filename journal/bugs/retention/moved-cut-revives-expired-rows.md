# retention/moved-cut-revives-expired-rows

**Showed.** A variant of [grown-file-revives-expired-rows](grown-file-revives-expired-rows.md) showed it in a table that expires by batch, with no change of retention, and on `02dc40cf` too. 3,856 expired rows came back. It needs a load that ended exactly at a regular cut, as an interrupted one does, and a table that has since grown beyond 16 columns.

**Cause.** `load` marks only irregular cuts, and the regular ones move with a wide table's width. The expired rows then share a batch with young ones, which is taken whole.

**Fix.** `load` marks every cut in a table with a column of times, which costs one more commit for each batch. Earlier releases left no such marks. So a file that was claimed before the table's width changed is also cut at the former regular places. If the piece before one is too old, a batch without rows takes its identity, so that a run which reaches over that place collides with this one. The `load` of an earlier release then refuses the file as changed.

**Tried and undone.** `ea25efd6` also cut a begun file wherever a former width had its regular places, which mended the earlier releases' loads. An independent check showed that two overlapping runs then cut differently. The batch on which they should have collided was too old and took no identity, so 10,000 young rows counted twice. That is worse than this bug. The present fix differs in both points: the order of the claim and the alteration is the same for every run, and the identity is taken.

**Test.** The case, and `expired_rows_stay_away_when_new_columns_move_the_cuts`. `upgrades/moved-cut-revives-earlier-rows` and `a_batch_without_a_mark_stays_away_when_new_columns_move_the_cuts` are about an earlier release's load. `connectors/two-loads-double-rows-of-a-widened-table`, `two-loads-of-a-widened-table-collide` and `load-splits-a-given-up-batch` broke the attempt.
