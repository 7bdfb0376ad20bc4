# connectors/load-stops-when-a-lone-first-line-expires

**Found by** an independent check of the last mends.

**Showed.** A file was first loaded with one row and no line break. It grew, and that row expired. With no fault, `load` then refuses it as having another first row (P56). Forced by `--another --as NAME`, it doubles the young rows and brings the expired one back. `02dc40cf` does the same.

**Cause.** `Saved::source` in `load/identity.rs` finds [such a file's identity](load-forgets-a-file-that-began-as-one-line.md) only by its first batch, which has expired.

**Fix.** The file's marks, which never expire, are enough to know it by.

**Test.** The case, and `a_file_is_known_after_its_lone_first_line_has_expired` in `end_to_end`.
