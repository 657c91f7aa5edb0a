# `syncfs` missed stores to mappings if only an unbindable bind mount was writable

**Found by** an independent tester (a model), who lost 23 to 28 of 200 stores.

**Cause.** If no mount can be cloned, the daemon opens [its marker](../sync.md#the-dirty-marker) on a mount itself. It took the first, which was read-only, so the marker could not be made dirty.

**Fix.** It prefers a writable one.

**Test.** `SyncfsWaitsIfAllMountsAreUnbindableAndOnlyABindMountIsWritable`.

**Cost.** That bind mount stays busy for up to half a second after the last writable file is closed.
