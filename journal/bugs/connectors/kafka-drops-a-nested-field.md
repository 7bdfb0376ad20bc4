# connectors/kafka-drops-a-nested-field

**Showed.** With `--field kwh=reading.kwh` and without `--ignore-extra-fields`, `{"meter": 1, "reading": {"kWh": 7}}` was saved with NULL, or with the column's default. There was no dead letter. The same field at the top makes the record bad.

**Cause.** `Mapping::columns` takes a whole object as used once any path begins with its name, and a path that finds nothing is passed over.

**Fix.** A path that finds nothing makes its record bad if it breaks off beside a field that fills no column. Calling every unused nested field bad was rejected: a path is there to pick from an object, so running consumers would have made a dead letter of each record.

**Test.** The case, and `a_nested_field_under_another_name_makes_its_record_bad`.
