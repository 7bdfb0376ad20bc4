# tools/load-damaged-gzip

**Showed.** A flipped bit in a gzipped file was saved as a wrong value, and the sound file was then refused.

**Cause.** Rows were saved before gzip's checksum had been read.

**Fix.** The file is read through once first. A pipe is spooled.

**Test.** `load::again::nothing_of_a_gzipped_file_is_saved_before_its_checksum_is_read`, end to end.

**Cost.** One more unpacking, and temporary space for a gzipped pipe. A gzipped file that is still being written is refused.
