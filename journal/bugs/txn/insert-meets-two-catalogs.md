# txn/insert-meets-two-catalogs

**Showed.** It was found by reading. `INSERT … SELECT` plans its query once to check it and again to run it. If a name passed to a column of another type in between, the values were converted unchecked, and the half of an average could be rounded the wrong way.

**Cause.** Only the number of columns was compared.

**Fix.** Their types are compared too. If they differ, the statement fails with 40001.

**Test.** `statements::an_insert_takes_no_rows_of_other_types_than_it_was_checked_for` in the suite `sql`.

**Cost.** A query whose values need a typed conversion is planned once more.
