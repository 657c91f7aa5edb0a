# A signal during a text `write` dropped earlier lines

Found by an independent tester (a model).

**Symptom.** After a handler had raised once, 9 of 515 publications lacked lines whose `write` had returned.

**Cause.** The handler ran on entry to `RawFile.write`, before its `try`. `TextIOWrapper` had already dropped its pending text.

**Fix.** `FailureLatch` counts started calls in C and returned calls in Python, and a difference fails the publication. Text streams also write
through.

**Test.** `test_signal_on_entry_to_a_write_fails_the_publication`.
