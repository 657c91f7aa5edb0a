# A mount on `/var/tmp` deadlocked

**Found by** an independent tester (a model).

**Symptom.** Once the unread listings of a mount on `/var/tmp` exceeded 256 MiB, every call on it blocked.

**Cause.** The event loop created its temporary file in `/var/tmp`, and waited for its own reply.

**First fix.** Each listing resolved `/var/tmp` with `AT_STATX_DONT_SYNC`, and stopped at the daemon's own device. A second tester (a model) showed two faults. That flag does not cover the lookups, so any
listing blocked the mount while `/var` led into a cut-off mount, or into an overlay above the mount itself. And mounts on `/var/tmp` and `/tmp` wrote into each other, and deadlocked.

**Fix.** The first listing chooses the directory from the mount table, and pins it with a descriptor. The path may enter only the root's file system, tmpfs, and disk file systems without a loop device.
The candidates are `/var/tmp` and `/tmp`. Without one, reading ahead pauses at the memory limit.

**Cost.** The pinned file system cannot be unmounted while the daemon runs. An NFS or overlay mount there is no longer used, unless it is the root. A disk whose device mapper or network device
depends on the mount is not recognized, and a mount between the read of the table and the pin is not either.

**Tests.** `MountSpillDirectoryTest`.
