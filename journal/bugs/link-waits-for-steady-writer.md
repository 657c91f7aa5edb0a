# Each link or rename of a steady writer's file took a second

Found by a rerun of an independent tester's (a model's) script after the fix for [lost writes](lost-write-published.md).

**Symptom.** 200 links to a file that another mount kept writing did not finish in 170 s.

**Cause.** Each waits for the writer's next commit, which starts a second after the first buffered write.

**Fix.** The reply to a commit says whether the file's last change was no write. The writer then buffers for only 50 ms
during the next 2 s. The first two calls of a series can still wait a second each.

**Test.** `RepeatedLinksAndRenamesDoNotEachWaitASecondForASteadyWriter`.

**Cost.** Not measured: a slow writer makes up to 40 more commits after a rename, link or change of attributes.
