# connectors/load-forgets-a-renamed-columns-commas

**Showed.** An independent check of SQL writers loaded a file with decimal commas, and renamed its only column of decimals. `load` then refused that file, and so never came to the next day's. With decimal points it knows the file.

**Cause.** `find_spellings` seeks the decimal mark only in the columns that are numbers now, under their present names. So the file does not read as it did under the former declaration either.

**Fix.** A name that the table lacks is looked up in its earlier declarations, for numbers and for times.

**Test.** The case, and `a_file_with_decimal_commas_is_known_after_its_column_is_renamed`.
