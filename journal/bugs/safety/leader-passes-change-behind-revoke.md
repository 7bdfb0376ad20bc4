# safety/leader-passes-change-behind-revoke

**Showed.** In a simulated cluster, a leader put a command into its log just behind a revocation, and was cut off. The revocation returned. Ten seconds later it was elected again, and the command took effect.

**Cause.** [The leader's check](held-up-change-outlasts-revoke.md) went by the entries that it had applied, and its log may have a revocation beyond those. So may the log of a leader that has just been elected.

**Fix.** The log decides. A leader puts `Command::UnlessRevokedSince` before the commands of each entry, with the last revocation that all their senders knew of. If there has been another, no replica carries them out, and they are sent again if their requests are still honoured.

**Test.** `resending::a_leader_that_is_elected_again_passes_no_command_from_before_a_revocation`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** A new command, which takes two to six bytes of each entry. Older replicas cannot read it, so messages are of version 8. Commands that follow a revocation within a round trip are sent twice.

**Attacked.** An independent reading found that a cut depends on replicated state alone, comes after the era and the upgrade, and is never taken for a success or a refusal. Older logs have no such command. But [a stream of revocations starved writes](revocations-starve-writes.md).
