# store/unreadable-marker-hides-later-format

**Showed.** By reading: a marker of the store's format that is unreadable or rotten counts as none, and is written over. A folder of a later format would then be opened. No such format exists yet, so no folder has been at risk.

**Cause.** Only the marker's contents said which format a store has.

**Fix.** A later format must also leave a file `format-N` beside the marker, as `format.rs` now says, and this version refuses a folder that has such a name. That takes no read.
To refuse every unreadable marker was weighed: it would stop a node for a file that has no row, against [unopenable-log-stops-start](unopenable-log-stops-start.md), and would not cover rot.

**Test.** `upgrade::a_later_folder_is_refused_though_its_marker_cannot_be_read`, in the store's suite.

**Cost.** One listing at each start. Nothing new is written.

**Attack.** An independent check found no fault by reading. A missing folder lists as empty, so a new store and one of 0.1 open as before.
