# connectors/load-undoes-a-migrations-update

**Showed.** An independent check of write fixes corrected a half line's row in a transaction that also added a column. The next `load` replaced that row in silence. That was new in `a2cc47fa`.

**Cause.** Any alteration in the snapshot of a rewrite passed for its cause.

**Fix.** None does, since an `ALTER TABLE` now leaves rows in their batch. A first fix had only narrowed it to alterations that fill a column.

**Test.** The case, and `an_update_of_half_a_line_stays_though_its_transaction_has_added_a_column`.
