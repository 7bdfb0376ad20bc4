# record/returning-leaves-the-session-behind

**Found by.** An independent check of a record of clients' requests.

**Showed.** After `UPDATE … RETURNING` had shown 60 rows, a partial count in the same session gave 36.

**Cause.** A write's answer gave back the session that it was sent.

**Fix.** It has the session of its reads, on both protocols. The commit's snapshot is not taken, since that would bar partial answers that lack nothing which was seen.

**Test.** `statements::a_write_moves_the_session_as_far_as_it_has_read` in `queries`.

**Cost.** None.
