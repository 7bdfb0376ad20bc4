# saving/replaces-not-utf8

**Showed.** `?replaces=M%FCller/1` removes the batch of a producer whose name has U+FFFD in the place of that byte. Found by an independent check of the fix for txn/statement-not-utf8.

**Cause.** The parameters of a URL were decoded with replacement characters, while its path was checked.

**Fix.** Any request whose parameters are not UTF-8 once they were decoded gets a 400.

**Test.** `bad_input::a_parameter_that_is_not_utf8_names_no_other_batch`, end to end.

**Cost.** None.
