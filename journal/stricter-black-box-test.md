# What the black-box test used to hide

## Problem

The test passed for an hour at 1e70493, and independent checks then found 13 wrong answers in that commit. Two were visible to the
test and exempted by it. The others needed calls that it never made. The new checks were written from the promises, before the fixes.

## Exemptions

| Exemption | What it hid | Now |
| --- | --- | --- |
| `ESTALE` was retried for five minutes wherever a directory might have moved | Failures of valid calls. Without it, `namespace` fails in 8 s | A violation |
| A crossing move could lose with `ELOOP` | The kernel's outdated tree | Only `EINVAL` |
| A listing of several pages was not checked during any fault | Both names or neither after a long stop | Checked always. `EIO` needs a server fault and a rename |
| `snapshot` created 4,608 links through the mounts | In 60 s of `kill-all` it never finished, listed nothing and passed | The library creates them, 256 at a time |
| A listing was checked entry by entry | Entries of different instants | It must show a prefix of each writer's renames |
| An orphan or a lock could be lost if any fault had overlapped its life | Nearly any loss, since faults cover most of a run | The holder's own calls must also have had a gap of half the period |
| The library could return `kNoSpace` from any call | A false error from a rename or a read | Only from a creation, in the checkers that use no model |
| A failed request for a lock was ignored | Any error | Only `kLockLost` |
| Library reads of a published name were compared only with acknowledgements | An old version after another client read the new one | Reads raise the lower bound |
| A misspelled `--promises` selected no mount scenario | Everything | An error |

One wide exemption remains: a large clock skew excuses unknown outcomes for a minute.

## New scenarios

Each ran alone against 1e70493, without faults, on a loaded machine. The times include 3 s of start-up.

| Scenario | First violation | Seconds |
| --- | --- | --- |
| `working-directory` | A rename to `../output` published in the old parent | 4 |
| `directory-tree` | `stat` of an existing directory failed with `ESTALE` | 4 |
| `directory-handle` | `..` from an opened handle was the old parent | 4 |
| `removal` | A creation in the surviving directory failed with `ENOENT` | 4 |
| `publish` | A link to a name that was being replaced failed with `ENOENT` | 4 |
| `follow` | NUL bytes in place of a line | 4 |
| `mapping` | A write-back erased another mount's byte | 3 |
| `owner` | A previous owner was admitted | 3 |
| `lock-release` | A lock outlived the last `close` | 3 |
| `snapshot`, with stops of 70 s | An entry was listed under two names | 145 |

We expected `kill-all` to break a listing sooner than a long stop does. It did not, in 907 listings of which 65 overlapped a restart.

## Faults that they found in the fixes

| Symptom | Cause |
| --- | --- |
| `getcwd` returned a directory's previous name, seconds after a fault | After one timeout the mount stopped checking ancestors for 10 s |
| After SIGKILL a daemon remained a zombie, and its callers could not be killed | An eviction waited for a page whose `READ` nobody would answer, and its `write` kept `/dev/fuse` open |
| With `--kernel-cache attributes`, a rename to `../output` failed with `ESTALE` while a server was paused | Probably the lock timeout of that level, at which the daemon cannot tell how far a call has got. Seen once, and not fixed |
| `getcwd` failed with `ENOENT` directly after a successful `stat("..")` | Not established. It fits a second inode of the directory. Seen once, and not fixed |

Two runs with `--duration-seconds 900` followed, on a loaded machine. Seed 309418978 passed at bcba4a2, with 356 faults, 2,504,857 calls of the mount workload and
1,432,385 modelled library operations. Seed 3179329626 met that `getcwd` failure at 44bb911, after about 810 s.

## Checks that were wrong

- `follow` required a reader to see an append that was still in progress on its own mount, because another mount had seen it. Only
  acknowledged appends are promised to an open descriptor.
- `removal` assumed that a successful exchange came first. After a replacement it succeeds too.
- `publish` linked the published name on the publisher's mount. There `vfs_link` returns `ENOENT` for a replaced file without an upcall, as on ext4.
- `working-directory` called `getcwd` beside another thread's rename on the same mount. `getcwd` makes no upcall, so the daemon cannot hold it.
- `mapping` stores from a child process, because a page fault on a mount can hold the address space's lock while it waits for the test's own proxy.
  The thread that started the child first called `close_range` with `CLOSE_RANGE_UNSHARE`. `lock-release` then saw a lock outlive its `close`, once. The likely
  cause is that the kernel copies the first 64 descriptors before it closes them. Children now start from a thread that never had those descriptors.

## A proxy that changed the shard

Once chunks had their own connections, most runs ended with replicas that kept fetching chunks. We suspected the snapshot limiter, then the
transfer loops. The test's proxy had reduced the connection's shard number modulo 8, which sent chunks to the wrong shard of a server with
3 shards. The proxy now keeps the number, so the test also exercises the transfer loops.
