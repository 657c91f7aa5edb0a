# A cached `read` failed with `EINTR` during two truncations

**Symptom.** With `--page-cache`, a `read` or a `splice` failed after 300 ms. The simulator found it (workload `pages`, seeds 73000589 and 73000653).

**Cause.** The daemon's `ftruncate` of a page inode waits for every locked page, also below the new size. A `READ` of such a page found that a second truncation had removed its bytes.
It could be answered only after a second `ftruncate`, which needs the inode's lock that the first one holds.

**Fix.** No call on a page inode waits for a page whose content the daemon cannot get.

| Call | Before | Now |
| --- | --- | --- |
| A lowering to a size above 0 | Any truncation could follow | It holds a [size lease](../size-leases.md), and excludes the truncations of its own mount |
| The replay of a local `write` | Had only the written bytes | Reads the whole last page first, which commits that write. It is skipped while no descriptor can read |
| A growth | Waited for evictions while it excluded lowerings, and evicted the pages beyond the end after it had recorded the new size | Waits without that mutex, and evicts first |

Keeping a copy of the new last page would have been enough for both seeds, but not for an inner page. A padded reply would have put zeros where ext4 has none.

**What remains.** An election ends the size lease, and a takeover can interrupt a lowering. The `READ` then fails after 2 s.

**Tests.** `ReadsSucceedDuringConsecutiveRemoteTruncations`, `ReadsSucceedWhileTwoMountsTruncate`.
