# connectors/kafka-fills-a-namesake-added-at-once

**Showed.** An independent check of clients renamed a column and added its namesake, with no record between. A running CSV consumer then saved the field in the new column, in silence (P55, D50).

**Cause.** `45386e20` stopped the consumer only if it had seen the table between the two statements.

**Fix.** It stops whenever the first column is still there under another name. A column that was dropped and made again still takes the field.

**Test.** The case, and the decoder's test of a renamed column.
