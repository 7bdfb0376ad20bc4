# safety/writer-uses-up-a-serial

**Found by.** A lead of an independent check of the clients.

**Showed.** A token that may only write moved the offset `serial~0` to the end of its column's type. Every later `INSERT` that needed a number failed, for good (P59, D2).

**Cause.** A serial column's counter is an offset, and three routes let any writer move any offset.

**Fix.** They want the right to alter the table for such a name. Batches without `from_offset` may still have it. A counter at the end of `BIGINT` gives an error.

**Test.** The case, and `only_an_admin_moves_the_counter_of_a_serial_column` in `end_to_end`.
