# Queries see both key directories through one interface

**The problem.** A gateway knows where keys lie by a census of the workers, or by the ledger's claims. The claims posed as a mode of the census: `is_by_claims` was tested in eight files, so neither could change alone.

| option | verdict |
| --- | --- |
| merge the two | No. Claims decide where rows go, while a census is derived and also serves tables without keys. |
| two whole directories behind one trait | The register of strays, its merge, its memory and the directories of recent rows would exist twice. |
| one register, and a trait `Basis` for what fills it and what it proves | Taken. `claims.rs` and `census.rs` implement it, and a query asks only for `holders` and for a partition's strays. |

It changes no message and no answer, and it adds about 240 lines, most of them the trait's signatures.
