# Sealed trees

## Problem

Environments and reference data are written once and read by every job. Nothing kept a job from changing them. A tree spans partitions and can have millions of objects, so no single transaction can seal or remove it.

## Sealing

| Option | Result |
| --- | --- |
| One flag on the top, checked by walking up | Each write by handle would need the ancestors' partitions. Not built |
| Freeze from the top, then confirm from the leaves | Twice the commits, and a crashed client leaves a frozen tree that someone must thaw. Not built |
| One permanent flag per object, set from the leaves up | Chosen. Each prefix of the work is a set of valid sealed trees |

The cost is that an interrupted or raced run cannot be undone. The client therefore checks the whole tree first, and each seal requires the change time that it read.

The leader checks a directory's entries before it proposes its seal, and logs the verdict. Applying the command thus takes constant time. Hard links from outside are checked only by the client,
since no invariant depends on them.

## Removal

| Option | Result |
| --- | --- |
| Unseal, then `rm -r` | Nothing could be cached without a lease. Not built |
| `rmdir` removes the whole tree | Tools call `rmdir` to remove a directory only if it is empty, and would delete the tree. Not built |
| An explicit request orphans the top with its entries | Chosen |

The orphan queue is the purge's only durable state. Each entry is removed by an ordinary transaction, so `fsck` needed one exception: a sealed orphan may have entries.

## Caching

A FUSE timeout starts at an unknown time, so it is safe only for a value that never changes. A reply gets one only if it has the final attributes. Any older reply that the kernel applies later has none, and so causes another upcall.
The top directory's name gets none. A sealed directory keeps its change time in a rename, so that the root of a mount of its own can be cached too.

The daemon's cache reuses the grants of leases, and with them prefetching and eviction. A grant on an object whose sealed parent is in the same partition belongs to no session, and any replica that has applied the parent's seal can issue it.
Library clients do not ask for such grants, so that their handles become stale in order.

| Not used | Reason |
| --- | --- |
| `FOPEN_NOFLUSH` | `FLUSH` is what releases a process's `fcntl` locks |
| `ENOSYS` for `OPEN` | `flock` needs the descriptor, and an open file must be retained through a removal |
| `FUSE_CACHE_SYMLINKS` | It applies to the whole mount, and `DirectoryAttributes` needs each `READLINK` |

`scripts/bench_sealed_tree.sh` gave these medians of 7 alternating runs of a warm `import numpy, pandas`, at a load average near 60 on 32 cores. Sealing the 1,638 objects took 0.3 s.

| Tree | ms | Replies of the daemon |
| --- | --- | --- |
| Local disk | 892 | |
| Ordinary, with cached entries | 2,062 | 22,029 |
| Sealed, at depth 2 | 1,194 | 9,463 |
| Sealed, on its own mount | 896 | 1,669 |

## Checks

`SealedTreeFaultTest` races changes against the seal and crashes servers during it and during the purge. The linearizability model has no sealed objects.

## Later changes

The kernel now caches only on [a mount of the tree itself](bugs/sealed-directory-hides-move.md), [for one second](bugs/revoked-key-reads-sealed-tree.md), and [no listings](bugs/sealed-listing-and-blocks.md).
