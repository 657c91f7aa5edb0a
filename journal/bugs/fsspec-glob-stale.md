# `glob` raised when an unrelated directory was removed

Found by an independent tester (a model).

**Symptom.** 70 of 2,886 calls gave `StaleHandleError` beside a loop of `mkdir` and `rmdir`.

**Cause.** The directory was removed between its open and its first page.

**Fix.** `ls` looks the path up again.

**Test.** `test_glob_skips_a_directory_that_is_removed_while_it_is_listed`.
