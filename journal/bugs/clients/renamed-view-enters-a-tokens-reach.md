# clients/renamed-view-enters-a-tokens-reach

**Showed.** An independent check of tokens renamed a plain view to a name that a limited token was for.

**Cause.** Only the renames of tables were checked against the tokens.

**Fix.** Those of plain views are too.

**Test.** The case, and `views_stay_out_of_the_reach_of_other_tokens` in `end_to_end`.

**Cost.** None.
