# Wrong answers about names that remain

Independent testers (models) reproduced each. `KnownIssueNameTest` and `KnownIssuePidNamespaceTest` show them. The kernel functions are those of Linux 6.12.

| Symptom | Why it remains |
| --- | --- |
| `getcwd` gives the old path after a remote move | It reads dentries and sends no upcall. Servers tell an idle client nothing, and polling would only shorten the time |
| A lookup of the old name detaches the mounts inside | `d_invalidate` does so for every reply but the old inode, which would be a wrong answer |
| A directory in use gets a second inode, and `getcwd` fails in the first | The caller holds the lock that the move needs. With the first inode as the reply, `__d_unalias` gives `ESTALE` whenever another rename runs |
| The handle of a ninth such inode is stale elsewhere | A handle's lookup carries only the node id, which has 7 spare bits. Released mounts define their meaning |
| `..` of a directory that was moved and then removed is its old parent | Servers erase the parent link at removal. A refusal would break `rm -rf`, which opens `..` of removed directories. Keeping the link changes the stored state, and was not tried |
| A removed file's handle opens with `O_PATH` | `fuse_get_dentry` finds the cached inode without an upcall |
| `link` of a replaced name gives `ENOENT` if a local `unlink` meanwhile removes the old file's last name | The link count is then truly 0, as in the same race on a local file system. Keeping it above 0 would hide deletions from `inotify` |
| The root's handle opens on another file system | The kernel fixes the root's node id and generation, and sends no lookup |
| After a remote `chown`, the new owner's `fchmod`, `fchown` or `futimens` gives `EPERM` | `setattr_prepare` uses the cached owner. Without `default_permissions` it would not, but `..` would lose the `GETATTR` that corrects it |
| A caller in another PID namespace loses its groups, can open a removed file by handle, and gets `ESTALE` in races | The kernel sends the thread id 0. Refusing every removed file would fail an `open` that races a replacement |
