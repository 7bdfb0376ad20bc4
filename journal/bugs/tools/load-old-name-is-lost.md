# tools/load-old-name-is-lost

**Showed.** A file that 516628f had loaded as `my log` counted twice once it was rotated.

**Cause.** [Its first row](load-renamed-file.md) was hashed with its name, of which the table has only `my_log`.

**Fix.** A new file is also compared with the digests of the first batches of files that have no claim, and whose label may not be their name. [What that misses](load-before-the-upgrade.md) is open.

**Test.** `load::again::a_file_whose_name_an_earlier_version_has_mangled_is_known_under_another`, end to end.

**Cost.** In a table with such files, the beginning of each new file is read twice, and hashed once for each of them.
