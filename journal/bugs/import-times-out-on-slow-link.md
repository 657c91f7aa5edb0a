# `fs import` timed out on a slow link

Found by an independent tester (a model).

**Symptom.** At 64 Mbit/s and with a timeout of 10 s, an import of 128 MiB exited with 4 after 12 MiB.

**Cause.** It sent 32 parts of 4 MiB at once, which shared the link and each had one timeout.

**Fix.** A part starts only while no more bytes are in progress than were transferred in the last quarter of the timeout. The same import now succeeds, in 36 s.

**Test.** `StartsNoSecondUploadBeforeTheFirstHasFinished`.

**Cost.** An import takes about five round trips to reach 32 parts.
