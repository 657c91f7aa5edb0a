# A link on an unmounted disk let a server start on an empty mount point

**Found by** an independent tester (a model).

**Symptom.** `data_directory` was `/old/data`, a symbolic link on one disk to `/new/data` on another. With neither disk mounted, the server recovered into the file system below `/old`, and deleted `server.mount`.

**Cause.** The record has only the mount point of the resolved path, `/new`. Without the link the path was not below it, which counted as a deliberate move.

**Fix.** A path outside the recorded mount point counts as a move only if the directory has an `identity`, is a mount point, or is directly below one. No unmounted disk can hide a link in the last two cases.
Otherwise the server does not start. The format of the record is unchanged.

**Cost.** To start on an empty directory deeper in another file system, the operator deletes `server.mount`.

**Test.** `LateMountTest.MountRecordOutlastsALinkOnAnotherUnmountedDisk`.

**What remains.** An earlier copy of the data directory below `/old` has an `identity`, so it still counts as a move. The server recovers it as a restored directory, which is the known issue of [replaced data directories](late-mount-loses-coded-files.md).
Telling the two apart needs the configured path in the record. `KnownIssueLateMountTest` shows this.

An independent tester (a model) found that the fix refused a missing directory with a trailing slash (`ServerMovesToAMissingDirectoryWithATrailingSlashOnANewDisk`). The slash is now ignored.
