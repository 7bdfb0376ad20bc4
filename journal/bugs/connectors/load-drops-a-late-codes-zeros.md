# connectors/load-drops-a-late-codes-zeros

**Showed.** An independent check of the connectors found that `--create` saved a postcode `01067` as 1067, if it came after the first 8 MiB or in a later file.

**Cause.** Types are guessed from the opening, and a batch takes any spelling of a number.

**Fix.** With `--create`, a later value that would have made a guessed column text stops the load, and the message names `--type`. That includes a whole number that a double would round. To read everything before making the table would not serve pipes. It costs such a load a second pass over each batch's fields.

**Test.** The case, and `load::dialects::a_guessed_type_changes_no_later_value` in `end_to_end`.
