# Points in names

The catalog calls the table `t` of the schema `s` by the text `s.t`, and so it does `public."s.t"`. A new schema took such a table for its own, and with it the schema's owner and its `DROP … CASCADE`.

| option | outcome |
| --- | --- |
| Keep the schema apart from the name | Changes the ledger's state, backups, tokens and the paths of batches, all of which have one text. |
| Refuse new names with a point in `public` | Simple, but a backup with such a table could not be restored, and `load` names tables so. |
| Let the two exclude each other | Chosen. Whichever comes second is refused, and nothing stored changes. |

Only the target of a change is held to the schema that was written. Queries are not, since stored views have `public."s.t"` in their texts, and a materialized view is planned in a catalog without schemas.

`restore`, `load` and generated statements have only the catalog's name, and had relied on the confusion. They write `pg_any."s.t"`.

The ledger cannot tell from a new table's name which of the two its statement meant. So the transaction has a step, `SameSchema`, that says whether there was such a schema.
