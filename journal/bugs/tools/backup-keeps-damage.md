# tools/backup-keeps-damage

**Showed.** A file with a flipped bit was kept by every later backup, so none could be restored.

**Cause.** An existing file was judged by its name and size.

**Fix.** The worker reads a file and checks its checksum before keeping it, and otherwise writes it again.

**Test.** `backup::mishaps::a_damaged_file_is_written_again`, end to end.

**Cost.** Each backup reads all the files that it keeps. The workers share that.
