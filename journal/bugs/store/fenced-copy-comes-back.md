# store/fenced-copy-comes-back

**Showed.** After a shard had collected its garbage, it again counted one uncommitted copy, until the next collection. No row was wrong or lost.

**Cause.** The copy had failed a read, so it lay in a quarantined log and the collection did not see it. When it could be read again, the review took it in, although its attempt was fenced.

**Fix.** A collection notes which of a log's failed copies are fenced. The review leaves those out, unless an entry names them or the shard's cursor has gone back.

**Test.** Seed 348 of `damage::no_mix_of_damage_and_old_disks_gives_a_wrong_row` in the store crate.

**A wrong guess.** It was first taken for a collected copy that a partly unread file gave again. Remembering the collected copies changed nothing.
