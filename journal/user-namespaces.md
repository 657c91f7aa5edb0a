# The root of a user namespace

FUSE reports the host's uid and no capabilities. The kernel let the root of a rootless container write its read-only file, and the server then refused.

| Option | Verdict |
| --- | --- |
| The servers trust the kernel's check of every call | The kernel checks some calls against cached owners, so each user would lose the servers' exact check |
| The owner of an object always has access | Does not cover subordinate ids, which an image's `chown` needs |
| The daemon reads the thread's capabilities from `/proc` | overlayfs acts with the credentials of its mounter, which `/proc` does not show |
| The daemon asks who created the namespace, with `NS_GET_OWNER_UID` | Needs the right to trace the caller |
| The daemon sends the namespace's id maps if the uid is its root or is mapped alone | Built first, and unsafe. A model's review used the map of systemd's `PrivateUsers`, which has the host's root beside the user. That user could `fchmod` a file just after a remote `chown` to root |
| The same for its root. A uid that is mapped alone gets only its own ids | Chosen |

An unprivileged creator of a namespace maps their own uid alone, and their overlay needs its work directory. The kernel still checks the real capabilities before each upcall.
It makes no check for the calls of the preload library, for `system.tetherfs.accept`, or for an `O_CREAT` that meets another client's new file, so those carry no maps.

The servers follow `capable_wrt_inode_uidgid`, which needs both ids of an object mapped, and `inode_owner_or_capable`, which needs only the uid. A key that squashes
root could already claim any other uid, so the server only removes the id 0 from the maps.
