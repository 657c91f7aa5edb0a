# New opens returned mapped stores that were lost

Found by an independent tester (a model).

**Symptom.** After `msync` had given `EIO`, new descriptors on that mount read the lost bytes, and other mounts the stored ones.

**Cause.** A loss does not advance the change time. The `close` of an idle descriptor restored the page version of its open, so later opens kept the pages.

**Fix.** An open keeps no pages of a file that has lost writes.

**Test.** `OpenDropsThePagesOfALostStore`.

**Cost.** Not measured: such a file is fetched again after each open, until it is truncated to zero.
