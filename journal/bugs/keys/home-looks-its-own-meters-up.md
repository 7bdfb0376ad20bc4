# keys/home-looks-its-own-meters-up

**Showed.** At the full scale a keyed table with corrections failed 78% of its writes, and never recovered. No answer was wrong.

**Cause.** Workers kept owners only in memory, and asked a gateway for each meter after a start. Each hand-over refused commits, and a worker that had missed 64 looked all its keys up again. The limit on keys in flight left out new keys.

**Fix.** [A worker proves its keys by its rows](../../own-keys.md), and hears of a hand-over ten seconds before it can be refused. The limit counts every change of keys.

**Test.** `keys/own_keys.rs` and `a_flood_of_new_keys…` among the ingest stories, the claims' model, and the case of this name.
