# In an outage, `sync` blocked even after the unmount

Found by an independent tester (a model).

**Symptom.** A process was killed with a buffered write while the servers were down. Every `sync` of the host then blocked, also after `umount` or `umount -f`, and no mount table showed why.

**Cause.** The sync device and the dirty marker outlive the mount, and [both waited](../sync.md) for the write without a limit.

**Fix.** Both waits end 2 s after the connection has ended. They also end once no mount namespace lists the file system and no file is open for writing, which the daemon checks every 2 s.
An immediate end would let `umount; sync; reboot -f` lose writes that a healthy cluster stores within milliseconds. A `syncfs` on a lazily unmounted file system then gives `EIO`. The daemon keeps draining.

**Remains.** Before Linux 6.18, a successor that waits for the cluster answers no marker until `umount -f`.

**Test.** `MountUnmountedSyncTest`.
