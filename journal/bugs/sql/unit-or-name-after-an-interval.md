# sql/unit-or-name-after-an-interval

**Showed.** `SELECT interval '1' week` gave 7 days. PostgreSQL gives one second, in a column called `week`. So it was with `days`, `hours` and the like.

**Cause.** The parser knows more fields of an interval than PostgreSQL's six. Anywhere but at the end of a column without `AS`, PostgreSQL has a syntax error.

**Fix.** A query or an `INSERT` with such a column is refused.

**Test.** `answers::time`, in the tests of `sql`.

**Cost.** The unit must move into the quotes. A view still reads the word as a unit, since one that is stored or in a backup must keep its answers.

**Attack.** An independent check found `SELECT ts + INTERVAL 7 DAYS` refused too, though PostgreSQL has no other reading of a number without quotes. That is taken again, and the test has it.
Units in a `WHERE`, in brackets or before an alias still work, and views that end in one were backed up and restored.
