# Bugs in the mount and in buffered I/O

## Two callers in another PID namespace both won one rename

- **Symptom.** Found by reading. With the daemons in PID namespaces of their own, and several threads
  per mount, two renames of one job returned 0 in round 10 of
  `ExactlyOneOfManyThreadsClaimsAJobWhileOthersPollIt`.
- **Cause.** The daemon recognized a rename's two lookups by their thread id. All such callers have id 0,
  so one's `GETATTR` erased another's source.
- **Fix.** A node that such a caller gets is pinned to its name. See [mount.md](../mount.md).
- **Why tests missed it.** They ran in the daemon's namespace. With one thread per mount they pass
  outside it too.

## An append was torn after `fcntl` set `O_APPEND`

- **Symptom.** Found by reading. `LinesStayWholeIfFcntlSetsAppend` failed at both sizes.
- **Cause.** An `O_RDWR` descriptor used the page cache, where the kernel splits a write after a partial
  page. Each fragment was appended separately.
- **Fix.** Such descriptors use direct I/O, and the daemon adds `FUSE_DIRECT_IO_ALLOW_MMAP` to libfuse's
  reply to `INIT`. Without that flag the append fails with `EOPNOTSUPP`, which was checked with a build
  that does not request it.
- **Why tests missed it.** They passed `O_APPEND` to `open`.

## A store through a mapping undid a `write` to the same page

- **Symptom.** Found while reviewing the previous fix. With one thread storing to byte 0 of a mapping, a
  `pwrite` to byte 90 through an `O_WRONLY` descriptor was lost in round 2.
- **Cause.** The daemon evicted the page, stored the write and evicted again. A fault in between read the old
  bytes, and the second eviction wrote the whole page back.
- **Fix.** Until its eviction ends, a direct write's bytes are copied over every page that the kernel writes
  back. The first eviction is gone.
- **Why tests missed it.** Their stores ended before the `write`, and fsx has one thread.

## A store through a mapping undid an append

- **Symptom.** Found by reading, then reproduced. With one thread storing to byte 0 of a mapping and another calling
  `fstat`, appended bytes became zeros.
- **Cause.** The previous fix skipped appends, because the kernel writes a page back only up to its own copy of the size. But
  a `stat` between the commit and the eviction raises that size.
- **Fix.** An append is registered too. Its offset is known only from the commit, so write-backs wait for that.
- **Why tests missed it.** None combined an append, a mapping and a `stat`.

## A directory rename overtook a slow flush

- **Symptom.** Found by reading. A rename could publish a file with buffered writes, if another client
  moved that file into the directory during the call.
- **Cause.** After 100 ms the barrier listed the subtree and stopped waiting for files outside it. Nothing
  kept them outside until the commit.
- **Fix.** The barrier waits for every flush. So a file on an unavailable partition now delays its
  client's renames of all directories. Avoiding that needs a transaction that validates the whole subtree.
  A file whose write is already lost is still only searched for, because it would otherwise fail those
  renames for ever.
- **Why tests missed it.** One required the rename to overtake the flush, in a tree that nobody changed.

## A closed descriptor's lock refused an `fcntl` request

- **Symptom.** Found by reading. `F_SETLK` and `F_OFD_SETLK` failed at the first refusal, although the holder
  of an OFD lock might have closed it.
- **Cause.** The kernel sends `RELEASE` after `close` has returned. Only `flock` allowed for that.
- **Fix.** Every nonblocking request waits up to 50 ms for a release. A slower one still causes `EAGAIN`:
  `FLUSH` does not say whether a `close` is the last. A requester cannot tell an OFD lock from a process's, so
  every refusal takes that long: `SqliteTransactionsFromTwoMountsAddUp` went from about 8 s to 13 s (three runs each).
- **Why tests missed it.** After a `close` they used waiting requests.
