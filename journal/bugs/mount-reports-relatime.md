# The mount table showed `relatime`

Found by an independent tester (a model).

**Symptom.** `find -atime +30` selected a file that had just been read, on a mount whose options promised access times.

**Cause.** No read updates an access time, and the kernel's default flag is `relatime`.

**Fix.** Every mount and remount sets `noatime`. A mount that was taken over keeps its flags until `mount -o remount`.

**Test.** `EveryMountReportsNoatime`.
