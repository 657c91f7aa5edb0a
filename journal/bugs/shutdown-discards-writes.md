# SIGTERM discarded the writes that the daemon accepted while it drained

Found by an independent tester (a model).

**Symptom.** 7 to 43 MB of successful writes were missing, and the daemon exited with status 0.

**Cause.** It drained once, and had to answer upcalls meanwhile, because modified pages arrive that way.

**Fix.** It then refuses all upcalls and drains again. During the first drain it refuses `READ`, so that no page is
mapped again after its write-back. If any write is lost or not stored in time, it exits with status 1.

**Test.** `MountShutdownTest.WritesThatAreAcceptedAfterSigtermAreStored`.

**Cost.** None while it runs.
