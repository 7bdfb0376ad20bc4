# limits/large-correction-stalls-other-keyed-tables, limits/retractions-stall-other-keyed-tables

**Found by** an independent check of the resolver's limits. No release had them.

broken promise · plain use · D76

**Showed.** On 256 MiB, a table with batches of 70,000 new readings was unreadable for 9 to 27 s, while another had 3.5 million keys corrected. A table of under 100 rows waited 4 to 10 s while two others each had an export retracted.

**Cause.** The [grants](../../limits-of-the-resolver.md) had two lines, and chose between them by a step's own rows. So steps of 70,000 and of 3.5 million rows shared a line, which the larger filled alone. A retraction of 20,000 rows counted as short, though its recount read 12 million.

**Fix.** There are five lines, each for steps eight times as long as the one before. A retraction of keys without a time counts as the history that it may read. Only a step's largest batch counts as decoded. If all the lines are full at once, and the pool has that to spare, they hold 5/16 of the memory where two held 1/8. The main job sends nothing more, and each step passes once more over the list of its batches (reasoned).

Steps of like length still take turns. A few late rows that need a search of a long history cannot be told from a short step beforehand. To break such a step off would be exact, but its second try would find every row to be a suspect, so that was not built.

**Test.** The two cases, and `resolver::grants::tests::long_steps_take_turns_and_hold_up_no_shorter_one`.
