# tools/load-revives-expired

**Showed.** Loading a grown log brought its expired and deleted rows back. After `TRUNCATE`, `load` said that rows were there which were not.
tools/load-after-truncate has the same cause.

**Cause.** The listing was the loader's only record, and lacks removed and expired batches.

**Fix.** The loader lists removed batches too, and reports their rows as removed. In a table with times, a batch without rows marks each irregular cut
before the batch that ends there is saved. It never expires, so expired rows are cut as before and refused as too old. A file that 516628f loaded gets
its marks at its next load, if its batches have not expired by then.

**Test.** `load::again::expired_rows_do_not_come_back_with_new_ones` and `removed_rows_are_called_so_and_do_not_stop_a_file_that_has_grown`, end to
end.

**Cost.** One empty batch, kept for good, for each place at which a loaded file has ended. Listings take `?identities=true`.
