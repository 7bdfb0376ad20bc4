# store/resend-after-a-give-up-stores-erased-rows

**Found by** an independent check of the core. It is open, and release 0.6 has it too.

**Showed.** A batch had lost a row to an erasure, and was later given up. Its producer sent it again and got a 409. The erased row was then in three logs for 10 to 100 s, while `system.erasures` said `done`. No answer was wrong.

**Cause.** From reading. In a table that has had an erasure, an identity is looked up before its batch is copied. That finds nothing for a batch that was given up, so only the commit refuses it, and the copies stay until their attempt is fenced.

**Proposed fix.** Ask before the copy whether a give-up has barred the identity, or fence such an attempt at once.

**Test.** The case, which is expected to fail.
