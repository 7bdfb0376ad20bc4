# backups/long-texts-bar-a-restore

**Found by** an independent check of backups.

**Showed.** 2,200 texts of 1 MB that compress well were backed up, and every restore failed with `index overflow decoding byte array`.

**Cause.** A file was decoded 8,192 rows at a time, across batches, into arrays with 32-bit offsets. Files ended by their compressed size only.

**Fix.** A file with over 256 MiB of text, by its own statistics, is decoded one batch at a time. New files also end at that much text.

**Test.** `a_file_whose_texts_outgrow_32_bit_offsets_is_read` in the backup crate.

**Cost.** For such a file the page headers and dictionaries are read anew for each batch.
