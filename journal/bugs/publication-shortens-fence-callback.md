# A client's own publication let its write follow a rerun's truncation

**Found by** the simulator: `writers` seed 70000477. [One case](#what-remains) is open.

**Symptom.** A record of the first attempt outlasted the truncation by the second. Its write had begun 0.25 s before the truncation, and waited through elections.

**Cause.** The same client had been linking that file for 0.35 s. A library's `link` or directory rename counts as a change that may wait for the truncating client, so `WriterFence::wait_for_changes` waits only an eighth of its age.
That limit also applied to every other change of the file. The callback was answered after 44 ms, and the write was buffered just before the truncation returned. A client's own truncation to zero had the same effect.

**Fix.** The limit applies only to the publication or truncation itself. The callback waits for an ordinary change without a limit, as it does when no such call runs. That adds a deadlock only if the change waits for that call.

| Could the change wait for it through | Answer |
| --- | --- |
| An intent | No. A barrier runs while its mutation holds none |
| The client's `MutationWindow` | No. It doubles every 0.1 s without progress |
| The window of stored replies | Only if the client has 8,192 mutations in progress in total. A change under a lock uses another session than a publication, but shares that of a truncation under a lock, whose window is full after 16,384 later mutations under locks. A truncation of any other file could already block it so |
| The `REGISTER` that a mount's truncation to zero carries | Yes. So a truncation now carries none while an ordinary change of its file runs, and a change that begins while one is carried keeps the limit. A library's truncation never carries one |

The first change of a library's `File` can itself [wait for a truncating mount](first-library-change-deadlocks.md) that has modified pages, in the barrier of its open, until a timeout. It could before, unless such a call ran beside it.

**Cost.** Not measured. A truncation waits for such a write, as for any other. A mount that truncates a file to zero during another change of it needs one more log entry for its next write.

**Tests.** `OverlappingChangeTest` and `OverlappingLibraryChangeTest.BlockedWritePrecedesTheRerun` fail without the fix.
`CallbackAwaitsTheWriteButNotTheBlockedCall` and `WriterFenceTest.CrossedTruncationsWithPageFillsRevokeNobody` show that the remaining limits still apply.

## What remains

A change that begins while its mount's own truncation to zero is in progress can follow another client's truncation. The kernel holds the inode's lock during a truncation, which keeps `write`, `fallocate` and changes of attributes
of that inode from the daemon. By reading, that leaves a page fault, and a call through a second inode of the same file. It has been shown only through the client's interface, by
`KnownIssueOverlappingChangeTest.WriteBehindOwnTruncationOfAMountFollowsTheRerun`.

| Option | Result |
| --- | --- |
| Wait for it without a limit | Two mounts that each truncate and fault deadlock until one is revoked |
| Fail it | A page fault gives `SIGBUS` without an outage |
| Never carry the `REGISTER` | Not tried. Each `O_TRUNC` of an existing file that is then written would cost one more log entry, and a crash before the first write would no longer mark the file |
