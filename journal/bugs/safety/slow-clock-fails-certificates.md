# safety/slow-clock-fails-certificates

**Showed.** In a secure cluster, a node whose clock was 800 days behind refused all its peers, and served nothing until the clock was right (P44, P47). In January, little over a year was enough. Nothing was lost, and no answer was wrong.
An independent check noticed it while it taught the history check, whose clocks go back by 400 days, to run on a secure cluster.

**Cause.** Certificates were valid from the start of the year before they were made.

**Fix.** They are valid from 1970.

**Test.** `security::certs::tests::a_certificate_holds_however_far_a_clock_is_behind` in `tallyfold`, and the case of this name.

**Cost.** None. Certificates that were made earlier keep their dates until `tallyfold certs` renews them. A clock that is past a certificate's end still refuses it, as it must.
