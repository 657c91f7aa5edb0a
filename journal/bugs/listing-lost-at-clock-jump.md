# A jump of a server's clock failed every listing in progress

Found by the black-box test in 2 of 4 runs, once it stopped excusing short listings after every fault.

**Symptom.** `kSnapshotLost`, within half a second of a leader's clock jumping by hours.

**Cause.** Undo records were evicted after an hour, by the time in the commands.

**Fix.** There is no age limit. The memory budget alone bounds the records.

**Test.** `ListingTest.VersionSurvivesAClockJumpButNotTheMemoryLimit`.

**Cost.** A server that changes large directories slowly now also fills that budget, of up to 64 MiB per event loop.
