# tools/restore-keeps-declarations

**Showed.** A backup could not be restored if one transaction had added a column and written values to it.

**Cause.** A batch with the same snapshot as an `ALTER TABLE` was taken to have the columns from before it.

**Fix.** Such a batch is restored after that change.

**Test.** The case of this name.
