# safety/revocations-starve-writes

**Showed.** In a simulated cluster, one token after another was revoked at the leader. A gateway 20 ms away saved no batch for as long as that went on.

**Cause.** [A revocation turns away](leader-passes-change-behind-revoke.md) every command that is on its way, those of upkeep and other revocations too. The next revocation always came before a follower had heard of the last and sent its commands again.

**Fix.** Once revocations have followed each other for 2 s, with no gap of 4 s, the next waits until there has been none for 5 s. That is enough at a round trip of 1 s. A revocation that has been sent and turned away does not wait again, so it gets through in that gap.

**Test.** `resending::a_stream_of_revocations_starves_no_batch_and_no_other_revocation`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** A script that revokes tokens one by one waits about 4 s more after every third, and any other revocation in that gap waits too. Writes may still stall for the 2 s of a run.

**Attacked.** An independent check found nothing. On four processes under writes it revoked 8 tokens in turn with the command, 150 at once, and 260 at ten a second, through three gateways. None took over 8.2 s of the 30 s allowed, no write over 1.4 s, and no node honoured a token afterwards. A wait grows only by revocations that were already past the pause, or by a gateway that has seen a gap which this one has not.
