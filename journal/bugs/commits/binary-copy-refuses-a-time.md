# commits/binary-copy-refuses-a-time

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** A binary `COPY` into a table with a `TIME` column failed with 22021.

**Cause.** The bytes of each column that is stored as text were tested for zeros, also where they are a number.

**Fix.** That test leaves out the binary form of a `TIME`.

**Test.** `postgres::statements::a_binary_copy_takes_a_time_of_day` in `end_to_end`.

**Cost.** None.
