# tools/backup-keeps-unexamined-part

**Showed.** One `stat` failed while `tallyfold backup` listed its folder. It exited with 0, and the former part stayed beside the new one, with a deleted row. The table's files then had nearly every row twice. A restore goes by the manifest, and was right.

**Cause.** The library that lists a folder passes over any file that it cannot examine. The search for unfinished files passed over errors too, as did their deletion.

**Fix.** That search also takes every part whose name the new manifest lacks. It needs no `stat`, and an error in it or in a deletion fails the backup.

**Test.** `destination::tests::a_former_part_is_deleted_though_it_could_not_be_examined`, in the backup crate.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. The search comes before the manifest is written, as the library's listing does, and takes no listed part and no name that is not a part's.
