# safety/headers-take-the-session-budget

**Open.** Found by an independent check of the fix for safety/sessions-are-in-no-budget. No fix has been tried yet.

**Showed.** 52 sessions send five bytes each, and the `COPY` of another client is ended with 53200. It lasts until they time out, and can be repeated.

**Cause.** A message is charged by the length that its header claims, one token may take the whole budget, and the session that asks last is the one that is closed.

**Test.** The case of this name.
