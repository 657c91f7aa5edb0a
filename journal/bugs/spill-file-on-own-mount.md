# A mount on `/var/tmp` deadlocked

**Found by** an independent tester (a model).

**Symptom.** Once the unread listings of a mount on `/var/tmp` exceeded 256 MiB, every call on it blocked.

**Cause.** The event loop created its temporary file in `/var/tmp`, and waited for its own reply.

**Fix.** For each listing, the daemon resolves `/var/tmp` one component at a time with `AT_STATX_DONT_SYNC`, which sends no upcall, and stops at its own device. It then tries `/tmp`, and
otherwise pauses reading ahead. That covers a mount on `/var`, a bind mount and a symbolic link. It does not recognize another file system that is stacked on the mount.

**Cost.** Three system calls per listing.

**Test.** `MountOnTheDirectoryOfTemporaryFilesServesSlowReaders`.
