# Old coded files moved into empty mount points

**Found by** an independent tester (a model).

**Symptom.** Three of six servers with the code 4+2 started before their disks were mounted. After the mount, 4 to 10 of 60 old files were unreadable, although no disk had failed.

**Cause.** Each stripe seemed to lack three fragments, so its readable chunks moved to new stripes. Half of each new stripe went into the mount points, which the disks then hid.
A swap of three disks to a backup and back does the same.

**Fix.** Two rules, because a server cannot tell a mount point from a new disk.

| Rule | Covers |
| --- | --- |
| The data directory of a recovering server takes no fragment | Servers that cannot finish their recovery, as in the find |
| Of the data directories that have ever been recovered and lack a fragment of a stripe with an unreadable chunk, a new stripe uses at most m | Servers that do finish it. Deleting the unreadable files ends the limit |

Data disks need neither: each has an id, so an empty mount point is not taken for it.

**Tests.** `StripeFaultTest.RecoveringServersGetNoFragments`, `LostStripesAreCompleteOnceTheReplacedDataDirectoriesReturn` and `ReplacedDataDirectoriesGetStripesOnceTheUnreadableFilesAreDeleted`.

**Cost.** A rebuild onto a replaced data directory waits for the end of its recovery. After a real loss of more than m of them in a small cluster, conversion pauses, and the readable
chunks of the lost stripes have no redundancy, until the unreadable files are deleted.

**What remains.** The second rule needs a lost stripe that the group has already found. A group without one can still convert chunks onto more than m mount points whose servers have all recovered.
Those fragments stay intact below the mounts. `KnownIssueStripeTest` shows this.
