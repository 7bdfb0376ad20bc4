# operator/resent-part-loses-a-retyped-column

**Showed.** A column of a keyed table was widened, and a partition was given up. A batch with a part there was sent again and confirmed, but that part's rows read NULL in the column. So they did in a column that had been added as `NOT NULL DEFAULT 10`. A further replay of the batch then got a 409 for `other rows`. `02dc40cf` loses the values too. An independent check of operations found it.

**Cause.** `Intake::save_in` recognises the replay under a former declaration, and hands that parcel to `mended`, which saves its rows as they are. The values go into the dropped column, and no later default or constraint applies. The 409 comes from dating the batch by its newest part.

**Fix.** If a column has been retyped or filled since, the lost rows are read as a new batch's would be, and keep their batch's digest. So no `USING` applies to them. Otherwise they are held to the present constraints. Rows that do not fit get a 409 that says so. The batch is dated by its first part, and a fetch has the resent part too.

**Test.** The case, and `a_resent_part_gets_the_default_of_a_later_column_or_is_refused_for_lack_of_one`.
