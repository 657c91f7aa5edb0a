# The lock of a closed descriptor refused a nonblocking request

Found by an independent tester (a model).

**Symptom.** Beside an unrelated `dd`, `flock -n` on another mount failed for up to 0.8 s after the holder had exited.

**Cause.** The unlock starts after `close` has returned, and first stores every file that was written under the lock.
The request waited 50 ms.

**Fix.** A mount announces such an unlock to the partition's leader after 5 ms, if it ends all of the mount's locks on
the file. The leader keeps that in memory for 5 s, and a refused request or `F_GETLK` waits meanwhile. Storing the files
in each `close` would instead delay every child that has inherited the descriptor. An unlock that takes longer, or
outlasts its leader, still refuses the request (`KnownIssueSlowUnlockTest`).

**Test.** `NonblockingRequestWaitsForTheLockOfAClosedDescriptor`.

**Cost.** Not measured: one more query per refused request, and one request per slow unlock.
