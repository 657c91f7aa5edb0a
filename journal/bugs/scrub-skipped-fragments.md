# The scrub skipped fragments silently

Independent testers (models) paused a server for 3 s during `scrub`. It exited with status 0, and half of that server's corrupt fragments remained. The scrub dropped every error of a read.
After the first fix, 2 of 26 still remained: a replica that had lost its leadership sent its finding to the next leader once, and did not check that it arrived.

The scrub now retries for 15 s per outage of a disk, and until a corruption is logged. It counts what it then skips, and the command lists that as a problem.

The weekly cycle retried too, but what it skipped waited for the next cycle. Its leader now remembers up to 65,536 such stripes, and repeats them once one succeeds. That costs the read of one stripe per 5 s and group while a disk is absent.
The list is in memory, so a new leader verifies those stripes only in the next cycle.

Tests: `ScrubWaitsForABriefOutageAndCountsWhatItSkips` and `PeriodicScrubRepeatsWhatAnOutageMadeItSkip`.
