# inputs/load-partition-folders

**Showed.** Parquet files in `meter=1/`, `meter=2/` and `meter=3/` gave 48 of 72 rows, with every `meter` NULL and exit code 0.

**Cause.** A file was known by its name and first row. Two vacant homes have equal files, so they counted once, and nothing read the folder.

**Fix.** A `name=value` folder is a column unless the file has one of that name, and is part of the file's identity. A file that was loaded without its folders is refused until `--ignore-folders` or `--as` says what is meant. [File dialects](../../file-dialects.md) has the design.

**Test.** `load::dialects::equal_files_in_folders_that_name_a_column_are_told_apart`.
