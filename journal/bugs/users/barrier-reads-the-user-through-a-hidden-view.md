# users/barrier-reads-the-user-through-a-hidden-view

**Showed.** A barrier over a plain view with `current_user` failed with `there is no column "current_user"`.

**Cause.** The user was set only if a view that the token sees has that word. The first test's tokens named such a view too.

**Fix.** All views count.

**Test.** The case.
