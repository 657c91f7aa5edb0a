# `sendfile`, `splice`, `copy_file_range`, `FIONREAD` and AIO missed a remote append

**Found by** an independent tester (a model). A reviewer (a model) refuted the proof that no fix exists.

**Symptom.** With every host healthy, these calls ended at an old size for 2 to 10 s after another mount's append, so a copy was silently short. A page fault gave `SIGBUS` [for as long](polled-size-fails-page-fault.md).

**Cause.** They compare with `i_size` and send no upcall. The daemon learned of the append only from a poll.

**Fix.** Each readable descriptor outside a sealed tree now has a [size watch](../../docs/sessions.md#size-watches), so the append returns only after the kernel has the size. Watches were built for a few writers. For every open file they needed:

- Polls that carry only the changed watches. Each carried all, so opening N files took N² steps.
- An index by file on the leader, and a wakeup of only the affected poll.
- Content versions in place of change numbers. A new watch names the version that it knows, so after an election one request per partition finds the changed files, without a query for each.
- No request for a brief `open` of a cached file. Its grant already makes every change wait for this mount, which holds back the acknowledgement of the recall until the leader has the watch.

An append that lands behind another mount's concurrent one also raises its own mount's size, which no watch reports.

| Event | Behavior |
| --- | --- |
| The reader's daemon is stopped, killed or cut off | The first change within 3 s waits until then. The reader has the old size until its next poll |
| An outage of the partition | No change happens. An `open` that has reached the servers waits at most 5 s for its watch |
| A takeover | The successor starts each watch again. Its first poll ends the predecessor's, and other mounts' changes wait until then. Its own do not |
| Two mounts resize one file | A refresh that meets its own mount's truncation is acknowledged at once, and that truncation reads the size again. Any other is acknowledged after 0.5 s. No refresh waits for the inode's lock to retire a size |
| Another PID namespace, a daemon without root | The same, since a growth is a notification |

## Rejected

The reviewer's remedy was a `FAN_ACCESS_PERM` mark, whose event precedes the comparison in `sendfile`, `splice` and AIO. It was not built, because of these facts from the source of Linux 6.12.

- `vfs_copy_file_range` clamps its length before the event. The daemon could only deny the call, with `EPERM`, so `cp` of a growing file would fail.
- `FIONREAD` and page faults raise no event.
- Every `read` would wait for an event, an `OPEN` and a `RELEASE`, and the daemon would need `CAP_SYS_ADMIN`.
- A file that is opened while no mark exists, as during a takeover, never raises one.

## Regressions of the first version

An independent tester (a model) found these.

| Regression | Repair | Test |
| --- | --- | --- |
| A read-only key could not watch, so each `open` without a grant took 5 s | It may. It could already delay writers with a size lease | `MountWithAReadOnlyKeyHasTheSizeAfterEachAppend` |
| Two mounts that truncated one open file waited 0.5 s for each other, and 6 of 20 rounds left a wrong size | See the table above | `BothMountsHaveTheSizeAfterConcurrentTruncations` |
| A takeover or SIGTERM of an idle reader delayed a writer by 2.7 s | A successor's poll ends its predecessor's watches, and an exiting daemon its own | `TruncationWaitsForTheSuccessorInPlaceOfItsPredecessor` |
| A `sendfile` reader at nice 19 on a busy processor slowed another host's appends from 4 to 180 ms | None. A growth must wait for each reader of the padded page, or that reader gets zeros. An eviction without references does not prove that none is left: an `mmap` may have removed the page just before, without an upcall | The expected failure `RemoteAppendWaitsForAPreemptedReader` |

## What remains

While a truncation on its own mount is in progress, such a call can miss another mount's extension: the resize would have to wait for that truncation, and so for the other mount. A simulator check that required
every `splice` to see the size passed 150 seeds of `mounts` and failed 2 of 150 of `resizes`. The one that was traced had this cause. It was not kept.
If a truncation on a mount with cached pages is overtaken by another mount's extension, its reply keeps the smaller size, and the growth follows a moment later.

The size is old until the next poll if the mount misses the 3 s or the 0.5 s, which [no design avoids](../limit-old-size.md). So it is for a change that a new leader answers before the mount's poll has found it.
That could be closed by delaying all writes for 3 s after each election.

A grant stands in for at most 20 ms. If a local writer gives it up meanwhile, the watch is sent together with that write, and another mount's whole append could pass between the two.

**Tests.** `MountReaderWatchTest`, `SizeWatchTest`, and for the stopped daemon `KnownIssueMountDataTest`.

**Cost.** Not measured. A write to a file that another mount has open for reading waits for two more messages and that mount's resize. An `open` with `O_RDWR`, or of a file without a grant, takes one more round trip.
A mount sends one poll per second to each partition with an open file, and one when it closes a watched file.
