# saving/replaces-not-utf8

**Open.** Found by an independent check of the fix for txn/statement-not-utf8. No fix has been tried yet.

**Showed.** `?replaces=M%FCller/1` removes the batch of a producer whose name has U+FFFD in the place of that byte.

**Cause.** The parameters of a URL are decoded with replacement characters, while its path is checked.

**Test.** The case of this name.
