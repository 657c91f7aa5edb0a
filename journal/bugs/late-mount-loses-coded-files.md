# Old coded files moved into empty mount points

**Found by** an independent tester (a model).

**Symptom.** Three of six servers with the code 4+2 started before their disks were mounted. After the mount, 4 to 10 of 60 old files were unreadable, although no disk had failed.

**Cause.** Each stripe seemed to lack three fragments, so its readable chunks moved to new stripes. Half of each new stripe went into the mount points, which the disks then hid.
A swap of three disks to a backup and back does the same.

**Fix.** Three rules. A server cannot tell an empty directory from a new disk, but it can tell that no disk is mounted where one was.

| Rule | Covers |
| --- | --- |
| A server records the mount point of its data directory in `server.mount`, and does not start while nothing is mounted there | A late mount of a disk that the server has used before |
| The data directory of a recovering server takes no fragment | Servers that cannot finish their recovery, as in the find |
| Of the data directories that have ever been recovered and lack a fragment of a stripe with an unreadable chunk, a new stripe uses at most m | Servers that do finish it. Deleting the unreadable files ends the limit |

An independent tester (a model) got past the first rule twice. A dangling link to the disk deleted the record, and a container's volume counted as the disk although it showed the host's root.
A dangling link now leaves the record alone, and the file system of the config never counts as the disk.
Another tester showed that this first kept the old record after a move to an empty disk, and refused a config that had moved onto its disk. Both are fixed.

Each data disk has an id, so an empty mount point is not taken for it. [An earlier copy of it](copied-data-disks-lose-coded-files.md) is, and needs the third rule.
[A link on another disk](link-on-unmounted-disk-deletes-mount-record.md) also got past the first rule.

**Tests.** `LateMountTest`, `StripeFaultTest.RecoveringServersGetNoFragments`, `LostStripesAreCompleteOnceTheReplacedDataDirectoriesReturn` and `ReplacedDataDirectoriesGetStripesOnceTheUnreadableFilesAreDeleted`.

**Cost.** To move a data directory from its own disk to the file system below, the operator deletes `server.mount`. A rebuild onto a replaced data directory waits for the end of its recovery. After a real loss of more than m of them in a small cluster, conversion pauses, and the readable
chunks of the lost stripes have no redundancy, until the unreadable files are deleted.

**What remains.** The first rule needs an earlier start of this release, and a writable directory for the config. It takes any third file system at the mount point for the disk, such as a volume beside a config in the container's image. The third needs a lost stripe that the group has already found.
Without either, a group can convert chunks onto more than m replaced data directories whose servers have all recovered. Swapping the originals back then hides those fragments. `KnownIssueStripeTest` shows this.
Limiting every stripe to m such directories would end conversion for good in a small cluster, and in any cluster after a restore.
