# The handle of a deleted file opened once

Found by `black_box.takeover`, at a load average of 110. 42 reruns passed. Open.

**Symptom.** Mount 1 opened a file, unlinked it and closed it. About 200 ms after the unlink, its handle opened on the same mount,
and gave the same inode number. Mount 0's daemon was being replaced. Mount 1's was not.

**Probable cause.** The checker is wrong. A deleted file's handle opens on a mount that has the file open, and
`handle_round.cpp` assumes that its own `close` is the last. But the test process also spawns `tetherfs mount --takeover`.
That child inherits every descriptor, and its `exec` waits for a FLUSH on mount 0 while it still holds the file of mount 1.

**Reproduction.** Open a file on mount 0, and then another on mount 1, both with `O_CLOEXEC`. Unlink the second. Stop mount 0's
daemon, spawn `true`, close the second file and open its handle. It opened in 20 of 20 trials, and gave `ESTALE` in each once
the child had exited. Without the spawn, 20 of 20 gave `ESTALE` at once. The failed run's logs do not show who held the file.

**Another possible cause.** `close` does not wait for RELEASE. With 65,535 background upcalls in progress, an OPEN can overtake
it, and `open_object` then still counts the file as open. This comes from reading the code, and was not reproduced.

**Proposed fix.** Give a private descriptor table to each thread of the round that opens a file before its deletion, as
`Round::run_workers` does for locks. No assertion changes.
