# connectors/load-shifts-fields-into-a-folders-column

**Showed.** An independent check of the connectors loaded `meter=2/part-00000.csv` without a header, and its first field went into `meter`.

**Cause.** Fields were given the table's first columns before the folders were looked at.

**Fix.** Folders come first. A file with fewer fields than the table leaves out their columns, and is refused if the count does not fit or a field repeats its folder.

**Test.** The case, and `load::dialects::fields_without_a_header_pass_over_the_columns_of_folders` in `end_to_end`.
