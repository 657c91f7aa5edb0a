# Old coded files moved to earlier copies of data disks

**Found by** an independent tester (a model).

**Symptom.** Three of six servers with the code 4+2 ran for 20 s on earlier copies of their data disks, which lay below the mount points. After the mount, 17 to 29 of 60 old files were unreadable. A swap to backups and back did the same.

**Cause.** A copy has the id of its disk. Each stripe seemed to lack three fragments, so its readable chunks moved to new stripes, with three fragments on the copies.
[The limit of m replacements per stripe](late-mount-loses-coded-files.md) applied only to data directories.

**Fix.** The limit applies to every data disk that lacks a fragment of a stripe with an unreadable chunk. It counts servers, because a stripe has at most one fragment on each.
A second tester (a model) lost 18 to 26 of 60 files with two or four disks per server, because the other copies had held no fragment of the lost stripes. The limit now covers every disk of such a server.
That tester also showed that a full server used up one of the m. Only a server that can store the fragment now counts (`FullServerDoesNotCountTowardTheLimitOnReplacements`).

**Cost.** After a real loss of fragments on working data disks of more than m servers, a small cluster pauses conversion, and the readable chunks of the lost stripes have no redundancy, until the unreadable files are deleted.
A failed disk does not count, because its replacement has a new id.

**Tests.** In stripe_fault_test.cpp: `LostStripesAreCompleteOnceTheOriginalDataDisksReturn`, `DataDisksGetStripesOnceTheUnreadableFilesAreDeleted` and `ConversionUsesEveryDiskOfTwoServersThatHaveLostFragments`.

**What remains.** The limit needs an unreadable chunk in the group. `KnownIssueStripeTest` shows both cases without one:

| Case | Why it remains | Test |
| --- | --- | --- |
| The group has no lost stripe, and converts chunks onto the copies | Nothing on a disk tells it from its copy. That needs a generation number in its format | `ConversionUsesEarlierCopiesOfThreeDataDisks` |
| The absent fragments hold only deleted chunks, so the others move to the copies | An operator accepts a real loss by deleting the unreadable files. If the limit outlasted that, a small cluster would never restore the redundancy of the others | `StripesWithoutALostChunkMoveToEarlierCopiesOfThreeDataDisks` |
