# known/wider-type-bars-every-look-back

**Showed.** After `ALTER COLUMN wh TYPE BIGINT`, `as_of` any earlier snapshot was a 400. An independent check of the known issues repeated it.

**Cause.** A new type is a new column, and a look back took it for an unrelated one of the same name.

**Fix.** A look back is planned under a catalog in which the column that had the values then is shown in its place. A write that reads such a look back is still refused.

**Test.** The case, and `years::a_look_back_reads_a_column_in_its_former_type` in the node's `queries`.

**Cost.** None.
