# The lock of a closed descriptor refused a nonblocking request

Found by an independent tester (a model).

**Symptom.** Beside an unrelated `dd`, `flock -n` on another mount failed for up to 0.8 s after the holder had exited.

**Cause.** The unlock starts after `close` has returned, and first stores every file that was written under the lock.
The request waited 50 ms.

**Fix.** A mount announces such an unlock to the partition's leader after 5 ms, and again each second. The leader keeps that in memory for 5 s, and a
request or `F_GETLK` that conflicts with the announced owner waits meanwhile. Storing the files in each `close` would instead delay every child that has inherited
the descriptor. The first version announced once, and only if the mount had no other lock on the file.
A request still gives `EAGAIN` if it precedes the announcement by 50 ms, as just after an election (`NonblockingRequestFailsForAClosedLockOfAStoppedDaemon`).
Two ways to close that are not built. The leader could ask the holder's mount before each refusal, which would make `flock -n` wait out the lease of a stopped holder.
Or each `close` of a locking descriptor could log that it may be the last, and retract that later, at two commits for every child that has inherited it.

**Test.** `NonblockingRequestWaitsForTheLockOfAClosedDescriptor`.

**Cost.** Not measured: one more query per refused request, and one request per slow unlock.
