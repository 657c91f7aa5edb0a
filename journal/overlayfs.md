# overlayfs on a mount

`mount -t overlay` with an upper directory on TetherFS failed. The kernel source below is Debian's 6.12. The runs used Linux 7.3.

## What the kernel demands

`ovl_make_workdir` refuses an upper file system that revalidates dentries, unless it has all of these.

| Demand | Implementation |
| --- | --- |
| Types in listings | Existed |
| `RENAME_WHITEOUT` | Two more values of `RenameMode`, which an earlier server refuses |
| `trusted.overlay.*`, or `user.overlay.*` with `userxattr` | The `trusted.` namespace, for root and on every type |

overlayfs also calls `mknod` for the device 0:0, which Linux permits to any user. Its work directory has the mode 0, so a rootless overlay needs
[the privileges of a user namespace](user-namespaces.md).

## An atomic whiteout

A rename is planned without changing any state, so it cannot allocate an id.

| Option | Verdict |
| --- | --- |
| The daemon renames, and then calls `mknod` | A crash between them shows the lower file again |
| The rename's log entry allocates the id | One entry, but a second way to create an object, which pending commits could not preview |
| The step that creates a directory in another partition | Chosen. It reserves an id and a share of the quotas, and an abort releases both |

The whiteout is in the source directory's partition, and costs one more log entry. Such a rename is never staged, because unstaging drops every intent of
the attempt in that partition.

## Upcalls that no system call would send

The daemon infers a rename's operands from the lookups before it. overlayfs makes many changes in one system call, in other orders. The first scripted test
failed in `rmdir`. After that fix, 11 of 12 runs of 2,000 random calls still differed from an overlay on the local file system.

| Cause | Fix |
| --- | --- |
| It renames a new directory whose only lookup found nothing | `MKDIR` ends the thread's recorded lookups |
| Its last lookup is not of the operand, so the daemon used a directory that once had that name in the kernel's cache, or a removed one | A local removal or rename forgets that record, and only a hashed dentry counts |

Then 5 of 12 runs of 3,000 calls differed, each at a hard link. Six further runs without `link` were equal.

## Hard links

`ovl_dentry_revalidate_common` revalidates `ovl_i_dentry_upper(inode)`. That is the name by which the inode was first found, whichever name the caller uses.
After `ln t g; cat g; mv new t`, a use of `g` and a use of `t` both send `LOOKUP t`. The first needs the old file in the reply, and the second the new one.
The request does not say which inode the kernel has, so no reply is right for both. The daemon gives the true one, and `g` gets `ESTALE`.

`ln t g; rm t; cat g` works, and so do `git commit` and `git gc`.

## `O_TMPFILE`

overlayfs copies a file up through `O_TMPFILE` if a test at mount time succeeds. A comment in `ovl_copy_up_tmpfile` says that it must record the linked dentry,
because the unnamed one cannot be revalidated. The daemon cannot tell whether a kernel has that correction, so it fails the test: a file of mode 0 in a directory of mode 0.
overlayfs then copies up through a rename. No kernel without the correction was run.

## The upper layer is refused

Testers found more faults of these kinds, so a mount now [fails overlayfs's test of `RENAME_WHITEOUT`](bugs/overlay-upper-layer.md).
