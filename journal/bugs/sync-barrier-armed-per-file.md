# Each file of a slow publisher rebuilt the sync barrier

Found by independent testers (models).

**Symptom.** On 40 mounts that each published 10 files per second beside other programs' mount calls, the slowest 1% of creations took 625 ms. With an idle writable descriptor they took 11 ms.

**Cause.** The [barrier](../sync.md) closed when one poll, every 250 ms, found no writable descriptor. The next `open` waited for `open_tree`, which takes the lock of all mounts of the host.

**Fix.** It closes 60 s after the last writer. Its markers keep an unmounted file system alive, so it closes at once if the daemon's mount table no longer lists that.
A `poll` of `mountinfo` tells when to read the table again. A `stat` of the mountpoint would have made a concurrent `umount` fail.
Markers on an unbindable mount make `umount` fail, so they still close within half a second.

**Test.** `BarrierStaysArmedBetweenFilesAndEndsWithTheMount`.
