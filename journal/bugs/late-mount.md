# A server that started before its disk was mounted deleted the store on that disk

**Found by** an independent tester (a model).

**Symptom.** All servers started 3 s before their disks were mounted, and were then restarted. Every table of the real stores was deleted.

**Cause.** The server had created a new store in the empty mount point, and used it by path. After the mount, RocksDB removed the real
store's tables as obsolete.

**Fix.** The server opens its data directory and its store once, and uses them through `/proc/self/fd`. It exits when either configured path
names another directory. That check alone would leave 100 ms for a removal. Messages are translated back to the configured paths.

`chunks/` is resolved below the opened directory on each use, so that it can be created again. A server removes only chunks that its group has deleted.

**Test.** `LateMountTest`.

**Cost.** Each path has a few more components; not measured. The server needs `/proc`.
