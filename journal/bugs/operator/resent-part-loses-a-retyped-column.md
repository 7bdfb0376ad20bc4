# operator/resent-part-loses-a-retyped-column

**Showed.** A column of a keyed table was widened, and a partition was given up. A batch with a part there was sent again and confirmed, but that part's rows read NULL in the column. So they did in a column that had been added as `NOT NULL DEFAULT 10`. A further replay of the batch then got a 409 for `other rows`. `02dc40cf` loses the values too. An independent check of operations found it.

**Cause.** `Intake::save_in` recognises the replay under a former declaration, and hands that parcel to `mended`, which saves its rows as they are. The values go into the dropped column, and no later default or constraint applies. The 409 comes from dating the batch by its newest part.

**Fix.** The lost rows are held to the present constraints, and the batch is dated by its first part. If they do not fit, or a column has been retyped or filled since, a 409 says to send them under another identity. [Reading them as a new batch](resent-part-gets-other-values.md) gave wrong values.

**Since then.** A [fill](../../fills-on-reading.md) is computed on reading, so the lost rows are saved as they were first read, and get it. The case is `operator/resent-part-is-refused-after-a-widening`. Only a column that release 0.5 has rewritten still gives the 409.

**Test.** The case, and `a_resent_part_is_refused_if_it_lacks_the_value_of_a_later_column`.
