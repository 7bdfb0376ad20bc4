# known/lasting-sketch-has-a-fixed-hash

**Showed.** An independent check of the documents' limits chose 99,754 meters by their public hash. A view that outlives its rows counted 22,655.

**Cause.** Stored sketches had the seed 0, so that a backup could take them to another cluster.

**Fix.** A new view draws a seed, and its sketches take `seeded_hash(value, seed)`. The seed is in the name of the state table's column, so it is in every backup, and neither the declaration's layout nor the sketch's changes. A seed inside each sketch was the other way; it would have to pass through every constructor of a state.

**Test.** The case, and `each_view_that_outlives_its_rows_draws_its_own_hash` in `end_to_end`.

**Cost.** It needs version 11, and existing views keep the seed 0, since their values are gone. A group is exact up to 128 values, where close integers were up to 1,792. Each row is hashed once more.
