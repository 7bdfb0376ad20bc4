# feeds/pipe-of-many-meters-slows-quadratically

**Found by** an independent check of the changes to the commands.

**Showed.** A pipe of 500,000 meters that had each repeated time once took 70 s, and 5 s on another day.

**Cause.** Each batch with a lone time had all of its night so far judged again. Each batch also passed over all the lone times that waited.

**Fix.** The night's `Clocks` are kept across batches, and the night is judged only for a time that they leave open, which nearly always ends the load. Lone times wait in a queue. A night's repeated times are still kept until the load ends, as the count's are.

**Test.** The case.
