# clients/retried-write-keeps-its-description

**Found by.** An independent check of the clients.

**Showed.** An `UPDATE … RETURNING` that ran again after a rival's `ALTER TABLE` sent doubles under the description of integers.

**Cause.** The second try's columns were not compared with those that the client had been told.

**Fix.** A retry carries that description, and fails with 0A000 before its commit if its columns differ.

**Test.** `statements::a_write_is_not_repeated_with_other_columns` in `queries`.

**Cost.** None.
