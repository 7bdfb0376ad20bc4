# connectors/load-reads-a-folder-by-its-file

**Showed.** An independent check of the fix for [a folder's time](load-reads-a-folders-time-in-utc.md) got 1250 from `rate=1.250/` beside decimal commas, and 1 May from `day=2026-01-05/` under `%Y-%d-%m`. No release had this.

**Cause.** That fix read a folder as any field, though programs write folders in one way whatever their files have.

**Fix.** A value that a batch takes as it is gets only the zone.

**Test.** The case, and `load::dialects::a_folder_that_a_batch_could_read_does_not_go_by_its_files_dialect` in `end_to_end`.
