# tools/load-renamed-file

**Showed.** A file that was gzipped or rotated counted twice.

**Cause.** The name is in a file's identity, and nothing compared contents.

**Fix.** A new file is refused, unless `--as` names it, if another has its first row and its first batch, or has its first row and has expired.
Identities are unchanged. A file that 516628f loaded under a name of over 64 characters, or with others than ASCII letters, digits and `._-`, is
[recognised by its first batch](load-old-name-is-lost.md).

**Test.** `load::again::a_renamed_file_is_not_taken_for_a_new_one`, end to end.

**Cost.** Two files that begin with the same batch of rows need `--as`.
