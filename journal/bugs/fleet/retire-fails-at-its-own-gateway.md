# fleet/retire-fails-at-its-own-gateway

**Showed.** An independent check of the fleet's commands sent `cluster retire` to the very node that was to leave. It left, but the command failed a minute later with `Connection refused`.

**Cause.** A node learns of its removal only by being refused, and stopped at once. So it never answered `member: false`.

**Fix.** A gateway that is refused for that reason gives that answer, and stays for three seconds, in which it is not ready. It can no longer check any token but the root's, so it gives others a 503 with that reason, which the command takes for the same. Asking another gateway was no option, since the status has no HTTP addresses.

**Test.** The case, and `commands::a_gateway_confirms_its_own_retirement` in `end_to_end`.
