# A server took a foreign data disk for its empty data directory

**Found by** an independent tester (a model).

**Symptom.** A data disk of another cluster was mounted at a server's `data`. The server started, and deleted all 20 chunk files on it within 15 s. With the disk of another server of its cluster, it deleted fragments.

**Cause.** Any directory without an intact `identity` counted as empty. Both layouts keep their files in `chunks/`, where a server deletes what its groups do not list.
The data directory of another server was adopted in the same way if its `identity` was missing or corrupt.

**Fix.** Before its first write, a server checks the directory:

| The directory has | Result |
| --- | --- |
| `disk-identity` or `owner-*` | Refused, even beside an `identity`, which an earlier release may have written there |
| No intact `identity`, but an intact stamp | The stamp decides. Every release has written a copy of the identity into it |
| Neither, but chunk files | Refused. A server writes both files before its first chunk |

The converse needed no change: `disk add` refuses a directory that is not empty, and a server attaches none without `disk-identity`.

**Cost.** If `identity` and the stamp are both lost and chunks remain, as after an interrupted deletion, the operator must move `chunks/` away for one start. A data directory with the leftover files of a data disk does not start until they are deleted.

**Tests.** `DataDiskTest.DataDiskAndDataDirectoryAreNotInterchangeable`, and in `DataDirectoryTest`: `DataDiskIsRefusedAndLeftUnchanged`, `DataDiskIsRefusedEvenWithAnIdentity`, `StampIdentifiesTheOwnerIfTheIdentityIsCorrupt` and `ChunksOfAnUnknownOwnerAreRefusedUntilTheyAreMovedAway`.
