# `sendfile`, `splice`, `copy_file_range`, `FIONREAD` and AIO missed a remote append

**Found by** an independent tester (a model). A reviewer (a model) refuted the proof that no fix exists.

**Symptom.** With every host healthy, these calls ended at an old size for 2 to 10 s after another mount's append, so a copy was silently short. A page fault gave `SIGBUS` [for as long](polled-size-fails-page-fault.md).

**Cause.** They compare with `i_size` and send no upcall. The daemon learned of the append only from a poll.

**Fix.** Each readable descriptor outside a sealed tree now has a [size watch](../../docs/leases.md#size-watches), so the append returns only after the kernel has the size. Watches were built for a few writers. For every open file they needed:

- Polls that carry only the changed watches. Each carried all, so opening N files took N² steps.
- An index by file on the leader, and a wakeup of only the affected poll.
- Content versions in place of change numbers. A new watch names the version that it knows, so after an election one request per partition finds the changed files, without a query for each.
- No request for a brief `open` of a cached file. Its grant already makes every change wait for this mount, which holds back the acknowledgement of the recall until the leader has the watch.

An append that lands behind another mount's concurrent one also raises its own mount's size, which no watch reports.

| Event | Behavior |
| --- | --- |
| The reader's daemon is stopped, killed or cut off | The first change within 3 s waits until then. The reader has the old size until its next poll |
| An outage of the partition | No change happens. An `open` that has reached the servers waits at most 5 s for its watch |
| A takeover | The successor starts each watch again. Other mounts' changes wait up to 3 s for the predecessor's, and its own do not |
| Two mounts resize one file | A refresh that waits for its own mount's call is acknowledged after 0.5 s. No refresh waits for the inode's lock to retire a size |
| Another PID namespace, a daemon without root | The same, since a growth is a notification |

## Rejected

The reviewer's remedy was a `FAN_ACCESS_PERM` mark, whose event precedes the comparison in `sendfile`, `splice` and AIO. It was not built, because of these facts from the source of Linux 6.12.

- `vfs_copy_file_range` clamps its length before the event. The daemon could only deny the call, with `EPERM`, so `cp` of a growing file would fail.
- `FIONREAD` and page faults raise no event.
- Every `read` would wait for an event, an `OPEN` and a `RELEASE`, and the daemon would need `CAP_SYS_ADMIN`.
- A file that is opened while no mark exists, as during a takeover, never raises one.

## What remains

The size is old until the next poll if the mount misses the 3 s or the 0.5 s, which [no design avoids](../limit-old-size.md). So it is for a change that a new leader answers before the mount's poll has found it.
That could be closed by delaying all writes for 3 s after each election.

A grant stands in for at most 20 ms. If a local writer gives it up meanwhile, the watch is sent together with that write, and another mount's whole append could pass between the two.

**Tests.** `MountReaderWatchTest`, `SizeWatchTest`, and for the stopped daemon `KnownIssueMountDataTest`.

**Cost.** Not measured. A write to a file that another mount has open for reading waits for two more messages and that mount's resize. An `open` with `O_RDWR`, or of a file without a grant, takes one more round trip.
A mount sends one poll per second to each partition with an open file, and one when it closes a watched file.
