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

## Checks

`SealedTreeFaultTest` races changes against the seal and crashes servers during it and during the purge. The linearizability model has no sealed objects.
