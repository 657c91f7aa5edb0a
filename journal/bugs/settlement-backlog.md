# A backlog of settlements could fail every mutation of a partition

Found by an independent tester (a model), by reading. Reproduced in a unit test, not on real servers.

**Symptom.** After an overload during which 4 MiB of resolutions arrived, the leader's mutations failed.

**Cause.** Each command carried all queued settlements, and a refusal queued them again. Once they exceeded the size limit of a
command, they did so for the rest of the term.

**Fix.** The queue holds batches of about 16 KiB. All but the last are appended as commands of their own, and a command is refused
if one of them is, because it must follow them. The queue itself has no limit: it grows only while the log refuses commands.

**Test.** `SettlementBacklogTest.BacklogAboveTheCommandLimitIsAppendedAfterAnOverload`.

**Cost.** One more coroutine frame for a command that carries settlements. Not measured.
