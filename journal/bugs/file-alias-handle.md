# The handle of a file's second name was stale on other mounts

Found by an independent tester (a model), for a caller outside the daemon's PID namespace.

**Cause.** Any lookup of such a caller may be that of a rename's target, so each name has its own inode. The later ones had random node ids.

**Fix.** The first seven aliases of a regular file contain its object id, as those of a directory do.

**Test.** `MountFileAliasTest`.

**Cost.** The handle gives the file a second inode on the mount that opens it. Shared mappings of the two are not coherent, as between two mounts. A FIFO or a socket
keeps its stale handle, because a second inode would connect to nobody.
