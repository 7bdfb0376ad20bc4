# tools/load-renamed-after-half-line

**Open.** Found by an independent check of the fix for tools/load-renamed-file. No fix has been tried yet.

**Showed.** A file is loaded while its first row is half written, and again when it is whole. Once it is rotated, all of it counts twice.

**Cause.** Its identity is that of the half row, and `Saved::namesakes` tries only the whole first row of the new file.

**Test.** The case of this name.
