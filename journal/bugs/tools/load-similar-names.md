# tools/load-similar-names

**Showed.** After `север.csv`, `запад.csv` was refused as a namesake.

**Cause.** Names were compared after all other letters than ASCII had become `_`.

**Fix.** Such a name gets a hash of itself appended. A file that was loaded under the former identity keeps it.

**Test.** `load::again::names_in_any_script_are_told_apart_and_keep_their_earlier_identities`, end to end.

**Cost.** None.
