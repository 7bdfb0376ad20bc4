# safety/describe-of-a-char-panics

**Showed.** `Describe` of a statement with a parameter of the type `"char"` panicked, and got XX000.

**Cause.** One of the values that are made up to plan a statement is `day`, which that type refuses, and they were all taken to be valid.

**Fix.** A type gets NULL in the place of a text that it would refuse, and a refusal is an error.

**Test.** `parameter::tests::every_type_has_examples`.

**Cost.** None.

**Attack.** An independent check read the fix, and did not break it. A value that is refused can now only fail its statement.
