# tools/shell-resends-insert

**Showed.** An `INSERT` whose reply was lost went to the next gateway, and counted twice.

**Cause.** Every statement was repeated after silence.

**Fix.** Only queries are. Any other statement goes to one gateway that has just answered a probe, and if the reply is lost the shell says that the
outcome is unknown. So does Ctrl-C.

**Test.** `shell::a_statement_whose_reply_is_lost_is_sent_again_only_if_it_changes_nothing`, end to end.

**Cost.** One more round trip before each statement that writes.
